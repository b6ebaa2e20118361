# A small ext4 volume lost synced files

A model tester restored a snapshot of a 4 MiB claim. Writes to a second file overwrote a file that had been synced.

**Cause.** `mkfs.ext4` silently omits the journal below 2,048 blocks. Without one, `fsync` does not write the block bitmap, and the driver never ran `e2fsck`.

**Fix.** A new ext4 volume is large enough for a journal. An existing file system without one gets `e2fsck -p` before a writable mount. Checking every ext4 volume was rejected: the journal makes that unnecessary, and a damaged volume should wait for its operator. Blocks of 1 KiB would fit a journal into 2 MiB, but not on LUKS with 4 KiB sectors.

**Test.** `keep_synced_file_in_snapshot_of_ext4_without_journal`, `leave_room_for_journal_of_ext4`.
