# The checker expected no snapshots after a forced recovery

**Found by** simulator seed 91003297 at commit 7eea42ae: "unexpected snapshots" at a promotion, after a forced recovery from an interrupted catch-up.

**Cause.** The checker, not the product. `adopt_content` replays the ledger to compute the snapshots that the survivor must keep. The ledger lacked the record at
epoch 3, LSN 70, of a primary whose disk damaged its writes. `unwrap_or_default` turned that error into an empty model. So the checker rejected
five correct snapshots, and that comparison would have accepted the loss of all five.

**Wrong guess.** The survivor lacked snapshot 119, whose deletion was pending at the controller. That is correct: the log deletes it at LSN 71, and the survivor's log ends at LSN 123.

**Fix.** `compute_model_of_known_records` skips only the unknown record. The seed then passes, with the five snapshots compared byte for byte.

**Test.** `replay_snapshot_records_before_and_after_unknown_write`.
