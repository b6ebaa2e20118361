# Paging the block map

Three requirements had one cause. The directory, the deltas and the slot bitmaps of every replica were in memory as a whole:

- They grew outside `memory_limit`: by calculation 195 MiB, and up to 312 MiB per bitmap, on a full server.
- A start read and rebuilt all of them: 3.0 s for 1.5 million blocks.
- Nothing summarized them, so a catch-up read the metadata of every region three times: 54 s for 1.28 million regions.

c271e5b replaced them. `docs/development/disk-format.md` describes the result, and `first-release-scale.md` has the final figures. The figures here are
from 4-core and 8-core virtual machines, one run each unless several are given.

## Options

| Option | Verdict |
|---|---|
| Count everything, and refuse writes past the limit | Rejected on paper: a legitimately full server needs up to 1.1 GiB, and the start still grows. Kept only for what cannot be evicted |
| Load each replica in the background after the start | Rejected on paper: it moves the wait to the first request |
| Page only the directory | Rejected on paper: the start would still replay up to 5.6 million deltas |
| Copy-on-write group pages in the table file, written when dirty | Rejected on paper: a dirty group cannot be evicted, so uniform writes cost a group write each |
| A group is a frame plus a list of changes, and its content is a cache (chosen) | Eviction needs no I/O, and a change needs no load |

The list of changes is what keeps `apply` synchronous. A write to a group that is not resident cannot know its home, so it takes a
slot, which is what a write under a reader already did. The alternative, to hold the WAL entry until the group is loaded, would make a
replay load a group per record: the whole map, for uniform writes. The load starts with the append instead, and races the WAL write.

A rewrite copies all groups, also the unchanged ones, because the index file is then one sequential write with no allocator. Frames are
packed: with a page each, a sparse 16 TiB volume would write 256 MiB per rewrite.

For slots only the free set is stored. The bitmap of used slots had no other purpose than to compute it at the start.

## What it costs

`store_scale full-server`, which discards block data, so these rates are those of the metadata alone:

| Replica size | Regions | Groups in memory | Random writes/s | Random reads/s | Start after a crash | Peak, MiB |
|---|---|---|---|---|---|---|
| 2 GiB | 102,400 | All | 83k | 430k | 0.71 s | 171 |
| 20 GiB | 1,024,000 | Nearly all | 82k | 143k | 0.45 s | 239 |
| 200 GiB | 10,240,000 | Under half | 23k, 20k | 18k, 17k | 0.47 s; 0.43 s with a WAL of 16 MiB | 355, 350 |

Uniform requests over a whole full server thus cost about 45 µs more each. The profile of a miss is flat; its largest part is allocating
and freeing the deltas of some 70 regions. Looking a region up in the encoded frame would avoid that. Not built: the
target's busy volumes are few, and a higher `memory_limit` removes the misses. The old store was not run at this size.

The wrong guess was that the start would shrink to the WAL's part. With a full tail of changes, the logs take about 0.35 s whatever
the WAL's size. The first version also bounded only the number of changes, so that replicas with a trickle of writes could each
collect 8 MiB of nearly empty pages; found by reading, and bounded in 5490125.

## Catch-up

Highest stamps per group and per page let the base lane and the prover skip regions. The barrier needs a hash of all live versions,
and a write cannot update one: it does not know the version that it replaces. So a group keeps the XOR of its pages' hashes, which a
merge updates, and the barrier corrects it for each region with deltas.

That made the barrier proportional to the deltas, which are bounded but stayed forever. Merging cold groups (24ba3b4) removed that term
for all but recent writes. Restart and catch-up of 50 replicas that each missed 100 blocks, on real processes:

| Regions | Right after the writes | After 120 s without requests |
|---|---|---|
| 64,000 | 1.25 s | |
| 640,000 | 4.2 s | 1.3 s |

On the full server, right after a million random writes, the barriers of all replicas take 6 to 7 s, against 21 to 23 s for a scan
whose table is in the page cache.

A stale stored hash would fail every later rebuild from that replica. A mismatch therefore only starts a second barrier that
scans, and the crash property compares the two digests, since the fallback would hide such a defect from the simulator.

What is given up: the proof of a catch-up no longer reads the unchanged table pages, so their damage is found by the scrub, as
that of unchanged data always was. The scenario `copy_clone_whose_local_origin_is_damaged` showed that. Replicas with up to 256 regions
are still scanned, because that costs nothing noticeable; the simulator turns it off for three seeds in four.

## A rebuild's memory

A rebuild of 10 GiB took about 80 MiB more than one of 1 GiB. By calculation that is its deltas, 6 KiB per MiB, which the source also
kept from the fill. They would have grown to their share of 128 MiB. Regions that are written whole are now merged 256 at a time, since
their page is full anyway. Peaks of the target and the source in MiB were then 112 and 135, 113 and 122 for 1 GiB; 119 and 132, 128
and 141 for 5 GiB.

## Many snapshots

500 MiB in 250 snapshots of a 2 MiB volume had taken 19 s on a busy machine; an idle one took 6.1, 6.3 and 5.9 s. Each read of the source
listed all 64,000 versions of its region, and each merge of the learner copied them. Without both it takes 5.3, 5.1 and 5.5 s, in alternation.
The same data without snapshots takes 1.9 s. The rest is probably 128,000 reads of 4 KiB for each of the copy and the proof,
because versions travel by block and lie on the disk by snapshot. Not changed.

## Defects

| Defect | Found by |
|---|---|
| The base lane took the regions of a group that was not resident for changed, and waited for their proof. The prover, with the group loaded, waited for the next changed region. The catch-up never ended | Simulator, seed 4016159; 4,000 other seeds had passed |
| Free slots at the end of a file were no longer punched at the start | A snapshot test |
| A complete merge closed the chunk of a sequential stream, whose rest then went through the WAL | The stream's test |
| A server with `memory_limit = "256MiB"` reached 279 MiB | `full-server`; low limits now reserve more |
| The witness batch waited for the pace of a checkpoint round, so damage to the last batch of an idle WAL passed for a torn write | Corruption property, 1 seed in 4,000; none in 6,000 after the fix |

## Memory outside the shares

At the limit of 256 MiB, with 640,000 blocks, smaller shares did not lower the peak: 279 MiB with shares of 240 MiB, 275 and 279 with about
150, and 281 and 211 with 88. `MIMALLOC_PURGE_DELAY=0` gave 205 in the middle case, so about 70 MiB are freed pages. The rest was not
attributed. A limit of 512 MiB peaked lower, at 225 MiB, and the default limit peaked at 515 MiB with a WAL of 16 MiB but at 308 with
256 MiB. Both suggest a backup that lags behind frequent checkpoints, whose receive window is not strict (`memory.md`). The page cache went
from an eighth to a sixteenth of the limit, so that the default leaves 128 MiB for all this.

Without the tmpfs, the last plain series of `rebuild-size` is the one above, at 5 GiB. The target of 10 GiB still needs 18 to 35 MiB more than
that of 1 GiB; by calculation 16 to 24 MiB of that are the changes that wait for an index rewrite, which are bounded.
