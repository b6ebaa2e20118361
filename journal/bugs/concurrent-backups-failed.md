# Concurrent backups of one volume failed

**Found by** a model tester.

**Symptom.** One of several overlapping commands failed, and advised resuming a backup that no longer existed.

**Cause.** The completion of a later backup removes earlier incomplete entries and earlier snapshots. It cannot tell a running command from a dead one.

**Fix.** A command that has lost its entry or a snapshot starts again, up to ten times.

**Tests.** `start_again_after_another_command_has_superseded_the_backup`.
