# Two replicas stayed on one host, reported as safe

**Found by** three model testers independently.

**How it showed.** A volume ended with two members on one host after an eviction during a move, after the return of a replaced
member, or after a disk moved to another machine. `host = "S1"` also differed from `"s1"`. The status was `Safe`, and that host's
crash stopped the volume.

**Cause.** Hosts were compared only when a learner was placed, and only with the servers that were expected to stay.

**Fix.** Hosts are compared whenever a volume is reconciled, without regard to case or surrounding spaces.

- A learner on a member's host is admitted only if no other server qualifies, or if the guest waits for a second replica.
- A member that shares a host is moved.
- Until then the volume is `degraded`, and the status says `AT RISK`.

Refusing such a learner outright was rejected: three copies on two hosts survive more than two copies do. For the same reason a
session that is already running finishes first, and the move follows.

**Cost.** One more copy of the volume in those cases. **Tests.** `shared_hosts` in the controller's core tests.
