# A rebuild benchmark that reports its own noise

## Problem

Two fault-free phases of the old benchmark differed by 0.4 to 2.9 times, so it could not tell a p99 ratio of 1.25 from 1.5. Its servers shared one
loopback device, one virtual disk and all cores, and a volume could be judged on 1,600 writes. The [method page](../docs/development/rig.md)
describes the replacement. Unless noted, figures are from otherwise idle virtual machines with 32 AMD EPYC cores, one run per row.

## Options tried

These runs used `storm-default` with 10,000 requests/s and differing volume sizes and phase lengths. The last two rows are from another
machine and a build without LTO, and the last was traced. They rank the options only roughly.

| Option | No fault: p50, p99 in ms | Rebuild p99 | A/A |
|---|---|---|---|
| Idle cores halt | 1.6, 4.1 | 7.7 | 1.06 |
| A `SCHED_IDLE` busy loop per core, in a group with `cpu.idle` | 1.7, 8.3 | 15.4 | 1.05 |
| **Idle cores poll** (`/dev/cpu_dma_latency`) | 1.1, 3.6 | 7.3 | 1.10 |
| The same without receive packet steering | 1.0, 3.6 | 21.1 | 1.06 |

- **Wrong guess: any thread preempts an idle-class loop at once.** With the loops, the slowest 1% of one volume's writes overlapped 4.7 ms in which the
  primary waited for a core. With polling it was 0.01 ms. The A/A ratio was good in both, so it does not detect an inflated reference.
- At 10,000 requests/s, each one-shard server used 0.7 cores before the fault. The storm now has 6,000.
- The kernel has no `null_blk`, RAM disk, `ublk`, `prio` or `netem`, and a server refuses tmpfs. That leaves loop devices, `blkio` budgets and HTB.
- 10,000 writes for each of 100 skewed volumes would take 20 minutes per phase. Only the busiest is judged alone, so a pool can hide one slow volume.

## Validation on ca7fcc2

It has no `--link-capacity` or `--priority-queues`, so it ran with its defaults. Milliseconds are the worst group's p99. Steal was at most 0.5%.

| Case | A, A, floor, rebuild in ms | p99 ratio | A/A | Floor | Time ratio | CPU s/GB, busiest server |
|---|---|---|---|---|---|---|
| `storm-fifo` | 3.22, 3.15, 3.02, 6.21 | 1.96 | 1.06 | 1.01 | 2.10 | 4.1 |
| The same | 3.43, 3.57, 3.97, 6.96 | 2.00 | 1.09 | 1.25 | 2.05 | 4.2 |
| `storm-priority`, 48 MiB, 10 s phases, traced | 3.03, 3.31, 2.93, 7.99 | 2.53 | 1.09 | 0.99 | 2.01 | 3.7 |
| `control-fifo`, 10 s phases | 2.88, 2.94, 2.90, 3.80 | 1.31 | 1.02 | 1.03 | | |
| `control-priority`, 10 s phases | 2.84, 3.19, 2.98, 13.93 | **4.68** | 1.13 | 1.00 | | |
| `single-loaded` | 1.58, 1.54, 2.48, 3.81 | 2.45 | 1.03 | **1.59** | 82 MB/s | 8.3 |
| The same, 512 MiB, 4 s phases, traced (a later commit, without LTO) | 2.60, 1.48, 2.73, 5.53 | 3.15 | 1.76, invalid | 1.55 | 159 MB/s | 5.9 |
| `single-idle` | | | | | 2.41 | 3.3 |
| `convergence`, 512 MiB, 5 s phases | 1.77, 1.51, 2.53, 3.34 | 1.99 | 1.17, invalid | 1.51 | 0.98 | 41 |

One volume's p99 jumps from 1.4 to 4 or 5 ms in about one second of ten, so its phases need 25 s. The other cases have run only with 8 MiB volumes on a busy machine.

## Where the slowest writes wait

The longest wait of each kind that overlapped a 4 KiB write, in µs: the mean of all writes / of the slowest 1%. This is correlation, and tracing adds latency.
The columns are the two traced runs above.

| | Storm, no fault | Storm, rebuild | One volume, no fault | One volume, rebuild |
|---|---|---|---|---|
| Latency | 1,149 / 9,298 | 3,663 / 9,071 | 896 / 2,090 | 1,392 / 7,039 |
| **Primary's shard thread running** | 392 / 2,927 | **3,161 / 6,718** | 458 / 793 | **1,073 / 5,419** |
| Backup's shard thread running | 408 / 3,220 | **3,116 / 6,004** | 210 / 514 | 195 / 378 |
| Primary waiting for a core | 63 / 203 | 11 / 21 | 9 / 11 | 7 / 26 |
| Primary's disk | 127 / 1,243 | 275 / 1,977 | 117 / 279 | 169 / 1,555 |
| Backup's disk | 152 / 1,696 | 311 / 2,373 | 125 / 368 | 161 / 2,149 |
| Primary's link | 21 / 420 | 191 / 456 | 2 / 2 | 3 / 4 |
| Gateway running | 200 / 2,642 | 306 / 396 | 136 / 326 | 149 / 249 |
| Load generator waiting for a core | 110 / 2,318 | 159 / 207 | 65 / 83 | 66 / 89 |

The tail of the first column is high on every node and in the load generator, so it probably shows a pause of the machine.

## What to do next

1. **Guests wait for the servers' shard threads, not for links.** In the storm, the average write overlaps 3.1 ms in which a shard thread never sleeps, while
   each server rebuilds only 40 MB/s. The trace cannot tell one long turn from saturation. Profile that thread during a rebuild first.
2. Explain `control-priority`. The next section does.
3. **Degradation alone misses the single volume's target.** Its floor was 1.5 to 1.6 in three runs. A guess: with two replicas, the quorum no longer hides one backup's pauses.
4. Disk writes of 2 ms on memory-backed devices come second. A loop device serves its requests in order, so a WAL write may wait behind bulk requests.
5. The simulator still has no CPU costs. As a first input, a server spent about 0.18 ms of CPU time per replica write or read here.

## Why unrelated low-priority traffic cost 4.7 times the p99

`control-priority` with phases of 6 s, one run per row. Tracing adds work to every packet.

| Variant | Traced | Write p99 in ms: no traffic, traffic | Ratio |
|---|---|---|---|
| As above | Yes | 3.25, 41.0 | 12.6 |
| The guests' HTB class owns the link's rate, as in all further rows | Yes | 2.96, 32.2 | 10.9 |
| Reno as the default, so that BBR's pacing is never enabled | No | 2.96, 9.96 | 3.37 |
| No receive packet steering | No | 3.11, 8.00 | 2.57 |
| **Packets and the unrelated streams get one of the server's three cores** | Yes | 2.88, 3.69 | 1.28 |
| The same with Reno | No | 2.87, 3.57 | 1.24 |

- **The cause was the emulated hardware's CPU time.** Two shapers, a bridge and a veth pair handle each packet in software, with a timer per packet. That
  and the streams' threads ran on the cores of the shard thread, whose mean run without sleep grew from 0.4 to 2.4 ms. Each server now has a fourth core
  for it. The gateway and the load gave up two each.
- **Wrong guess: the shaper.** It had a smaller fault. A class that borrows is not served strictly first: beside a bulk stream, the median 64 KiB request
  through one shaper took 1.21 ms instead of 0.57. With its own rate it takes 0.65 ms (on a busy machine).

## Runs of 6ef1067 and ca7fcc2

The storm is `storm-fifo --window 15s --volume-size 64MiB`.
A server with 50 replicas dies, and the links carry 100 MB/s. Version 0.3.0 (commit 6ef1067, with that capacity configured) and ca7fcc2 ran alternately, and every run is listed. None had a wrong block
or a differing replica, and the two fault-free phases of a run differed by at most 8%. **The medians miss their targets, a ratio of 1.5 in 1.35 times the limit.**

| Figure | 0.3.0 | ca7fcc2 |
|---|---|---|
| Worst write p99 without a fault (first phase), ms | 2.83, 2.85, 2.74 | 2.63, 2.76, 2.75 |
| The same during the rebuild, ms | 4.59, 5.18, 4.69 | 5.94, 5.16, 5.78 |
| **Ratio** | **1.65, 1.81, 1.66** | 2.16, 1.87, 2.10 |
| Rebuild time, s | 12.8, 10.7, 13.7 | 17.3, 19.9, 17.5 |
| Rebuild time over the links' limit | 1.48, 1.19, 1.55 | 1.95, 1.61, 1.78 |
| Stall at the failover, ms | 43, 38, 53 | 38, 27, 35 |

The cases with one volume ran once each, on ca7fcc2, and miss their targets too:

| Case | Write p99 without a fault, twice, ms | During the rebuild, ms | Ratio | Rebuild time | Over the limit |
|---|---|---|---|---|---|
| `single-loaded`: 4 GiB with 5,000 writes/s | 1.58, 1.54 | 3.81 | 2.45 | 52.2 s, 82 MB/s | |
| `single-idle`: 4 GiB on 1 GB/s disks | | | | 10.4 s, 415 MB/s | 2.41 |
