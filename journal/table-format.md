# The table at the customer's real size

Two targets seemed to need a new format: 50,000 uniform 4 KiB writes per second to 4 TiB with at most 14 KiB of disk traffic each, and an uncached read of at most
16 KiB with any number of snapshots. Only the second did.

## Writes: the bytes of each candidate

4 TiB have 4.2 million regions. A write costs 8.1 KiB in the WAL and the data files, and a merge reads and writes 8 KiB each. So a page must be merged with at least three
deltas. The table is calculated; it includes the rewrites of the index.

| Candidate | KiB per write in 8 GiB | In 1 GiB | Verdict |
|---|---|---|---|
| Whole passes once the deltas reach their limit | 13 to 17 | 24, and up to 7 for evicted groups | As it was |
| A cycle that merges the region that has waited longest, and the directory first in memory | 12 | 23 | Chosen. No format changes |
| The same with 28 bytes per delta and no memory per region | 10 | 21 | 2 KiB less, for a new representation in every reader |
| A second level per region, in a page of 4 KiB | 10.5 | 17 | The smallest transfer is half a table page, so it gains at most a factor of two. A miss needs a third request |
| A second level per group: four deltas per region in the groups' frames, with only the directory resident | 10 | 14 | The best for writes. But each read miss also loads and decodes up to 37 KiB, so the read target fails |

The target for 1 GiB is a rate, 15,000 writes/s, and three compute threads merge that many pages. **The second level was therefore not built.** It remains the way to lower the 28 KiB
of that case. The default memory of a disk that holds such a volume is larger.

## Writes: what was measured

`store_scale /dev/shm large-replica 4096 MEMORY_MIB 16 40 [RATE]` divides the replica, the memory and the WAL by 16, and discards the block data. The figures are of the last 20 s of three
alternating runs on 32 idle cores, with the four cases at once. The files were in memory, so they show CPU limits and stalls, and not those of a disk.

| Memory, load | | Writes/s | Worst p99 of 5 s, ms | Longest wait, ms | Shard; other threads, µs per write | KiB per write |
|---|---|---|---|---|---|---|
| 8 GiB, 50,000/s | Before | 49,500 to 50,000 | 253 to 309 | 276 to 332 | 16; 22 | 12.8 to 13.0 |
| | After | 50,000 | 0.9 to 1.8 | 7 to 11 | 18; 27 | 13.2 to 13.4 |
| 8 GiB, depth 128 | Before | 52,000 to 58,000 | 3.9 to 4.5 | 430 to 444 | 14; 21 | 12.8 |
| | After | 99,000 to 108,000 | 2.1 | 11 to 12 | 10; 19 | 12.3 |
| 1 GiB, 15,000/s | Before | 15,000 | 42 to 48 | 58 to 72 | 59; 73 | 31.8 |
| | After | 15,000 | 3.0 to 4.3 | 8 to 9 | 51; 100 | 27.9 |
| 1 GiB, depth 128 | Before | 15,700 to 17,600 | 51 to 59 | 94 to 104 | 56; 63 | 31.7 |
| | After | 18,900 to 20,600 | 13 | 17 to 20 | 43; 92 | 27.6 |

The changes were measured together. Each has its own counter, or a test that fails without it:

| Change | Effect |
|---|---|
| The groups of an index are rewritten in the background | The longest waits. A rewrite was part of a checkpoint, so the WAL filled meanwhile. Scaling divides that stall too: 0.44 s here would be 7 s at the full size |
| The deltas leave the directory its memory | The index's traffic fell from 2.5 to 0.5 KiB per write in 8 GiB, and from 7.1 to 2.2 in 1 GiB. The lower limit raised the table's from 2.3 to 3.4 in 8 GiB |
| The cycle | It pays for most of that lower limit. The old passes had some of its effect whenever they were late |
| Compute threads decode pages and assemble writes | With the missing reloads, 13 µs less on the shard in 1 GiB |

Wrong guesses: that the traffic in 8 GiB needed a new format, when it already met the target; and that the waits came from merges. A cost of three instead of five deltas
per region is closer to the allocator's sizes, and gave 11.3 KiB. It was left at five, because no peak of the memory was measured with it.

A rewrite after damage or the closure of gaps runs in the background too. It must capture the groups after its request, so it follows one that is pending.
A rewrite still runs in its checkpoint for a replica without guests, and while a frame is unreadable and its regions are not yet repaired.

## Reads: the head first

| Option | Verdict |
|---|---|
| A separate extent for the snapshots' versions | Merges would not rewrite them. But the directory grows by 14 bytes per region, and lost pages, sweeps and frame recovery get a second case each |
| An index of the blocks at the start of the page | Two dependent reads, and a long read still needs all of it |
| The newest version of each block first | Needs no catalog, but after a rollback the newest belongs to another branch for good |
| The versions of the head first, with the ranges of newer stamps in the rest (chosen) | One request of 8 KiB. No directory entry changes, and a reader can check by itself whether that part suffices |

On real processes with 24 snapshots and a cache for a hundredth of the metadata, a 4 KiB read took 16.0 KiB from the disk instead of 49: the frame, the guess in the home, and the block.
With 12 snapshots it was 17.6, one second after a burst of writes; that count includes the server's background reads.

With 16 MiB, a tenth overwritten per snapshot and a cache for a tenth of the metadata, a read took 15.2 KiB with 249 snapshots, after a pause of 10 s. One second after the writes, it took 17.5 with 100.

A merge still rewrites the whole page, 156 KiB with 249 snapshots, and a clone reads the whole pages of its source. A large page of the old layout takes two requests instead of one until its next merge,
because the directory does not tell the layouts apart.

## Shared blocks

Blocks that a guest reads from a source with several clones enter the cache of table pages. A separate cache would have kept its share of the memory long after a mass start.
An entry names its stamp and checksum, so nothing has to invalidate it.

The new timing also let the simulator find an older gap. The proofs of clones share their reads of an image by its versions, so one counted a sibling's read although a compaction had since moved
the blocks, with a lost write. The shared reads now name the addresses too.
