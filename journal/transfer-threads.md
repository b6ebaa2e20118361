# Transfer threads

## Problem
One thread per volume did all of a node's work. In 1 MiB writes the primary's thread was 88% busy, and in 1 MiB reads the primary's and the gateway's were about 80%.
The same threads encrypted a rebuild's chunks while guests waited. Earlier pipelines had been [removed](transport-simplification.md) after a test without idle cores.

## Roofline
Shares of the busy thread's samples, from one profile on a loaded machine:

| | Kernel, mostly sockets | Cipher | Copies and zero-filling | Checksums |
|---|---|---|---|---|
| Primary, 1 MiB write | 48% | 10% | 14% | 3% |
| Primary, 1 MiB read | 46% | 8% | 10% | 12% |
| Gateway, 1 MiB read | 60% | 10% | 6% | 10% |

So removing every copy gains at most 1.2 times, and an own TLS record layer was not built again. A write has three connections on the primary, so a thread
for each allows 3 to 4 times the rate. A read has one, which takes about 60% of either node's time, so it allows 1.7 times.

## Design
A busy connection moves as a whole, with its socket, TLS session and send window, to a thread with its own reactor. The same code runs in both places, and one task
keeps the order. The shard shares only the send queue and a bounded queue of decoded messages with it. The connection returns once its rate is below three
quarters of what the shard had carried alone, so a move that clearly hurts undoes itself. Base lanes have threads of their own.

Frames from 350 KiB on are reassembled in one of 19 slots in huge pages. The sender states the padding that puts the payload on a page boundary, so that the store needs no copy.

## Measurements
`tervol-harness data-path --duration 1200ms --size 256MiB`, three rounds on an idle 32-core AMD EPYC virtual machine (family 25), without LTO. The variants were
temporary switches in one build, in which any connection above 64 MB/s moved and the store still copied. Requests per second:

| | ca7fcc2 | No threads | Threads | Threads, without the slots and the larger NBD socket buffer | Threads, and all threads poll |
|---|---|---|---|---|---|
| 1 MiB writes, disk | 273, 298, 318 | | 687, 684, 673 | | 667, 660, 661 |
| tmpfs | 268, 308, 300 | 428, 418, 414 | 875, 820, 888 | 739, 605, 692 | 733, 844, 762 |
| 1 MiB reads, disk | 1,076, 842, 1,195 | | 1,170, 1,140, 910 | | 1,161, 1,082, 1,287 |
| tmpfs | 842, 1,232, 990 | 1,287, 1,182, 1,231 | 1,212, 1,466, 1,408 | 994, 1,003, 1,145 | 1,481, 1,147, 1,449 |
| 4 KiB reads, 1000/s, disk | 80, 88, 69 | 75, 82, 74 | 64, 74, 62 | | 91, 77, 75 |
| tmpfs | 80, 75, 65 | 86, 77, 82 | 74, 72, 70 | | 96, 80, 101 |
| 4 KiB writes, 1000/s, disk | 38, 39, 37 | 35, 38, 32 | 32, 31, 33 | | 43, 44, 41 |
| tmpfs | 35, 32, 36 | 37, 37, 35 | 47, 48, 45 | | 61, 51, 60 |

"No threads" has the slots, the socket buffer, no zero-filling of sealed records, and sockets that leave BBR before they connect. The last two were not timed alone.
The threads raise the CPU time of a 1 MiB write by 28%, and of a read by 32%.

- **Reads gained 1.15 times, not 1.7.** The roofline ignored that the data must cross cores. In the gateway, the first pass over a block then takes twice as long, and so does
  the copy into a buffer that another core has last read. More needs parallel connections, each with its own checksums and NBD replies. That was not built.
- **Small messages lose 15% in reads.** A connection now moves only if its messages average 16 KiB, which batches of log records can.
- **Polling transfer threads** were dropped. The last column takes 180 µs of CPU time per small write, where ca7fcc2 takes 78. [Only shards poll](polling.md).

| Other attempts | Without | With |
|---|---|---|
| No kernel thread for deep reads, 1000/s on the disk | 64, 74, 62 | 45, 40, 48 |
| mimalloc's options for huge pages, CPU µs per write at 5,000/s on tmpfs. That they took effect was not checked | 471, 453, 468 | 453, 473, 448 |
