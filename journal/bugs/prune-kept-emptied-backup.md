# A prune of a full store kept a backup whose objects it had deleted

**Found by** a model fixer, from reading, and shown by a model tester.

**How it showed.** The early deletion freed space, a restore recorded its protection, and the prune's next attempt kept the backup for it. It stayed listed as complete, without data.

**Cause.** Each attempt computed a new plan.

**Fix.** A backup whose objects were deleted is removed whatever has happened since. The restore still fails, as one that starts just after the prune does.

**Cost.** None.

**Test.** `remove_emptied_backup_although_a_restore_has_started`.

## A restore that started during the early deletion

Such a restore had recorded its protection, so it gave no warning, and could fail at any object. The prune cannot announce itself by a write, but it can by a deletion. It now deletes the roots first, and then reads the protections again.
A restore records its protection, and then reads a root. So either the prune sees the protection, writes the roots again and keeps the backup, or the restore is refused before it has written anything, with a message that names the prune.
That costs one more read of the catalog. The test is `keep_backup_whose_restore_starts_after_the_plan_of_a_full_store`.
