# A recovered volume listed no snapshot, and was deleted with them

**Found by** a model tester. After a controller recovery without a directory and `recovery accept`, `snapshot list` was empty, and `volume delete --purge` needed no `--with-snapshots`.

**Cause.** The controllers learn the snapshots from the volume's first primary with a quorum. Until then, they took the empty registry for the truth.

**Fix.** In that state, the list waits 2 s and is then refused, and a deletion without `with_snapshots` waits. One with it is retained like that of a volume with snapshots.

**Regression.** The first version also took the registry after a forced recovery for unknown, as a model tester found. The rule now covers only a volume that has had a controller recovery.

**Cost.** Both also hold for such a volume without snapshots, until it is available, and again after a later forced recovery of it.

**Test.** `delete_no_recovered_volume_before_its_snapshots_are_known`.
