# `grant remove` succeeded while the gateway kept writing

A model tester cut a gateway and its primary off from the controllers of release 0.1.0. The command returned at its commit, but only a primary that has the
new config refuses the gateway.

**Fix.** The request waits for a later heartbeat in which the primary of each affected volume has all its configs. Without one in ten failure timeouts, also
after a change of the leader, it fails and says that the removal is stored but not confirmed. At first, a retry after a lost response found no grant and
succeeded at once, which a second model tester showed by killing the leader. It now waits for the volumes from which the gateway is fenced.

**Cost.** Removing the grant of an attached volume takes one more heartbeat.

**Test.** `fail_grant_removal_that_no_primary_enforces` and `fail_retried_grant_removal_that_no_primary_enforces`.
