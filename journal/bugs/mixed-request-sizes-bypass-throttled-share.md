# Throttled volumes with mixed request sizes stalled another volume

**Found by** a model tester.

**Symptom.** Four volumes with `max_iops` queued 900 small reads and 30 large ones each. A write to an unlimited volume took 12 to 16 s.

**Cause.** The gateway estimated a request's delay as if all queued ones had its size. So the large reads did not count against the share of the throttled volumes.

**Fix.** They also count against it once the export has `max_iops` reservations. The write then took 0.04 s.

**Cost.** None. Trims reserve no memory, so a queue of them is still not counted.

**Test.** `admit_largest_write_beside_large_requests_behind_throttled_small_ones`.
