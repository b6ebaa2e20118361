# A file system that buffers `O_DIRECT` writes could hide a writeback error

**Found by** a model's [review of the specifications](../specification-review.md). No run has shown a loss.

**Cause.** Linux reports a failed writeback once per open file. A write with `RWF_DSYNC` could take the ENOSPC of an earlier write and be retried, and the next
flush would succeed without the earlier data. The server avoided that only where opening with `O_DIRECT` failed.

**Fix.** It now flushes separately, with every failure fatal, unless `statx` reports direct I/O for the file, or reports nothing on XFS or FUSE.

**Cost.** On other file systems, and on ext4 before Linux 6.1, each durable write takes a thread and a second system call. That was not measured.

**Test.** `assume_buffering_unless_the_file_system_rules_it_out` in `tervol-storage`.
