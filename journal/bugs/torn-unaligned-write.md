# An unaligned write within the atomic size was torn

**Found by** two model testers.

**Symptom.** Of a write of 1 MiB at offset 512, a snapshot or a gateway's crash kept all but the last 512 bytes.

**Cause.** `split_request` measured the limit from the start of the first block, so the write became two log records.

**Fix.** A write of at most 1 MiB is not split. A record could already have 257 blocks. The fix has no cost.

**Test.** `send_unaligned_write_of_maximum_transfer_size_as_one_operation`.
