# A stalled computation caused no failover

**Found by** a model tester, by reading. The simulator had shown it in two seeds, and had been changed to exempt computations from its lasting disk stall.

**Cause.** The stall detector considered only requests with a file, but a write can wait for a group to be decoded on another thread.

**Fix.** Any request counts as stalled after the 8 s that a single slow request gets. The simulator's exemption is gone.

**Cost.** A server whose computation takes over 8 s counts as stalled.

**Test.** `count_a_stall_of_a_computation_after_the_grace_period` in `tervol-storage`.
