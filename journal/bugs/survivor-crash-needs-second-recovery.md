# A survivor that crashed just after `--confirm` needed a second recovery

**Found by** a model tester, on real processes, with a crash 20 ms after the start of the recovery's epoch. After 60 ms, the volume healed.

**Cause.** The survivor's index is damaged, so a clone of it takes the recovery's records. They and the seal of the recovery's epoch were durable before the rewrite of that index. After a crash the replica was quarantined
again, with a seal or a position that the plan had not accepted, so it surrendered its vote.

**Fix.** The clone is created when the survivor accepts the recovery, and its log writes stay out of the WAL until the rewrite is durable. A crash before that leaves the replica as the plan has inspected it, and
it accepts the recovery again. After that, no start quarantines the clone.

**Failed attempts.**

- Accepting the later position is unsafe: the next start can read other frames of the damaged index than the plan has inspected.
- An earlier fixer rejected this order, because a crash leaves a clone that still lists the snapshots whose content it has dropped. But that clone is incomplete and has no watermark, so every inspection reports all its snapshots as damaged.
- Holding back only the records passed the original test. A crash between the seal and the rewrite still cost the vote, because a start marks a quarantined replica as suspect, and only the seal of a recovery clears that.

**Cost.** The recovered volume gets its primary only after the rewrite, which needs free space for the index.

**Tests.** The scenarios `heal_after_crash_of_survivor_with_damaged_index` and `heal_after_crash_of_survivor_during_rewrite_of_its_index`. The first one used to wait for a record while the rewrite was stalled for good, which the fix
makes impossible. It now ends the stall after 200 ms, and still crashes at the first durable record.
