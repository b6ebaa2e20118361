# The backup repository

**Problem.** With streams, two volumes took ten commands a night, and a restore took one import per volume and night, each with scratch space.
The designs below were compared by reasoning. Only the chosen ones were built.

## What is stored

| Option | Verdict |
|---|---|
| A chain of streams | A restore downloads every overwritten block, and pruning must merge streams |
| Fixed chunks of 1 to 8 MiB, named by their hashes | A database that changes 1% of its blocks at random changes nearly every chunk |
| Packs of up to 2,048 arbitrary blocks of one 1 GiB window, with bitmaps of the stored and the live ones (chosen) | Scattered changes make few, large objects. Live sets are disjoint, so a restore needs no order and writes each block once |

A backup reads the rest of a pack that is less than half live from its own snapshot. That bounds a restore at twice its data, and pruning never rewrites anything.
Each object has a random salt that derives its AES-256-GCM key, and its name is authenticated. Names contain the creating backup's random ID, so no object can stand in for another.
The store still sees the IDs of clusters and volumes, and the compressed size of each window's changes. Whoever can delete the latest catalog versions can hide the latest backups.

## Pruning without a clock

| Option | Verdict |
|---|---|
| Lock objects | A killed command blocks pruning until a timeout or an operator decides that it is dead |
| One manifest per backup, and pin objects | Listings are not atomic. With two prunes and a chain of backups, every order of listings that we tried had a race |
| One catalog, whose next version is created with `If-None-Match` (chosen) | Updates are linearizable, and garbage stays garbage, so deleting needs no lock. The catalog grows with the number of backups, so [each volume now has one](backup-partitions.md) |

A prune must write the catalog before it frees anything, which failed on a full disk. A directory repository therefore has a reserve file of 1 MiB.

A restore is an import whose token is derived from the backup and the new name, so its repetition finds its own incomplete volume. It reads that volume to learn
which packs it can skip, because NBD may report a hole as data.

## Measurements

`tervol-harness backup [--minio]` runs three servers, the gateway and the repository on one machine and one disk. These figures are few and noisy.
They omit the [download of inherited packs](bugs/backup-inherited-damage.md).

| Run | Backup, idle | Beside 2,000 writes/s | Write p99 ratio | Restore | Peak memory |
|---|---|---|---|---|---|
| Otherwise idle machine, 3 GiB, directory, `--max-rate 500MB` beside the guest | 592 MB/s | 256 and 403 MB/s | 68.5 and 2.1 | 209 MB/s | 337 MiB |
| Busy machine, 2 GiB, MinIO, all on tmpfs, before reads became background I/O | 572 MB/s | 361 and 321 MB/s | 3.9 and 1.4 | 176 MB/s | 304 MiB |
| Very busy machine, dev build, 1.5 GiB, directory, all on tmpfs, `--max-rate 500MB` beside the guest | 431 MB/s | 359 and 339 MB/s | 1.5 and 0.9 | 188 MB/s | 302 MiB |

- The targets for restores (500 MB/s) and for the guest's p99 (1.5 times) are missed.
- `verify`, which is a restore without its writes, ran at 2.5 to 7.4 GB/s. In one cluster a restore reached 276 MiB/s and `volume import` 270 MiB/s, so the limit is the volume's write path.
- The repository's writes share the servers' disk here, and no scheduler paces them. We have not separated that from the cost of the reads. Untried: a repository on another disk, and fewer than four reads in flight.
- An almost empty 16 TiB volume took 9 to 13 s, because its 16,384 windows were [queried one after another](listing-changes.md).
- Of five further runs on the idle machine, three were killed at their limit of 100 s. In the two after those, a `tervol backup` command failed, and its message was lost.
  A disk full of the killed runs' data is a guess. The benchmark now reports the message.

**Tests.** Besides the committed ones, a script killed or retried `create` and `restore` 279 times beside a loop of killed prunes. All 25 restored volumes were correct.
The fuzz target ran 878,000 inputs without a failure.
