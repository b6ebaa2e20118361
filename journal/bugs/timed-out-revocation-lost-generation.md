# After a revocation that timed out, new credentials were revoked too

A model tester revoked a server while another one was down.

**Cause.** The command recorded the new generation only after a success, although the revocation was stored.

**Fix.** It records the generation before it sends the revocation, and prints the code after a failure too.

**Test.** `issue_next_generation_after_revocation_that_timed_out`.
