# A command that removes access succeeded while a former holder could still write

**Found by** a model tester, on real processes. With a gateway and two replicas cut off from the controllers, a forced detach timed out. The revocation, grant removal
or attach that followed succeeded at once, and the guest wrote afterwards. The cancellation of a handoff never waited.

**Cause.** Each handler guessed from the fences whether an enforcement was pending. A new token ends an attachment without a fence, an attach lifts one,
and the revocation of an NBD client looked only at current holders.

**Fix.** The leader compares the configs before and after every command, and records each attachment and snapshot reader that has ended, until its servers
have that config. Every request that removes access waits for the entries in its scope. A new leader assumes such an entry for every past holder and possible reader.

**Rejected.** A revision in the Raft state would protect no cluster before its finalization. The first tests cut off all three servers, so the wait for the witnesses hid the bug.

**Cost.** An attach or detach can time out while two replicas have not reached a new leader. A revocation or grant removal can do so for one replica of a volume that has had a snapshot.

**Tests.** `fail_attach_and_revocation_after_unenforced_detach`, `fail_revocation_at_next_leader_after_unenforced_detach`,
`fail_removal_of_access_after_unenforced_token_replacement` and `fail_handoff_cancellation_that_no_primary_enforces`.
