# A repair made blocks of a later clone unreadable

**Found by** `lose_nothing_to_repairs_and_crashes_during_transient_read_errors`. Its seed 26 failed once the WAL's erasure had changed the order of its I/O. Without the erasure, seed 1890 fails in the same way.

**Cause.** A table page that replaces a lost one flags the versions that were logged after that one. A clone of a snapshot from before the replacement reads only blocks with that flag or a restoration mark. A later repair
inserts an unflagged copy of such a version, and the next table merge kept the flag only for existing clones. A clone that was created afterwards took the block for lost on that replica. No read returned wrong data.

**Fix.** The merge keeps the flag of each live version.

**Test.** `read_later_clone_after_repair_of_blocks_that_have_outlasted_a_lost_page`.
