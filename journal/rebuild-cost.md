# What a rebuilt byte costs

## Problem

On fast links, the [admission rule](rebuild-admission.md#the-shards-thread) left the guests' p99 twice as high, and the learner's shard took over a millisecond per MiB. A scattered volume was rebuilt at a sixth of the sequential rate.

## Where the time went

`perf record` at 8 kHz during the rebuild of 1.5 GiB beside 30 writes/s, on a machine with a load average of 30. Each `epoll_wait` of the shard ends a *turn*.

| The learner's shard | µs per MiB |
|---|---|
| The merge rule and the deltas | 305 |
| Dirty blocks and their writeback | 195 |
| Preparing the proof's reads | 93 |
| The merge's task, page faults and zeroed buffers | 155 |
| **Per block, in all** | **750** |
| Receipts and other messages | 330 |
| Waking compute threads and kernel workers | 200 |
| The event loop, 12.7 turns per MiB, and the rest | 510 |
| **Per event, in all** | **1,040** |

Of 19,500 turns, 506 had four samples or more, which is about 0.5 ms. The long turns had the same mix of merges, sends and submissions as all others.
The shard of a source spent only 7% on its base reads, and the rest on events. **Wrong guess: that the merge was most of the cost.** It was two fifths, so the events had to become fewer too.

## Dense regions

| Option | Verdict |
|---|---|
| Insert a run of deltas with one lookup | Rejected on paper. The deltas, their logged changes and their table merge remain, and so do the page faults of their memory |
| Run the merge rule on a compute thread | Rejected on paper. The log lane changes the deltas meanwhile, so the shard must compare each block again |
| One job that reads or writes and checks the data | Rejected on paper. A slow disk would occupy the few compute threads |
| **Write the data and the table page to reserved units, and install them below the deltas** (chosen) | Three logged changes per region instead of 257, and no dirty block, table merge or read-back of a merged page |

A read already takes the newest stamp of a page and its deltas, so a newer write wins without a comparison. No format changes. The installation tests these conditions, and otherwise the merge rule gets the versions:

| Condition | Without it | Test |
|---|---|---|
| The region has no page | A write that a table merge has moved there is lost | Mutation `InstallBasePageOverPage` |
| No table merge of it is running | That merge replaces the page | Mutation `InstallBasePageDuringMerge` |
| All deltas are newer | A damaged copy with the same stamp hides the new one | `replace_a_damaged_delta_with_the_same_stamp` |
| No reset and no digest have started | The proof misses the page | `install_no_base_page_after_a_reset_or_a_digest_and_free_its_space` |
| No tombstone, no home, at most 64 deltas, and a live layer | Dead space | |
| The replica is no clone and has none | The page would need their restoration marks and versions | |

The learner must get a region whole, so a batch now ends with its read instead of at 256 KiB. That also saves three of four jobs and replies.
A first form let the learner end a slow batch after a fifth of its own timeout. Nodes may have different timeouts, so the sender now decides.
The mutations' first scenarios caught nothing: the learner applied the overtaking write only with the next commit, after the stalled write had ended.

A bulk request may also take half of the disk's window instead of 256 KiB, and a compute thread selects what the proof reads.

## Scattered regions

Each region took a job, two serial reads, a chunk and a receipt, and the learner expanded its 255 unwritten blocks. At cluster version 8, up to 64 regions now share a read and a chunk. Up to eight short reads share a permit and a step.

The lane predicts sparse regions from its last reads, and the store ends a read before a dense or damaged one. With a read that doubled at once, the primary took 120 of a test's 128 regions before the backup had answered.
The read now grows by one region per 16, from the 64th on. The figures below are of a build that started at the 16th.

## Results

One run per cell on 32 idle cores, without LTO, against 2c179727. The three layouts ran at once, beside 30 writes/s. The sequential volume has only the changes for dense regions, and the scattered one only the others.
The randomly filled volume has both. CPU times are µs per MiB, and the primary sends about half of the data.

| Layout | | MB/s | Learner: shard; process | Primary: shard; process | Page faults of the learner's shard per MiB |
|---|---|---|---|---|---|
| Sequential, 2 GiB | Before | 521 | 1,527; 3,438 | 653; 1,348 | 11 |
| | After | 546 | **921; 2,700** | 517; 1,157 | 1 |
| Randomly filled, 243 MiB | Before | 176 | 1,973; 4,239 | 3,022; 5,021 | 6 |
| | After | **351** | 1,286; 3,580 | 1,139; 4,033 | 13 |
| 255 MiB in blocks all over 64 GiB | Before | 88 | 8,475; 15,490 | 11,360; 17,843 | 15 |
| | After, with `perf` attached | **223** | 4,404; 9,216 | 3,044; 9,020 | 16 |

So the random layout reaches 64% of the sequential rate, and **the scattered one 41%, against a target of 50%.** Both still read each block with a request of its own.
Of the primary's 9 ms, 3.2 are the polling kernel thread that submits those.

The rig's phases had 3 or 4 s, so only `single-large` was valid. Milliseconds are the p99 of all writes.

| Case | | Without a fault; rebuild, ms | Worst p99 ratio | MB/s per target | CPU seconds per GB |
|---|---|---|---|---|---|
| `storm-fast` | Before | 2.2; 4.71 | 2.29 | 159 | 7.13 |
| | After | 2.1; 3.82 | **1.83** | **247** | 5.44 |
| `storm-cpu`, 48 MiB volumes | Before | 1.3, and one disturbed phase; 4.23 | | 72 | 6.38 |
| | After | 1.5; 3.90 | **2.81** | 109 | 5.25 |
| `single-large` | After | 1.1; 2.26 | **2.00** | 970 | 5.31 |

The first run of `storm-fast` took twice as long in all, and its rate is below the 290 MB/s of [earlier runs](../docs/performance.md#on-one-machine), so its gain may be overstated.
`single-large` had 4.3 ms with two replicas and no rebuild, which was not traced. **Every p99 target is still missed.** The saved time became a higher rate, because nothing in this build lowers the rate for a busy shard.

## What remains

- The learner's shard still takes 0.9 ms per MiB, nearly all for events: a receipt per chunk, and a wake-up and two iterations per disk request.
- The learner copies each byte twice after its decryption, and a source joins its reads with a copy.
- Clones, catch-ups and regions with a trim or a home take the merge rule, as before.
- A proof whose guests wait does lag behind the copy, because digests are log records. The learner [reads ahead](second-faults.md#the-last-backup-stays-until-the-learner-has-read-everything) meanwhile, which `status` does not count. This is by reading; no run isolated it.
