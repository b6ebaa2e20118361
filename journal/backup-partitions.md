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
