# A slow backup without a spare server throttles its guest (open)

**Found by** a model, on four real servers. One was flagged as slow, and a member's disk was then limited to 50 operations/s. The primary role moved, but
the guest fell from 1,600 requests/s to fewer than 60 for seven seconds.

**Cause.** Guests stop waiting for a slow backup only if another server could replace it. Otherwise the primary keeps the third replica, and paces the guest
to it once the retained log reaches its limit.

**Failed attempt.** The controller bypassed the backup without a replacement too. In two simulator seeds the p99 fell to 0.62 s, but the backup was evicted, and none of 19 and 20
catch-ups finished in the next two minutes, so its copy stayed incomplete. `keep_a_slow_backup_without_a_spare` failed. A link that is slower than the guest cannot hold a third replica at
the guest's rate, so one of the two must yield. Delay is within the promises, and the replica was kept.

A second model fixer found no fix either, and built nothing. The test below writes 1.2 MB/s beside a link of 0.4 MB/s. A longer retained log only postpones the pacing, and the guest would wait for that backlog after
a failure of the other backup. `keep_a_slow_backup_without_a_spare` requires the opposite result under the same fault: paced writes, and no eviction.

**Test.** `keep_write_latency_below_one_second_with_slow_backup_and_no_spare` in `tests/write_latency.rs` of `tervol-sim` is an expected failure. With a
backup's link 100 times slower, the write p99 over 15 s was 5.7 s with three servers and 0.62 s with four, in four seeds each. It was under 3 ms before the fault.
