# Converting old releases offline

## Problem

Running nodes contained the decoders of ca7fcc2 and 5c46859, a frozen state machine, and a checksum conversion that lasted two days per 10 TiB. During those days any old block could be stale
although it passed its CRC32C, so reads, repairs, rebuilds and promotions each had a special case. Four fixes [did not close them all](bugs/stale-block-read-during-conversion.md).

One rule replaces them: **a node opens only data that release 0.3.1 has finalized, and `tervol-migrate` converts everything else.**

## Servers

| Option for a server | Result |
|---|---|
| Copy each replica into a new store | Not built. It needs the disk's size again, and must rebuild the sharing of clones |
| Rewrite table pages with a tool of its own | Not built. It is a second allocator and a second crash protocol |
| Boot the store without a network, and run its conversion without pacing | Chosen. Each state on disk is one that a running server reaches too |

It applies no record, because it cannot know which are committed, and leaves `ChecksumPhase` unchanged. So it never claims that a volume has been compared.

- **A refusal must precede the first write of any shard.** So all shards are loaded, and the space is checked, before one boots.
- **Damage in a WAL or an index is refused** without `--record-damage`. A boot would record a quarantine, although the cause may be a loose cable.
- **Root would create files that the server cannot open,** with mode 0600. The program restarts itself as the owner of the existing ones.
- **The controllers recognize an old disk by its boot IDs and its WAL position.** The converter's boot looks like one that has crashed before its registration. A WAL batch would advance the position, so a test asserts that no fixture gets one.
  The retirement of a deleted source or a clone's commit marker could still cause one, as in any start.
- **A later boot ends the proof of a clean stop.** So a directory that needs no conversion is not booted.

The tests crash two fixtures at every disk operation, kill the program after growing delays, and start a cluster on each converted fixture. One gives each server another wrong block with
the right CRC32C. The converter gives all three valid checksums, the read fails, and the region is held.

A model tester also ran four fixtures under release 0.3.1 with new writes, killed the nodes, and converted each directory through up to 28 kills. All 125 compared exports of a replica equaled those
that release 0.3.1 had made before. The tests of `tervol-migrate` itself cannot make that comparison, because no current program reads an unconverted directory: they compare a killed conversion with
an uninterrupted one, and leave the content to the harness's `expected.json`.

### Speed

A server of 5c46859 was killed under load with 1.1 GiB of data, a third of it from random writes of 4 KiB. These are `dev` builds on a shared disk at a load of 90, run alternately, so only the ratio counts.

| Converter | Three runs, s |
|---|---|
| One region at a time, like a running server | 7.1, 10.7, 12.2 |
| 32 regions at a time | 3.2, 3.4, 6.3 |

A sequential read of that much would have taken 0.4 to 0.8 s. The first version was hardly faster than the 64 MiB/s of a running server, because each region waited for its reads, its hashes and its table page in turn.
The rest has not been profiled. The table merges of a replica are still serial, and a batch waits for its slowest region. A cluster that started on the result of the first version, after four kills of one conversion, read both checked images back.

## No I/O before the comparison

| Option | Result |
|---|---|
| A new phase `Uncompared`, which the converter stores | Not built. The phase is digested, so the converter would have to rewrite unapplied records equally on all members |
| Serve nothing in the three existing phases of a conversion | Chosen. The converter writes no record, and a member of 0.3.1 understands each phase |

A primary logs `Comparing` at once, because a replica computes the checksums that it lacks. So no phase waits for a damaged region, and the converter need not mark blocks as lost, as was planned.
The comparison ends with any outcome: it holds a region that differs, or that has a block which only one member can read. Repairs follow it. That closes the case in which a stale block repaired
its only peer, and `volume resolve` is the command to accept such a block, which the earlier design had lacked.

Each clone of a converted volume restarts the conversion, and would now wait for a scan. A flag in the config would need cluster version 8. Instead, a server clones only a compared replica, and remembers that in memory.
If that replica becomes the primary, it skips the comparison. After a restart in between, the clone is compared, which costs only time.

Wrong guesses, which the scenarios showed:

- Withholding data from all learners made the leader place four of them in turn beside a sole member, and left the data on one disk. Only a former member can confirm a block, so only its copy waits.
- The damage that the comparison had found on a backup was never repaired, because no repair may start then. Those regions are now compared again afterwards.
- It was not enough that the controllers know a hold. A backup that had missed both `HoldRegions` and the config applied `Converted`, and served a stale block of a snapshot.
  The primary now waits until each backup has acknowledged its config. Only a volume with a held region waits, and not for a backup of release 0.3.1, which names no config.
  A model tester added a restart of that backup, an election, its eviction and a controller recovery, and got no stale block. The cost is that such a volume serves nothing while a backup
  reaches the primary but no controller. Sending it the config's holds was not built: it would store them as unreported, and could report them again after a resolution.

A server refuses an unfinished conversion of 0.3.1, although it would be safe: the comparison would read all data during the outage, and a misdirected write could still hit a block with only a CRC32C.
The manifest refuses unknown fields, so a file marks a directory whose remaining regions need peers.

## Controllers

A stopped controller cannot tell which of its entries are committed, and its peers have other tails.

| Option | Problem |
|---|---|
| A snapshot of the whole log | Raft cannot truncate a snapshot, and the tail may lose the election |
| The converted state, or a binary difference, in every entry | 2,000 conversions of up to 33 MB. A fence would differ from what release 0.3.x has applied |
| Blank entries, and the first leader proposes its own converted state | A follower that has received the blanks can win the next election with its older state |
| A controller recovery from one directory | It restores no grant, and takes ten manual steps |
| **One entry with the converted state, whose leader ID encodes the last old log ID** | Chosen |

The term stays, and the index replaces the low 32 bits of the leader's node ID. A property test runs a model of Raft for up to 80 steps, 4,000 times. It checks that equal IDs mean equal logs, that the winner of
each majority has all committed entries, and that its term follows every converted entry. A new group ID keeps old and new logs apart, so the format version need not rise, which would have ended the rolling upgrade.
The converter starts a timeline before it finalizes version 7. Otherwise a restored controller could allocate a revision that a server knows with another content.

The first converter opened the real database, so a full disk changed it before the refusal. It now works on a copy, and commits with a rename.
The transfer of a large first entry to a member with another log has not been measured.

## Earlier clients

A fence on each former holder was planned. It closes neither known issue, because those clients read, or use a gateway that holds nothing. A rule on the start times of processes would be the gateway's upgrade file again.
A controller recovery has the right mechanism already: it fences all gateways from a name and its later volumes until `recovery admit`. It depends on no listing, finalization or bounded history. Snapshot readers need no attachment,
so the listing tells an unadmitted gateway to require IDs.

The cost is that every client stops for a conversion. A rolling upgrade from a finalized 0.3.1 no longer restricts a client that precedes 0.3.1 and has never connected to it.

## What has left the running nodes

| Code | Lines | Now |
|---|--:|---|
| `tervol-legacy-state` | 7,284 | In the converter |
| The controller's `migration` modules | 788 | In the converter |
| The store's old manifests and WAL batches | 451 | In the converter |
| `cross_checks.rs`, `unconfirmed_versions.rs` and the gateway's `upgrade_file.rs` | 546 | Deleted |

The feature `conversion` of two crates has the moved code, because it needs their private types. No call path leads to it from `tervol`.

These stay for one more release: the decoders of index logs, groups and table pages, which a finalized 0.3.1 can still have; the conversion of single regions; `primary/conversion.rs` and the leader's handling of former members;
and `has_had_fence`, which is part of the replayed state.
