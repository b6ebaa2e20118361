# `volume unmap --force` waited for an earlier `unmap`

A model tester ran both commands while the gateway was down.

**Cause.** The first command flushed the device while it held the lock of all mapping commands.

**Fix.** An unforced command takes the lock only for the detach. It does not need it earlier, because the kernel compares the device's URI. Holding the device open during a forced disconnection would replace the lock, but an open waits for another process's last close.

**Test.** `refuse_to_unmap_device_below_loop_device_or_with_another_name`.
