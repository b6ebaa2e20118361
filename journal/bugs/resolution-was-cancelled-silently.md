# A crash cancelled a confirmed `volume resolve`

**Found by** a model tester, in 2 of 2 runs.

**Symptom.** The chosen replica was a backup that no other equaled. It crashed just after the command had succeeded, and the two others evicted it. The choice was dropped, and reads kept failing.

**Cause.** The command returned at the commit of the choice. Until the chosen replica leads and has evicted a rejected one, the rejected members can serve on their own.

**Fix.** The command waits for that point, and fails if the choice is cancelled before it.

**Failed attempt.** That alone was not enough, as a second model tester showed: one rejected member could still evict the chosen one to unblock a rebuild. Forbidding only that eviction failed in the simulator, where it promoted a copy of itself first. It now changes no member.
Guest I/O waits in that state anyway.

**Cost.** If the chosen server is then lost for good, the volume waits until the operator chooses again.

**Remains.** An evicted replica lacks later writes, so its content can only be restored as the runbook describes for a former member.

**Tests.** `wait_for_chosen_member_that_crashes_during_first_rebuild`, `confirm_resolution_only_once_rejected_members_cannot_evict_the_chosen_one`.
