# `server restart` reported a false success, and changed a mode

**Found by** a model tester, on release 0.3.0.

| How it showed | Cause | Fix |
|---|---|---|
| A server returned on an empty directory, and the command said that its replicas were in sync | It checked only the replicas that the server still had | A volume that the server has lost must be healthy again |
| A server crashed and started while the command waited for it to be safe. The command ended before the scheduled reboot | It compared the boot generation from its start | It reads that just before the program runs |
| A server that the operator had put into maintenance was active afterwards | It took that mode for the remains of a failed run | It restores every mode, and a failed run lists the earlier modes |

**Rejected.** Storing the previous mode in the controllers: it would work only after a finalization.

**Cost.** After a failed run, the operator restores the modes.

**Tests.** `keep_maintenance_and_await_replacement_of_replica_lost_in_restart`, `await_restart_of_server_that_has_crashed_before_the_program_ran`.
