# A clone lost readable blocks with its source's table page

**Found by** the simulator, and then by two model testers on real processes.

**Symptom.** After a source's damaged table page was repaired or recovered by force, its clones read the region as EIO, also clones created later.

**Cause.** The page that replaced a lost one recorded a single `lost_lsn`, and every clone of an older snapshot treated all its inherited blocks as lost.

**Fix.** That page keeps, per version, whether it is newer than the lost one. A source's restoration marks count for the clones of every snapshot that it had
during the repair, and the manifest lists those snapshots. The simulator's checker had accepted damage in any clone on a repaired server; it no longer does.

**Cost.** One byte per version in such a page, and a checkpoint of the source at the first clone of a snapshot.

**Tests.** In `tervol-storage`: `keep_readable_blocks_of_a_clone_when_its_source_replaces_a_lost_page`, `inherit_no_lost_page_that_the_source_has_restored`
and `inherit_no_lost_page_through_a_repaired_clone`.
