# Promises added since release 0.1.0

A model tester compiled them from the manual at commit e45bfdd.

| ID | Promise | Source |
|---|---|---|
| M8 | A gateway that a volume was taken from stays refused, also after a restart and with `force_attach`, until `volume attach` or `handoff` names it. A forced attach or detach, a handoff or its cancellation, a forced recovery and a grant's removal all fence. | docs/guests.md, Fences; CHANGELOG.md |
| M9 | Only the first process that opens a volume may write, on any number of connections; other processes get a read-only disk. Forked workers count as their parent; each TLS connection counts as a process. | docs/guests.md, One writer |
| M10 | `multi-writer on` allows several writers on one gateway; `off` is refused while attached. | docs/guests.md, One writer |
| M11 | A stopped gateway leaves its volumes attached and reserved for their writers. After a restart it releases one whose writer has exited (10 s), never one whose writer runs or uses TLS, and fences itself after 5 minutes if the writer is unknown. | docs/guests.md, Release after a restart |
| M12 | A gateway is identified by credentials, machine ID, host name and `socket_path`; a clone of the machine fences the original. | docs/guests.md, Fences |
| N8 | `VOLUME+read-only` leaves the right to write to another process; `VOLUME+force` with `force_attach` lifts the fence. | docs/guests.md, NBD reference |
| N9 | A refused attachment gets `ERR_POLICY`, an unknown volume `ERR_UNKNOWN`, a controller timeout (10 s) `ERR_SHUTDOWN`. | docs/guests.md, NBD reference |
| L10 | A gateway stays within `memory_limit`, and 66 MiB per volume; further requests wait. | docs/guests.md, NBD reference; docs/configuration.md, Gateway |
| L11 | A client that stalls within a write for 4 to 8 s is closed, only while others wait for it. | docs/guests.md, NBD reference |
| L12 | A gateway serves 1,024 connections each on NBD and TLS. | docs/guarantees.md, Limits |
| L13 | The five parts of the space accounting add up to `du`. | docs/space.md |
| L14 | Above 85% a server purges and sheds replicas, above 90% it gets none, above 95% rebuilds onto it stop; a rebuild that fits nowhere waits and is shown as blocked. | docs/space.md |
| L15 | A creation, clone or resize beyond `--max-provisioned-percent` is refused. | docs/space.md, Limit over-commit |
| D19 | With one replica's disk full, writes continue on the other two (replaces D9, X13). | docs/guarantees.md, Fault model |
| D20 | A paused or cut-off primary is replaced after 0.15 to 0.2 s while a guest waits, one with a hung disk after 0.6 s; nodes may differ in `failure_timeout`. | docs/failures.md; CHANGELOG.md |
| D21 | A slow server loses its primaries after 2 s and is drained after 30 s; at most 5% are flagged; a late read is hedged to a backup, and P2 holds for it. | docs/failures.md, Slow servers |
| D22 | Overload slows only the volumes that cause it: no request fails, no replica is evicted, no election occurs. | docs/failures.md, Overload |
| D23 | A data directory on tmpfs, ramfs or a private `/tmp` is refused. | CHANGELOG.md |
| C8 | A concurrent snapshot holds a request of at most 1 MiB wholly or not at all. | docs/guarantees.md, Limits |
| R10 | A rebuild gets 80% of what guests leave and at least a tenth, and restarts if it makes no progress; `rebuild priority` goes first. | docs/failures.md, Rebuild speed |
| R11 | Primaries and replicas are evened out 60 s after a failure, never into fewer racks. | docs/space.md, Placement |
| V10 | A deletion or rollback can be undone for 24 hours of leader time, with snapshots and grants, unless space is short; a wrong clock purges nothing. | docs/volumes.md, Undo |
| V11 | A protected volume refuses deletion and rollback. | docs/volumes.md, Undo |
| V12 | A killed import leaves an incomplete volume that refuses clients. | docs/volumes.md, Import and export |
| V13 | `volume flatten` works online and keeps the content; `replica export --salvage` lists each range that it wrote as zeros. | docs/snapshots.md; docs/volumes.md |
| CR1 | A controller recovery loses no acknowledged write if at most one server is left out; a doubtful volume waits for `recovery accept`. | docs/controller-recovery.md |
| CR2 | After it no epoch or ID is reused, no unrecorded replica is deleted, and an old directory cannot join. | docs/controller-recovery.md |
| CR3 | A guest keeps its volume if the primary or two replicas kept running; other guests get EIO, and gateways are fenced until admitted. | docs/controller-recovery.md |
| O10 | `shard_count` can change at a server's restart or a gateway's reload, without loss. | docs/sizing.md; docs/configuration.md |
| O11 | A disk that returns after a start without it is accepted; a second server on a copied directory is refused. | docs/operations.md |
| O12 | SIGHUP reloads a gateway and is ignored by other nodes; a reload that cannot bind fails and keeps serving. | docs/operations.md, Rolling restart |
| G13 | With `socket_isolates_users`, the user `NAME` reaches only `NAME`, `NAME.*` and their snapshots. | docs/security.md |
| G14 | `grant remove` and `credentials revoke` refuse to break a running guest without `--force`; `revoke` refuses an unknown name. | CHANGELOG.md |
| A9 | An omitted field of a limit keeps its value. | CHANGELOG.md |
| U5 | In the upgrade from 0.1.0, guests stay connected, and their I/O waits until servers and controllers have restarted. | CHANGELOG.md, Upgrade steps |
| H9 | `volume show` and events name the cause of throttling and of each eviction. | docs/failures.md, Overload |
