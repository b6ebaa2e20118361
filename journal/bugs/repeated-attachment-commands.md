# A retried forced detach fenced the next guest, and a retried cancellation reported a takeover

**Found by** three model testers.

**Symptom.** The response to `volume detach --force` was lost, and a replacement guest attached. The command line's retry fenced that guest.
After a lost response to `handoff --cancel`, the retry failed with "the destination may already have taken over", which tells the operator not to resume the source.

**Cause.** The client repeats each request after a transport error, and these requests had no token. The controllers did not record how a handoff had ended.

**Fix.** The requests to attach, to detach and to start or cancel a handoff carry an `idempotency_token`, and a volume remembers the tokens of its last 64 updates.
A cancellation also succeeds again without a token, until that destination attaches.

**Cost.** Up to 512 bytes per volume in the controllers' state.

**Tests.** `keep_new_holder_at_repeated_forced_detach` and `accept_repeated_cancellation_until_destination_attaches`.
