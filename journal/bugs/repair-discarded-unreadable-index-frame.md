# A repair turned transient read errors into permanent damage

**Found by** the simulator, in 1 of 20,000 seeds. All reads of a volume's sole member failed for 9 s. After the disk had recovered, a snapshot stayed
unreadable, and every rebuild ended with `SourceDamaged`.

**Cause.** The member asked its learners for the blocks. They were behind its last write, so their replies could only restore versions whose stamps the member
still had. That restoration nevertheless replaced the unreadable index frame, and so discarded the stamps of up to 256 regions.

**Fix.** A restoration skips a region whose frame is unreadable. Only a merge that may replace lost stamps discards the frame.

**Cost.** If a frame stays unreadable, all its blocks wait for a current reply.

**Test.** The scenario `keep_unreadable_index_frame_despite_outdated_repair`.

With this fix, the seed failed for [a second cause](repair-discarded-unreadable-metadata.md).
