# Where the time of a storm goes

The main job is the loss of a server with about 50 replicas, and their rebuild while the guests keep writing. The benchmark gave its total and its limit, but not which
phase or server accounts for the difference.

## The run

```sh
scripts/bench storm-fifo --volume-size 160MiB --window 15s --time-table table.md    # as root
```

Commit 5c3fc402 ran on an otherwise idle virtual machine with 32 cores and 125 GiB of memory. The table is the second of two runs. The first was slower, with 32.5 s or 1.46 times the limit,
and a forgotten cluster used a quarter of a core beside it.

**This is not the full size.** The fleet's 2,400 servers were not available, nor any cluster of separate machines. The volumes are also below the 1 to 4 GiB
that would make a rebuild last minutes: six servers with 50 replicas of 1 GiB each need 300 GiB, and each server's disk is in this machine's memory.
The size is the largest that leaves some of that memory free.

| Part | Measure | Result |
|---|---|---|
| **Run** | Size | `storm-fifo` on one machine: 6 servers with 3 cores, a link of 100 MB/s and a memory-backed disk each. The killed one held 50 replicas of 160 MiB. Guests sent 6000 requests/s. All 15.6 GiB of the volumes were verified |
| | Time | **29.7 s, or 1.35 times the limit**, from the first placement until full redundancy. Before it, the configured replacement delay took 21.0 s |
| | Limit | **22.1 s**, the highest of cpu 6.7 s, egress 19.3 s, ingress 22.1 s. Ingress: the bytes of one target over the link rate that guests leave it, for the slowest target. Egress: all bytes over the rate that guests leave all survivors. CPU: a server's added CPU time over its spare cores |
| | Noise | Valid. CPU steal 0.3% |
| **Since the kill, s** | Detection and election of a new primary | 16 replicas: half 0.05, 90% 0.05, last 0.05, tail 0.00<br>5 servers: half 0.05, 90% 0.05, last 0.05, tail 0.00 |
| | Eviction of the lost replica | 50 replicas: half 1.00, 90% 1.01, last 1.01, tail 0.00<br>5 servers: half 1.01, 90% 1.01, last 1.01, tail 0.00 |
| **Since the first placement, s** | Waiting for a session | 50 replicas: half 8.47, 90% 18.82, last 22.20, tail 3.37<br>5 servers: half 19.87, 90% 22.20, last 22.20, tail 0.00 |
| | Copy | 50 replicas: half 18.11, 90% 26.00, last 29.62, tail 3.62<br>5 servers: half 26.00, 90% 29.62, last 29.62, tail 0.00 |
| | Catch-up | No phase of its own: new writes stream during the copy. The largest reported backlog of a rebuild was 0.16 MiB |
| | Proof | 50 replicas: half 18.11, 90% 26.00, last 29.62, tail 3.62<br>5 servers: half 26.00, 90% 29.62, last 29.62, tail 0.00 |
| | Promotion | 50 replicas: half 18.21, 90% 26.03, last 29.69, tail 3.67<br>5 servers: half 26.03, 90% 29.69, last 29.69, tail 0.00 |
| **Guests' requests, ms** | Before the fault | Writes: median 0.58, slowest 1% from 2.54 to 8.3<br>Reads: median 0.47, slowest 1% from 2.03 to 7.4 |
| | First 3 s after the kill | Writes: median 0.56, slowest 1% from 2.66 to 59.4<br>Reads: median 0.45, slowest 1% from 2.18 to 53.7 |
| | Degraded, without a rebuild | Writes: median 0.53, slowest 1% from 2.29 to 6.2<br>Reads: median 0.42, slowest 1% from 1.82 to 5.9 |
| | During the rebuild | Writes: median 1.23, slowest 1% from 3.77 to 9.6<br>Reads: median 1.03, slowest 1% from 3.20 to 7.9 |
| **Until 90% were promoted** | Computing: all cores, with polling | **34%** of the time; by server 34, 35, 33, 36, 32 |
| | Computing: the shard's thread, with polling | **63%** of the time; by server 62, 66, 60, 68, 62 |
| | That thread waiting for a core | **0%** of the time; by server 0, 0, 0, 0, 0 |
| | Sending | **77%** of the time; by server 76, 78, 80, 78, 74 |
| | Receiving | **80%** of the time; by server 81, 76, 80, 82, 82 |
| | On disk: a request is in flight | **14%** of the time; by server 16, 11, 12, 17, 14 |
| | What the servers waited for, as targets | copy limited by `network` 97%, session start or first report 2%, the other servers 1% |
| | What the unfinished replicas waited for | copy limited by `network` 53%, no session 45%, session start or first report 1% |
| **Why the last were last** | The last tenth of the replicas | volume-92 on server-5: waiting for others. It waited 22.2 s for a session and then took 7.4 s<br>volume-49 on server-5: waiting for others. It waited 18.8 s for a session and then took 9.7 s<br>volume-74 on server-5: waiting for others. It waited 19.6 s for a session and then took 8.9 s<br>volume-97 on server-4: waiting for others. It waited 19.9 s for a session and then took 6.6 s<br>volume-94 on server-1: waiting for others. It waited 19.9 s for a session and then took 6.1 s |
| | Medians of all replicas | Waited 8.5 s, and then took 9.7 s |
| | The last server | server-5: done at 29.7 s with 11 replicas. Guests used 13% of its ingress, and all traffic 82% until then. Waits: copy limited by `network` 98%, session start or first report 2% |
| | The other servers | server-1: done at 26.0 s with 10 replicas. Guests used 12% of its ingress, and all traffic 81% until then. Waits: copy limited by `network` 98%, session start or first report 2%<br>server-2: done at 24.9 s with 9 replicas. Guests used 15% of its ingress, and all traffic 79% until then. Waits: copy limited by `network` 98%, session start or first report 2%<br>server-3: done at 26.0 s with 10 replicas. Guests used 13% of its ingress, and all traffic 80% until then. Waits: copy limited by `network` 97%, session start or first report 3%<br>server-4: done at 26.7 s with 10 replicas. Guests used 16% of its ingress, and all traffic 81% until then. Waits: copy limited by `network` 98%, session start or first report 2%, copy limited by `source_disk` 1% |

## The method

[The rig's page](../docs/development/rig.md#the-time-table) has each row's source and resolution.

- **The limit** is that of the busiest resource, with the guests' traffic as measured on two replicas just before the rebuild. A target must receive its replicas and their new writes through
  what guests leave of its link. The survivors together must send them. The CPU's limit is a server's added CPU time over its spare cores, so it depends on this implementation.
  The limit takes the placement as given, and assumes that any survivor can be a source.
- **The replacement delay** is a policy, 5 minutes by default and shortened here. The rebuild's times start at its end, and the failover's at the kill.
- **The kill is a SIGKILL**, so the server's connections are reset. A machine that goes silent is [detected later](../docs/failures.md#failure-detection).
- **Catch-up is no phase.** New writes stream beside the copy, and most of the proof overlaps it too. The row of the proof is the time of its end.
- **Machines** are the five survivors, so their 90% is the last one. The replicas' quantiles show the tail.
- **Computing, sending and disk time** come from the kernel's counters, and overlap. The disks are in memory, so their share understates that of real ones.
- **What was waited for** is the primary's own account in `tervol status`, sampled ten times per second. The links' measured use is the check on it.
- **Guests' latency** counts from the intended send time of an open-loop load. Every read is checked. At the end, every block is read back, and the cluster compares all replicas.

## What it shows

- **The links are the limit, and the rebuild uses only four fifths of them.** The targets received for 80% of the time, and reported the network as their limit for 97%. No thread waited for a core.
  That unused fifth is most of the 7.6 s above the limit. Whether the pacing's reserve for guests or the protocol leaves it was not measured.
- **The tail is one server with more work.** Fifty replicas went to five targets as 10, 9, 10, 10 and 11. The target with 11 ended 3.0 s after the next, and 5.8 s after it in the first run.
  Its last replica had waited 22 s for a session, and its link was no busier than the others'.
- **Guests pay for the rebuild with latency.** The median write rose from 0.53 to 1.23 ms, and the p99 from 2.3 to 3.8 ms. Both runs missed the target of 1.5 for the p99 ratio, with 1.60 and 1.55,
  so a fuller link would have a cost.
- **The policy outweighs the copy at this size.** Detection and failover took 0.05 s, and the default replacement delay is ten times this rebuild.

Both runs are within twice the limit. No speed work followed, because bugs that give wrong data are still open. The run says nothing about real disks, the metadata of large volumes,
the controllers of a whole fleet, or more load than 6,000 requests/s.
