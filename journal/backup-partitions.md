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
So an entry's object name contains the backup's ID, and a command writes its entry before it lists the others. A miss falls back to all catalogs, so the index can hide no backup, and a mistyped name is slow.

## Migration

- Earlier releases drop unknown fields, so the first step is a catalog version that they cannot open. It is small, so a full catalog takes it.
  They report `format_version=2` only if the authentication fails too, so that envelope has other associated data. Otherwise they would report damage, whose documented remedy deletes the object.
- A paused prune of format 1 sweeps every volume, also a later one, and deletes the unlisted objects whose IDs are below its version. So every catalog starts above the last version of format 1.
- Deleting the old versions would let a paused client recreate one and believe it. Clients check for 64 later versions, so the commit is written again 64 versions later.
- A store that fills up during the migration could not be pruned, so `--abort` competes with the commit for one version.
- `init` cannot know whether a rollback will follow unless it asks a cluster. Refusing backups of an unfinalized cluster instead would stop a shared repository, so without an answer it writes format 1.

## Measurements

The example `fleet_repository` times one volume's commands in an empty repository and beside 700,000 backups of 40,000 volumes, alternately. These are medians of 41 rounds, in milliseconds,
from a dev build on tmpfs. The machine had two to three runnable threads per core, so only the ratios count. The fleet had catalogs and name entries, but no data.

| Store | `create` | `list --volumes` | `restore` | `prune --volumes` |
|---|---|---|---|---|
| Directory: empty; fleet | 60.0; 62.5 | 12.3; 12.4 | 37.8; 41.5 | 159; 186 |
| MinIO: empty; fleet | 140; 134 | 46.8; 47.5 | 122; 126 | 370; 381 |

- The ratios are 0.95 to 1.17. The slowest rounds took 48 to 531 ms in the fleet, and 79 to 556 ms in the empty repository.
- Listing all 700,000 took 67 s in the directory and 190 s in MinIO, with 16 catalogs in flight and six requests for each. A mistyped backup name costs that too.
- Migrating a full catalog of 187,000 backups took 40 s in a directory.

**Tests.** A seeded scheduler interleaves the requests of up to five clients, and crashes them; 24 seeds passed. In ten repositories, three loops of 0.3.1's `create` and `prune` ran beside 35 killed migrations and some aborts.
The last confirmed backup of each loop was restored correctly.
