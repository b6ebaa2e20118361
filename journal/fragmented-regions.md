# Fragments: read them in disk order, or move them

Small writes under a snapshot take slots in the order of their arrival. With nightly snapshots and a tenth overwritten per night, the sources of a rebuild needed 33 reads per MiB:
about 26 runs of slots, and a home that punches had split. Once a region had 32 discontinuities it was rewritten whole, which was 89% of a volume for 9% of overwrites.

| Option | Verdict |
|---|---|
| Read the slots of many regions together, by address | Rejected on paper. A window finds neighbors only if it covers about an eighth of the volume, so it would pass a test of 128 MiB and gain nothing at 200 GiB |
| Send the whole volume in disk order | Rejected on paper: watermarks and proofs advance by region |
| Allocate slots per group of regions | Rejected on paper: the writeback of a thin volume would no longer be sequential |
| Move the blocks back into their home, and pack the remaining slots (chosen) | Works at any size, and helps guests and backups too |

A copy into the home destroys a dead version, so it has the preconditions of a punch, and those of a write in place. It is skipped for a replica with clones. The test with 9% of
overwrites now writes exactly those blocks, instead of 11 times as many.

Packing costs each replica about the reads of one rebuild, so from 6 to 32 runs it waits until the replica has had no record for 2 s. **A volume that is never idle keeps up to 32 runs per region.**
The first version counted a region's displaced blocks by their addresses. Once packed they were one run, too few to move back, and the whole region was rewritten after all.

On real processes, the reads of the sources fell from 33.3 to 11.5 per MiB, and their busy time from 15.9 to 7.4 s. A region with a snapshot's versions still took two reads of the base lane.
One that covers a quarter more gave 8.9 and 5.6 s. The target is 8, and three would be enough; the others are not explained. With the [later base reads](rebuild-cost.md), one run gave 7.8 and 4.5 s.

Three such deletions wrote 273 MB on three replicas, or 2.3 times the overwritten data, against 511 MB. **They took 14,400 write requests instead of 2,000,** and 6,200 reads instead of 22,500.

## Scattered volumes

A learner merged and wrote each region by itself. It now joins the small chunks of up to 64 regions, and skips the unwritten blocks of an empty region. For 256 MiB in blocks all over 64 GiB,
its writes fell from 46,900 to 7,800, and its CPU time from 7.9 to 4.8 s. The rate did not follow: 25 and 27 MB/s, against 101 and 81 for a sequential volume in the same runs. The sources still read each
block with a request of its own, eight regions at a time. [Later](rebuild-cost.md#scattered-regions), regions came to share their reads and chunks.

Joining chunks under the operator's rate limit made an interrupted session resend 6% of its blocks, so it does not apply there.

## The scrub

Shards had equal rates, so one with most of the data took over twice as long. They now share it by data. A request counts as at least 8 KiB, and so does a table page, which was free. A sparse region
needs one read of its page instead of four. With 16 KiB, sparse volumes would have been scrubbed more slowly than before.
