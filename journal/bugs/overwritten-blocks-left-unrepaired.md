# A repair left overwritten blocks with lost stamps

**Found by** the simulator (seed 15001474), and traced by a model fixer. A replica repaired a lost table page, and later became the only member.
Every catch-up then ended with `SourceDamaged`, and a snapshot stayed unreadable.

**Cause.** A reply that predates a write of a block cannot restore that block's lost stamps. The repair ended anyway, without a read-back, so the versions that
snapshots need stayed lost until the next read of them. By then no peer was current.

**Fix.** Such a repair is read back too, and remaining damage starts another. That read-back does not count toward a disk failure.

**Wrong guess.** Recent changes to disputes were suspected, but the seed has no dispute.

**Cost.** One more read for each such repair.

**Test.** `repair_lost_stamps_of_blocks_overwritten_during_repair` runs the seed, so other changes can make it miss this case. Two scripted scenarios,
in which the scrub finds the damage, passed without the fix and were dropped.
