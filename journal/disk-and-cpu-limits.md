# Rebuilds that disks or processors limit

## Problem

On fast links, guests wait for disks and cores. At 7eac75a4, on an idle 32-core virtual machine, without LTO, with phases of 5 s and one run per case.
Milliseconds are the worst group's write p99. Phases this short have slightly too few writes for a valid storm.

| Case | Volume size | A, A, floor, rebuild in ms | p99 ratio | Time ratio |
|---|---|---|---|---|
| `storm-disk` | 64 MiB | 1.90, 1.92, 2.33, 21.0 | 11.0 | 1.27 |
| `storm-cpu` | 48 MiB | 1.67, 1.76, 2.29, 4.55 | 2.66 | 1.18 (373 MB/s) |
| `storm-thin` | 160 MiB | 2.80, 2.90, 2.68, 5.08 | 1.78 | 1.22 |
| `storm-snapshots` | 32 MiB | 3.38, 3.39, 3.98, 9.61 | 2.84 | 1.45 |
| `storm-burst` | 40 MiB | 2.75, 2.90, 2.76, 14.0 | 4.97 | 1.77 |
| `single-loaded` | 3 GiB | 1.70, 1.64, 2.86, 3.15 | 1.89 | 492 MB/s |

## Causes

A temporary patch logged each iteration of a shard's loop with its CPU time, and `perf` samples were matched to the long ones, on a busy machine.

- **The longest turns were page faults.** The pool of transfer buffers grows when a rebuild starts, and the first access to a huge page took 8 to 14 ms, 5 to 10 times per
  server. A WAL batch usually made that access. A thread now keeps two chunks resident, and the pool uses the heap if none is ready.
- **An estimated quota comes too late.** It needs two stalls per disk and direction, of up to 100 ms each, and a degraded volume waits for either of its two disks. That exceeds 1% of a short rebuild.
- **The quota's pacer had two holes,** found by reading. It forgot debt beyond 20 ms, which one window exceeds on a slow disk, and it stopped whenever a checkpoint was late.
- **Small chunks.** With ten lanes per server, the shards spent about 6 CPU seconds per GB, against 0.6 in an idle rebuild. The lanes to a peer now share one window.
- **Wrong guess: checkpoints and table merges cause the floor through long turns.** In 9 s of a degraded `single-loaded`, six turns exceeded 0.7 ms of CPU time. The cause is open.

## Options

| Option | Verdict |
|---|---|
| Read the control group's quotas every second, and accept `disk_bandwidth` and `disk_iops` for those that a hypervisor enforces | Chosen |
| Delete the estimator | Rejected. With the repaired pacer, it comes close to a known quota after the first second |
| `SCHED_BATCH`, a nice value 5 higher and a time slice of 5 ms for compute and base lane threads, also on one core | Chosen |
| A nice value of 19 | Measured below, and rejected: beside another program's busy loop, such a thread gets 1.5% of a core, and checkpoints need the compute threads |
| `SCHED_IDLE` | Rejected on paper for the same reason. An unprivileged thread cannot leave it either |
| I/O priorities | Not built. A quota's queue ignores them, and so does a device without an I/O scheduler |

## Results

The same kind of machine, with phases of 4 s and one run per row. All rows include the shared window, the resident buffers and the learner's smaller changes below, whose own gains were not measured.

| Case | Variant | A, A, floor, rebuild in ms | p99 ratio | Speed |
|---|---|---|---|---|
| `storm-disk` | **Known quota** | 3.22, 1.95, 2.45, 2.84 | 1.46 over the second A; the first had steal | 1.18 times the limit |
| | The control group is ignored, so the estimator runs | 1.90, 1.81, 2.45, 3.28 | 1.78; one second had 32 ms | 1.20 |
| `storm-cpu` | Equal priorities; the shard runs the base lanes | 1.76, 1.75, 1.90, 4.35 | 2.48 | 466 MB/s |
| | **Nice +5, and a base lane thread** | 1.82, 1.80, 2.53, 3.59 | 1.98 | 307 MB/s |
| | Nice 19, and a slice of 0.5 ms for the shard | 1.72, 1.68, 2.44, 2.93 | 1.73 | 251 MB/s |
| `single-loaded` | | 1.19, 1.10, 2.42, 2.77 | 2.44 | 686 MB/s |

- **On one core, priority trades speed for latency.** Guests that preempt at once form smaller batches, and the CPU time per GB rose from 5.9 to 8.6 and 10.5 s. The time ratio
  stayed at 1.02 to 1.05 only because the CPU's limit is computed from that time. Against the first row's limit, the chosen variant takes 1.6 times as long.
- **The floor is now most of each ratio.** With two replicas, a write waits for the slower one. The rebuild itself adds 14% in `single-loaded`, and 16% in `storm-disk`.
- **Starved cores still collapse.** At a load average near 100, with the priorities but without the shared window, the worst p99 of `storm-disk` was 0.2 s without a fault, 0.37 s degraded and
  7.4 s in the rebuild. A guess: writes to the hottest block wait for each other, so their queue grows without bound once one takes over 12 ms. Limiting the lanes by the measured saturation is untried.
- **A suspect for the floor:** a checkpoint round is paced as if no block had been overwritten. In `single-loaded`, it writes 9,000 blocks per second for 0.7 s of every 3 s, and a shard's
  utilization rises from 40 to 53% meanwhile. Pacing it by its dirty blocks has not been measured.
- **`storm-burst` measured the burst itself,** whose last requests overloaded the links in the rebuild's first second. Later seconds had a p99 of 3.7 to 5.7 ms. The benchmark now waits 1 s for them,
  so a lower ratio than above is no gain of the product. This case, `storm-thin` and `storm-snapshots` were not measured again.

## Slower checkpoint rounds: no verdict

7eea42ae on an idle 32-core virtual machine, one valid run per case, with phases of 10 s (20 s for `single-loaded`):

| Case | A, A, floor, rebuild in ms | p99 ratio | Speed |
|---|---|---|---|
| `single-loaded` | 1.25, 1.23, 3.00, 2.67 | 2.14 | 662 MB/s |
| `storm-cpu`, 64 MiB | 1.73, 1.66, 1.87, 3.44 | 2.04 | 1.04 times the limit |
| `storm-thin` | 2.84, 2.82, 2.74, 5.51 | 1.95 | 1.39 |
| `storm-snapshots` | 3.54, 3.33, 3.98, 5.43 | 1.59 | 1.40 |
| `storm-burst`, 64 MiB | 2.73, 2.64, 2.71, 4.48 | 1.67 | 1.31 |

So the floor is the whole miss of `single-loaded`, but little of the storms' misses, whose causes were not traced. A `single-loaded` run with 3.3% of steal had a ratio of 5.04.

A temporary patch slowed the writeback of `single-loaded` (2 GiB, phases of 7 s, one run per row, at a load average of 39 to 67):

| Least rate, factor of the WAL's rate | Requests per batch, in flight | A, A, floor, rebuild in ms |
|---|---|---|
| 24 MB/s, 1.5 (kept) | 4, 4 | 11.5, 12.3, 14.4, 14.6 |
| 4 MB/s, 0.3 | 4, 4 | 13.5, 14.4, 16.1, 14.2 |
| 4 MB/s, 0.3 | 1, 2 | 12.4, 12.2, 14.6, 13.8 |
| 4 MB/s, 0.3; no kernel worker for up to 16 KiB | 2, 2 | 12.9, 13.3, 17.8, 15.0 |

The busy machine's p99 was ten times the idle one's, which hides an effect of 1 to 2 ms. **That checkpoint rounds cause the floor thus remains a hypothesis.**
In 7 s of block tracepoints with the kept setting, a shard's writes stayed in the device for 0.17 to 0.42 ms (p90 by server) during writeback, and for 0.08 to 0.16 ms otherwise.
Their p99 was 2.9 to 3.5 against 2.5 to 3.3 ms. About a quarter of them fell into intervals of 50 ms with writeback.
The benchmark called all four runs valid, with ratios of 1.02 to 1.22: steady competition for the cores changes neither `aa_ratio` nor `steal`. Always read the milliseconds.

## CPU time per byte

`single-idle` with 2 GiB ran at 0.98 to 1.07 times the disk's limit, on a busy machine, for 1.74 to 1.80 CPU seconds per GB on the learner. Under `perf` it took 2.3:

| Learner, s per GB | Measured | Least for this design |
|---|---|---|
| TCP and its copy | 0.45 | 0.25 |
| Decryption, and the copy into a frame | 0.17 | 0.17 |
| Checksums of the received data and of the read-back | 0.26 | 0.20 |
| The copy into an aligned buffer | 0.12 | 0 |
| Disk submissions | 0.15 | 0.05 |
| The shard: dirty blocks 0.11, block map 0.08, wake-ups 0.09, and a flat remainder | 0.74 | 0.05 |
| First accesses to pages, digests and table merges | 0.35 | 0.05 |

The target of 0.7 is below that sum. It needs fewer passes over the data: no check on receipt, or decryption in the kernel or the NIC.
Three small changes were made: an aligned chunk is written without a copy, background work decodes four table pages per step, and a small volume's copy starts a
checkpoint after 8 regions or 0.5 s instead of after 2%. In one noisy pair of runs they gained nothing measurable: 1.53 against 1.56 s per GB.
Untried: writing a whole region's table page directly, without deltas or dirty blocks, which would remove most of the shard's row.

At 7eea42ae, one run under `perf` at a load average of 32 took 1.07 times the disk's limit and 2.00 s per GB. No thread dominates, so removing the shard's work would not reach the target:

| Learner's threads | s per GB | Of which in the kernel |
|---|---|---|
| Base lane | 0.92 | 0.33 |
| Shard | 0.47 | 0.13 |
| Compute | 0.52 | 0.05 |
| io_uring workers | 0.09 | 0.09 |
