# One replica file that could not be opened stopped the server's start

**Found by** a model, by reading. A store test confirmed it.

**Symptom.** With one damaged inode, the start failed with "Structure needs cleaning", so all replicas of the server were unavailable.

**Cause.** Only [manifest copies](unopenable-manifest-copy.md) were allowed to fail their open.

**Fix.** If every attempt fails with an error that names a damaged inode, the replica and its clones are quarantined, and then rebuilt. Errors of permissions, of the
mount and of resources still stop the start, because an operator can correct them without a rebuild. The name can be neither removed nor reused, so new replicas and
index generations skip it. The quarantined replica's checkpoints omit their writes to that file, which reads as damaged anyway.

**Failed attempt.** The first version quarantined the clones at every start. A forced recovery continues in a clone of the quarantined replica, so its survivor lost
its vote at the next restart. That version would also have rewritten an intact index into an unopenable next generation.

**Cost.** None without such a file.

**Tests.** `unopenable_files` in `tervol-storage`, and the fault test `rebuild_replica_whose_data_file_cannot_be_opened`.
