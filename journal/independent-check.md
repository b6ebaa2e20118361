# An independent check of the promises

The simulator, the model and the harness were written together with the product, so they can share its assumptions.
This check was written from the documents, by a model that wrote none of them and did not read their checking code.
[history-check.md](../docs/development/history-check.md) is its manual.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| P1, P5: an acknowledged write or trim is never lost, without FLUSH | guarantees.md | Reads and the final read-back. P5's pressure was only slow disks and limited rebuilds |
| P1: it is on two disks when acknowledged | guarantees.md | Power loss of all machines, after which one server often stayed down, and once was destroyed |
| P2: no stale read | guarantees.md | Linearizability per sector, which is stricter than P2 |
| P3: a learner neither serves nor counts, and is equal when promoted | guarantees.md | Event log; exported replicas at the end of a run |
| P4: stale epochs and sessions are refused | guarantees.md | Event log; histories with paused and partitioned primaries |
| No promise depends on a clock | guarantees.md | Run 3 set two servers' clocks an hour ahead and behind |
| Overlapping writes keep their order; trimmed ranges read as zeros | nbd.md | Pipelined batches; reads |
| An unanswered write never overwrites one sent after reconnecting | nbd.md | Gateway crashes, and a forced takeover every 7 s |
| Requests wait and then succeed; `EIO` only after a takeover | nbd.md | Every reply |
| Redundancy returns; a server or controller can return empty | architecture.md | Status after each run |

Not checked: corruption and repair, full disks, disks restored from an old copy, `BLOCK_STATUS`, offsets that are not
multiples of 512, TLS roles, the log bound, and that I/O continues without a controller quorum (it was not measured).

## Method

Each written sector holds its request's ID and a keyed hash stream, so a read names the write that it saw. With unique
values linearizability needs no search: a write and its reads form a group, and no two groups may each precede the
other. That takes seconds for a million requests, where a general search is exponential in the concurrency. Trims
break uniqueness. Dropping them from the load would skip the tombstone code, so zeros get necessary conditions only.

The recorder logs a request before sending it. It can therefore lose power together with its gateway and continue.

## Runs on separate machines

| Run | Commit | Build | Power losses | Partitions (one way) | Pauses | Destroyed | Slow disk, lossy link | Requests | Longest |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 1a455c0 | Release | 15 | 16 (11) | 2 | 0 | 0 | 1,052,963 | 2.5 s |
| 2 | dda8ee3 | Release | 42 | 21 (7) | 11 | 3 | 6, 4 | 2,242,366 | 5.1 s |
| 3 | 404ce35 | No `O_DIRECT` | 37 | 6 (0) | 0 | 0 | 0 | 747,479 | 9.9 s |
| 4 | a3714f0 | No `O_DIRECT` | 24 | 13 (7) | 8 | 1 | 0 | 788,891 | 13.0 s |
| 5 | bfb19bc | No `O_DIRECT` | 60 | 22 (14) | 24 | 1 | 0 | 1,566,273 | 11.0 s |

Each run had two volumes of 512 MiB and two of 64 MiB, a 64 MiB WAL and a replacement delay of 6 s. Runs 2 to 5 limited
rebuilds to 12 to 25 MB/s for all or part of the run, so that faults hit them. Faults came about 1 to 5 s apart.

A power loss of several machines counts once. In runs 1 to 4, 22 hit all machines, 16 all servers, 9 all controllers, 55 one server,
6 one controller and 10 one client. By the event log, 44 hit the primary or the learner of an open rebuild session.
Three more hit a server that had not restarted since the previous one and are not counted; up to five counted ones may have hit a server that was left down.
Three servers and one controller were destroyed and replaced.

Run 5 repeated the check on the final code, and was run by another model that wrote none of it. Of its power losses,
4 hit all machines (the three roles within 1.2 s), 12 all servers, 6 all controllers, 31 one server, 5 one controller
and 2 one client. By the event log, 24 hit the primary or the learner of an open rebuild session. The destroyed server was
the primary of two volumes, and five power losses followed during the rebuilds of its replicas. One further partition
reported a timeout of the fault injector, and is not counted.

On one machine, `scripts/check-history` ran with `60 1` at dda8ee3, `60 2` at 9fe7802, `40 3` at a3714f0 and `60 1` at bfb19bc.

## Findings

**No safety violation** in any run, and no run was repeated.

**The first power losses did not test the servers' flushes.** They keep `O_DIRECT` writes, flushed or not, which is all
that a server writes. Runs 3 to 5 use a build that opens files without that flag. As a control, that build with
`RWF_DSYNC` removed too failed at its first power loss: the controllers found the disks older than recorded, and all
four volumes stayed unavailable, as documented. The control thus shows that the fault discards unflushed data. It
served no stale data, so the evidence that the checker rejects such data is its unit tests.

**A one-member set could wait for the wrong learner** (run 4; fixed in dfda916, before run 5).

| Time | Event |
|---|---|
| 0 s | Members A and B; former member C is in a long catch-up. The primary, B, pauses |
| 2.0 s | A, elected, shrinks the set to itself |
| 2.5 s | B resumes, a few records behind. C keeps the volume's only session, also after a further election |
| 22.1 s | After two power losses of all machines, B happens to get the session |
| 22.3 s | B is promoted, and guest I/O resumes |

`find_preempting_learner` in the controller let a former member preempt only a replica that never was a member. The
outage therefore lasted as long as C's catch-up, which can be minutes on a large volume. The table of runs shows 13.0 s,
because a power loss of the client ended the waiting requests. Now the last evicted replica preempts while the set has
one member.

Run 5's longest request, 11.0 s, was not traced. It matches an interval in which its volume had five power losses, three
of them of all servers.

Two observations were not diagnosed. A replica of less than 512 MiB did not finish rebuilding during the 170 s of faults in
run 4, and its last session took 69 s at a limit of 12 MB/s. The controller also starts a session for a server that was
destroyed a second earlier, which ends 0.3 s later; run 5 showed that again.

## After the store's rewrite

Another model that wrote none of the code repeated the check after the store and the transport were rewritten, and
extended it to what had been added.

| Promise | Source | Checked by |
|---|---|---|
| P1 to P5 for writes that bypass the WAL | disk-format.md | 1 to 3% of requests are aligned 1 or 2 MiB; before, under 0.2% of writes covered a region |
| A snapshot holds earlier writes, no later ones, and a prefix of the rest | snapshots.md | It is one read of every sector in the register check |
| A snapshot never changes, also on rebuilt replicas | snapshots.md | Repeated reads across failovers and `set-primary`; offline export of three replicas |
| A clone has the snapshot's content, whatever happens to its source | snapshots.md | Its histories start from that content, while other workers write, roll back and delete the source |
| A rollback restores the content, and keeps the size and all snapshots | snapshots.md | A read-back directly after it; the final snapshot list |
| A resize adds zeros, and a snapshot keeps its size | volumes.md | The size and content of each read-back |
| Full and incremental streams recreate snapshots, also across rollbacks | backup.md | The restored volume joins the pool, with both snapshots |
| A handoff's destination reads current data | volumes.md | Two reading connections in the same history |

Not checked: forced recovery, limits, grants, a handoff's takeover, and dirty bitmaps other than through streams.

A rollback writes old values again, which breaks the uniqueness that the register check needs. Each rollback and clone
therefore starts a new history, whose initial content is a set of writes at time 1. Per-sector linearizability alone
would accept a snapshot that holds a later write but not an earlier one to another sector. Moving the start of its read
to the send time of the last write that it holds rejects that.

| Run | Commit | Machines | Faults | Requests | Snapshots, clones, rollbacks | Event check |
|---|---|---|---|---|---|---|
| 6 | a13d405 | 11 | 44, with 22 power losses | 702,899 | 919, 126, 176 | Failed: a missing event |
| 7 | 4b3fe33 | 11 | 46, with 15 power losses | 460,468 | 623, 104, 107 | Failed: a missing event |
| 8 | a58f3f5 | 11 | 47, with 21 power losses | 900,466 | 993, 156, 216 | Passed |
| 9 | a13d405 | 1 | 40 | 499,133 | 567, 87, 47 | Failed: a missing event |
| 10 | 4b3fe33 | 1 | 70 | 755,847 | 630, 78, 81 | Failed: a missing event |
| 11 | 4b3fe33 | 1 | 59 | 1,022,375 | 1,210, 175, 128 | Not run |
| 12 | a58f3f5 | 1 | 60 | 1,294,555 | 797, 124, 74 | Passed |

No history, snapshot or exported replica had a violation. All runs but 12 used the build without `O_DIRECT`. On separate
machines half of the servers had a 16 MiB WAL and half 64 MiB, and 18 of the 58 power losses hit all servers. Run 8 wrote
8,530 times past the WAL, and lost three servers' power while a destroyed one was being replaced. Run 11 had four servers,
an 8 MiB WAL, a `redirect_threshold` of 16 KiB and a 64 KiB metadata cache. It was ended after 59 of 130 faults, because the
shared disk was saturated; its longest request took 11.0 s.

**A clone could inherit destroyed blocks** (found by reading the store; no run hit it). A replica applies the deletion
of a snapshot, overwrites or punches its blocks, and loses power before the commit marker is durable. After the restart
it still lists the snapshot. A learner of a clone that is placed there at that moment clones it, and the proof reads no
data below the watermark, so the learner would be promoted with blocks that fail their checksums. The store now refuses
to clone a snapshot whose deletion is in the unapplied log. Requiring a fully recovered source instead would have turned
every returning server's clone into a full copy.

**The event log missed two kinds of learners**: a clone's absent replica, and a member that missed the first election.
The event check reported a rebuild of a voting member. Both now log `learner_placed`.

**A command failed although a leader had existed for 12 s.** Its request went to a controller that lost power, and TCP
reported that after 15 s. The client's 10 s timeout had passed, so it tried no one again. Its last round now starts after
the timeout.

The store's property tests did not combine rebuilds with clones. One now does; 2,800 seeds of it passed. Other suspected
races were already excluded by the code: reuse of a redirected chunk before its marker is durable, a punch or a table
merge against a write in place, and a clone's checkpoint ahead of its source's.

## Long runs, and the paged block map

A third model that wrote no product code prepared the check for runs of hours. It repeated it while the store, the
transport, the pacing and the controller were being changed, and read those changes.

| Promise | Source | Checked by |
|---|---|---|
| A forced recovery gives the volume as after a power loss, and nothing of the lost history returns | volumes.md | The recovered content is a snapshot in the register check; the history restarts from it |
| A handoff's first write fences the source | volumes.md | Random handoffs of the volumes that change gateways; generations in the event log |
| Limits delay and never fail | volumes.md | Random limits during the load |
| On a full disk only writes fail, and none is lost | guarantees.md | A file that takes the free space of a real ext4, down to 200 MiB or to nothing |
| Corruption of one replica is never returned or copied | guarantees.md | Changed bytes in the data, table, index, WAL and one manifest of a stopped server |
| P1 to P5 for sequential streams, which bypass the WAL | disk-format.md | Pipelined, unaligned writes of 128 KiB to 1 MiB |
| Drains, rebalancing and gateway reloads are invisible | operations.md | Random commands during the faults |
| Memory and queues are bounded | disk-format.md | Samples of processes that are never restarted |

**Bounding the history.** A history is checked as a whole and in memory, and two hours are about ten million requests.
Dropping old operations while the load runs needs a point at which every sector's value is known, and with trims and
unanswered writes there may be none. A round therefore stops the load and reads the volume back, as the lifecycle check
already did. The new content is one entry that replaces all earlier ones, so no rename is needed: a torn entry is ignored,
and the old history continues. A volume that is to be recovered by force has no rounds, because it may fall back to
before a round's start.

**The growth check** first flagged a server's disk, which had only received more replicas. It now subtracts their data.

| Finding | Found by | Outcome |
|---|---|---|
| A table merge freed the chunk of a stream's unapplied part after a repair from a peer that was ahead; the acknowledged part then read as damaged on that replica | Reading, then a store test. The crash property has no repairs | Fixed in 38d471e |
| The controller's API port had no TCP keepalive: 46 descriptors became 72 in 36 minutes, and at 4,096 it would have stopped accepting | The growth check | Fixed in 620667c |
| A catch-up stalled forever when the base lane took unchanged regions for changed and the prover did not | 4 of 38,000 seeds (4016159 at 05cea1c) | Fixed in 24ba3b4 |
| Two corruption tests no longer damaged anything that is read, because their writes had begun to bypass the WAL | The fault suite | Their writes now descend |
| A fault test reserved 16 GiB for a model that it did not use, which aborted the suite on a machine with 8 GiB | The suite on two cores | Removed |
| A forced recovery could not remove a damaged version in a deleted snapshot with two children, so the volume stayed unavailable | Seed 4040332 at 325061f | Fixed in 672b321; a scenario fails without the fix |
| **A read returned zeros for a saved write (P2)** | Seed 4210296 at b58fb37 | Fixed in caf78e3; see below |
| A late `StartRebuild` reset the survivor of a forced recovery, which then gave up its vote | Seed 4284176 at b58fb37 | Fixed in 2e27b38 |
| A primary that could not read its data did not fail over, and a guest got `EIO` after 30 s | One run of a fault test at b58fb37; 13 others passed | Fixed in 2e27b38 |
| Servers held 16 GB for 0.6 GB of volumes, and the disk filled | `scripts/check-history 60 14` at b58fb37 | Open. After 5979038 the same machine stayed below 3.2 GB in four samples, but another reached 10 GB: see [disk pacing](disk-pacing.md) |

**The stale repair.** All reads of a clone's primary failed for three seconds.

| Time | Event |
|---|---|
| 6.96 s | A peer's repair reply, as of LSN 45, says that a block is unwritten. Its merge starts, and waits for reads |
| 7.24 s | Write 47 to that block is applied, and at 7.27 s merged into a table page, which cannot be read |
| 7.91 s | The repair finds the page lost, and marks the block as restored: its deltas, which are none, are now all its versions |
| 8.00 s | A table merge writes a page without version 47. At 8.37 s a guest reads zeros |

The repairer tracks overwrites only until it starts the merge. A merge now sets no mark if the page has a stamp above the
LSN that was applied at its start, or if a frame was lost since. One of about 235,000 seeds reached this, and no run on real
processes could have: they fail no reads. A store test in `paging.rs` covers it (9be850c).

**False alarms.** Two seeds stalled a computation together with the disk for good, which no device can do. Two more were
errors of the simulator's checks (24ea96f, 2e27b38). In run 14 the recorder reread a range past its connection's size after
a resize, and counted the correct `EINVAL`. That ended the lifecycle check a minute early, so its replicas were not compared.

| Run | Commit | Machines | Minutes | Faults | Requests | Result |
|---|---|---|---|---|---|---|
| 13 | 0fa271a | 11 | 34 | 39 power losses, a replaced server, 200 others | 2,842,463 | The descriptor leak |
| 14 | 73a4d12 | 11 | 40 | 60 power losses, a replaced controller, 284 others | 2,551,084 | The recorder's false alarm |
| 15 | b58fb37 | 11 | 12 | 29 power losses, 77 others | 881,438 | Passed. One `volume verify` asked for a retry, because a drain ran at once |
| 16 to 18 | 0fa271a, 325061f, ac58028 | 1 | | 50, 60 and 40, with 14 forced recoveries and 9 corrupted servers | | Passed |
| 19 | b58fb37 | 1 | | | | The disk filled |
| 20 | caf78e3 | 1 | | 60, with 10 corrupted servers and 9 forced recoveries | 2,633,169 | Passed |

Run 15's longest request, 23.9 s, was not traced. The controller's memory still rose slowly at the end of runs 13 and 14,
while its event log was filling.

**Changed tests.** Every change to an existing test or checker since 0fa271a was read. None removes a test or an assertion.

| Change | Verdict |
|---|---|
| A clone on a once repaired server may have detected damage (24ea96f) | A narrow relaxation. A silent difference or a missing flush still fails |
| An incomplete survivor may have damaged blocks that were written after their watermark (2e27b38) | Sound: the base lane writes in place without the WAL |
| The sparse rebuild test has a failure timeout of 10 s; the Chromium test polls `status`; the rebuild races count learners from their fault on; a pacing test runs 2 s instead of 1 s | The same assertions, with more tolerance for timing |
| The earlier edits of the crash property and the event check | Sound. The event check did not treat a retired replica as without a vote, and now does |

The random simulator has too few servers to defer a backup, so only scripted scenarios cover that.

After the last fix, at 4393b8b, 100,000 new seeds, the 97 fault tests and the 17 mutation tests passed. The run on separate
machines was not repeated. On two cores the fault tests last passed at b58fb37, in 805 s.

## Hedged reads, shared images and the reuse of space

A further model that wrote none of these changes repeated the check. P1 to P5 and the promises above are unchanged. These are new:

| Promise | Source | Checked by |
|---|---|---|
| P2 when a backup supplies the data | slow-servers.md | `hedged_read_percent` is 100; disks and processes are slowed for a few seconds |
| P2 and P4 when a primary is replaced after 0.1 s, or for being slow | network.md, slow-servers.md | Pauses and partitions from 0.1 s. Run 21 had 120 and 172 such elections |
| P3 for a learner that starts from another volume's image | snapshots.md | Up to three clones of each snapshot, a second pool of long-lived clones, erased and drained servers |
| Flattening and freeing a deleted snapshot's blocks change no clone | snapshots.md | Random `volume flatten` during the load; exported replicas |
| Reuse and compaction lose nothing at a power loss | reclamation.md | The same histories. Without corruption, no read may find damage and no digest may differ |
| P1 and P5 when a full member is evicted | guarantees.md | A file takes all but 0 to 200 MB of a server's ext4 |
| A disk that returns after a start without it loses nothing | operations.md | The fault `return_disk` |
| The balancer's moves are invisible | space.md | They start by themselves |

Not checked: that a second process only reads and that a fence stays, because the recorder is one process and lifts each fence; NBD over TLS;
the bound on dead space; a power loss of a gateway's machine.

**Coverage.** Before, a clone had no sibling and soon overwrote its image. The counters do not show whether the store's new paths
run, so some runs had one log line added to each. Run 23 had 111 batches of compaction, 123 learners that inherited a snapshot,
454 prunings of a source and 102 changes of a clone's source. On separate machines a preloaded library removed `O_DIRECT`, which needs no second build.
All runs used the release profile without LTO. Requests on one machine exclude those to a recovered volume before its last recovery.

| Run | Commit | Machines | Faults | Requests | Hedges won | Longest | Result |
|---|---|---|---|---|---|---|---|
| 21 | 91bec53 | 9 | 31 power losses, 62 partitions, 35 pauses, 74 slowdowns | 582,204 | 1,185 | 5.6 s | Passed |
| 22 | 423ad46 | 9 | 30 power losses, 61 partitions, 39 pauses, 63 slowdowns, 20 full disks | 684,337 | 1,363 | 10.3 s | Passed |
| 23 | 85e163d | 9 | 33 power losses, 64 partitions, 33 pauses, 50 slowdowns, 22 full disks, 12 drains | 580,505 | 750 | 24.2 s | Passed |
| 24 to 27 | 91bec53 | 1 | 60 each, seeds 21 to 24; 17 corrupted servers, 21 forced recoveries | 7.3 million | 23,769 | 10.2 s | Passed |
| 28 | 423ad46 | 1 | 60, seed 25 | | | | The lifecycle check timed out, so the final checks did not run |
| 29 to 32 | e8a8c1e | 1 | 60 each, seeds 26 to 29; 23 corrupted servers, 7 forced recoveries | 7.3 million | 31,652 | 12.8 s | Passed |
| 33 to 36 | e0548f4 | 1 | 25 each, seeds 30 to 33 | 3.1 million | 11,872 | 6.9 s | Passed |
| 37 | 9146f83 | 9 | 34 power losses, 58 partitions, 31 pauses, 35 slowdowns, 27 full disks, 12 drains | 520,876 | 671 | 16.4 s | Passed |
| 38 to 41 | 9146f83 | 1 | 60 with seed 25; 35 each with seeds 34, 35 and 37 | 4.0 million | 15,155 | 7.7 s | Passed |
| 42 | 23510e7 | 9 | 22 power losses, 33 partitions, 22 pauses, 32 slowdowns, 14 full disks, 9 drains | 344,387 | 367 | 27.1 s | Passed |
| 43, 44 | 23510e7 | 1 | 25 with seed 38; 20 with seed 39 | 1.1 million | 3,284 | 4.3 s | Passed |

A seed does not repeat a run, because a corruption draws a random number for each file that it finds.

| Finding | Found by | Outcome |
|---|---|---|
| **A dead client's write could overwrite its successor's.** A new connection waited until that write had its memory, but not until its payload had arrived | Reading, then a test. The recorder never leaves a connection with requests in it | Fixed in bd00f5c |
| A gateway was killed just before a deletion or a rollback, twice in one run. It kept the attachment, as documented, and the check repeated the refused command | Run 28 | The check now connects once more, but only after a gateway's restart. The error names `--force` |
| Exports failed for replicas that the balancer had moved after they were listed | Run 22 | They are now listed after the servers stop. With that list, all 126 images were equal |

Run 23's longest request followed a chain of faults. One of two members became unreachable during a rebuild, so the set shrank to one. That
member then lost power for 14 s, and the next promotion took 4 s more.

**Wrong guesses.** Each of these was already excluded by the code: a hedged request that outlives its epoch and matches a read ID of the
next primary; snapshot IDs that repeat between volumes in old data; a new sibling that links to a source while it is pruned; a restarted
gateway that reuses the tag of a running snapshot read. Rebuilds on one saturated machine ran at 1 to 10 MiB/s, which looked like a
regression of the rate controller. With three recorders on 4 vCPUs, a lost replica of 256 MiB was restored in 22 and 11 s at 5c46859,
and in 13 and 15 s at 423ad46. Under the script's whole load, the slowest such rebuild that was timed took 90 s.

**A returning member could lose to a full copy.** A primary now ends a session at once if the learner's server is already
silent, and the controller retries with a short backoff until it has noticed that too. That first seemed only to add events. But
`can_preempt` excluded a learner with three failures, which used to take at least three failure timeouts. Run 42's longest request shows the cost:

| Time | Event |
|---|---|
| 0 s | Members A and B; a third replica is being rebuilt. B is partitioned for at most 5 s |
| 2.7 s | A shrinks the set to itself |
| 2.9 s | Three sessions of B have failed |
| 4.5 s | A full copy starts on a new learner. B returns, but does not preempt it |
| 12.7 s | A loses power for 14 s |
| 26.9 s | The new learner is promoted, and guest I/O resumes |

No data is at risk, but on a large volume the guest would wait for the whole copy. Counting at most one failure per failure timeout
would have excluded B after a partition of 2 s instead. So no count excludes it now: after three failures it waits as long as it has
failed. One that keeps failing interrupts the copy seven times in 100 s.

## Shards, reversible deletion and controller recovery

The check would have missed these. It corrupted only the files of shard 0, left the shard counts to the machine, and undid no
deletion or rollback. Now every server and gateway starts with three shards, and each run confirms that several are used: all four
runs had three shard keys and three busy gateway threads. Each run also ends with the loss of all controllers under load.

The runs used the optimized development build, on 16 cores of a shared machine.

| Run | Commit | Faults | Requests | Undone rollbacks, deletions | Promotions | Moved base lanes | Longest | Result |
|---|---|---|---|---|---|---|---|---|
| 45 | 05e2b7e | 36, seed 41 | 0.67 million | 83, 82 | 326 | Not counted | 10.0 s | Passed |
| 46 | 3bef035 | 24 without a gateway's crash, of which 8 are reloads | 0.38 million | 42, 39 | 149 | 35 | 3.5 s | Passed |
| 47 | 07cabc6 | 45, seed 43 | 0.81 million | 89, 97 | 392 | 144 | 4.1 s | Passed |
| 48 | 07cabc6 | Two each of the kinds that run 47 did not draw: a forced recovery, a lost shard, a crash of all nodes | 0.24 million | 28, 32 | 97 | 20 | 5.1 s | Passed |

In run 46, a temporary change sent about seven of eight batches of one volume through vhost-user-blk, and the others through NBD. That
history of 69,101 requests had no violation and no lost connection. The change was not kept, because the harness's libblkio client does not reconnect
after a gateway's crash.

| Finding | Found by | Outcome |
|---|---|---|
| The error of a damaged shard named `wal` or `manifest.0`, which are intact files of shard 0. `replica export --salvage` said that its replicas did not exist | Damaging a stopped server | The errors name the shard and its prefix |
| After a crash while a shard is formatted, `replica export` needs `--salvage` or one more start | The same, with a partial WAL | Left. The error now says so |
| A damaged WAL could bring back a deleted replica whose key has since gone to another shard. The server would then refuse to start | Reading, not reproduced | Left. It also needs a changed shard count, and the other replicas are intact |

**Wrong guesses.** Sealing a TLS record panics on any error, and no test reached the key update that rustls starts after 2²⁴ records, which a busy
connection sends within an hour. A temporary test sent 2²⁵ records, and the keys changed without an error. These were already excluded by the code: a
detach that one gateway shard repeats ends the next attachment in another; two sessions of a volume take a backup's one base lane from each other; a
quarantined replica loses its shard key; replaying the first release's Raft log gives a volume another key.

## Rejoins, outages, snapshot groups and backups

Another model that wrote none of these changes updated the [promises](promises.md), and added faults to a recorder and checker that are not in this
repository. Its disks are FUSE file systems that lose, reorder and tear unflushed writes.

| Promises | Fault and check |
|---|---|
| D32 | A server is silent for 1.1 to 2.5 failure timeouts, and a second one fails within 0.8 s of its return |
| P3, R12, R15 | A server returns on a rolled-back, restored, swapped or damaged disk. It then becomes the primary and another disk is erased, or, without damage, it is the only survivor of a forced recovery |
| D33, D34 | All servers stop and one stays absent. In some outages a third server lags, and the other holder of the last writes returns on an older or empty disk |
| S11, S13, BK1, BK3 | Groups and backups of three loaded volumes, each during a handover; backup commands are killed and repeated. Every image must hold all writes acknowledged before the last write that any of them holds was sent |
| P1, P2 on transfer threads | 60% of the requests have up to 3 MiB, while connections are reset |
| O13, O14, U8 | `server restart`; `controller add`, `controller remove` and `upgrade finalize` while controllers may lose power |

The binaries were development builds on a machine with about three runnable threads per core, so no duration is reported. A fault of several steps counts once.

| Build | Requests | Faults | Result |
|---|---|---|---|
| ce0d7fec | 173,418 | 76 | Passed |
| The branch of ad07f6ea, before its merge | 94,334 | 64 | **Lost writes** |
| ad07f6ea | 160,863 | 71 | Passed. A further run, of `scripts/check-history 18 9296`, was stopped after 11 faults and stalled proofs |
| 0811c2d7, before its rebase | 53,172 | 16 | Passed |
| 31353c53, with block devices | 239,663 | 18 | That seed again. The histories and replicas passed, and the event check failed |
| eb635852, before its rebase | 126,128 | 97 | Passed |

| Finding | Outcome |
|---|---|
| **`recovery resume --confirm` lost acknowledged writes although its plan listed no forced recovery.** One server was absent, and another ran on an empty directory. A reviewing model had found it by reading; three of three such outages lost writes | Fixed in 0811c2d7. In two of two such outages the command then stopped, and nothing was lost |
| Proofs stalled at 0 B/s until `ProofTimeout`, also for a volume with one member | Not seen with the same seed after 31353c53, which fixes a deadlock of digests |
| The event check rejected every rejoin, because it has no proof | It now accepts the rejoin of an evicted voter. The recorded log passes |

**Not reproduced.** The review also described two losses through the proof that a volume was detached. With a disk that returned after a start without it, the
election still waited. With a primary that was cut off from the controllers, a failover came first. That proof has been removed.

One more run failed through the test's own error: a controller that was added again lacked a current one in its `[members]`.

Not checked: S3, damaged backup objects (BK5), concurrent pruning of a running restore on purpose (BK6), rolling upgrades between two releases (U8, U9), racks (R17),
D35, CR9, block devices, and every promise about rates or latency. Volumes held at most about 40 MiB, or 256 MiB in `scripts/check-history`.

## Reloads with unanswered requests, tenants and the faster data path

A model that wrote none of these changes updated the [promises](promises.md), and added these faults to the same recorder.

| Promises | Fault and check |
|---|---|
| O8, C2 | A gateway gets a reload signal every 0.5 s on average, during failovers, power losses and handoffs. A lost connection is a violation |
| O8, M5, M7 | A handoff's destination is partitioned, gets 36 overlapping, unaligned writes and trims, and reloads three times. In 8 of 8 cases all applied in order, or none after `--cancel` |
| L18 | Eight clients stop with a read of 32 MiB each, at the minimum `memory_limit`, and their ranges are overwritten. Each then received 2 MiB of the old data and 30 MiB of the new, four of them after a reload |
| S9, S14 | One snapshot is cloned 12 times concurrently under faults, and each clone is compared |
| P2 | Runs on tmpfs and on the host's file system, whose reads take other paths than those of FUSE |
| T1, T2 | 208 commands of a tenant, including concurrent creations, resizes and snapshots at each quota. No answer named a foreign volume or depended on one, and no quota was exceeded |

The binaries were development builds on a machine with two to four runnable threads per core. Three runs with continuous reloads account for 492 of the faults.

| Build | Requests | Faults | Result |
|---|---|---|---|
| f20b4bd0 | 14,137 | 163 | Passed |
| 351ae035 | 53,908 | 86 | Passed |
| d6f5a654, with image spreading and the shared rebuild window from their branches | 82,317 | 278 | The histories passed. One lost connection was the test's error: its power loss had also killed the gateways, which such runs now exclude |
| c0f1dab6, with the shared rebuild window | 934,105 | 301 | Passed. `scripts/check-history` sent 735,779 of the requests |

The last build also passed the 46 reproductions of the most serious earlier bugs. Reading the allocator cache, peeked NBD input, chained reads,
the page decoder and the prefaulted buffers found no defect.

**Changed tests.** The simulator now lets an election omit a write whose acknowledgment the gateway discarded, if a restarted voter's disk is damaged and
the gateway has reported its position. That is weaker only in a double fault, and every acknowledgment or read that a gateway accepts is still checked.

Not checked: polling above 20,000 requests per second, which no run reached; an image with more than 16 clones; CSI and block devices; D36; U9; and every promise about rates or latency.

## Five concurrent clusters, and all earlier reproductions

A model that wrote none of the code updated the [promises](promises.md), and checked the release build of 7eea42ae on a shared machine with 32 cores.
One cluster ran `scripts/check-history 12 101`. Four ran the external recorder for 200 s each. Together they took 249 s.

| Cluster | Faults | Requests | Fault count | Violations |
|---|---|---|---|---|
| `scripts/check-history` | Crashes, lost and rolled-back shards, reloads, a forced recovery; then the loss of all controllers | 511,075 | 12 | 0 |
| FUSE disks, three shards | Up to two at once: crashes, pauses, partitions, and full, slow or hung disks | 65,139 | 75 | 0 |
| FUSE disks | Bit flips, I/O errors, lost files and rollbacks of one disk, during crashes and power losses | 70,515 | 43 | 0 |
| FUSE disks, three servers | The loss of two servers, and a forced recovery | 23,271 | 10 | 0 |
| tmpfs, with polling | Partitions, resets, crashes, reloads and drains | 246,127 | 76 | 0 |

**The first run failed because the recorder was written for 5c46859.** It reported 191 refused writes and 83 failed exports, and its event check crashed.

| Symptom | Cause | Change of the recorder |
|---|---|---|
| libnbd refused writes with EINVAL | After a resize, a second process opened the plain name, which is read-only for it (M9) | That process only reads. Any other EINVAL is still a violation, and none occurred |
| `replica export` found several replicas | Deletions and forced recoveries retain replicas (V10, F6) | It purges and discards them |
| A promotion had no proof | A rejoin (D32) | It accepts that only from an evicted voter |

Of 155 reproductions of earlier bugs and regression scenarios, 137 passed unchanged. No failure was due to load.

| Cases | Cause | Result |
|---|---|---|
| 6 | A writer over TLS needs a token | They pass with one |
| 3 | They damaged only the files of shard 0 | They pass with one shard, as do nine other cases that name those files |
| 2 | The controllers were locked | They pass once they expect the lock |
| 1 | Credentials need the next generation after a revocation | It passes with that |
| 1 | Retained rollbacks reached the snapshot limit | It passes with `--purge` |
| 1 | The same, before the limit of about 4,000 rollbacks | A known issue: `accept_snapshot_after_many_rollbacks` |
| 1 | A deleted rollback target keeps its space | A known issue: `free_a_deleted_rollback_target_that_both_branches_have_overwritten` |
| 1 | A replica rejoins with a bit that was flipped while its server was stopped | The stated exception X52, which is weaker than the brief's P3. `volume verify` reported the damage |
| 1 | It flips a bit in a Raft entry that it finds as JSON | `refuse_log_with_flipped_bit` has the trigger |
| 1 | It fails a controller's flush of such an entry | The new `refuse_log_with_stale_page` has the resulting disk content, but no failed flush. A variant of the script that fails a flush at any page passed five runs; in a sixth, its own direct read failed before any check |

**Changed tests.** The simulator now counts a copy that was flushed and acknowledged before an injected fault destroyed it, and a rejoin may rest on an acknowledgment
from the replica's first session. Both still require the recorded acknowledgment, and the first also the flush, so they were accepted.

Not checked: separate machines; groups, backups, tenants, block devices and CSI under faults; rolling upgrades; and every promise about rates or latency.

## After the corrections of 0.3.1

A model tester's recorder ran five histories on a release build of b9528e59, with 411,735 reads and writes and 217 faults. No read was wrong, and no write was lost.
One history ended with an unavailable volume. Its primary's disk was wiped, and the next primary's server was lost 0.5 s after its election, so the next election waited for the
wiped replica or `recovery resume`. That matches the documented wait after a restart plus a failure, but the same sequence was not run on 0.3.0.

The rolling upgrade from 7eea42ae, with its rollback, answered 37,230 requests without an error. Not independently tested: the second fixes of the shutdown, of late group retries,
of closed TLS connections, of held snapshot reads and of a backup that loses its snapshot, and the waits for ended attachments and the exclusive tokens.

## Second faults, WAL erasure and mixed versions in 0.4.0

A model that wrote none of the changes ran the external recorder on development builds, with two to seven runnable threads per core. Its self-test rejected every
damaged record. A fault of several steps counts once, and writes include trims. **No read was wrong, no acknowledged write was lost, and no exported replica differed.**

| Commit | Faults | Requests | Acknowledged writes | Fault count | Reports |
|---|---|---|---|---|---|
| 413e8274 | Eleven runs of the kinds below | 398,858 | 249,839 | 208 | 5 |
| b94d5be2 | Restarts and elections during catch-ups and rebuilds on slow disks, flapping, drains | 223,841 | 142,925 | 35 | 0 |
| b94d5be2 | Catch-ups with many clones, partitions, and 1 to 80 ms of delay between servers | 168,113 | 107,230 | 55 | 2 |
| b94d5be2 | Power losses up to 9 s after a snapshot's deletion or a purge | 65,348 | 43,774 | 63 | 0 |
| b94d5be2 and 0.3.1 | Upgrades and downgrades among those faults, then the finalization | 167,200 | 110,744 | 101 | 2 |
| b94d5be2 | Bit flips on a stopped server, then restarts of the others during its catch-up. 105 verifications after the promotion found no damage | 182,921 | 108,485 | 13 | 0 |
| b94d5be2 | Lost, misdirected and rolled-back writes of one disk, and outages | 155,432 | 96,522 | 92 | 0 |

At b94d5be2, every segment had acknowledged writes, and no current writer reconnected to a read-only disk.

| Reports | Cause |
|---|---|
| Two guests waited over 20 s after the faults had ended | The primary failed during the catch-up of a learner of 0.3.1, which [does not read ahead](second-faults.md). It was evicted after 1 s, and then needed a catch-up itself |
| Two volumes were `degraded` with one replica in sync | The checker's error. Their backup was cut off only from the controllers, and still took writes |
| A TLS client was refused its token | The checker's error. The client had lost a connection, and another one had used the token since |
| Two stalls of 15 to 24 s | Queues of 144 overlapping requests, which kept completing. One such load ran as slowly on 0.3.1 |
| Two clusters still had moves after 110 s | Sessions of 24 MiB took up to 98 s at a load average near 190. Side by side at a lower load, 0.3.1 and 413e8274 both had a median of 1.9 s. No run at b94d5be2 repeated it |

Not checked: separate machines, full disks, controller and forced recoveries, and every promise about rates or latency. The workload is shaped to cause compactions
and erasures, but no metric counts them. Two further verifications were ended after 15 s, without a result.

## Kept members and the verification after a start

A model that wrote none of the changes ran the external recorder on a development build of d8fa47bb, with three to six runnable threads per core. The last three rows lasted
nine minutes each. Its self-test rejected all 111 damaged records. **No read was wrong, no acknowledged write was lost, and no exported replica differed.**

| Faults | Requests | Acknowledged writes | Fault count | Reports |
|---|---|---|---|---|
| Six short runs of the kinds below, in which writes of a backlog failed | 267,244 | 158,118 | 60 | 13 |
| Three servers with polling: flapping, 11 second faults during an absence and 25 during a replay | 133,162 | 85,111 | 39 | 0 |
| Five servers: 17 such second faults, delay and jitter, loss, resets, drains and outages | 118,742 | 83,754 | 64 | 0 |
| Four servers: a wiped or rolled-back disk during another server's absence, and bit flips before a restart | 158,460 | 91,034 | 23 | 0 |

The last three runs completed at least 1,076 replays, which read 3.7 GB of backlogs, and 37,288 of their writes were acknowledged during an absence. In every 30 s, each had acknowledged writes on at least four volumes.
Three intervals of 10 s had none, around overlapping failures. The longest request took 20 s, and none waited over 8.7 s after the faults had ended.

| Finding | Cause |
|---|---|
| Seven refusals of a token | The recorder used one token on the socket and over TLS, which the binding to a credentials name forbids |
| Six refusals of `VOLUME+read-only` on the gateway that held the volume | That gateway was fenced, and a token-only `volume attach` lifts no fence |
| The first runs reported nothing about replays, and read no backlog | The recorder's file system failed writes to an unlinked file, so the absent member was evicted. Only `backlog_bytes_read` showed it |
| `scripts/check-history` rejected the event of a lifted fence | It has the kind `attached` and no generation. The check now accepts it |
| `force_recovery` named a survivor that had been replaced | It now recovers from the replacement. Three forced recoveries passed, two of them in that way |

Not checked: separate machines, full disks, mixed versions, backlogs near their time limit, and every promise about rates or latency. After the bit flips, 22 runs of `volume verify` found no damage,
and nine were ended after 15 s without a result.

## Pools, stopped readers and the new rebuild path

A model that wrote none of the changes ran the external recorder for 120 to 200 s per row, on a shared machine. A fault of several steps counts once, and writes include trims.
The recorder gained two checks. One allows a volume only a pool that a command could have set, and a new replica only a server of such a pool. The other stops up to 20 readers within
their replies, overwrites their ranges, and requires each MiB to be one whole write that was current during the read. The self-test rejected all 123 falsified records.
**No check reported a violation: no read was wrong, no acknowledged write was lost, and none of 1,311 exports of replicas differed.**

| Build | Faults | Requests | Acknowledged writes | Fault count |
|---|---|---|---|---|
| 2e0cb7e7* | Eight servers in two pools and three zones: second faults during `set-pool`, zone outages, jitter, reloads | 131,533 | 85,816 | 38 |
| 2e0cb7e7* | Three servers: second faults while a backup lags, is absent, replays or is verified; reloads | 76,002 | 44,900 | 17 |
| 2e0cb7e7* | Four servers: such second faults, paused and partitioned servers, flapping, jitter, power losses | 234,315 | 144,366 | 33 |
| 2e0cb7e7* | Upgrades and downgrades between 0.3.1 and this build among second faults, then the finalization | 297,982 | 186,206 | 33 |
| 2e0cb7e7* | No backlogs: second faults during catch-ups and rebuilds, drains, power losses after deletions | 135,440 | 81,041 | 28 |
| 2e0cb7e7* | One disk is wiped, rolled back, damaged or loses writes, also during another server's absence | 388,252 | 257,353 | 17 |
| 2fdb6276 | Pools and zones, as above | 411,289 | 268,016 | 33 |
| 2fdb6276 | Three servers, as above | 224,856 | 138,534 | 20 |
| 2fdb6276 | Four servers, as above | 219,578 | 138,161 | 22 |
| 2fdb6276 | Mixed versions, as above | 238,681 | 160,418 | 27 |
| | Total | 2,357,928 | 1,504,811 | 268 |

\* Merged with the changes of mirroring and pacing, before those had landed.

| Coverage | Count |
|---|---|
| Second faults during a move between pools, a rebuild and a catch-up | 45, 35 and 27 |
| Second faults during an absence, a replay, a backup's lag and a verification | 10, 20, 13 and 5 |
| Promotions, completed replays, and writes acknowledged during an absence | 1,203, at least 1,077, and 58,509 |
| Moves started, moves checked at the command's end, and placements checked | 56, 32 and 574 |
| Completed reloads, stopped reads, and those with a reload signal while stopped | 76, 4,606 and 319 |
| Writers without an acknowledged write, and current writers that reconnected to a read-only disk | 50 of 1,963, and none |

Each of the four workers had at least 6,400 acknowledged writes in every run. Four intervals of 10 s had none, each around a power loss of three or more servers.
The longest request took 23 s, and none waited over 3.2 s while the recorder awaited a recovery.

Eight trial runs on earlier builds, with 679,485 requests and 150 faults, gave two reports:

| Report | Cause |
|---|---|
| A volume was `degraded` with one replica in sync, 0.2 s after its backup had been stopped | The checker predated the 0.4.0 rule for H1. It now rejects that state only if the other members have been stopped for three failure timeouts, which is weaker |
| A writer did not finish within 150 s | The recorder had sized its 3,600 large writes by a sparse volume. They kept completing, each within 5 s |

Not checked: mirrors, separate machines, full disks, controller and forced recoveries, the zones of a volume's replicas (PL6), PL3's three replicas, PL5, PL7, and every promise about rates or latency.
Volumes held at most about 40 MiB, and pools were sampled about twice per second. No stopped reader lost its connection for lack of memory, so X57 was not reached.
