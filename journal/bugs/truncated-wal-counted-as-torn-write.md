# A truncated WAL file counted as a torn write

**Found by** a model tester, who cut the `wal` of a killed server from 32 MiB to 1 MiB.

**Symptom.** `replica export` exited with 0, although 800 of 1,024 acknowledged blocks were zero. A server that started on that directory kept its votes.

**Cause.** Bytes beyond the end of a file read as zeros, and the batches that would have witnessed the lost ones were gone too.

**Fix.** A WAL below its formatted size is damaged, so all its replicas become suspect. The start then fills the file again. Searching for data at its end was rejected, because a sparse copy of an intact WAL has none there.

**Cost.** One `fstat` per start.

**Test.** `mark_replicas_suspect_until_cleared_when_the_wal_file_is_truncated`.
