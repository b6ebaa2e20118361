# Block layout

The first layout (`storage-engine.md`) kept block `n` at byte `n * 4096` of a sparse file. It could hold one version of
a block, wrote every byte twice (263 MB/s of sequential writes, where a third of the disk was 660), and made each first
write a file system allocation (15k/s, 310 µs of CPU each). One redesign, fa4f9ca, addressed all three.
`docs/development/disk-format.md` describes the result.

Unless a section says otherwise, figures are from 8-core virtual machines that ran a whole cluster on one disk. Their
speed drifted by up to 2x while other machines loaded their hosts, so only neighbors in an alternating series compare.

## Options

| Layout | Snapshots | Large writes | Small overwrites | Verdict |
|---|---|---|---|---|
| One set of files per snapshot | Deleting one copies data; a read may consult 250 tables | Twice | First writes again after every snapshot | Rejected on paper |
| A map from region and layer to a chunk | A sparse chunk per region and snapshot | Once | The same | Rejected on paper |
| An address per version, always a new one | Free | Once | Scatter the volume | Built and measured; removed in 66da58e |
| An address per version, overwritten in place after a table read | Free | Once | One more read each on a cold cache | Rejected: the prototype reached 10k/s that way |
| An address per version, and a home chunk per region in memory (chosen) | Free | Once | In place, with no read | 20 bytes of memory per MiB of data |

The home is what lets a write skip the table: all versions in it belong to one layer, so one stamp decides whether any
block of the region may be overwritten. Snapshots are ranges of LSNs, not copies of a map. That made rollback and
deletion changes of the catalog alone, and left the rebuild's merge rule and watermarks as they were, per layer.

## WAL plus in place, against writing once

One 512 MiB volume, three rounds of the four variants, each running these fio workloads in turn. "Mixed" is 70% writes
of 4 KiB to 1 MiB with Zipf 0.9 at depth 32, aligned to 4 KiB. Rates are in MB/s.

| | All through the WAL | Whole regions redirected (chosen) | From 256 KiB | Small writes always packed |
|---|---|---|---|---|
| Sequential writes | 271, 213, 152 | 342, 303, 254 | 342, 336, 304 | 361, 307, 348 |
| Their p99, ms | 78, 103, 140 | 45, 51, 61 | 45, 44, 51 | 45, 51, 45 |
| Mixed | 249, 179, 113 | 174, 163, 137 | 150, 162, 150 | 161, 152, 175 |
| 4 KiB random writes | 81, 79, 63 | 70, 70, 59 | 65, 66, 65 | 59, 60, 75 |
| Space after them, MiB | 520, 518, 517 | 684, 659, 663 | 990, 1,056, 1,011 | 1,112, 1,129, 1,147 |
| Sequential reads after them | 1,052, 1,088, 992 | 1,108, 1,108, 896 | 677, 600, 389 | 225, 221, 259 |

The main job on five servers with unthrottled links, four volumes of 512 MiB, and 3,000 requests/s of 4 KiB (90%),
64 KiB (8%), 256 KiB and 1 MiB (1% each). Almost none of these writes is aligned to a region.

| | All through the WAL | Whole regions redirected | From 256 KiB | Small writes always packed |
|---|---|---|---|---|
| Write p99 without a fault, ms | 3.7, 5.4, 5.4 | 3.9, 5.2, 6.5 | 6.8, 11.7, 8.0 | 7.1, 7.1, 7.0 |
| Write p99 during the rebuild, ms | 4.7, 6.7, 6.2 | 5.6, 5.0, 9.3 | 10.8, 12.3, 10.6 | 11.3, 18.7, 8.4 |
| Rebuild rate, MB/s | 148, 125, 147 | 107, 168, 105 | 121, 62, 76 | 138, 118, 86 |

The last column redirects only whole regions, like the second. The first table suggests that redirecting slows later
random writes, but a series of those alone showed no such effect: 24.3k, 23.3k, 27.7k and 24.0k per second with it, and
19.3k, 23.4k, 23.4k and 23.7k without.

The wrong guess was that packing every write would make random writes faster. It does only while free slots are
contiguous. In the steady state they are as scattered as the blocks that freed them, so the disk sees random writes
anyway, and the table merges come on top. `redirect_threshold` remains a setting.

A write that covers no whole aligned region still goes through the WAL, so an unaligned sequential stream gains
nothing. Collecting its pieces in one chunk would need a chunk that is partly applied and partly reserved.
[write-path.md](write-path.md) built that later.

**The WAL entry waits for the data.** Writing both at once would save a round trip to the disk, but recovery would have
to tell a torn chunk from a damaged one, and a full disk could no longer fall back to the WAL. An unsafe trial of it
gave 489, 424, 432 and 405 MB/s against 400, 419, 442 and 413, on a disk that did 1,529, 1,434, 1,350 and 1,468. The
serial version thus reached 79 to 98% of a third of the disk, and the difference was not worth the risk.

## Hot blocks

A checkpoint used to write every dirty block, including those rewritten since it had begun. It now skips them (dbe680f):
recovery applies the later record anyway. The more the disk limits the load, the longer a checkpoint takes and the more
it skips. Zipf writes went from 32.7k and 17.5k per second to 37.5k and 23.5k; uniform ones did not change measurably
(25.4k and 21.0k, against 30.9k and 18.7k). Several checkpoints in flight per replica would stretch the window to the
whole WAL, for an estimated 24% instead of 30% of the writes reaching the data files. Not built.

## First writes

A first write takes the next slot, so its writeback is sequential. On an idle 32-core machine, random writes to an empty
500 GiB volume ran at 41.3k, 41.0k and 43.0k per second, with a p99 of 5.5 to 6.7 ms and 71 to 75 µs of CPU. The old
layout had reached 15k/s with a p99 of 52 ms in an earlier series; in this one it ran out of space in all three runs.
The price is that a volume filled at random stays scattered until it is rebuilt.

## Metadata

In-place writes never read the table, so they do not depend on the cache. On 6 GiB with `memory_limit = "256MiB"`, which
moves most versions from the deltas to the table during the fill:

| Cache | 32 MiB, most of the table | 1% of the table |
|---|---|---|
| Random writes per second | 18.6k, 18.5k, 19.9k | 19.1k, 19.9k, 19.2k |
| Random reads per second | 47.6k, 55.7k, 53.0k | 39.0k, 48.0k, 53.9k |

A first series on 2 GiB with the default limit showed no difference either, but proved nothing: all versions were still
deltas, so the cache was never used.

With the same limit, 18 s of first writes to a sparse 500 GiB volume exceed the deltas' budget, so table merges run
beside them. They reached 38.8k/s in both of two runs, with a p99 of 8 ms, and no server grew beyond 186 MiB under the load.

A read that misses the cache fetches the region's home beside its table page, and uses that data if the page agrees.

`cargo run --release -p tervol-storage --example store_scale -- DIRECTORY SCENARIO` times the store alone:

| Scenario | Result |
|---|---|
| `snapshots`: 1 GiB, random reads per second, none and 100 snapshots | 127k, 176k, 124k; and 146k, 125k, 123k |
| Random writes per second, none and 100 snapshots | 55k, 59k, 50k; and 122k, 89k, 92k, because they are packed |
| Create a snapshot; list 1% of changes; create and read 100 clones | 0.3 to 0.5 ms; 7 to 11 ms; 12 to 14 ms |
| `sparse`: write 200,000 blocks all over 16 TiB; restart | 1.9 s; 0.7 s |
| `replicas`: write 1,500,000 blocks all over 50 replicas of 200 GiB; restart | 16 s; 3.0 s |

The restart reads the WAL (0.5 s), the deltas, which the memory budget bounds, and the directory, which it does not: a
full server has ten million entries. That size was not measured. The directory could be paged too, but then a write on
a cold cache would need a read again.

## Defects found while building it

| Defect | Found by |
|---|---|
| The punch of a retired source's blocks preceded the durability of its retirement | Crash property, seed 76 |
| A new replica's checkpoint was durable before the retirement of the old one with its ID | Crash property, seeds 8 and 412 |
| A recovered clone lacked regions of its source's source, or of records that recovery applied later. A rebuild would have skipped them | Crash property, about 1 seed in 800 |
| Two deletions of one ID removed each other's files, which stopped the server. The old layout had the same race | Crash property, about 1 seed in 2,000 |
| One failed table read on a learner marked blocks as restored by some of their versions. The proof used the intact page, and reads the marks: wrong data | Simulator, 7 seeds in 48,000 |
| A rebuilt version inherited the claim to be newer than the table page: wrong data | Simulator, 1 seed in 65,000 |

The last two come from one shortcut, answering a read from the deltas without the page. After the first four fixes,
9,000 seeds of the crash, rebuild and corruption properties passed (`TERVOL_SEED_COUNT`, `TERVOL_FIRST_SEED`).

Seventeen of the new safety rules were removed one at a time. Twelve removals failed a test, and four more do with tests
that were added for them. The last, a commit marker before a clone's creation, is redundant with a step of recovery.
