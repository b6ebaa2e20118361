# A filling server moved a second replica without need

**Found by** one failure of `move_replica_off_a_filling_server_and_account_for_snapshots`, on a loaded machine. The second move started 0.33 s after the retirement that had ended the shortage.

**Cause,** by reading. The balancer counted a removed replica's space only while the server's report still listed it. The store drops it from that list at once, but counts its files as reclaimable only
from its next measurement. A heartbeat in between showed a filling server with nothing to free.

**Fix.** The balancer counts that space for 15 further reports before it moves another replica off a filling server.

**Rejected.** Marking the files as dead at the deletion would close only that window. The free space of a file system, and the reports of several shards, can lag too.

**Cost.** A server that is still filling after a move may start its next one 15 heartbeats later.

**Test.** `count_space_of_removed_replica_until_the_reports_have_settled` covers the ledger. The process test is unchanged, and its failure was not reproduced.
