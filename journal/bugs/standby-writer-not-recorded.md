# A migrated guest lost its right to write in a gateway restart

**Found by** a model tester.

**Symptom.** A guest had migrated and only read. After its gateway's restart, a second process got a writable disk, and both wrote.

**Cause.** The controllers recorded the writers of the holder, but not of a standby. Completing a handoff at the source's detach fixed the tester's trigger, but
not a restart while the source is still connected.

**Fix.** The config also records the standby's writers, and a takeover keeps them. That costs one more command per migration.

**Test.** `keep_writer_of_standby_at_its_promotion`.
