# `replica export` accepted a damaged WAL

**Found by** a model tester, who flipped a bit in the WAL of a killed server.

**Symptom.** The command exited with 0, and the image lacked 56 of 64 acknowledged writes. Only a warning said so.

**Cause.** Damage to the log makes a replica suspect but leaves it complete, and the export refused only incomplete ones.

**Fix.** The current content of a suspect replica needs `--salvage`. Its snapshots do not, because a snapshot that the replica has is complete.

**Cost.** Scripts that export such replicas need that flag.

**Test.** `export_head_of_suspect_replica_only_with_salvage`.
