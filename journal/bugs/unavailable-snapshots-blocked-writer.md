# Reads of unavailable snapshots blocked the writer of a healthy volume

**Found by** a model tester. Five connections held 288 MiB, and a write of 4 MiB was unanswered for 60 s.

**Cause.** The eviction of unsent data had replaced the share of the read-only connections, but it frees nothing while a read is unanswered.

**Fix.** Read-only connections leave 32 MiB of the last tier to the writers again.

**Open.** The writers of unavailable volumes can still fill the memory. Their payloads arrive before anything shows that they will wait.
A share for stalled volumes would come too late for that reason, and enough first requests fill any reserve. A payload cannot be evicted, because the client does not send it again. Neither was built.

**Cost.** Readers have 32 MiB less. **Tests.** `admit_write_beside_reads_of_unavailable_snapshots`, and `admit_write_beside_writers_of_unavailable_volumes` as an expected failure.
