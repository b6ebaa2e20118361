# Stopped readers filled the gateway's memory

**Found by** a model tester and a model fixer.

**Symptom.** With six stopped copies of other volumes, a guest's 4 MiB write got no answer. With three stopped reads of 32 MiB at the lowest `memory_limit`, neither did another reader's.

**Cause.** An unsent reply keeps its reservation without a timeout, and readers could reserve the whole pool and the whole reserve.

**Fix.** Read-only exports reserve from a share that is 32 MiB smaller than the pool. A snapshot's read that has waited for 1 s continues in chunks of 16 KiB, which need no reservation. Its remainder stays in the
connection's input as a shorter request, so a reload passes it on without a new format. A `BLOCK_STATUS` is shortened instead.

**Rejected.** Closing a stopped reader breaks a paused client. Dropping its unsent data and reading it again cannot report an error once the reply's header is sent.

**Regressions.** The first version also split the reads of live volumes, and a model tester saw half of a 32 KiB write in 12 of 97 of them. Readers of throttled volumes and the replies that a reload
inherits also bypassed the share. They now count against it.

**Cost.** Readers have 32 MiB less, so fewer stopped ones exhaust their memory. A split read has one chunk in flight.

**Limits.** Stopped readers can still block the read-only clients of live volumes (`read_while_stopped_readers_fill_reader_reserve`). A simple reply cannot be split, so they also block such clients, which include
Tervol's exports (`read_with_simple_reply_while_stopped_readers_fill_reader_reserve`). Both tests are expected failures. Stopped writable clients of several volumes can still fill the pool, as a model tester showed with nine
(`write_while_stopped_writers_of_other_volumes_hold_memory`, also an expected failure). No fix was attempted for these three: a share for all reads would still block a guest's reads, and any bounded reserve can be filled.

**Tests.** `write_while_stopped_readers_of_other_volumes_hold_memory`, `read_snapshot_while_stopped_readers_fill_reader_reserve`, `answer_split_reads_with_their_data_or_first_error`,
`split_no_read_of_mutable_export`, `admit_largest_write_beside_restored_replies_of_readers` and `admit_largest_write_beside_throttled_and_unthrottled_readers`.

**Replaced.** [Eviction](../stopped-clients.md) has since replaced this fix and its unit tests, and removed its limits.
