# The simulator accepted several kinds of failure

**Found by** a model tester, by reading the checker. This page records what was removed, and why the rest stays. The stricter checker passed 3,000 new seeds.

## An unreadable snapshot, or a forced recovery, after the set has shrunk to one damaged member

An unreadable snapshot is now always a violation, as an unreadable volume is. Its cause went with the [repair from learners](damaged-member-evicted-intact-replicas.md).

The forced recovery stays, and one of the 3,000 seeds needed it. No general fix exists. Let C be evicted, and a write be saved on A and B. If B's disk is then
lost and A's WAL is damaged at that write, no copy remains, and any automatic recovery serves old data.

In `heal_after_wal_damage_on_the_sole_member`, C happens to hold every saved write. The nodes cannot tell that from the case above, because A's replay ends at the
damaged batch, and nothing else records A's last saved write. The test stays an expected failure, but
[a checkpoint](sole-member-depended-on-its-wal.md) now keeps that recovery from losing writes.

The checker also accepted whatever that recovery discarded, which hid [an avoidable loss](recovery-discarded-former-member.md). If a former member remains, the
recovery must now keep every saved write and snapshot.

## A forced recovery of a sole member during a checksum conversion

Such a member [promotes only a former member that has all its old blocks](stale-block-read-during-conversion.md). The checker lets the operator force a recovery if, for each former member, a fault has
destroyed, replaced or corrupted its server's disk, or that disk lacks a version of the reference model from before the conversion. The plan must lose no write. The first clause covers any such fault on that server,
even one that missed the replica. An earlier version took the primary's own list of refused members instead; a model's review found that it would have excused a wrong refusal.
The stricter check then failed migrated seeds 3 and 36 of the first 100. It now also accepts a known issue: for a primary that was elected in the phase `Comparing`, any version that the former member lacks counts.

## Damage at a promotion

The checker accepted any detected difference on a recently corrupted server, which could hide [store bugs](promotion-with-unreadable-blocks.md).
It now lists the unreadable blocks, asks the store what each depends on, and requires a fault there:

| Unreadable | Accepted fault |
|---|---|
| A block's data or table page | Damage to that page since the learner logged the first digest record of its region |
| A block's index frame | A read error in that replica's index since then, or damage to it since the learner's start, because a proof reads no resident frame |
| The whole replica | Damage to the shard's WAL, manifest, index or data files since the learner's start. Only the next start reads those logs |

The first digest counts, not the last, because a resumed session reads only a region's new versions.

**Failed attempt.** Every session read all data again, the learner read back its index and manifest before its promotion, and the checker excused no flipped
bit. Still 13 of 1,500 seeds failed, each with a bit flipped during the promoting session. No proof can exclude damage that follows its read.

Neither change was kept. The first repeats the reads after every interruption. The second reports no progress, so a large index might exceed the session's
timeout; that was not measured. A checksum detects all excused damage, as on any member. Undetected differences are always violations,
and so are a wrong read and damage that is left at the end of a run.

## The removal of a lost server for which an election waits

This stays, because [no election rule can avoid it](election-wait-not-explained.md#why-two-of-three-members-still-do-not-resume-unaided). It now also covers
a server that [runs on another disk](election-ignored-an-absent-disk.md). It excuses only the wait: the winner must still have every saved write.

## Excuses that a model's review found, and that were removed

| The checker accepted | Now |
|---|---|
| Any write fault before a conversion as a CRC32C collision | Only the pages that a misdirected write has replaced |
| Any repair request during a conversion as a cross-check, which hid known damage | Only the requests of a replica without a pending repair |
| `NotAttached` for a read of a fenced client | Only for a client that has closed its connection |

`complete_no_session_with_damage_beyond_the_repair_queue` covers a learner's damage for which no repair has started.
