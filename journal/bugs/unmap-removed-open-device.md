# `volume unmap` removed a device that was in use

A model tester kept a partition or a loop device open. The command succeeded, and the cached writes were lost.

**Cause.** It looked for users in `/proc`, which shows neither partitions, loop devices, memory mappings nor other PID namespaces.

**Fix.** The kernel decides. The command opens the device, sets `NBD_CFLAG_DISCONNECT_ON_CLOSE`, closes it, and clears the flag if the device is still there. Extending the search was rejected, because it can never be complete, and races with a new user. The search remains only to name a process.

**Test.** `refuse_to_unmap_device_below_loop_device_or_with_another_name`.
