# `recovery resume --confirm` executed a plan that nobody had read

**Found by** two model testers, on release 0.3.0.

**How it showed.** The operator read "No write is lost", a second server failed, and `--confirm` forced a recovery that lost 64 of 64 acknowledged writes.
In another run no server failed: two servers had not yet found a new leader, and the command dropped their replicas while they went on acknowledging
about 47,000 writes. In a cluster of three servers it also exited with 0, although the recovered volume had no server for a second replica.

**Cause.** `--confirm` fetched a plan and checked the losses against that one. A leader answered after one failure timeout, and counted every server
that it had not heard as absent. The exit status counted only failed recoveries.

**Fix.**
- The plan has an ID, a digest of its content, and `--confirm` executes only the plan of that ID. The command line computes it, so it also works with a leader of 0.3.0.
- The plan is provisional while a server is unheard. The leader plans no forced recovery during that time, nor while an online backup has not reported its primary as failed.
  That also covers `volume recover`.
- The plan lists the volumes whose second replica has no target, and forces no recovery of them. The command exits with 0 only after it has seen all listed volumes available.

**Rejected.** A longer grace period: a server redials after half of its own failure timeout, which the leader does not know.

**Cost.** Scripts must pass the ID. A plan takes up to 3 s after a change of the leader, and the command waits up to 2 minutes for second replicas.

**Tests.** `confirm_only_the_plan_that_was_read_and_fail_for_unavailable_volume`, `plan_no_recovery_while_backup_reaches_primary_that_leader_does_not`,
`list_volume_whose_second_replica_has_no_target`.
