# A revocation succeeded although a node had not received it

**Found by** a model fixer, by reading. With one server cut off from the controllers, `credentials revoke --older-than` of a gateway succeeded if that gateway
had used its newer credentials. The revocation of an NBD client succeeded while its gateway was cut off. A model tester then dropped only the controllers'
packets to a server: a plain revocation succeeded, and the gateway still read a snapshot 5 s later.

**Cause.** The request waited only if all used credentials of a gateway were revoked. It then waited for a heartbeat with current configs, which says nothing
about the list of revocations.

**Fix.** After each change of the list and on each new connection, the leader asks the node for its version, with the existing messages. The request waits
until the gateway's servers have that version, or for an NBD client, every gateway that holds a volume or is a reader.
The first version of this fix let a node skip a pushed entry and acknowledge it, if the node had the same version from a previous cluster.

**Cost.** Three small messages per node for each revocation and each change of the leader. While one of those nodes is down, the command fails after 10 s.

**Second fix.** The revocation of a server or a controller did not wait. It now waits for all servers that are not removed, and all gateways with a grant that
have connected. That of a controller also asks the other controllers for their version. Revoked nodes are skipped. One dead node therefore fails each such command, until
it is removed, revoked or without grants (`refuse_revoked_server_on_partitioned_server`, `fail_revocation_of_controller_that_a_follower_has_not_received`).
A model tester showed that this omitted a gateway that holds a volume without a grant after a recovery (`fail_revocation_of_server_that_an_ungranted_holder_has_not_received`).
The partitioned node itself still accepts the credentials, because nothing can reach it.

**Tests.** `fail_revocation_of_older_credentials_that_a_replica_accepts` and `fail_revocation_of_nbd_client_that_its_gateway_has_not_received`;
`enforce_acknowledged_revocation_despite_equal_version_from_previous_cluster` in `network`.
