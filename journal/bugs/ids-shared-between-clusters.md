# A server of an earlier cluster wrote into new volumes

A model tester re-initialized the controllers of release 0.1.0, kept the credentials, and left one old server running. New volumes returned its guests'
data in place of their own acknowledged writes.

**Cause.** Replicas identify each other by ID and epoch, and both clusters counted their IDs from 1.

**Fix.** A new cluster starts its counter at a value below 2³⁵ that derives from its random ID. Two clusters that each allocate N IDs share any with a
probability of about N / 2³⁴. A cluster ID in the handshake would be exact, but an empty server learns its cluster after it may have connections.

**Cost.** The IDs of new clusters have up to 11 digits. Upgraded clusters keep theirs.

**Later.** The [cluster ID in the handshake](../control-formats.md#the-cluster-id) replaced the random start.

**Test.** `refuse_gateway_of_earlier_cluster` in the `deployment` tests, and `refuse_peer_of_another_cluster` in the transport's.
