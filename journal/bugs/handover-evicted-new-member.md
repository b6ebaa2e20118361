# A handover evicted a member that had just been rebuilt

**Found by** CI, in `rebuild_a_killed_server_on_overloaded_links`. A model fixer reproduced it in 3 of 36 runs of that test, and traced two of them. It did not recur in 90 runs with the fix.

**Symptom.** A healthy backup was evicted with `behind_log`, and needed another catch-up. If the primary had crashed instead, the set would have shrunk to one member.

**Cause.** Backups keep the records that other *members* lack. In both runs, a learner was promoted while it lagged by 11 MiB, which only the primary had.
The balancer handed over 4 s later, and the new primary could not catch it up. Release 0.3.0 has the same rules. Three more cases have the same effect:

- A learner released all its records, so as the next primary it could not catch up a backup that lagged.
- A new or rejoined member continued to do so until its config arrived.
- A backup whose server is over its memory budget releases a log that exceeds its receive window. One of the runs did that, without an election.

**Fix.**

- A promotion waits until the learner and all backups hold what was committed when the session completed. That LSN is fixed, so a busy guest cannot postpone it. The wait does not count as a session without progress.
- A complete learner, and a backup that can rejoin, keep their logs like a member.
- The primary notes when a backup's log may exceed what it is guaranteed to keep. One attempt of a handover waits until all backups hold the records through that point, unless the primary's disk is full.

**Mistake.** At first every attempt waited. A model tester showed that one slow backup then made `volume set-primary` fail, and gave ENOSPC to the guest of a full primary, although the target had released nothing.
The primary cannot know that, because a new field in the acknowledgment would break the messages of 0.3.0.

**Wrong guess.** The test printed `unavailable=35.1s`, which looked like a set of one. That figure is the time of the *last* status with an unavailable volume, and a handover's election
shows as one. In a passing run with 49.9 s, it was an election of 29 ms at that time. The benchmark now prints it as `last_unavailable_at`.

**Rejected, without being built.** Making the promotion wait for the overflow point too: under a lasting overload it can advance forever, while a handover pauses the guest.

**Cost.** A promotion is later by the learner's lag, which is seconds on an overloaded link. A handover of a volume with a large backlog waits for both backups, and may need a second attempt, about 4 s later.

**Remains.** A crash of the primary, or that second attempt, can still evict a lagging backup if the other one was over its budget, or has restarted. That is the documented `behind_log`.

**Tests.** The scenarios in `lagging_members.rs`.
