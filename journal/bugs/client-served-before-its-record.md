# A new leader served a client without recording it

**Found by** `revoke_used_credentials_from_a_fast_clock`, which failed once in a full run with `UnknownHolder`.

**Cause.** A client's name and serial were committed only if the controller led when the request arrived. A request that arrived just
before that waited for the leadership and was answered. Its credentials were then unknown after a restart, and escaped a revocation if
they had a future date.

**Fix.** The confirmation of leadership commits the record too, and fails if it cannot. **Cost.** None for a recorded client.

**Test.** The same test, unchanged. It failed in 33 of 200 runs before, and in none of 400 after.
