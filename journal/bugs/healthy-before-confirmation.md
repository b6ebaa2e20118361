# A volume is healthy before its restarted backup is confirmed (open)

**Found by** a model tester, on real processes. A backup restarted, `volume show` said `healthy`, and the primary was killed at once. The election waited for the primary. With 0.2 s
between the two, it did not.

**Cause.** A restarted backup counts fully in an election only once it has received the primary's commit LSN. The controllers learn that from its seal report alone.

**Fix.** None was attempted. Heartbeats would have to list the unconfirmed members.

**Test.** The simulator's `report_no_health_before_a_restarted_backup_is_confirmed` is an expected failure.
