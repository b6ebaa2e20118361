# `volume map` returned a snapshot's device that had failed

A model tester removed a grant and added it again. The command printed the old device, whose reads all failed.

**Cause.** The command tested a new connection, but the kernel keeps the old one.

**Fix.** It reads one block of the device, and otherwise maps another.

**Test.** `map_snapshot_again_after_its_device_has_failed`.
