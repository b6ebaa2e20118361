# A small ext4 volume lost synced files

A model tester restored a snapshot of a 4 MiB claim. Writes to a second file overwrote a file that had been synced.

**Cause.** `mkfs.ext4` silently omits the journal below 2,048 blocks. Without one, `fsync` does not write the block bitmap, and the driver never ran `e2fsck`.

**First fix, which was incomplete.** A new ext4 volume is large enough for a journal. An existing file system without one got `e2fsck -p` before a writable mount, and kept running without a journal.

## The first fix's test failed once in CI

The record had lost the error, so the following is the only cause that was reproduced, and fits the record's times: the file was written about 5 s after the device's first write, when the periodic writeback runs.

In Linux 6.1.197, `ext4_fsync_nojournal` returns early if the VFS inode is clean. The writeback marks it as clean when it has only copied it into a buffer, and the later allocation and extent conversion dirty only that buffer.
`fsync` then succeeds, and the disk has an inode of size 0, or with unwritten extents. Debian's 6.12.124 writes the inode in every `fsync`.

It needs no Tervol. A guest with a plain image file and a writeback every 10 ms synced 1 MiB, and the host checked a copy of the image:

| Mount options | Lost files |
|---|---|
| Default | 20 of 60 |
| `sync` | 29 of 100 |
| `dioread_lock` | 14 of 100 |
| `nodelalloc` | 0 of 100 |
| Default, with data expiring after the default 30 s | 0 of 180 |

The last row is misleading: a new device's share of dirty pages is small, so its first wakeup writes everything. A first version of the new test set `dirty_writeback_centisecs` to 0, which turned out to make that wakeup
immediate. On new NBD devices, 19 of 36 snapshots then had an outdated inode. In 24 further runs, each snapshot was equal to the volume as its gateway returned it, also the 8 with an outdated inode: the kernel had never sent the new one.

`nodelalloc` was rejected, because the early return remains, and also skips the new directory entry.

**Fix.** The driver mounts no ext4 for writing without a journal. It runs `e2fsck`, grows the file system a little, and adds a journal. The publish grows a volume that is too small for that.
Checking every ext4 volume was rejected: the journal makes that unnecessary, and a damaged volume should wait for its operator. Blocks of 1 KiB would fit a journal into 2 MiB, but not on LUKS with 4 KiB sectors.

At first that journal always had 4 MiB. A model tester then could not expand an imported file system of 4 GiB, because an online resize needs a credit for each reserved descriptor block. Such a file system now gets 32 MiB.

Killing `resize2fs` and `tune2fs` at each of their writes left a superblock with an invalid checksum at 16 of 32 points, because they write its fields separately. With `UNIX_IO_FORCE_BOUNCE`, all 16 points recovered.

**Cost.** An old volume below the minimum uses up to 16 MiB more of its quota. One with less than twice its journal free does not mount for writing until it is expanded. A file that 0.3.0's mount has already lost stays lost.

**Tests.** `keep_synced_file_in_snapshot_of_small_ext4_during_writeback` has the steps of the test that failed, with a frequent writeback. `keep_synced_file_in_snapshot_of_ext4_without_journal` now builds
its source with outdated bitmaps itself, so that it does not depend on the writeback. Also `expand_large_ext4_after_adding_its_journal`, `mount_full_ext4_without_journal_for_writing_only_after_expansion` and `leave_room_for_journal_of_ext4`.
