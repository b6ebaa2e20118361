# `server restart` missed a start on a new disk

**Found by** a model tester. The command waited for its `--step-timeout`, although the server was online again.

**Cause.** It compared `boot_generation`, which counts the starts of one disk, and is 1 again on a new one.

**Fix.** A later `server_registered` event counts too.

**Cost.** One more query per poll.

**Test.** `notice_restart_on_new_disk_with_same_boot_generation`.
