# `volume handoff --cancel` was refused for a healthy source

**Found by** a model tester, after a guest with a token had migrated away and back. The handoff stayed pending, and the error told the operator not to resume the source.

**Cause.** The [check of the source's fence](cancellation-ignores-fence-of-source.md) ignored that a required token passes it.

**Fix.** From cluster version 7, it does not apply to such a source. A repeated cancellation fails once `volume attach` or `volume detach` has ended that token.

**Cost.** None. **Test.** `cancel_handoff_from_fenced_gateway_with_token`.
