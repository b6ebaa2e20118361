# One replica file that cannot be opened stops the server's start (kept)

**Found by** a model, by reading. A store test confirmed it: with one damaged inode, the start fails with an error that names the file.

**Attempt.** The start quarantined that replica and its clones instead, and their checkpoints omitted the writes to that file so that the WAL could be freed.

**Why it was undone.** A model tester noted that the same errors can be transient. The omitted writes may then be the only copy of saved data, and an intact replica needs a
rebuild or a forced recovery. A server that does not start loses nothing, and its replicas are rebuilt elsewhere like those of any dead server.

**Test.** `start_although_one_replica_file_cannot_be_opened` is an expected failure.
