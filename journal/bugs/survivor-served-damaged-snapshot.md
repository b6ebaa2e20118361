# The survivor of a forced recovery served a snapshot that the plan had declared damaged

**Found by** a model tester. A waiting backup read zeros from a half-rebuilt survivor before its election, and was confirmed.

**Cause.** The survivor became readable with its config, but only its first records as a primary deleted the damaged snapshots.

**Fix.** No replica reads, compares or confirms a snapshot in the damage of its config's recovery.

**Cost.** None. The reader waits, and fails once the deletion is registered.

**Test.** `serve_no_damaged_snapshot_before_election`.
