# A backup was written under an unmounted directory

**Found by** a model tester.

**Symptom.** The repository's file system was unmounted for a second. `create` succeeded, but some packs lay under the mount point, and the restore failed.

**Cause.** `LocalFileSystem` resolves the path of each object and creates its missing parents. Nothing read the backup's objects back.

**Fix.** The directory stays open, and all paths go through `/proc/self/fd`. Before a backup is completed, its stored root and indexes are read, and each
window's packs are listed.

**Rejected.** Comparing the directory's inode around each write misses an unmount and a mount within one write.

**Cost.** One read and one listing per GiB that has data. A directory repository needs `/proc`.

**Tests.** `write_to_the_opened_directory_after_its_path_has_changed`, `confirm_no_backup_whose_own_pack_has_disappeared`.
