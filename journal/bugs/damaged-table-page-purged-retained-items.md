# An unreadable table page would have purged retained items

**Found by** a model, by reading. A store test and a controller test show the two halves; it was not seen on real processes.

**Cause.** While a clone needs an unreadable table page with 4,096 dead deltas, its server reports a full disk. The leader purges one retained item of a full server in each round, whatever its free space,
so deleted volumes would be lost although their purge frees nothing that the server lacks.

**Fix.** The space report says when damage is the only cause, and the leader then purges only by the free space.

**Rejected, without being built.** Refusing only the writes of the affected replica. The controllers know fullness only per server, so they would hand over no such primary, and would readmit such a backup after
each eviction, with more deltas each time. The server therefore still refuses the writes of all volumes until the clone is repaired.

**Cost.** One optional field in the heartbeat. A server or a leader of 0.3.0 behaves as before.

**Tests.** `purge_nothing_for_a_server_that_only_damage_blocks` and `replace_an_unreadable_table_page_after_the_requested_repair_of_its_clone`.
