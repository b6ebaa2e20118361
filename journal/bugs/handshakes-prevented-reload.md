# Overlapping handshakes prevented a reload

**Found by** a model tester, on real processes.

**Symptom.** Without controllers, four QEMU processes retried to open an unattached volume, and the gateway's reload failed after 60 s.

**Cause.** A reload needs a moment without a handshake. Each one waited 10 s for the controllers, and the gateway accepted more between its attempts.

**Fix.** During a reload, no connection is accepted while a handshake has outlasted an attempt. The first version panicked once no task remained, which the test showed.

**Cost.** Those connections wait in the listen backlog, for up to 30 s if a client is silent in its handshake.

**Test.** `suspend_despite_overlapping_handshakes`.
