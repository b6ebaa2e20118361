# One replica file that could not be opened stopped the server's start

**Found by** a model, by reading. A store test confirmed it: with one damaged inode, the start failed with an error that named the file.

**Cause.** The start opened every file, and took any error for one of the whole directory.

**Fix.** The start quarantines that replica and its clones, but only in memory: they get no checkpoint, so the manifest and the WAL keep all that a later start needs. The server reports a stalled disk and runs nothing in that shard
until a list of assignments shows that each of those volumes has evicted the replica and has two voters. Only then does the quarantine become permanent, and the controllers retain and replace the replica as after any damaged index.
It retries the file every 5 s meanwhile, and exits if that succeeds, so that its next start uses the replica. A missing permission still stops the start, because the operator can correct it without a rebuild.

**Failed attempts.**

- The first fix quarantined the replica at once, and its checkpoints omitted the writes to that file. A model tester noted that the error can be transient, and that those writes may be the only copy of saved data. It was undone.
- Without the reported stall, the waiting server answered pings, so its peers evicted it only after ten failure timeouts.
- The waiting server first exited after 20 failure timeouts. A model tester's script restarted it as systemd does, and each registration restarted the delay before the replacement of its other replicas.
- A model tester showed that a clean stop stored the provisional quarantine's flag with the replica's own stop record, so an intact replica lost its vote. Such a replica now gets no record (`keep_vote_after_clean_stop_with_unopenable_file`).
- A second fix let the server run its other volumes after 20 failure timeouts. It copied the used part of the WAL to a file of its own, and kept the affected replicas silent and unchanged. Its scenarios and a seeded crash test passed.
  It was reverted, because model testers found three bugs in it on real processes, none of which lost data:
  - The quarantines were confirmed all together, so one needed replica kept an expendable one silent on a server that counted as online. That volume's catch-ups stalled, which delayed its rebuild on a spare server.
    Confirming each quarantine singly passed a new scenario, but did not cover replicas that share a clone source, and was not run on real processes.
  - A silent replica lost the proof of its clean stop at the next stop, so its volume needed `recovery resume`.
  - After a crash under load, a checkpoint round started before the copy and waited forever for that replica. The shard hung once its WAL was full, while it counted as online.

  The server also still waited without space for the copy, and if a second such replica appeared while a copy existed.
- Running only evicted replicas, as quarantined learners, failed its scenario, because a set of two never evicts its backup.

**Remains.** The waiting server sends no inventory, so it stalls a controller recovery that counts it. If the volume may need the replica, the server cannot run its other volumes either: the replica's entries keep the shared WAL from being reused. Moving them to a file of their own needs a new format; see the reverted attempt.
The start also fails if the quarantine itself would write to that file, which is true of the last data file and of a later generation of the index.

**Cost.** Such a start takes about one failure timeout longer. The file stays until a start can open it. `replica export` treats the replica as incomplete, and no longer refuses the others of its shard.

**Tests.** `start_although_one_replica_file_cannot_be_opened`, and the scenarios `rebuild_replica_with_unopenable_file` and `keep_last_copy_with_unopenable_file`.
`start_beside_unopenable_file_of_degraded_volume` is an expected failure.
