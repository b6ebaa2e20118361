# Removing the transfer threads and the own TLS record layer

## Problem
The transport had two mechanisms for large transfers: threads that encrypted and sent or received in a pipeline, and its own TLS 1.3
record layer. They had [only been timed together](data-path.md#the-second-round). Shards now spread a node over its cores, and own
cryptographic code was to stay only for a gain of over 15%.

Unless stated otherwise, the figures are three alternating runs on an idle 32-core AMD EPYC virtual machine. Commit 428da9d has the record layer without the threads,
and its parent has both.

## The record layer
`cargo run --release -p tervol-transport --example transport_benchmark` does nothing but transfer, on one thread per side. The alternative is the
unbuffered interface of rustls, which copies each byte twice more when it sends and once more when it receives.

| | Own layer | rustls |
|---|---|---|
| 4 KiB round trip, p50, µs | 137, 140, 128 | 144, 142, 125 |
| 4 KiB at depth 128, MB/s | 1,142, 1,068, 1,057 | 1,158, 918, 1,102 |
| 1 MiB at depth 8, MB/s | 1,680, 1,554, 1,503 | 1,578, 1,545, 1,617 |

The medians differ by 3% at most, so the layer was removed. The guess that its saved copies mattered was wrong.

## The threads
One volume on a tmpfs, with `tervol-harness size-limits rebuild-size --volume-size 1GiB`:

| | With the threads | Without |
|---|---|---|
| Rebuild, s | 2.87, 3.07, 3.07 | 3.06, 2.87, 3.07 |

Sequential I/O of one volume was timed only on eight cores that other work saturated, with `send_threads` at 4 and at 0
(`tervol-harness compare --duration 5s --size 256MiB`, on a tmpfs):

| | With the threads | Without |
|---|---|---|
| 1 MiB reads, MB/s | 556, 541, 541 | 559, 615, 551 |
| Their CPU time, µs | 3,108, 3,345, 3,275 | 2,175, 2,205, 2,406 |
| 1 MiB writes, MB/s | 291, 331, 337 | 291, 293, 315 |
| Their CPU time, µs | 9,105, 8,578, 9,226 | 7,599, 7,208, 6,563 |

That hides what the threads gain from idle cores. There, one volume's sequential reads probably lose a third or more
([data-path.md](data-path.md#the-second-round), [read-path.md](read-path.md)).
