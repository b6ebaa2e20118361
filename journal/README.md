# Journal

One file per design decision: the problem, the options with their figures, and the wrong guesses. An entry describes the code of
its time; the [manual](../docs/README.md) describes the present one.

- [Grants, rotation and revocation](access-control.md)
- [Running the tests concurrently](test-runner.md)
- [Where the time of a storm goes](where-time-goes.md)
- [Revocation by generation](revocation-generations.md)
- [The controllers order a replacement, and a client asks all of them](ordering-of-credentials.md)
- [The backup repository](backup-repository.md)
- [One backup catalog per volume](backup-partitions.md)
- [Listing a snapshot's changes](listing-changes.md)
- [Backup streams](backup-streams.md)
- [Baseline](baseline.md)
- [Block checksums](block-checksums.md)
- [Block layout](block-layout.md)
- [Control plane](control-plane.md)
- [Controller recovery](controller-recovery.md)
- [Formats of the controllers and the wire](control-formats.md)
- [Rolling upgrades](rolling-upgrade.md)
- [Guarding the rolling upgrade](upgrade-guard.md)
- [Converting old releases offline](offline-conversion.md)
- [Adding and removing controllers](controller-membership.md)
- [No authority for restored controllers](controller-authority.md)
- [Rejoining from the log](rejoin.md)
- [A second fault during a catch-up or a rebuild](second-faults.md)
- [Verification after a start](verification-after-start.md)
- [An absent backup stays a member](kept-members.md)
- [Which learner, and when to give up on one](repair-policy.md)
- [Stalls in handovers and failovers](handover-stalls.md)
- [Resuming after an outage](outages.md)
- [The CPU cost of a busy volume](cpu-cost.md)
- [Data path speed](data-path.md)
- [Transfer threads](transfer-threads.md)
- [When to poll](polling.md)
- [Several threads for one volume](data-path-threads.md)
- [Stalls and work per batch on a busy volume](data-path-batches.md)
- [The cost of a small request](small-requests.md)
- [Erasing the WAL after a purge](wal-erasure.md)
- [Which servers share a host](hosts.md)
- [Pools and zones](pools-and-zones.md)
- [Mirroring](mirroring.md)
- [Dead space](dead-space.md)
- [Slowing only the writer that outruns background work](write-pacing.md)
- [The table at the customer's real size](table-format.md)
- [Fragments: read them in disk order, or move them](fragmented-regions.md)
- [Following the deployment guide](deployment.md)
- [Design review: defaults, structure and documentation](design-review.md)
- [Diagnostics: latency, actors and releases](diagnostics.md)
- [When data may be discarded](discarding-data.md)
- [Pacing a rebuild's disk I/O](disk-pacing.md)
- [Replicas that differ](divergence.md)
- [A proof from checksums, and a catch-up that costs what was missed](catch-up.md)
- [No reset without a common epoch](epoch-history.md)
- [The server's event loop](event-loop.md)
- [Background work beside guests](background-work.md)
- [Rebuilds that disks or processors limit](disk-and-cpu-limits.md)
- [Failure detection](failure-detection.md)
- [Limits and fair sharing](fair-sharing.md)
- [Fault tests on real processes](fault-tests.md)
- [Fencing and log retention](fencing-and-log-retention.md)
- [Performance of the first release](first-release-performance.md)
- [Scale of the first release](first-release-scale.md)
- [The control plane at fleet size](fleet-scale.md)
- [An instrument for flow control](flow-control-matrix.md)
- [A rebuild benchmark that reports its own noise](rebuild-rig.md)
- [Correcting the rig](rig-corrections.md)
- [A storm on separate machines](storm-on-machines.md)
- [Results of the flow-control redesign](flow-control-results.md)
- [Forced recovery](forced-recovery.md)
- [What fuzzing and mutations found](fuzzing-and-mutations.md)
- [Restarting a gateway under its guests](gateway-restart.md)
- [The memory of stopped clients](stopped-clients.md)
- [Each volume's share of the gateway's memory](memory-shares.md)
- [Gateway shards](gateway-shards.md)
- [Gateway](gateway.md)
- [The cost of idle replicas](idle-replicas.md)
- [Thousands of replicas on one shard](many-replicas.md)
- [An independent check of the promises](independent-check.md)
- [Never discarding the last copy](last-copy.md)
- [A known link capacity instead of delay estimators](known-link-capacity.md)
- [Planning rebuilds by load](rebuild-planning.md)
- [A floor under the rebuild's rate](rebuild-floor.md)
- [Admitting a rebuild's chunks](rebuild-admission.md)
- [What a rebuilt byte costs](rebuild-cost.md)
- [What a rebuild must yield](yielding-to-guests.md)
- [One window per peer, and peers for every server](path-windows.md)
- [Finding a link's capacity without delaying guests](link-capacity.md)
- [Server memory](memory.md)
- [Modules with owners](module-structure.md)
- [Monitoring](monitoring.md)
- [Usage and history per volume](usage-metrics.md)
- [Network queues](network-queues.md)
- [One-way delays, and lanes that move](one-way-delays.md)
- [Overload](overload.md)
- [Paging the block map](paged-block-map.md)
- [Plain or copyset placement](placement.md)
- [Promises](promises.md)
- [Defects that need 100,000 seeds](rare-seeds.md)
- [One rate controller for links and disks](rate-controller.md)
- [The read path](read-path.md)
- [Reads that miss the metadata cache](cache-misses.md)
- [Who sends the read probe](read-probes.md)
- [Pacing a rebuild without a configured speed](rebuild-pacing.md)
- [A copy that waits only for hardware](ungated-copy.md)
- [Rebuilds that stand still, and rebuilds that are only slow](rebuild-progress.md)
- [The second release against the first](release-comparison.md)
- [Removing deferred backups and the early wake-up](removed-optimizations.md)
- [Replication protocol](replication-protocol.md)
- [Resize, and the handoff between gateways](resize-and-handoff.md)
- [Recognizing a restored data directory](restored-disks.md)
- [Reversible deletion and rollback](reversible-deletion.md)
- [A scrub that converges](scrub.md)
- [Whole-volume replicas or segments](segments.md)
- [Converting a server's directory](server-migration.md)
- [Server shards](server-shards.md)
- [Performance after the move to shards](sharded-performance.md)
- [Sharing the image of many clones](shared-images.md)
- [Mass starts](mass-starts.md)
- [The cost of a seed](simulator-speed.md)
- [The simulator and what it found](simulator.md)
- [One writer, lasting fences, and success that is true](single-writer.md)
- [Attachment tokens, and one rule for plain names](attachment-tokens.md)
- [Only the controllers record who may write](token-binding.md)
- [Slow servers and hedged reads](slow-servers.md)
- [Snapshots above the store](snapshots.md)
- [Snapshot groups](snapshot-groups.md)
- [Block devices](block-devices.md)
- [The CSI driver](csi-driver.md)
- [The ledger of space](space-ledger.md)
- [Review against specifications](specification-review.md)
- [Tenants](tenants.md)
- [Storage engine](storage-engine.md)
- [Removing the transfer threads and the own TLS record layer](transport-simplification.md)
- [Transport](transport.md)
- [Runs of the simulator and the other checks](verification-runs.md)
- [What the corrections after 0.3.0 cost](correction-costs.md)
- [vhost-user-blk](vhost-user.md)
- [Write path](write-path.md)

## Bugs

One file per bug: who found it, how it showed, its cause, its fix and its test.

- [An abandoned direct write overwrote a newer block](bugs/abandoned-direct-write-overwrote-newer-block.md)
- [An abandoned unpublish ended the next pod's token](bugs/abandoned-unpublish-ended-later-token.md)
- [A purged volume gets the name of one whose servers are absent (open)](bugs/absent-servers-gave-name-to-purged-volume.md)
- [`recovery accept` kept a snapshot that a later primary had taken again](bugs/acceptance-kept-retaken-snapshot.md)
- [`recovery accept` reported success for a volume that was accepted before](bugs/acceptance-reported-false-success.md)
- [A guest continued on older data after `recovery accept`](bugs/accepted-volume-kept-its-holder.md)
- [A gateway kept an unconfirmed volume after it had lost its access](bugs/access-ended-while-volume-was-unconfirmed.md)
- [`volume attach` kept the token of a pending handoff](bugs/attach-kept-token-of-handoff.md)
- [A reload leaked an attachment](bugs/attachment-leaked-by-reload.md)
- [Attachments fill the WAL of an exhausted disk](bugs/attachments-fill-the-wal.md)
- [Dropping the old authority failed the I/O of NBD clients over TLS](bugs/authority-rotation-closes-nbd-connections.md)
- [`TervolBackupOld` stayed silent](bugs/backup-alert-stayed-silent.md)
- [A confirmed backup inherited a missing or damaged pack](bugs/backup-inherited-damage.md)
- [A backup was written under an unmounted directory](bugs/backup-written-under-an-unmounted-directory.md)
- [A base chunk hid the versions in a learner's unreadable table page](bugs/base-chunk-hid-unreadable-versions.md)
- [A file system that buffers `O_DIRECT` writes could hide a writeback error](bugs/buffered-direct-writes.md)
- [A busy disk counted as stalled or slow](bugs/busy-disk-counted-as-failed.md)
- [A busy group never got its snapshot](bugs/busy-group-never-got-a-snapshot.md)
- [A handoff's cancellation ignored the fence of the source](bugs/cancellation-ignores-fence-of-source.md)
- [`volume handoff --cancel` was refused for a healthy source](bugs/cancellation-refused-for-source-with-token.md)
- [A handoff's cancellation succeeded although the source was fenced](bugs/cancellation-succeeded-after-forced-attach.md)
- [A cancelled handoff did not fence a destination that had not connected](bugs/cancelled-handoff-leaves-destination-unfenced.md)
- [After a rolling restart, two intact members could not outvote a third](bugs/catch-up-counted-as-unconfirmed-copy.md)
- [A catch-up promoted a damaged replica](bugs/catch-up-promoted-damaged-replica.md)
- [A catch-up used a full server's whole reserve](bugs/catch-up-used-whole-reserve.md)
- [The simulator dated a lost write from its submission](bugs/checker-dated-lost-write-from-submission.md)
- [The checker expected no snapshots after a forced recovery](bugs/checker-expected-no-snapshots.md)
- [The simulator omitted the WAL from the dependencies of an overwritten block](bugs/checker-omits-wal-of-overwritten-block.md)
- [The simulator took a repeated snapshot report for a new acknowledgment](bugs/checker-took-repeated-report-for-new.md)
- [The client configuration accepted paths that need a shell](bugs/client-accepted-unexpanded-paths.md)
- [A client was refused during a long rollback](bugs/client-refused-during-long-rollback.md)
- [A new leader served a client without recording it](bugs/client-served-before-its-record.md)
- [A long chain of clones blocked its servers](bugs/clone-chain-blocked-shard.md)
- [A clone was charged for all data of its source](bugs/clone-charged-for-its-source.md)
- [A clone counted an inherited copy as a second source](bugs/clone-counted-inherited-copy-as-source.md)
- [Overwriting a held region did not end the hold of a clone](bugs/clone-image-kept-hold.md)
- [A clone lost readable blocks with its source's table page](bugs/clone-inherits-lost-page.md)
- [A clone served a block that was disputed in its origin](bugs/clone-served-disputed-block.md)
- [Many clones of different snapshots blocked their shard](bugs/cloned-snapshots-blocked-shard.md)
- [A TLS writer that closed its socket under backpressure reconnected read-only](bugs/closed-tls-socket-counted-as-alive.md)
- [Overlapping writes exceeded the I/O limits](bugs/coalesced-writes-exceeded-limits.md)
- [`volume handoff --complete` succeeded although a third gateway had the volume](bugs/completion-succeeded-for-third-gateway.md)
- [Concurrent backups of one volume failed](bugs/concurrent-backups-failed.md)
- [Concurrent changes of different limits lost one change](bugs/concurrent-limit-change-is-lost.md)
- [Concurrent resizes exceeded the limit on over-commit](bugs/concurrent-resizes-overcommitted.md)
- [A conditional detach of a handoff's source ended the destination's token](bugs/conditional-detach-ended-token-of-handoff.md)
- [A container's boot ID or clock counted as the exit of a running writer](bugs/container-restart-counted-as-reboot.md)
- [`NBD_OPT_LIST_META_CONTEXT` succeeded for an unknown volume](bugs/context-listing-succeeded-for-unknown-volume.md)
- [A controller that was killed in its first start never started again](bugs/controller-killed-at-first-start.md)
- [`recovery accept` changed a snapshot under its `content_id`](bugs/controller-recovery-changed-base-snapshot.md)
- [A controller recovery ended the token of a disconnected guest, and admitted plain names](bugs/controller-recovery-ended-idle-token.md)
- [A controller recovery ended every open snapshot reader](bugs/controller-recovery-failed-reader-without-grant.md)
- [A controller recovery readmitted revoked credentials](bugs/controller-recovery-forgot-revocation.md)
- [A controller recovery lost the tenants of its kept directory](bugs/controller-recovery-lost-tenants.md)
- [`undo-rollback` was refused after a controller recovery](bugs/controller-recovery-lost-undo.md)
- [A controller recovery marked a finished restore as incomplete](bugs/controller-recovery-reopened-import.md)
- [A controller recovery restored an ended token and a fenced attachment](bugs/controller-recovery-restored-ended-writer.md)
- [A controller recovery restored a multi-writer setting, and lost the stamp of the writer](bugs/controller-recovery-restored-multi-writer.md)
- [A controller recovery took an incomplete survivor for a complete replica](bugs/controller-recovery-trusted-unelected-survivor.md)
- [A recovery from a current directory undid a deletion](bugs/controller-recovery-undid-deletion.md)
- [A learner's crash lost more than 5% of its copy](bugs/copy-ahead-of-checkpoint.md)
- [Copies from during a change of the controllers unlocked by themselves](bugs/copy-during-controller-change-unlocked.md)
- [A new copy of a dispute's minority served the wrong block](bugs/copy-of-minority-was-served.md)
- [A wrong primary and its copy overwrote the only intact replica](bugs/copy-outvoted-intact-replica.md)
- [Retained clones got a new clone refused](bugs/creation-refused-during-purge.md)
- [The CSI driver and `volume map` ended an operator's access](bugs/csi-ended-access-of-operator.md)
- [Each damaged block ended a rebuild session](bugs/damage-ended-rebuild-sessions.md)
- [A damaged block hid a divergent one](bugs/damage-hid-divergence.md)
- [Other damage in a disputed region kept it undecided](bugs/damage-kept-dispute-undecided.md)
- [Damage in a disputed region overwrote the former member that was right](bugs/damage-overwrote-disputing-member.md)
- [One damaged catalog object lost or hid the last backup](bugs/damaged-catalog-object-lost-a-backup.md)
- [A controller led with a damaged or foreign log](bugs/damaged-controller-log.md)
- [A damaged primary became the only member, and could not use the intact replicas](bugs/damaged-member-evicted-intact-replicas.md)
- [An unreadable table page would have purged retained items](bugs/damaged-table-page-purged-retained-items.md)
- [Two damaged versions of a block blocked each other's repair](bugs/damaged-versions-blocked-each-others-repair.md)
- [A damaged election winner could not repair itself from an intact former member](bugs/damaged-winner-could-not-use-former-member.md)
- [A dead standby took the volume from its source](bugs/dead-standby-takes-volume.md)
- [A killed guest's write changed a block that its successor had read](bugs/dead-writer-changes-read-block.md)
- [A primary in a dispute's minority returned EIO indefinitely](bugs/decided-dispute-never-ended.md)
- [An open export read a deleted snapshot from a partitioned replica](bugs/deleted-snapshot-stays-readable.md)
- [The grant of a deleted volume could not be removed](bugs/deleted-volume-kept-its-grant.md)
- [A deleted volume took its successor's name in a controller recovery](bugs/deleted-volume-took-name-after-restore.md)
- [A deleted volume waited for an absent server, and no command showed it](bugs/deleted-volume-waited-invisibly.md)
- [A purge made servers ignore other volumes' configs](bugs/deletion-made-servers-ignore-configs.md)
- [`volume delete` and `volume detach` were refused just after the guest had exited](bugs/deletion-overtook-release.md)
- [Changes of other volumes delayed a detach](bugs/detach-waited-for-other-volumes.md)
- [The CSI driver could grow a later volume of the same name](bugs/csi-resized-later-volume.md)
- [A rate-limited rebuild read up to 8 MiB ahead](bugs/rate-limited-rebuild-read-far-ahead.md)
- [The repeated start of an import with a larger size timed out](bugs/repeated-import-start-timed-out.md)
- [A superseded process wrote through a handoff's destination with a stale config](bugs/stale-standby-admitted-superseded-process.md)
- [At a shutdown, two threads raced for a nested mount](bugs/threads-raced-for-nested-mount.md)
- [A deposed leader confirmed a deleted snapshot](bugs/deposed-leader-confirmed-deleted-snapshot.md)
- [A node of the old release kept working after the finalization](bugs/finalization-kept-old-node-connected.md)
- [A gateway's crash during a growth deadlocked all devices](bugs/growth-deadlocked-devices.md)
- [A shutdown lost the cached data of a loop-mounted image](bugs/shutdown-lost-data-of-loop-device.md)
- [After `volume map` had timed out, every repetition was refused](bugs/map-refused-own-token.md)
- [A repeated `volume map` of a stalled device blocked `unmap --force`](bugs/repeated-map-blocked-forced-unmap.md)
- [A controller recovery failed a plain-name guest whose volume had a replaced, unused token](bugs/replaced-unused-token-failed-plain-writer.md)
- [A serial log without its final newline lost two records](bugs/serial-log-joined-two-records.md)
- [A mapped device hung after a deletion and a gateway's restart](bugs/mapped-device-hung-after-deletion.md)
- [The CSI driver took a device of `volume map` for its own](bugs/csi-took-device-of-operator.md)
- [A stalled device blocked the shutdown, and a removal of the package stalled devices](bugs/stalled-device-blocked-shutdown.md)
- [A format on a lost node left a volume unmountable](bugs/format-on-lost-node.md)
- [`volume unmap --force` waited for a full socket](bugs/forced-unmap-waited-for-full-socket.md)
- [The guest of a discarded volume continued on its successor](bugs/discarded-volume-left-no-fence.md)
- [Three short disk stalls throttled a server's rebuilds for 15 s](bugs/disk-stalls-throttled-rebuilds.md)
- [A dispute ended while a learner still had the wrong block](bugs/dispute-ended-before-learner-was-compared.md)
- [`status` said "Safe" during a dispute, and the runbook's drain did not end it](bugs/dispute-reported-as-safe.md)
- [A block was served although two replicas were known to differ in it](bugs/disputed-block-was-served.md)
- [`server drain` and `server remove` ignored replicas that cannot move](bugs/drain-ignored-replicas-that-cannot-move.md)
- [`server drain` waited for an offline server without naming it](bugs/drain-named-no-offline-server.md)
- [Drains that never ended](bugs/drains-that-never-end.md)
- [A start without the disk ended an election's wait, and old data was served](bugs/election-ignored-an-absent-disk.md)
- [An election omitted a write that a guest had read](bugs/election-omitted-write-that-was-read.md)
- [After 3 s, an election trusted a restarted replica that had lost saved writes](bugs/election-trusted-a-restarted-replica.md)
- [A delayed append confirmed a restarted replica that had lost saved writes](bugs/delayed-append-confirmed-restarted-log.md)
- [The status did not say how to end an election's wait](bugs/election-wait-not-explained.md)
- [An emptied founder started a second cluster](bugs/emptied-founder-started-second-cluster.md)
- [The finalization took a running gateway for offline](bugs/finalization-took-running-gateway-for-offline.md)
- [`volume delete --purge` purged nothing beside a plain deletion](bugs/purge-overtaken-by-deletion.md)
- [The group of an unconfirmed volume was called deleted](bugs/group-of-unconfirmed-volume-was-called-deleted.md)
- [Two intact backups stayed unconfirmed beside a server without replicas (no bug)](bugs/intact-backups-stayed-unconfirmed.md)
- [A volume stayed attached after a controller recovery](bugs/empty-controllers-answered-a-detach.md)
- [Kubernetes never published a volume again after its token had ended](bugs/ended-token-was-never-published-again.md)
- [Writes failed with ENOSPC although retained items could be purged](bugs/enospc-before-purge.md)
- [After a gradual shutdown, a volume with an evicted backup needed its last primary](bugs/evicted-backup-keeps-volume-locked.md)
- [A gap in the history hid a former member's saved write](bugs/eviction-in-history-gap.md)
- [An eviction that was sent to paused controllers blocked I/O later](bugs/eviction-with-paused-controllers-blocked-writes.md)
- [An eviction that no controller could commit blocked writes later](bugs/eviction-without-controllers-blocked-writes.md)
- [A request ran again once its token had left the history](bugs/expired-token-ran-again.md)
- [`replica export` accepted a damaged WAL](bugs/export-accepted-damaged-log.md)
- [`NBD_OPT_INFO` disagreed with `NBD_OPT_GO`](bugs/export-info-disagrees-with-go.md)
- [`replica export` of a diverged replica wrote another replica's content](bugs/export-selects-other-replica.md)
- [Concurrent snapshot exports took all connections of a gateway](bugs/exports-exhaust-connections.md)
- [A backup that could not finish blocked all later ones](bugs/failed-backup-blocked-later-ones.md)
- [An installation succeeded although the gateway's reload had failed](bugs/failed-reload-goes-unnoticed-in-upgrade.md)
- [A failover forgot a dispute that had been reported](bugs/failover-forgot-dispute.md)
- [A fence was reported before the servers enforced it](bugs/fence-reported-before-enforcement.md)
- [A fenced destination hung while it could not reach the controllers](bugs/fenced-destination-hung.md)
- [The destination of a failed migration overwrote the guest at the next handoff](bugs/fenced-destination-wrote-in-next-handoff.md)
- [A fenced pod and a reused device number](bugs/fenced-pod-and-reused-device-number.md)
- [A primary executed a fenced gateway's queued writes](bugs/fenced-writes-stayed-queued.md)
- [Old servers wrote into a new cluster's files](bugs/files-opened-by-path.md)
- [With `force_attach`, `nbdinfo` ended another gateway's token](bugs/forced-connection-ended-token.md)
- [Before the finalization, a forced recovery changed a snapshot under its `content_id`](bugs/forced-recovery-before-finalization-changed-snapshot.md)
- [A forced recovery changed the content of a snapshot](bugs/forced-recovery-changed-snapshot.md)
- [A forced recovery lost snapshots that its plan had not named](bugs/recovery-plan-omitted-missing-snapshots.md)
- [A verification returned the result of an earlier one](bugs/verification-joined-earlier-one.md)
- [A forced recovery deleted a snapshot that no primary had replaced](bugs/forced-recovery-deleted-intact-snapshot.md)
- [A forced recovery ended a hold without saying so](bugs/forced-recovery-released-held-region.md)
- [A forced recovery served a half-imported volume as complete](bugs/forced-recovery-served-partial-import.md)
- [A replica that had missed the config of an import counted as complete](bugs/import-writes-overtook-their-mark.md)
- [`volume unmap --force` waited for an earlier `unmap`](bugs/forced-unmap-waited-for-flush.md)
- [A controller accepted another cluster's snapshot](bugs/foreign-controller-snapshot.md)
- [A fenced guest could reach a later volume once its fence was forgotten](bugs/forgotten-fence-readmitted-old-guest.md)
- [Small writes and trims put all servers into an endless loop](bugs/free-slot-loop.md)
- [A full import purged a retained rollback](bugs/full-import-purged-a-retained-rollback.md)
- [A future-dated backup silenced the alert](bugs/future-dated-backup-silenced-alert.md)
- [The gateway closed a superseded TLS connection, and QEMU overwrote its successor](bugs/gateway-closed-superseded-tls-connection.md)
- [A gateway read from a server whose revocation it had stored](bugs/gateway-discards-stored-revocations.md)
- [A gateway kept a volume after losing its credentials or its grant](bugs/gateway-keeps-volume-without-access.md)
- [A gateway without controllers missed the only redirect](bugs/gateway-missed-only-redirect.md)
- [A gateway refused a client that had the right to its volume](bugs/gateway-refuses-entitled-client.md)
- [A restarted gateway released the attachment that it had just requested](bugs/gateway-released-own-attachment.md)
- [`grant remove` ended a reconnecting guest's token without `--force`](bugs/grant-removal-ignored-disconnected-token.md)
- [`grant remove` succeeded while the gateway kept writing](bugs/grant-removal-not-enforced.md)
- [`grant remove` left the remaining grants after a timeout](bugs/grant-removal-stops-at-timeout.md)
- [The grants of a discarded volume passed to a later one](bugs/grants-outlived-a-discarded-volume.md)
- [A group clone stayed partial](bugs/group-clone-stayed-partial.md)
- [A group rollback covered only some volumes](bugs/group-rollback-covered-some-volumes.md)
- [A guest reconnected to an accepted volume](bugs/guest-reconnected-to-accepted-volume.md)
- [The guests of a revoked gateway hung instead of getting EIO](bugs/guests-of-revoked-gateway-hung.md)
- [A handoff from a plain name ended the token that it had printed](bugs/handoff-ended-its-own-token.md)
- [A handover evicted a member that had just been rebuilt](bugs/handover-evicted-new-member.md)
- [A full link caused an election](bugs/election-at-start-of-overload.md)
- [One shortage purged every retained volume](bugs/purge-exceeded-shortage.md)
- [The replacement of a kept member got no room](bugs/kept-member-got-no-room.md)
- [The rebuild of a deleted volume caused its purge](bugs/rebuild-purged-its-own-volume.md)
- [A crash cancelled a confirmed `volume resolve`](bugs/resolution-was-cancelled-silently.md)
- [A serving volume was called unavailable](bugs/serving-volume-called-unavailable.md)
- [Locked or emptied controllers raised no alert](bugs/locked-controllers-raised-no-alert.md)
- [A test's export raced with a retained replica](bugs/export-raced-with-retained-replica.md)
- [A filling server moved a second replica without need](bugs/filling-server-moved-second-replica.md)
- [A full primary kept handing over to its slow backup](bugs/handover-repeated-slow-target.md)
- [Overlapping handshakes prevented a reload](bugs/handshakes-prevented-reload.md)
- [A closed connection with a full queue counted as open](bugs/hangup-unnoticed-under-backpressure.md)
- [A volume was healthy before its restarted backup was confirmed](bugs/healthy-before-confirmation.md)
- [Reads of a held region blocked the other regions](bugs/held-reads-filled-the-window.md)
- [Stopped readers of a snapshot took the gateway beyond its memory limit](bugs/stopped-snapshot-readers-exceeded-memory-limit.md)
- [Concurrent snapshot reads of an unreadable region failed one per 30 s](bugs/unreadable-snapshot-reads-failed-in-turn.md)
- [A server of an earlier cluster wrote into new volumes](bugs/ids-shared-between-clusters.md)
- [An import's steps and cleanup affected later volumes, imports and guests](bugs/import-cleanup-destroys-later-data.md)
- [An import mixed two versions of its input](bugs/import-mixed-two-versions-of-its-input.md)
- [The second read of an imported device came from the page cache](bugs/import-reread-device-from-cache.md)
- [`NBD_OPT_INFO` reported a volume name with IDs as unknown](bugs/info-option-refuses-name-with-ids.md)
- [A sequential writer took twice `memory_limit`](bugs/inline-piece-pins-payload.md)
- [An interrupted format left a volume unmountable](bugs/interrupted-format-left-a-block.md)
- [A kill during `cryptsetup open` blocked a volume](bugs/interrupted-luks-open-blocked-volume.md)
- [An interrupted restore admitted clients to some volumes](bugs/interrupted-restore-admitted-clients.md)
- [An interrupted transfer left a volume behind, or could not be repeated](bugs/interrupted-transfer-leaves-remains.md)
- [A controller recovery restored an ended token from a primary that had missed its end](bugs/isolated-primary-restored-ended-token.md)
- [A killed CSI driver could not restart](bugs/killed-driver-could-not-restart.md)
- [A killed guest kept the right to write](bugs/killed-guest-keeps-write-access.md)
- [A killed client over TLS holds its volume](bugs/killed-tls-client-holds-volume.md)
- [A controller recovery listed the last copy of acknowledged data as `obsolete`](bugs/last-copy-listed-as-obsolete.md)
- [A late conditional detach fenced a later guest with a plain name](bugs/late-detach-fenced-plain-guest.md)
- [A late publish or `volume map` took a volume](bugs/late-publish-reserved-volume.md)
- [A late retry repeated a rollback](bugs/late-retry-repeated-a-rollback.md)
- [Only the first handover of an epoch waited for a lagging backup](bugs/later-handover-did-not-wait.md)
- [A leader's crash lost a rotation](bugs/leader-crash-lost-rotation.md)
- [A leader that servers or a gateway could not reach kept leading](bugs/leader-that-nodes-cannot-reach.md)
- [The leader started a transfer to both followers at once](bugs/leader-transfers-to-both-followers.md)
- [A learner's crash damaged blocks that it had held intact](bugs/learner-crash-damages-old-blocks.md)
- [A learner inherited a block from a replica with a held region](bugs/learner-inherited-held-region.md)
- [A learner was promoted with damage that it had found](bugs/learner-promoted-with-found-damage.md)
- [A learner's table pages were not read back](bugs/learner-table-pages-not-read-back.md)
- [`volume attach` readmitted an old guest, which overwrote its successor](bugs/lifted-fence-readmitted-old-guest.md)
- [A superseded process wrote again under a name with a lock token](bugs/superseded-lock-client-wrote-again.md)
- [The test of link cuts took an earlier cut's event](bugs/link-cut-test-took-earlier-event.md)
- [A test of the controllers' lock depended on the placement](bugs/lock-test-depended-on-placement.md)
- [A gateway with a name of over 64 characters got no token](bugs/long-gateway-name-got-no-token.md)
- [Long read errors made a sole member discard its metadata](bugs/long-read-errors-discarded-metadata.md)
- [A sole member could not repair a damaged index frame from an evicted replica](bugs/lost-index-frame-needed-current-peer.md)
- [Lost table pages on a backup throttled its whole shard](bugs/lost-table-pages-throttled-the-wal.md)
- [`server maintenance` counted offline witnesses as remaining](bugs/maintenance-counted-offline-witnesses.md)
- [Servers that were safe to stop took the witnesses' quorum with them](bugs/maintenance-stopped-witness-quorum.md)
- ["Safe to stop" while the remaining replicas could not reach each other](bugs/maintenance-with-a-cut-link.md)
- [A growing manifest blocked deletions on a full disk](bugs/manifest-growth-blocks-deletions.md)
- [Many elections removed the epoch that a former member needed](bugs/many-elections-lost-epoch-history.md)
- [`volume map` returned a snapshot's device that had failed](bugs/map-returned-failed-snapshot-device.md)
- [`volume map` took the volume of an idle guest](bugs/map-took-volume-of-idle-guest.md)
- [A migrated guest that had only read did not hold its volume](bugs/migrated-guest-without-holder.md)
- [Every digest mismatch was blamed on the learner](bugs/mismatch-blamed-on-learner.md)
- [Units and a misplaced key were misread without a message](bugs/misread-units-and-keys.md)
- [A mistyped grant removal was reported as stored](bugs/mistyped-grant-removal-reported-as-stored.md)
- [Throttled volumes with mixed request sizes stalled another volume](bugs/mixed-request-sizes-bypass-throttled-share.md)
- [The procedure that keeps a server's name made the new server exit](bugs/name-reuse-procedure.md)
- [Debian 12's `nbd-client` could not connect over TLS](bugs/nbd-client-needed-tls-1-2.md)
- [A new cluster started at version 5](bugs/new-cluster-started-at-old-version.md)
- [An unforced `volume attach --token-only` fenced its own gateway](bugs/new-token-fenced-its-own-gateway.md)
- [The creation of a volume made the status say "unavailable"](bugs/new-volume-made-cluster-unavailable.md)
- [A returning backup was never readmitted on full disks](bugs/no-catch-up-on-full-disks.md)
- [After a recovery, `controller add` made nodes and clients forget the controllers](bugs/nodes-forgot-recovered-controllers.md)
- [A controller of the old release opens its database before it is refused (open)](bugs/old-controller-opens-database.md)
- [After a controller recovery, a server answered no inspection](bugs/old-inspection-blocked-recovery-plan.md)
- [An older learner misread a gap in the history](bugs/old-learner-misread-history-gap.md)
- [A connection got the old size from another client's attach](bugs/old-size-from-pending-attach.md)
- [An open, unconnected device blocked every mapping](bugs/open-unused-device-blocked-mapping.md)
- [A volume without running members kept its rebuild slot](bugs/orphaned-session-held-slot.md)
- [Two overlapping connections cleared an absent writer](bugs/overlapping-probes-clear-absent-writer.md)
- [A repair left overwritten blocks with lost stamps](bugs/overwritten-blocks-left-unrepaired.md)
- [An admin's revocation of its own credentials reported a failure](bugs/own-revocation-reports-failure.md)
- [Rebuilds that were paced for a disk quota blocked the WAL](bugs/paced-merges-blocked-the-wal.md)
- [An interrupted `replica export` left a truncated image under its final name](bugs/partial-replica-export.md)
- [Trims of 512 bytes used up the reserve of a full disk](bugs/partial-trims-fill-reserve.md)
- [The partial trims of many volumes could use up the reserve of a full disk](bugs/partial-trims-of-many-volumes.md)
- [A damaged table page leaked the space of its blocks](bugs/damaged-table-page-leaked-space.md)
- [An unreadable table page stopped the writes of its whole server](bugs/kept-table-page-blocked-server.md)
- [Partial trims failed on full disks (open for shared blocks)](bugs/partial-trims-failed-on-full-disks.md)
- [A gateway and a replica in one partition read a deleted snapshot](bugs/partitioned-gateway-reads-deleted-snapshot.md)
- [A pod on a returning node hung on a deleted volume](bugs/pod-hung-on-deleted-volume.md)
- [A pod got a volume that an operator had mapped on its node](bugs/pod-shared-token-of-operator.md)
- [An unrelated pod kept a volume on its node](bugs/private-mount-blocked-unstage.md)
- [A short connection released the volume of a guest that had yet to reconnect](bugs/probe-releases-absent-writer.md)
- [A migrated guest's reads hung without the controllers](bugs/promoted-standby-hung.md)
- [A promoted replica had unreadable blocks in its flushed state](bugs/promotion-with-unreadable-blocks.md)
- [`prune` could not free a full bucket](bugs/prune-could-not-free-a-full-bucket.md)
- [`prune` kept only a backup that could not be restored](bugs/prune-counted-an-unrestorable-backup.md)
- [A prune of a full store kept a backup whose objects it had deleted](bugs/prune-kept-emptied-backup.md)
- [`prune --keep-last` kept the older of two overlapping backups](bugs/prune-kept-the-older-backup.md)
- [One cluster's timer pruned another cluster's backups](bugs/prune-removed-backups-of-another-cluster.md)
- [Purged rollbacks raised the allowance of `undo-rollback`](bugs/purged-rollback-raised-quota.md)
- [After a restore, a purged volume took the name of a live one](bugs/purged-volume-kept-name-after-restore.md)
- [The test of priority queues depended on one placement](bugs/queue-test-depended-on-placement.md)
- [Without a quorum, the error listed only the controllers' addresses](bugs/quorum-error-named-no-controller.md)
- [Rebuild sessions timed out while they waited for a disk quota](bugs/quota-timed-out-sessions.md)
- [Groups and imports exceeded quotas, and a quota blocked an undo](bugs/quotas-missed-pending-and-hidden-snapshots.md)
- [Rate-limited volumes filled the gateway's memory](bugs/rate-limited-volumes-fill-gateway-memory.md)
- [Reads failed although their blocks had intact copies](bugs/read-errors-despite-intact-copies.md)
- [A read of a stale block held only its own region](bugs/read-held-only-its-region.md)
- [A read-only publication was writable outside the driver's container](bugs/read-only-publication-was-writable.md)
- [After a reload, a read overtook a closed connection's write](bugs/read-overtakes-write-after-reload.md)
- [A reader continued on another snapshot after the upgrade from 5c46859](bugs/reader-crossed-snapshots-after-upgrade.md)
- [Snapshot reads of a healthy volume hung without the controllers](bugs/reader-missed-new-members.md)
- [A reader reconnected to a later volume or bitmap base of the same name](bugs/reader-reconnects-to-later-object.md)
- [A reader whose identity had changed reconnected to a later snapshot](bugs/reader-with-changed-identity.md)
- [A gateway that ran as `nobody` in a user namespace isolated no user](bugs/overflow-uid-reached-all-volumes.md)
- [The canary of the power loss test survived every round](bugs/power-loss-canary-was-flushed.md)
- [The reads of closed connections blocked a throttled volume](bugs/reads-of-closed-connections-blocked-volume.md)
- [A probe with another lock token released an absent writer](bugs/reattachment-forgets-absent-writer.md)
- [An interrupted rebuild sent its unproved copy again](bugs/rebuild-resent-more-under-overload.md)
- [A rebuild saturated the link of a busy primary](bugs/rebuild-saturates-primary-link.md)
- [A guest over TLS got a read-only disk at its reconnection](bugs/reconnecting-tls-guest-is-read-only.md)
- [A guest whose volume had been released reconnected and overwrote newer data](bugs/reconnection-of-released-guest.md)
- [A snapshot's client reconnected to a later snapshot of that name](bugs/reconnection-to-replaced-snapshot.md)
- [A correctly recopied region of a clone failed its proof](bugs/recopied-clone-region-fails-proof.md)
- [A recovered clone failed the proofs of its next rebuilds](bugs/recovered-clone-failed-proofs.md)
- [A recovered volume listed no snapshot, and was deleted with them](bugs/recovered-volume-listed-no-snapshot.md)
- [Emptied or recovering controllers said that a volume does not exist](bugs/recovering-controllers-denied-volumes.md)
- [A controller recovery counted a server without its disk as a present member](bugs/recovery-counted-server-without-its-disk.md)
- [A forced recovery discarded data that a former member still had](bugs/recovery-discarded-former-member.md)
- [A controller recovery failed the reader of a surviving snapshot](bugs/recovery-failed-open-snapshot-reader.md)
- [After a controller recovery, a copy and its source outvoted an intact replica](bugs/recovery-forgot-copies.md)
- [A controller recovery that knew no members confirmed a stale volume](bugs/recovery-knew-no-members.md)
- [A new volume took the name of an unconfirmed one](bugs/recovery-left-name-of-unconfirmed-volume-free.md)
- [A controller recovery lost a rename that most replicas had missed](bugs/recovery-lost-a-rename.md)
- [A controller recovery misassigned names, and lost fences, grants and import marks](bugs/recovery-lost-names-and-fences.md)
- [A controller recovery compared revisions across timelines](bugs/recovery-merged-two-histories.md)
- [A forced recovery lost more than its plan stated](bugs/recovery-plan-misstates-loss.md)
- [A recovery plan omitted a block whose repair was being written](bugs/recovery-plan-omitted-block-under-repair.md)
- [A recovery plan omitted most blocks of an unreadable disk](bugs/recovery-plan-omitted-unreadable-blocks.md)
- [A controller recovery swapped names and fenced a running guest](bugs/recovery-trusted-one-source.md)
- [A controller recovery waited forever for a revoked server](bugs/recovery-waited-for-revoked-server.md)
- [A refused CSI clone left a snapshot or a volume](bugs/refused-csi-clone-left-state.md)
- [A refused import purged a retained rollback](bugs/refused-import-purged-rollback.md)
- [A refused client with a lock token left an attachment recorded](bugs/refused-lock-left-attachment.md)
- [A refused export fenced the running guest](bugs/refused-pinned-export-fences-guest.md)
- [A reader that was refused a replaced volume first took it from its guest](bugs/refused-reader-took-volume.md)
- [A refused transfer of the leadership was repeated only after a minute](bugs/refused-transfer-waited-a-minute.md)
- [A rejoin discarded the copy of a move](bugs/rejoin-discarded-copy-of-move.md)
- [The controllers could not read the Raft log of the release](bugs/released-raft-log-unreadable.md)
- [A reload adopted a credentials file that the gateway had rejected](bugs/reload-adopted-revoked-credentials.md)
- [A reload counted a returned connection as lost](bugs/reload-counted-returned-connection-as-lost.md)
- [Each reload beside stopped readers added memory](bugs/reload-exceeds-gateway-memory.md)
- [A reload asked for `reload_closes_tls` although it was set](bugs/reload-ignores-reload-closes-tls.md)
- [A reload took a closed reader for a lost one](bugs/reload-marked-closed-reader-as-lost.md)
- [A reload ran the old target of a symbolic link](bugs/reload-ran-old-link-target.md)
- [A reload that removed the TLS listener closed its connections](bugs/reload-without-listener-closed-tls.md)
- [A guest that ran through the upgrade from 0.3.0 escaped the check for superseded writers](bugs/reloaded-writer-had-no-record.md)
- [A command that removes access succeeded while a former holder could still write](bugs/removal-of-access-skipped-former-holder.md)
- [A removal of access did not wait for a purged volume](bugs/removal-of-access-skipped-purged-volume.md)
- [`server remove` waited forever for a deleted volume](bugs/removal-waits-for-deleted-volume.md)
- [A renamed volume lost its name to one stale replica](bugs/renamed-volume-lost-name-in-recovery.md)
- [A block repair copied a disputed block from the excluded replica](bugs/repair-copied-disputed-block.md)
- [A repair turned transient read errors into permanent damage](bugs/repair-discarded-unreadable-index-frame.md)
- [A repair discarded unreadable metadata that it did not replace](bugs/repair-discarded-unreadable-metadata.md)
- [A retried forced detach fenced the next guest, and a retried cancellation reported a takeover](bugs/repeated-attachment-commands.md)
- [A CSI clone grew when it was requested again with a greater size](bugs/repeated-csi-clone-grew.md)
- [No command confirmed a grant removal that had timed out](bugs/repeated-grant-removal-does-not-wait.md)
- [A repeated removal of several grants waited only for the first](bugs/repeated-grant-removal-skips-patterns.md)
- [After a controller recovery, a returning disk made its server refuse the controllers](bugs/repeated-inventory-sealed-later-volumes.md)
- [A repeated `recovery resume --confirm` succeeded while its volume was unavailable](bugs/repeated-resumption-reported-success.md)
- [A connection that its peer replaced reported no disconnect](bugs/replaced-connection-reported-no-disconnect.md)
- [A replaced controller was trusted before it had caught up](bugs/replaced-controller-trusted-early.md)
- [`credentials issue --replace` could lose against older credentials](bugs/replacement-ordered-by-clock.md)
- [Replicas of a lost server were never replaced](bugs/replacements-that-never-start.md)
- [`replica export` ignored an unfinished import](bugs/replica-export-ignored-unfinished-import.md)
- [Servers obeyed controllers that had lost changes](bugs/replicas-deleted-by-omission.md)
- [A `volume attach` that raced a `grant remove` left a reservation](bugs/reservation-outlives-grant-removal.md)
- [A reserved clone never got a primary](bugs/reserved-clone-without-primary.md)
- [A catch-up dropped a saved write that preceded the primary's history](bugs/reset-dropped-write-before-history.md)
- [`volume resolve` changed a snapshot under its `content_id`](bugs/resolution-changed-base-snapshot.md)
- [`server restart` failed when a deleted volume was purged meanwhile](bugs/restart-failed-at-purge.md)
- [A restart lost the epochs that showed a former member's write to be committed](bugs/restart-lost-epoch-history.md)
- [`server restart` missed a start on a new disk](bugs/restart-missed-new-disk.md)
- [A server's restart purged deleted volumes](bugs/restart-purged-retained-items.md)
- [A member that restarts without an eviction does not read its blocks (kept until 0.4.0)](bugs/restarted-member-is-not-read.md)
- [`server restart` undid a `server remove`](bugs/restart-undid-removal.md)
- [A restore whose host had failed named no way to resume it](bugs/restore-could-not-resume-on-other-host.md)
- [A connection reset left a restore unprotected, or its backup protected forever](bugs/restore-protection-lost-with-a-connection.md)
- [A finished restore protected its backup forever](bugs/restore-protection-outlasted-its-restore.md)
- [A restored controller returned the quorum to a deposed leader](bugs/restored-controller-revived-deposed-leader.md)
- [Restored controllers were accepted after all servers had restarted](bugs/restored-controllers-accepted.md)
- [Restored controllers that lacked a volume reported `Safe`](bugs/restored-controllers-reported-safety.md)
- [Restored controllers reused the IDs of volumes and snapshots](bugs/restored-controllers-reused-ids.md)
- [Restored controllers revived a removed grant](bugs/restored-controllers-revived-grant.md)
- [`recovery resume --confirm` executed a plan that nobody had read](bugs/resume-executed-unread-plan.md)
- [A server with a retained replica logged no clean stop](bugs/retained-replica-prevented-stop-record.md)
- [Protection and retention did not keep what they promised](bugs/retention-and-protection-gaps.md)
- [A retried attach with `keeps_token` returned another guest's token](bugs/retried-attach-returned-later-token.md)
- [A retried grant removal failed, and kept the other grants](bugs/retried-grant-removal-failed.md)
- [A retried group creation made a group of one later volume](bugs/retried-group-covered-a-later-volume.md)
- [A recovery command reported a refusal after it had taken effect](bugs/retried-recovery-reports-refusal.md)
- [A retried revocation covered the replacement credentials](bugs/retried-revocation-covered-later-credentials.md)
- [A retried update changed a later volume of the same name](bugs/retried-update-reaches-later-volume.md)
- [A retry ran again after a controller recovery](bugs/retry-ran-again-after-controller-recovery.md)
- [A retry recreated a deleted volume, or returned a later snapshot](bugs/retry-reaches-later-object.md)
- [A retried request undid a later change](bugs/retry-undoes-later-change.md)
- [After a controller recovery, a replaced replica returned as `diverged`](bugs/returning-disk-listed-as-diverged.md)
- [A returning replica was declared in sync with a damaged block](bugs/returning-replica-kept-old-damage.md)
- [A returning replica that held lost writes was overwritten](bugs/returning-replica-with-lost-writes-was-overwritten.md)
- [A node acknowledged a revocation that a crash would lose](bugs/revocation-acknowledged-before-flush.md)
- [A node acknowledged a revocation that it had not received](bugs/revocation-acknowledged-but-not-received.md)
- [A revocation covered too many or too few serials](bugs/revocation-covers-wrong-serials.md)
- [A revocation succeeded although a node had not received it](bugs/revocation-not-acknowledged.md)
- [Revoking only the older credentials of a gateway fenced it](bugs/revocation-of-older-credentials-fences-gateway.md)
- [The revocation of an NBD client skipped a gateway with replacement credentials](bugs/revocation-skipped-reader-with-replacement.md)
- [The command line did not store the revocations of a new cluster](bugs/revocation-version-repeats-in-new-cluster.md)
- [A revoked gateway made every revocation of an NBD client fail](bugs/revocation-waits-for-revoked-gateway.md)
- [A restarted server or gateway accepted revoked credentials](bugs/revocations-lost-at-restart.md)
- [Unforced revocations took the last replicas of a volume, or the quorum](bugs/revocations-took-replicas-or-quorum.md)
- [A revoked TLS client's writes took effect after the revocation had succeeded](bugs/revoked-client-wrote-after-revocation.md)
- [Controllers accepted revoked credentials](bugs/revoked-credentials-accepted.md)
- [A replacement certificate counted as in use without its key](bugs/replacement-recorded-without-key.md)
- [A revocation succeeded while the gateway still read snapshots](bugs/revoked-gateway-reads-snapshots.md)
- [A gateway that was revoked under 0.3.0 failed every revocation of an NBD client](bugs/revoked-reader-outlasted-finalization.md)
- [A running rollback counted its hidden snapshot twice](bugs/rollback-counted-its-snapshot-twice.md)
- [A rollback ran while the client of a handoff's token was reconnecting](bugs/rollback-under-token-of-handoff.md)
- [A running import lost the room for its snapshot](bugs/running-import-lost-its-quota.md)
- [A restarted gateway gave away the volume of a running writer](bugs/running-writer-released.md)
- [A server was safe to stop beside a member on a full disk](bugs/safe-stop-counted-full-disk.md)
- [The scrub started at a random position after each restart](bugs/scrub-position-was-random.md)
- [The scrub started at the first block after each restart](bugs/scrub-restarted-at-first-block.md)
- [A second client of 0.1.0 overwrote the first one's write](bugs/second-client-of-first-release.md)
- [A second recovery restored a token from the first one's old directory](bugs/second-recovery-trusted-unresolved-record.md)
- [A second TLS client is refused beside a throttled writer (open)](bugs/second-tls-client-refused-beside-throttled-writer.md)
- [A second process wrote on the source of a finished migration](bugs/second-writer-on-migration-source.md)
- [`server restart` reported a false success, and changed a mode](bugs/server-restart-reported-false-success.md)
- [A session's first difference hid all further ones](bugs/session-found-only-first-difference.md)
- [Many shards exceeded the memory limit](bugs/shards-exceed-memory-limit.md)
- [Full servers kept replicas that share their data with a clone](bugs/shared-data-stayed-on-full-servers.md)
- [A shutdown stopped the gateway before it unmounted its devices](bugs/shutdown-lost-cached-data.md)
- [A change of the leader locked volumes, which then did not fail over](bugs/silent-peer-locked-volumes.md)
- [The simulator accepted several kinds of failure](bugs/simulator-excuses.md)
- [False alarms of the simulator](bugs/simulator-false-alarms-of-faulty-disks.md)
- [The simulator did not recognize a disk that had lost its ID](bugs/simulator-missed-a-lost-disk-id.md)
- [One slow backup delays every read during a checksum conversion](bugs/slow-backup-delays-unconverted-reads.md)
- [A slow backup without a spare server throttled every burst](bugs/slow-backup-without-spare-throttles-guest.md)
- [A disk stall at SIGTERM lost the stop record](bugs/slow-disk-lost-stop-record.md)
- [Controllers with slow disks elected no leader](bugs/slow-disks-prevented-election.md)
- [A slow name lookup made every dial fail](bugs/slow-name-lookup.md)
- [A small ext4 volume lost synced files](bugs/small-ext4-volume-had-no-journal.md)
- [One unapplied snapshot operation blocked all snapshot reads of a lone replica](bugs/snapshot-operation-blocked-lone-replica.md)
- [The only running replica served no snapshot after its restart](bugs/snapshot-read-on-restarted-replica.md)
- [One damaged WAL batch cost a sole member its recent writes](bugs/sole-member-depended-on-its-wal.md)
- [A restart just after the last clone's deletion leaked its shared blocks](bugs/space-leak-after-clone-deletion.md)
- [A stale block was read, and could replace the right copies, during the checksum conversion](bugs/stale-block-read-during-conversion.md)
- [A gateway that had missed `multi-writer on` fenced the source of a migration](bugs/stale-gateway-superseded-second-writer.md)
- [A stale table page made saved blocks read as zeros](bugs/stale-metadata-frames.md)
- [A gateway kept an old size and old limits](bugs/stale-size-at-gateway.md)
- [A stalled computation caused no failover](bugs/stalled-computation-caused-no-failover.md)
- [A TLS client that had stopped reading stayed connected for minutes after its machine failed](bugs/stalled-tls-client-outlived-its-machine.md)
- [A standby's position proved an election that lost a saved write](bugs/standby-position-proved-election.md)
- [A migrated guest lost its right to write in a gateway restart](bugs/standby-writer-not-recorded.md)
- [A server panicked if its disk stalled during its start](bugs/start-panicked-on-disk-stall.md)
- [`tervol status` and the web page made false or incomplete statements](bugs/status-made-false-statements.md)
- [A SIGTERM during a start destroyed the proof of a clean stop](bugs/stop-during-start-lost-proof.md)
- [Stopped read-only clients blocked a guest](bugs/stopped-readers-block-guest.md)
- [Stopped readers of one snapshot blocked the export of another](bugs/stopped-readers-block-other-snapshots.md)
- [Stopped readers blocked every other reader of their export](bugs/stopped-readers-block-same-export.md)
- [Stopped readers filled the gateway's memory](bugs/stopped-readers-fill-gateway-memory.md)
- [A gateway's stored revocations stalled its guests in a new cluster](bugs/stored-revocations-stall-new-cluster.md)
- [A superseded process became writable through a forked worker](bugs/superseded-process-wrote-through-worker.md)
- [A superseded TLS client overwrote its successor after a restart of the gateway](bugs/superseded-tls-client-returned-after-restart.md)
- [A survivor that crashed just after `--confirm` needed a second recovery](bugs/survivor-crash-needs-second-recovery.md)
- [The survivor of a forced recovery served a snapshot that the plan had declared damaged](bugs/survivor-served-damaged-snapshot.md)
- [A tenant's client trusted a revoked controller](bugs/tenant-trusted-revoked-controller.md)
- [The test guest sometimes hung at boot](bugs/test-guest-hung-at-boot.md)
- [Two tests raced with a shutdown and with a handshake](bugs/tests-raced-with-shutdown-and-handshake.md)
- [Throttled guests prevented a reload](bugs/throttled-guests-prevented-reload.md)
- [After a revocation that timed out, new credentials were revoked too](bugs/timed-out-revocation-lost-generation.md)
- [A gateway did not expect or recognize a returning TLS client](bugs/tls-client-not-recognized.md)
- [A guest over TLS could not follow the documented resize](bugs/tls-guest-cannot-follow-resize.md)
- [A TLS guest gets EIO if its gateway restarts during a migration (open)](bugs/tls-guest-refused-on-migration-source.md)
- [A reboot or an abandoned handshake lost a reader's IDs](bugs/tls-reader-forgotten-after-reboot.md)
- [An unaligned write within the atomic size was torn](bugs/torn-unaligned-write.md)
- [A backup or restore exited with 0 and was wrong](bugs/transfer-succeeds-with-wrong-content.md)
- [Queued trims exceeded the gateway's memory limit](bugs/trims-exceed-gateway-memory.md)
- [Trims filled the WAL of an exhausted disk, and all reads hung after a restart](bugs/trims-filled-the-wal.md)
- [Discarding one volume stalled the writes of the others](bugs/trims-stalled-other-volumes.md)
- [Trims on a full disk had no bound on memory](bugs/trims-without-backpressure.md)
- [A truncated WAL file counted as a torn write](bugs/truncated-wal-counted-as-torn-write.md)
- [Two replicas stayed on one host, reported as safe](bugs/two-replicas-on-one-host.md)
- [Reads of unavailable snapshots blocked the writer of a healthy volume](bugs/unavailable-snapshots-blocked-writer.md)
- [Repairs flooded the intact replicas](bugs/unbounded-repairs.md)
- [Suspected bugs without a test](bugs/unconfirmed.md)
- [A new command line repeated its requests to old controllers](bugs/undecodable-response-is-retried.md)
- [`undo-rollback` undid an earlier rollback](bugs/undo-overtook-a-pending-rollback.md)
- [An unforced removal of access fenced a gateway that attached at the same moment](bugs/unforced-removal-fenced-concurrent-attach.md)
- [A lock client outside the gateway's PID namespace counted as no writer](bugs/unidentified-lock-client-was-no-writer.md)
- [`volume unmap` removed a device that was in use](bugs/unmap-removed-open-device.md)
- [One manifest copy that could not be opened stopped the start](bugs/unopenable-manifest-copy.md)
- [One replica file that could not be opened stopped the server's start](bugs/unopenable-replica-file.md)
- [A gateway assumed a writer's exit or identity across PID namespaces](bugs/unproved-writer-identity.md)
- [A deleted rollback target kept its space](bugs/unread-space-stays-allocated.md)
- [An unreadable object stopped `verify`, `prune` and every later backup](bugs/unreadable-backup-object-stopped-commands.md)
- [After 4,000 rollbacks, a volume accepted no snapshot](bugs/unreclaimed-space-and-rollback-limit.md)
- [`cluster down` left a node running](bugs/unrecorded-local-node.md)
- [An unsaved write blocked the repair of a sole member's table page](bugs/unsaved-write-blocked-repair-of-sole-member.md)
- [An unwritable stderr aborted backups and restores](bugs/unwritable-stderr-aborted-commands.md)
- [`update_id` repeated after a controller recovery, and exceeded 2^53](bugs/update-id-repeated-or-was-inexact.md)
- [One absent server at the upgrade from ca7fcc2 makes its volumes wait](bugs/upgrade-waits-for-absent-server.md)
- [An upgraded follower reconstructed other volumes than its leader](bugs/upgraded-follower-lost-timeline-ends.md)
- [A guest from 5c46859 overwrote its successor after the upgrade](bugs/upgraded-guest-overwrote-successor.md)
- [`volume verify` succeeded during an undecided dispute](bugs/verification-passed-during-dispute.md)
- [`volume verify` passed although the indexes on disk were destroyed](bugs/verification-skipped-index.md)
- [vhost-user-blk repeated and reordered writes](bugs/vhost-user-reordered-writes.md)
- [A partitioned gateway read the snapshots of a deleted volume](bugs/volume-deletion-acknowledged-before-enforcement.md)
- [A retry could not confirm a volume's deletion](bugs/volume-deletion-cannot-be-confirmed-by-retry.md)
- [Replay joined the WAL batches of two boots](bugs/wal-of-two-boots-was-joined.md)
- [The write of a closed connection landed after later requests](bugs/write-of-closed-connection-landed-late.md)
- [A dead connection's write overwrote its successor's](bugs/write-of-dead-connection.md)
- [A token's guest could not reconnect while the controllers were silent](bugs/writer-locked-out-beside-silent-controllers.md)
- [A gateway's crash lost a writer that the controllers had not recorded](bugs/writer-lost-in-gateway-crash.md)
- [A gateway that restarted in its own PID namespace released running writers](bugs/writer-released-after-pid-namespace-change.md)
- [One returning connection ended the claim of a process with two](bugs/writer-released-with-second-connection-lost.md)
- [Writes made a replica discard unreadable metadata](bugs/writes-discarded-unreadable-metadata.md)
