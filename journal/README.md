# Journal

One file per design decision: the problem, the options with their figures, and the wrong guesses. An entry describes the code of
its time; the [manual](../docs/README.md) describes the present one.

- [Grants, rotation and revocation](access-control.md)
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
