# Journal

One file per design decision: the problem, the options with their figures, and the wrong guesses. An entry describes the code of
its time; the [manual](../docs/README.md) describes the present one.

- [Grants, rotation and revocation](access-control.md)
- [Promises](promises.md)
- [Backup streams](backup-streams.md)
- [Baseline](baseline.md)
- [Block layout](block-layout.md)
- [Control plane](control-plane.md)
- [Controller recovery](controller-recovery.md)
- [The CPU cost of a busy volume](cpu-cost.md)
- [Data path speed](data-path.md)
- [Dead space](dead-space.md)
- [Following the deployment guide](deployment.md)
- [Design review: defaults, structure and documentation](design-review.md)
- [Diagnostics: latency, actors and releases](diagnostics.md)
- [When data may be discarded](discarding-data.md)
- [Pacing a rebuild's disk I/O](disk-pacing.md)
- [The server's event loop](event-loop.md)
- [Failure detection](failure-detection.md)
- [Limits and fair sharing](fair-sharing.md)
- [Fault tests on real processes](fault-tests.md)
- [Fencing and log retention](fencing-and-log-retention.md)
- [Performance of the first release](first-release-performance.md)
- [Scale of the first release](first-release-scale.md)
- [The control plane at fleet size](fleet-scale.md)
- [An instrument for flow control](flow-control-matrix.md)
- [Results of the flow-control redesign](flow-control-results.md)
- [Forced recovery](forced-recovery.md)
- [What fuzzing and mutations found](fuzzing-and-mutations.md)
- [Restarting a gateway under its guests](gateway-restart.md)
- [Gateway shards](gateway-shards.md)
- [Gateway](gateway.md)
- [The cost of idle replicas](idle-replicas.md)
- [An independent check of the promises](independent-check.md)
- [Finding a link's capacity without delaying guests](link-capacity.md)
- [Server memory](memory.md)
- [Modules with owners](module-structure.md)
- [Monitoring](monitoring.md)
- [Network queues](network-queues.md)
- [One-way delays, and lanes that move](one-way-delays.md)
- [Overload](overload.md)
- [Paging the block map](paged-block-map.md)
- [Plain or copyset placement](placement.md)
- [Defects that need 100,000 seeds](rare-seeds.md)
- [One rate controller for links and disks](rate-controller.md)
- [The read path](read-path.md)
- [Who sends the read probe](read-probes.md)
- [Pacing a rebuild without a configured speed](rebuild-pacing.md)
- [Rebuilds that stand still, and rebuilds that are only slow](rebuild-progress.md)
- [The second release against the first](release-comparison.md)
- [Removing deferred backups and the early wake-up](removed-optimizations.md)
- [Replication protocol](replication-protocol.md)
- [Resize, and the handoff between gateways](resize-and-handoff.md)
- [Recognizing a restored data directory](restored-disks.md)
- [Reversible deletion and rollback](reversible-deletion.md)
- [A scrub that converges](scrub.md)
- [Whole-volume replicas or segments](segments.md)
- [Server shards](server-shards.md)
- [Performance after the move to shards](sharded-performance.md)
- [Sharing the image of many clones](shared-images.md)
- [The cost of a seed](simulator-speed.md)
- [The simulator and what it found](simulator.md)
- [One writer, lasting fences, and success that is true](single-writer.md)
- [Slow servers and hedged reads](slow-servers.md)
- [Snapshots above the store](snapshots.md)
- [The ledger of space](space-ledger.md)
- [Review against specifications](specification-review.md)
- [Storage engine](storage-engine.md)
- [Removing the transfer threads and the own TLS record layer](transport-simplification.md)
- [Transport](transport.md)
- [Runs of the simulator and the other checks](verification-runs.md)
- [vhost-user-blk](vhost-user.md)
- [Write path](write-path.md)

## Bugs

One file per bug: who found it, how it showed, its cause, its fix and its test.

- [A reload leaked an attachment](bugs/attachment-leaked-by-reload.md)
- [A file system that buffers `O_DIRECT` writes could hide a writeback error](bugs/buffered-direct-writes.md)
- [A busy disk counted as stalled or slow](bugs/busy-disk-counted-as-failed.md)
- [A catch-up promoted a damaged replica](bugs/catch-up-promoted-damaged-replica.md)
- [A new leader served a client without recording it](bugs/client-served-before-its-record.md)
- [A clone lost readable blocks with its source's table page](bugs/clone-inherits-lost-page.md)
- [Concurrent changes of different limits lost one change](bugs/concurrent-limit-change-is-lost.md)
- [A controller that was killed in its first start never started again](bugs/controller-killed-at-first-start.md)
- [A learner's crash lost more than 5% of its copy](bugs/copy-ahead-of-checkpoint.md)
- [Each damaged block ended a rebuild session](bugs/damage-ended-rebuild-sessions.md)
- [A controller led with a damaged or foreign log](bugs/damaged-controller-log.md)
- [A damaged primary became the only member, and could not use the intact replicas](bugs/damaged-member-evicted-intact-replicas.md)
- [A dead standby took the volume from its source](bugs/dead-standby-takes-volume.md)
- [Drains that never ended](bugs/drains-that-never-end.md)
- [After 3 s, an election trusted a restarted replica that had lost saved writes](bugs/election-trusted-a-restarted-replica.md)
- [An eviction that no controller could commit blocked writes later](bugs/eviction-without-controllers-blocked-writes.md)
- [`replica export` of a diverged replica wrote another replica's content](bugs/export-selects-other-replica.md)
- [Concurrent snapshot exports took all connections of a gateway](bugs/exports-exhaust-connections.md)
- [Old servers wrote into a new cluster's files](bugs/files-opened-by-path.md)
- [Small writes and trims put all servers into an endless loop](bugs/free-slot-loop.md)
- [`grant remove` succeeded while the gateway kept writing](bugs/grant-removal-not-enforced.md)
- [A server of an earlier cluster wrote into new volumes](bugs/ids-shared-between-clusters.md)
- [An import's steps and cleanup affected later volumes, imports and guests](bugs/import-cleanup-destroys-later-data.md)
- [A sequential writer took twice `memory_limit`](bugs/inline-piece-pins-payload.md)
- [An interrupted transfer left a volume behind, or could not be repeated](bugs/interrupted-transfer-leaves-remains.md)
- [A killed guest kept the right to write](bugs/killed-guest-keeps-write-access.md)
- [A learner's crash damaged blocks that it had held intact](bugs/learner-crash-damages-old-blocks.md)
- ["Safe to stop" while the remaining replicas could not reach each other](bugs/maintenance-with-a-cut-link.md)
- [A growing manifest blocked deletions on a full disk](bugs/manifest-growth-blocks-deletions.md)
- [A migrated guest that had only read did not hold its volume](bugs/migrated-guest-without-holder.md)
- [Every digest mismatch was blamed on the learner](bugs/mismatch-blamed-on-learner.md)
- [Units and a misplaced key were misread without a message](bugs/misread-units-and-keys.md)
- [The procedure that keeps a server's name made the new server exit](bugs/name-reuse-procedure.md)
- [An interrupted `replica export` left a truncated image under its final name](bugs/partial-replica-export.md)
- [Trims of 512 bytes used up the reserve of a full disk](bugs/partial-trims-fill-reserve.md)
- [A short connection released the volume of a guest that had yet to reconnect](bugs/probe-releases-absent-writer.md)
- [Reads failed although their blocks had intact copies](bugs/read-errors-despite-intact-copies.md)
- [A rebuild saturates the link of a busy primary (open)](bugs/rebuild-saturates-primary-link.md)
- [A guest whose volume had been released reconnected and overwrote newer data](bugs/reconnection-of-released-guest.md)
- [A snapshot's client reconnected to a later snapshot of that name](bugs/reconnection-to-replaced-snapshot.md)
- [A correctly recopied region of a clone failed its proof](bugs/recopied-clone-region-fails-proof.md)
- [A forced recovery lost more than its plan stated](bugs/recovery-plan-misstates-loss.md)
- [A recovery plan omitted most blocks of an unreadable disk](bugs/recovery-plan-omitted-unreadable-blocks.md)
- [A controller recovery swapped names and fenced a running guest](bugs/recovery-trusted-one-source.md)
- [The controllers could not read the Raft log of the release](bugs/released-raft-log-unreadable.md)
- [`server remove` waited forever for a deleted volume](bugs/removal-waits-for-deleted-volume.md)
- [A retried forced detach fenced the next guest, and a retried cancellation reported a takeover](bugs/repeated-attachment-commands.md)
- [A replaced controller was trusted before it had caught up](bugs/replaced-controller-trusted-early.md)
- [Servers obeyed controllers that had lost changes](bugs/replicas-deleted-by-omission.md)
- [A reserved clone never got a primary](bugs/reserved-clone-without-primary.md)
- [Protection and retention did not keep what they promised](bugs/retention-and-protection-gaps.md)
- [A retry recreated a deleted volume, or returned a later snapshot](bugs/retry-reaches-later-object.md)
- [A returning replica that held lost writes was overwritten](bugs/returning-replica-with-lost-writes-was-overwritten.md)
- [Controllers accepted revoked credentials](bugs/revoked-credentials-accepted.md)
- [The scrub started at the first block after each restart](bugs/scrub-restarted-at-first-block.md)
- [Many shards exceeded the memory limit](bugs/shards-exceed-memory-limit.md)
- [A slow backup without a spare server throttles its guest (open)](bugs/slow-backup-without-spare-throttles-guest.md)
- [A slow name lookup made every dial fail](bugs/slow-name-lookup.md)
- [The only running replica served no snapshot after its restart](bugs/snapshot-read-on-restarted-replica.md)
- [A restart just after the last clone's deletion leaked its shared blocks](bugs/space-leak-after-clone-deletion.md)
- [A stale table page made saved blocks read as zeros](bugs/stale-metadata-frames.md)
- [A gateway kept an old size and old limits](bugs/stale-size-at-gateway.md)
- [A stalled computation caused no failover](bugs/stalled-computation-caused-no-failover.md)
- [A migrated guest lost its right to write in a gateway restart](bugs/standby-writer-not-recorded.md)
- [Stopped read-only clients blocked a guest](bugs/stopped-readers-block-guest.md)
- [An unaligned write within the atomic size was torn](bugs/torn-unaligned-write.md)
- [A backup or restore exited with 0 and was wrong](bugs/transfer-succeeds-with-wrong-content.md)
- [Trims on a full disk had no bound on memory](bugs/trims-without-backpressure.md)
- [Two replicas stayed on one host, reported as safe](bugs/two-replicas-on-one-host.md)
- [Repairs flooded the intact replicas](bugs/unbounded-repairs.md)
- [Suspected bugs without a test](bugs/unconfirmed.md)
- [One manifest copy that could not be opened stopped the start](bugs/unopenable-manifest-copy.md)
- [Space that nothing reads stays allocated (open)](bugs/unread-space-stays-allocated.md)
- [`cluster down` left a node running](bugs/unrecorded-local-node.md)
- [vhost-user-blk repeated and reordered writes](bugs/vhost-user-reordered-writes.md)
- [A dead connection's write overwrote its successor's](bugs/write-of-dead-connection.md)
