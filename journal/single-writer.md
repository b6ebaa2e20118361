# One writer, lasting fences, and success that is true

[Attachment tokens](attachment-tokens.md) have since replaced the recording of writers and the rules for TLS. The fences remain.

Generations made the primary refuse an old attachment, but nothing kept the old client from getting a new one. A QEMU whose
gateway was fenced and restarted reconnected by itself and overwrote data from after a rollback.

## Where a fence lives

| Option | Result |
|---|---|
| In the gateway's memory, as before | Lost at a restart, and it covered only open connections |
| In a file of the gateway | A gateway that is down never learns that it was fenced |
| A generation in the URI | Exact, but a domain's definition would change at each attachment |
| In the volume's record in the controllers | Chosen. `publish_with_fences` compares the attachments before and after a change |

Three siblings had the same effect. An orderly stop detached the volumes of connected clients, so a rollback needed no force and
fenced nobody. `force_attach` let a reconnecting client take the volume back. A grant that was removed and added again readmitted it.

Old log entries must not create fences, or controllers whose snapshots end at different entries would diverge. Hence `has_fences`.

A fourth was the 30 s timeout of a TLS connection, which freed the volume. A QEMU that was only cut off then reconnected after a
rollback or another writer. Such a writer now keeps its claim. Fencing it at the timeout would fail a guest after every long
partition, even if nobody else wanted the volume.

A second gateway with copied credentials looked like a restart. The kernel's boot ID would have refused a rebooted hypervisor,
and asking whether the old process lives fails in a partition. The machine ID, host name and socket path need no message. Clones
that share all three fenced each other in turn.

| Option against clones of a machine | Result |
|---|---|
| Add the IP or MAC address to the identity | Refuses the clone, but also a hypervisor that reboots with another lease or interface |
| Refuse a displaced process | Its restart readmits its guests |
| Refuse a displaced boot of the kernel | Chosen. A reboot ends all its guests, so this refuses nobody else. The original's guest fails once, and nothing is overwritten |

## A writer outlasts its gateway

The claim of a disconnected writer was at first only in memory, and was thought to matter only over TLS. But a QEMU on the socket
reconnects as well, and an `nbdinfo` in between even freed the volume. Only the last option was built.

| Option | Result |
|---|---|
| A file beside the socket | Gone after a reboot, which a client over TLS survives |
| The identity in the attach request | Misses a writer that joins a reader's attachment, and names one that has left |
| Delay a connection until the controllers have recorded it | New connections would need the controllers |
| The gateway reports its writer until the config shows it | Chosen. It costs one more commit per attachment. A crash before that commit leaves only the attachment |

The record names the reporting process of the gateway. Otherwise an attach that overtakes a lost detach would inherit a writer that has closed.

## Which process writes

| Option | Result |
|---|---|
| Refuse every other process | Breaks `nbdinfo` on a running guest's volume |
| The first write wins | A stray tool displaces a paused guest |
| The first connection wins; others are read-only | Chosen. QEMU refuses to start on a read-only export |

The PID alone would break fio, which forks a process per job. A session or process group is shared by all commands of one
script, and a cgroup by more. So a child that has not executed a program and has its parent's command line counts as the parent.

Over TLS, one name at one address at first counted as one process, so a guest that was started twice wrote twice. NBD has no
identifier that connections share. Now one connection writes, and multi-conn is not advertised, so that `nbdcopy` opens only one.

## Key updates

rustls requests a key update after 2^24 AES-GCM records, and GnuTLS then resends a partly sent record. Raising the limit gives up
the margin of AES-GCM, and closing the connection first fails guests that do not reconnect. ChaCha20-Poly1305 has no limit. It
takes more CPU than AES with hardware support. Connections between nodes keep AES.

| Cipher | 16 writes of 8 MiB around record 2^24, at 200 Mbit/s | `qemu-io -c 'read 0 1G'`, three alternating runs |
|---|---|---|
| AES-GCM | One failed, and 608 blocks were shifted by 16 KiB | 575, 594 and 617 MiB/s |
| ChaCha20-Poly1305 | All correct | 150, 152 and 154 MiB/s |

That was QEMU 10.0 on the loopback interface of a four-core EPYC VM. With ChaCha20, QEMU used a whole core and the gateway a fifth.
AES-GCM stays off: a guest's connection outlives any key, so it needs key updates or passes the limit. rustls has no update that requests
no answer. The nodes' own record layer has, but sends no alerts and is no `AsyncRead`; it was not tried against GnuTLS.

## False success

- A token is hashed with its request. Storing each request to answer 409 would need more state, and executing the new request is
  what its sender asked for.
- An import marks its volume in the command that creates it. A temporary name and a rename would not cover incremental streams,
  and grants follow names.
- Credentials are issued offline, so the controllers can check a name only against those that they have seen.
