# Runs of the simulator and the other checks

The manual once held these results. Each describes the code of its time, and the [pages for contributors](../docs/README.md#for-contributors) have the methods.

## Simulator

At commit 07cabc6, 100,800 seeds from 9,000,067,200 on had no violation. Each took 0.3 s of one core.

At commit 23510e7, 1,000,000 seeds from 7,000,000,000 on had three violations in over 760 million guest operations. None was a wrong
answer. After one more change to pacing, 150,400 seeds from 8,000,000,000 on had none at commit 9e89919. An 8-core virtual machine runs about 20 seeds per second.

| Seed | Violation | Cause |
|---|---|---|
| 7000144911 | A clone stays without redundancy, and one region stays unreadable | It inherited a lost table page, and its only other replica was then wiped. It was [fixed later](rare-seeds.md#clones-of-a-repaired-replica) |
| 7000138113 | A replica retains 368 KiB of log instead of 199 | A rolled-back disk got old copies of 70 appends at once. Followers now enforce their window |
| 7000156467 | Redundancy is not back after 60 s | The source sent at the configured rate limit throughout, so the check's timeout was too short. It now allows for that |

[The journal](rare-seeds.md) has the earlier runs. The counts cover 990,000 of the million seeds. Those with a prefix are the product's own counters.

| Rare state | Count | Rare state | Count |
|---|--:|---|--:|
| `abandoned_clones` | 28,428 | `overwritten_images` | 286,817 |
| `audited_acknowledgments` | 4,147,064 | `promotions_with_shared_files` | 1,012,961 |
| `clones_during_rebuilds` | 145,344 | `reads_of_deleted_snapshots` | 1,517,891 |
| `clones_with_replica_down` | 236,286 | `recoveries_of_half_built_replicas` | 936,792 |
| `compared_promotions` | 4,612,463 | `recoveries_of_suspect_replicas` | 200,684 |
| `compared_snapshot_changes` | 8,233,821 | `recoveries_with_unapplied_records` | 4,478,342 |
| `compared_snapshot_reads` | 69,141,530 | `released_images` | 252,652 |
| `controller.proposal_refused` | 313,040 | `server.digest_mismatches` | 161,899 |
| `controller.retirement` | 684,609 | `server.failovers_during_copy` | 746,416 |
| `controller.rolled_back` | 680,667 | `server.failovers_during_promotion` | 77,392 |
| `controller.server_slow` | 9,246 | `server.failovers_during_proof` | 24,925 |
| `controller.snapshot_deleted` | 1,497,985 | `server.fenced_guest_requests` | 2,411,731 |
| `controller.volume_flattened` | 289,207 | `server.hedged_read_wins` | 22,726,852 |
| `controller.vote_lost` | 731,814 | `server.log_truncations` | 232,516 |
| `deleted_clone_sources` | 104,670 | `server.omitted_records` | 970,030 |
| `elections_among_four_members` | 19,558 | `server.paced_writes` | 11,041,316 |
| `elections_by_one_report` | 1,345,329 | `server.rebuilds_resumed` | 1,499,371 |
| `elections_during_snapshot_operations` | 1,224,783 | `server.repairs` | 5,959,319 |
| `exits_after_io_error` | 316,116 | `server.retention_overflows` | 441,984 |
| `fenced_operations` | 5,052,503 | `server.rollbacks_detected` | 15,444 |
| `forced_recoveries_with_loss` | 102,512 | `server.stale_epoch_messages` | 15,235,041 |
| `gateway.reader_failovers` | 11,118,162 | `server.stale_session_messages_at_follower` | 1,494,182 |
| `gateway.resent_operations` | 173,247,479 | `server.stale_session_messages_at_primary` | 4,014,111 |
| `gateway.takeovers` | 145,559 | `single_member_sets` | 677,563 |
| `identical_verifications` | 248,418 | `snapshot_operations_during_rebuilds` | 1,209,710 |
| `no_space_errors` | 1,527,784 | `snapshot_operations_with_replica_down` | 1,201,377 |
| `operations_in_added_space` | 8,370,521 | `stale_leader_requests` | 15,654,917 |
| `operations_lost_with_gateway` | 3,978,289 | `writes_saved_by_superseded_primaries` | 456,137 |
| `orphaned_images` | 501,382 |  |  |

## Model check

No configuration has a violation. Epochs include the first. Times are from an AMD EPYC VM that ran other work: the test
suite's configurations on 2 cores in the dev profile, the extended ones on 4 threads in the release profile. The
extended ones ran with a weaker P1, which did not require a reset replica's own acknowledgment.

| Configuration | Spare | Epochs | Writes | Restarts | Lost disks | Proposals | Sessions | Reads | States | Seconds |
|---|---|---|---|---|---|---|---|---|---:|---:|
| `failover` | no | 3 | 2 | 1 | 0 | 0 | 0 | yes | 2,674,918 | 6 |
| `repeated-failover` | no | 4 | 1 | 1 | 0 | 0 | 0 | no | 2,067,993 | 4 |
| `eviction` | no | 3 | 1 | 1 | 0 | 1 | 0 | yes | 1,469,071 | 3 |
| `disk-loss` | no | 2 | 2 | 1 | 1 | 1 | 0 | yes | 1,586,877 | 3 |
| `promotion` | yes | 2 | 2 | 0 | 0 | 1 | 1 | yes | 8,071,013 | 24 |
| `promotion-disk-loss` | yes | 2 | 1 | 0 | 1 | 1 | 1 | no | 5,938,292 | 15 |
| `rejoin` | no | 2 | 1 | 1 | 0 | 2 | 1 | yes | 1,192,900 | 3 |
| `sessions` | yes | 2 | 1 | 0 | 0 | 1 | 2 | no | 10,806,882 | 27 |
| `hedging` | no | 2 | 1 | 0 | 0 | 2 | 1 | hedged | 3,488,553 | 9 (3 threads) |
| `extended-hedging` | no | 2 | 2 | 1 | 0 | 2 | 1 | hedged | 71,359,271 | 96 (8 threads, dev) |
| `extended-failover` | no | 4 | 2 | 1 | 0 | 0 | 0 | yes | 16,312,799 | 20 |
| `extended-eviction` | no | 3 | 2 | 1 | 1 | 1 | 0 | yes | 45,506,796 | 64 |
| `extended-promotion` | yes | 3 | 1 | 0 | 0 | 1 | 1 | yes | 38,142,430 | 55 |
| `extended-sessions` | yes | 2 | 1 | 0 | 0 | 2 | 2 | no | 58,616,102 | 89 |
| `extended-combined` | yes | 2 | 2 | 1 | 1 | 1 | 1 | yes | 263,861,715 | 482 |

States are compared by 64-bit fingerprints. The chance that a collision hides a state is about 0.2% for the largest
configuration and under 0.001% for each one in the test suite.

## History check

No run had a lost write, a stale read, a changed snapshot, a differing replica or a crashed process. The [journal](independent-check.md) lists all runs and what they found.

| | One machine (`scripts/check-history 25 38` and `20 39`) | Separate machines |
|---|---|---|
| Commit, duration | 23510e7, 6 minutes each | 23510e7, 6 minutes |
| Hardware | A virtual machine of 4 vCPUs | 9 virtual machines of 1 to 4 vCPUs: 3 controllers, 5 servers, 1 client |
| Power losses | | 22, of which 3 hit all servers and 5 all controllers |
| Other faults | 45, with a corrupted server and 3 forced recoveries | 33 partitions, 22 pauses, 32 slowdowns, 14 full disks |
| Successful requests | 1.1 million | 0.3 million |
| Reads that a backup answered | 3,284 | 367 |
| Snapshots, clones, flattenings, rollbacks | 1,334, 329, 51, 298 | 454, 95, 14, 134 |
| Failovers and handovers, promotions | 378, 352 | 522, 589 |
| Longest request | 4.3 s, on the recorded volumes | 27.1 s |

On separate machines, faults overlap and last up to 14 s. Resources were last sampled at 73a4d12, in a run of 40 minutes in which five
processes were never restarted:

| Process | Memory by quarter, MiB | Descriptors by quarter | After a drain |
|---|---|---|---|
| Controller | 32, 35, 38, 39 | 53, 54, 53, 52 | |
| Gateway | 53, 55, 53, 44 | 45, 43, 43, 36 | |
| Gateway | 31, 34, 33, 30 | 19, 19, 21, 18 | |
| Server, limit of 1 GiB | 107, 165, 190, 188 | 46, 81, 84, 73 | 160 MiB, 37 descriptors, no replica's file |
| Server, limit of 256 MiB | 120, 120, 128, 131 | 80, 50, 53, 65 | 117 MiB, 34 descriptors, no replica's file |

`check-growth` flagged the second server's descriptors, files and disk space, which followed its replicas. No run has lasted two hours.

A power loss of those virtual machines discards the unflushed page cache, but keeps `O_DIRECT` writes. The servers therefore ran
without `O_DIRECT`, so that the runs test the flushes. No power loss tears a 4 KiB block.

## Random campaign

On a shared 32-vCPU AMD EPYC virtual machine with other load, `tervol-harness soak --clusters 18 --jobs 5 --seed 201` takes 407 s:

| Faults | Successful requests | Elections | Promotions | Lost writes | Stale reads | Differing replicas |
|---|---|---|---|---|---|---|
| 540 | 896,166 | 278 | 260 | 0 | 0 | 0 |

| Target | Faults by kind |
|---|---|
| Server | 31 kills, 26 restarts, 29 pauses, 21 power losses |
| Network | 27 isolations, 25 one-way partitions, 30 slow links |
| Disk | 33 hangs, 35 write errors, 30 full, 32 emptied, 24 rolled back, 26 with bit flips |
| Controllers | 25 power losses, 33 pauses, 31 quorum losses |
| Gateway | 28 kills, 28 pauses |
| All nodes | 26 power losses |

An interrupted rebuild of 128 MiB sent 0.3% to 2.0% of the volume twice. Three stalls together caused 1.2 MB of copying.

## Fuzzing

One core per target, on a shared 32-core x86-64 machine. No run failed. These runs did not include the messages of a
base lane that a backup sends; 60,000 seeded sequences with them passed.

| Command | Inputs |
|---|---|
| `scripts/fuzz 240` | `nbd` 4,962,177; `wire_format` 15,953,271; `wal_recovery` 40,838; `metadata_recovery` 46,751; `server_messages` 14,005 |
| `TERVOL_SEED_COUNT=200000 cargo test -p tervol-server --test messages` | 200,000 sequences of up to 300 steps |

## Stalls during operations

`cargo test -p tervol-harness --test faults operations:: -- --show-output` runs each operation with real processes, and
prints the longest stall of five 32 MiB volumes under 500 checked requests/s. These are three runs with a release `tervol`
and `--test-threads 2`, on an 8-core virtual machine with one disk. [The journal](first-release-scale.md#operations) has the same operations at
fleet size.

| Operation | Longest stall, ms |
|---|---|
| Rolling restart of four servers, three controllers and the gateway | 36, 21, 40 |
| Drain, with a restart of the controller leader | 20, 60, 54 |
| Adding four servers, and rebalancing | 39, 37, 50 |
| Killing and removing a server | 12, 17, 19 |
| Replacing each controller | 61, 39, 26 |

## NBD over TLS

With ChaCha20-Poly1305, one QEMU connection read about 150 MiB/s on an AMD EPYC core.

## The later corrections of 0.3.1

A model tester's recorder and checker ran nine histories on commit 5c3fc402, with 394,235 requests, 2,527 commands and 138 faults. No write was lost, and no read was wrong. The checker reported two other things:

- Three offline exports of one replica failed. The balancer had moved that replica between the checker's listing and the stop of the servers, so the checker was wrong.
- A TLS writer was refused. A local client had used its token earlier, just after its previous session, which matches the [new rule](../docs/guests.md) that the checker does not know. The gateway logs no reason for that refusal.

`tervol-harness upgrade` from 0.3.0 to that commit, with its rollback, failed none of 58,890 requests. One waited 7.7 s during the rollback of a server, while the test suite shared the disk. On the idle machine, the longest wait was 22 ms.
