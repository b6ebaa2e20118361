# `server remove` waited forever for a deleted volume

**Found by** a model tester, in unreleased code. All servers of a retained volume were lost. The command still waited after 120 s, and no status
named a cause.

**Cause.** A deleted volume counts among a server's replicas, but not in the cluster's health.

**Fix.** `server show` names a deleted volume without a primary, and `server remove` and `drain` fail with that cause after 10 s. Nothing is purged
for the operator.

**Cost.** None is known; nothing was measured.

**Test.** `retention::name_deleted_volume_that_blocks_removal` in the controller's core tests.
