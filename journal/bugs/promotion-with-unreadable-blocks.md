# A promoted replica has unreadable blocks in its flushed state (open)

- **Found by:** the simulator, on commit 7cc661c: `tervol-sim replay 16008545` and `tervol-sim replay 16018752`. Other commits may trace differently. It has not been shown on real processes.
- **Symptom:** "replica differs at its promotion: blocks are unreadable or do not match their checksums", which breaks P3. The check reopens the flushed content of the learner's disk. The store detects the damage and returns no wrong data.
- **Cause:** unknown. In both seeds the learner's disk had faults before the session, the proof found damage, a repair followed, and all digests of the running process then matched.
  - 16008545: a suspect replica with a bit flip in its only table page. The repair supplies blocks 33..35, whose data only snapshots refer to, and is flushed. A full digest matches. A table merge and a rewrite of the index log follow the completion, and after them the check fails on these blocks.
  - 16018752: a clone's learner inherits from an origin replica whose reads had all failed for seconds. The proof repairs regions 2 and 5. The digest of region 6 matches without a repair, but the check fails on its inherited blocks 1539..1792.
- **Ruled out:** neither session starts with an unproved watermark. Both seeds, and a third (16042064), fail with the same blocks on e34121e, so no later change caused the bug.
- **Unlikely guess:** the proof of the clone depends on state of its origin that is not yet durable. The origin had three checkpoints, and no repair or table write, since its start.
- **Fix:** none was attempted, for lack of time. A model fixer only read the traces and the code. The checker is unchanged.
- **Test:** `promote_no_replica_with_unreadable_blocks` runs the three seeds as expected failures.
- **Cost:** none.
