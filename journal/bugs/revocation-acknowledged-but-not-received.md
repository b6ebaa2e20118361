# A node acknowledged a revocation that it had not received

**Found by** a model tester, on real processes. It restored the controllers from a copy that lacked one revocation, and paused a gateway during the next one.
`credentials revoke` succeeded, and the revoked NBD client still wrote.

**Cause.** The restored controllers reused a version. On reconnection the gateway had that version, so it requested no entry and acknowledged it.

**Fix.** The leader sends the whole list on every new connection, before it requests the acknowledgment.

**Cost.** One copy of the list per connection to the leader, instead of one per start of a node.

**Test.** `enforce_acknowledged_revocation_after_connecting_with_equal_version`.
