# `volume handoff --complete` succeeded although a third gateway had the volume

**Found by** two model testers, after a forced attach to that gateway.

**Cause.** The record had only the handoff's source, so any other holder counted as its destination.

**Fix.** From cluster version 7, a handoff records its destination, and a later `volume attach` or `volume detach` erases the record.

**Cost.** One gateway ID per volume. **Test.** `refuse_completion_if_third_gateway_holds_volume`.
