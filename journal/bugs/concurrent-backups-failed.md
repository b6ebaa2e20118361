# Concurrent backups of one volume failed

**Found by** a model tester.

**Symptom.** One of several overlapping commands failed, and advised resuming a backup that no longer existed.

**Cause.** The completion of a later backup removes earlier incomplete entries and earlier snapshots. It cannot tell a running command from a dead one.

**Fix.** A command starts again, up to ten times, if it has lost its entry or its base, or if a later backup has replaced its snapshot.

**Failed attempt.** The first version started again after the loss of any snapshot. When a forced recovery had deleted it, the command stored the recovered, mostly empty volume
under the requested name, and succeeded. The rerun of another bug's case showed that.

**Tests.** `start_again_after_another_command_has_superseded_the_backup`, `take_no_new_snapshot_after_the_loss_of_the_own_one`.
