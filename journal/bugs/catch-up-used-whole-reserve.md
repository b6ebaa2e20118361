# A catch-up used a full server's whole reserve

**Found by** a model tester, on real processes. A full backup missed a trim of 400 MiB and as many writes at lower offsets. Its catch-up left 0 bytes free, and never ended,
even after the guest had trimmed everything.

**Cause.** The controllers reserved the difference between the two replicas' sizes, but the base lane writes the new blocks before it reaches the trimmed ones. No check ended
the session of a learner that was full from its start.

**Fix.** Below half of its reserve, a full learner drops each base chunk that has data. In the tester's case 143 MiB stayed free, and the volume healed after the trim.

**Remains.** Such a catch-up waits for space although its result would fit. The log lane has no such bound.

**Test.** The simulator's `keep_reserve_during_catch_up_on_full_disk`.
