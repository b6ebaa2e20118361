# Stopped readers of one snapshot blocked the export of another

**Found by** a model tester.

**Symptom.** Two copies of `db@monday` were stopped, and the export of `db@tuesday` made no progress.

**Cause.** All snapshots of a volume shared one memory budget, and an unsent reply keeps its reservation.

**Fix.** Each snapshot has its own budget. All of them reserve from the share of the rate-limited volumes, so that they cannot fill the pool.
**Cost.** Stopped readers of several snapshots can still fill that share.

**Test.** `read_snapshot_while_readers_of_another_receive_no_replies`.
