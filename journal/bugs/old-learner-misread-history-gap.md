# An older learner misread a gap in the history

**Found by** a model tester of [the fix that added gaps](many-elections-lost-epoch-history.md), on real processes. After 220 elections of a degraded volume, an
evicted server returned with the previous build. Both intact members lost their votes, and the volume needed a forced recovery.

**Cause.** That build takes a gap for another epoch, and reports its applied record as lost. The primary did not check the report.

**Fix.** The primary accepts the report only if the history that it has sent contradicts the record. Otherwise it ends the session, which is retried.

**Cost.** Such a learner catches up only after its upgrade.

**Test.** The scenario `keep_votes_if_an_old_learner_misreads_a_gap`.
