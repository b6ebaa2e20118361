# Emptied or recovering controllers said that a volume does not exist

**Found by** a model tester.

**How it showed.** On emptied controllers, `volume list` printed no volume. While a volume was unconfirmed, a CSI unpublish succeeded, and its token wrote once the servers had returned.
If one server was empty too, `status` said "healthy" and "Safe", and changes were accepted.

**Cause.** The API withheld its answers only while the leader was locked. And a leader had authority as soon as it had accepted one server, which an empty server always is.

**Fix.** The routes for volumes, grants and retained items answer only if the leader would also accept a change. A volume is reported as unknown only if no unresolved volume has its name, and the recovery is finished
or has reconstructed a volume of that name. Controllers without any volume accept no change while two refused servers have replicas.

**Second fix.** Another model tester found the same gap in the routes of groups. They now wait too, and a group with a snapshot of an unresolved volume cannot be deleted
(`delete_no_group_with_snapshot_of_unresolved_volume`). The lists still have only reconstructed volumes; `recovery status` has the others.

**Rejected.** Refusing at one such server: a single stray server would stop a new cluster.

**Cost.** Until `recovery finish`, a mistyped name gets a refusal instead of "does not exist". A new cluster waits while two servers of another one are connected.

**Tests.** `deny_no_volume_that_a_recovery_may_still_find`, `report_no_health_on_emptied_controllers_that_an_empty_server_has_joined`.
