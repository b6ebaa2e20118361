# A read-only publication was writable outside the driver's container

A model tester ran the driver in a mount namespace of its own, which the tests did not.

**Cause.** `mount -o bind,ro` binds and then remounts, and only the bind propagates.

**Fix.** The driver sets the flag on a detached mount, and then attaches that.

**Wrong guess.** BusyBox's `unshare --propagation unchanged` fails with EINVAL, so the tests use `shared`.

**Test.** `publish_clone_expand_and_fence_each_volume_mode`. All node tests now give the driver its own mount namespace.

## The flag outlasted the device

A model tester then found that the read-only flag of a raw device stayed if its mapper had disconnected it, so the next `volume map` got a device that refused writes. A new writable device now clears the flag.
`skip_device_of_fenced_pod_in_volume_map` tests that.
