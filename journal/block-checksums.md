# Block checksums

## Problem

The manual said that CRC32C misses one corruption in 2^32. That holds only for random data. A CRC is linear, so all versions of a structure that
ends in its own CRC32C have the same CRC32C. The ext4 superblock is one. After a single lost write in place, the primary returned the old superblock
without an error, every time. The voting between replicas existed to limit the harm of such blocks, and each repair of it left a smaller hole.

The CRC also covered only the data. A corrupted offset went unnoticed, backups did not verify an `Append`, and the primary gave an expanded partial
write new checksums without checking its inputs again.

## The checksum

| Option | Verdict |
|---|---|
| A CRC with a seed per block or per write | No help. The seed cancels out of the difference of two versions |
| BLAKE3 | About 2 µs per block, 20 times a CRC32C, on four nodes per write. A crafted collision harms only its author, and still needs a disk fault |
| XXH3-128 alone | The cheapest. But a converted version could not be compared with an unconverted one, so it would have to keep its CRC as a fifth word |
| **CRC32C and 96 bits of XXH3-128** | Chosen. Any version can be reduced to its old form |

`twox-hash` selects AVX2 at run time, so the default build gets it. The golden values of the tests come from the reference implementation.

The location is XORed in, not used as the seed. A seeded XXH3 of a long input first derives a secret of 192 bytes, and the store can add the stamp without
touching the data. The location is a byte offset, because the 4 KiB pieces of an unaligned write have no block index.

Binding the location protects messages and memory, not the disk: the table already names the expected content of each address. The same holds for the
stamp. The gateway cannot know it, so it cannot detect a stale reply; the read probes exclude those.

Clones share files, so they share a lineage ID. For migrated volumes the ancestry may be gone, and all have ID 0. A request that reaches the wrong
volume is therefore missed within one family, and among migrated volumes.

A follower answers a corrupt record with a gap. If the primary's own copy is the corrupt one, it would resend it forever, so it verifies the first record
of each retransmission and gives up its vote.

## Frames had the same flaw

A WAL batch holds guest data under a CRC32C. If a power loss leaves the sectors of an older superblock at the same offset, the torn batch is valid. With
verifying backups that would be worse than before: they refuse the record. Frames of format 6 use XXH3. The references that detect stale frames grew from 32 to
64 bits, which costs 4 bytes of memory per region. The fuzzer had used the linearity to keep those references valid, and now switches their check off.

## The conversion

Replicas must compare equal at any stage, and old blocks must in the end be compared by their full checksums, because converting a wrong block makes it valid.
These options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| The primary logs the new checksums | A wrong primary overrules two intact backups. A catch-up carries no records, and clones share files at different LSNs |
| Digests always cover full checksums, computed from the data where they are missing | No state at all. But each barrier would read the whole volume within one view, in the days after an upgrade, when restarts are most common |
| A third form, "converted", that digests cover by its CRC forever | A wrong member that was absent during the comparison would pass every later barrier |
| **A phase in the volume state, changed through the log** | All replicas use one rule at each LSN. The second option remains as the fallback for a late replica, which converts during its read-back |

Only the store knows the old form. It computes the full checksum whenever it reads such a version, so messages have one form, and rebuilds, repairs and
compaction convert as a side effect.

Progress is counted per replica over its live versions, not per file. A damaged version in a deleted source, which a clone has repaired in its own files, would
otherwise block that clone forever. The price is that each new clone of a migrated volume reads its table pages once, and is compared once: its members
start from replicas in different phases, and must start in the same one.

## Cost

`cargo run --release -p tervol-protocol --example checksum_benchmark` alternates both functions nine times. The figures are nanoseconds per 4 KiB block, as
median and range, on a 32-core machine with AVX-512 that other builds kept busy.

| Data | CRC32C | Block checksum |
|---|---|---|
| One cached block | 114 (103 to 122) | 262 (234 to 281) |
| 1 MiB | 174 (164 to 190) | 332 (303 to 349) |
| 512 MiB | 226 (201 to 256) | 347 (328 to 372) |

A read computes it twice, as before, which adds 0.3 µs per block. A write computes it four times instead of twice, which adds 0.8 to 1.0 µs over all
nodes.

| | Before | After |
|---|---|---|
| Table page of a full region | 4 KiB (0.4% of the data) | 8 KiB (0.8%) |
| That page in the cache | 6 KiB | 10 KiB |
| Data that the default cache of 64 MiB covers | 10.4 GiB | 6.3 GiB |
| Delta in memory | 24 bytes | 40 bytes |
| Checksum in a message | about 5 bytes | 16 bytes |

The memory limits are in bytes, so they hold, and 40% fewer deltas fit before a merge. A delta has 5 bytes of padding, and a page has room for a digest of
its region.

## A test that passed by chance

`keep_the_memory_and_the_start_independent_of_the_regions_per_group` failed with 96 KiB read at the start, against its limit of 32 KiB. The first guess was
that the larger deltas caused it. A dump of the index showed one frame of 66 KB: the last rewrite now happened to capture 16 unapplied writes with their
data. The test now ends with a rewrite that has none, and keeps its limit.

## Cost in the main job

Commit dbb7904, which has these checksums among other changes, ran alternately with ca7fcc2 ([figures](../docs/performance.md#the-main-job)). The write p99 without a fault
did not change. During the rebuild its median rose from 6.4 to 7.2 ms, and each run was above every old one. No run isolates the checksums. They are the likeliest cause,
because they lengthen the bulk work that guests wait behind on a shard's thread.
