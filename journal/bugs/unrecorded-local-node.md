# `cluster down` left a node running

**Found by** a model tester, on release 0.1.0: after `cluster up` had failed on a full disk, `cluster down` exited with 0 and a controller kept running.

**Cause.** The node was started, but its PID could not be written to `cluster.json`.

**Fix.** A node that cannot be recorded is stopped before the command fails. It has no cost.

**Test.** `stop_node_that_cannot_be_recorded` in `crates/tervol/tests/cli.rs`.
