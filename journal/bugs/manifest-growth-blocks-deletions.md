# A growing manifest blocked deletions on a full disk

**Found by** two model testers. Another file filled a disk completely, and several hundred snapshots were created.

**Symptom.** `volume delete` succeeded, but that server freed nothing.

**Cause.** A checkpoint added its larger entry to the manifest, whose writer then waited for space to extend both copies. The removal of files waits for that writer.

**Fix.** A checkpoint extends the copies before it adds its entry. Only that checkpoint waits for space, and the slack stays free for deletions. Writing into the
slack instead, as the testers suggested, would only have raised the number of snapshots that it takes.

**Cost.** The first checkpoint that grows after a start rewrites the slack of both copies.

A model fixer suspected the same of headers, which grow with each election. Their checkpoints can wait too, but the WAL keeps the headers across a crash, and a
deletion ends the wait. `keep_headers_that_outgrow_the_manifest_on_a_full_disk` passes with no change to the code.

**Test.** `delete_a_replica_while_snapshots_outgrow_the_manifest_on_a_full_disk` in `tervol-storage`.
