# A returning replica that held lost writes was overwritten

**Found by** a model tester, on real processes. After [an election without a saved write](election-trusted-a-restarted-replica.md), the intact holder returned.
It stayed a learner without an event, or was replaced after three digest mismatches.

**Cause.** A learner compared only LSNs with the primary. It refused a session while it was ahead, and accepted one once the other history had grown longer.

**Fix.** `StartRebuild` lists the epochs of the primary's log. A former member whose applied record is not in it refuses the session. The controller then removes
the votes of all members, with an event that names the holder, so that the operator chooses a history by a forced recovery.

**Cost.** The volume is unavailable until then.

**Remains.** A divergence in an epoch that [the primary's history](many-elections-lost-epoch-history.md) omits is left to the proof.

**Test.** The fault test `keep_and_report_returning_replica_that_proves_a_loss`.

**Later.** [One rule for resets](../epoch-history.md) replaced the gaps and the eviction epochs, and closed the remaining cases.
