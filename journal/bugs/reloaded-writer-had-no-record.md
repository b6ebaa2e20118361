# A guest that ran through the upgrade from 0.3.0 escaped the check for superseded writers

**Found by** a model tester. The gateway reloaded into 0.3.1 under a QEMU with a plain name, and crashed after the finalization. The volume moved away and back, and QEMU's resent write replaced its successor's block.

**Cause.** Release 0.3.0 passes on no record of a writable connection, and the successor recorded only what it inherited. A reload through 0.3.0 and back drops the record's stamp too.

**Fix.** The successor creates the record of each inherited connection whose process writes without a token or a lock. It assumes the plain name without IDs, which is the most restricted.

**Limit.** A process that lost its connection under 0.3.0, and has not reconnected since, has no record. Only the gateway's fence protects its successor, as in that release.

**Cost.** A connection with `+force` counts as one with the plain name after a reload.

**Test.** `restrict_superseded_writer_that_a_reload_has_inherited_without_record`.
