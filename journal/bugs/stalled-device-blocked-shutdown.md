# A stalled device blocked the shutdown, and a removal of the package stalled devices

**Found by** a model tester, under systemd. The machine did not reboot while one mounted device could not complete its requests. After `dpkg --remove`, every device was in that state.

**Cause.** `tervol mapper --remove-devices` checked its timeout only between steps, but an unmount and `sync` wait without limit. The package stopped the gateway under its devices.

**Fix.** Each device's removal has a thread, and so has the final `sync`. Once no write has completed for 15 s, the devices that answer no read are removed by force, which lets `sync` reach the others.
`prerm` refuses while a device is mapped. The same tester found that the controller's unit lacked `StateDirectoryMode=0700`, and that a purge left the backup timers enabled.

**Failed attempt.** At first a write on any device counted as progress. A second model tester showed that a process which kept writing to a healthy device then prolonged the wait without limit.

**Third fix.** Each device had only one probe, and the last wait counted the writes of all devices. A third model tester stopped a slow volume's servers after its probe, beside a process that kept writing to another device,
and the command never returned. Each device now has its own progress: a completed write, or an answered read while no write is in flight. It is removed after 15 s without either. The command returns in that tester's script.
`detect_stall_that_follows_writes_or_answered_probes` tests only the rule, because the whole case takes over a minute.

**Rejected.** A fixed timeout for `sync` would drop the data of a volume that is only slow. A `prerm` that removes the devices would unmount them under running services.

**Cost.** A volume that is unavailable during a shutdown loses its cached writes after 45 s.

**Tests.** `finish_shutdown_with_stalled_device_beside_writer`, `keep_package_and_finish_shutdown_with_stalled_device`, `run_demo_from_package_as_restricted_user`, `disable_services_and_timers_at_purge`. Under systemd, the tester's three cases then rebooted within 43 to 83 s.
