# Long read errors made a sole member discard its metadata

**Found by** a model fixer who read the code. In the simulator, all reads of a sole member failed for 11 minutes, and a learner repaired one region. After the disk
had recovered, another region stayed lost, with the only copy of a saved write.

**Causes.** A [replaced index frame, or a table page that clones need](repair-discarded-unreadable-metadata.md), was discarded after 10 minutes, whether or not
another copy existed. And once writes to one replica had exhausted the memory for changes, every waiting rewrite on that shard was forced.

**Fix.** The timeout does not apply while the replica, or a clone that reads its files, is one of fewer than three members. The store reads that from the header.
Only the waiting rewrite with the most changes is forced.

**Cost.** A degraded volume reads a bad sector in a frame every 15 s until its regions are repaired, and frees the space of a kept page's region later.

The bounds on memory needed [another fix](writes-discarded-unreadable-metadata.md).

**Tests.** The scenario `heal_sole_member_after_11_minutes_of_read_errors`, and the store's `keep_a_replaced_frame_while_its_volume_is_degraded`,
`keep_an_unreadable_table_page_while_a_clone_is_degraded` and `keep_a_replaced_frame_while_writes_force_the_rewrite_of_another_index`.

**Superseded** by [one rule for last copies](../last-copy.md), which closes the remaining cases.
