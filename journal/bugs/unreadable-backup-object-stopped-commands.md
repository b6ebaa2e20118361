# An unreadable object stopped `verify`, `prune` and every later backup

**Found by** a model tester.

**Symptom.** MinIO answers 503 for an object with a flipped bit. `verify` then gave no verdict for any backup. For ordinary damage, it named only one object per
backup.

**Cause.** Only a missing object or a failed authentication counted as damage, and all other errors ended the command. The verifier kept one message per backup.

**Fix.** An object whose read fails while the store still lists the catalog is *unreadable*. `verify` lists each such or damaged object, `create` stores its
data again, and `prune` keeps what it may refer to and continues. A status 404 means a missing object only under the same condition.

**Rejected.** Treating it as damaged: 503 also means throttling, and a restore would delete its volumes. The restore keeps them, and its error names both ways
to continue.

**Tests.** `name_every_damaged_or_unreadable_object_and_verify_the_other_backups`, `keep_the_packs_of_an_unreadable_index_and_prune_the_other_volumes`,
`report_no_damage_while_every_request_gets_status_404`.
