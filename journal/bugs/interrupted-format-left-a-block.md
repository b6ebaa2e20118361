# An interrupted format left a volume unmountable

A model tester killed the driver during `mkfs` on a volume of 8 GiB.

**Cause.** The kernel splits a discard every 4 GiB less 512 bytes. Two partial trims left a block allocated, and the driver formats no volume with data.

**Fix.** The driver discards in steps of 1 GiB.

**Test.** `repeat_interrupted_format_but_never_format_data`.
