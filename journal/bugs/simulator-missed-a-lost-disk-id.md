# The simulator did not recognize a disk that had lost its ID

**Found by** the simulator, in 1 of 20,000 seeds: an election never ended.

**Cause.** Flipped bits had destroyed both manifest copies of a server's shard 0, which hold the disk ID. That shard had never held a replica, so the server
formatted it and registered another disk ID. The other member had restarted, so the election [waited for the absent disk](election-ignored-an-absent-disk.md).
The controllers cannot tell this from an unmounted directory. The simulator removes such a server, but recognized only disks that it had replaced itself, as it
does after the same damage to a shard with replicas.

**Fix.** It now also recognizes a damaged shard 0 that a start would format. In both cases the absent disk must have had a vote, so a wait for a rolled-back
disk is now a violation. The product's behavior is unchanged.

**Cost.** None is known; nothing was measured.

**Test.** The scenario `elect_after_removal_of_server_with_lost_disk_id`.
