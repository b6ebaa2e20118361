# A leader that servers or a gateway could not reach kept leading

**Found by** model testers. With the servers cut off from the leader alone, failovers stalled. A gateway in that position attached no volume.

**Cause.** Raft observes only the links between controllers, and nodes talk only to the leader.

**Fix.** A node that has had no leader for 2 s says so on its idle connections to the other controllers. The leader polls them, and transfers the
leadership if more nodes gain a leader than lose one. Servers count before gateways. A comparison of connection counts alone was rejected: a follower
notices a dead node only after 30 s, so every server failure would have changed the leader.

**Cost.** Two requests per second to each follower. One node's broken link can cause a change of the leader, at most once a minute for each direction between
two controllers. If no controller reaches all nodes, some stay without a leader.

**Tests.** `replace_leader_that_no_server_reaches`, `attach_volume_while_gateway_is_partitioned_from_leader`,
`transfer_only_if_more_nodes_gain_a_leader_than_lose_one`.
