# Dead space

`docs/development/disk-format.md` describes the result. Unless a row says otherwise, figures are from 8-core virtual machines that ran a
whole cluster on one ext4 disk with `discard`. Their speeds differ by up to 2x, so only figures in one row compare.

## The problem

| Symptom at 5c46859 | Cause |
|---|---|
| Writes and trims of 512 KiB grew a 256 MiB volume without bound | A partial write never took a freed chunk, so that no stale data would stay in its rest. Freed chunks waited for punches, which were paced by a constant |
| Four volumes of 32 MiB took over 1 GiB | Each replica could keep twice the WAL, and nothing slowed the writer |
| A deleted snapshot returned 0.5 MiB/s | One paced punch per dead block |
| ENOSPC with 60% of the disk referenced | Reclaimable space counted as used |
| A snapshot deletion on a disk without free space freed nothing | Only a merge found its dead versions, and a merge writes table pages |
| Sequential reads fell from 258 to 12 MiB/s at 3,000 IOPS | Nothing moved the blocks that were written under a snapshot |

### The sparse rebuild

`rebuild_sparse_volume_of_16_tib` once found 13.2 MB on the learner for 8.4 MB of data. In six runs of 5c46859, the
learner's slot file held 1.4 to 1.9 MB, where an undisturbed replica's had 0.1 MB, and the sources' up to 3.5 MB. A write takes a slot if
it reaches its region before the base lane does, or while a proof reads the region. The next write of that block goes to the
home and leaves the slot dead, and the old count of relocations missed that second step. The load covers 4 MiB, so a slow rebuild can approach
8.4 + 4.2 MB plus metadata. The failure itself did not recur in those six runs; they ended at 10.0 to 10.6 MB.
With a budget that scales down with the data, 40 runs ended at 9.2 to 9.8 MB. The bound of 12.6 MB is unchanged.

## Counting or measuring

The first plan was to count dead blocks where they arise. A write does not read the table, so each count was either an
overestimate that caused needless merges, or had a leak like the one above. Instead the server now measures `st_blocks`
and subtracts what is known to be referenced: the table's versions, and first writes to regions without a page. The difference
is capped by what reclamation could still find, so that the file system's own overhead or a lost page never delays writes for ever.

The split into live, snapshot and shared bytes changes with each rollback and deletion. Keeping it exact would need a new
format or a scan of 40 GiB of tables after each start. It is counted on at most 1,024 regions per replica and scaled to the exact total. A small
snapshot of a large volume can therefore show as empty.

## Punching, or one pool per server

A test program wrote 1 MiB chunks with four threads and `O_DSYNC`, beside 4 KiB writes to a WAL file and 4 KiB reads of
another volume, each once per millisecond. Three runs of 5 s each:

| Chunks | MiB/s | WAL p99, ms | Other volume's read p99, ms |
|---|---|---|---|
| Own file; punched and refilled | 469, 486, 585 | 2.4 to 3.9 | 1.9 to 2.8 |
| Own file; reused | 1,485, 1,651, 1,871 | 4.0 to 5.2 | 2.2 to 3.0 |
| Own file; growing | 544, 630, 683 | 2.1 to 3.0 | 1.7 to 2.0 |
| One file for both volumes; reused | 1,201, 1,319, 1,459 | 5.1 to 6.9 | 2.6 to 3.7 |
| One file for both volumes; growing | 403, 597, 691 | 2.5 to 4.2 | 12.6 to 26.1 |

At a fixed 100 MiB/s, the WAL's p99 was 1.2 to 1.6 ms with reuse and 1.4 to 2.2 ms with punching. Another benchmark overlapped
the end of the third run.

Reuse is three times as fast as punching, and it needs no shared pool. A pool would also let one replica reuse what
another has freed. But an allocating write or a punch locks the file, so one growing volume would delay the reads of all others. It would
need a new format, and a damaged index would leak space until the disk is replaced. We kept a pool per replica under one
budget per server, and built the shared pool only in this test program. Punches remain for deletions and for space that moves between replicas.

## The budget

One 1 GiB volume, the default WAL, depth 8 (32 for the mix), 4 s per load. MiB/s, and p99 in ms:

| | Before | First version | Kept units in demand | Faster metadata (chosen) |
|---|---|---|---|---|
| Sequential 1 MiB | 632, 531, 498 (21 to 24) | 346, 354 (163, 168) | 354 (74) | 483, 525 (24, 26) |
| Random 1 MiB | 616, 569, 483 (20 to 25) | 437, 359 (56, 94) | 362 (71) | 548, 602 (21, 20) |
| 4 KiB to 1 MiB, 30% reads | 590, 594, 556 (21 to 24) | 403, 364 (136, 155) | 435 (60) | 594, 594 (20, 21) |
| Files after the random writes, MiB | 1,566 to 1,891 | 1,241, 1,259 | 1,237 | 1,127, 1,139 |

The third run of the first column lies between the two of the last. The wrong guess was that punching chunks just before
their reuse caused the loss. A trace showed checkpoints of 500 ms instead. Writeback was paced by the WAL's rate, which
redirected writes bypass, so their index and table writes ran at the minimum of 8 MB/s. The old slack had hidden that. The
writeback rate is now at least a quarter of all writes. The last column also includes the next two changes:

- An estimate of the garbage that a snapshot deletion leaves was up to ten times too high, and delayed writers needlessly. It now decides
  only whether the disk counts as full.
- Gaps were punched in the order of regions, with a call for each existing hole too. Large gaps now come first.

Large overwrites that follow small ones must wait for a checkpoint of the small ones' dirty blocks. 5c46859 postponed that and let the files
grow. Sequential 1 MiB writes after 4 s of random 4 KiB writes, in four consecutive intervals of 4 s, two runs each:

| | MiB/s | p99 of the first interval, ms | Largest files, MiB |
|---|---|---|---|
| 5c46859 | 331, 325, 288, 286; 364, 300, 425, 424 | 35; 33 | 3,734 |
| Budget | 242, 437, 436, 449; 232, 394, 484, 461 | 131; 138 | 1,149 |
| That checkpoint is not paced, and skips the blocks of freed units (chosen) | 305, 462, 461, 465; 281, 486, 468, 466 | 126; 126 | 1,192 |

The first interval is the remaining price of the bound. A small WAL has one too: with 64 MiB, random 1 MiB writes had a p99 of 198 ms.

Writers are never stopped, only delayed: trims and commit markers share the WAL, and a silent server would be evicted. The first
step, sending large writes through the WAL to overwrite in place, bounds the files even while merges hang.

## Compaction, or reading in disk order

Disk order would help a rebuild but not a guest, and would leave one punch per dead block. Compaction solves all three. It
inserts each copy as a delta with its original's stamp, so merges, checkpoints and the format stayed as they were. A chunk
with the head's blocks from several layers would also serve volumes that always have snapshots, but a write in place relies on
a home having one layer. Later layers are packed into consecutive slots instead.

## Results

Single runs. The new version was a development build with assertions. Rows with an asterisk have their old figure from another machine.

| | 5c46859 | New |
|---|---|---|
| Largest files under writes and trims of 512 KiB on 256 MiB, MiB* | 1,133 after 40 s, and growing | 173 |
| Four volumes of 32 MiB, overwritten on 100 MiB/s disks, MiB* | 940 to 1,432 | 151 to 317 |
| Deleting a snapshot that holds every second block of 512 MiB | 17 MiB in 16 s | 223 MiB in 6 s |
| A light volume's p99 meanwhile, ms | 5.0 | 3.7 |
| Deleting a volume of 512 MiB with 64 KiB per region | 190 MiB in 16 s | All in 4 s |
| Sequential reads after snapshots at 3,000 IOPS, MiB/s* | 12 | 258, as when fresh |
| The rebuild of that volume, s* | 22 | 1.7 |
| Writes resume after a snapshot deletion without any free space* | Not within 45 s | In 0.7 s |

`tervol-harness space-churn` ran for 30 minutes on file systems of 4 GiB that were 82% full on average. It wrote 114 GiB, with 2,755
snapshots and 917 clones, and without a guest error. The files had 1.053 times the referenced data on average, and
1.094 at most. That is 97.6% of the bound: one deletion of more than about a twentieth of the data would exceed it for some seconds. The reported
referenced bytes were off by 0.09%, and the total by 0.001%. A second run, with shared images and `--seed 2`, wrote 163 GiB
with 3,933 snapshots and 1,311 clones, and reached 98.4% of the bound.

The main job's p99 ratio was 1.81 and 1.51, and 1.92 and 1.64 with the budget and compaction switched off.

## Defects

| Defect | Found by |
|---|---|
| The rest of a stream's chunk was punched before the truncation of its last part was durable. Recovery then found that record damaged, and the replica became suspect | Crash property for streams, seed 1122 |
| A new clone did not refresh its source's shared bytes | The test of the reported usage |
| The deletion of a replica ended a compaction's wait for its checkpoint, so the originals were punched before the deletion was durable | Crash property, 2 seeds in 21,000 |
| The punching task loaded and evicted one section of free slots for ever, without a suspension | Rebuild property, which hung |
| Deleting the source of a clone freed nothing on an exhausted disk | Reading the code |

Five rules of compaction were removed one at a time. The property tests caught one removal. Two more are caught by tests that were added for
them, a third got an assertion, and the last only keeps a newer home.

The corruption property failed for seed 48325 at b23ba9f, because it damaged both the last WAL batch and the batch that
witnesses it. One disk alone cannot tell that from a torn write.
