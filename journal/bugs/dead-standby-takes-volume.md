# A dead standby took the volume from its source

**Found by** a model tester, as a regression of completing a handoff at the source's detach.

**Symptom.** The destination's gateway and QEMU were killed during a handoff, and the gateway restarted. When the source's guest later restarted, it was refused.

**Cause.** A restarted gateway released the attachments of exited writers, but not its standbys.

**Fix.** It releases standbys by the same rules. While the destination's gateway is down, its guest may still run, so the operator must cancel the handoff.

**Cost.** None is known; nothing was measured.

**Test.** `release_standby_of_restarted_gateway`.
