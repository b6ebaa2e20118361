# A server with a retained replica logged no clean stop

**Found by** a model tester, on release 0.3.0.

**How it showed.** Long after a forced recovery of one volume, all nodes stopped cleanly and one server stayed down. Other volumes then waited for it.

**Cause.** The stop record required that every replica on the disk was running. A retained one never runs.

**Fix.** Replicas that the current controllers retain do not count. One that a controller recovery has left unclaimed still does, because it can become a member again.

**Cost.** None.

**Test.** `resume_after_clean_stop_with_retained_replicas`.
