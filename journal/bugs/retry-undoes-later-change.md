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

**Limit.** A retry after 8,192 other tokens executes again, as the API's manual says (`suppress_retry_within_8192_tokens` checks the bound). Clients choose arbitrary tokens,
so a bounded state cannot tell a forgotten one from a new one.
A revision in the token was considered and not built. The state would have to store the revision of the last forgotten token, which changes the format of every snapshot, and
the random tokens of existing clients would be misread. A separate parameter is refused by released controllers. No promise is broken: the first release promised no token for these
requests, and the manual has stated the bound since they have one. The command line starts its last round of attempts after 10 s.
