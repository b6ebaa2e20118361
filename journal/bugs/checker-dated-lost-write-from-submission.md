# The simulator dated a lost write from its submission

**Found by** seed 410005087, on a build of 0.3.1: a learner was promoted with an unreadable block, "but no fault has hit" it since its proof.

**How it showed.** The learner had received a guest's write through the log. A checkpoint submitted that block 4 µs before the digest record arrived, and the disk lost the write.
The proof took the block from memory, because the write completed 8 ms later.

**Cause.** The checker accepts damage that follows the proof's read, which includes every guest write that reaches the data file later. The simulated disk executes half of its
writes at their submission and half at their completion, so it accepted this very sequence in half of the cases.

**Fix.** A lost data write dates from its completion. The page that a misdirected write destroys still dates from the moment of the damage.

**Rejected.** A proof that waits for the write-back would move the boundary by one write: the next guest write is unread again. The manual now names that boundary.

**Test.** That seed, and `date_lost_write_from_its_completion_in_the_same_boot`. The mutations that skip a proof's reads are still caught.
