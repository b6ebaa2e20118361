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

**Why a refusal is the only safe answer with today's state.** Take two histories of a volume with the members A and B, and the evicted replica C. In the first, the damaged batch of A's WAL holds a write that A and B have
acknowledged, and B then loses its disk. In the second, that batch holds a record that was never acknowledged, or that C has too. In both, A's replay ends at the same position, C's disk is the same, B is empty, and the controllers have
the same configs. A rule that elects A or C in the second history therefore does so in the first, where the guest then reads older data without an error. A damaged index frame is the same case. Only a position that is stored elsewhere before the
damage can tell the histories apart, and it helps only in the second. In the fault test the damaged write is one that all three replicas have, but nothing that survives proves that it was the last.

**Tests.** The scenario `keep_saved_writes_despite_wal_damage_on_the_sole_member`. The fault test `heal_after_wal_damage_on_the_sole_member` is an expected failure.
