# A controller recovery restored an ended token from a primary that had missed its end

**Found by** a model tester. The primary was cut off from the controllers while the guest disconnected and the operator replaced its token. Both
backups restarted before the recovery. The first token then wrote, and the current one was refused.

**Cause.** A running primary counted as a proof. But only the end of a held attachment waits for the primary, and the later revisions in the backups'
headers were ignored.

**Fix.** The holder's config must be at least as new as every header.

**Rejected.** Comparing the servers' positions: only witnesses store every revision. Waiting for the primary at each end of a token: the detach of an
idle volume would fail while it is unavailable. What is left to try is a confirmation by the gateway that it still has the attachment.

**Cost.** One case stays open: without a current directory, the token returns if every reporting replica has missed the release. No successor can have
written then, because the primary would have refused it. `restore_no_token_whose_end_no_replica_has_seen` is an expected failure.

**Test.** `restore_no_token_from_primary_that_a_header_contradicts`.
