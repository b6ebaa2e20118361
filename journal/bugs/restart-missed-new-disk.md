# `server restart` missed a start on a new disk

**Found by** a model tester. The command waited for its `--step-timeout`, although the server was online again.

**Cause.** It compared `boot_generation`, which counts the starts of one disk, and is 1 again on a new one.

**Fix.** A later `server_registered` event counts too.

**Cost.** One more query per poll.

**Test.** `notice_restart_on_new_disk_with_same_boot_generation`.

**A race in a test.** `keep_maintenance_and_await_replacement_of_replica_lost_in_restart` failed in one of ten runs, when the server took 1.8 s to return. Its replica was evicted first, and was then rightly
rebuilt in place, while the test waited for its removal. The test now accepts both orders, and checks the command's wait whenever the replica is lost.
