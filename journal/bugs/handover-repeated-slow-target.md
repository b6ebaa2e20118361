# A full primary kept handing over to its slow backup

**Found by** a model tester, on real processes.

**Symptom.** The guest waited for 27 s and then got ENOSPC, although both backups had space, and one was caught up.

**Cause.** A handover needs a target that holds the whole log within 1 s. The controller chose the same lagging backup at each attempt, until it had found that server slow.

**Fix.** Once an attempt has failed, which is after about 4 s, the controller prefers the other backup. Earlier repetitions keep the target, because the primary is still waiting for it.

**Cost.** None known.

**Test.** The scenario `choose_other_target_after_failed_handover`.
