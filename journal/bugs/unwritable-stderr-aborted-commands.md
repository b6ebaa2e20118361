# An unwritable stderr aborted backups and restores

**Found by** a model tester.

**Symptom.** With stderr on a full disk, `create` and `restore` died of SIGABRT at their first note.

**Cause.** `eprintln!` panics after a failed write.

**Fix.** Notes and warnings go through `print_note`, which ignores the error.

**Tests.** `replace_an_incomplete_backup_that_does_not_fit`, `end_the_protection_of_a_restore_from_another_host_or_after_its_completion`.
