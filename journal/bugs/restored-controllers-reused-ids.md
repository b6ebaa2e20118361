# Restored controllers reused the IDs of volumes and snapshots

**Found by** a model tester, for [volumes](restored-controllers-accepted.md#reused-volume-ids): a controller recovery took two volumes with one ID for one, and deleted the replicas of the other.
A model fixer found the same for snapshots by reading. A clone starts from any local replica that has its origin's ID, so it could have started from another volume.

**Cause.** All IDs come from one counter, which a restore sets back. Offline servers cannot object.

**Fix.** Before its first volume or snapshot operation, each timeline skips a number of revisions that follows from its random ID. The range is 1/2048 of what is left of the first three
quarters of the generation, so gaps cannot exhaust it. Timelines of format 4 skip nothing.

Separating the replicas in the recovery was rejected, because gateways and clones would still confuse the two IDs.

**Cost.** Uniqueness across a restore is only probable. The range starts at 2²³ or more, and by calculation halves after about 2,800 leaders that have skipped a gap.

**Tests.** `reuse_no_volume_id_after_a_restore`, and `controller_recovery::restored_controllers` in the controller's `core` tests.
