# The second release against the first

Release builds of 5c46859 ("old") and f9bff2a ("new") ran alternately, three times each, with the harness of f9bff2a.
[Performance](sharded-performance.md) describes the machine and the benchmarks. The hypervisor withheld about 4% of the processor
time up to the end of the first old run, 2% in the first new run, and under 1% afterwards.

```sh
TERVOL_BINARY=<build> scripts/measure >>journal/rounds-<commit>.txt
scripts/render-tables journal/release-comparison.md <(sed 's/ / old:/' journal/rounds-5c46859.txt) <(sed -E '/^data-path (ceph|disk)/!s/ / new:/' journal/rounds-f9bff2a.txt)
```

## Goals

| Figure, as medians | Old | New | Goal | Met |
|---|---|---|---|---|
| Main job: worst p99 ratio | 1.48 | 2.05 | 1.5 | No |
| Main job: time over the link's limit | 3.0 | 1.36 | 1.5 | In two runs |
| Convergence over the optimum | 1.04 | 1.08 | 1.05 | No |
| One rebuild beside its guest, MB/s | 76 | 77 | 1,000 | No |
| CPU time per write, one volume, µs | 795 | 401 | A quarter | No |
| Its p50, ms | 0.71 | 1.05 | At most 25% more | No |
| Its p99, ms | 2.8 | 2.0 | No worse | Within old's range |
| p99 of four volumes over that of one, on one core per server | 2.0 | 1.4 | 2 | Yes |
| 16 volumes on tmpfs: writes/s, reads/s | 89k, 119k | 166k, 215k | 3 times | No |
| The same on the disk | 45k, 99k | 48k, 61k | 3 times; reads 90% of the disk's 138k | No |
| Efficiency from one shard to four: writes, reads | | 60%, 34% | 80% | No |

## Regressions

These runs isolate no cause.

- **Large transfers to one volume have less than half their rate**, and random reads from the disk lost 30 to 40%. The likely cause
  is the removal of the transfer threads and of the custom TLS record layer, which leaves a volume one core per node.
  A shorter comparison on another machine narrows it down. In three alternating runs, 1 MiB reads had 1,418 to 1,838 MB/s with the
  release, 1,304 to 1,612 without polling but before that removal and the shards, and 875 to 1,238 after both. Writes differed little there, but
  the last build made 1.5 times the disk requests. The two newer builds had a lower optimization level than the release.
- **At depth 1, a write takes 1.8 times as long and a read 2.7 times.** The likely cause is that nodes no longer poll by default.
- Four busy volumes take 16% more CPU time per write.
- Convergence no longer meets its goal. It was 1.17 at 1baf1f7, on another machine.

The main job's p99 ratio is higher, but inside old's range. The p99 of all volumes during the rebuild is 5.9 ms against 5.5 ms, and
old's first two runs had a higher p99 without a fault. At 72efda0, on another machine, the ratio was 2.5 to 3.3.

## The flow-control matrix

[Performance](sharded-performance.md#the-flow-control-matrix) has the new runs. They used `--window 8s --volume-size 64MiB`, and
only the drawn cases and two named ones were repeated. The drawn cases are Python 3.11's
`random.Random(1727206631).sample(sorted(names), 6)` over the 218 combinations that were neither named nor drawn before.
Old ran four cases once, without steal time, between the first and the second new round.

| Case | p99 over target: old | new | p99, ms: old | new | Time over limit: old | new |
|---|---|---|---|---|---|---|
| `link-fifo-full-steady-1500` | 1.44 | 2.02 | 23 | 34 | 1.87 | 1.59 |
| `link-fifo-full-burst-9000` | 10.1 | 1.71, 23.5, 15.9 | 2,402 | 88, 397, 187 | 1.19 | 1.25, 1.39, 1.25 |
| `link-priority-thin-burst-9000` | 101 | 1.06 | 1,137 | 12 | 1.31 | 1.45 |
| `disk-fifo-full-burst-9000` | 0.89 | 7.48 | 2.9 | 68 | over 9.67 | 1.37 |

In the first round, 4 of 22 cases met the latency target and 13 the time target. At [432035e](flow-control-results.md), 32 and 16 of
66 runs did. Rebuilds thus seem faster at the cost of guests' latency, but the machines, disks and volume sizes differ too.
The p99 of seconds in `link-priority-aged-heavy-1500` remains, in two of three runs. In one [traced run](one-way-delays.md#what-remains), guests alone filled a link.

## All other runs

<!-- table failures -->
These runs failed:
- `failed old:scaling disk: Error: volume=volume-9 has disconnect_count=1: the server closed the connection, or requests got no reply within drain_timeout`

<!-- table main-job -->
| Figure | `old:tervol` | `new:tervol` |
|---|---|---|
| Write p99 of the worst affected volume, rebuild over no fault | 1.41, 1.48, 2.29 | 1.90, 2.05, 2.30 |
| The same for unaffected volumes | 1.14, 1.36, 2.39 | 2.02, 2.39, 2.07 |
| Write p99 of all volumes without a fault, ms | 10.7, 4.14, 2.58 | 3.29, 3.34, 3.02 |
| The same during the rebuild, ms | 13.0, 5.37, 5.47 | 5.93, 6.27, 5.70 |
| Seconds until full redundancy | 18.9, 16.8, 23.5 | 9.01, 10.8, 9.24 |
| Rebuild time over what the busiest link allows | 3.00, 1.29, 3.76 | 1.33, 1.66, 1.36 |
| Longest stall, ms | 42.1, 28.3, 21.9 | 22.4, 33.3, 30.6 |
| Peak retained log, MiB | 16.3, 16.2, 16.1 | 16.2, 16.2, 16.1 |

<!-- table convergence -->
| Figure | `old:tervol` | `new:tervol` |
|---|---|---|
| Rebuild time over the optimum | 1.04, 1.04, 1.04 | 1.08, 1.07, 1.08 |
| Peak retained log, MiB | 3.25, 3.76, 3.63 | 0.33, 0.38, 1.08 |

<!-- table rebuild-rate -->
| Figure | `old:tervol` | `new:tervol` |
|---|---|---|
| Rebuild rate, proof included, MB/s | 70.1, 77.3, 75.9 | 77.5, 77.5, 75.0 |
| Write p99, rebuild over no fault | 0.96, 1.57, 1.69 | 1.36, 1.40, 2.32 |

<!-- table failover -->
| Figure | `old:tervol` | `new:tervol` |
|---|---|---|
| Stall after a kill, ms | 28.9, 27.6, 26.3 | 22.6, 25.2, 32.3 |
| After a pause, ms | 1101, 1080, 1100 | 175, 180, 177 |
| After a partition, ms | 1060, 1066, 1087 | 168, 170, 173 |

<!-- table data-path -->
| Figure | `old:tervol` | `new:tervol` | `ceph` | `disk` |
|---|---|---|---|---|
| 4 KiB write at depth 1, p50, µs | 477, 387, 528 | 872, 930, 856 | 3654, 2834, 3129 | 191, 183, 208 |
| The same, p99, µs | 905, 659, 823 | 1319, 1483, 1466 | 5276, 3785, 4080 | 305, 313, 342 |
| 4 KiB read at depth 1, p50, µs | 206, 153, 179 | 502, 485, 453 | 586, 528, 578 | 107, 101, 114 |
| 4 KiB random writes/s at depth 128 | 30k, 37k, 28k | 27k, 31k, 30k | 6616, 10k, 8922 | 56k, 69k, 72k |
| Their CPU time each, µs | 85, 75, 92 | 100, 87, 91 | 1535, 1435, 1504 | none, none, none |
| 4 KiB Zipf writes/s to 16 volumes | 46k, 46k, 39k | 37k, 45k, 41k | 7680, 9555, 10k | 40k, 45k, 29k |
| 4 KiB random reads/s at depth 128 | 90k, 113k, 98k | 63k, 72k, 69k | 43k, 68k, 65k | 138k, 159k, 137k |
| 1 MiB writes, MB/s | 639, 695, 469 | 218, 299, 319 | 351, 392, 365 | 1729, 1614, 1612 |
| 1 MiB reads, MB/s | 2009, 1753, 1933 | 820, 991, 821 | 1157, 1250, 1111 | 2264, 2126, 2168 |

<!-- table cpu-cost -->
| Figure | `old:default` | `old:pinned-servers` | `new:default` | `new:pinned-servers` |
|---|---|---|---|---|
| One volume: CPU time per write, µs | 795, 792, 799 | 507, 500, 516 | 401, 402, 400 | 382, 392, 377 |
| Its p50, ms | 0.63, 0.71, 0.71 | 0.84, 0.95, 0.86 | 1.04, 1.05, 1.04 | 0.92, 0.96, 0.93 |
| Its p99, ms | 3.32, 2.82, 1.75 | 2.09, 3.39, 1.60 | 2.10, 1.98, 2.01 | 2.83, 2.03, 1.78 |
| Four volumes: CPU time per write, µs | 176, 178, 179 | 170, 171, 178 | 206, 206, 204 | 208, 208, 207 |
| Their p99, ms | 2.25, 2.83, 3.86 | 4.16, 4.56, 2.78 | 3.35, 2.67, 2.86 | 2.82, 3.02, 2.77 |

<!-- table scaling -->
| Configuration | Writes/s | Reads/s | Busy server cores, writing | Reading |
|---|---|---|---|---|
| `old:disk` | 47k, 43k | 99k, 99k | 2.34, 2.46 | 5.92, 5.87 |
| `old:tmpfs` | 89k, 107k, 84k | 107k, 119k, 121k | 3.94, 3.99, 4.09 | 6.45, 6.47, 6.58 |
| `new:disk` | 49k, 46k, 48k | 61k, 60k, 80k | 4.31, 4.51, 4.27 | 6.13, 6.62, 8.43 |
| `new:tmpfs` | 166k, 184k, 158k | 208k, 234k, 215k | 12.1, 13.8, 12.1 | 17.6, 18.7, 18 |
| `new:tmpfs-shards-1` | 54k, 70k, 75k | 167k, 190k, 225k | 3.58, 3.71, 3.75 | 6.64, 6.79, 6.98 |
| `new:tmpfs-shards-4` | 128k, 167k, 199k | 142k, 261k, 303k | 10.3, 13.8, 14.2 | 15.1, 18.5, 19.6 |
