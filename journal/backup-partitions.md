# One backup catalog per volume

**Problem.** One object listed every backup, and each update rewrote it. At 187,455 entries, the fifth night of 40,000 volumes, it exceeded 32 MiB and every `create` failed.
Beside 40,000 entries, sixteen concurrent backups took 22.7 s instead of 0.44 s, because all of them competed for one version. Each `prune --volumes` also swept every volume.
The options below were compared by reasoning. Only the chosen ones were built.

## Groups

A group's backup must appear, complete and disappear atomically, and it shares objects with the backups of each of its volumes.

| Option | Verdict |
|---|---|
| One catalog per set of volumes | `db` and `db db-wal` would share no objects, unlike in existing repositories |
| A fixed number of catalogs, by hash | Groups span them, and the cost still grows with the fleet |
| One catalog per volume, and pins in the catalogs of a group's other volumes | Every step of a group needs a protocol across objects, and so does the proof that garbage stays garbage |
| One catalog per volume, merged when volumes are first backed up together (chosen) | Each catalog follows the [existing rules](backup-repository.md#pruning-without-a-clock) unchanged. Only the merge spans two |

The cost: volumes never separate again, and a volume that is in a group with each of the others brings the single catalog back.
A catalog keeps 16 versions instead of 64, because 40,000 catalogs hold that many objects twice. Each read therefore lists again afterwards, to exclude a deleted version that a paused writer has recreated.

## Names

`restore BACKUP` has only a name. One object per name, created with `If-None-Match`, could not be deleted safely: a paused prune would delete the claim of a later backup of that name.
So an entry's object name contains the backup's ID, and a command writes its entry before it lists the others. A miss first fell back to all catalogs, so that the index could hide no backup, but a mistyped name then took 67 s at 700,000 backups.
Trusting the index would make a backup with a lost entry unrestorable from a read-only repository. So the fallback stays for up to 100 volumes, which one bounded listing shows.
With more, the error comes after two requests, says only that the index lacks the name, and names `--scan-catalogs`.

## Migration

- Earlier releases drop unknown fields, so the first step is a catalog version that they cannot open. It is small, so a full catalog takes it.
  They report `format_version=2` only if the authentication fails too, so that envelope has other associated data. Otherwise they would report damage, whose documented remedy deletes the object.
- A paused prune of format 1 sweeps every volume, also a later one, and deletes the unlisted objects whose IDs are below its version. So every catalog starts above the last version of format 1.
- Deleting the old versions would let a paused client recreate one and believe it. Clients check for 64 later versions, so the commit is written again 64 versions later.
- A store that fills up during the migration could not be pruned, so `--abort` competes with the commit for one version.
- `init` cannot know whether a rollback will follow unless it asks a cluster. Refusing backups of an unfinalized cluster instead would stop a shared repository, so without an answer it writes format 1.

## Damage

The single catalog was rewritten every night, which repaired it, and its last version held only the last change. Format 2 at first had neither property.

| Find | Correction |
|---|---|
| The frozen version of a merged partition was the only record of the merge. After its loss, or the manual's remedy of deleting a damaged version, the volume had two catalogs, and a prune deleted the objects of listed backups | An entry in `names/` records the merge too, for one more listing per catalog read. A second frozen version would not survive the loss of the directory |
| The root and each migrated partition had one version, so that remedy lost all their backups | Both are written twice |
| Nothing rewrote the root, or a deleted volume's partition, so damage to an object and to its copy could accumulate for years | A prune repairs them |
| After a lost entry or a kill before `claim_name`, two backups had one name, and a prune removed an arbitrary one | An ambiguous name is refused, and `NAME@ID` selects one |
| A migration that filled a bucket could be neither finished nor aborted, and blocked every prune | The abort deletes the copies of earlier versions. Deleting the new partitions would race with another process's commit |
| The aborted migration's partitions stayed for ever | After the abort's version exists, no migration can commit a partition version up to it, so the abort deletes those. The empty objects in `names/` stay: a new migration skips the entries that it lists |
| Above 100 volumes, `prune --force NAME` saw only the index, and removed a complete backup instead of its duplicate that a kill had left without an entry | The entry is written before the catalog lists the backup, for one more request. An entry can still be lost, so without a scan a forced removal of a complete backup needs `NAME@ID`. Always scanning would take 67 s |

## Measurements

The example `fleet_repository` times one volume's commands in an empty repository and beside 700,000 backups of 40,000 volumes, alternately. These are medians of 41 rounds, in milliseconds,
from a dev build on tmpfs. The machine had two to three runnable threads per core, so only the ratios count. The fleet had catalogs and name entries, but no data.

| Store | `create` | `list --volumes` | `restore` | `prune --volumes` |
|---|---|---|---|---|
| Directory: empty; fleet | 60.0; 62.5 | 12.3; 12.4 | 37.8; 41.5 | 159; 186 |
| MinIO: empty; fleet | 140; 134 | 46.8; 47.5 | 122; 126 | 370; 381 |

- The ratios are 0.95 to 1.17. The slowest rounds took 48 to 531 ms in the fleet, and 79 to 556 ms in the empty repository.
- Listing all 700,000 took 67 s in the directory and 190 s in MinIO, with 16 catalogs in flight and six requests for each.
- Migrating a full catalog of 187,000 backups took 40 s in a directory.

**Tests.** A seeded scheduler interleaves the requests of up to five clients, and crashes them; 24 seeds passed. In ten repositories, three loops of 0.3.1's `create` and `prune` ran beside 35 killed migrations and some aborts.
The last confirmed backup of each loop was restored correctly.
