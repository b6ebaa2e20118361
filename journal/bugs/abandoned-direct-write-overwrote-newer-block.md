# An abandoned direct write overwrote a newer block

**Found by** a model tester, with a file system that delays one write.

**Symptom.** A guest wrote sequentially, and `volume clone` ran while a disk delayed one of those writes. The guest then overwrote a block of it. That replica
later had the old data under the new checksum. With the same delay on three disks, the acknowledged block read as EIO.

**Cause.** A clone moves the queued writes of its source into the WAL, and a redirected write that has not finished then carries its data there. Its disk write stays in flight.
The later parts of the stream had finished, and made the same chunk the region's home. The newer block was written there in place, and the old write landed on it. The write's pin
only kept a freed chunk from being reused. A rebuild that starts a clone from a local snapshot takes the same path, without any command.

**Fix.** `schedule_all_writes`, the only place that abandons a write, turns the pin into a reader of the write's blocks. Until the disk write ends, new versions of those blocks take
other addresses, whether they come from the log or from a peer, and no punch covers them.

**Wrong guess.** The first test applied the abandoned record before it appended the later parts. That closes the stream's chunk, so it passed without the fix.

**Cost.** Overwrites during such a delay take slots.

**Tests.** `keep_a_write_that_overtakes_a_part_abandoned_for_a_clone` and `keep_a_write_that_overtakes_a_part_abandoned_for_the_rebuild_of_a_clone`.
