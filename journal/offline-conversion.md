# Converting old releases offline

## Problem

Running nodes contain the decoders of ca7fcc2 and 5c46859, a frozen state machine, and a checksum conversion that lasts two days per 10 TiB. During those days any old block may be stale
although it passes its CRC32C, so reads, repairs, rebuilds and promotions each have a special case. Four fixes [did not close them all](bugs/stale-block-read-during-conversion.md).

The goal is one rule: **a node opens only data that the previous release has finalized, and `tervol-migrate` converts everything else.**

| Step | State |
|---|---|
| 1. The converter, for the directories of every release | Done. It is optional, and running nodes still open old data |
| 2. A converted volume serves nothing until its members' tables match | Designed below. Until then, the existing cross-check confirms each read of an old block |
| 3. The converter needs no running server to finish a region | Designed below |
| 4. The converter replaces a controller's legacy log, and fences all former holders | Designed below. Until then, the first leader converts the state, and fences the holders without an identified writer |
| 5. Nodes refuse old data and name the command, and the old code moves into the converter | Needs 2 to 4. Nothing has left the running nodes yet |

## Step 1

| Option for a server | Result |
|---|---|
| Copy each replica into a new store | Not built. It needs the disk's size again, and must rebuild the sharing of clones |
| Rewrite table pages with a tool of its own | Not built. It is a second allocator and a second crash protocol |
| Boot the store without a network, and run its conversion without pacing | Chosen. Each state on disk is one that a running server reaches too |

It applies no record, because it cannot know which are committed, and leaves `ChecksumPhase` unchanged. So it never claims that a volume has been compared.

- **A refusal must precede the first write of any shard.** So all shards are loaded, and the space is checked, before one boots.
- **Damage in a WAL or an index is refused.** A boot would record a quarantine, although the cause may be a loose cable.
- **redb writes to a file that it opens.** A controller's directory is therefore converted twice, first as a copy.
- **Root would create files that the server cannot open,** with mode 0600. The program restarts itself as the owner of the existing ones.
- **The controllers recognize an old disk by its boot IDs and its WAL position.** The converter's boot looks like one that has crashed before its registration. A WAL batch would advance the position, so a test asserts that no fixture gets one.
  The retirement of a deleted source or a clone's commit marker could still cause one, as in any start.
- **A later boot ends the proof of a clean stop.** So a directory that needs no conversion is not booted.

The tests crash two fixtures at every disk operation, kill the program after growing delays, and start a cluster on each converted fixture. One gives each server another wrong block with
the right CRC32C. The converter gives all three valid checksums, the read fails, and the region is held.

### Speed

A server of 5c46859 was killed under load with 1.1 GiB of data, a third of it from random writes of 4 KiB. These are `dev` builds on a shared disk at a load of 90, run alternately, so only the ratio counts.

| Converter | Three runs, s |
|---|---|
| One region at a time, like a running server | 7.1, 10.7, 12.2 |
| 32 regions at a time | 3.2, 3.4, 6.3 |

A sequential read of that much would have taken 0.4 to 0.8 s. The first version was hardly faster than the 64 MiB/s of a running server, because each region waited for its reads, its hashes and its table page in turn.
The rest has not been profiled. The table merges of a replica are still serial, and a batch waits for its slowest region. A cluster that started on the result of the first version, after four kills of one conversion, read both checked images back.

## Step 2: no I/O before the comparison

The converter stores a new phase `Uncompared` in each replica that had `Migrated`, `Converting` or `Comparing`. It is part of the digested state, so it must be the same at every LSN on all members:
the converter also rewrites the unapplied `SetChecksumPhase` records that precede `Converted`. That is why all nodes stop together, and why a server of this release must refuse the other three phases at cluster version 8.

In that phase, a primary answers `Waiting` to every stream, and replicas refuse snapshot reads, repairs, clones and base lanes. After its members have applied the same log, the primary compares them with a `TableScan`.
Differing regions are held as today, and `Converted` follows. With one member, only `volume recover` ends the phase. Nothing then copies or confirms an uncompared block, so `cross_checks.rs` and `unconfirmed_versions.rs` go.

The cost is an outage for the scan, which reads 0.8% of the data: about 30 s for 10 TiB at 3 GB/s, by calculation. A former member that returns later may hold a stale block too. Its catch-up already reads and compares all old blocks, unless
`catch_up_skips_old_blocks` is set, so it must ignore that setting for an `Uncompared` replica.

`get_clone_phase` restarts the conversion for each clone of a converted volume, and a 0.3.1 peer does so during a rolling upgrade. So `primary/conversion.rs` stays for one release. At version 8, a clone of `Converted` stays `Converted`.

## Step 3: regions that need peers

A block that fails its CRC32C cannot get a checksum, and today keeps its whole region unconverted. The same happens to a version whose address a checkpoint has already overwritten for a record that is not applied again yet.
The converter must drop such a version and mark its block as lost, as the recovery of a lost table page does, so that a peer restores it after step 2. A made-up checksum was rejected: the comparison would take it for a divergence.
Incomplete and quarantined replicas lose nothing by a full copy unless they hold the last copy, so they need the same treatment, and not a deletion. Damage in a WAL or an index must then be recorded instead of refused.

## Step 4: controllers

A stopped controller cannot tell which of its entries are committed, and its peers have other tails.

| Option | Problem |
|---|---|
| A snapshot of the whole log | Raft cannot truncate a snapshot, and the tail may lose the election |
| The converted state in every entry | 2,000 entries of up to 33 MB |
| Blank entries, and the first leader proposes its own converted state | A follower that has received the blanks can win the next election with its older state |
| A controller recovery from one directory | It restores no grant, and takes ten manual steps |
| **One entry with the converted state, whose term encodes the last legacy log ID** | Chosen |

Equal log IDs mean equal legacy logs and so equal states, which keeps Raft's log matching. A later log ID wins the election, which keeps every committed entry. The vote's term is encoded likewise, above every entry's.
All controllers must be converted, so the format version rises, and unconverted ones are refused. A directory in which 0.3.x has appended tagged entries to legacy ones is replayed to its end in the same way.
This needs a model check before it is built.

That entry fences every attached gateway, and clients stop for the conversion. So no client of 0.1.0 remains, and `upgrade_file.rs`, `has_had_fence` and `is_replacement_since_migration` go.

## Step 5: what moves

| Code | Lines | Needs |
|---|--:|---|
| `legacy-state`, and the controller's `migration` modules | 8,000 | 4 |
| The store's old decoders and checksum conversion, behind `BodyDecoder` | 1,200 | 2, 3 |
| `cross_checks.rs`, `unconfirmed_versions.rs`, `server/conversion.rs` | 300 | 2 |
| `gateway/runtime/upgrade_file.rs` | 330 | 4 |

A finalized 0.3.1 can still have old table pages and groups without any CRC-only version, and the old index of a quarantined replica. Those decoders must stay until a running release has rewritten them.
