# A controller recovery restored an ended token from a primary that had missed its end

**Found by** a model tester. The primary was cut off from the controllers while the guest disconnected and the operator replaced its token. Both
backups restarted before the recovery. The first token then wrote, and the current one was refused.

**Cause.** A running primary counted as a proof. But only the end of a held attachment waits for the primary, and the later revisions in the backups'
headers were ignored.

**Fix.** The holder's config must be at least as new as every header.

**Rejected.** Comparing the servers' positions: only witnesses store every revision. Waiting for the primary at each end of a token: the detach of an
idle volume would fail while it is unavailable.

**Second fix.** Without a current directory, the token still returned if every reporting replica had missed the release. The inventories then equal those of a running guest, so the recovery cannot tell.
But the end of a token need only wait until the primary has seen the *release*, which for an idle volume happened long ago. A released attachment with a token now counts as ended access, for which an
attach, a detach and a handoff already wait. A confirmation by the gateway was not built: it needs a new state for the time until it arrives.

**Cost.** If a guest with a token disconnects while its volume is unavailable, the next attach or detach times out, and stays stored.

**Tests.** `restore_no_token_from_primary_that_a_header_contradicts`, `acknowledge_no_end_of_token_before_the_primary_has_seen_the_release`.
An end whose command has timed out can still be lost: `restore_no_token_whose_end_no_replica_has_seen` stays an expected failure.
