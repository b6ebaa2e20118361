# A backup that could not finish blocked all later ones

**Found by** a model tester.

**Symptom.** One snapshot did not fit into the repository, or had an unreadable block. Every later `create` resumed it and failed, although the volume no longer
had the cause.

**Cause.** A failed resumption ended the command, to keep snapshots from accumulating.

**Fix.** The command continues with a new backup. It keeps the oldest incomplete one, whose failure may be temporary, and discards further ones with their
snapshots. If the store is full, it discards the backup and deletes its objects first.

**Cost.** A volume can have two snapshots of incomplete backups.

**Tests.** `replace_an_incomplete_backup_that_does_not_fit`, `take_a_new_backup_if_an_incomplete_one_keeps_failing`.
