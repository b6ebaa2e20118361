# Servers obeyed controllers that had lost changes

Model testers restored the controllers of release 0.1.0 from a copy, or damaged one's log. The servers deleted every replica that the leader did not
list, new volumes adopted old replicas with the same IDs, and volumes with later epochs never elected a primary.

**Cause.** IDs come from a counter. A server took any list as complete, and matched replicas by their ID alone. A comparison of the highest IDs had
been added since the release, but it passes once the counter has caught up, and it misses lost elections and snapshots.

**Fix.** The state records each server's removed replicas. A server applies a list only if it names every local replica as removed, or with the same
volume and at least the epoch and revision that the replica has seen. Otherwise it changes nothing and reports that replica. The leader repeats the
check, so the right controllers are accepted again when they return. Without them, a controller recovery continues from the replicas.

**Limits.** A server's record keeps its 256 highest removed IDs, and one bound for all lower ones. A change that leaves no trace on a disk, such as a
grant, is not missed once all servers have restarted. Each shard decides alone, and a running one applies single configs until it has refused a list.
One that has thereby seen a greater revision refuses the right controllers until its server restarts.

A second model tester showed that a lost deletion passed the check. The ID in a deleted volume's name now counts too. Like a snapshot's, it proves
nothing once other changes have advanced the restored counter past it.

[Timelines](restored-controllers-accepted.md) have since closed most of these gaps.

**Cost.** Up to 256 IDs per server in the controllers' state, and restored controllers need a controller recovery.

**Tests.** The simulator's `diverged_controllers` scenarios.
