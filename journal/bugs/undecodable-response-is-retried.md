# A new command line repeated its requests to old controllers

**Found by** a model tester, between the installation of the package and the restart of controllers of release 0.1.0. `volume limits --max-iops` took
effect 169 times, removed the omitted rate limit, and reported that no leader had answered.

**Cause.** The client treated a successful response that it could not decode like a lost one.

**Fix.** Such a response ends the command with an error that names the versions as the cause. A change of limits starts with a read that fails in
this way, so the old controllers never get it.

**Cost.** One more read request for `rebuild limits`.

**Test.** `send_no_retry_and_no_limits_to_controller_of_another_version` in `raft_cluster`.
