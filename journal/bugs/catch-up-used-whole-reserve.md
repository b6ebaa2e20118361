# A catch-up used a full server's whole reserve

**Found by** a model tester, on real processes. A full backup missed a trim of 400 MiB and as many writes at lower offsets. Its catch-up left 0 bytes free, and never ended,
even after the guest had trimmed everything.

**Cause.** The controllers reserved the difference between the two replicas' sizes, but the base lane writes the new blocks before it reaches the trimmed ones. No check ended
the session of a learner that was full from its start.

**Fix.** Below half of its reserve, a full learner accepts base chunks with data only up to a quarter of its free space.

**First attempt.** It dropped all of them. A second model tester showed that one missed write then blocked a catch-up that would have freed the disk.

**Second fix**, by a model fixer. A catch-up whose result would fit still waited, because every session stopped at the same writes. If a learner was full at the end of a session, the primary now starts the next one with a lane
that sends only the blocks without data. That lane marks no region as copied, so the ordinary lanes and the proof follow unchanged. The start of a session does not tell whether the learner is full, and a new field would break
the messages of 0.3.0, so the first session still times out.

**Remains.** The log lane has no such bound.

**Cost.** Some catch-ups on a full server wait for space, so their volumes stay degraded longer. While a learner is full, the primary reads the missed data once more per session.

**Tests.** The simulator's `keep_reserve_during_catch_up_on_full_disk`, `deliver_trims_behind_a_missed_write` and `complete_catch_up_whose_result_fits_on_full_disk`.

**Remainder.** That limit ended as soon as the delivered trims counted as reclaimable. The next chunks then took all free space before the checkpoint that
would have freed theirs, and the server stayed full for good. Both scenarios failed within 60 seeds, but not in the ten that run by default, until a change of
timing. The limit now depends only on the free space.
