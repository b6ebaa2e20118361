# `volume attach` kept the token of a pending handoff

**Found by** two model testers, without a fault. After `volume attach --token-only` on the source, the destination's earlier token overwrote the new guest and fenced it.
Without `--token-only`, the command gave the volume to the destination.

**Cause.** An unforced attach on the holding gateway replaced `writer`, and ignored `standby_writer`.

**Fix.** The leader refuses an unforced attach, and `keeps_token` if it would issue a token, while a handoff is pending (`validate_writers`). That needs no cluster version, because
`previous_token` excludes a handoff between the check and the commit. **Rejected.** Cancelling the handoff would fence a running guest without `--force`.

**Cost.** An orchestrator must cancel an abandoned handoff, or force the attach.

**Tests.** `refuse_commands_that_ignore_destination_before_finalization` and `match_model_of_writers_in_random_sequences`.
