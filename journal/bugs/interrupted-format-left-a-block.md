# An interrupted format left a volume unmountable

A model tester killed the driver during `mkfs` on a volume of 8 GiB.

**Cause.** The kernel splits a discard every 4 GiB less 512 bytes. Two partial trims left a block allocated, and the driver formats no volume with data.

**Fix.** The driver discards in steps of 1 GiB.

**Test.** `repeat_interrupted_format_but_never_format_data`.

The tester's script later ended in an error, because it waits for data in the last blocks, which a format [no longer writes](format-on-lost-node.md). It passes for ext4 and xfs
if it kills the driver during `mkfs` and writes those blocks itself.

## After a reboot

A model tester read that an unstage removed the marker without a discard if the device was gone. It now maps the marker's token first. The end of `repeat_format_that_was_interrupted_on_lost_node` tests that.
