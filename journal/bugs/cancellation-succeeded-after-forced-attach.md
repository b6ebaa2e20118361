# A handoff's cancellation succeeded although the source was fenced

**Found by** a model tester, on real processes.

**Symptom.** After `volume handoff` and a forced `volume attach` for the destination, `volume handoff --cancel` reported success, which tells the operator that the source may resume.

**Cause.** The handoff stays pending beside any reservation until the destination connects, and the cancellation checked only that.

**Fix.** The leader refuses the cancellation if the volume is reserved for the destination. The state machine does not check it, because released logs may hold such a command.
The fix has no cost.

**Test.** `refuse_cancellation_after_forced_reservation_for_destination`.
