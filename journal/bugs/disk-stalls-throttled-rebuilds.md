# Three short disk stalls throttled a server's rebuilds for 15 s

**Found by** a model tester, in a recorded history and then with three stalls of 150 ms.

**Symptom.** A rebuild continued at under 1 MiB/s on a fast disk, also with priority, and while its guest waited for it.

**Cause.** The bytes between two stalls counted as a quota for 15 s, and only further stalls could refute that. A rebuild counted as urgent for 0.1 s after each chunk, and the pacing itself delayed the chunks.

**Fix.** A new estimate lasts 1 s, and longer only if the stalls resume without it. A paced transfer checks every 50 ms whether it still is. A learner reports its urgency for its whole session.
A lower bound on the estimate was rejected, because it would overload a disk with a smaller quota.

**Cost.** A real quota is measured once more, which takes two further stalls.

**Test.** `stop_pacing_one_second_after_isolated_stalls`.
