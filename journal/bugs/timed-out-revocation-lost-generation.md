# After a revocation that timed out, new credentials were revoked too

A model tester revoked a server while another one was down.

**Cause.** The command recorded the new generation only after a success, although the revocation was stored.

**First fix.** It recorded the generation before it sent the revocation, and printed the code after a failure too.

**Its regression.** Another model tester dropped that request. Later credentials had a generation that the controllers did not know, so a revocation without the serial log planned the same one, succeeded, and missed them.

**Fix.** The command records and prints the generation once the revocation is known to be stored: by the response, or by the list of revocations, which it polls while it waits for the nodes.
After any other failure it asks for a repetition. If that revocation was stored and is not repeated, new credentials are refused, which is the safe error.

**Second regression.** An admin that revoked its own name and lost the response could neither see nor repeat the revocation, so its new credentials were revoked too. The alert `CertificateRevoked` now counts as proof
that it is stored. After any other failure, that admin gets the generation's code for the case that its repetition is refused.

**Rejected.** Storing the planned generation at the dry run: it needs new state, and a dry run would use up a generation.

**Tests.** `issue_next_generation_after_revocation_that_timed_out`, `start_no_generation_after_revocation_that_was_not_stored`, `start_next_generation_after_own_revocation_whose_response_was_lost`.
