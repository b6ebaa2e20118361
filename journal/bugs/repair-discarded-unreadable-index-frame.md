# A repair turned transient read errors into permanent damage

**Found by** the simulator, in 1 of 20,000 seeds. All reads of a volume's sole member failed for 9 s. After the disk had recovered, a snapshot stayed
unreadable, and every rebuild ended with `SourceDamaged`.

**Cause.** The member asked its learners for the blocks. They were behind its last write, so their replies could only restore versions whose stamps the member
still had. That restoration nevertheless replaced the unreadable index frame, and so discarded the stamps of up to 256 regions.

**Fix.** A restoration skips a region whose frame is unreadable. Only a merge that may replace lost stamps discards the frame.

**Cost.** If a frame stays unreadable, all its blocks wait for a current reply.

**Test.** The scenario `keep_unreadable_index_frame_despite_outdated_repair`.

**Remains.** With the fix, the seed fails for a second cause. Its volume is a clone, and shares the frames of its origin. The origin has other members, so
its repair is current and replaces the frame. That repair does not cover the clone if the cloned snapshot has been deleted, or while the origin's replica is
being rebuilt. If the clone has one member, and a write after its learners' watermarks, it stays unavailable although they hold the inherited versions.
`heal_clone_after_transient_read_errors_of_its_sole_member` is an expected failure.

A fix was not attempted. A learner's reply is complete for the inherited versions, but a restoration mark also hides the clone's own table page.
The store needs a mark that replaces only the inherited versions.
