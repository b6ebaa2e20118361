# Stopped readers filled the gateway's memory

**Found by** a model tester and a model fixer.

**Symptom.** With six stopped copies of other volumes, a guest's 4 MiB write got no answer. With three stopped reads of 32 MiB at the lowest `memory_limit`, neither did another reader's.

**Cause.** An unsent reply keeps its reservation without a timeout, and readers could reserve the whole pool and the whole reserve.

**Fix.** Read-only exports reserve from a share that is 32 MiB smaller than the pool. A read that has waited for 1 s continues in chunks of 16 KiB, which need no reservation. Its remainder stays in the
connection's input as a shorter request, so a reload passes it on without a new format.

**Rejected.** Closing a stopped reader breaks a paused client. Dropping its unsent data and reading it again cannot report an error once the reply's header is sent.

**Cost.** Readers have 32 MiB less. A split read has one chunk in flight, and can see part of a concurrent write.

**Limit.** A simple reply cannot be split, for the same lack of an error report. Such clients, which include Tervol's exports, can still wait for stopped readers
(`read_with_simple_reply_while_stopped_readers_fill_reader_reserve`, an expected failure). Stopped writable clients of several volumes can still fill the pool.

**Tests.** `write_while_stopped_readers_of_other_volumes_hold_memory`, `read_while_stopped_readers_fill_reader_reserve` and `answer_split_reads_with_their_data_or_first_error`.
