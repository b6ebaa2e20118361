# With `force_attach`, `nbdinfo` ended another gateway's token

**Found by** a model tester. The token's guest was fenced.

**Cause.** `validate_attach` accepted every forced request.

**Fix.** While the holder or a handoff's destination has a required token, the leader proposes the request without force. From cluster version 7, the command checks that too.

**Cost.** Only `volume attach --force` takes such a volume. **Test.** `refuse_commands_that_ignore_destination_before_finalization`.
