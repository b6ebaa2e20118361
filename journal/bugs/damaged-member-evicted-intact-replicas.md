# A damaged primary became the only member, and could not use the intact replicas

**Found by** a model tester, on real processes. One flipped bit in a table page and two short pauses left a volume unavailable until a forced recovery, which
zeroed 1 MiB. So did an unreadable disk and a reboot of the other member, where the recovery lost nearly the whole volume.

**Causes.** The set shrank to its primary whenever a rebuild needed commits, even if the primary could not read its blocks. Lost stamps were restored only from a
peer at the primary's LSN, which no evicted replica is. The start of a catch-up dropped the learner's unapplied records, although they could be the second
copy of saved writes.

**Fix.** A primary with a pending repair does not evict its last silent voter. A repair reply names the peer's watermark, and counts as current if the region
has not changed since. Before its reset, a former member applies the records that the primary's history shows to be committed.

**First attempt.** With only these changes, the unreadable primary kept resigning and being elected again while it was alone. That raised the failover backoff to 32 s,
and the tester's case still timed out. It now resigns only if a backup has joined its epoch. A scenario then showed that a voter that has just returned is no
longer silent but still counts as failed, so the primary now keeps every backup that can rejoin without a rebuild.

**Cost.** A primary whose damage no learner can repair waits for the silent member, or for a forced recovery.

**Remains.** Damage that appears or is found only after the set has shrunk needs a forced recovery if no learner has the current versions, or if it is in the
WAL or the index log. Without any forced recovery of damage, 1 of 3,000 simulator seeds did not heal. The simulator now allows one only for a sole member.

**Tests.** The simulator's `damaged_survivors`. The fault test `heal_after_wal_damage_on_the_sole_member` is an expected failure.
