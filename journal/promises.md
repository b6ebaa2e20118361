# Promises

A model compiled this list from the brief and the manual at commit 5727f81, and has updated it since. Pages are named without `docs/`, `development/` and `.md`.
A member is a replica that is in sync, or that is `verifying`, absent or `replaying` after a start or an outage. A learner is one that is being rebuilt. Durations are those of the default settings.

| Mark | Compared with release 0.1.0 |
|---|---|
| **Weaker** | The manual promises less. The earlier promise follows the mark |
| **Unstated** | The manual no longer states what follows the mark. The code may still do it |
| *New* | Added since |
| † | A [known issue](../README.md#known-issues) with an expected-failure test breaks it |

## The brief

| ID | Promise | Page |
|---|---|---|
| P1 | Two members store a write durably before it counts as saved; one server's crash, pause or partition loses none | guarantees |
| P2 | No read yields a value older than the block's last saved write | guarantees |
| P3 | A learner answers no read and adds no durability; at its promotion it equals the primary at the target position: each block has the same stamp and checksum, and all that was copied is read back. Guest writes that are still in its WAL and memory are not. A returning replica reads all its blocks too, unless its process has kept running and it rejoins from the log, or `catch_up_skips_old_blocks` is set | guarantees |
| P4 | An outdated epoch or session can neither write nor acknowledge | guarantees |
| P5 | Pressure may delay or fail a write, but loses no acknowledged one | guarantees |
| B1 | A dead server's replicas are recreated exactly on other servers while guests write | The brief |
| B2 | Merging the base lane and the log lane never replaces a write with older base data | The brief |
| B3 | Rejoining requires proof of the target position | The brief |
| B4 | A rebuild at 25 MB/s ends despite 20 MB/s of writes, with a bounded log | The brief |
| B5† | Write latency stays below seconds while some 50 replicas are rebuilt | The brief |
| B6 | Late acknowledgments of a session from before a failover promote nothing | The brief |

## Durability and faults

| ID | Promise | Page |
|---|---|---|
| D1 | An acknowledgment means saved, so FLUSH and FUA add nothing | guarantees |
| D2 | Clocks affect reaction times, never safety. **Unstated:** a clock jump starts no election | guarantees |
| D3 | Network faults of every kind only delay guests | guarantees |
| D4 | All nodes may crash, pause or lose power without losing a saved write. **Weaker:** two members resumed I/O; an election that depends on a restarted one now waits for the third and its disk, a proof of D33 or the operator, and restarted controllers wait for two thirds of the witnesses | guarantees, failures |
| D5 | Any failure or rollback of one disk costs at most a failover | guarantees |
| D6 | An empty or outdated disk, or a damaged WAL, costs a replica its vote | architecture |
| D7 | One replica's corruption reaches no guest or learner, and a peer repairs it | guarantees |
| D8 | Without an intact reachable copy, a read fails with EIO after 30 s | guarantees |
| D9† | ENOSPC needs two full servers; reads, trims and deletions go on. **Weaker:** all trims worked; partial-block ones now count as writes after 1,024 of a volume or about 4,096 on a server, and all can stop if another program takes the reserve | space |
| D10† | Starting, reading and deleting need no free space | disk-format |
| D11 | A server exits on a flush error, and on any write error but ENOSPC | disk-format |
| D12 | A start needs the WAL and one of the two manifests | disk-format |
| D13 | A volume that may lack saved writes serves nothing until a forced recovery | volumes |
| D14† | Without a controller majority, attached volumes serve I/O and new connections, even if a backup fails. **Weaker:** a writer that the controllers have not recorded is now refused after 10 s, as is a TLS reconnection beside its open connection | guarantees, guests |
| D15 | One emptied or restored controller votes only after catching up | guarantees |
| D16 | Controllers that lack an acknowledged change stay locked: they send no config and accept no change. Current ones unlock without one server, or a third of the witnesses. One restart or leader change never locks | guarantees, controller-recovery |
| D17† | Requests complete under one lasting fault, and one slow replica adds no latency. **Weaker:** that was unconditional; guests now stop waiting for a slow server only if another could replace it | simulator, runbook, failures |
| D18† | Volumes heal unaided once the faults end. **Weaker:** after several failures, a server that never returns may now need `recovery resume` or `server remove` | fault-tests, failures |
| D19 | *New.* One full disk fails no write | guarantees |
| D20 | *New.* While a guest waits, a paused or partitioned primary is replaced in about 0.2 s, and one with a hung disk in 0.6 s; nodes may differ in `failure_timeout`. **Weaker:** a silent one is replaced after 1 s while all its backups wait for their processors | failures |
| D21 | *New.* A slow server loses its primaries after 2 s and its replicas after 30 s; at most 5% of the servers, or one, are flagged; late reads are hedged to a backup, and P2 holds for them | failures |
| D22 | *New.* Overload slows the volumes behind it, without errors, evictions or elections | failures, CHANGELOG |
| D23 | *New.* Data directories on tmpfs, ramfs or a private `/tmp` are refused outside `cluster up` and `demo` | configuration |
| D24 | *New.* A controller with a damaged or foreign directory exits or is refused | guarantees |
| D25 | *New.* Outdated table pages, index frames and manifests count as damage, and a start waits for its predecessor's I/O | disk-format |
| D26 | *New.* A returning replica that proves a lost write makes the volume unavailable, with an event | failures |
| D27 | *New.* A controller that more servers or gateways reach than the leader replaces it in about 3 to 7 s | failures |
| D28 | *New.* The scrub continues after a restart, from a position saved at least every 30 s | sizing, disk-format |
| D29 | *New.* A block's 128-bit checksum detects a lost, misdirected or torn disk write, also if the block ends in its own CRC32C. Every replica verifies a write before it acknowledges it | guarantees, disk-format |
| D30 | *New.* The API acknowledges a change only after more than a third of the witnesses have stored it. Server modes, rebuild and space limits, verification and forced recovery are exempt | controller-recovery |
| D31 | *New.* A former member is deleted only while its volume has three voters, also if its index is damaged | volumes |
| D32 | *New.* An evicted backup that returns with the same disk, and has missed less than 1 MiB, rejoins without a rebuild session | failures |
| D33 | *New.* After an outage, a volume resumes without an absent member and without loss if the servers had stopped cleanly, or its gateway kept running and had written. The latter applies from about 6 s after its last change | failures |
| D34 | *New.* `recovery resume` only lists what could be lost. With `--confirm` it forces no recovery beyond its first plan, deletes nothing, loses nothing of a volume with one absent replica and otherwise intact disks, and fails with the names of the volumes that stay unavailable | failures |
| D35 | *New.* After a cold start, a volume keeps its primary and members until all but one have reported, and a promotion waits for the witnesses. Controllers that lack an unacknowledged failover or promotion therefore lose no write | controller-recovery |
| D36 | *New.* With six or more servers, the controllers unlock without any two, in whichever order the nodes have stopped | controller-recovery |
| D37 | *New.* A primary whose process ends is replaced without a delay. Repeated failovers of one volume back off from 0.25 s to 32 s | failures |

## Consistency

| ID | Promise | Page |
|---|---|---|
| C1 | Every 512-byte sector is linearizable | history-check |
| C2 | The gateway's arrival order decides between overlapping writes and trims, on any connections | guests |
| C3 | Each epoch has at most one primary, a voter with all acknowledged writes | history-check, simulator |
| C4 | A backup confirms the epoch before a read is answered | architecture |
| C5 | An unanswered write cannot overwrite a later one after a reconnection | guests |
| C6 | Requests outlast a failover or a lack of replicas, without a timeout | guests |
| C7 | A write of up to 1 MiB is atomic at any alignment | guests |
| C8 | *New.* A concurrent snapshot splits no write of up to 1 MiB. One table implied that of unaligned trims and write-zeroes too, which a model tester showed to be false, and `guests.md` always denied | guarantees |
| C9 | *New.* A read waits for the overlapping writes that a closed connection has left unanswered | guests |
| C10 | *New.* A superseded writer never overwrites its successor, whatever it resends | guarantees |

## Rebuild and placement

| ID | Promise | Page |
|---|---|---|
| R1 | Equal LSNs and checksums of all versions, and a read-back of what was copied, precede the promotion of a learner with a session | guarantees, architecture |
| R2 | Learner, primary and controller each check the epoch and the session | architecture |
| R3 | A mismatch promotes nothing; a new learner is copied again, and its third mismatch replaces it. **Changed:** no majority decides. Replicas that pass their checksums and differ return EIO for that region, also after a failover, and nothing automatic changes or deletes a copy | architecture |
| R4 | A catch-up transfers only what was missed, and an interrupted copy resumes. **Unstated, weaker:** at most 5% is sent again under `--max-rate`; otherwise all that arrived since the last checkpoint | failures, architecture |
| R5 | The two lanes carry at most five volume sizes | flow-control |
| R6 | Slots and the rate limit bound rebuilds, and the fewest survivors go first; a last replica may use twice the slots | failures, flow-control |
| R7 | Replicas go to active servers on distinct hosts, and preferably racks | space |
| R8 | Replacement follows `replacement_delay`, across leader changes, or 30 minutes in a mass outage; otherwise it is immediate below two reachable members | failures |
| R9 | **Unstated:** aborted rebuilds leak nothing, and a short stall places no replica | |
| R10 | *New.* Rebuilds get 95% of a link's spare capacity, which comes from the NIC or `--link-capacity`, and at least a tenth of the total, and restart after 20 s without progress; `rebuild priority` goes first | failures, architecture |
| R11 | *New.* Load is rebalanced 60 s after a failure, without concentrating a volume in a rack | space |
| R12 | *New.* A catch-up reads all of a replica whose disk was restored, rolled back or replaced, that has lost its vote or found damage, or whose volume has a held region, a failed proof or unconverted checksums. The scrub takes other returned replicas first | guarantees |
| R13 | *New.* A held region outlasts a restart, a drain and the loss of a replica. The rest of the volume works, and `volume resolve` keeps the chosen replica's content, online | failures, runbook |
| R14 | *New.* The members compare their metadata soon after each election, before a move deletes one of them, and every 1 to 24 hours | failures |
| R15 | *New.* All members send parts of a copy, unless `--max-rate` or `--base-source` is set; only the chosen source uses a slot | failures |
| R16 | *New.* A move keeps its copy while another member fails or is in maintenance | operations |
| R17 | *New.* Replicas that share a rack are separated about a minute after another rack has room | space |
| R18 | *New.* Rebuilds and active guests together use at most 92% of a known disk quota | failures, configuration |

## Resources

| ID | Promise | Page |
|---|---|---|
| L1 | The retained log is limited to 192 MiB for a volume and 320 MiB for a server | flow-control |
| L2 | At that limit a stalled learner is detached, and resumes later. **Weaker:** no stalled follower slowed the guest; a backup now does at the limit, until its eviction | flow-control |
| L3 | A server budgets itself to `memory_limit`, independent of its data; it can briefly exceed the minimum, and surplus shards beyond one per 64 MiB can exceed the limit | sizing, disk-format |
| L4 | The WAL does not grow; writes slow to the disk's rate | disk-format |
| L5 | Only written blocks take space | space |
| L6† | Freed space is returned within 4 s of idleness, and files normally stay within 1.1 times the data plus a WAL | disk-format |
| L7 | A purged volume's files are removed, except for what clones read. **Weaker:** a deletion did that; it now keeps the data for 24 hours unless `--purge` is given | volumes, disk-format |
| L8 | A connection has at most 1,024 requests, or 32 MiB each of reads and writes, in flight, and 30 s for each option | guests |
| L9 | The limits are listed. **Unstated:** each refusal names its limit | guarantees |
| L10 | *New.* Requests wait at a gateway's `memory_limit`. A volume's reads and writes each have a guaranteed minimum, and at most a quarter of the request memory plus one request | sizing, flow-control |
| L11 | *New.* A client that stalls 4 to 8 s within a write is closed if it blocks others | guests |
| L12 | *New.* The socket and the TLS port take 1,024 connections each | guarantees |
| L13 | *New.* The five parts of the space report sum to `du` | space |
| L14 | *New.* A server sheds above 85%, purges only when writes are about to fail, gets no replica above 90% and no rebuild data above 95%; a rebuild without room shows as blocked | space |
| L15 | *New.* Creations, clones and resizes respect `--max-provisioned-percent` | space |
| L16 | *New.* While a volume's writes fail with ENOSPC, its catch-up may use a little over half of a full server's reserve | space |
| L17 | *New.* A creation or clone waits for the space of retained data that is being purged | volumes |
| L18 | *New.* A client that receives no reply for 1 s keeps at most 1 MiB of read data if others need the memory. The rest is read again, and P2 holds for it | flow-control |

## NBD

| ID | Promise | Page |
|---|---|---|
| N1 | Reads and writes of up to 32 MiB need no alignment | guests |
| N2 | Trimmed and zeroed ranges read as zeros, and free their whole blocks except with `NO_HOLE` | guests |
| N3 | `BLOCK_STATUS` reports the allocation | guests |
| N4 | Invalid requests get the listed errors and leave the connection usable | guests |
| N5 | **Unstated:** a truncated request has no effect, and malformed input harms no other connection | |
| N6 | `VOLUME+NUMBER` admits only that number, and is refused beside another client. **Weaker:** processes with one number shared the right to write | guests |
| N7 | **Unstated:** a gateway replaces only a dead socket at `socket_path` | |
| N8 | *New.* `+read-only` claims no right to write; `+force` ignores a process's lost connections. **Weaker:** it lifts no fence | guests |
| N9 | *New.* A refused attachment gets `ERR_POLICY`, an unknown volume `ERR_UNKNOWN`, and a controller timeout of 10 s `ERR_SHUTDOWN` | guests |
| N10 | *New.* An export name with IDs opens only that cluster's volume, snapshot or attachment. TLS requires IDs | guests, configuration |
| N11 | *New.* A reader that has lost its connection is refused a later volume or snapshot of that name, and gets EIO from a dirty bitmap with a newer base | guests |

## Volumes

| ID | Promise | Page |
|---|---|---|
| V1 | Volumes grow online by zeros, and never shrink | volumes |
| V2 | A resize that times out completes later; only new connections see the size, and they fail after 10 s if nothing confirms it | volumes, guests |
| V3 | Imports and exports copy exactly, skip holes and exclude guests | volumes |
| V4 | A failed or interrupted copy removes its result | volumes |
| V5 | An import refuses pipes, changing files and, without `--raw`, other formats; an export of an attached volume needs `--allow-attached` | volumes |
| V6 | I/O limits apply at once and only delay | volumes |
| V7 | Fair sharing holds a busy volume's backlog in the gateway. **Unstated:** a floor of 8,192 requests or 64 MiB per second, and no effect without a neighbor | volumes |
| V8 | An attachment or reservation prevents deletion, and snapshots require `--with-snapshots` | volumes |
| V9 | `replica export` reads a stopped server without a cluster | volumes |
| V10 | *New.* Deletions, with snapshots and grants, and rollbacks are reversible for 24 hours of leader time, unless space is needed; the snapshot limit refuses a request instead of purging, and a wrong clock purges nothing | volumes |
| V11 | *New.* Protection prevents deletion and rollback | volumes |
| V12 | *New.* A killed import's volume refuses clients | volumes |
| V13 | *New.* Flattening is online and keeps the content; `replica export --salvage` lists the ranges that it zeroes | snapshots, volumes |
| V14 | *New.* A copy fails on another cluster's gateway, or if its volume or snapshot is replaced | volumes |

## Attachment and migration

| ID | Promise | Page |
|---|---|---|
| M1 | One gateway holds a volume at a time | guests |
| M2 | A forced change gives the previous gateway EIO, even if it is unreachable; the command fails after 10 s if the servers have not confirmed the stored change | guests, CHANGELOG |
| M3 | A reservation needs no client, and only force overrides a holder | guests |
| M4 | The first connection attaches and the last one detaches. **Weaker:** a stopped gateway keeps the volume, and a process that has lost a connection keeps it until it exits. **Unstated:** listings do not attach | guests |
| M5 | A handoff's destination reads while its source writes, and its first write or `--complete` ends the source's token. **Weaker:** its writable connection now needs the controllers | guests |
| M6 | The destination takes the volume and its reservation at its first write or `--complete`, and under a plain name also when the source has no client | guests |
| M7 | The source may resume after a successful `--cancel`, which fails after a takeover | guests |
| M8 | *New.* A forced attach, detach or recovery, a handoff or its cancellation, a grant's removal and a gateway's revocation fence the gateway. A fence outlasts restarts, and passes to the next volume of that name, until `volume unfence`, `volume attach --allow-plain-name` or `handoff` lifts it | guests, security |
| M9 | *New.* Under a plain name only the first local process may write, on any number of connections and across gateway restarts; others get a read-only disk. Forked workers count as their parent | guests |
| M10 | *New.* `multi-writer on` admits several on one gateway; `off` needs a detached volume | guests |
| M11 | *New.* A restarted gateway releases a volume after about 10 s unless a process with the right to write may still run | guests |
| M12 | *New.* Credentials, machine ID, host name and `socket_path` identify a gateway; a cloned machine fences its original | guests |
| M13 | *New.* `volume attach` issues a token, and every earlier one is refused for good. A used token makes all other names read-only, outlasts every restart, and reaches no later volume of its name. It admits only its first client's credentials name, and with `--single-connection` only one connection | guests |

## Forced recovery

| ID | Promise | Page |
|---|---|---|
| F1 | A plan has no effect, selects the most current replica and states every loss | volumes |
| F2 | Only that plan runs, within an hour, and not after a newer plan, a new leader, changed replicas or a lost server's return | volumes |
| F3 | A volume that heals unaided is refused, and a half-built replica needs `--from`, as does any choice that could discard data of an online former member | volumes |
| F4 | The outcome equals a power loss at the stated position, with the listed ranges zeroed | volumes |
| F5 | The guest is fenced, and I/O waits for a second replica | volumes |
| F6 | **Changed:** a dropped replica stays readable by `replica export` until `volume discard-replicas` or the volume's purge | volumes |
| F7 | *New.* It cancels a running import, and a snapshot or rollback that the replica has not received | volumes |

## Controller recovery

All are new, and on the page controller-recovery.

| ID | Promise |
|---|---|
| CR1 | With at most one server omitted or without its disk, no acknowledged write is lost; a volume in doubt needs `recovery accept` |
| CR2 | A recovery reuses no epoch or ID, servers delete only what the controllers have removed, and old directories cannot join. **Weaker:** across a restore, IDs are only probably unique |
| CR3† | A guest continues if its primary or two replicas kept running; otherwise it gets EIO. Until admitted, a gateway is fenced from the other recovered volumes, and from later volumes with their names. **Weaker:** the guest of a volume that needs `recovery accept` also gets EIO |
| CR4 | A directory of any age supplies snapshot names, revocations, modes, protection and limits. **Weaker:** its grants are only suggested |
| CR5 | Only `retention purge` ends the retention of a volume that was deleted earlier |
| CR6 | A volume gets a name only if it is proved to have had it last; otherwise it becomes `recovered-ID`. Only the operator chooses between two histories |
| CR7 | A volume that the kept directory has purged stays `unconfirmed`; the name of any other `unconfirmed` or `missing` volume is reserved. No volume is created before `recovery finish`, and no admission covers an accepted or discarded name |
| CR8 | An unfinished import stays incomplete |
| CR9 | A locked leader destroys no controller's startup state, and a recovery uses the state that the servers confirm |

## Snapshots and clones

| ID | Promise | Page |
|---|---|---|
| S1 | Snapshot operations are acknowledged only once saved | guarantees |
| S2 | A snapshot has all writes acknowledged before its command, and none sent after it | snapshots |
| S3 | Its content is immutable | guarantees |
| S4† | The commands tolerate a rebuild or one absent replica, up to 250 snapshots. **Weaker:** a rollback now needs a free slot or `--purge`, and a clone two active servers of its source | snapshots, CHANGELOG |
| S5 | Reading one takes a grant and one member, but no attachment. **Weaker:** a snapshot created just before that member's crash needs a second one, and so does every read without the controllers | snapshots |
| S6 | Open exports get EIO after the deletion of their snapshot. **Unstated:** the error after the removal of their grant | snapshots |
| S7 | A rollback restores the content, and keeps the size and every snapshot | snapshots |
| S8 | It is refused beside a client, and fences all earlier attachments; new clients wait for it. **Weaker:** all of them waited; beyond 16 per gateway, the oldest now fail after 10 s | snapshots, architecture |
| S9 | A clone has only the snapshot's size and content, and no operation on the source changes it | snapshots |
| S10† | Unread blocks are freed; an image remains until one clone is left or half of it is overwritten | snapshots, space |
| S11 | *New.* A group is one cut of up to 16 volumes, also across gateways. It has every write acknowledged before the command, and with any write all that were acknowledged before that one was sent | snapshot-groups |
| S12 | *New.* All volumes get the snapshot or none does. After a failure, writes resume within 0.5 s, and the command repeats the attempt for 20 s | snapshot-groups |
| S13 | *New.* A group's cloning, rollback or deletion starts on all volumes or none, and finishes without the command; an incomplete group is neither cloned nor rolled back | snapshot-groups |
| S14 | *New.* Whenever each server of an image has 16 clones, it is copied to as many further servers; new clones wait at most 10 s for that | snapshots |
| S15 | *New.* Each read of a snapshot waits until the primary with one backup, or the controllers' leader, has confirmed it, so none succeeds after `volume delete --with-snapshots` has | snapshots |

## Backup streams

| ID | Promise | Page |
|---|---|---|
| K1 | A full or incremental stream reproduces its snapshot in any cluster | snapshots |
| K2 | Any snapshot that is no larger can be the base, and only changes are read | snapshots |
| K3 | A truncated, damaged or other-version stream, or a missing base, changes nothing | snapshots |
| K4 | Nor does a target that is modified, attached, larger, at its snapshot limit, has that snapshot name, or exists for a full stream | snapshots |
| K5 | A running import excludes clients, snapshots and resizes; a failed one reverts only its own work | snapshots |
| K6 | A repeated import does nothing, and `--roll-back` completes a killed one | snapshots |
| K7 | Dirty bitmaps show all blocks written or trimmed between two snapshots | snapshots |

## Backups

All are new, and on the page backups.

| ID | Promise |
|---|---|
| BK1 | A backup holds a snapshot, or a group of up to 16 volumes, and restores into any cluster from the repository and its key alone |
| BK2 | It is encrypted, and reads only the blocks changed since the last one and the rest of mostly outdated objects |
| BK3 | An interrupted `create` is listed as incomplete, and the next one finishes it from its original snapshot |
| BK4 | The volumes of an interrupted `restore` refuse clients until it is repeated |
| BK5 | `verify` names a damaged or missing object and its backups; a `restore` that needs it fails and deletes its volumes |
| BK6 | Commands may run concurrently. `prune` skips a backup that is incomplete or being restored with write access, and nothing expires while backups fail |

## Block devices and Kubernetes

All are new.

| ID | Promise | Page |
|---|---|---|
| BD1 | A mapped device's requests wait through a gateway's crash or restart, and unanswered ones are resent within 2 s of the reconnection | block-devices |
| BD2 | I/O continues while the mapper is down, and a device grows online | block-devices |
| BD3 | After `map --force`, the earlier device never writes again; `unmap` is refused while a device is in use, and writes its cached data | block-devices |
| BD4 | A mapping skips the number of a disconnected device that is still mounted | kubernetes |
| CS1 | Once a volume has moved, every write of the old pod fails, even if it still runs; a late or repeated call for the old node does not affect the new one | kubernetes, api |
| CS2 | Every call can be repeated, also after the driver was killed in it | kubernetes |
| CS3 | Only a volume without any data is formatted | kubernetes |
| CS4 | A pod's I/O survives a server's failure, a restart of the gateway or the driver, and an expansion | kubernetes |
| CS5 | A node that returns removes the devices of moved volumes | kubernetes |
| CS6 | The driver touches only volumes with its prefix, and deletes a volume only after its snapshots | kubernetes |
| EN1 | With dm-crypt under the servers no disk, and with LUKS no server, holds a guest's plain data | encryption |
| EN2 | `blockdev-mirror` moves a running guest's disk to a volume | volumes |

## Pools and zones

All are new, need cluster version 8, and are on the page pools.

| ID | Promise |
|---|---|
| PL1 | Only `volume set-pool` changes a volume's pool. A clone starts in its source's, and a restored volume in the one that it had |
| PL2 | Rebuilds, drains, balancing and the relief of filling servers place a replica only in the volume's pool, even if the volume then stays degraded |
| PL3 | `set-pool` moves a volume and its snapshots online, with three replicas in sync. It succeeds once all replicas are in the pool, and a refusal changes nothing |
| PL4 | A move outlasts its command and the leader. A second `set-pool` redirects it, and fails the first command. After a server's failure, the volume is repaired first, in the new pool |
| PL5 | A moving volume counts toward a tenant's quota in both pools |
| PL6 | If a pool has three zones, a volume's replicas are in three, so the loss of one stops no volume. Replicas that had to share a zone are reported, and separated once the third has had room for a minute |
| PL7 | A server with replicas does not start in another pool or zone |

## Mirrors

All are new, need cluster version 8 in both clusters, and are on the page mirroring.

| ID | Promise |
|---|---|
| MR1 | A round is one snapshot group of the source. After any failure the standby keeps its last complete round, and the next one starts from there |
| MR2 | A standby refuses clients, rollbacks, resizes and imports. Neither side's volumes or last round can be deleted until `mirror remove` |
| MR3 | A planned promotion loses no write, and makes the source refuse writers before the standby accepts any |
| MR4 | A forced promotion gives all volumes the last complete round, and no part of a later one. It does not fence the source, but a promoted copy takes no further round |
| MR5 | `reverse` keeps the former source's content as a snapshot group, unless that side was demoted |
| MR6 | A killed command continues when it is repeated, and `mirror remove` deletes no volume |

## Operations

| ID | Promise | Page |
|---|---|---|
| O1 | Planned moves never go below three members | operations |
| O2 | Modes outlast the command and the leader; `drain` and `remove` return at zero replicas, or fail after 10 s and name the cause if a replica has no target, is `unconfirmed` or `diverged`, or its volume has no primary or quorum; they name an offline server that they wait for. A `remove` also succeeds if it has made waiting volumes available | operations |
| O3 | `maintenance` returns once every volume has its primary and two members elsewhere | operations |
| O4 | `remove` refuses an online server with replicas, and replaces no lost quorum. **Weaker:** it never affected an election; it now ends the wait of D4 | operations |
| O5 | A node refuses another's directory, and the controllers a second server of one name | operations |
| O6 | A new disk is rebuilt, and a moved one catches up. **Weaker:** if its peers have just restarted too, the server with the new disk needs `server remove` first | operations |
| O7 | Guests do not notice the restart or replacement of one controller at a time | operations |
| O8 | A reload preserves the socket, its connections, their unanswered requests, the I/O limits and the attachments, needs no controller or server, and is harmless if it fails | operations |
| O9 | A server fails on an unmounted disk whose mount point belongs to root | deployment |
| O10 | *New.* A restart or reload may change `shard_count` | sizing, configuration |
| O11 | *New.* A disk is accepted after a start without it; one of two servers on copies of a directory is refused | operations |
| O12 | *New.* SIGHUP reloads a gateway, and other nodes ignore it; a reload that cannot bind fails, and the gateway keeps serving | operations |
| O13 | *New.* Controllers are added and removed under running guests, and the other nodes store the new ones. A removal needs two remaining controllers, most of them caught up. An interrupted command can be repeated | operations |
| O14 | *New.* `server restart` runs its program only once the servers are safe to stop, and succeeds when each replica that was in sync before is in sync again | operations |

## Upgrade and package

| ID | Promise | Page |
|---|---|---|
| U1 | Data of every earlier release opens. **Weaker:** all but a finalized 0.3.1 need `tervol-migrate` first, which a refusing node names | upgrade |
| U2 | Differing protocol versions are refused and logged; a newer directory is left unchanged | operations |
| U3 | The package starts no service, and only reloads a running gateway; the installation fails if that has not reloaded within 100 s | deployment, operations |
| U4 | Its removal leaves data and credentials | operations |
| U5 | For a conversion, all nodes and clients stop. Each gateway is then fenced from the existing names until it is admitted. **Weaker:** local guests of ca7fcc2 reconnected | upgrade |
| U6 | *New.* Each role has its own user, and `systemctl start` returns when the node is ready | deployment |
| U7 | *New.* Earlier checksums are converted offline, and a comparison before any I/O holds a region that was already wrong on one member | guarantees, disk-format |
| U8 | *New.* From a finalized 0.3.1 on, adjacent releases run together, and any node can go back until `upgrade finalize`, which needs all nodes online and upgraded, or `--ignore-offline` | upgrade |
| U9 | *New.* A node that does not support the cluster version exits before it writes. The exception is a controller that has missed the finalization and reaches no peer within 1 s | upgrade |

## API, command line and configuration

| ID | Promise | Page |
|---|---|---|
| A1 | Followers return 503 `not_leader`, and errors have the listed statuses | api |
| A2 | A request with an `idempotency_token` runs once, within 64 snapshot operations and 64 other changes of a volume, 1,024 deletions and 8,192 other requests | api |
| A3 | `volume_id` keeps a retry off a later volume of that name, and IDs are unique | api, openapi.json |
| A4 | A change ends or returns `timeout` within 20 s | api |
| A5 | A creation, clone or `set-primary` returns once its primary is elected | openapi.json |
| A6 | A failure has a non-zero exit code and a cause on stderr | cli |
| A7 | Unknown keys and variables are named in an error; so are empty paths, shell syntax and the duration unit `M` | configuration |
| A8 | `cluster up` starts the missing nodes, `cluster down` stops all and keeps their data, and `demo` checks every block and cleans up | cli |
| A9 | *New.* A limit that a request omits is unchanged | api |
| A10 | *New.* IDs are below 2^53, except for some values of `content_id` | api |
| A11 | *New.* Host names are resolved at each dial, with the last result as a fallback after 100 ms | configuration |

## Security

| ID | Promise | Page |
|---|---|---|
| G1 | Everything on the network but metrics is mutual TLS 1.3 | security |
| G2 | A port admits only its roles, and `read-only` only GET | security |
| G3 | Controllers and servers confine a gateway to its grants | security |
| G4 | `grant remove` and a gateway's revocation return once the primary enforces them, or fail after 10 s; they wait for all replicas if the gateway has read a snapshot. An NBD client's revocation waits for the gateways, and a server's or controller's for the nodes that accept its credentials. One failed pattern does not prevent the removal of the others | security |
| G5 | A grant includes snapshots and excludes clones; one by name ends with its volume | security |
| G6† | Expired and revoked credentials are refused, whatever their date and without the serial log, and a revocation closes connections. **Weaker:** all later credentials worked; they now need the next generation | security |
| G7 | Rotation takes no restart and causes no I/O error, also for open NBD connections of a dropped authority; first use revokes the predecessors | security |
| G8 | A TLS client is confined to its patterns. **Weaker:** it needs a token to write, and other clients may read the volume | security |
| G9 | Credentials, guest data and by default the socket have mode 0600, and data directories 0700. **Unstated:** the mode of exports and streams | security, configuration |
| G10 | Metrics are optional, read-only, and free of addresses and guest data. **Weaker:** they had no names; they now name slow or full servers and volumes | security |
| G11 | `tervol web` is read-only, on 127.0.0.1 and behind a random token. **Weaker:** the page had no script | monitoring |
| G12 | No NBD, peer or stored input causes a panic | fault-tests |
| G13 | *New.* `socket_isolates_users` confines the user `NAME` to `NAME` and `NAME.*` | security |
| G14 | *New.* Breaking a guest by `grant remove` or `credentials revoke` needs `--force`, as does revoking an unknown name | security |
| G15 | *New.* NBD over TLS uses only ChaCha20-Poly1305, which needs no key update | security |
| G16 | *New.* Every node and the command line store the revocations that they receive, and enforce them from their start | security |
| G17 | *New.* A revoked gateway is detached and fenced, unless it has used newer credentials or `--older-than` names some | security |
| T1 | *New.* A tenant can neither see nor change a volume, group or retained item outside `NAME.*`, and no answer depends on whether one exists | tenants |
| T2 | *New.* No request raises a tenant's provisioned bytes, volumes or snapshots above its quota | tenants |

## Status and events

| ID | Promise | Page |
|---|---|---|
| H1 | `healthy` is three members on three hosts, `degraded` two or a shared host, and `unavailable` fewer or no serving primary | api |
| H2 | Plain `Safe` means three reachable members everywhere, and `AT RISK` fewer than two somewhere | monitoring |
| H3 | `volume verify` compares the disks online, lists damage and differences, and then fails, as it does during a divergence | volumes |
| H4 | The controllers keep 10,000 events, and 10,000 older ones of admins, with their actors | monitoring |
| H5 | The number of metric series is bounded. **Weaker:** it was fixed. **Unstated:** every stale message is counted | monitoring |
| H6 | `USED` covers one replica and its snapshots. **Unstated:** it lags at most 1 s | volumes |
| H7 | `is_caught_up` tells when the next controller may restart, and `placement_error` why no target exists | operations, openapi.json |
| H8 | Every alert has a runbook entry, and a blocked stderr only drops log lines | runbook, monitoring |
| H9 | *New.* Throttling and evictions name their causes | failures |
| H10 | *New.* The web page turns gray after 4 s without data, and `status` warns 30 days before credentials expire | monitoring |
| H11 | *New.* `status` names the server that an election waits for | failures |

## Corrections in 0.3.1

These replace the rows above where they differ.

| Subject | Promise | Page |
|---|---|---|
| Rejoin (D32, R12) | Only a backup whose process has kept running rejoins from the log, from cluster version 7. R12 applies only with `catch_up_skips_old_blocks` | guarantees |
| Resumption (D34, X53) | `--confirm` executes only the plan whose ID it names, and succeeds once the listed volumes serve I/O | failures |
| Witnesses (D16) | If fewer than three remain, none may be absent | controller-recovery |
| Restart (O14) | `server restart` also waits for the replacement of lost replicas, and keeps an earlier maintenance | operations |
| Conversion | An old block is served only after two members have had the same data. **Weaker:** the volume waits for that comparison | snapshots |
| Snapshot identity | A snapshot's content changes only by the end of a hold, and then gets a new `content_id` | snapshots |
| Writers | A required token and a handoff's destination count as guests, connected or not. Lifting a fence readmits an old guest only if no writer or rollback has followed | guests |
| Closed connections | An unanswered write takes effect before other connections' later requests, or never | guests |
| TLS clients | **Weaker:** a superseded client without structured replies may wait instead of getting EIO | guests |
| Controller recovery | It loses no revocation that a reporting server has. **Weaker:** without a current directory, a guest keeps its volume only if the primary has kept running | controller-recovery |
| Backups | A confirmed backup has all its objects. An unreadable object deletes nothing, and one damaged catalog object has no effect. Retention is per volume ID | backups |
| Groups | **Weaker:** a repeated attempt holds writes for up to 4 s | snapshot-groups |
| Access | A removal of access also waits for that of earlier commands. A revoked gateway's link closes up to 3 s later, and nothing is accepted from it | security |
| Retries | A late retry has its first result or is refused, also after a controller recovery. **Weaker:** after one without a current directory, a token needs the header `tervol-generation` | api |
| Tokens | An attach or a detach succeeds only once the primary has seen it, or has seen the release of the token that it ends. **Weaker:** both otherwise time out while the volume is unavailable | guests |
| Controllers (X6) | An older copy of one directory loses no change; the controllers stay locked instead | guarantees |
| Sole members | **Weaker:** during a conversion, a volume with one member waits for a former member or a forced recovery | guarantees |
| Failover | **Weaker:** a paused primary is replaced after 0.2 to 0.25 s | failures |
| Retention | Only a shortage or a live volume's blocked rebuild purges early, and no more than it needs | volumes |
| Resolution | `volume resolve` succeeds once the chosen content is read, and only the operator can then cancel the choice while that replica keeps its disk | runbook |
| Forced recovery | The plan names every snapshot that is lost, or that a server of 0.3.0 may lack | volumes |
| Verification | `volume verify` starts its own run, and reads the index and the manifest from disk. It does not read the WAL | volumes |
| Stops | A server is not safe to stop if a full disk would then fail a volume's writes. A SIGTERM during a start is a clean stop | operations, failures |
| Imports | No replica has an import's writes without its mark, and two members have its end. **Weaker:** it fails while a member is cut off from the controllers | volumes |
| Founders | **Weaker:** a sole controller answers only once three servers have registered | deployment |
| Shared credentials | **Weaker:** after a gateway's restart, two TLS clients with one name and token are both refused, until a new token | guests |
| Mapped devices (X62) | A device whose access has ended fails its requests, from cluster version 7 | block-devices |
| Devices | `unmap` refuses every open device. A shutdown writes the cached data before the gateway stops | block-devices |

## Changes in 0.4.0

These replace the rows and corrections above where they differ.

| Subject | Promise | Page |
|---|---|---|
| Catch-up reads (P3, R1) | **Weaker:** the read of a replica's blocks continues across elections and interrupted sessions, unless it has not advanced for 24 hours, and clones share the read of their image. Damage that follows the read of a block, also in its later writes, is left to later reads and the scrub | guarantees |
| Returning members (P1, P3) | **Weaker:** a member that replays its own log is not rebuilt. It counts in commits before it has read its blocks. After a crash of both other members, an election can wait for an absent one | guarantees, failures |
| Verification | From cluster version 8, nothing reports `in_sync`, `healthy` or `Safe` until the replica's process has read or written all its blocks, and repaired them. No move or drain discards a copy before that. An alert fires 10 minutes behind the minimum rate | failures |
| Absent members (D32, P1) | From cluster version 8, a silent server's replica stays a member, and both others keep a bounded backlog. While `replaying`, it serves no read and counts in no commit. No write fails or waits for a backlog's space | failures |
| Pinned backups (D4) | During an absence every write needs the remaining backup, so it can become the primary without any other replica | failures |
| Slow backups (D17) | Without a spare server, a slow backup is `replaying` and may lag by what it receives in a minute. **Weaker:** if another member fails meanwhile, the guest waits for that replay | failures |
| Stopped clients (L18, C7) | No client receives half of a write of up to 1 MiB, also across a reload. **Weaker:** beyond 48 stopped clients by default, one can lose its connection if its data is overwritten, or if the gateway reloads into 0.3.1 | flow-control |
| Restart (O14), stops | `server restart` waits for the first rack's verification, and stops at any damage. No server is safe to stop while a volume of it replays or is pinned. **Weaker:** the two other replicas may be unverified | operations |
| Lost racks (R8) | **Weaker:** their replicas are replaced after 30 minutes, unless a volume has one replica left | failures |
| Second faults (D4)† | If the last backup is silent during a catch-up or a rebuild, guest I/O continues as soon as it is back, also after a reboot. A third failure can evict it earlier | failures |
| Rebuild rate (R10, R18) | Distance, jitter and pauses leave a rebuild a third of what its path delivers, up to 8 MiB per round trip from each source. Rebuilds and active guests use at most 88% of a CPU quota | failures |
| Flapping servers (R8) | A server's outages under one leader add up toward `replacement_delay`, except in maintenance. A rebuild that fails three times without progress moves to another server | failures |
| Slow servers (D21) | **Weaker:** the flag can take over 30 s while a server's own rebuilds could cause its delay. Its moves end with the flag, and a rebuild leaves a slow target once per volume | failures |
| Slots and moves (R6, R16) | Up to 32 clones of an image that their target has share one slot. A move pauses while one of its servers rebuilds a degraded volume | failures |
| Hosts (R7) | From cluster version 8, servers without `host` on one kernel count as one host | configuration |
| Placement (L14) | The controllers move replicas to make room for a rebuild that fits nowhere. A server gets at most twice its share of new volumes if another is as suitable | space |
| Retention (V10) | Items are purged early only if a write, a creation or a rebuild would otherwise fail | volumes |
| Purges (L7) | A purge also removes the data from each running server's WAL, normally within a minute, and from a stopped one's after its next start | volumes |
| Dead space (L6) | **Weaker:** files may also hold the overwrites of one merge pass. Dead space delays only the replica that causes it, while the reserve is free | disk-format |
| Memory (L3) | The default `memory_limit` of a server follows its disk, from 1 to 16 GiB | sizing |
| Health (H1) | While the controllers reach one member, the volume is `unavailable` only until that member shows that it reaches another. It is then `degraded`, with one replica listed as in sync | failures |
| Imports (V5) | An import also reads an NBD export, or a pipe that delivers exactly `--size` | volumes |
| Modes (O2, O3) | The commands take a host or a rack, and return when all its servers have reached the goal | operations |
| Controller recovery | **Weaker:** without a current directory, revocations and `grant remove` time out until every former server has reported or is omitted | controller-recovery |
| CSI (CS1) | **Weaker:** an unpublish leaves a token of unknown issuer, which then needs `volume detach` | kubernetes |
| Backups (BK6) | In format 2, a command for one volume takes time only by that volume's catalog. `backup migrate` can be repeated or aborted, and restores work meanwhile. **Weaker:** a prune of some volumes deletes no leftovers of others | backups |
| Offline conversion (U1) | `tervol-migrate` converts a stopped node of any earlier release, may be killed at any point, and changes nothing when it refuses | upgrade |

## Stated exceptions

| ID | Exception | Affects | Page |
|---|---|---|---|
| X1 | A write is lost with both of its disks | P1 | guarantees |
| X2 | A deposed primary may still acknowledge a write that the sole member has | P4 | architecture |
| X3 | One holder's lost log tail can go unnoticed if the other is damaged or rolled back. **Weaker:** now also if the other is left out with `server remove` or `recovery resume` | P2, D13 | guarantees |
| X5 | Corruption of a sole member can need a forced recovery | D7, D18 | guarantees |
| X6 | A restored controller with two partitioned peers can lose changes | D15 | guarantees |
| X7 | Each cluster needs its own authority | D16 | guarantees |
| X8 | Flushes and sector writes must be reliable, and a block of an earlier release has only a CRC32C until it is converted | P1, D7 | guarantees |
| X9 | An unacknowledged write may apply, partly if it exceeds 1 MiB | C7 | guarantees |
| X10 | Authenticated nodes are trusted | P4, G3 | guarantees |
| X11 | A clock past the credentials' expiry stops a node's connections | D2 | security |
| X12 | I/O needs two members; failover, rebuild and attachment need a controller majority | B1, D14 | guarantees |
| X13 | Snapshots reserve no space, and oversized block maps refuse writes. **Weaker:** so can an unreadable table page that a sole member may need | D19 | snapshots, sizing |
| X15 | After a crash, damage to the last four WAL batches looks like a torn write | D6 | disk-format |
| X16 | Damaged table pages and free-slot frames leak space | L6 | disk-format |
| X17 | The kernel does not enforce `memory_limit` | L3 | sizing |
| X20 | A volume runs at its slowest replica's rate, learners included, and rebuilds miss the p99 goal | B5, D17 | failures, performance |
| X22 | `--allow-attached` reads changing data; snapshots are crash-consistent, and per volume outside a group | V3, S2 | volumes, snapshots |
| X23 | SIGKILL leaves an incomplete volume, a temporary file or a check snapshot; a failed import keeps the stream's size | V4, K5 | volumes, snapshots |
| X24 | A change may apply after `timeout` or 503 | A4 | api |
| X25 | A rollback discards saved writes once it is purged | P2 | volumes |
| X26 | A half-built survivor mixes block ages, and a plan covers 4,096 damaged ranges | F1, F4 | volumes |
| X27 | Some 3,800 to 4,100 rollbacks in its history end a volume's snapshots | S4 | guarantees |
| X28 | A new node that has not reached the leader, or a client that reaches no other controller, still trusts a revoked controller, and an `nbd-client` is revoked manually | G6, G7 | security |
| X29 | A partitioned replica enforces a grant's removal only when it reconnects | G4 | security |
| X30 | Disks and streams are unencrypted, and metrics unauthenticated | G1 | security, snapshots |
| X31 | A TLS client or a handshake of 60 s fails a reload, which only the log and a package installation show; the step from a release before 0.3.0 is no rolling restart | O8, U5 | operations |
| X32 | The name of a removed, empty or long-offline server can be reused | O5 | operations |
| X33 | A new leader forgets verifications and plans, and volume alerts need a leader | H3, H8 | api, runbook |
| X34 | I/O limits exclude snapshot reads | V6 | volumes |
| X35 | Migration with libvirt is untested; controller and gateway messages are not fuzzed | M5, G12 | guests, fault-tests |
| X36 | *New.* All clients with one token and one credentials name are one writer, and over TLS only its newest connection works | M13 | guarantees |
| X37 | *New.* A controller recovery loses events, reservations, handoffs and pending operations, and without a kept directory a purge that two replicas have missed | M3, L7 | controller-recovery |
| X38 | *New.* Fences are kept for the last 16,384 deleted names | M8 | guests |
| X39 | *New.* Earlier builds cannot open upgraded directories | U1 | CHANGELOG |
| X40 | *New.* Restored controllers are not detected if the operator resumes them, or if the reporting servers were rolled back with them | D16 | controller-recovery |
| X41 | *New.* A plain name is read-only outside the gateway's PID namespace, and a gateway that changes its namespace cannot see the old writer exit | M9, M11 | guests |
| X42 | *New.* While the socket's directory is not writable, readers without IDs are refused | N11 | guests |
| X44 | *New.* A retry of a revocation with `includes_used` can revoke later credentials | A2, G6 | api |
| X45 | *New.* Stored revocations also apply in a new cluster with the same authority, which does not list them | G16 | security |
| X46 | *New.* After `volume delete` has failed with a timeout, a gateway that is partitioned together with the replicas can still read the snapshots, until a repeated command succeeds | S6 | snapshots |
| X47 | *New.* If replicas differ although each passes its checksums, the primary's content is read and copied until the next comparison | P2, R3 | guarantees |
| X48 | *New.* Lifting a fence readmits an old guest with a plain name, and a process that closes its last connection must not resend its writes | C10 | guarantees |
| X49 | *New.* Changes time out and promotions wait while at most a third of the witnesses are online | B1, D18 | controller-recovery |
| X50 | *New.* A controller recovery can lose held regions | R13 | controller-recovery |
| X51 | *New.* A retained replica occupies space, and can block a rebuild or a drain | D18, O2 | volumes |
| X52 | *New.* Damage in the blocks that a returning replica already had can remain until a read or the scrub finds it | P3 | guarantees |
| X53 | *New.* `recovery resume --confirm` forces the recovery of a volume with one member left, which loses the writes that only the others had saved | P1 | failures |
| X54 | *New.* Later backups can inherit a damaged object until `create --full`, and a lost key loses all backups | BK1 | backups |
| X55 | *New.* A controller recovery loses the groups, but not their snapshots | S13 | snapshot-groups |
| X56 | *New.* A server that starts while no controller leads writes nothing and serves nothing until one does | D14 | upgrade |
| X57 | *New.* If the evicted data of a stopped client cannot be read again, or has changed within a segment that found no memory to stay in, its connection is closed | N4, L18 | flow-control |
| X58 | *New.* A tenant sees the names of servers and of its gateways. Its role covers only the API, so gateways must confine access to the data | T1 | tenants |
| X60 | *New.* A publish that has timed out can commit after its unpublish. The volume then stays reserved for the old node until `volume detach` | CS2 | kubernetes |
| X61 | *New.* The CSI sidecars, their permissions and the `Containerfile` are untested | CS1 to CS6 | kubernetes |
| X62 | *New.* A device of `nbd-client` does not survive a gateway's restart. A mapped device whose token has ended then waits until `unmap --force` | BD1 | guests, block-devices |
| X63 | *New.* A checksum cannot detect corruption that precedes its computation in the gateway | D29 | guarantees |

The manual has dropped X4 (a restored disk after 64 boots), X14 (a catch-up skipped unchanged regions), X18 (unexplained dead space) and X19 (a deferred third copy).
