# After 4,000 rollbacks, a volume accepted no snapshot

**Found by** a model tester. A cycle of snapshot, rollback and deletion ended after about 4,000 repetitions, although the volume had no snapshot.

**Cause.** Each rollback leaves a gap in the catalog's LSNs, which is all that keeps the discarded versions dead. The catalog has room for 4,096 intervals, and no gap was ever closed.

**Fix.** From cluster version 7 on, a primary logs `CloseGaps` before a snapshot, once the catalog has 1,024 gaps. A closed gap would revive a discarded version wherever one is left:

| Where | Protection |
|---|---|
| In a replica's own table, unmerged or for a clone of a dropped branch | The store keeps the closed gaps in its copy of the catalog, outside digests and messages. It forgets one after a sweep has found no version in it, and the index is rewritten |
| In a compaction that was planned before | It is cancelled |
| On a replica that has missed the rollback | The primary waits until every replica has the last rollback, unless the catalog is full. A replica that lacks it all the same, such as a restored disk, is replaced |
| In a repair from such a replica | It restores only stamps that are stored already |

**Rejected.**

- Closing only the gaps without writes would have passed the old test, but not helped a volume that is written between its rollbacks.
- A higher limit. Each clone's manifest entry lists the intervals of its snapshot, so a few hundred clones of a long history could exceed the manifest's 256 MiB, and the server would not start.
- Dropping the intervals without a live version. That is safe without any rule, but a file system leaves some block in nearly every interval.
- A confirmation by all members that they have merged the gaps, which three earlier model fixers had considered. One clone of a dropped branch would block it for as long as it exists.

**Remains.** Only a gap between two intervals of one layer can be closed. A volume that switches about 4,000 times between two branches, and extends and keeps both, still reaches the limit until one is deleted. The manual lists that limit, and
`accept_snapshot_after_many_switches_between_two_branches` is its expected failure.

**Regression.** A second model tester showed that a refused replica is retained until its volume has three voters, so a server without room for two copies gets no new one (`replace_old_disk_without_space_for_a_second_copy`, an expected failure).
Deleting it earlier would break the rule that keeps the last copies, so that was not built. The fix stays, because this needs a restored disk, or an absence while the catalog is full, and `volume discard-replicas` ends it.

**Cost.** Per 1,024 rollbacks, each replica reads its table and rewrites its index once. The records, the catalog, the manifest and the reasons for a session's end have new variants or fields, all unused before version 7.

**Tests.** The scenarios in `rollbacks.rs`, first `accept_snapshot_after_many_rollbacks`. The store's `tests/store/rollbacks.rs` has three seeded properties with crashes, clones, full disks and rebuilds, and
one test per protection except the compaction's. Three quarters of the simulator's random seeds close gaps after one or two rollbacks.
