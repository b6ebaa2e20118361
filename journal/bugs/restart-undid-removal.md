# `server restart` undid a `server remove`

**Found by** a model tester, who removed a server while the command waited for its return.

**Cause.** The command restored the earlier mode without reading the current one.

**Fix.** It restores a mode only if the server is still in maintenance.

**Limit.** A change between that read and the restoration is still overwritten, as by any two concurrent changes of a mode.

**Test.** `keep_mode_that_another_command_sets_during_restart`.
