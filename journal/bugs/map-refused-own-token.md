# After `volume map` had timed out, every repetition was refused

**Found by** a model tester, whose boot script mapped a volume before its servers were back.

**Cause.** The request had issued a token, but the command recorded a token only from a response. The next one took it for another client's.

**Fix.** The command records its request and idempotency token before it sends them. If it finds an unknown token, it repeats that request with an `update_id` that no volume has. That changes nothing, and returns the token only if that request has issued it.

**Cost.** One more small file per mapped volume. It needs a leader of release 0.3.1.

**Test.** `map_volume_with_token_only_if_this_machine_had_it`.
