# Server memory

At 780f07a the peak of `tervol-harness size-limits full-server` grew with the scattered writes: 236, 373, 501 and 595 MiB
for 0.16, 0.64, 1.02 and 1.28 million blocks. At 1.02 million it was 805 MiB with a WAL of 16 MiB, and 592 MiB with
`memory_limit = "512MiB"`. Restarts took 0.8 to 1.5 s. a58f3f5 fixed two causes. Those larger runs were not repeated.

The figures below are peaks in MiB of the largest server, from one run each on a 32-core machine with a load average of
20 to 60. Unless a row says otherwise, the WAL has 16 MiB and the limit is 1 GiB.

The wrong guess was the store's accounting of deltas. A restarted server holds the same deltas, and needed 69 MiB beside
peers with 337. The store alone, with a limit of 64 MiB and the system allocator, peaked at 63 MiB for 500,000 blocks in
50 replicas, and at 66 MiB in its restart.

## Compute threads

The checkpoints of 50 replicas flush at once, which grows tokio's blocking pool to about 120 threads. Computations, such
as the encoding of index frames, ran on any of them. mimalloc has a heap per thread, with pages of up to 4 MiB per size
class, so the likely mechanism is that each idle thread kept such pages resident. That also explains why a smaller WAL,
with more checkpoints, used more memory. The heaps were not inspected; the evidence is the effect of the change.

| Variant | 160,000 blocks | 320,000 blocks | The same, limit 256 MiB | The same, limit 1 GiB and WAL 256 MiB |
|---|---|---|---|---|
| Before | | 346 | 388 | 379 |
| Receive window only | 215 | | 372 | |
| mimalloc 2 instead of 3, without the window | 347 | | | |
| `MIMALLOC_PURGE_DELAY=10` | 135 | | | |
| `MIMALLOC_PURGE_DELAY=0` | | 157 | | |
| Four compute threads (chosen) | 128 | | 156 | 264 |

A short purge delay also works, but makes every reuse of a buffer fault its pages in again. The scheduler already allowed
only four computations at once, so their own threads remove no parallelism. The effect on throughput was not measured on an
idle machine: the writes took 13.2 and 15.4 s after the change, and 15.1 and 12.4 s before it.

## Receive window

heaptrack slowed one server down by accident, and showed more than 480 MiB of its 579 MB in received records. The other
two servers commit without it, and each primary may have 16 MiB in flight to it: 528 MiB for 33 backups, whatever its limit.

| Option | Verdict |
|---|---|
| Drop appends above the budget | Rejected on paper: each drop causes a gap and a retransmission |
| A flag that says that the WAL is backlogged | Rejected on paper: when it clears, all primaries send their whole window at once |
| The budget divided by all replicas | Rejected on paper: idle replicas would slow a busy one |
| The budget divided by the followers that wait for the disk (chosen) | Up to ten busy backups keep the whole 16 MiB at the default limit |

With 320,000 blocks and one server stopped and resumed every 10 ms:

| Before | Receive window only | Both changes | Both, limit 256 MiB |
|---|---|---|---|
| 788 | 608 | 454 | 238 |

The bound is not strict. A primary learns a smaller window with the next acknowledgment, at the latest that of a
heartbeat, and may always have one append in flight.

## What still grew

The directory, the allocation bitmaps and the deltas. `paged-block-map.md` records how they were bounded.
