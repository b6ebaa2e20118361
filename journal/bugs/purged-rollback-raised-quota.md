# Purged rollbacks raised the allowance of `undo-rollback`

**Found by** a model fixer, from reading, and shown by a model tester: a tenant with a quota of 2 snapshots reached 8.

**Cause.** The allowance counted each volume with an `undo_snapshot_id`, which outlasts the purge of its snapshot.

**Fix.** It counts only volumes that still have that snapshot.

**Cost.** None.

**Test.** `grant_no_undo_allowance_for_a_purged_rollback`.
