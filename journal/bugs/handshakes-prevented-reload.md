# Overlapping handshakes prevented a reload

**Found by** a model tester, on real processes.

**Symptom.** Without controllers, four QEMU processes retried to open an unattached volume, and the gateway's reload failed after 60 s.

**Cause.** A reload needs a moment without a handshake. Each one waited 10 s for the controllers, and the gateway accepted more between its attempts.

**Fix.** After 30 s of a reload, no connection is accepted while a handshake has outlasted an attempt. The first version panicked once no task remained, which the test showed.
The second applied from the reload's start, and another model tester showed that one silent client then delayed a guest's start by 29 s.

**Cost.** Those connections wait in the listen backlog, for up to 30 s if a client is silent in its handshake.

**Tests.** `suspend_despite_overlapping_handshakes` and `accept_connection_while_silent_client_delays_suspension`.
