# Which servers share a host

**Problem.** `host` defaulted to the host name. Three containers on one machine have three names, so that machine could hold every copy of a healthy volume.

**Decision.** A server without `host` also registers a hash of the kernel's boot ID, and two servers share a host if their names or their IDs are equal. `cluster up` sets `host`, so its servers stay separate.
After a reboot, a returned server also shares a host with the offline servers that have its previous ID. If one of those is online, the server has moved instead.
The status shows one name for all of them. `server restart` first passed that to its program, which would have restarted another container's server, outside maintenance. It now passes `own_host`.

| Option | Why not |
|---|---|
| The boot ID as the default `host` | Each reboot would change it. A replaced disk is recognized by its address and `host`, and `server restart` passes the names to `ssh` |
| The machine ID | Container images lack it or share one, and so do cloned virtual machines |
| The leader gives a server the name of its kernel's first server | If that one moves to another machine, the two machines count as one until the others restart |
| The ID only in heartbeats | A new leader would not know it for offline members |

**Limits.** The ID is stored from cluster version 8 on, so a server of an upgraded cluster needs one more start. Virtual machines on one hypervisor have different IDs, and still need `host`.
