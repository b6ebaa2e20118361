# A gateway's crash during a growth deadlocked all devices

**Found by** a model tester, on Linux 6.12.124. After the gateway's restart, no device of the machine reconnected until a reboot.

**Cause.** `nbd_genl_reconfigure` freezes the queue for a new size, and waits for the requests in flight while it holds the generic netlink mutex and the device's `config_lock`.
Those requests need a new socket, which needs both locks. Linux 6.1 does not freeze the queue there.

**Fix.** The size is sent to a queue that is already drained and frozen. Two threads write the unchanged values of `nr_requests` and `iostats` to sysfs. The kernel freezes the queue for each,
under different locks and without the netlink mutex, so the mapper can reconnect the device during that wait. When the second write returns, its thread sends the size. It has real-time priority on the
same CPU as the first thread, which therefore still holds its freeze. If the first has ended, the drain is repeated, at most twice. The mapper no longer sends sizes, because it must not wait for a drain.

With 12 writers and a limit of 20 IOPS, ftrace gave these durations of `nbd_genl_reconfigure`:

| Build | Growths | Time with the mutex |
|---|---|---|
| Before | 25 | 549 to 606 ms in each |
| After | 25 | At most 5 ms, which is less than one request |

**Second fix.** A model tester reached the remaining interval after about 100 growths, with three `volume resize` loops on one device. Behind another growth's writes, the first thread waits for a lock of sysfs, and has not frozen
the queue. The growths of a device now take turns, through a lock on its `queue` directory (`start_no_growth_during_another_growth_of_the_device`). In one run of that script, none of 268 growths then waited in the driver. The tester had counted 9 of 312 before.

**Third fix.** Since commit 626ff4f8ebcb, which Linux 6.17 also got, `queue_requests_store` returns before its freeze if the value is unchanged. The holding write now lowers `nr_requests` by one, and
a further write restores it. On a loop device of Linux 7.3, six unchanged writes took at most 0.03 ms, and six changes 70 to 97 ms. `async_depth` freezes for any value, but is newer than the early return, and `wbt_lat_usec` depends on the kernel's
configuration. A kill between the two writes leaves the limit lower by one. No NBD device was run on such a kernel. `send_size_during_change_of_request_count_and_restore_it` checks the values.

**What remains.** The order of the two threads is no guarantee. If the kernel refuses the priority, or another netlink command has the mutex just then, new requests can enter before the size, and a crash before their
answers still deadlocks. No test can force that interval. Only the kernel can close it, and the bug has not been reported there. Other kernels than these two were not tried.

**Rejected.**

- The ioctls are refused on a device that netlink has configured.
- One write to sysfs admits the waiting requests as soon as it ends.
- `inflight` omits the requests that wait for a socket, and a busy device never has none.
- A short `NBD_ATTR_DEAD_CONN_TIMEOUT` does not end a request in flight. That needs `NBD_ATTR_TIMEOUT`, which also closes a connection that is only slow.
- A relay that outlives the gateway moves the deadlock to a kill of the relay.
- A suspended dm device above each device would be exact, but changes every device's path.

**Cost.** A device does not grow at a reconnection any more. A growth pauses its requests as long as before.

**Tests.** `reconnect_after_gateway_crash_while_growth_waits_for_request` and `verify_encrypted_file_system_on_linux_6_12` boot Linux 6.12.
