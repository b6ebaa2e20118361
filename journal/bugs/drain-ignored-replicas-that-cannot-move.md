# `server drain` and `server remove` ignored replicas that cannot move

A model tester found two cases on 9ef9fcb.

- Both commands printed "has no replicas" for a server with the only copy of an `unconfirmed` volume. They looked only at replicas in configs. An
  `unconfirmed` or `diverged` replica now blocks them.
- `server remove` waited without end or message while one of the server's volumes had no quorum. Only a deleted volume without a primary was
  reported as a cause; now every such volume is. A first attempt missed the volume whose primary outlives both backups.

Both fail after 10 s and name the volume and the remedy. The mode stays set, so the controllers continue.

**Cost.** Scripts get an error where the command used to succeed or wait.

**Tests.** `block_drain_of_server_with_unconfirmed_replica`, `report_volume_without_quorum_as_cause_of_blocked_removal`.
