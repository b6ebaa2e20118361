# A handoff's cancellation ignored the fence of the source

**Found by** a model tester, on real processes. `volume handoff --cancel` succeeded and the source's next write failed, after the removal of the source's grant,
or after a forced attach of the destination if the handoff was no longer pending.

**Cause.** The [previous fix](cancellation-succeeded-after-forced-attach.md) inferred the fence from a reservation for the destination, because the volume's
record did not identify the source.

**Fix.** In controller format 5, a handoff records its source. The leader refuses a cancellation if that gateway is fenced or another one holds the volume.
A refusal for any fence would need no record, but every completed migration leaves one.

**Cost.** One gateway ID per volume. A handoff from a Raft snapshot of format 4 has no recorded source, and gets only the previous check.

**Tests.** `refuse_cancellation_if_source_cannot_resume` and `accept_cancellations_despite_fenced_source_of_previous_handoff`.
