# Stopped readers of one snapshot blocked the export of another

**Found by** a model tester.

**Symptom.** Two copies of `db@monday` were stopped, and the export of `db@tuesday` made no progress.

**Cause.** All snapshots of a volume shared one memory budget, and an unsent reply keeps its reservation.

**Fix.** An idle read-only connection may use the readers' reserve for one request.

**Failed attempt.** Each snapshot first got its own budget within the share of the throttled volumes. A model tester showed that stopped readers then blocked those guests.

**Cost.** None is known; nothing was measured.

**Tests.** `read_snapshot_while_readers_of_another_receive_no_replies` and `write_to_throttled_volume_beside_stopped_snapshot_reader`.

**Replaced.** [Eviction](../stopped-clients.md) has since replaced this fix and its unit tests, and removed its limits.
