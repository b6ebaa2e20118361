# When data may be discarded

**Problem.** Recovery emptied a replica, with its snapshots and clones, after one failed read of its index log or one
unreadable redirected write. With the last MiB missing on all three servers, all three data files fell to 0 KiB. The wrong
assumption was that damage is local, so that a peer always has a copy. A kernel bug or a bad batch of disks hits all replicas alike.

**Rule.** Data is discarded only if a proved copy exists elsewhere, or if an operator has confirmed it.

## Decisions

| Damage | Options | Chosen, and why |
|---|---|---|
| A read error at a start | Refuse to start; retry after a delay; retry at once and load again | Four attempts per page, and a second load before anything is written. A refusal would take 50 intact replicas offline for one bad sector, and recovery has no clock. Immediate retries alone do not outlast a link reset, but the second load then fails on the manifest |
| An unreadable redirected write | Apply it, so that its blocks read as damaged; or truncate the log | Truncate, and mark the replica suspect. Replication needs the payload of every unapplied record. The truncation is a WAL entry, because a forced recovery reuses the LSNs |
| A damaged index log | Use the intact prefix; skip the frame; recompute the allocators from all table pages; quarantine | Quarantine. A prefix is not consistent with the files: a later page of the same region can lie at the same table position, with a valid salt. With a skipped frame, two regions can own one chunk. Recomputing reads 2 GB for a 500 GiB replica during the start. Only the last option was built |
| The mark of a quarantine | A new field; a coverage that no rebuild produces | The coverage, so the format version stays 1 |
| The size after an extending write | Preallocate; flush after every redirected write; flush only beyond the last flushed size | The last. Writes within the flushed size stay on io_uring |

The first quarantine showed the cluster an empty replica, so a forced recovery could keep nothing, and a rebuild of a source dropped
what only its clones read. Recomputing the allocators would not have sufficed: a stale entry can name a chunk or a page that another
region now owns, and freeing or punching it destroys live data. The partial map is now only read. A forced recovery creates a clone
of it, and a rebuild an empty replica beside it, so the existing rule for sources keeps the files. The costs are that the dead space
of those files stays until the clone is moved, and that the snapshots are deleted, as for any incomplete replica. That keeps the rule: the
confirmed plan names each, and `replica export --salvage` reads them before. Keeping them would let a snapshot change, since a lost frame reads as older data.

The first frame of a log holds the locations of all groups, and just after a rewrite it is the whole log. The groups' frames are
packed in order and salted with their index, so a start finds them again by their headers. The scrub rewrites a damaged log from
memory, so a start meets only recent damage.

## Audit of every path that deletes, punches or resets

| Path | Discards | What permits it |
|---|---|---|
| Storage: `format_if_empty` | A directory without a manifest, replica files or a first WAL page | It holds nothing |
| Recovery of a damaged index log, a gap in the log or a missing source | Before: the replica and its clones. Now: nothing | Changed |
| Recovery of a damaged redirected write | Before: the same. Now: that record and the later ones | Changed. They cannot be applied in order |
| WAL replay that ends at damage | The later batches | The same. A read error alone caused it before: changed |
| `start_boot`: `punch_unallocated_end`, other index generations, files of unknown replicas | What no checkpoint and no replayed record refers to | It now skips quarantined replicas. It was what emptied the data files |
| Table merges, `punch_region`, `punch_free_units`, old index generations | Dead versions | A committed record made them dead. A region with a lost page is neither merged nor punched |
| `replace_frame` | The location of a group that is damaged and not in memory | Four reads failed their checksums. After read errors alone, only for a peer's copy, or when all writes wait for the rewrite. The data stays allocated |
| `discard_quarantined_content` | The quarantined files, once no clone reads them | A rebuild session |
| `delete_replica`, `retire_replica` | The files, or what no clone reads | The server's paths below |
| Replication: `match_log` | An uncommitted tail | The elected primary holds every saved write |
| `Learner::start_session`, the base lane | The learner's unapplied log and older versions | A session needs an elected primary |
| `Damage::list_records` | Damaged blocks and snapshots | The confirmed plan names them |
| Server: a config or a full list without the replica | The replica | A committed removal below. Other clusters, other nodes' directories and IDs beyond the controller's revision are refused. Changed: a removed replica on a returning disk stays while its successor there has no primary |
| Controller: `remove_learner` (not needed, slow, expired, three mismatches), retirement after a move | That replica | Each needs an elected primary |
| Eviction of a member whose disk was replaced | The replica on the absent disk | The membership rule: the remaining members hold everything committed |
| Registration with another disk | Before: a learner, without any primary. Now: only one that never was a member | Changed; see [restored-disks.md](restored-disks.md) |
| `recover_volume`, `delete_volume`, snapshot deletion, rollback | What the command names | The operator |
| `abandon_clone` | A clone that never had a primary | It has no write of its own |

One gap remains: restoring old copies of two controllers still goes undetected.
