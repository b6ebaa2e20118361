# Stopped readers blocked every other reader of their export

**Found by** a model developer, as a variant of a model tester's find with two snapshots.

**Symptom.** Two copies of `db@monday` were stopped, and `snapshot export db monday` did not end within 30 s.

**Cause.** The readers of an export share one memory budget, and an unsent reply keeps its reservation without a timeout.

**Fix.** A read-only connection without an unanswered request may take the memory for one request from a separate reserve. A stopped connection holds at
most one request there.

**Rejected.** Closing a stopped reader breaks a paused client. A budget for each process lets a few stopped readers fill the pool that guests need.

**Cost.** The reserve is a further eighth of `memory_limit`. A connection that depends on it has a queue depth of one. Stopped connections whose requests
add up to the reserve still delay other readers: by calculation, four with 32 MiB each at the default limit, or one at the minimum.

**Test.** `serve_read_only_client_while_stopped_clients_hold_export_memory`.

**Replaced.** [Eviction](../stopped-clients.md) has since replaced this fix and its unit tests, and removed its limits.
