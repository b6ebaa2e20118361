# A removal of access did not wait for a purged volume

**Found by** a model, and listed as a known issue without a test. A model fixer then showed it on real processes. A gateway and two replicas were cut off, a forced detach timed out, the volume was purged, and the leader was killed.
`grant remove` succeeded, and the guest's next write was acknowledged.

**Cause.** A new leader [assumes ended access](removal-of-access-skipped-former-holder.md) only for volumes with a record. A purge at the new leader lost that assumption too.

**Fix.** While two servers that are not removed have not had their configs from this leader, it assumes that every known gateway can still use each of the last 1,024 deleted names. One such server has no quorum.

**Rejected.** Recording each purged volume's servers would be exact, but protects no cluster before its finalization.

**Cost.** If a volume was ever deleted, and two servers have been offline since before the leader's election, revocations of gateways and NBD clients, and removals of a matching grant, can time out until one returns or is removed.
They stay stored. The removal of a grant that matches only older names does not wait.

**Test.** `await_servers_of_volume_that_an_earlier_leader_has_purged`.
