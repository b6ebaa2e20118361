# A restart lost the epochs that showed a former member's write to be committed

**Found by** a model fixer, as the remainder of [a simulator failure](reset-dropped-write-before-history.md). A backup flushed a write, crashed before it learned of the
commit, and was evicted. The sole member restarted twice, and its copy of the block was then damaged. The backup's catch-up dropped the only intact copy.

**Cause.** The first position of each epoch was kept only in memory. After a restart or a rebuild, a history started at the applied position. If that was in a later epoch than
the write, no replica knew whether an election had discarded the write.

**Fix.** A replica's header stores the first position of its last 64 epochs (`epoch_starts`, new in server format 4). A start restores the history from it, and a learner
gets the earlier epochs from its primary.

**Safety.** No discarded record is applied:

- The rule for applying a record is unchanged. The history is the one that a replica would have in memory had it never restarted.
- One primary sequences all records of an epoch, so all logs with a record of that epoch are equal before it. A stored or received history is used only if it contains the
  epoch of the applied position, and only through that epoch. A header that a truncation, a reset or WAL damage has outdated therefore adds either correct entries or none.
- A history omits only its oldest epochs, so each entry bounds the previous epoch exactly. Records beyond that bound, or of an epoch that it skips, are still dropped.
- A missing history, as in older data or after a crash before the header is durable, gives the previous behavior.

**Rejected.** Applying every record that precedes the primary's history could install a write that an election has discarded.

**Failed attempt.** The first version wrote the header until it named the last record's epoch. `survive_arbitrary_messages` showed that malformed records
make that endless, so only a changed list is written.

**Cost.** One more header write per replica and epoch, which no acknowledgment waits for. Each header in the WAL and the manifest grows by up to 64 positions.

**Remains.** The record is still dropped if the primary lost the epoch in a restart before the upgrade or for it.
The limit of 64 epochs needed [another fix](many-elections-lost-epoch-history.md).

**Tests.** The scenarios `keep_saved_write_after_two_restarts_of_the_sole_member`, `keep_saved_write_after_five_restarts_of_the_sole_member` and
`keep_saved_write_after_a_replacement_of_the_sole_member`. The unit tests of `log.rs` cover discarded records and outdated headers. The 3,000 simulator seeds from
31930000 on had no violation.

**Later.** [One rule for resets](../epoch-history.md) replaced the gaps and the eviction epochs, and closed the remaining cases.
