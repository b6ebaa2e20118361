# Suspected bugs without a test

Model testers and model fixers noted these. None has a test.

## Seen, but not reproduced or traced

- With a saturated gateway link on a loaded machine, one of four runs had a false election, and in another a light volume got 2.6 requests per second.
- `refuse_old_session_after_primary_failover` failed once under heavy load, and its message was not kept. It then passed 24 of 24 runs under load.
- `lose_volatile_device_caches_under_load` and `change_shard_count_under_load_and_fail_over_on_every_shard` each failed once on two cores, and
  `rebuild_sparse_volume_of_16_tib` once exceeded its space bound in release 0.1.0. All four tests run unchanged.
- Beside several builds and other clusters, at a load of 130 to 160 on 32 cores, four fault tests failed once each. In `lose_volatile_device_caches_under_load`, servers were silent for
  seconds and an election refused `volume verify`. `resume_rebuild_after_learner_crashes` resent over 5%. The messages of `jump_wall_clocks_in_both_directions` and
  `kill_leader_at_each_step_of_promotion` were not kept; both assert that no election occurs, and each passed five further runs, four of them under CPU contention.
- One recorded history at that commit did not become healthy. A wiped disk and another server's power loss 0.2 s later made an election wait, as the manual describes.
- Simulator seed 60029268 at commit e38897c missed its healing deadline. Its longest copy ran at 99% of the seed's rate limit, 256 KiB/s. The check's extension for that limit omits the time of the balancing moves themselves.
- A run of 240 servers stopped once with "a volume has two replicas in one rack". That was before racks were separated. The benchmark's check also counts the learner of a balancing move, which may share its source's rack, so it may be a false alarm.
- In release 0.1.0: requests of 11 s and 24 s under faults, and a small rebuild that was unfinished after 170 s.
- In recorded histories, requests took up to 16 s under faults, and one took 6.9 s without a fault on a loaded machine.
- One migration under QEMU 7.2's emulator corrupted the guest's kernel. With 8 KiB more guest memory, 150 passed.
- Once, `status` said `healthy` just after three full servers had restarted. The scenario `report_no_health_while_full_servers_restart` does not reproduce it.
  One possible cause is fixed: a registration cleared the server's full flag until its next heartbeat.
- In two recorded histories with many creations and deletions, rebalancing had not ended after 110 s.
- With 1,024 descriptors and 238 retained volumes, about every fifth cycle of a clone and its deletion took 3.5 to 6 s.
- After an upgrade from node protocol 3 in a container with a time offset, a guest's write hung. That run was not repeated after [the fix for boot IDs](container-restart-counted-as-reboot.md).
- Twice, after a benchmark had been killed at its time limit, a `backup` command of the next run exited with 1, and its message was lost. A full disk is a guess.
- In one simulation on an unmerged commit, a set of two elected no primary for 150 s, after its primary had restarted with an older disk during a change of the controllers' leader.
  A volume lock is the likely cause. Seed 71001090 no longer produces that run.
- Migrated seed 92 never became healthy on an unmerged commit that still [converted online](../offline-conversion.md). Its `UnconfirmedMismatch` concerned a former member with injected table damage.
  The other former member had copied the five writes that it had missed, but crashed before its watermark was durable. The sole member restarted in the phase `Comparing`, and then withheld all data above that watermark.
  The checker probably refused the forced recovery because that disk lacked no version. A volume in that phase now takes no writes and sends no data to a former member, and the seed passes, with another run.
  The primary still decides by the watermark and the checker by the stored versions, so they could disagree again.

## By reading

These are the cases that fixes have left open, beyond the [known issues](../../docs/known-issues.md) and [what is not guaranteed](../../docs/guarantees.md#what-is-not-guaranteed).

The simulator still [accepts four kinds of failure](simulator-excuses.md).

## Leads after the corrections of 0.3.1

Model testers and fixers noted these, from reading unless stated.

- With reads of 60 ms on a learner, 18 sessions ended with `RetentionExceeded` in one run of 0.3.0.
- On Linux 6.12, a request can still [enter a growing device](growth-deadlocked-devices.md) between its drain and its new size. A gateway's crash before the answer would deadlock the machine's devices.
- `tervol-devices.service` starts after the local servers, whose start has no timeout, and before the kubelet and libvirt. A server that hangs at a boot may therefore delay those. The shutdown needs that order.
- At a shutdown, a loop device or an overlay above a mapped device is not removed. Its cached data is written, but its file system then needs its journal. A stop job of LVM that waits for a stalled device delays the removal by up to 15 minutes.
- `recovery discard ID` deletes the replicas that are listed when it runs, so also one whose server has reported since the operator read `recovery status`.
- With one controller dead and flushes of 3 s on another, the first command after the election took over 60 s in 2 of 9 runs.
- An emptied founder whose three servers are emptied too, and that reaches no other node, forms a new cluster.
- A `backup restore` that follows a killed one at once can race with that one's creation of the volume. It then fails with "already exists", and asks for another repetition. Seen once on real processes.
  The history's recorder took that text for a completed restore, and counted the right refusals of the incomplete volume as violations.
- One TLS client may evict the gateway's records of other clients' lost connections. An unreadable serial log may block revocations.
- On older kernels, the mapper may revive a device after `unmap --force`. It waits up to 60 s for its slowest device. On Linux 6.12, a device's setup may stall while it holds `INDEX_LOCK`.
- A late commit of a `volume map` that has timed out may still make a later repetition refuse its own token.
- Untested: a failover or `volume resolve` before the comparison after a differing read has ended, lost index writes on a learner, and a snapshot reader's damage timeout during an outage.
- A full catalog refused a snapshot once, 0.2 s after `upgrade finalize` had returned. A sole member that restarts during a conversion's comparison may withhold later writes from a former member.
- Not tried at a shutdown: btrfs and Kubernetes pods. The device tests reach the gateway through a relay, so the kernel never holds the gateway's own socket in them.

## Leads in the redesigns of 0.4.0

None has an expected failure.

- With simulated disks that read 64 KB/s, some rebuilds repeat `LearnerStalled` and never finish. One read probably outlasts the stall timeout. None of 500 runs failed at 512 KB/s. Seen.
- Nine of 32 runs of `volume verify` after a restart with damage exceeded 15 s on an overloaded machine. Seen.
- If all controllers' credentials come from `--replace` and are lost together with the serial log, no command prints their generation. A line in that log recovers the cluster. Seen.
- Before the finalization, a superseding TLS connection that is refused for a failed save still supersedes the open one, which gets EIO. Seen.
- A reload into 0.3.1 starts all queued reads of a connection that has sent a disconnect, beyond `memory_limit`.
- A gateway's overdraft for an unavailable volume stays taken, which disables the guard against the starvation of large requests.
- In a storm, a degraded volume with a member behind a slow link waited 25 s. Seen with 2c179727, and not repeated since.
- While an unreadable index frame is unrepaired, the index is rewritten inside a checkpoint, which would stall a replica of 4 TiB for seconds.
- With a backlog, one drawn environment takes 3.04 times its limit, and its write p99 is 2.5 s. Seen.

A model's review found these gaps in the checks:

- The two tests of a power loss during a rebuild run only without a backlog. The drawn environments do too, and their bound on the copy was relaxed after it had failed.
- The simulator runs no mirror, and its `get_count` returns 0 for a mistyped name.
- No test covers the lanes that ignore saturation, or a proof's read of an image that a compaction has moved.
- The share of seeds that fail `hide_primary_with_rare_packet_loss_among_distant_servers` is bounded, but was not compared before and after [the table's changes](../table-format.md).
- Two tests may race, although neither has failed: `refuse_unforced_revocation_that_takes_the_quorum` with a change of the leader, and `send_to_revoked_gateway_before_closing_but_receive_nothing` with a stall of 2 s.
