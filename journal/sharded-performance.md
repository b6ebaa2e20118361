# Performance after the move to shards

These figures are of commit f9bff2a with its default, durable and encrypted configuration. Each value is one run, and every
run is listed. The [journal](release-comparison.md) compares them with the first release.

```sh
apt-get install --no-install-recommends ceph-{common,mgr,mon,osd} curl e2fsprogs fio iproute2 nftables
for round in 1 2 3; do scripts/measure; done >rounds.txt    # as root; about 15 minutes per round on 32 cores
scripts/render-tables journal/sharded-performance.md rounds.txt
```

All nodes ran on one AMD EPYC virtual machine with 32 cores, 126 GiB, Linux 6.18 and one virtual disk. Such machines differ
severalfold, so compare only within a table. Convergence and failover ran in memory on 8 cores, while the main job, the rebuild
rate, the CPU cost and the data path ran in turn on the other 24. At a fixed rate, latency counts from the intended send time.

<!-- table failures -->
No run had an error reply, a wrong block or a differing replica.

## The main job

Six servers with 62.5 MB/s links hold 8 volumes of 256 MiB, which get 5,000 skewed requests per second. The busiest volume's
primary is killed. Every read is checked, and the replicas are compared afterwards. **The p99 ratio exceeds 1.5.**

<!-- table main-job -->
| Figure | `tervol` |
|---|---|
| Write p99 of the worst affected volume, rebuild over no fault | 1.90, 2.05, 2.30 |
| The same for unaffected volumes | 2.02, 2.39, 2.07 |
| Write p99 of all volumes without a fault, ms | 3.29, 3.34, 3.02 |
| The same during the rebuild, ms | 5.93, 6.27, 5.70 |
| Seconds until full redundancy | 9.01, 10.8, 9.24 |
| Rebuild time over what the busiest link allows | 1.33, 1.66, 1.36 |
| Longest stall, ms | 22.4, 33.3, 30.6 |
| Peak retained log, MiB | 16.2, 16.2, 16.1 |

## The flow-control matrix

The [matrix](../docs/development/matrix.md) repeats the main job under other bottlenecks and loads. The p99 target is 1.5 times the p99
without a fault or 1.25 times that of the degraded volume, whichever is higher. The time limit is what the bottleneck's spare capacity
allows. **Most runs miss the p99 target, five of them by more than 15 times.**

On a second such machine, four cases ran at a time, each on 8 cores with ext4 in memory. Eight cases ran three times and the others
once. The hypervisor withheld at most 1% of the processor time in the first runs, and up to 27% in the later ones. "Over" marks a
timeout at 60 s, which skips the final comparison of the replicas.

<!-- table goals -->
| Runs | Named cases | Drawn cases |
|---|---|---|
| All | 20 | 18 |
| p99 at most the target | 2 | 7 |
| p99 at most twice the target | 11 | 14 |
| Unaffected p99 at most the target | 7 | 12 |
| Time at most 1.5 times the limit | 10 | 11 |
| Both p99 targets and the time | 0 | 6 |
| Estimate within 30% | 8 | 9 |
| CPU steal at most 3% | 17 | 9 |
| No eviction of a running server | 20 | 18 |
| No election against a running server | 20 | 18 |

<!-- table matrix -->
| Case | p99 over target | Unaffected | Time over limit | Estimate error, % | p99, ms |
|---|---|---|---|---|---|
| `cpu-fifo-full-steady-9000` | 3.71 | 2.15 | 1.24 | 89 | 26.9 |
| `cpu-fifo-thin-bursty-9000` | 1.34 | 1.32 | 1.10 | 84 | 31.4 |
| `disk-fifo-aged-bursty-9000` | 1.21 | 0.84 | 1.32 | 21 | 9.04 |
| `disk-fifo-full-burst-9000` | 7.48 | 4.24 | 1.37 | 16 | 67.8 |
| `iops-fifo-full-doubling-9000` | 0.31 | 2.36 | 2.17 | 40 | 16.9 |
| `iops-fifo-thin-steady-9000` | 1.05 | 0.81 | 1.84 | 205 | 13.9 |
| `link-fifo-full-burst-9000` | 1.71, 23.5, 15.9 | 1.16, 0.99, 1.10 | 1.25, 1.39, 1.25 | 32, 15, 14 | 87.9, 397, 187 |
| `link-fifo-full-steady-1500` | 2.02 | 1.50 | 1.59 | 22 | 34.4 |
| `link-priority-aged-heavy-1500` | 1.11, 49.0, 31.6 | 0.72, 4.82, 0.92 | 1.83, over 4.27, over 2.97 | 9, none, none | 175, 6307, 6597 |
| `link-priority-thin-burst-9000` | 1.06 | 0.98 | 1.45 | 51 | 12.5 |
| `nic-fifo-aged-doubling-9000` | 1.39 | 1.21 | 1.39 | 45 | 14.9 |
| `nic-priority-full-bursty-1500` | 2.23 | 1.21 | 1.92 | 10 | 79.4 |
| `none-fifo-aged-burst-9000` | 0.92 | 0.76 | 2.64 | 737 | 8.02 |
| `none-fifo-thin-steady-9000` | 2.19 | 2.11 | 2.42 | 62 | 12.3 |
| `uplink-fifo-thin-heavy-9000` | 1.03 | 1.10 | 1.72 | 22 | 32.0 |
| `uplink-priority-full-doubling-9000` | 1.64 | 1.39 | 1.12 | 164 | 12.6 |

These cases were drawn at random and not tuned for:

<!-- table drawn -->
| Case | p99 over target | Unaffected | Time over limit | Estimate error, % | p99, ms |
|---|---|---|---|---|---|
| `disk-fifo-full-bursty-9000` | 2.37, 1.05, 0.67 | 0.99, 0.86, 0.47 | 1.31, 1.51, 1.37 | 17, 45, 14 | 12.8, 6.20, 8.91 |
| `iops-fifo-thin-doubling-9000` | 2.55, 2.03, 0.83 | 1.14, 1.97, 0.74 | 1.85, 1.87, 2.13 | 84, 26, 53 | 19.3, 11.3, 13.1 |
| `link-priority-aged-steady-9000` | 0.98, 1.30, 0.79 | 0.91, 1.13, 0.72 | 1.24, 1.51, 1.37 | 19, 16, 14 | 12.5, 21.8, 14.6 |
| `nic-priority-aged-doubling-9000` | 0.96, 0.39, 1.58 | 0.94, 0.36, 1.36 | 1.25, 1.50, 1.68 | 17, 40, 16 | 12.6, 28.2, 25.6 |
| `nic-priority-full-heavy-1500` | 1.12, 26.2, 0.82 | 0.94, 6.72, 0.62 | 1.48, 2.14, 1.44 | 32, 13, 85 | 57.4, 1696, 99.7 |
| `uplink-priority-aged-steady-1500` | 1.97, 1.14, 1.33 | 1.59, 0.96, 1.00 | 1.17, 1.36, 1.18 | 96, 90, 114 | 27.6, 40.5, 54.0 |

## One rebuild

A volume of 1 GiB gets 5,000 uniform 4 KiB writes per second, and its new replica has a 25 MB/s link. The optimum for size V, link
rate L and write rate w is `(V / w) * ln(L / (L - w))`. **The goal of 1.05 is missed.**

<!-- table convergence -->
| Figure | `tervol` |
|---|---|
| Rebuild time over the optimum | 1.08, 1.07, 1.08 |
| Peak retained log, MiB | 0.33, 0.38, 1.08 |

With skewed writes and no link limit, **the goal of 1 GB/s is missed by far.** At this rate, 500 GiB would take two hours.

<!-- table rebuild-rate -->
| Figure | `tervol` |
|---|---|
| Rebuild rate, proof included, MB/s | 77.5, 77.5, 75.0 |
| Write p99, rebuild over no fault | 1.36, 1.40, 2.32 |

## Failover

The primary of 17 volumes fails under 5,000 requests per second.

<!-- table failover -->
| Figure | `tervol` |
|---|---|
| Stall after a kill, ms | 22.6, 25.2, 32.3 |
| After a pause, ms | 175, 180, 177 |
| After a partition, ms | 168, 170, 173 |

## The data path

fio uses one volume unless the row says otherwise. Ceph 16.2 keeps three copies without encryption, and its CPU time omits the client
library. `disk` is one durable copy on the bare disk. **Tervol is slower than Ceph at large transfers to one volume.**

<!-- table data-path -->
| Figure | `tervol` | `ceph` | `disk` |
|---|---|---|---|
| 4 KiB write at depth 1, p50, µs | 872, 930, 856 | 3654, 2834, 3129 | 191, 183, 208 |
| The same, p99, µs | 1319, 1483, 1466 | 5276, 3785, 4080 | 305, 313, 342 |
| 4 KiB read at depth 1, p50, µs | 502, 485, 453 | 586, 528, 578 | 107, 101, 114 |
| 4 KiB random writes/s at depth 128 | 27k, 31k, 30k | 6616, 10k, 8922 | 56k, 69k, 72k |
| Their CPU time each, µs | 100, 87, 91 | 1535, 1435, 1504 | none, none, none |
| 4 KiB Zipf writes/s to 16 volumes | 37k, 45k, 41k | 7680, 9555, 10k | 40k, 45k, 29k |
| 4 KiB random reads/s at depth 128 | 63k, 72k, 69k | 43k, 68k, 65k | 138k, 159k, 137k |
| 1 MiB writes, MB/s | 218, 299, 319 | 351, 392, 365 | 1729, 1614, 1612 |
| 1 MiB reads, MB/s | 820, 991, 821 | 1157, 1250, 1111 | 2264, 2126, 2168 |

## CPU cost

Each volume gets 5,000 writes of 4 KiB per second. The CPU time is that of all nodes. With `pinned-servers`, each server has one core.
**The goal of 200 µs per write for one volume is missed.**

<!-- table cpu-cost -->
| Figure | `default` | `pinned-servers` |
|---|---|---|
| One volume: CPU time per write, µs | 401, 402, 400 | 382, 392, 377 |
| Its p50, ms | 1.04, 1.05, 1.04 | 0.92, 0.96, 0.93 |
| Its p99, ms | 2.10, 1.98, 2.01 | 2.83, 2.03, 1.78 |
| Four volumes: CPU time per write, µs | 206, 206, 204 | 208, 208, 207 |
| Their p99, ms | 3.35, 2.67, 2.86 | 2.82, 3.02, 2.77 |

## Many volumes

One gateway and three servers serve 16 volumes, with 1,024 skewed 4 KiB requests in flight. The default on this machine is four
shards per server, so `tmpfs` and `tmpfs-shards-4` differ only by noise. Four shards give 2.4 times the writes of one, and 1.4
times the reads. **The goal of 3.2 times is missed, and so is that of 90% of the disk's reads.**

<!-- table scaling -->
| Configuration | Writes/s | Reads/s | Busy server cores, writing | Reading |
|---|---|---|---|---|
| `disk` | 49k, 46k, 48k | 61k, 60k, 80k | 4.31, 4.51, 4.27 | 6.13, 6.62, 8.43 |
| `tmpfs` | 166k, 184k, 158k | 208k, 234k, 215k | 12.1, 13.8, 12.1 | 17.6, 18.7, 18 |
| `tmpfs-shards-1` | 54k, 70k, 75k | 167k, 190k, 225k | 3.58, 3.71, 3.75 | 6.64, 6.79, 6.98 |
| `tmpfs-shards-4` | 128k, 167k, 199k | 142k, 261k, 303k | 10.3, 13.8, 14.2 | 15.1, 18.5, 19.6 |

## Measured on other commits

The journal has the runs and the misses of [storms on separate machines](flow-control-results.md#storms),
[overload](overload.md), [slow servers](slow-servers.md),
[failover on separate machines](failure-detection.md),
[large fleets](fleet-scale.md), and [snapshots and backups](first-release-performance.md).
