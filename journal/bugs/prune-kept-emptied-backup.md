# A prune of a full store kept a backup whose objects it had deleted

**Found by** a model fixer, from reading, and shown by a model tester.

**How it showed.** The early deletion freed space, a restore recorded its protection, and the prune's next attempt kept the backup for it. It stayed listed as complete, without data.

**Cause.** Each attempt computed a new plan.

**Fix.** A backup whose objects were deleted is removed whatever has happened since. The restore still fails, as one that starts just after the prune does.

**Cost.** None.

**Test.** `remove_emptied_backup_although_a_restore_has_started`.
