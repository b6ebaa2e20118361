# Three hangs of kernel devices that have no fix yet

Model testers found them. None loses data.

## A node is lost during a format

The driver formats only a volume without data, and its marker of an unfinished format is on the lost node. The claim must be created again. `repeat_format_that_was_interrupted_on_lost_node` is an expected failure.

Two designs were worked out, and neither was built:

- A marker in a block that `mkfs` does not write. If an operator or release 0.3.0 then uses the volume, the marker stays, and a later staging would discard real data. A check for a complete superblock narrows that, but needs a rule for each of ext4, xfs and LUKS.
- A marker in block 0, with `mkfs` on a dm-linear device whose block 0 is a loop device. One last write replaces the marker by the superblock, which is safe. Every first mount would then need both modules, and the cleanup of two more devices after a kill.

## A gateway crashes while a device grows, on Linux 6.12

In 6.12.124, `nbd_genl_reconfigure` freezes the queue for a new size while it holds the netlink mutex and the device's `config_lock`. The requests in flight need a new socket, which needs both. From reading that source:

- The ioctls are refused on a device that netlink has configured.
- Draining the queue first, by a write to sysfs, admits new requests at once. In the mapper it would also block the only thread that reconnects.
- A short `NBD_ATTR_DEAD_CONN_TIMEOUT` does not end a request that is already in flight. That needs `NBD_ATTR_TIMEOUT`, which also closes a connection that is only slow.

It has no test, because the test guests run Linux 6.1.

## `volume unmap --force` waits for a paused gateway

`nbd_disconnect` and `NBD_CLEAR_SOCK` both wait for the lock of a sender whose socket is full. Only a shutdown of that socket releases it, and no process has its descriptor any more.
Every process that connects a device would have to pass a copy to the mapper, which may be down. The command ends when the gateway resumes or is killed. `force_unmap_while_socket_is_full` is an expected failure.
