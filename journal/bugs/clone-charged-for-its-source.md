# A clone was charged for all data of its source

**Found by** a model tester, on real processes. A clone read 1 MiB of a source that had since grown by 450 MiB. Its rebuild was blocked for lack of space, or
an unrelated deleted volume was purged for it.

**Cause.** Servers reported everything that a clone's ancestors reference as inherited. The controllers took that upper bound for the size of a copy.

**Fix.** The census of a source also counts the sampled versions that each cloned snapshot reads.

**First attempt.** A second model tester found two gaps. A deleted source took no census, so it still counted in full. And the overcharge had hidden the opposite error: on a server
with a volume's first snapshot, all its shared blocks counted as present, also those of later snapshots. Rebuilds and moves that could not fit then started in a loop.
Deleted sources now take a census, and servers report the size of that first snapshot.

**Cost.** The figures are estimates, with the census's error. An ancestor counts in full until its first census after a restart or a new clone.

**Tests.** The store's `charge_a_clone_only_for_the_blocks_of_its_snapshot`, and the simulator's `reserve_space_for_later_cloned_snapshots`.
