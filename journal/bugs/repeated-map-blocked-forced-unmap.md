# A repeated `volume map` of a stalled device blocked `unmap --force`

**Found by** a model tester, with a mapped snapshot whose servers had stopped. Every other `volume map` of the machine hung too.

**Cause.** The command held the machine's lock while it read the existing device, and while it drained one for a growth. Not even `SIGKILL` ends such a wait.

**Fix.** It does both without the lock. It then looks again under the lock, so that concurrent commands still map one device.

**Test.** `map_and_force_unmap_while_repeated_map_waits_for_stalled_snapshot`.
