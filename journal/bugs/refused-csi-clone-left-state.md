# A refused CSI clone left a snapshot or a volume

A model tester exceeded a quota. A later call cloned the old snapshot, and a clone that could not grow kept using the quota.

**Cause.** No step undid the earlier ones.

**Fix.** After a final refusal, the call deletes what it has made. After a timeout it keeps that, because the request may still take effect.

**Test.** `leave_nothing_after_refused_clone`.
