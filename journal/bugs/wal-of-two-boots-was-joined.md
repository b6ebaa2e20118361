# Replay joined the WAL batches of two boots

**Found by** simulator seed 70007620.

**Symptom.** A copy of a promoted replica's disk recovered with a snapshot of LSN 193 and a log that ended at LSN 185 of an earlier epoch. It was not suspect.

**Cause.** The disk lost every manifest write of one boot, to both copies. The next boot read the manifest of the boot before, so it repeated the lost boot's
generation and WAL positions. The controllers noticed the old disk, and the replica was rebuilt correctly. But the lost boot's batches were still valid under
the salt (disk ID, generation, position). Replay continued from the last new batch into them, and applied their entries to the rebuilt replica.

**Fix.** The salt includes the random boot ID, which the manifest stores with each WAL segment.

**Rejected.** The start could search the ring for batches of the next generation, and skip that generation. It would miss two lost boots in a row, and any
page that it could not read at that time.

**Tests.** `ignore_the_wal_batches_of_a_boot_whose_manifest_writes_were_lost` in `tervol-storage`, and the scenario
`rebuild_after_all_manifest_writes_of_a_boot_are_lost` with its mutation.
