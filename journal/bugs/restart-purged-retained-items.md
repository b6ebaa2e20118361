# A server's restart purged deleted volumes

**Found by** a model tester, on real processes. A server at level `normal` restarted after its eviction, and its assignments arrived 1.5 s late. A deleted
volume was purged because "a server needs the space".

**Cause.** Without assignments, a server reports no replicas. The leader took that as a measurement, so each catch-up reserved a whole copy, and the projected level was `filling`.

**Fix.** Such a report keeps the previous list of replicas and leaves the server unmeasured. Nothing is purged for an unmeasured server.

**Cost.** A purge for a restarted server waits for its first measurement.

**Test.** The controller's `purge_nothing_for_a_restarted_server_without_assignments`.
