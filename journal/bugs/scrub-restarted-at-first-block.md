# The scrub started at the first block after each restart

**Found by** a model tester.

**Symptom.** On a server that restarts more often than one replica takes to scrub, damage near the end of that replica was never found.

**Cause.** The position is not stored. Each boot chose another first replica, but always its first region.

**Fix.** The boot ID also selects the first region, and the pass ends with the regions before it. Across restarts, coverage is thus random instead of sequential.

**Cost.** None is known; nothing was measured.

**Test.** `repairs::scrub_end_of_replica_despite_frequent_restarts` in the simulator.
