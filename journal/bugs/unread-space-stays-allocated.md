# A deleted rollback target kept its space

**Found by** a model tester. A rollback's target was deleted while a later snapshot remained, and both branches had overwritten its blocks. Nothing read them, but they stayed allocated.

**Cause.** Liveness was decided per layer, and a layer with two children keeps its place in the catalog.

**Fix.** After the record `FreeShadowedVersions`, a version is live only if the head or a snapshot reads it. Merges, punches, rebuilds and digests all list the live versions through one function, so they change together,
and at the same LSN on every replica. Only later versions shadow one, and a new snapshot or head starts from an existing snapshot, so a dead version never becomes live again, and an incomplete replica drops nothing that its peers keep.
A primary logs the record at a heartbeat once the cluster has version 7, so space that 0.3.0 has leaked is freed too.

**Earlier attempts.** Three model fixers built nothing, because the stored hashes of table pages stand in for the live versions. But a snapshot's deletion has the same problem, and solves it by marking regions for a merge, which
a barrier then reads. The same marks suffice here. They also thought that no server knows the cluster version, which had since changed. Punching only the unread blocks would have failed, because proofs would read them as damage.

**Wrong first version.** The marked regions counted as reclaimable, although most free nothing. A full disk would then have admitted writes, as in [an earlier regression](partial-trims-failed-on-full-disks.md). That was found by reading.

**Side effect.** A forced recovery no longer discards the snapshots of a side branch to remove a damaged version that they do not read.
A second model tester showed that it still did if the recovery itself deleted the first branch point, because the record waited for a deleted one. It now follows any branch point (`keep_side_snapshot_despite_damage_in_named_branch_point`).

**Cost.** While a volume has a deleted branch point, each deletion and rollback reads the table pages of its overwritten regions once. The catalog has a new field, and its encoding in messages a new variant.

**Tests.** The store's `free_a_deleted_rollback_target_that_both_branches_have_overwritten` and `stay_full_after_deletion_that_shadows_nothing`, three seeded properties in `tests/store/rollbacks.rs`, whose model takes
liveness from full copies of each snapshot, and the scenario `keep_side_snapshot_despite_damage_in_branch_point`.
