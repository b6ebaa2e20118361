# Following the deployment guide

The guide was followed from the package on eight one-core virtual machines with Debian 12: three controllers, four servers
and a hypervisor with libvirt 9.0. They do not boot with systemd, so systemd ran the units as PID 1 of a private namespace.
The guest was a boot sector that writes one sector in a loop, emulated and with libvirt's cgroups off. Not exercised: KVM,
AppArmor, a reboot, libvirt's `<reconnect>` and the reload of a gateway.

| What got in the way | Fix |
|---|---|
| All machines had the host name `vm`, so no volume could be placed | The guide and the example name `host`. The machine ID as a default was rejected: clones share it too |
| QEMU could not read the exported TLS directory | The page names its owner |
| Found while writing: QEMU cannot open a socket of mode 0600 that belongs to `tervol` | `socket_group_access` |
| Found while writing: a client with refused credentials retried for 10 s, then reported no leader | It fails at once if TLS fails with every controller |

The guest kept writing through the loss of its primary's machine, the rebuild and a rotation of the gateway's credentials,
and the replicas then verified as identical.

## Choices

- The package is assembled with `dpkg-deb`. `cargo-deb` would be one more tool to compile, and debhelper's default restarts
  every service at an upgrade, which could stop two replicas of a volume at once.
- The server's unit has `ProtectSystem=full`, not `strict`: its data directory can be anywhere, and `strict` would need a
  drop-in for each disk.
- An override is tried as a TOML value and then as a string, against the key's type. Parsing by syntax alone makes
  `TERVOL_SERVER_RACK=12` a type error.
- Of 24 ways to save a client's configuration, 19 are read alike, including a byte order mark and CRLF. The other five are
  invalid TOML or lack a key, and the message says so. Of 11 for a credentials file, only the empty one is refused.
