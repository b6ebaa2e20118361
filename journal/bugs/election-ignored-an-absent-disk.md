# A start without the disk ended an election's wait, and old data was served

**Found by** a model tester, on real processes. A write was saved on A and B, and all nodes crashed. B started on a copy from just before the write, and A once
on an empty directory. B was elected. When A's intact disk returned, its replica had been replaced, and the volume was `healthy` with the old value.

**Cause.** An election that depends on a restarted member waited only for members with a vote, and the empty directory had cost A its vote.

**Fix.** It also waits for a member that would regain its vote with its absent disk. Only `server remove` declares that disk lost.

**Cost.** Availability after two faults. If a disk is really lost, and another member restarts before the eviction, the volume waits until the operator stops
and removes the server with the new disk. It used to heal unaided. No node can tell this case from the one above.
In 300 simulator seeds, the removals that an election needed rose from 9 to 34.

**Remains.** A member whose disk is present, but damaged or rolled back, cannot regain its vote, so no election waits for it.

**Tests.** The fault test `wait_for_holder_whose_disk_is_absent`, and the scenarios `wait_for_holder_that_starts_without_its_disk` and
`elect_after_removal_of_server_with_new_disk`. `wait_for_primary_when_quorum_needs_empty_disk`, `keep_removed_replica_until_its_volume_has_a_primary`, the soak
and the simulator's random runs relied on the old rule. They now remove the server in that state, and keep all their other checks.
