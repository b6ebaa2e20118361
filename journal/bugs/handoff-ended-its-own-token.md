# A handoff from a plain name ended the token that it had printed

**Found by** two model testers. The migrated guest lost its disk if it was reconnecting when the source exited, or if `--complete` preceded its first connection.

**Cause.** `resolve_handoff` took a destination without an attachment for none. `complete_handoff` dropped an unused token, so that it would not keep the volume on that gateway.

**Fix.** From cluster version 7, a destination with a used token takes over. An unused token outlasts the completion until the destination has a writer: its first use reserves the
volume, and a process with the plain name ends it. **Rejected.** Keeping it only at `--complete` leaves a race between the client's attach and the record of its token.

**Cost.** If no writer ever opens the destination, the volume needs `volume detach`.

**Tests.** `complete_handoff_to_reconnecting_destination` and `keep_unused_token_of_completed_handoff_until_destination_has_a_writer`.
