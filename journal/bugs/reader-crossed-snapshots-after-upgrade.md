# A reader continued on another snapshot after the upgrade from 5c46859

**Found by** a model tester, from a caveat in the manual, with a paused QEMU and a replaced `db@nightly`.

**Cause.** The gateway had no record of the earlier release's connections.

**Fix.** A process that precedes the [upgrade](upgraded-guest-overwrote-successor.md) needs a name with IDs for a snapshot that was created after it. The listing has each snapshot's creation time for that.

**Limit.** It compares the leader's clock with the gateway's. It covers neither a reader of a replaced volume, nor a client over TLS or outside the PID namespace.

**Cost.** Such a process is also refused a snapshot whose name is new. **Test.** `restrict_only_processes_that_precede_an_upgrade`.
