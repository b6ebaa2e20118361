# After a gradual shutdown, a volume with an evicted backup needs its last primary (open)

**How it shows.** The servers stop one at a time before the controllers. At the next start, both backups are there, but the volume stays locked.

**Cause.** The evicted backup may have rejoined in a history that a copy of the controllers lacks, and only the primary need know that.

**Considered, not built.** Every write of such a history is on one of the two backups. The lock could therefore end if the evicted one's log is not ahead of the other's. But a learner reports no position
in an election, so that needs a new message and a new rule for the simulator to check.

**Test.** `unlock_volume_after_clean_stop_of_one_server_at_a_time` is an expected failure.
