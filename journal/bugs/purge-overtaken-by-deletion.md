# `volume delete --purge` purged nothing beside a plain deletion

**Found by** a model tester.

**How it showed.** With controller flushes of 0.3 s, a plain `volume delete` overlapped one with `--purge`. Both succeeded, and the volume could be restored.

**Cause.** The request finished as soon as the volume was not live. If the plain deletion came even earlier, the answer was `UnknownVolume`, which the client takes for the success of a lost attempt.

**Fix.** A purge that names the volume's ID also finds it while it is retained, and purges it. Its snapshots still need `--with-snapshots`.

**Test.** `purge_volume_that_a_concurrent_deletion_has_retained`.
