# Server shards

## Problem

One thread served a whole disk, and profiles named it as the limit: about 90,000 writes/s even on a tmpfs.

## Where a volume's shard is recorded

| Option | Verdict |
|---|---|
| The server chooses, and redirects its peers | Not built. A redirect reorders a stream, and the first messages cross threads |
| A field in each replica's location | Not built. A controller that loses the field, as after a recovery, would send each config to a shard without the data. Transports would need a routing table |
| A key in the high bits of the volume ID | Chosen. It cannot change or get lost, every message has it already, and released volumes have key 0 |

A server computes the shard of each key at its start, from where the replicas are. Nothing else is stored, so the count can be
raised and lowered. The price is that a volume never changes its key: placement cannot follow load, and all clones of one image
use one shard.

## Hazards

| Hazard | Resolution |
|---|---|
| Clones share files | A clone takes the key of its source |
| A second connection replaces the first | Links are per peer, key and lane |
| A full list deletes what it omits | A shard owns the key of every replica that it holds. One key in two shards stops the start |
| Rollback detection assumed one WAL | The controller compares boots and positions per shard. In a sum, one shard's progress hides another's rollback |
| Shards split group commits | The next key is used only when each earlier one has four replicas. That counts replicas, not load, and its gain is not measured |

Subdirectories were the first plan. A prefix in one directory keeps the single lock, and the fault injectors work unchanged.

Dividing the budgets by the shard count would have left a lone busy volume a quarter of its log and cache. Each shard
publishes its load instead, and takes what the others leave. Rate controllers are behind one lock, which a shard takes per bulk
transfer and at most every 250 µs for its samples. The depth limits of background I/O are still per shard.

## Measurements

`tervol-harness scaling --duration 3s --volume-size 64MiB`: 16 volumes, 1,024 requests in flight, Zipf 1.0 over volumes and 0.9
over blocks. Three servers, the gateway and the load ran on one otherwise idle 32-core AMD EPYC virtual machine with one disk.
Commits 5c46859 and 6e6e1d9 alternated, and the new gateway had eight shards. Thousands of requests per second, in three runs:

| | 5c46859 | One shard | Four shards | Four over 5c46859 | Efficiency |
|---|---|---|---|---|---|
| Writes, tmpfs | 89, 79, 94 | 71, 75, 81 | 179, 212, 222 | 2.4 | 70% |
| Reads, tmpfs | 104, 106, 106 | 192, 209, 217 | 248, 297, 320 | 2.8 | 35% |
| Writes, disk | 57, 53, 53 | 52, 48, 52 | 62, 59, 57 | 1.1 | 28% |
| Reads, disk | 112, 87, 118 | 189, 190, 195 | 111, 111, 106 | 1.0 | 15% |

The targets of 3 times and 80% are missed.

- With four shards on the tmpfs, the servers took 14 cores for writes and 20 for reads, of which about 5 polled submission rings.
  The first two runs also waited 12 to 18 s for the host's processors.
- One shard writes 16% less than 5c46859 on the tmpfs. The old version polled and had transfer threads; the cause was not isolated.
- **On the disk, four shards read less than one.** In these runs the reads followed the writes, so dirty blocks may have served
  hot reads, more so with one large WAL. That is a guess. The benchmark now reads first. A repetition on a busy machine varied
  fourfold and decided nothing.

One rebuild of 1 GiB on the tmpfs beside 5,000 requests/s (`main-job --servers 4 --volumes 1 --volume-size 1GiB --throttle none`)
ran at 91, 94 and 95 MB/s, far from 1 GB/s. The write p99 rose from 1.5 ms to 4.3, 2.5 and 2.2 ms. Shards cannot help it: on eight
cores of a busy machine no thread exceeded two thirds of a core. There, `status` named the network as the limit beside a writing
guest, and the proof beside a reading one (103 MB/s). Without pacing it reached 98 MB/s. The 256 KiB of bulk I/O
that may be in flight beside a guest is an untested suspect.

## What the tests found

- A sent message scheduled the next echo only after the core had computed its deadline. Other wake-ups had hidden that. A scenario
  then deposed a waiting primary for a slow processor, because the echo's timer was late.
- The first limit on the space of further WALs applied per start, so restarts would have added shards to a small disk one by one.
- Three tests derived their sizes from one WAL, and two matched file names by their start.

## Spreading the first volumes

`min_shard_replicas` now defaults to 1, so no two volumes share a shard while another is empty. The price is their common flush: four busy volumes on one shard took
half the [CPU time per write](sharded-performance.md#cpu-cost) of one. With more volumes than shards, two busy ones can still meet. Only their
[large transfers](transfer-threads.md) then use other cores. Moving a replica between stores was not built.
