# A restart just after the last clone's deletion leaked its shared blocks

**Found by** a model tester, who stopped a server 0.3 s after deleting the last clone of a deleted snapshot.

**Symptom.** That server kept 96 MiB for a volume of 48 MiB.

**Cause.** The clone's deletion is durable first. The garbage marks in its source follow with the source's next checkpoint, and no start recomputed them.

**Fix.** The manifest lists the cloned snapshots of each checkpoint. A start that finds one without a reader marks the source's regions again.

**Cost.** A few bytes of the manifest per cloned snapshot. Space that release 0.1.0 has leaked in this way returns at the next merge of each region.

**Test.** `free_the_versions_of_the_last_clone_after_a_crash` in `tervol-storage`.
