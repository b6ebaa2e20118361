# `server drain` waited for an offline server without naming it

A model tester found this on 0ed12fa and 9ef9fcb.

**Symptom.** While another server of one of its volumes was dead, `server drain` had neither ended nor printed a cause after 25 s.

**Cause.** A move starts only with three in-sync replicas, and the dead server's replica is replaced only after `replacement_delay`. The wait is
intended, but the server's `stop_blocker` stated only its replica count, and a drain did not print it.

**Fix.** `stop_blocker` names the volume, the offline server and the remedies. `server drain`, `remove` and `maintenance` print a `stop_blocker`
once on stderr if it is unchanged for 10 s. They keep waiting: a failure would break scripts whose drain ends unaided.

**Cost.** None is known; nothing was measured.

**Test.** `report_offline_server_as_cause_of_delayed_drain` covers the controller's message.
