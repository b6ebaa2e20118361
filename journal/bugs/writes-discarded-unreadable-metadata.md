# Writes made a replica discard unreadable metadata

**Found by** a model fixer, as the remainder of [an earlier fix](long-read-errors-discarded-metadata.md). A disk failed the reads of metadata while a clone had
its only member there. Its origin took 144,000 blocks of writes. After the disk had recovered, the clone's blocks stayed lost.

**Causes.** After 131,072 changes, memory forced a rewrite of the index, which removed the file with the unreadable frame. And an unreadable table page was replaced
once its region had 4,096 dead deltas.

**Fix.** A rewrite stores a reference to each replaced frame that has not timed out, and its file stays, also across a start. The group's next frame may become
unreadable too. Only that one tells which regions have had a new page since, so frames are recovered newest first, and a damaged one invalidates all older ones.
If a sole member may need an unreadable table page, the store reports a full disk at the bound on dead deltas, and retries the page every 5 s.

**Rejected.** Delaying writes and repairs for a frame would keep a real bad sector from ever being replaced. Freeing dead deltas without their page could free a
chunk twice, because the page may name it too.

**Cost.** Server format 5. While reads fail, each 131,072 changes can leave one more index file. A server that reports a full disk for a page does so for all its volumes,
which then evict it or fail writes. Trims still add deltas to that region, as they do to any region that awaits a repair.

**Tests.** The store's `keep_the_unreadable_metadata_of_a_degraded_clone_despite_writes_to_its_origin`, `recover_replaced_frames_from_earlier_index_files`,
`remove_earlier_index_files_after_their_frames_have_timed_out`, `refuse_writes_instead_of_discarding_the_table_page_of_a_sole_member` and
`accept_writes_once_no_sole_member_needs_an_unreadable_table_page`. `lose_nothing_to_forced_rewrites_during_transient_read_errors` passed 1,500 seeds.

**Superseded** by [one rule for last copies](../last-copy.md), which closes the remaining cases.
