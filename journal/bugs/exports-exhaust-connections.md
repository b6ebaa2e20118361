# Concurrent snapshot exports took all connections of a gateway

**Found by** a model tester.

**Symptom.** 100 exports that started together stalled for 60 s and failed. 16 slow ones kept a new guest from connecting.

**Cause.** An export nested two pools of eight workers, and held 17 connections while it waited for up to 64 more.

**Fix.** One planner feeds one pool, so an export has at most 11 connections.

**Cost.** Allocation and bitmap queries are no longer parallel. Snapshot readers still share the gateway's 1,024 connections with guests.

**Test.** `bound_connection_count_of_snapshot_export`.
