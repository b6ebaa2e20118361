# The test of priority queues depended on one placement

**Found by** the test suite, after new log entries had shifted the revisions that break ties in placement.

**Cause.** The test compared the median latency of one seed. With a FIFO queue that is about 13 ms if the rebuilds saturate the uplink and end in 0.17 s, but about 1 ms if they take 0.3 s.
Two of six seeds had the second outcome, both before and after the change.

**Fix.** The test runs four seeds. It compares the sum of their medians, and also the p99 of each, by the same factor as before.

**Cost.** The test runs four seeds instead of one.

**Test.** `shield_guests_only_with_priority_queues`.
