# Repairs flooded the intact replicas

**Found by** model testers, who zeroed a primary's data files behind links of 400 Mbit/s, and damaged 32 blocks on all replicas.

**Symptom.** At 5c46859, reads failed with EIO, intact servers exceeded `memory_limit`, and intact backups were evicted. With a backoff alone, all five volumes
of one run still failed over, and blocks without an intact copy still filled the logs.

**Cause.** Each of 32 repairs per volume asked every peer, again and again, for up to 1 MiB on the foreground lane. A further repair dropped the oldest, whose
reply was then useless. A read failed after 30 s even while repairs succeeded.

**Fix.** A shard has at most four unanswered requests per peer, which its volumes get in turn (`server/repair_budget.rs`). A repair asks one member first, replies
use the log lane, and a peer with damage says so. Overlapping damage starts no second repair and no second warning. A read's timeout restarts at each successful repair.
That run now has no failover, and the intact servers peak at 64 MiB instead of 171 MiB.

**Cost.** If the first peer has just died, a repair waits 0.4 s for the second.

**Regression.** A model tester showed that other repairs then postponed the EIO of a block without any intact copy forever. A repair that peers keep refusing
now extends no timeout (`fail_read_without_intact_copy_while_other_repairs_succeed`).

**Test.** `repairs::serve_reads_through_bounded_repairs_from_slow_peers` in the simulator. Without the fix, 1,060 replies queue instead of 8.
