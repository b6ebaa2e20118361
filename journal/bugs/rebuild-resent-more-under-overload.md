# An interrupted rebuild sent its unproved copy again

**Found by** `resume_rebuild_after_learner_crashes` and `resume_rebuild_after_link_cuts`, in one run at a load average of about 150 on 32 cores.

**Symptom.** They measured 5.7% and 7.8% between two planned interruptions.

While both backups were down, an interruption discarded the whole copy.

**Cause.** Only a matching digest advanced a watermark. Each election ended the session and so repeated the copy's lead of up to 3%: four elections sent 12.5% again in
the simulator. The first cluster had seven unplanned elections. The second had one, and its log does not show whether that explains all of the 7.8%. Without commits no digest
matches, and the lead has no bound.

**Fix.** The learner derives from the chunks' sequences which regions it has written completely, and stores unproved watermarks for them. The next base lane skips that data, and the
next proof hashes it on all members. Without commits, the learner takes a checkpoint after each 1% of the volume. A failed proof discards these watermarks.
They follow the last step of the proved ones in the same list, where earlier versions ignore them, so no format changes.

**Rejected, without being built.** Shrinking the set at the start of the rebuild would make a returning backup wait for a catch-up. Marking the learner as suspect would also force a
full proof, but would keep it from repairing the primary.

**Cost.** The backups hash the data of a resumed session. Its time was not measured. If the learner's table is damaged between two sessions, the resumed lane may
restore only the latest version of a block. The proof then fails, and the next session repeats the unproved copy.

**Remains.** Without commits the copy does not wait for checkpoints, because the guest waits for the copy. `resume_rebuild_while_guest_io_waits_for_it` passes, but allows
a checkpoint only about 0.25 s. It stayed an expected failure until [a later change](../ungated-copy.md).

**Tests.** The scenarios in `resumption`. The two fault tests are no longer expected failures, and passed six runs each.
Of their 36 interruptions, 35 sent at most 1.1% again, and one link cut 3.2%.
