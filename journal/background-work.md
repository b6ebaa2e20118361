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
- The disk's delay estimator started at 64 MB/s and took scheduling noise for congestion, as the link's did.

## Options

| Option | Verdict |
|---|---|
| Never purge | A server would keep its peak forever, and fragmentation could exceed `memory_limit` |
| Purge on a separate thread, by resident size and once per minute | Chosen |
| Check and copy each merged batch on a compute thread | Not built. By the profile, each takes about 25 µs per 256 KiB, and so do the two wake-ups of a hand-off ([write-path.md](write-path.md)) |
| Steps that the event loop starts while no message is ready | Chosen. A step ends where a task already waited, so it adds almost no interleaving, and one queue covers every kind of work |
| Size bulk I/O by its latency above the minimum | Rejected on paper: one cache hit, or a disk with jitter, shrinks it to nothing |
| Size it by the difference in latency between a full and a half window | Chosen. Noise and the fixed latency cancel |
| Start no bulk I/O while a guest's is in flight | Rejected on paper: it delays the next request, not the current one, and arrivals have no memory |
| Extend data files by a hole ahead of the writes | Chosen |
