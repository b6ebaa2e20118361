# A cancelled handoff did not fence a destination that had not connected

**Found by** a model tester. After `volume handoff --cancel`, a late destination with `force_attach` took the volume, and the resumed source got `EIO`.

**Cause.** Only gateways that lost an attachment were fenced.

**Fix.** The cancellation always fences the destination. It is a new kind of update, so that stored log entries keep their meaning.

**Cost.** That gateway needs `volume handoff` or `volume attach` before it can use the volume, as it did if it had connected.

**Tests.** `refuse_late_destination_of_cancelled_handoff` and `fence_destination_of_cancelled_handoff`.
