# Snapshots above the store

The store keeps one version of a block per layer of the catalog. This file is about the rest: who orders the
operations, how a snapshot is read, how a clone starts, and what the tests found. Unless a number is given, an option
was rejected by reasoning and not built.

## Who orders an operation

| Option | Assessment |
|---|---|
| The client or the controller sends a request to the primary, as for `volume verify` | One Raft commit fewer. But the outcome of a request that meets a failover is unknown, so the log would need names and tokens, listing would need a primary, and a rollback could not be checked against the attachment atomically |
| **The operation is desired state in the volume's config** | Two commits. Every new primary repeats it, and the records are no-ops when repeated, so the log needs no token and `VolumeState` no counter |

The second costs little: `snapshot create` takes 22 ms on an 8-core machine, including the start of the process and its
TLS handshake, for 16 MiB as for 16 TiB. One operation per volume at a time keeps the config small. The report that ends
it carries the whole catalog, so forced recovery needed no mechanism of its own.

A repeated rollback is harmless only if no guest has written in between. Three rules ensure that: no attachment while it
is pending, only the current epoch's report ends it, and the primary fences older generations before the record. The
last looked redundant once servers checked each request against the config's attachment. It is not: a write that already
waits for its LSN passes that check (`drop_queued_write_at_rollback`).

## Reading a snapshot

The guest stream orders writes, confirms the epoch and belongs to one attachment. A snapshot needs none of that, so
readers use stateless requests on the base lane's connection, to any in-sync replica. A snapshot stays readable with one
replica left and no primary, and a backup job does not queue ahead of guests.

Servers know no grants, so the config lists the gateways that may read. A reader's first request usually outran that
config, was refused and moved to a backup. Four scenarios that expected the primary to answer showed it; the first
refusal is now retried on the same server.

## Starting a clone

| Option | Assessment |
|---|---|
| Place it anywhere, and read through to the source until a background copy ends | Spreads the load, but is a second copy mechanism, and the clone depends on the source's availability |
| **Start it on the source's servers, from their own copies** | No network traffic, and no dependency once it has a primary. 100 clones share three servers until they are rebalanced |

A server may lack the snapshot when the clone's config arrives. Electing on one report would have tolerated any such
case, but starts volumes with one replica. The clone is deleted after five timeouts instead, and its request places it
again; that happened to 8 of 515 clones in the first 600 seeds.

With a replica down, 100 clones would each copy the whole image when it returns. A learner therefore starts from the
local snapshot too, with the snapshot's LSN as its watermark. That was wrong at first: see below.

## Rebuild and repair

- A region can hold 250 MiB of versions, so reads return a prefix, and the lane continues them.
- The lane's schedule counted 1 MiB per region. With snapshots it would have been "overdue", and so unpaced, from the
  start. It now counts the bytes sent if they are more.
- The learner sorted all versions of a region for each chunk, which is quadratic: 500 MiB in two regions with 250
  snapshots took 100 s. It now lists only the chunk's blocks, and takes 19 s (one run each, on a busy machine).

- Repair used to merge the part of a reply that was not ahead of the log. With two versions of a block and lost stamps,
  that part can be only the snapshot's version, which then passes for the current one. A reply now waits for the log.

## What the tests found

The first 600 seeds had no violation, which proved nothing: each defect below needed thousands.

| Rate | Symptom | Cause and fix |
|---|---|---|
| 14 in 96,000 seeds | A promoted learner read a wrong block, although its proof had passed and it stored every version | One transient read error during a merge marked blocks as restored from a chunk that had only some of their versions. Digests read the intact page, but guest reads trusted the mark. Found only because the audit reads each view as a guest does, besides comparing versions. Fixed in the store |
| 4 in 65,000 | A read returned a stale block | A rebuilt version inherited `is_logged` from the one it replaced, so reads skipped the table page, to which a concurrent merge had moved a later write. `install_page` now clears the flag |

| 3 in 96,000 | A clone never healed | Its learner started from a damaged local snapshot, failed three proofs, and was replaced by another that started from it too. A mismatch now ends the seeding |
| 1 in 96,000 | A rebuild was never admitted | A stale session proposal freed its slot without starting an admission round. Older than snapshots, but clones queue several rebuilds on one server |
| 1 in 6,000 | A token took effect twice | The workload had deleted a clone and created it again by repeating its request. Tokens end with their volume, as for `volume create`; the workload was changed |
| 12 in 65,000 | A snapshot lacked a saved write | Its creation was pending across a forced recovery that had discarded the block. The checker was wrong |
| The first random campaign | All three controllers exited | The harness's faulty disk had no `rename`, and no earlier test had filled a Raft log far enough to need one |

## Throughput

The expectation was that 100 snapshots slow random writes, because each first write needs a new address. They are faster
than on the volume without snapshots (1.29 and 1.34 times on two machines). The likely cause, which was not isolated: the
store packs the first writes after a snapshot sequentially, while a filled volume is overwritten in place at random.
