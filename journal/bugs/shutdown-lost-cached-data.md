# A shutdown stopped the gateway before it unmounted its devices

A model tester ran the packaged units under systemd. `poweroff` hung for 512 s, and a file that was not synced was lost.

**Cause.** systemd takes a mount of `/dev/nbd0` for a local one, and unmounts it after all services and the network have stopped.

**Fix.** `tervol-devices.service` stops before the gateway, and removes the devices once their users have gone. Keeping the gateway running to the end was rejected, because it needs the network. Ordering each mount after the gateway puts a local mount after a service, which is an ordering cycle.

**Failed attempt.** The first version unmounted as soon as that succeeded, and skipped devices below dm-crypt. A second model tester showed that an idle service then wrote its
last file to the root file system, and that a container's writes through dm-crypt were lost. The unit now waits until systemd runs no other job, and removes the devices above its own.

**Regression.** The unit also preceded `remote-fs-pre.target`, so that the users of network mounts stopped first. The local servers precede the unit, so a server on a `_netdev` mount closed
an ordering cycle, and systemd dropped the mount or the server. That order is gone: the wait for other jobs covers those users like all others. `Before=remote-fs.target` would have kept a cycle for
a server with `After=remote-fs.target`. `order_units_without_cycle_if_server_needs_network_mount` checks both.

**Test.** `write_cached_data_and_remove_devices_at_shutdown`; `run_demo_from_package_as_restricted_user` checks the units. No test of the project boots systemd.
