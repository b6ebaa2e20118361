# Performance of the first release

These runs precede the present flow control, placement and reclamation. The commands still apply.

[Scale](first-release-scale.md) has the figures for large fleets, large volumes and full servers.

## The main-job benchmark

```sh
scripts/bench                    # builds in release mode and runs with the defaults below
scripts/bench --plot run.svg     # also plots latency, rebuild traffic and retained log over time
```

It starts a local cluster with the default durable, encrypted configuration in a private network namespace, fills the
volumes, applies open-loop load, kills the primary of the busiest volume, and waits for full redundancy. It then reads
every block back and compares the exported replicas. An error reply, a wrong block or a differing replica fails the run.

It needs `iproute2`, `nftables`, root or user namespaces, and about 16 GiB in `$TMPDIR` (default `/var/tmp`).

| Parameter | Default | Options |
|---|---|---|
| Cluster | 6 servers, 8 full volumes of 512 MiB | `--servers`, `--volumes`, `--volume-size` |
| Links | 62.5 MB/s per server and direction, with a 50 ms queue | `--link-rate`, `--throttle all\|spares\|none` |
| Load | 5,000 requests/s with Poisson arrivals, 30% reads | `--rate`, `--read-fraction`, `--seed` |
| Request sizes | 90% 4 KiB, 8% 16 KiB, 2% 64 KiB | `--request-sizes` |
| Skew | Zipf 1.0 over volumes, 0.9 over blocks | `--volume-skew`, `--block-skew` |
| Fault | SIGKILL after 5 s of warmup and 20 s of load | `--fault kill\|pause\|cut\|none`, `--victim primary\|backup` |
| Rebuild | The cluster's defaults, after a replacement delay of 1 s | `--no-pacing`, `--no-admission`, `--no-coalescing`, `--base-source`, `--slots`, `--max-rebuild-rate` |

### Figures

The results are printed last, one `name: number` per line. These are runs of `scripts/bench` at commit b58fb37 on four 8-core AMD EPYC
virtual machines, each of which holds the whole cluster on one virtual disk.

| Name | Runs | Meaning |
|---|---|---|
| `p99_ratio` | 2.16, 1.19, 1.93, 1.57, 1.87 | Write p99 from the failover until full redundancy over write p99 without a fault, for the worst volume that lost a replica |
| `p999_ratio` | 2.44, 1.31, 2.08, 1.97, 1.33 | The same for p99.9 |
| `longest_stall_ms` | 60, 42, 44, 53, 41 | Longest time in the whole run during which one volume had writes due and completed none, or the same for reads |
| `rebuild_time_over_link_limit` | 2.60, 1.57, 3.09, 1.70, 3.21 | Rebuild time over the busiest target's rebuild bytes divided by its link's spare capacity |
| `peak_retained_log_mib` | 32 | Largest log retained for one rebuild |
| `wrong_blocks` | 0 | Blocks that a read must not have returned |
| `rebuild_seconds` | 31, 19, 36, 20, 38 | From the first reported rebuild until every volume has three in-sync replicas |
| `no_fault_write_p99_ms` | 3.2, 7.3, 5.7, 7.2, 2.8 | Over all volumes |
| `control_p99_ratio` | 1.06, 1.06, 0.86, 1.37, 0.90 | The noise in `p99_ratio`: the same statistic between two parts of the time without a fault |

On an idle 32-core machine, `--volume-size 256MiB --no-fault-duration 10s --warmup 2s` gave a `p99_ratio` of 2.00, 1.74, 2.39
and 2.69 (commit 8e8e3b3), with full redundancy after 11.3, 23.1, 10.9 and 18.6 s. The goal of 2 is missed there.

![Latency and rebuild progress in the main job](plots/main-job.svg)

### Method

- **Latency** runs from a request's intended send time, so a stalled connection does not hide slow requests.
- **The failover** of a volume ends when the first write that was due after the fault completes. Writes due earlier
  count in the stall. Later ones count in the ratios, even if they wait behind a backlog.
- **Data** is new and incompressible. Each 512-byte sector names its volume, offset and write, so every read is checked
  against the writes that were acknowledged or read before it started.
- **The link limit** uses the targets that the cluster chose and ignores the sources, so it is a lower bound. Spare capacity is the link rate minus guest
  payloads, without protocol overhead. A ratio below 1 is possible, because the base lane omits overwritten blocks.
- **Rebuild time** runs from the first reported rebuild until full redundancy. Status is polled every 0.2 s.
- **Placement** differs between runs, and with it the bottleneck. Compare medians of several alternating runs.

### A cluster on other machines

`tervol-harness load` runs the same checked load where a gateway is reachable. It overwrites the volumes and injects no
fault. With `--volume` it polls the cluster of `TERVOL_CONFIG` and prints the ratios if a volume degrades.

```sh
cargo build --release -p tervol-harness
target/release/tervol-harness load --duration 120s --volume db-1 db-2
target/release/tervol-harness load --until-redundant --duration 10min --server-capacity 20MB --volume db-1 db-2
target/release/tervol-harness load --duration 60s --uri nbd://gateway-host/db-1
```

## Rebuild experiments

`scripts/bench-rebuild EXPERIMENT` runs the main job with other parameters, and `tervol-harness retention EXPERIMENT`
those marked with *. All use the default settings. Each listed value is one run on an 8-core virtual machine that holds
the whole cluster. Such machines differ in speed by up to 2x. Every block was read back and the exported replicas were
compared, except where a row says otherwise. The figures are from commit b58fb37. Those of the unthrottled rebuild and the
disk storms are from 92030b6, and the alternatives are from 876b9ed, which had an earlier link pacer.

### One volume

1 GiB, with the target's link limited to 25 MB/s.

| Experiment | Result | Longest stall | Peak retained log |
|---|---|---|---|
| `idle` | 43.4 s; 99% of the link | 3 ms | 0 |
| `uniform`: 5,000 writes/s of 4 KiB | 94, 93 s; 1.05x, 1.04x the optimum | 20, 14 ms | 4 MiB |
| `uniform --volume-size 4GiB`; no room for the exports | 376 s, 1.05x the optimum | 26 ms | 3 MiB |
| `skewed`: the same rate with Zipf 0.99 | 55, 56 s; 1.3x the idle time | 59, 64 ms | 65 MiB |
| `overload-100`, `-150`: percent of the link | 144, 142 s; 3.4x, 3.3x the idle time | 77, 89 ms | 113 MiB |
| `overload-400` | 141 s; 3.3x the idle time | 83 ms | 114 MiB |
| `busy-neighbor`*: 400%, while a neighbor writes 100 MiB/s | 142 s | 91 ms | 113 MiB, also per server |
| `stalled-learner`* | Write p99 7.4 ms before the learner pauses, 4.8 ms after | 17 ms | 20 MiB |
| `catch-up`*: 1% of the blocks changed | The server receives 1.0% of the volume | | 14 MiB |
| `idle-unthrottled`, 2 GiB | 581, 581, 587, 546, 435, 439 MB/s; 43 to 49% of the disk | | |
| The same with `--disk-rate 500MB` | 451, 472 MB/s; 90%, 94% of each server's limit | | |

The optimum for volume size V, link rate L and write rate w is `(V / w) * ln(L / (L - w))`. The unthrottled rebuild
makes three passes over the one disk that all servers share: the source's read, the write, and the proof's read-back.
The disk's rate is that of `fio` writing a new file in 1 MiB requests at depth 8: 887 to 1,359 MB/s. Between separate machines, a
rebuild ran at 50 to 216 MB/s over a tunnel that carried 55 to 227 MB/s of plain TCP.

### The controller's choices

| Experiment, `--volume-size 256MiB` | Result |
|---|---|
| `slow-learner`*: the target's link carries 2% of an earlier rebuild's rate | It is replaced after 18 s, and the volume is healthy 1 s later. The slow learner would have needed 537 s |
| `last-replica`*: a second server dies in a storm of 32 volumes | 9 volumes have one replica left. All have two again after 6.3 s, while 16 other replicas are still missing |

### Stalls

`stall --victim ROLE --fault FAULT`, at 5,000 writes/s.

| Victim | `kill` | `pause` | `cut` |
|---|---|---|---|
| Backup | 10, 10, 11 ms | 41, 16, 4 ms | 14, 12, 6 ms |
| Primary | 32, 28, 31 ms | 1,015, 1,017, 1,022 ms | 1,021, 1,027, 1,024 ms |

### Saturation

`tervol-harness saturation` keeps 128 requests in flight on each of 8 volumes for 30 minutes, and fails on any election,
eviction or rebuild. A run at 39,000 requests/s had none, and its slowest request took 998 ms.

**Large writes that saturate a slow network do evict backups.** Three minutes of
`--volumes 24 --idle-volumes 18 --volume-size 32MiB --link-rate 20MB --request-size 1MiB --queue-depth 32` had no election, but
10 evictions and one overflow of the retained log, with requests of up to 16 s.

### Storms

A server with 50 replicas of 32 MiB is killed under skewed load, after about a minute without a fault. "Off" is
`--no-pacing --no-admission`. "Minimal" rebuilds 4 MiB volumes at 1 MB/s per server, and so shows what the loss of the
server costs by itself. The worst of 50 volumes is a noisy statistic, because quiet volumes have only a few hundred
writes; the control shows how noisy.

| Bottleneck | Pacing | Worst p99 ratio | Median p99 ratio | Worst p99.9 ratio | Control | Time over the limit |
|---|---|---|---|---|---|---|
| `network-storm`: 6 servers, 25 MB/s | Default | 2.12, 2.64, 1.97, 2.07, 1.10, 2.09 | 1.7, 1.8, 1.6, 1.5, 0.9, 1.7 | 2.6, 2.8, 2.1, 2.5, 1.4, 2.4 | 1.0 to 1.6 | 1.38, 1.34, 1.37, 1.37, 1.31, 1.35 |
| | Off | 882 | 51 | 505 | 1.2 | 1.05 |
| | Minimal, at an earlier commit | 2.36, 1.84, 1.59, 1.21, 1.65 | 1.0 to 1.5 | 1.4 to 2.4 | 1.4 to 1.8 | |
| 12 separate 2-core machines, 20 MB/s network | Default | 5.4, 6.9, 3.1 | 2.8, 2.4, 2.1 | 5.9, 8.1, 3.3 | 1.4 to 1.6 | 1.80, 1.95, 2.55 |
| | Off | 126 | 26 | 110 | 1.4 | 1.35 |

The goals are a p99 ratio of at most 2, a p99.9 ratio of at most 3 and a time of at most 1.5x the limit. Every local run meets the
last two, and **two of six meet the first**. **The runs on separate machines miss all three**: their tunnel gets slower gradually
with its traffic, well before the limit, and the pacer tolerates that. The limit counts only the payload that a target receives.
The runs on separate machines used `tervol-harness load` with 200 volumes at 5,000 requests/s over a tunnelled network with
round trips of 2 ms or more, and exported no replicas.

![A network storm with the default settings](plots/network-storm.svg)
![The same storm with pacing and admission off](plots/network-storm-unpaced.svg)

### Disk storms

The same storm, with each server's reads and its writes limited separately. `disk-storm` limits 6 servers to 80 MB/s, and needs
root and the version 1 `blkio` controller. It ran on three 8-core virtual machines with busy hosts. The 12 separate 4-core machines
had 30 MiB/s disks, 200 volumes and about 35 s without a fault. They exported no replicas, and two of their runs ended before the read-back.

| Setup | Worst p99 ratio | Worst p99.9 ratio | Control | Write p99 of all volumes, ms | Time over the write limit | Over the read limit |
|---|---|---|---|---|---|---|
| `disk-storm` | 2.2, 1.8, 2.9, 3.3, 2.5, 2.3 | 3.1, 1.7, 3.2, 2.8, 2.9, 2.5 | 0.8 to 1.7 | 9.5, 13, 6.4, 24, 37, 24 | 1.9, 1.8, 1.7, 1.8, 2.9, 3.1 | 1.35, 1.38, 1.29, 1.45, 1.99, 2.36 |
| `--late-disk-limit` | 3.9, 2.5, 2.5 | 4.3, 2.7, 3.0 | 1.2 to 2.0 | 15, 8.4, 27 | 1.7, 2.0, 2.5 | 1.35, 1.61, 1.93 |
| Off | 13, 7.2, 3.8 | 2.0, 8.1, 3.8 | 1.0 to 1.5 | 69, 70, 33 | 1.45, 1.48, 1.58 | 1.15, 1.14, 1.11 |
| 12 machines | 6.6, 1.6, 2.0 | 5.1, 1.6, 2.5 | 4.5, 1.6, 1.2 | 36, 13, 22 | 1.58, 1.74, 1.64 | 1.15, 1.16, 1.30 |
| Off | 2.5 | 2.5 | 2.5 | 91 | 1.64 | 1.10 |

- **The write limit** is the busiest target's rebuilt bytes over what its disk could write beyond its traffic without a fault. **No
  paced run is within 1.5 times that.** On 12 machines, `--server-capacity 30MiB` prints 2.2 to 2.5, because it counts only the
  guests' payload; the disks wrote 13.7 MB/s for 5.5 MB/s of it.
- **The read limit** is the real bottleneck, because the source reads each byte and the proof reads it back. Locally it spreads those
  reads evenly over the servers. On 12 machines it is that of the busiest disk; spread evenly, the default runs take 1.5 to 1.7 times.
- **The p99 goal is met in one of six local runs and two of three on 12 machines.** Locally, all servers share one virtual disk and eight
  cores. The last two local runs are from a machine whose median write took 4 to 5 ms without a fault.
- `--late-disk-limit` applies the limit after the fill, so the servers first meet it during the storm.
- With pacing off, writeback also exceeds the limit of the 12 machines without a fault. That raises the p99 there from 15 to 18 ms to
  65 ms, and so lowers the ratios.

![A disk storm with the default settings](plots/disk-storm.svg)
![The same storm with pacing and admission off](plots/disk-storm-unpaced.svg)

### Alternatives

`scripts/bench --volume-size 256MiB --no-fault-duration 10s --warmup 2s`, once on each of three machines.

| Variant | `p99_ratio` | Rebuild seconds |
|---|---|---|
| Default: paced, coalescing, the controller chooses the source | 1.1, 2.5, 1.5 | 12, 21, 21 |
| A fixed 15 MB/s per server: `--no-pacing --max-rebuild-rate 15MB` | 7.2, 13, 31 | 34, 18, 18 |
| A fixed 40 MB/s | 1,083, 1,160, 876 | 13, 7.8, 7.7 |
| `--no-pacing --no-admission` | 2,290, 1,678, 620 | 12, 5.2, 6.0 |
| `--base-source primary` | 1.8, 2.0, 1.5 | 28, 19, 42 |
| `--base-source backup` | 1.8, 3.5, 1.6 | 12, 15, 19 |
| `--no-coalescing` | 2.3, 1.9, 1.6 | 12, 17, 13 |

Coalescing matters when one volume's writes fill the link: `skewed` takes 152 s without it.

## The data path against Ceph

```sh
apt-get install --no-install-recommends ceph-{common,mgr,mon,osd} fio iproute2 nbdkit
scripts/compare                  # all workloads, three runs; see --help
```

Each run starts a new cluster of each system in turn, fills its volumes (1 GiB in total) and runs fio. Tervol has three
servers and its default configuration. Ceph (Debian 12's packages) has three OSDs and three copies, without
authentication or encryption. CPU time covers all of Tervol's processes, but not Ceph's client library. The raw disk
holds one copy, written with `O_DIRECT` and `O_DSYNC`. Tervol's overwrite workloads follow a warmup of one turn of the
WAL, and last at least three more.

These are three alternating runs of commit b58fb37 with `--duration 6s`, in order, on a 32-core AMD EPYC virtual machine
without AVX-512, whose one virtual disk all replicas share. Its host was contended during the second run, which is the
slowest for Ceph and the disk. The advantage compares medians; the worst pair of runs is in parentheses.

| Workload | Tervol | Ceph | Raw disk | Advantage | Target | Met |
|---|---|---|---|---|---|---|
| 4 KiB write, depth 1, p50, µs | 440, 461, 424 | 2,966, 3,162, 2,540 | 142, 167, 181 | 6.7x (6.0x) | 5x | Yes |
| The same, p99, µs | 807, 782, 791 | 4,227, 4,686, 3,457 | 264, 358, 289 | 5.3x (4.4x) | 5x | In two runs |
| 4 KiB random writes, depth 128, 1000/s | 36.9, 35.8, 32.6 | 8.2, 6.3, 9.4 | 76, 54, 59 | 4.3x (3.5x) | 3x | Yes |
| The same, CPU per write, µs | 72, 74, 77 | 1,726, 1,857, 1,583 | | 23x (20.6x) | 20x | Yes |
| 4 KiB Zipf writes, 16 volumes, 1000/s | 50.9, 47.3, 43.6 | 9.3, 6.2, 8.0 | 42, 35, 31 | 5.9x (5.5x) | 6x | No |
| 4 KiB read, depth 1, p50, µs | 161, 138, 171 | 481, 502, 457 | 56, 79, 80 | 2.99x (2.7x) | 3x | No |
| 4 KiB random reads, depth 128, 1000/s | 85, 115, 111 | 63, 56, 57 | 191, 136, 142 | 1.9x (1.3x); 78% (44%) of the disk | 2x, or 85% of the disk | No |
| 1 MiB writes, depth 8, MB/s | 697, 648, 623 | 363, 320, 397 | 2,397, 1,433, 1,808 | 1.8x (1.6x); 108% (87%) of a third of the disk | 2x, or 85% of that third | Yes |
| Unaligned 256 KiB sequential writes, MB/s | 639, 618, 618 | 374, 291, 375 | 2,377, 1,488, 1,535 | 1.7x (1.6x); 121% (81%) of that third | | |
| 1 MiB reads, depth 8, MB/s | 1,896, 1,995, 1,912 | 1,456, 1,267, 1,443 | 3,340, 1,581, 1,878 | 1.3x (1.3x); 102% (57%) of the disk | 85% of the disk | In two runs |

Each of the three missed targets was reached only in the contended run. The disk varied by 2x and Tervol did not, so its
share of the disk is lowest when the disk is fastest.

### What the roofline leaves

A loopback TCP round trip took 80 to 110 µs. A null NBD server answered in 62 to 83 µs, and reached 313k to 340k reads/s
and 3.4 GB/s.

| Workload | Limit |
|---|---|
| Write latency | The disk's durable write and NBD take about 240 of 440 µs. Two TCP round trips make up most of the rest |
| Random writes | The one disk. Each write causes 2.7 disk writes and 5.8 times its bytes, so the disk takes about 95,000 per second |
| Zipf writes | The servers' threads, which are over 80% busy, half of it in the kernel. Without any writeback the rate rose by only 20%, and then the gateway's thread saturated. `wal_size = "1GiB"` with `memory_limit = "4GiB"` gains 15% |
| Sequential writes | The disk takes each byte three times, once per replica. Large writes at random offsets are written twice per replica |
| Read latency | The disk takes about 70 µs, waking and running the client 30 to 60, two TCP hops 20, and Tervol's code 20 |
| Random reads | One gateway thread decrypts, verifies and answers all reads, at 5 to 11 µs each, mostly in the kernel. The primary's thread is nearly as busy, and requests on their way are missing from the disk's queue |
| Sequential reads | Each MiB is checksummed twice, encrypted, decrypted and copied through two sockets, by seven threads that each need 0.3 to 0.5 ms |

The journal has the profiles of [writes](write-path.md) and [reads](read-path.md).

### Other workloads

Three alternating runs of commit 7fef7c3 with `--duration 4s`, on another such machine with a contended host.

| Workload, 1000/s | Tervol | Ceph | Advantage |
|---|---|---|---|
| 512-byte writes | 27.7, 26.4, 30.0 | 6.3, 7.7, 8.4 | 3.6x |
| 70% reads, 30% writes | 57.2, 60.5, 66.1 | 14.9, 16.1, 21.6 | 3.8x |
| Writes to 16 volumes | 36.1, 27.3, 32.1 | 6.8, 7.1, 8.8 | 4.5x |
| Writes to 200 volumes | 30.3, 28.9, 26.9 | 5.9, 8.9, 8.7 | 3.3x |
| First writes to a sparse 500 GiB volume | 37.9, 35.1, 30.0 | 5.7, 8.6, 8.5 | 4.1x |
| Their p99, ms | 9.9, 11.9, 13.3 | 34.9, 26.3, 24.5 | 2.2x |
| The same for 32 s with `memory_limit = "512MiB"`, which forces table merges | 35.0, 38.3, 36.0 | | |
| 70% reads, mostly of holes, on that volume | 61.5, 71.1, 66.8 | 15.0, 22.8, 21.8 | 3.1x |
| 16 KiB trims of allocated data | 105, 100, 96 | 146, 143, 139 | None: Ceph's daemons used no CPU, so its client appears to skip them |

### A small metadata cache

```sh
scripts/compare --systems tervol,small-cache --size 4GiB --workloads random-read,random-write,mixed --duration 9s
```

The small cache holds 1% of the table. Its deltas get 1 MiB, the share of the table that they have with a 500 GiB volume,
so table merges run throughout. Commit ef0f142, three alternating runs on each of two 8-core virtual machines:

| Workload, 1000/s | Default | Small cache | Ratio of the medians (worst pair) |
|---|---|---|---|
| Random writes; the target is 75% | 20.6, 19.4, 20.6; 18.7, 21.9, 21.4 | 20.1, 20.1, 23.0; 20.7, 19.9, 21.4 | 98%, 97% (91%) |
| Random reads, each with a table read | 86, 82, 81; 80, 86, 81 | 50, 49, 49; 46, 52, 52 | 60%, 64% (58%) |
| 70% reads | 43, 42, 41; 37, 45, 45 | 33, 34, 31; 32, 36, 31 | 78%, 72% (68%) |

### Busy volumes on separate machines

`tervol-harness load` wrote 5,000 uniform 4 KiB requests/s to each volume through one gateway, at commit ef0f142. Three
servers each had one core of their own virtual machine and a replica of every volume. The tunnelled network has round
trips of 1 ms or more. As a control, the same load ran on one machine over loopback, with one shared disk.

| Volumes | Write p99 of three runs, ms | Server cores busy | Control: write p99, ms | Its server cores |
|---|---|---|---|---|
| 1 | 8.3, 5.4, 6.2 | 37 to 46% | 2.0, 1.7, 1.8 | 44% |
| 2 | 6.4, 7.1, 9.0 | 53 to 64% | 2.9, 2.2, 3.1 | 61% |
| 3 | 28, 16, 14 | 64 to 75% | 7.0, 5.5, 9.7 | 70% |
| 4 | 59, 15, 155 | 71 to 81% | 349, 15, 9.8 | 69% |
| 5 | 104, 230, 197 | 71 to 80% | Behind the rate in two runs | 64% |
| 6 | 1,150, 5,028, 200; behind the rate in two runs | 69 to 87% | | |

**A server core carries two busy volumes within twice a lone volume's p99, and keeps the rate of five.** The limit is
queueing at the server's one thread. Its system calls and wake-ups are paid per batch, so one volume already takes 40% of
the core, and more volumes fit only through larger batches, which take longer. The control has the same knee without the
network; from four volumes on, its shared disk limits it.

The network can lower that figure. On this one, plain TCP with the traffic of four or five volumes at times had a p99 of
130 to 170 ms, and it collapsed at eight. Two other sets of machines, with contended hosts, gave from one to four volumes.

### Polling

Under frequent small requests, a server or gateway polls for `poll_duration` (500 µs) after each message instead of
sleeping. That lowers the median latency by 25 to 40%, and uses up to one core per node. A node does not poll when it is
idle, moves more than 80 MB/s besides the data of reads, has fewer than eight cores, or finds more than three quarters of
them busy. Without polling, the write at depth 1 takes about 700 µs and the read 370 µs.

### Large reads

A server reads into at most 32 MiB of transparent huge pages, so `/sys/kernel/mm/transparent_hugepage/enabled` should be
`madvise` or `always`. It keeps 2 MiB of large reads on the disk, or more if the disk's latency exceeds 0.7 ms. Up to two of the
`send_threads` of each end encrypt or decrypt one connection's large frames.

## The store alone

`cargo run --release -p tervol-storage --example store_scale -- DIRECTORY SCENARIO` drives one server's store without
replication, at depth 128. The figures are one run each on a 4-core virtual machine.

| Scenario | Measurement | Result |
|---|---|---|
| `snapshots` (1 GiB) | 4 KiB random reads per second, without a snapshot | 101k |
| | With 100 snapshots and 1% written between them | 92k |
| | 4 KiB random writes per second, without and with them | 50k, 114k |
| | Create a snapshot | 0.6 ms |
| | Create 100 clones and read from each | 13 ms |
| `sparse` | Write 200,000 blocks all over 16 TiB, then restart | 2.3 s, 0.2 s |
| `replicas` | Write 1,500,000 blocks all over 50 replicas of 200 GiB, then restart | 20 s, 0.7 s |
| `full-server 2` | Uniform random writes and reads per second on 50 replicas of 2 GiB | 115k, 420k |
| `full-server 20` | Of 20 GiB | 97k, 133k |
| `full-server 200` | Of 200 GiB | 24k, 22k |

`full-server [REPLICA_GIB [WAL_MIB [MEMORY_MIB]]]` discards block data, so its rates are those of the metadata alone. At 200 GiB most
requests have to load a [group](../docs/development/disk-format.md#the-block-map); by calculation, a `memory_limit` of about 4 GiB keeps all resident.
[scale.md](first-release-scale.md#full-servers) has its memory and restart times.

## Fair sharing

```sh
target/release/tervol-harness neighbor
```

A light volume gets 1,000 checked 4 KiB requests/s, open-loop and half of them reads. fio saturates a second volume that has the
same three servers and the same primary, through the same gateway and then through another. The ratio is the light volume's p99
beside it over the lower of its p99s alone before and after, for reads or writes, whichever is worse. The target is 3.

Three runs with `--duration 4s` at commit a9fe02f, on an idle 32-core AMD EPYC machine. Alone, the light volume's p99 was 0.9 to
1.2 ms for reads and 1.2 to 2.0 ms for writes.

| Heavy volume | Ratio, same gateway | Other gateway | Its MB/s alone | Beside the light one |
|---|---|---|---|---|
| 4 KiB random reads, depth 128 | 1.1 to 1.5 | 1.0 to 1.4 | 232 to 287 | 101 to 118 |
| 1 MiB sequential reads, depth 8 | 1.3 to 2.3 | 1.1 to 1.7 | 797 to 963 | 177 to 245 |
| 4 KiB random writes, depth 128 | 1.4 to 1.8 | 1.1 to 2.1 | 94 to 121 | 54 to 63 |
| 1 MiB sequential writes, depth 8 | 1.9, 2.1 and **3.3** | 1.8 to 2.3 | 325 to 398 | 98 to 128 |

One of the 24 cases missed the target. Those runs precede the [paced hole punching](../docs/development/disk-format.md), whose absence caused such
cases. With it, the sequential writes had ratios of at most 2.3 in three runs on shared 8-core virtual machines, and 8.9 in a
fourth, on a machine whose light volume also reached a p99 of 17 ms alone.

The guaranteed rate was added after those runs. With it (commit f46fc9f), two runs on shared 8-core virtual machines had worst
ratios of 2.0 and 2.9. Two volumes at 5,000 writes/s each on separate machines, with a median latency of 8 to 11 ms, kept their
rate with a p99 of 17, 25 and 80 ms, against 20, 22 and 24 ms with `--fair-sharing off`.

## Import and export

Three runs at commit 45a55f4 on an 8-core virtual machine whose one disk holds the three replicas and the image:

| Image | `volume import` | `volume export` |
|---|---|---|
| 1 MiB | 0.06 to 0.08 s | 0.04 to 0.08 s |
| 2 GiB of random data | 4.8 to 5.3 s | 6.1 to 9.9 s, including the flush |
| 1 TiB with 64 MiB of data | 0.24 to 0.29 s | 0.23 to 0.26 s |

`volume resize` from 2 GiB to 1 TiB, `limits`, `attach`, `handoff` and `detach` each took 15 to 22 ms.

## Acceptance checks

```sh
cargo run --release -p tervol-harness -- acceptance        # all items, or name some: acceptance 1 3
```

They also need `fio`, `qemu-utils` and `libnbd-bin`. `scripts/test` runs them on 64 MiB volumes.

| Item | Check |
|---|---|
| 1 `failover` | fio writes 5,000 random 4 KiB/s to a full 1 GiB volume, and a server is killed. No write may fail or take 5 s. The rebuilt replica becomes primary; fio verifies every block, and each block is compared with a replay of the same writes on a file |
| 2 `slow-rebuild` | The same with 4 GiB, and the spare server's link throttled to 25 MB/s |
| 3 `tools` | `qemu-img convert` and `compare`, `nbdcopy` in both directions, `nbdinfo` with `--list` and `--map`. Three exported replicas, one of them rebuilt, equal the source image |
| 4 `restart` | All processes are killed under load five times. After each restart every block is read back |

One run each, on a 32-core AMD EPYC virtual machine that was shared with other jobs (load average 40 to 60, one busy
disk). The times say more about that contention than about Tervol.

| Item | Killed | Writes/s | Slowest write | Full redundancy | Peak retained log |
|---|---|---|---|---|---|
| 1 | Primary | 5,000 | 310 ms | 61 s | 31 MiB |
| 1 | Backup | 4,999 | 26 ms | 12 s | 0.6 MiB |
| 2 | Primary | 4,992 | 761 ms | 747 s | 97 MiB |
| 2 | Backup | 4,985 | 862 ms | 716 s | 97 MiB |

In item 4, none of 52,893 acknowledged writes was lost, and the first read succeeded at most 4.4 s after a restart began.

## Backup streams

`scripts/bench-backup` changes the first GiB of a volume, exports the step to a file and imports it into a second volume.
Ranges of three runs, in seconds, on one 8-core virtual machine that also runs the three servers, built with the `dev`
profile (optimization level 2):

| Change | Stream | Export, 1 GiB volume | 500 GiB | 16 TiB | Import, 1 GiB volume | 500 GiB | 16 TiB |
|---|---|---|---|---|---|---|---|
| One block | 4.3 kB | 0.03-0.04 | 0.06-0.07 | 0.83-0.97 | 0.06-0.07 | 0.09-0.12 | 0.93-0.98 |
| 10 MiB of random blocks | 10.5 MB | 0.08-0.13 | 0.11-0.13 | 0.90-1.07 | 0.11-0.20 | 0.17-0.20 | 0.94-1.10 |
| 100 MiB of random blocks | 105 MB | 0.39-0.47 | 0.38-0.46 | 1.2-1.4 | 1.1-1.2 | 1.1-1.2 | 1.3-1.4 |
| A trim of 1 GiB | 0.3 kB | 0.05-0.14 | 0.13-0.14 | 0.97-1.00 | 0.07-0.10 | 0.08-0.10 | 0.88-1.06 |
| A full stream of 1 GiB | 1,074 MB | 3.0-5.1 | 3.9-4.9 | 4.0-4.4 | 2.8 | 2.7-3.0 | 2.9-3.2 |

Besides the change, each GiB of the volume's size costs one query of about 50 µs.

## Command times

```sh
cargo run --release -p tervol-harness -- command-times     # about 3 minutes; --skip-bulk takes 30 s
```

It starts 16 real servers on one machine, so 10,000 volumes are 1,875 replicas per server. The volumes are idle and empty, except one
of 16 MiB. Times include the start of the process, and are the medians of 5 rounds in one run on a 32-core AMD EPYC. To time another
command, add a line to `verification/tervol-harness/src/command_times.rs`.

| Command | 10 volumes | 10,000 volumes |
|---|---|---|
| `completions`, which contacts nothing | 9 ms | 9 ms |
| `status` | 11 ms | 14 ms |
| `events`; with `--limit 10000 --json` | 11; 12 ms | 16; 68 ms |
| `volume list`; with `--json` | 11; 12 ms | 151; 176 ms |
| `volume show` and `uri`, `snapshot list` and `uri`, `server list` and `show`, `grant list`, `rebuild limits`, `credentials list-revoked` | 11 to 13 ms | 11 to 15 ms |
| `volume create`, `delete`, `clone`, `resize`, `limits`, `set-primary`, `attach`, `handoff` and `detach` | 12 to 18 ms | 15 to 21 ms |
| `snapshot create`, `rollback` and `delete` | 17 ms | 16 to 22 ms |
| `server cordon` and `activate`, `grant add` and `remove` | 12 to 15 ms | 13 to 17 ms |
| `volume verify`; `export`; `import`, of 16 MiB | 115; 64; 98 ms | 119; 70; 102 ms |

These do work for each replica of a server, and ran once. The figures for 10,000 volumes are from an 8-core machine and the `dev` profile.

| Command | 10 volumes | 10,000 volumes |
|---|---|---|
| `server maintenance` | 16 ms | 0.23 s |
| `server drain` | 0.42 s | 12 s |
| `server remove`, after the drain | 17 ms | 21 ms |
| `rebalance`, which refills the drained server | 0.42 s | 67 s |
| `cluster down`; `cluster up` on the existing data | 0.10; 1.1 s | 0.19; 3.2 s |

A build that does not read `.cargo/config.toml` adds 40 to 60 ms to each command, unless its environment has `AWS_LC_SYS_NO_JITTER_ENTROPY=1`.

## Snapshots

```sh
cargo run --release -p tervol-harness -- snapshots --volume-size 1GiB --runtime 12s
```

Commit 6bf5d0d, one run on each of two 8-core AMD EPYC virtual machines, A and B. Times are the median and the maximum in
ms, and include the start of the process. Each volume gets 250 snapshots under 5,000 writes/s. The 16 TiB volume holds
1 GiB of data.

| Operation | A, 16 MiB | A, 16 TiB | B, 16 MiB | B, 16 TiB |
|---|---|---|---|---|
| Create | 23, 31 | 22, 32 | 34, 102 | 38, 52 |
| Delete | 23, 33 | 23, 43 | 36, 54 | 35, 66 |
| Rollback | 23, 29 | 21, 23 | 34, 48 | 31, 40 |
| Clone, until its first write | 43, 57 | 38, 50 | 70, 84 | 61, 77 |
| The same for 100 concurrent clones | 259, 469 | 277, 417 | 425, 639 | 490, 673 |

| 4 KiB requests/s, three alternating rounds | No snapshots | 100 snapshots | Ratio of the means |
|---|---|---|---|
| A, random reads | 51,500 to 53,202 | 49,415 to 54,218 | 1.00 |
| B, random reads | 38,799 to 40,705 | 37,170 to 40,407 | 0.97 |
| A, random writes | 18,841 to 20,908 | 25,261 to 28,949 | 1.34 |
| B, random writes | 15,926 to 17,916 | 20,048 to 24,588 | 1.29 |

The slowest rebuild is that of blocks with many versions, because they are scattered on the source's disk. [scale.md](first-release-scale.md#large-volumes)
has its time.
