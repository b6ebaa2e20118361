# Controllers accepted revoked credentials

Model testers found three cases on release 0.1.0.

- A revoked admin committed a grant while the controllers restarted. They knew only the revocations of their snapshots until Raft had applied the log,
  and checked a certificate only per connection. A controller now enforces the revocations in its whole log from its start, and checks the client
  again after it has confirmed its leadership. An entry that never commits is enforced by that controller until it restarts.
- A revoked controller kept receiving entries and counted in the quorum, because the leader's pooled connections had been verified only at their
  handshakes. Each response's certificate is now checked, and a refused one replaces the pool. That covers expiry and dropped authorities too.
- A serial is the issuer's time. After one rotation with a fast clock, `credentials revoke` missed the new credentials, and later ones were refused.
  The leader now records each name's highest used serial, and a revocation covers it. The authority records what it issues, so serials only increase.
  Refusing future serials was rejected, because a leader with a slow clock would refuse the whole cluster. Credentials from a fast clock that no
  leader has seen, such as those of an NBD client, still escape a revocation that precedes their date.

**Cost.** One more certificate check per API request and Raft response. It was not measured.

**Tests.** In `raft_cluster`: `refuse_revoked_admin_during_restart`, `exclude_revoked_follower_from_quorum`,
`revoke_used_credentials_from_a_fast_clock`.

## A process that has not reached the leader

**No fix keeps the other promises.** A process that has received nothing since a revocation is in the same state as in a run without it. To refuse the credentials in the first run, it must refuse them in both.

| Option | Verdict |
|---|---|
| A list that expires | Servers and gateways would refuse all peers while the controllers are down, and access would depend on clocks |
| A client asks a majority of the controllers first | Its configuration may have one address, and one who can redirect its traffic answers for all of them with a single revoked certificate, unless each address is bound to a name |
| The command waits for every process | It already waits for the nodes, and fails otherwise. Clients are issued offline, so no list of them exists |

A client now [asks all controllers](../ordering-of-credentials.md) without requiring their answers. `refuse_revoked_controller_in_client_that_has_not_reached_the_leader` tests that against a false leader.
For a process that reaches no other controller, only a rotation of the authority excludes the credentials.
