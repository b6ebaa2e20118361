# Reads that miss the metadata cache

## Problem
Every benchmark volume fitted the metadata cache, which covers 6.4 GiB by default. `data-path --conditions uncached` scales the cache and the deltas down
to 1% of a volume's metadata. On a loaded machine, the primary's thread then took 37 µs per read instead of 17, and decoding the table page was its largest item, 17%.
On tmpfs, each shard's submission thread also polled a whole core, only to wake one kernel worker per read.

## Roofline
A miss reads the block and its region's page of 8 KiB, so a disk that is bound by requests allows 50% of the cached rate: about 64k/s on the benchmark's disk
of 127k. Only a checksum beside each block would remove the second request, and that needs a new layout. The other limits on that disk, from `docs/performance.md`
before this work: three copies of 683 large writes per second are 99% of its rate, and three copies of 33k small ones exceed its 73k durable writes.
Removing the second flush of a large write was therefore not built.

## Changes
- A view of one resident region copies its entry inline, a read of one block skips the coalescing, and a miss reads its page directly.
- The varints of a page are decoded without serde and without a branch on their length. A property test compares that with postcard.
- A read's buffer is prefetched at its completion. The share of the CRC32C in the shard's samples fell from 4.2% (disk) to 0.8% (tmpfs), on a loaded machine.
- Without `RWF_NOWAIT`, as on tmpfs and FUSE, up to eight small reads are linked, so that one worker performs them, and no kernel thread polls. This does not affect ext4 or XFS.
- A miss of more than four blocks no longer guesses the home if the region has changed since a snapshot. This was not timed.

## Measurements
Three alternating runs of 1 s on 256 MiB, on an idle 32-core AMD EPYC virtual machine, without LTO. The new build is d6f5a654, and "without" is a temporary switch in it.
Rates are in 1000/s, and CPU times are those of all nodes in µs per request. The first change has no switch.

| | ca7fcc2 | New | Without |
|---|---|---|---|
| Reads, tmpfs; without chains | 76, 65, 77 | 74, 63, 65 | 83, 72, 69 |
| Their CPU time | 47, 52, 48 | 37, 44, 42 | 46, 54, 58 |
| Reads of 16 skewed volumes, tmpfs | 316, 272, 276 | 371, 317, 393 | |
| Their CPU time | 76, 86, 82 | 42, 46, 42 | |
| Uncached reads, tmpfs; with postcard's decoder | 47, 42, 45 | 64, 59, 33 | 42, 38, 58 |
| Uncached reads, disk | 55, 45, 37 | 38, 46, 62 | |
| Reads, disk; without the prefetch | 87, 61, 76 | 80, 67, 70 | 84, 71, 85 |
| 1 MiB reads, disk; without the read window | 1.08, 0.86, 1.06 | 1.42, 1.37, 1.14 | 1.38, 1.14, 1.08 |
| Writes, disk; without kernel workers for writeback | 40, 35, 35 | 42, 35, 39 | 39, 41, 39 |
| Writes, tmpfs | 34, 36, 32 | 54, 53, 47 | |

The three switches on the disk were set together.

- **Chains are a trade-off.** One volume reads 10% less for 22% less CPU time, and 16 volumes read 1.34 times ca7fcc2's rate for half. They stay.
- **The prefetch was a wrong guess.** It moved samples away from the checksum, but all three runs were faster without it, so it was removed.
- **The gains of the decoder and of the shorter path are not established.** Uncached reads have two modes, near 60k and near 38k, with either decoder. In the slow one the gateway is 82%
  busy instead of 57%, which suggests smaller batches. The limit of 16 completions per iteration, which is 8 uncached reads, is an untested suspect. It is 48 now.
- On so small a volume, a table merge has many deltas per page, and some aged blocks are still in memory. A volume of 640 GiB was not measured.

## Not built
| Option | Computed gain |
|---|---|
| Cache single blocks in an eighth of the cache | With Zipf 0.9 over 640 GiB, about 1.62 disk requests per read instead of 1.74 |
| Cache encoded pages | Twice the coverage, for a decoding at every hit |
| Remove the copies of the TLS layer from large reads | About 10%: both transfer threads and the gateway's shard were 84 to 94% busy, so twice the rate needs parallel connections |
