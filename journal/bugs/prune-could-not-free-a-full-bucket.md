# `prune` could not free a full bucket

**Found by** a model tester.

**Symptom.** With MinIO's disk full, `prune` failed with the advice to delete objects, which no command could then do.

**Cause.** A prune writes the catalog before it deletes anything, and only a directory has a reserve file for that.

**Fix.** After that refusal, the prune first deletes what the catalog would no longer need, and then tries again. It spares each volume's latest backup, which a
concurrent `create` may take as its base. An interrupted prune leaves listed backups without data, which no policy counts.

**Rejected.** A reserve object: MinIO refuses writes below a share of its disk, so no fixed size suffices.

**Tests.** `prune_a_store_that_takes_no_new_catalog`.
