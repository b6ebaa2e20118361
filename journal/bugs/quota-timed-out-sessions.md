# Rebuild sessions timed out while they waited for a disk quota

**Found by** a model tester, on real processes whose guests used the whole `disk_bandwidth` or `disk_iops`. A model fixer reproduced it in the simulator.

**Symptom.** Sessions ended with `BaseLaneTimeout`, `LearnerStalled` and `NoProgress`, and resumed. With a small quota, no rebuild finished.

**Cause.** All rebuilds of a server share a tenth of its quota, and each lane may have 8 MiB unwritten, so a chunk waited longer than its timeout of 5 s. The next session's reset then waited for
those merges beyond 10 s. A source's reads exceeded the session's 20 s in the same way.

**Fix.** These timeouts do not run while a quota delays the store's bulk transfers. The learner reports that at each heartbeat, with an empty `BaseChunkWritten` that starts at the sender's oldest
running merge, so an earlier chunk that was lost or has failed still times out. Release 0.3.0 ignores that message.

| Simulated quota, 6 or 11 rebuilds | Before: sessions, promotions | After |
|---|---|---|
| 300 requests/s, 90 s | 42, 0 | 6, 5 |
| 100 requests/s, 200 s | 80, 0 | 6, 2 |
| 10 MB/s with 16 volumes, 90 s | 15, 0 | 11, 0 |

**Rejected, without being built.** A window that follows the learner's throughput: at 10 requests per second, one batch behind the other rebuilds already takes longer than the timeout.

**Mistake.** The first test of the reset passed without that part of the fix, because its one handover met a short queue.

**Cost.** One small message per lane and heartbeat while a quota delays a learner. A merge that hangs for another reason is not noticed while the quota delays other transfers of its shard.

**Limit.** A backup cannot report such a delay of its reads. If it is the only sender and sends nothing for 20 s, the session still restarts. No run showed that.

**Tests.** `keep_sessions_while_guests_use_the_whole_quota` and `keep_session_whose_reset_waits_for_the_merges_of_the_previous_one`.
