# Reads of unavailable snapshots blocked the writer of a healthy volume

**Found by** a model tester. Five connections held 288 MiB, and a write of 4 MiB was unanswered for 60 s.

**Cause.** The eviction of unsent data had replaced the share of the read-only connections, but it frees nothing while a read is unanswered.

**Fix.** Read-only connections leave 32 MiB of the last tier to the writers again.

**Second fix.** The writers of five unavailable volumes still filled the memory. Their payloads arrive before anything shows that they will wait, so a share for stalled volumes would come too late.
All writers now share two thirds of the last tier, and each volume may have one request beyond that. With the default limit, a healthy volume proceeds beside 26 such volumes with requests of 4 MiB, or 90 with 1 MiB.

**Open.** Enough first requests fill any reserve: six volumes with requests of 32 MiB. A payload cannot be evicted, because the client does not send it again. Executing a large write in pieces, as they arrive,
would execute truncated requests, and would only move the bound to the middle tier's 24 volumes. Neither was built.

**Failed attempt.** A writers' share of 64 MiB instead of 192 MiB passed the test, but only moved the bound from 6 to 8 volumes, and from 27 to 57 with requests of 4 MiB. It would leave every busy volume
but one a single large request. It was reverted.

**Cost.** Readers have 32 MiB less. Once writers hold 192 MiB instead of 288 MiB, a further volume has only one large request and 2 MiB in flight. The effect on throughput was not measured.

**Tests.** `admit_write_beside_reads_of_unavailable_snapshots`, `admit_write_beside_writers_of_unavailable_volumes` and `admit_waiting_write_after_previous_one_of_its_export_while_share_is_full`.

**Replaced.** [One rule for all volumes](../memory-shares.md) has since replaced both shares.
