# Rebuilds that were paced for a disk quota blocked the WAL

**Found by** a model tester, with `disk_bandwidth` or `disk_iops` and guests that used most of it.

**Symptom.** After a server's death, requests waited for up to 28 s, also on volumes without a replica there, and running replicas were evicted.

**Cause.** A round frees the WAL only when all its checkpoints have ended. A learner's checkpoint waits for the merges and the block writes that its base lane has started, and those got a tenth of the quota.

**Fix.** While a checkpoint waits for such work and its round is late or stops admitting writes, no bulk transfer is paced. Exempting only that replica would not suffice, because paced transfers hold the permits that it needs.

The same runs ended sessions with `BaseLaneTimeout`, for two further reasons. Whichever transfer asked the pacer first started, so one read waited for 16.7 s; a transfer that has waited for 0.1 s now precedes later ones.
The merges of a resumed session read their table pages behind all reads of the proof; they now use the queue of table writeback.

**Failed attempt.** With only the condition "late", requests still took 12 s. The other checkpoints of a round move the tail, so the round is no longer late, but its limit on the head stays.

**Wrong guess.** The first test passed without the fix. Its only guest stalled, the store became idle after 0.1 s, and an idle store paces nothing.

**Cost.** In those moments, rebuilds compete with guests for the quota.

**Later find.** If guests used the whole quota, [sessions still timed out](quota-timed-out-sessions.md).

**Tests.** `free_the_wal_although_the_merges_of_a_learner_are_paced` and `free_the_wal_although_a_paced_learner_pins_only_its_end`, whose longest writes took 3.7 and 5.2 s without the fixes.
`alternate_between_bulk_transfers_although_one_always_asks_first` and `merge_a_chunk_before_the_paced_reads_of_a_proof`.
