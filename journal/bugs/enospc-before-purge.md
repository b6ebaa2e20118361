# Writes failed with ENOSPC although retained items could be purged

**Found by** a model that read the code, and confirmed in the simulator.

**Cause.** The controllers purge once per failure timeout, and only after a heartbeat has shown that a server is filling. Fast writes can fill a small disk
sooner, and the primary refused writes almost at once.

**Fix.** The leader tells each server whether it has retained items. If such a server becomes full, the writes that would fail wait for up to ten failure timeouts.

**Cost.** If the purge frees too little, or the controllers are down, ENOSPC comes that much later. Two messages have a new field, in node protocol 4.
A server learns of its first retained item only after the next round of purges.

**Test.** The scenario `wait_for_purge_instead_of_failing_a_write`.
