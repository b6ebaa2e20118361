# A shutdown lost the cached data of a loop-mounted image

**Found by** a model tester. A file in a FAT image on a mapped device, or in an ext4 image without barriers, had 0 bytes after `mapper --remove-devices`.

**Cause.** The command called `sync` once. That visits the outer file system first, so what the inner one then writes stays in the outer page cache. Five earlier runs had missed it, because an inner ext4 with barriers flushes its image.

**Fix.** One further `sync` per attached loop device, up to four. The loop device is still not removed, so the command waits for its timeout of 30 s.

**Regression.** At first every loop device of the machine counted. Beside four unrelated ones and a process that kept writing, a second model tester's removal took 146 s instead of 66 s. A read-only loop device no longer counts,
and neither does one whose backing file is known to be on tmpfs or on another disk. In doubt it counts.

**Wrong guess.** The first test added the image to the test with a stalled device, and passed without the fix. Probably the inner file system had been written back while `sync` waited for that device.

**Tests.** `write_cached_data_of_loop_mounted_image_at_shutdown`, `skip_only_backing_files_that_are_known_to_be_on_no_mapped_device`.
