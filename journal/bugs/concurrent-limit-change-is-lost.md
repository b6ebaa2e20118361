# Concurrent changes of different limits lost one change

**Found by** a model tester, on release 0.1.0: of `volume limits --max-iops` and `--max-rate` at the same time, one was lost in 86 of 90 rounds,
and both exited with 0.

**Cause.** `volume limits` and `rebuild limits` read all fields and wrote all of them back.

**Fix.** They send only the given fields, which the leader merges in sequence. It has no cost.

**Test.** `retries::apply_concurrent_changes_of_different_limits` in the deployment tests.
