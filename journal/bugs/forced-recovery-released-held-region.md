# A forced recovery ended a hold without saying so

**Found by** a model tester. With two of three differing replicas lost, the plan reported no damage, and `recovery resume` executed it. The minority's
block was then served and copied.

**Cause.** The recovery clears the divergence, but the plan never read the held regions.

**Fix.** A volume with a divergent range needs `--from`, so `recovery resume` skips it, and the plan lists those ranges.

**Cost.** One more option for such a volume.

**Test.** `require_choice_of_survivor_and_list_its_held_ranges`.
