# A dispute ended while a learner still had the wrong block

**Found by** a model that read the code. In the simulator, a copy of the wrong primary was down until the members agreed again, and was then promoted with the wrong block.

**Cause.** A dispute ended once the listed replicas agreed, and a catch-up hashes only changed data.

**Fix.** While the volume has a replica that was not compared, a decided dispute remains whose majority is the agreeing replicas. Its session then hashes all data.
If no replica was known to be right, the minority is empty, and a later difference inherits no decision. The primary also compares as soon as its healthy members change.

**Cost.** The dispute stays in the config until that learner is promoted or removed. The members serve the region meanwhile.

**Test.** The simulator's `promote_no_copy_of_minority_after_members_agree`.
