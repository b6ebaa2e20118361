# After a reload, a read overtook a closed connection's write

**Found by** a model tester.

**Symptom.** A connection closed with an unanswered write while all disks stalled, and the gateway reloaded. Another connection read the old block, and a second later the new one.

**Cause.** Only the gateway ordered reads behind such writes, and a reload drops them. It keeps the attachment generation, so the primary opened the new stream at once.

**Fix.** If the previous stream has unanswered requests, the primary opens the next one only after its log is saved.

**Rejected.** A reload that waits for those writes would fail while a dead client's volume is unavailable.

**Cost.** After a reset of the stream, reads wait for the writes that were in flight.

**Test.** `open_stream_only_after_earlier_writes_are_saved`.
