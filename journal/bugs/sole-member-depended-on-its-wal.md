# One damaged WAL batch cost a sole member its recent writes

**Found by** a model tester, as a volume that needed a forced recovery. A simulator scenario then showed that the recovery chose a stale replica.

**Cause.** A replay ends at the first damaged batch. For up to 30 s after the set had shrunk to one member, that member's WAL held the only copy of the last saved writes.

**Fix.** A primary starts a checkpoint as soon as it is the only voter. It can save no further write in that state, so its WAL then holds nothing that was
acknowledged. The scenario damages every page of the WAL, and the forced recovery keeps all data.

**Cost.** One checkpoint each time that a volume is left with one voter.

**What no fix can avoid.** If the damage precedes that checkpoint, or hits the index log, while the other holder's disk is lost, no intact copy of the affected writes exists.

**Remains.** The recovery still needs an operator, and its plan cannot state that nothing is lost. The stored state does not show whether the checkpoint preceded
the damage, and an automatic election would serve old data if it did not. The controllers would have to store the saved position with each shrinking set, and
tell WAL damage from the other reasons for which a member loses its vote, such as wrong content. The member would also reuse LSNs that its learners have applied,
so they would have to be deleted without a confirmation. That design was not implemented, because an error in it would turn a stall into silent loss.

In one run of the fault test, the primary was killed about 20 ms after it had become the only voter. An eviction that waits for the checkpoint might pass that test.
It was not implemented: the WAL would hold the only copy just as long, and damage to a later batch would still need an operator.

**Tests.** The scenario `keep_saved_writes_despite_wal_damage_on_the_sole_member`. The fault test `heal_after_wal_damage_on_the_sole_member` is an expected failure.
