# A partitioned gateway read the snapshots of a deleted volume

**Found by** a model fixer, as a limit of [an earlier fix](partitioned-gateway-reads-deleted-snapshot.md).

**Symptom.** A gateway and the volume's servers were cut off from the controllers. After `volume delete --with-snapshots` had succeeded, reads of a snapshot still did.

**Cause.** The deletion needed no replica, and the primary kept confirming the snapshot.

**Fix.** The deletion is stored at once, but succeeds only when the primary has it. After a purge or during an election, all of the volume's servers but one must have it.

**Wrong guess.** The earlier entry concluded that a fix must stop snapshot reads without controllers, or the deletion of a lost volume. Only the acknowledgment has to wait.

**Replaced test.** The expected failure required the command to succeed and the read to fail in that partition. The gateway and the servers receive the same messages as in
`read_snapshot_without_controllers_after_change_of_primary`, which requires the read to succeed.

**Cost.** Deleting a volume with snapshots waits for a heartbeat. If its servers are unreachable, the command fails after 10 s, although the volume is deleted.
The retry of a purge no longer knows the servers, so it fails in that way if any two are unreachable.

**Tests.** `acknowledge_volume_deletion_only_once_partitioned_gateway_cannot_read_snapshot` and `acknowledge_volume_purge_only_once_partitioned_gateway_cannot_read_snapshot`.
