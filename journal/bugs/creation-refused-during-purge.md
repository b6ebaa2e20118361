# Retained clones got a new clone refused

**Found by** a model tester, whose build farm created and deleted 239 clones on disks of 4 GB. One new clone was refused while the early purge was running.

**Cause.** Placement refuses a server at the level `low`. The purge starts at `filling`, but runs only once per failure timeout, and on a small disk
the two levels are a few tens of MiB apart.

**Fix.** A creation that cannot be placed waits while a refusing server has retained items, or still reports purged replicas. It is refused once
nothing is left to free.

**Cost.** In a full cluster with retained items, the refusal comes after their purge.

**Test.** `delay_creation_until_purge_has_freed_space`.
