# The read path

## Problem
At 45a375e one volume read 1.15 GB/s from a 2.1 GB/s disk, did 72k random reads/s against the disk's 155k, and took
196 µs at depth 1. No thread was saturated in the first case, and more threads had gained nothing
([data-path.md](data-path.md)).

Unless a row says otherwise, figures are from 8-core virtual machines A, B and C that each held the whole cluster and fio.
The variants alternated, each behind a temporary switch, in runs of 1 or 2 s on 1 GiB. A cell is the median of 4 to 12
runs. Equal runs differ by up to 30%, the raw disk by 2x within minutes, and "without" differs between rows. So a
difference under 15% on one machine is weak evidence. The timelines came from `perf` tracepoints and temporary timestamps
in shared memory.

## Sequential reads

The data file was contiguous (27 to 35 extents per GiB). There were three causes, and each hid the next.

**1. One read filled the disk's queue.** `block_rq_issue` showed the same sector twice, 1.5 ms apart. The virtio queue has
256 descriptors, and a 1 MiB heap buffer took 254 and was split in two requests. Reads now go to huge pages
(`buffer_pool.rs`). That alone gained nothing: 1,796 against 1,791 MB/s on A.

**2. The disk and the network took turns.** With room for all eight reads, the device finished them all before its one
interrupt: submissions from 0 to 1.4 ms, and eight completions from 2.6 ms. It then idled while they were sent. The
scattered buffers had limited the depth by accident. `read_window.rs` now keeps 2 MiB of large reads on the device.

| Window, MB/s | A | B | C |
|---|---|---|---|
| None | 1,558 | 1,272 | 1,490 |
| 1 MiB | 2,025 | 1,606 | 1,947 |
| 2 MiB | 2,164 | 1,667 | 2,123 |
| 4 MiB | 2,045 | 1,441 | 1,958 |
| Raw disk at depth 8 | 2,137 | 1,745 | 1,823 |

A device whose fastest large read takes over 0.7 ms gets a larger window. No such device was measured.

**3. AES without AVX-512.** After those two changes a 32-core machine still read only 1,049, 1,248 and 1,362 MB/s, against
1,105, 1,135 and 1,224 before. The profile of such a machine showed an older EPYC, on which aws-lc uses AES-NI: 275 to 350 µs
per MiB instead of about 130. The sending and the receiving thread were both saturated. The second sending thread got only
13% of a core. It slept between frames, and the guess is that the scheduler kept it on its waker's core. It now polls, and
a second receiving thread decrypts (`receive_pipeline.rs`). `OPENSSL_ia32cap=':~0x600C0010000'` reproduces that processor:

| MB/s with AES-NI | A | B | C |
|---|---|---|---|
| Before | 1,255 | 1,108 | 840 |
| Both changes | 1,900 | 1,736 | 1,793 |
| Raw disk | 1,931 | 1,777 | 1,715 |

| Other attempts | Without | With | Kept |
|---|---|---|---|
| Checksums prefetch the next block, and an iteration takes 256 KiB of completions; A; B | 1,881; 925 | 2,037; 1,061 | Yes |
| One thread encrypts and sends in pieces of 128 or 256 KiB; A; B | 2,010; 1,131 | 1,870; 1,297 | No |
| Two threads encrypt pieces and take turns at the socket, instead of one encrypting and one sending, with AVX-512; A; B | 2,138; 1,883 | 2,071; 1,886 | Yes, because it divides the encryption. The older design was not timed with AES-NI |
| The gateway receives on its own thread; A | 1,827 | 1,647 | No |
| The primary leaves the checksums to the gateway; A; B | 2,163; 1,667 | 2,299; 1,824 | No: a repair would need a second kind of read |

Not built: several connections per pair, `vmsplice` to the NBD socket (a buffer could be reused while the client can
still read it), and read-ahead.

## Random reads

The device finishes up to 85 requests per interrupt. One such batch took 880 µs to return to the disk, through four
sleeping threads, and the disk idled meanwhile. The changes, in order:

| 1000/s | Without | With |
|---|---|---|
| One probe instead of two; A | 70, 83 | 82, 82 |
| With 16 reads in flight, all go to the kernel's submission thread. A small batch had cost the event loop 50 µs | 82, 82 | 95, 89 |
| Polling ignores the rate of read data; A; B; C | 79; 45; 66 | 91; 59; 74 |
| Batches of 16 instead of 32; A; B; C | 88; 55; 76 | 98; 59; 78 |
| `scripts/compare` on C, all of those and the huge pages; the disk did 129 | 75 | 97 |
| The same on a 32-core machine; the disk did 142, 153, 168, and Ceph 37, 51, 45 | 71, 72, 69 | 78, 91, 94 |

These lost:

| 1000/s | Without | With |
|---|---|---|
| 32 or 48 small reads on the device; A | 95 | 75, 90 |
| Polling transfer threads take batches from 16 KiB (in 8f3094a); A; B; C | 64; 89; 196 | 56; 79; 170 |
| The gateway reads new requests after each batch of replies (in 2f67f82); A; B; C | 64; 89; 196 | 58; 82; 191 |

A deep queue matters here, unlike for large reads, because each interrupt and each notification costs tens of µs. What
remains is the gateway's thread. On the 32-core machine it was saturated at 11 µs per read: 17% waking fio, 12% AES, and most of
the rest in the two sockets. The primary's thread was about 80% busy.

Not built: reads from backups, which would add nothing while the gateway or the one disk is the limit.

## Latency at depth 1

| Step, median on A before these changes | Ends at, µs |
|---|---|
| The gateway has parsed the request and sends it | 3 |
| The primary has received it | 13 |
| It submits the disk read | 18 |
| The disk read is complete; both probes ran meanwhile | 86 |
| The primary sends the data | 92 |
| The gateway has received it | 103 |
| It writes the NBD reply | 107 |
| fio has woken and sent the next request | 166 |

Tervol's own code takes 18 µs, TCP 21, the disk 68 and the client 59. fio on the raw disk takes 54 to 75 µs only because
it runs on the core of the disk's interrupt; pinned to another it takes 86 to 125. Pinning the primary to that core gained
nothing (196 against 205 on A, 196 against 182 on B).

**One probe** (`probes.rs`). Above 2,000 probes/s, only the backup that answered last gets one, and the other after
0.5 ms. A was faster with it (134, 168 against 197, 166), but `scripts/compare` on C showed nothing (187 against 175), so its
gain is CPU. The price: when that backup stalls, reads wait 0.5 to 2 ms once.

**The early wake-up** (`early_wakeup.rs`). Every structured NBD reply starts with the same byte. The gateway sends it
shortly before the median read would complete, so that the client's core wakes during the disk read. The lead is a multiple of
the time that this write takes, which is mostly the interrupt to the other core. That should make it harmless on bare
metal, which was not measured.

| Lead, p50 in µs | A | B | C |
|---|---|---|---|
| Off | 185 | 197 | 139 |
| 2.1 writes | 147 | 165 | 111 |
| 2.5 writes | 148 | 173 | 116 |
| 3.1 writes | 137 | 179 | 117 |
| Raw disk | 66 | 75 | About 50 |

A lead of 1.5 gained almost nothing, and neither did a fixed wake-up 30 µs after the request, presumably because the client
slept again. It costs the gateway and the client one more system call per read. QEMU read 30,000 verified blocks with it,
including flushes that overtook a read. Linux's own NBD client uses no structured replies and gains nothing.

## All changes together
`scripts/compare --systems tervol,disk --duration 6s`, medians and ranges of five alternating runs of cc38a81 and 84d62ad,
both built without LTO. By then C's host was much faster than before. `docs/performance.md` has the comparison with Ceph.

| Workload | Machine | Before | After | Raw disk |
|---|---|---|---|---|
| Depth 1, p50, µs | A | 230 (220-259) | 212 (173-241) | 72 |
| | B | 196 (151-202) | 169 (153-322) | 68 |
| | C | 86 (86-90) | 68 (64-71) | 38 |
| Random reads, 1000/s | A | 46 (42-55) | 61 (52-72) | 101 |
| | B | 65 (42-67) | 80 (59-91) | 108 |
| | C | 152 (152-169) | 194 (186-201) | 232 |
| Sequential reads, MB/s | A | 1,244 (1,032-1,510) | 1,534 (1,304-1,725) | 2,130 |
| | B | 1,507 (1,078-1,574) | 1,785 (1,438-2,060) | 2,369 |
| | C | 3,315 (3,070-3,546) | 4,261 (3,991-4,387) | 8,136 |

None reaches 85% of the disk. These runs are longer than those above, and their raw disk was faster.

## Other loads
Before and after 66236ca, medians of three or four runs of `scripts/compare`:

| Load | Before | After |
|---|---|---|
| 2 cores: depth 1, µs; random reads, 1000/s; sequential, MB/s | 367; 38; 940 | 371; 40; 1,175 |
| 1 core: the same | 261; 18; 428 | 206; 21; 418 |
| CPU per random write, µs | 131 | 119 |
| 70% reads on one volume; on 16 with skew, 1000/s | 44; 52 | 45; 48 |
| Sequential writes, MB/s | 467 | 454 |

CPU per random read fell from 62 to 43 µs on the 32-core machine, and CPU per sequential read rose from 2.9 to 3.4 ms.
