# The reads of closed connections blocked a throttled volume

**Found by** a model tester. After three readers were killed, a write of 4 KiB was unanswered for 60 s.

**Cause.** A released client's reads stayed in the queue, where no limit of memory bounded them.

**Fix.** The gateway drops those that are not in flight. The simulator's checker accepts that error for a released client's read.

**Cost.** None. **Test.** `drop_queued_reads_of_released_client`.
