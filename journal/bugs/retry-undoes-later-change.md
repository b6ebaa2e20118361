# A retried request undid a later change

**Found by** a model tester for `grant add`. A model fixer's tests then showed it for `grant remove`, server modes, the rebuild and space limits and the
retention period. A retried `volume delete` also deleted the volume again after its restoration. `set-primary` had no token either.

**Cause.** These requests had no idempotency token. Setting the same value again is harmless only if nothing has changed it since.

**Fix.** They accept `idempotency_token`, and the client sends one. The state keeps the last 8,192 tokens. `Command::ExecuteOnce` records a token in the same step
as the effect of its command, and skips a repetition. A request that finds nothing to change records its token before its response, so a delayed attempt has no
effect either. A handover is complete when its target wins the election, under whichever leader.

**Cost.** Controller directory 5. One commit for a request that changes nothing. Controllers of an earlier version refuse this client's grants, deletions
and `set-primary`.

**Tests.** In `raft_cluster`: `keep_grant_removed_after_retried_addition`, `keep_later_grant_after_retried_removal`, `keep_restored_volume_after_retried_deletion`
and `keep_later_cluster_settings_after_retries`. In `core`: `repeat_interrupted_handover_only_if_its_target_has_lost` and `record_token_with_the_effect_of_its_request`.

**Limit.** A retry after 8,192 other tokens executed again, until [expired tokens were refused](expired-token-ran-again.md).
A revision in the token was considered and not built: the random tokens of existing clients would be misread, and released controllers refuse a separate parameter.
