# A controller accepted another cluster's snapshot

**Found by** a model tester, who put another cluster's `controller.snapshot` beside the right `controller.redb`. The controller started with that
cluster's volumes.

**Cause.** Only the database named its Raft group.

**Fix.** The snapshot's header names the group too, and every read compares it. The cluster ID would not do, because a controller recovery changes it.
The first start after the upgrade adds the group to the existing snapshot, and then records that one is required. That one start cannot check it.

**Cost.** None measured. **Tests.** `refuse_controller_snapshot_of_another_cluster`, `refuse_snapshot_that_another_group_has_replaced`.
