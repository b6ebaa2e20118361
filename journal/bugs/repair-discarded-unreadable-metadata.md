# A repair discarded unreadable metadata that it did not replace

**Found by** the simulator, for a clone, and by a model fixer who read the code. All reads of a volume's sole member failed for 10 s.
After the disk had recovered, the volume needed a forced recovery that zeroed intact blocks.

**Causes.** A repair supplies the live versions of some blocks of one volume, but it discarded more than that:

- An index frame describes 256 regions. A learner that had verified one of them gave a current reply, whose merge discarded the whole frame.
- Clones read their origin's frames and table pages. The origin's peers lack the versions of a deleted snapshot, yet its repair replaced both.
- Hole punching took those versions for gaps while their table page was unreadable.
- It also punched the original of a repaired version before the copy was durable, so a crash lost both. The new property test found this in about 1 of 250 seeds.

**Fix.** The replacement of an unreadable frame is reversible. The store retries the read, also after a restart, and gives each region that is still
lost its page and deltas back. That is safe because only a new table page frees a region's space. Rewrites of the index wait meanwhile. An unreadable table page
that clones may need is neither merged nor punched, and no original is punched before the checkpoint of its copy.
No stored type has changed: a start finds the replaced frames in the index log.

**Rejected.** A reply could name the learner's watermark for the whole group, but that protects neither clones nor a member whose peer fails after one reply.
If a sole member never replaced a frame, no learner could repair a bad sector in one.

**Cost.** While a rewrite waits, a shard keeps up to 131,072 further changes, or 8 MiB, in memory. A bad sector is read again for at least 10 minutes, unless
all its regions get new pages earlier. The space of a kept page's region is freed later.

**Limit.** A store cannot tell a transient error from a bad sector, which must not stop its writes for good. So a frame or page may still be discarded after
10 minutes of errors, or once those changes, or 4,096 dead deltas of the region, have accumulated. [A later fix](long-read-errors-discarded-metadata.md) narrows that.

**Tests.** The scenarios `heal_clone_after_transient_read_errors_of_its_sole_member` and `heal_after_repair_from_partly_verified_learner`, and the store's
`transient_read_errors`. Its property test mixes records, clones, repairs, read errors and crashes, and compares all replicas with the model.
