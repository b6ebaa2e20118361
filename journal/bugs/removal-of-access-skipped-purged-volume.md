# A removal of access did not wait for a purged volume

**Found by** a model, and listed as a known issue without a test. A model fixer then showed it on real processes. A gateway and two replicas were cut off, a forced detach timed out, the volume was purged, and the leader was killed.
`grant remove` succeeded, and the guest's next write was acknowledged.

**Cause.** A new leader [assumes ended access](removal-of-access-skipped-former-holder.md) only for volumes with a record. A purge at the new leader lost that assumption too.

**Fix.** From cluster version 7, the state keeps the servers of the last 1,024 purged volumes that have had an attachment or a snapshot. While two of them have not had their configs from this leader,
it assumes that every known gateway can still use the volume. One such server has no quorum.

**First attempt.** Without that record, the leader waited whenever any two servers had not reached it. That needs no finalization, but in a large cluster two servers are always offline, so every revocation would time out.
It also listed one entry for each name and gateway, which a model tester measured at 0.9 s and 750 MiB with 2,400 gateways. One entry now stands for all gateways.

**Cost.** A cluster keeps the bug until its finalization, and for older purges. While two servers of such a volume have been offline since before the leader's election, a revocation of a gateway or an NBD client,
or the removal of a matching grant, times out. It stays stored.

**Test.** `await_servers_of_volume_that_an_earlier_leader_has_purged`.

The record's new field was mandatory at first, so a model tester's controllers from an earlier, unreleased build of cluster version 7 could not start. It is now optional (`decode_purged_volume_without_its_last_field`).
