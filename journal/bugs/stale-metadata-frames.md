# A stale table page made saved blocks read as zeros

**Found by** two model testers, on real processes with a FUSE disk that delays or drops one write.

**Symptom.** A server was killed while its disk delayed a table write, which completed after the successor had reused that position. 60 of 90 saved blocks
then read as zeros, in a `healthy` volume. A dropped write, or a table file a few seconds old, had the same effect.

**Causes.**

1. Only the directory was locked. Linux closes that descriptor without waiting for the io_uring requests of the process.
2. A frame's salt identifies its location, not its write. Every earlier frame at that location was valid.

**Fix.** Each open file has an `flock`, which a request in flight keeps, and a start waits for it. Every reference to a frame stores the checksum of its
body: the manifest for the index log, the log for groups and free slots, and a directory entry for its table page. A mismatch is handled as damage. The scrub
rewrites a manifest copy with an old sequence number. A start that finds a WAL batch more than one ring after the manifest's tail marks all replicas suspect.

**Rejected.** Comparing only the highest stamp needs no format change, and detects the testers' cases. But a rebuild, a repair or a compaction changes a page
without raising that stamp. The comparison remains for pages that release 0.1.0 wrote, which have no checksum until their next merge.

**Cost.** The server's directory has format version 2, which 0.1.0 refuses. A directory entry takes 32 bytes of memory instead of 28. A start waits
without a timeout while the disk holds a request of its predecessor. A predecessor of release 0.1.0 locks no files, so that start cannot wait.

**Tests.** `wait_for_the_requests_of_an_earlier_process` in `tervol-storage`, and the five tests of its `tests/store/stale_frames.rs`. The metadata
fuzzer now preserves the checksum of each body that it edits, because its edits would otherwise end at the new checks.
