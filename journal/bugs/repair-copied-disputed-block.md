# A block repair copied a disputed block from the excluded replica

**Found by** a model tester, on real processes. During a [dispute](disputed-block-was-served.md), one bit flipped in the intact replica's copy of the block.
That replica repaired it from the wrong one. The two then agreed, the guest read the wrong block, and the next verification overwrote the last intact copy.

**Cause.** Disputes applied to guest and snapshot reads, but not to repair requests.

**Fix.** An excluded replica refuses the request, and the requester treats the reply of one as a refusal.

**Cost.** In an undecided region, a damaged block on which [the two sides do not agree](damage-kept-dispute-undecided.md) is not repaired until the dispute is decided or the guest overwrites the block. Otherwise the damaged replica's disk must be replaced too.

**Test.** The simulator's `repair_no_block_from_excluded_replica`.
