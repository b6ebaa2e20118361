# A proof from checksums, and a catch-up that costs what was missed

## Problem

Each rebuilt byte was read by its sender, by the primary and by the learner, and hashed twice with BLAKE3. A member that returned after 3 s read all its data:
2,472 MiB for 1.7 MiB missed. That is 2.4 hours for 10 TiB, during which a second fault stops the guest. Scattered data was read one region at a time.

The roofline of a proof is one read and one checksum of each received byte on the learner, about 0.09 CPU seconds per GB for the checksum, and 0.8% of the data in table pages on the primary.
That of a catch-up is the missed blocks, and the table page of each of their regions.

## The proof

A digest covers block index, stamp and 128-bit checksum. The learner verifies its data against those checksums, so a match shows as much as a hash of the data did.
A version with only a CRC32C gets its full checksum computed from its data, on whichever side has it. The primary's cache of what it had sent, up to 48 MiB per session, is gone.

What is given up: a rebuild no longer finds damage in the blocks that the primary does not send. The scrub does.

| Decision | Reason |
|---|---|
| A digest covers 1 changed region at first, and twice as many after each match, up to 256 | It had at most 4, so a thin volume logged one record per 16 KiB. A mismatch restarts at 1, because a digest names only its first damage |
| The read-back does not prevent writes in place | A view of 256 regions would displace the guest's writes into slots. A block that fails is read again from a new view, which shows whether it was overwritten |
| Steps of 16 regions, four in flight, and no copy of the data | The shard's thread decodes the pages of one step at once. It had 64 |

## The catch-up

Most of the tree existed: the highest stamps of groups and pages lead to what has changed, and the barrier compares the XOR of the groups' hashes
([how](paged-block-map.md#catch-up)). Only the [read of the old data](bugs/catch-up-promoted-damaged-replica.md) grew with the replica. With equal checksums, such a block is the
primary's or fails its read, exactly as on a member that never left. That is weaker than P3, so it is trusted only with `catch_up_skips_old_blocks` ([why](bugs/returning-replica-kept-old-damage.md)), which the figures below need.

- The controllers took votes only from members whose disk was old. An evicted replica could be restored unnoticed, which the full read had hidden. A learner's config now says
  whether its disk is current. The default is no, also after a controller recovery.
- A deleted or zeroed data file leaves all metadata intact. So the barrier also reads up to 16 blocks, and any damage restarts the session without trust.
- The trust is stored with the watermarks. Otherwise a second crash within the catch-up would cost the full read.
- Clones scanned their whole table at each barrier. They now use their stored hashes outside the groups that they inherit, and share a cache of the inherited regions' hashes.

| Option for the regions with deltas | Verdict |
|---|---|
| Update the hash with each write | Rejected on paper. A write does not know the version that it replaces, so each cold write would read 8 KiB |
| Hash all versions ever applied | Rejected on paper. A catch-up skips overwritten versions, so the replicas would never agree |
| Read their pages at the barrier (kept) | At most 550,000 regions have deltas, which is 0.04% of 10 TiB. Cold groups are merged |

## Results

`tervol-harness size-limits catch-up --missed-size 8MiB --absence-duration 0s`, in which the absence lasts until the eviction. Each figure is one run on a machine that other builds kept busy, and
the builds did not alternate, so the times are only indications. The reads include 64 MiB of WALs. Their limit is the WALs, four times the missed data and 0.5% of the stored data.

| Layout | Stored, MiB | de742801: read, MiB | Seconds | Now: read, MiB | Limit | Seconds |
|---|---|---|---|---|---|---|
| Dense | 200; 2,000 | 286; 2,114 | 1.2; 5.6 | 91; 79 | 97; 106 | 0.46; 0.63 |
| Scattered | 25; 250 | 105; 342 | 2.1; 4.0 | 81; 88 | 96; 97 | 0.78; 1.16 |
| Snapshots | 200; 2,000 | | | 72; 79 | 97; 106 | 0.71; 0.79 |
| Clones | 200; 2,000 | 473; 4,126 | 1.0; 7.0 | 73; 101 | 97; 106 | 1.22; 0.79 |

In the new runs both sizes miss equally many regions. The runs of de742801 spread the missed blocks over all regions, as `--spread` does.

**With `--spread`, the dense layout misses the limit:** 110 to 121 MiB instead of 106, and 2.2 times the duration at ten times the size. Each missed block then has a region of its own, whose page of 8 KiB is
read by the merge and again by the proof. The start also reads about 10 MiB of index logs. Not tried: a merge needs no page whose stamps are all at or below the watermark. Letting the proof use the
cached page was rejected, because it would not read back the rewritten one. The changes were not measured separately.

## One missed block per region

The tracepoint `iomap_dio_rw_begin` divided a run with `--spread` and 2,000 MiB, which read 114 MiB against a limit of 106:

| Reads | MiB |
|---|---|
| WALs | 64 |
| Six of 1 MiB during the start, probably redirected writes | 6 |
| Index logs | 2 |
| Table pages, one at a time, as the merge reads them | 16 |
| As many in ranges, as the proof reads them | 16 |
| The 8 MiB of received blocks, with the gaps of coalesced reads | 10 |

So the index logs were a wrong guess, and a tree of region digests would save nothing: every region differs. Eight other runs read 108 to 133 MiB. The miss remains, until the merge needs
no page. It uses that page to find the version that it supersedes.

Merging 16 regions of a chunk concurrently gained nothing, and was dropped: 1.20, 1.16 and 0.95 s against 1.27, 0.94 and 1.10 s, alternately on a busy machine.

## A deadlock

The first pipeline fed a buffered stream of steps into a buffered stream of read-backs. While the second was full, nothing polled the first, whose steps kept the permits that the read-backs waited for.
500 seeds passed, because their volumes are small; a rebuild of 2 GiB hung. Each step now contains its read-backs (`finish_concurrent_digests_of_many_regions`).

## Misses of the page cache

A miss decoded all 256 versions of a page, hashed it twice, copied it and evicted another. A full cache now admits a page at its second miss, and the first decodes only the requested blocks.
The second disk read remains: 16 bytes of checksum per block do not fit a hundredth of their memory.

`tervol-harness size-limits metadata-cache --volume-size 1GiB --duration 3s` gave, for de742801 in one noisy run, 69% of the cached read rate at 12.3 KiB per read, and 108% of the write rate.
The new code has not been measured, and neither has an aged volume (`--snapshot-count`).
