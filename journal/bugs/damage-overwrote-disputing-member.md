# Damage in a disputed region overwrote the former member that was right

**Found by** a model fixer, with a new scenario of the simulator. A wrong primary and its copy disputed a region with a former member. After a bit flip in that region,
the former member was promoted with their wrong block.

**Cause.** A learner whose damage is not repaired gets the whole region again in its next session, and that rule ignored disputes.

**Fix.** The leader commits such a session's end as a `DisputedMismatch` if a dispute needs the learner, so nothing is copied again.

**Cost.** That learner stays damaged until a repair succeeds or an operator ends the dispute.

**Test.** The simulator's `repair_no_block_from_copy_and_its_source`.
