# Before the finalization, a forced recovery changed a snapshot under its `content_id`

**Found by** a model tester. Replicas differed in a snapshot's region, and `volume recover --from` chose the other content. Later incremental backups inherited the old block.

**Cause.** Only cluster version 7 renews a `content_id`. `volume resolve` required that version, but a forced recovery, which also ends a divergence, did not.

**Fix.** Both use the same check.

**Cost.** Such a volume waits for its servers or for `upgrade finalize`.

**Test.** `recover_differing_replicas_with_snapshots_only_once_their_content_ids_can_change`.
