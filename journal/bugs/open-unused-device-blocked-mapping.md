# An open, unconnected device blocked every mapping

A model tester held the lowest unused device open.

**Cause.** The kernel refuses that index, and each attempt chose it again.

**Fix.** After EBUSY, the next index is tried.

**Test.** `stage_and_unstage_beside_unrelated_processes`.
