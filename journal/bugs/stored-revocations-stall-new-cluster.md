# A gateway's stored revocations stalled its guests in a new cluster

**Found by** a model tester. It rotated the servers' credentials, emptied all data directories and reinstalled the initial credentials. The volume was
`healthy`, and its guest got no answer.

**Cause.** The gateway enforced the stored list of the previous cluster for its whole life, so it refused every server.

**Fix.** Once a gateway has the leader's whole list, it stops enforcing the stored entries of servers. It dials only servers that this leader names.
Entries of controllers and NBD clients stay: a revoked controller could otherwise pose as a new cluster, and a refused client gets an error.

**Cost.** If a controller recovery loses a server's revocation, a restarted gateway accepts that server, as the controllers do. A gateway that has kept running
since the previous cluster still needs a restart.

**Test.** `serve_guest_despite_server_revocations_from_previous_cluster`.
