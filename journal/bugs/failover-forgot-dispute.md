# A failover forgot a dispute that had been reported

**Found by** a model that read the code. In the simulator, `volume verify` or a session reported a difference, the primary restarted, and the region was served again.

**Cause.** The report did not wait for `SetDisputes`, which any concurrent change of the config defeats.

**Fix.** A verification's outcome, the end of a session after a mismatch, and a handover wait until the config has the disputes. So does the loss of an outvoted member's vote,
unless a session shows that it has lost writes.

**Cost.** Those steps take one more commit of the controllers.

**Remains.** If the primary fails before that commit, the block is served until the next comparison. A verification is then reported as interrupted, and a session is repeated.
Storing disputes in the replicas' logs would narrow that window to one commit of the volume. It needs a new record type, which earlier builds cannot decode, and was not attempted.

**Tests.** The simulator's `store_dispute_before_verification_reports_it` and `store_dispute_before_session_reports_it`. `keep_unreported_dispute_across_restart_of_primary` is an expected failure.
