# A controller recovery restored a multi-writer setting, and lost the stamp of the writer

**Found by** a model fixer, from reading.

**How it showed.** After `multi-writer off`, a recovery from an older directory or from a backup's config let several processes write again. A volume without a holder also lost
`first_revision`, so a process from before cluster version 7 did not count as superseded.

**Cause.** The setting came from the newest config that was left, without a proof. The writer's record was restored only with its attachment.

**Fix.** `multi-writer off` waits for the primary. The setting is restored only with a holder, from a current directory, or from a primary that has kept running. A volume without a
holder gets a new `first_revision`.

**Cost.** `multi-writer off` times out while the volume is unavailable. Without such a proof, the operator must turn the setting on again.

**Refuted.** A related lead said that `handoff --complete` resets `first_revision`. `change_first_revision_only_for_another_writer_or_a_rollback` already shows that it does not.

**Tests.** `restore_multi_writer_setting_only_with_proof`, `supersede_earlier_writers_of_volume_without_holder`.
