# vhost-user-blk repeated and reordered writes

**Found by** a model tester, before the frontend was ever released.

**How it showed.** A reload of the gateway restarted an unanswered write in full, over a later write that had been acknowledged. It
also ran two unanswered writes to one block in reverse order. The tester found four more bugs in the frontend:

- A guest that was paused during a restart of the gateway lost its disk. QEMU 7.2 ignores a disconnection in that state.
- Requests to write zeros took 942 MiB at a `memory_limit` of 256 MiB.
- A reload closed connections that had not sent their first message.
- A paused guest missed a resize when it migrated.

**Cause.** The only record of unanswered requests was in the used ring. It held neither their order nor their finished parts.

**Fix.** The frontend is removed; commit e45bfdd has it. Holding back overlapping requests would probably have fixed the order, and
was not tried: the paused guest has no known fix in the gateway, and every change to fencing would have needed a second implementation.

**Cost.** Guests use NBD, as in release 0.1.0. **Test.** None: the code and its tests are gone.
