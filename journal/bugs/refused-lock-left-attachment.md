# A refused client with a lock token left an attachment recorded

**Found by** a model tester. `volume detach` needed `--force`, although the gateway had no client.

**Cause.** The client had joined the pending attach of one that had left. The gateway discarded that grant and asked again, and after the refusal nothing detached it.

**Fix.** The gateway detaches the discarded grant, unless it has inherited processes, which keep their right to write.

**Cost.** None. **Test.** `detach_grant_whose_next_client_is_refused`.
