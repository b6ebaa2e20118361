# A gateway's stored revocations stalled its guests in a new cluster

**Found by** a model tester. It rotated the servers' credentials, emptied all data directories and reinstalled the initial credentials. The volume was
`healthy`, and its guest got no answer.

**Cause.** The gateway enforced the stored list of the previous cluster for its whole life, so it refused every server.

**Not fixed.** A first fix replaced the stored entries of servers with the leader's list. It was reverted, because it
[accepted revoked servers](gateway-discards-stored-revocations.md). A correct fix needs the cluster's ID in the message and in the stored list, and neither has it.

That ID was not added, because it is not enough. Before a recovery, empty controllers have a new ID too, while the gateway still serves the old cluster's volumes.
It would then accept that cluster's revoked servers. The message would also need a new node protocol, which rules out a rolling upgrade.

No rule at the gateway can work. It sees the same in both cases: a certificate of its authority that was revoked, and a leader that lacks the revocation. A revocation is
promised to be permanent, and a leaked key is as valid in the new cluster as in the old one.

**Cost.** A new cluster with the same authority needs new credentials.

**Test.** `serve_guest_despite_server_revocations_from_previous_cluster` is an expected failure.
