# At a shutdown, two threads raced for a nested mount

**Found by** a model's reading. It was not seen on a real machine.

**Cause.** Each device's thread unmounted everything below its mounts, including the mounts of other devices. If it won the race for a stalled device, it waited there, and its own healthy file system stayed mounted until the timeout.

**Fix.** Each mount belongs to the thread of its own device, or else to that of its nearest parent on a mapped device. The parent's thread retries until the child is gone.

**Test.** `assign_each_nested_mount_to_one_device`.
