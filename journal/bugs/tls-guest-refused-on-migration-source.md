# A TLS guest gets EIO if its gateway restarts during a migration (open)

**Found by** a model tester, as a regression of [the fix for a second writer](second-writer-on-migration-source.md).

**Symptom.** The source's gateway restarts, or reloads with `reload_closes_tls`, while the destination has a recorded writer. The guest cannot reconnect, gets EIO after `reconnect-delay`, and the migration fails.
It also shows after the destination's QEMU has exited. `volume handoff --cancel` within the delay avoids the errors.

**Cause.** The source refuses every TLS writer in that state, because it may be a second process under a guest that has migrated and only read.

**Why it is open.** Both processes have the same name, address and lock token. A migrated guest need not send any request, so the destination cannot report the migration either.
A fix needs a process identity over TLS, or a signal that the migration has completed.

**Rejected.** No change was implemented. Admitting a writer whose connection the restart itself closed restores the second writer: the idle source exits without reconnecting, and a new process replaces it.
Release e34121e admits that writer. There, one graceful restart and a normal exit of the source let a new process overwrite the destination's data (one run; not without the restart, nor with the refusal).
Cancelling the handoff on a reconnection would take the disk from a migrated guest.

**Cost.** Guest I/O errors and a failed migration. No acknowledged write is lost.

**Test.** `readmit_tls_writer_after_restart_of_source_gateway_during_handoff`, an expected failure.
