# An open export read a deleted snapshot from a partitioned replica

**Found by** a model tester.

**Symptom.** A reader's replica was cut off from the other servers and the controllers. After `snapshot delete` had returned, reads still succeeded.

**Cause.** A gateway refreshed its listing only after a replica had refused a read, and nothing else told it of a deletion.

**Fix.** The controllers tell a volume's reading gateways when a deletion starts, and when they stop being readers. While the deletion is pending, each read first waits for
a new listing. A gateway also refreshes its listings after a lost connection to the controllers and after a reload, and ignores those of another cluster.

**Rejected.** Failing reads as soon as the deletion is pending makes a listed snapshot unreadable while its volume has no quorum.

**Cost.** Up to 200 ms per read while the snapshot's deletion is pending.

A gateway that is cut off together with its replica needed [another fix](partitioned-gateway-reads-deleted-snapshot.md).

**Tests.** `fail_read_of_deleted_snapshot_on_partitioned_replica` and `confirm_each_read_with_a_listing_while_deletion_is_pending`.
