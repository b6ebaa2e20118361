# `volume attach` readmitted an old guest, which overwrote its successor

**Found by** a model tester, from a caveat in the manual. A gateway crashed under a paused QEMU. The volume moved to another gateway and back, and QEMU resent its write.

**Cause.** A fence covers a whole gateway, so lifting it for a new guest lifted it for the old one.

**Fix.** From cluster version 7, a `WriterRecord` has a `first_revision`, which changes with each new writer and each rollback. The gateway saves it with each connection that writes under a plain name, in the
file of its readers. A process that has lost such a connection is read-only if the value has changed, unless the controllers still record it as the writer.

**Failed attempt.** The record of a handoff's destination starts without the value, like the connection of a guest from before version 7. A second model tester readmitted such a guest that way.
A record that has had no writer now stands for the source's value.

**Rejected.** A list of displaced processes in the controllers needs a bound, a copy for each deleted name, and a message for each exit. It also cannot tell a process that has closed its connections from one that has
lost them. Refusing every displaced process would stop the guest of a gateway whose identity has changed, which the manual readmits with `volume attach`.

**Cost.** One write of that file for each such connection. A process that outlives a gateway's restart and then shares a volume with other writers needs a token or `+force`, as the soak test's snapshot user now does.

**Tests.** `keep_superseded_process_from_writing_after_its_fence_is_lifted`, `readmit_process_with_lost_connection_only_if_no_writer_has_followed` and `change_first_revision_only_for_another_writer_or_a_rollback`.
