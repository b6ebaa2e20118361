# A refused CSI clone left a snapshot or a volume

A model tester exceeded a quota. A later call cloned the old snapshot, and a clone that could not grow kept using the quota.

**Cause.** No step undid the earlier ones.

**Fix.** After a final refusal, the call deletes what it has made. After a timeout it keeps that, because the request may still take effect.

**Test.** `leave_nothing_after_refused_clone`.

## After an interrupted call

A model tester killed the driver after its clone request. The repeated call found the clone, was refused its growth, and kept it, because only the call that had made a clone deleted it.
Every call now deletes a clone that has had no update. That of an earlier call stays restorable, because release 0.3.0 has also returned such clones, so it counts toward the quota for 24 hours.
The test is `delete_clone_of_interrupted_call_after_refused_growth`.
