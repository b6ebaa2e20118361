# Background work beside guests

## Problem

In the [rebuild benchmark](rebuild-rig.md), the slowest 1% of writes overlapped 6.7 ms in which a shard's thread never slept, 2 ms on a disk and 0.5 ms on a link.
A write needs a shard's thread three times: on the primary, on a backup, and on the primary again, and once more per WAL completion. If background
work occupies the thread for at most 0.1 ms at a time, it adds at most about 0.4 ms to a p99 of 1.5 to 3 ms.

## What ran

`perf record` at 4 kHz on de742801, on a machine with a load average near 80, so the shares are more reliable than the durations.

| Shard thread, share of its samples | Primary, no fault | Primary, rebuild at 49 MB/s | Learner |
|---|---|---|---|
| Utilization | 50% | 65% | 47% |
| Packet processing in soft interrupts | 25% | 22% | 13% |
| Socket calls | 11% | 14% | 9% |
| `io_uring_enter` and other system calls | 14% | 11% | 14% |
| Copies | 3% | 5% | 7% |
| Page faults and `madvise` | 0.8% | 2% | 3.6% |

- **The longest turns were the allocator's,** not the rebuild's. mimalloc purges all freed memory once per second, on the thread that frees next: 4 to 5 ms of `madvise`, also
  without a fault. The learner's longest turns, of 5 to 11 ms, were page faults. That is 2 to 4% of the time, and so decides a p99.
- **Wrong guess: encryption, hashing and merges.** AES-GCM had 2 to 3% and the checksums 2%. No function of the product had more than 1.3%.
- The other long turns were sums: an iteration ran every task that its completions had woken before it sent anything.
- The learner's io_uring workers took 0.19 cores. Most of its writes extended a data file, and ext4 holds the file's exclusive lock until such a write completes.
- The disk's delay estimator started at 64 MB/s, and lowered its rate after any two delayed intervals. On the busy machine, `storm-disk` took 1.3 times its limit
  with `--pacing off`, and did not end within 4.6 times with the disk's and the link's estimators.

## Options

| Option | Verdict |
|---|---|
| Never purge | A server would keep its peak forever, and fragmentation could exceed `memory_limit` |
| Purge on a separate thread, by resident size and once per minute | Chosen |
| Hand-offs: a compute thread checks and copies each merged batch, and kernel workers submit background transfers | Chosen, besides the steps |
| Steps that the event loop starts while no message is ready | Chosen. A step ends where a task already waited, so it adds almost no interleaving, and one queue covers every kind of work |
| Size bulk I/O by its latency above the minimum | Rejected on paper: one cache hit, or a disk with jitter, shrinks it to nothing |
| Size it by the difference in latency between a full and a half window | Chosen. Noise and the fixed latency cancel |
| Start no bulk I/O while a guest's is in flight | Rejected on paper: it delays the next request, not the current one, and arrivals have no memory |
| Extend data files by a hole ahead of the writes | Chosen |

## Results

One run per row on a 32-core virtual machine, without LTO, with the ungated copy, the proof from checksums, the known link capacity and the transfer threads.
Phases had 4 or 5 s, volumes 2 GiB or 40 MiB. The first four rows had 0.9 to 2.3% of steal, and A phases that differ too much for a ratio. Milliseconds are the p99 of all writes.

| Case | A, A, floor, rebuild in ms | Speed |
|---|---|---|
| `single-loaded`, steps only | 3.5, 1.9, 3.1, 13.6 | 518 MB/s |
| The same with the hand-offs (chosen) | 2.3, 9.2, 4.2, 3.9 | 493 MB/s |
| The same with a fixed window of 256 KiB, traced | 6.1, 1.9, 3.8, 4.8 | 507 MB/s |
| `storm-cpu`, traced | 13.8, 2.5, 2.2, 8.4 | 1.03 times the limit |
| `storm-disk` without any rate limit | 1.9, 1.8, 1.9, **23.3** | 1.19 times the limit |
| `single-idle` | | 1.02 times the limit, 2.2 CPU seconds per GB on the learner |

- **Wrong guess: a hand-off costs as much as it saves.** It adds 15% to the learner's CPU time, but at 500 MB/s the steps alone left the p99 three times as high.
- **Small transfers do not replace a rate limit.** A control group's quota is fast until it is used up, and then stalls the WAL too. `io/quota.rs` takes the throughput between
  two stalls as the quota. Unlike the estimator, it starts without a limit, never lowers one, and drops one that does not end the stalls.
- **Two of five rebuilds never ended,** which lost the runs without steps and with the default purges. By reading: a digest does not poll its buffered table reads while its
  read-back is full, and they held the permits that the read-back waited for. Digests now poll every step that they start. Holding all permits in separate tasks
  would remove the whole class, and was built and reverted: the new order of requests exceeded a space bound and a memory bound of the store's tests by 1%. The space
  bound is also exceeded without it, with one of eight other seeds.
- With one core per server, the slowest writes waited 2.5 ms for the backup's thread to get that core. A lower priority for the other threads is untried.

At eb635852, with the quota, one run each. None is valid: the storms had too few writes, and `single-loaded` had 2.5% of steal. Milliseconds are the worst group's p99.

| Case | A, A, floor, rebuild in ms | p99 ratio | Speed |
|---|---|---|---|
| `single-loaded`, 2 GiB | 7.8, 7.0, 5.1, 3.8 | The reference is inflated | 561 MB/s |
| `storm-fifo`, 40 MiB | 2.9, 2.8, 5.0, 7.5 | 2.67 | 1.32 times the limit |
| `storm-disk`, 64 MiB | 1.8, 1.8, 2.4, 22.3 | **12.5** | 1.12 times the limit |

**The quota is not enough.** The p99 of all writes was 14 ms instead of 23, and 3 to 61 ms by second. A guess: short bursts stall once, which sets no limit, and later
stalls refute a right one. The removed estimator was never measured in this case on an idle machine, so it may have done better. A configured disk capacity is untried.

## CPU time in the simulator

`tervol-sim matrix --cpu-costs` charges each iteration, message and disk request to one core per server. The constants are estimates from the profiles above.
A first model charged an iteration only after it had sent its outputs, so a lightly loaded server added no latency at all. The model is not yet compared with the benchmark.
