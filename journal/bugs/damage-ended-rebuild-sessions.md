# Each damaged block ended a rebuild session

**Found by** a model tester, who changed one byte per MiB on a primary and replaced a backup's disk. The simulator found the learner's case (seed 9229 at 5756894).

**Symptom.** A rebuild of 256 MiB was unfinished after 90 s. Once read errors no longer removed a former member, a learner that had lost the table page of a
region without live versions failed its proof forever: a rebuilt primary has not allocated that region, and never sends it.

**Cause.** The first damaged read ended the session, and the next one started after a backoff of up to 5 s. Learners started no repairs.

**Fix.** The base lane and the prover repeat the failed step while the block is repaired, for up to two failure timeouts. A learner repairs its blocks during its session.

**Cost.** Each of the three sessions of a learner whose disk fails all reads lasts at least 2 s.

**Failed attempt.** At first such a learner passed its proof, because the digest read the repaired blocks from memory. A learner's digest that overlaps a repair's
write is now repeated.

**Tests.** `repair_damaged_primary_within_one_session` and `repair_lost_region_that_only_the_learner_has_allocated` in the simulator's `repairs.rs`.
