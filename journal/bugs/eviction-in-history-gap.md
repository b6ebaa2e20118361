# A gap in the history hid a former member's saved write

**Found by** a model fixer, as the remainder of [an earlier fix](many-elections-lost-epoch-history.md). A degraded volume had 130 elections, a second eviction,
and 70 more. Both members then lost a saved write, and the returning backup dropped its unapplied copy.

**Cause.** A history kept its oldest and its newest epochs, but did not know when each learner had left the set.

**Fix.** Once a history exceeds 64 epochs, a replica notes the epoch in which it first sees each learner, and keeps the 64 epochs through that one until the
learner is promoted or removed. The notes are a suffix of the history, so the header stores them and a rebuild passes them on. They decide only which epochs
are kept: the rule for applying a record is unchanged.

**Rejected.** A learner that refused to drop such records could still never apply them.

**Cost.** Up to 67 more positions per learner in a header, only after 64 elections of a volume with a learner.

**Tests.** The scenarios `keep_saved_write_in_a_gap_of_the_history` and `keep_saved_write_in_a_gap_of_the_history_across_restarts`, and the unit test
`confirm_only_committed_records_before_an_eviction_in_a_gap`.

**Later.** [One rule for resets](../epoch-history.md) replaced the gaps and the eviction epochs, and closed the remaining cases.
