# A deposed leader confirmed a deleted snapshot

**Found by** a model fixer, by reading.

**Symptom.** The leader, a gateway and one replica were cut off from the other nodes. After `snapshot delete` had returned, a read still succeeded.

**Cause.** A leader answered `ListSnapshots` from its own state until it had lacked a quorum for two failure timeouts. `ListVolumes`, which confirms a size, had the same mistake.

**Fix.** The leader holds both queries until a quorum has answered a heartbeat that follows their arrival, as it does for the API. One heartbeat serves all waiting queries.

**Cost.** One round trip among the controllers for each listing, each opening of a snapshot, and each batch of snapshot reads without a primary.

**Test.** `fail_read_of_deleted_snapshot_while_partitioned_with_deposed_leader`.
