# An unreadable table page stopped the writes of its whole server

**Found by** a model, by reading. A store test confirmed it.

**Cause.** A table page that cannot be read is kept while a clone may need it, so the deltas of its region are never merged. At 4,096 dead ones, the store bounded them by reporting a full disk. That
evicted every written replica of the server, and failed the writes of each degraded volume.

**Fix.** Only that replica counts as full: in its acknowledgments, in its primary's admission of writes, and in a new optional field of the server's space report. The controllers use the field wherever they decided
about one replica by its server's flag: handovers, elections, catch-ups and the volume's status. So a primary hands over, a backup is evicted, and it catches up once the page is readable or no longer needed.

**Rejected.** Dropping the dead deltas without the page would need no eviction. But a delta can share its slot or chunk with a version of the page, which the later merge would free a second time. And a recovered index
frame would bring back deltas whose space was reused. Overwriting dead deltas in place frees nothing, but every write that meets a reader still adds one.

**Cost.** The volume has two members until the clone is repaired, or the replica is rebuilt elsewhere. A controller of 0.3.0 ignores the field, so it does not move a blocked primary, whose guest gets ENOSPC.
Trims are still admitted, as on a full disk, and only the general limit on deltas bounds them.

**Tests.** `accept_writes_of_other_volumes_while_a_clone_needs_an_unreadable_table_page`, and the scenario `write_beside_table_page_that_a_clone_needs`.
