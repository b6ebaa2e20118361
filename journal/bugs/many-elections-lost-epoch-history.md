# Many elections removed the epoch that a former member needed

**Found by** a model fixer, as the remainder of [an earlier fix](restart-lost-epoch-history.md). A backup was evicted with an unapplied saved write. The sole member
restarted 70 times, and its copy of the block was then damaged. The backup's catch-up dropped the only intact copy.

**Cause.** A history kept its last 64 epochs, but a former member needs those before its eviction.

**Fix.** While a volume has a learner, a history omits epochs from its middle. It keeps the oldest 128, which cover the first eviction, and the last 64. A sole
member keeps 256 and the last 64, which also covers the eviction that left it alone. So no number of elections removes the epoch of the first former member,
or of a write that only one member holds. A position with the epoch `u64::MAX` marks a gap. A record in a gap is neither applied nor reported as lost.

**Rejected.** An unmarked gap would extend the epoch before it, and so confirm discarded records. A stamp and a CRC32C do not identify a record, and a damaged table
page has neither. Keeping the epochs of each learner exactly needs its eviction position in the config, which changes the controllers' format and the node protocol.

**Cost.** A header holds up to 321 positions instead of 64. No type has changed. [An older learner misread a gap](old-learner-misread-history-gap.md).

An eviction in the gap needed [another fix](eviction-in-history-gap.md).

**Tests.** The scenarios `keep_saved_write_after_70_restarts_of_the_sole_member`, `keep_saved_write_of_first_former_member_despite_gaps_in_the_history` and
`keep_saved_write_of_last_former_member_despite_gaps_in_the_history`, and the unit test `neither_confirm_nor_contradict_a_record_in_a_gap`.

**Later.** [One rule for resets](../epoch-history.md) replaced the gaps and the eviction epochs, and closed the remaining cases.
