# A catch-up promoted a damaged replica

**Found by** model testers, who flipped a bit on an evicted backup, and in an image that a clone's new replica inherited from its server.

**Symptom.** The replica was declared in sync, and `volume verify` failed at once. That breaks P3.

**Cause.** The proof read only data stamped after the learner's watermark.

**Fix.** With each digest, the learner also reads the older data of its regions and verifies the checksums, which the barrier compares with the primary's.
Damage is repaired within the session. A resumed session skips what its predecessor has proved, unless the learner has restarted: a model tester had
flipped bits there while it was stopped (`read_proven_regions_again_after_learner_restarts`).

**Cost.** Each catch-up reads the whole replica on the learner's disk, and each clone's learner reads the whole image. Nothing more is sent. Guest I/O waits
for that read if the volume has a single member.

**Test.** `repairs::repair_unchanged_blocks_before_promotion`. The simulator's audit of a promotion no longer excuses flipped bits in data or table files
that precede the learner's first session.
