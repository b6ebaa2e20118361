# Replicas that differ

## Problem

With CRC32C as the only block checksum, a lost write could leave a wrong block that passed it. The replicas then had to decide among themselves which one was
right. A majority is evidence only if its replicas are independent, and a rebuild makes one a copy of another. Each fix added a rule about who had
copied from whom: backups that answered a learner's digests, tags in the proof, sums of stamps in the digest, decided and undecided disputes, and their inheritance
by clones. Three known issues and four suspected bugs remained.

A 128-bit checksum makes a block that a disk got wrong identify itself. What remains are bugs and faulty memory, which can affect two replicas alike.

## Options

| Option | Result |
|---|---|
| Keep the vote for the remaining causes | Rejected. It keeps all bookkeeping for faults that are not independent |
| Prefer the replica with higher stamps | Rejected. A bug can add a version as well as drop one |
| Hold the region and keep every copy (chosen) | A single wrong replica now needs an operator, where a majority used to repair it |

## Decisions within the rule

**Only the primary and the learner take part in a proof.** If the backups still answered the barrier, no rebuild could finish during a known divergence without an
exception for it. The members compare themselves separately, and do so before a move deletes one of them. That costs a move one more barrier.

**A hold ends by itself only if all replicas that diverged are members and equal.** The earlier rule ignored replicas that the volume had lost, so losing the only right
copy made the volume serve the wrong one. For the same reason, a divergent replica refuses a session that would copy the region again. Releasing a region once all its
stamps exceed the LSN of the detection was considered, but not built: it needs a further kind of read, and cannot see a version that a snapshot lacks on the primary.

**The operator's choice replaces replicas, one at a time.** Taking the votes of two members at once can lose saved writes if the chosen one is a lagging backup, and stops the
guest for a whole rebuild. Rewriting the region through the log would be cheaper, but leaves the snapshots different. A former member cannot be chosen, because it lacks later writes.

**Reports are unions, and releases name an exact range.** The earlier list belonged to the primary and replaced the controller's. With a union, any replica can repeat what is
in its header, in any order. A stale report can only hold a region again.

**The stored membership includes the held regions.** At first only configs listed a reported hold, so a controller recovery after a restart of all members lost it. A recovery now takes the
union of the newest config and the newest header.

**Clones are held in the same commit.** The leader used to keep pending holds in memory. A related volume releases the range once at least two of its members agree.
It still serves a shared wrong block if it has lost both right copies before any comparison. Holding every clone for as long as its origin would let one clone's private
divergence fail a region of all its siblings.

**The periodic comparison is the barrier.** For an idle volume it reads no table page, unless the volume is small or a clone. [Earlier](paged-block-map.md), the barriers of a full
server took 6 to 7 s right after a million random writes, which is 0.2% of an hour. That is too much for the moment of a failover, so the first one waits 5 to 15 minutes.
Its effect on guest latency was not measured. A difference is located by reading all data, because a digest of the metadata of a range would be a new record type for a rare event.

## Suspected bugs that this closes

| Entry | Outcome |
|---|---|
| A primary of e34121e removed a dispute that it shared with a clone | Its node protocol is refused, and no message replaces the list. `hold_shared_region_of_nested_clones` covers the sharing |
| A clone's majority, or a copy after a catch-up, counted as independent | No majority decides: `hold_region_of_any_member_despite_majority`, `copy_nothing_over_former_member_that_differs` |
| A replaced member was never compared with a wrong primary and its copy | A block with only a valid CRC32C fails its checksum, so it is not copied |

## Evidence that disk faults cause no divergence

The simulator now loses and misdirects flushed writes to every kind of file, all its guest blocks have the same CRC32C, and any held region is a violation. With CRC32C as the block
checksum, 24 of 500 seeds failed, 12 of them with a wrong read. With the 128-bit checksum, the first 2,000 passed.

## Mistakes

- In the first draft, a resolution outlived the eviction of the chosen replica, and then neither ended nor asked for another choice.
- `wait_for_holder_among_four_members` drops appends by their kind. The new digest record has another kind, and its retransmission delivered the withheld write. The scenario now writes after that record.
