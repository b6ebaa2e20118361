# One shortage purged every retained volume

**Found by** a model tester, in 3 of 3 runs, also on release 0.3.0.

**Symptom.** A server lacked about 230 MiB, and the oldest retained item was a rollback of 300 MiB. The controllers purged it, and 1 s later ten deleted volumes too.
On a disk without a free byte, they also purged one item per second while the server was still returning the space of the first.

**Cause.** A purged snapshot leaves the list of items at once, but its server counts its blocks as live until a table merge has reached them. The next round saw the same shortage,
found that the remaining items did not suffice, and took all of them. Besides, a full server forced one purge per round whatever was pending.

**Fix.** A server reports an upper bound of what its pending merges will free. The purger counts that, and the deleted snapshots that the server still lists, as freed.
It forces a purge only if nothing is pending, or if the pending amount has not changed for a minute, because reclamation may itself need space.

**Failed attempt.** A second model tester broke the first fix twice. It compared the sum of the pending and the reclaimable bytes, which a merge leaves constant, so a slow merge counted as a stall.
On a slow disk, the report also stayed unchanged for longer than the first limit of 5 s.
And a rollback has no size until its server's next census, so it was purged together with all later items. Such a rollback now ends the round, and its server gets three rounds to report the effect.
That made ten empty rollbacks delay a purge by 31 s, so a server now also reports whether its census is current.

**The same mistake for a blocked rebuild.** A model fixer saw by reading that this purge still counted a rollback without a census as 0 bytes, and a test confirmed that it took the later items too. Both kinds of purge now pass through one rule.
The suspicion that a deleted source of live clones is not reported during a slow merge was wrong (`report_the_space_of_a_deleted_source_until_it_is_free`).

**Five more cases.** A later model tester showed these on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| The purge of a deleted clone took all later items | Its blocks counted for its live source, whose snapshot was deleted | A clone ends the round unless a replica on that server still has its origin |
| So did the purge of a live clone's source, 2 s later | Until the pruner's next cycle, nothing reported the blocks that the clone had overwritten | From a deletion until that cycle has ended, the server reports the orphaned snapshots as pending. The purger waits three rounds for the clones to drop their images |
| So did the purge of a rollback of a partly sparse volume | The reported bound was scaled by the mean density of all regions | It is not scaled. The store's own budget keeps the estimate |
| A blocked rebuild purged too much, or nothing | Shared blocks counted as 0 | They count if every volume that shares blocks of that lineage on the server is deleted |
| Nothing was purged for a blocked catch-up | The learner's server counted as occupied | A learner without a reservation is a candidate, with its remaining demand |

In one of two runs, the tester's script for the sparse volume still lost the later items, but 20 s later and for a real shortage: the merges had given each of its 40,000 sparse regions a table page, which took 157 MiB.
A further tester showed that several live clones need more than three rounds to sample and drop their images.
The purger then waited until their number had been constant for 30 rounds. A single sample that took longer, or a new leader, still ended the wait early.

**No round counts.** A replica now reports how many snapshots it has, and a clone's primary whether its sample has kept the image. A server gets no purge while one of its in-sync replicas has more snapshots than the state,
a pending deletion, or an unsampled orphaned image. Recording each purge in Raft was the proposal. But the end of the wait needs these reports anyway, and with them the start follows from the state: the record would add nothing, miss an operator's
deletions, and need a finalization. A full server still gets a purge after a minute without progress. A server of 0.3.1 reports neither value, so during an upgrade its snapshot deletions are not awaited, and its orphaned images are awaited until it is full or upgraded.
Tests: `keep_later_item_during_sample_of_over_30_seconds`, `keep_later_item_if_leader_changes_during_samples`, `purge_for_a_full_server_whose_samples_never_end`.

**No purge at 85%.** That level ended the undo of a 10 TB server while 1.5 TB was free. Purging only on a full server was rejected, because that server's replicas are evicted at once, and a purge can take longer than the 10 s that writes wait.
So the purge starts at `critical`, but no earlier than 32 GiB before the reserve. A creation had relied on the earlier purge, and now requests its own if that gives it three hosts.
A model tester found that any refused placement did so. A creation above `max_provisioned_percent` or its tenant's quota purged others' items and then failed, and a clone purged on servers without its image, but not on its source's while three others had space.
The request now names its size and its eligible servers, and its quota is checked first (`purge_nothing_for_a_creation_above_*`, `purge_nothing_for_a_clone_on_servers_without_its_image`, `purge_for_a_clone_although_other_servers_have_space`).
A sample also queued behind a flattening, which waits for space, while the purges waited for that sample. The two now run side by side (`sample_image_while_a_flattening_waits_for_space`).

A blocked rebuild still purges no source of a live clone for the blocks that the clone may have overwritten: their number is unknown, and the purge might be in vain.

**Rejected, without being built.** Remembering the purges in the leader: a new leader would forget them, and a snapshot that the operator deletes has the same effect.

**Cost.** If the bound is too high, the next purge waits for the merge. A guest of a full server gets ENOSPC if that takes over 10 s.
A server of 0.3.0 reports no bound.

**Tests.** `measure_the_purge_of_a_rollback_of_unknown_size_before_the_next`, `measure_the_purge_of_a_rollback_that_blocks_a_rebuild_before_the_next`, `purge_nothing_for_space_that_a_deleted_snapshot_is_about_to_free`, `purge_for_a_full_server_only_once_its_reclamation_stalls`, `report_the_space_of_a_deleted_snapshot_until_it_is_free`.
For the five cases, in their order: `measure_the_purge_of_the_last_reader_of_a_deleted_snapshot_before_the_next`, `report_the_space_of_a_source_until_it_is_pruned_or_its_clone_is_unlinked`,
`report_the_space_of_a_deleted_snapshot_of_a_partly_sparse_volume`, `purge_shared_blocks_for_a_rebuild_only_if_no_live_clone_reads_them`, `purge_what_blocks_a_catch_up`.
