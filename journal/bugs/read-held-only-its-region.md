# A read of a stale block held only its own region

**Found by** a model tester, who saw other differing regions stay unheld for 60 s. A model fixer reproduced it in the simulator.

**Cause.** During a checksum conversion, a [contradicted read](stale-block-read-during-conversion.md) started a comparison of its region alone, and the conversion's own comparison waits while any region is held.
No stale block was read, but the operator chose a replica without seeing the other differences, and that choice applies to every region.

**Fix.** The first such read of an epoch also starts a comparison of all data, as any other difference does.

**Cost.** All members read the volume once. Further holds and releases of that volume wait for that comparison, and contradicted reads fail meanwhile as before.

**Test.** The scenario `hold_all_differing_regions_after_one_differing_read`.
