# The canary of the power loss test survived every round

**Found by** one failure of `lose_volatile_device_caches_under_load` beside builds and other clusters: "no power loss dropped an unflushed direct write".

**Cause.** The test was wrong. Its canary shows that the devices really lose unflushed writes. It lay on a server's device, and was written just after that server's SIGKILL.
On a slow disk, a flush of the killed process was still queued, and saved the canary too.

**Fix.** The canary has a device of the same kind to itself. The servers' faults, timing and assertions are unchanged.

**Rejected.** Waiting for the servers' exit would let their flushes finish, which weakens the fault.

**Test.** Beside a saturating `fio`, three runs of each version lost the canary in 9 of 15 rounds before, and in 15 of 15 now.
