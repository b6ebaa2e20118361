# A volume was healthy before its restarted backup was confirmed

**Found by** a model tester, on real processes. A backup restarted, `volume show` said `healthy`, and the primary was killed at once. The election waited for the primary. With 0.2 s
between the two, it did not.

**Cause.** A restarted backup counts fully in an election only once it has received the primary's commit LSN. The controllers learned that from its seal report alone.

**Fix.** Heartbeats list the unconfirmed members. From a server's registration until its first heartbeat with assignments, all its members count as unconfirmed,
unless they are promoted meanwhile. A volume with such a voter is `degraded`. Placement and repair ignore this state.

**Cost.** After a restart, a volume is reported as healthy up to one heartbeat interval (0.5 s) later than it is.

**Test.** The scenario `report_no_health_before_a_restarted_backup_is_confirmed`.
