# A controller recovery waited forever for a revoked server

**Found by** a model tester. A revoked server still ran, so `--server-count` had to include it. The restored revocation then disconnected it before
its inventory, and all guests waited.

**Cause.** The required count did not follow the revocations, which come from the directory and from the first inventory.

**Fix.** The leader lowers the count by the counted servers that a restored revocation has disconnected, but not below the servers that have reported
or are connected.

**Rejected.** Deferring the revocations of servers until all have reported: the recovery would trust the inventory of leaked credentials.

**Cost.** After a change of the leader at that moment, the operator repeats `recovery start` with the lower count.

**Test.** `wait_for_no_server_whose_revocation_is_restored`.
