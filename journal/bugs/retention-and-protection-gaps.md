# Protection and retention did not keep what they promised

**Found by** a model tester, in unreleased code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a killed import, a protected volume could be deleted with all its snapshots, for good | Every request on an incomplete volume counted as its import's cleanup | Protection refuses the deletion, and a volume with snapshots is retained. Only a rollback stays exempt | `retention::protect_and_retain_snapshots_of_incomplete_volume` |
| `volume protect` succeeded, and a rollback that had timed out ran afterward | The request ignored the pending operation | It takes effect at once, but returns only after that rollback | `retention::confirm_no_protection_before_pending_rollback` |
| `undo-rollback` restored the content before an earlier rollback | It took the newest hidden snapshot, even if the last rollback had none | The registry records that of the last rollback | `mistakes::refuse_to_undo_rollback_that_is_not_retained` |
| A filling server purged all items, although a deleted clone and its source sufficed | Shared blocks counted for no item | A round ends with the first item that may free shared blocks | `retention::keep_newer_item_if_shared_blocks_of_older_one_suffice` |

**Cost.** A filling server purges at most one source or orphaned clone per failure timeout. After a controller recovery, a rollback can be undone
only by naming its hidden snapshot.
