# A guest that ran through the upgrade from 0.3.0 escaped the check for superseded writers

**Found by** a model tester. The gateway reloaded into 0.3.1 under a QEMU with a plain name, and crashed after the finalization. The volume moved away and back, and QEMU's resent write replaced its successor's block.

**Cause.** Release 0.3.0 passes on no record of a writable connection, and the successor recorded only what it inherited. A reload through 0.3.0 and back drops the record's stamp too.

**Fix.** The successor creates the record of each inherited connection whose process writes without a token or a lock. It assumes the plain name without IDs, which is the most restricted.

**Second fix.** A process that lost its connection under 0.3.0, and had not reconnected since, still had no record. The controllers of that release drop a running writer only with a fence.
So from cluster version 7, a config has `has_had_fence`, which also covers fences that a deleted volume has left or a controller recovery has lost. A gateway whose predecessor may have been 0.3.0 saves the time of its start in
`SOCKET_PATH.rolling-upgrade`. An earlier process is read-only on such a volume, unless the controllers record it, or it has been the writer since.

**Rejected.** Without the flag, every running QEMU would get a read-only disk when it adds a volume that has had a writer. The controllers' list of this gateway's writers at its first start lacks a process that was
displaced while the gateway was down, which is the likely case. A fence that was lifted before the finalization leaves no trace; until then, the old guest must be stopped first, as in 0.3.0.

**Cost.** A connection with `+force` counts as one with the plain name after a reload. A process from before the upgrade is also read-only on a volume that it has never used, if that has had a fence.

**Tests.** `restrict_superseded_writer_that_a_reload_has_inherited_without_record`, `restrict_superseded_writer_that_has_lost_its_connection_before_rolling_upgrade`,
`restrict_processes_that_precede_the_last_start_before_finalization` and `record_fence_in_config_only_after_finalization`.
