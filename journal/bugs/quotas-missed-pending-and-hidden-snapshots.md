# Groups and imports exceeded quotas, and a quota blocked an undo

**Found by** a model tester.

**Symptom.** Concurrent groups gave a tenant 16 snapshots with a quota of 2. Each failed `snapshot import --roll-back` added one more. A group clone took
servers to 266% under a limit of 180%. A tenant at its quota could not undo a rollback.

**Cause.** The usage omitted a pending group's snapshots, and the start of an import omitted its hidden one. Each clone was placed without the others' sizes. An
undo adds a hidden snapshot like any rollback.

**Fix.** From cluster version 7, pending groups count, an import starts only with room for both of its snapshots, and an undo may exceed the quota by one
snapshot per volume that has an undoable rollback. The leader adds up a group's clones per server.

**Rejected.** A check in the leader alone: two uncommitted groups both pass it.

**Tests.** `count_the_snapshots_of_a_pending_group`, `start_no_import_without_room_for_both_of_its_snapshots`,
`count_all_clones_of_a_group_toward_the_provisioning_limit`, `undo_one_rollback_of_each_volume_at_the_quota`.
