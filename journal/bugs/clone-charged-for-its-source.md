# A clone was charged for all data of its source

**Found by** a model tester, on real processes. A clone read 1 MiB of a source that had since grown by 450 MiB. Its rebuild was blocked for lack of space, or
an unrelated deleted volume was purged for it.

**Cause.** Servers reported everything that a clone's ancestors reference as inherited. The controllers took that upper bound for the size of a copy.

**Fix.** The census of a source also counts the sampled versions that each cloned snapshot reads.

**Cost.** The figure is now an estimate, with the census's error. An ancestor without a census, such as a deleted one, still counts in full.

**Test.** The store's `charge_a_clone_only_for_the_blocks_of_its_snapshot`.
