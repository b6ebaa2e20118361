# `volume verify` succeeded during an undecided dispute

**Found by** a model tester, as a lead that controller tests confirmed. The command reported identical replicas during a [dispute](disputed-block-was-served.md), and
`volume clone` timed out without naming it.

**Cause.** A verification compares only the members, and the other side was a former member. Only the servers refused to start the clone.

**Fix.** The leader reports the regions that a former member disputes as differences. It refuses a clone of a volume with an undecided dispute.

**Cost.** Such a clone is refused even if a sibling has intact replicas of its image.

**Tests.** The controller's `fail_verification_of_equal_members_that_former_member_disputes` and `name_undecided_dispute_in_refusal_of_clone`.
