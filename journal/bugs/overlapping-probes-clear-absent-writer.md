# Two overlapping connections cleared an absent writer

**Found by** a model tester, by reading. A unit test confirmed it.

**Symptom.** A multi-writer volume waited for a guest in another PID namespace. Two overlapping connections from that namespace wrote nothing, and left the volume without a writer.

**Cause.** Only the first connection counted as unconfirmed. When it closed, the second one passed for the returned guest. A reload also forgot that a connection was unconfirmed.

**Fix.** All connections with that identity stay unconfirmed until one of them writes, also across a reload. **Cost.** None.

**Tests.** `keep_absent_writer_after_overlapping_unidentified_probes`, `keep_absent_writer_across_reload_during_probe` and `keep_writer_that_becomes_unreachable_during_probe`.
