# A recovery command reported a refusal after it had taken effect

**Found by** a model tester, who dropped one response. `volume recover --confirm` then called its plan outdated, although the other replicas were
already dropped. `recovery accept` and `recovery discard` failed likewise.

**Cause.** The retry was validated against the state that the first attempt had produced.

**Fix.** The confirmation carries an `idempotency_token`, which is checked before the plan. A token derived from the plan's ID was rejected: an old
command line would then report success for a later outage. The other two commands check whether the state shows their result.

**Cost.** One more read request for a confirmation.

**Test.** `confirm_retried_recovery_at_next_leader`.

**`recovery start`** had the same bug: once the servers had reported, the retry was refused as a second recovery. The client now takes that refusal for success if the collection has ended
since its first attempt (`confirm_recovery_start_whose_response_is_lost`).
