# A full import purged a retained rollback

**Found by** a model tester.

**Symptom.** `snapshot import --roll-back` replaced an incomplete volume, and with it the hidden snapshot that held a guest's writes.

**Cause.** An import without a base counted only visible snapshots, and its abort deletes the volume without retaining it.

**Fix.** The leader refuses both steps for a volume with any snapshot. `volume delete` retains such a volume.

**Tests.** `purge_no_retained_rollback_with_an_incomplete_volume`.
