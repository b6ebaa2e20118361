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

**Second fix.** If the replica was retained, or its volume had one other member, the server still ran nothing, because the replica's entries kept the shared WAL from being reused. After 20 failure timeouts it now copies the used part of the WAL to
`wal.parked`, and runs its other replicas. It withholds these: they stay silent and keep their votes, and a later start that opens the file finds them intact. Each change of their configs causes a full list, which may make them expendable.

The first version of it ran only evicted replicas, as quarantined learners. Its scenario failed, because a set of two never evicts its backup. Running a member that way would have cost it its vote for a transient error.
Logging the entries again in the WAL, or as unapplied records in the index, was rejected: a replay would apply them twice, or read chunks that later writes have changed.

**Remains.** The server sends no inventory, because it cannot describe or seal the replica, so it stalls a controller recovery that counts it. Leaving the replica out would pass it off as lost.
Without the copy, the server still waits: before finalization, without space, and if a second such replica appears while a copy exists. `volume recover` waits for a withheld replica until its server is stopped.
The start also fails if the quarantine itself would write to that file, which is true of the last data file and of a later generation of the index.

**Cost.** Such a start takes about one failure timeout longer, and the copy takes up to one WAL of space. The file stays until a start can open it. `replica export` treats the replica as incomplete, and no longer refuses the others of its shard.

**Tests.** `start_although_one_replica_file_cannot_be_opened`, and the scenarios `rebuild_replica_with_unopenable_file` and `keep_last_copy_with_unopenable_file`.
For the copy, the scenarios `start_beside_unopenable_file_of_degraded_volume` and `replace_withheld_replica_once_its_volume_has_two_other_members`, and `tests/store/parked_wal.rs`, with a seeded crash test. `recover_controllers_beside_unopenable_file` is an expected failure.
