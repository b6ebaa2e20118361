# A gateway and a replica in one partition read a deleted snapshot

**Found by** a model fixer, as a variant of [a model tester's find](deleted-snapshot-stays-readable.md).

**Symptom.** Both were cut off from all other nodes. After `snapshot delete` had returned, reads still succeeded.

**Cause.** A read relied on one replica's word that the snapshot existed. An earlier note wrongly assumed that only a lease could change that.

**Fix.** The gateway holds each result until a confirmation that it requested after the operation's start. The primary gives one after a probe, if its log has no deletion of the snapshot.
After 20 ms the gateway also asks the controller, so one member still suffices while the controllers have a leader.
It then does so at once until the primary answers again: with that delay for every read, a model tester measured 45 ms each.

**Cost.** Each batch of reads sends a small request to every member, and causes a probe. Without a primary, it requests a listing. While both the controllers and the volume's quorum are unavailable,
an open connection waits. That is unavoidable: the gateway cannot tell this outage from the partition. The effect on throughput was not measured.

**Limits.** A deposed leader needed [another fix](deposed-leader-confirmed-deleted-snapshot.md). So did [`volume delete`](volume-deletion-acknowledged-before-enforcement.md).

**Tests.** `fail_read_of_deleted_snapshot_on_partitioned_gateway_and_replica`, `read_snapshot_without_controllers_after_change_of_primary`, `request_listing_with_first_confirmation_until_primary_answers_again` and `hold_result_until_a_confirmation_that_follows_its_start`.
