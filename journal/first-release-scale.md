# Scale of the first release

These runs precede the present flow control, placement and reclamation. The scaling figure of 85% needed partner placement and
deferred backups, and is withdrawn. The commands still apply.

The target is 2,400 servers, 40,000 volumes, and volumes of up to 16 TiB. Build the programs with
`cargo build --release -p tervol -p tervol-fleet -p tervol-harness`. Unless a section says otherwise, a run has an otherwise
idle 8-core AMD EPYC virtual machine to itself. Such machines differ in speed by up to 2x.

## The control plane

```sh
target/release/tervol-fleet control-plane                                   # about 8 minutes
target/release/tervol-fleet control-plane --servers 9600 --volumes 160000 --workers 5
```

These results are **simulated**: three real controller processes, and servers that speak the real control protocol over
their own TLS connections but hold no data. There are no gateways. A rebuild takes 3 s and a catch-up 0.2 s, and the
replacement delay is 15 s. A failover is timed from the kill until `status` shows all new primaries. `--steps` selects the
failures, the outages or the operations, and `TERVOL_KEEP_DIRECTORY=1` keeps the controllers' logs.

| Figure, range of six runs on six machines | Goal | 2,400 servers | 9,600 servers |
|---|---|---|---|
| Idle leader, cores | 1 | 0.24 to 0.50 | 0.41 to 0.63 |
| Idle leader, MiB | 2,048 | 388 to 407 | 1,119 to 1,139 |
| `status`; a page of 1,000 volumes, at most | 1 s | 3 ms; 28 ms | 6 ms; 24 ms |
| A server dies: 17 failovers | 1 s | 0.03 to 0.05 s | 0.08 to 0.12 s |
| The controller leader is killed with it | 3 s more | 1.3 s | 1.5 to 1.7 s |
| A rack of 40 dies: 670 failovers | 3 s | 0.09 to 0.15 s | 0.14 to 0.26 s |
| The controller leader is killed with it | 3 s more | 1.2 to 1.3 s | 1.5 to 1.6 s |
| A third is cut off for 30 s: `status`, at most | | 0.10 s | 0.54 s |
| Replicas placed; time to heal | None | None; 3.9 to 4.9 s | None; 10 to 20 s |
| Cold start over 30 s: replicas placed; time to heal after the last start | None | None; 2.9 to 3.5 s | None; 11 to 21 s |
| The leader's peak in those two, MiB | | 634 | 2,174 |

The goals are for 2,400 servers. On one machine, four times the servers took 2.6 to 4.2 times as long to heal after the
partition, and 3.5 to 6.4 times as long after the cold start; the controllers and the simulated servers then compete for its
cores. A new leader answers `status` only after 1 s while a server is missing, which is most of the leader change. A leader
that falls silent instead of exiting is replaced only after Raft's timeouts of 1.1 to 1.4 s; that was not measured.

No rack held two replicas of a volume, and every failure started exactly one rebuild per lost replica, with or without a leader
change. In twelve single-server failures, the 49 to 52 rebuilds always had distinct targets. Ten had distinct sources, and in
two, one source served two rebuilds. The leader logs `the core is overloaded` when one turn of its loop exceeds half a timeout.

### Operations

Three of those runs. They fail if a drain or a rebalance evicts a replica, a rolling restart places one or leaves a volume
unavailable, or a cordoned server gets one. [Operations](verification-runs.md#stalls-during-operations) has the guests' stalls on real servers.

| Operation | 2,400 servers | 9,600 servers |
|---|---|---|
| Rebalance onto the servers that those failures emptied, and a new rack | 80 s, about 5,700 moves | 104 to 114 s, about 7,200 moves |
| Replicas and primaries per server afterwards | 46 to 50; 16 or 17 | 47 to 51; 16 or 17 |
| Drain a server; a rack | 3.3 s; 6.5 s | 3.3 s; 3.9 s |
| Restart five racks in turn, in maintenance mode | 24 s | 23 to 25 s |
| Remove a dead server | 4.1 s | 4.3 s |
| Replace the controller leader with an empty one | 1.3 s | 2.5 to 6.1 s |

## A year of failures

`target/release/tervol-fleet year --replacement-delay 5m --rebuild-rate 25` runs the controller's own placement, admission
and election logic in simulated time, for 2,400 servers and 40,000 volumes. Its assumptions are options, not field data:

- Per server and year, 0.02 permanent losses with a new disk after two days, and 4 unplanned outages with a median of
  3 minutes. Per rack and year, 0.5 outages with a median of 20 minutes. Durations are log-normal with sigma 1.2.
- Each volume holds 100 GB and changes at 1 MB/s. An interrupted rebuild starts again.
- Every failure takes 2 s to detect. The controllers never fail.
- A rebuild runs at one of two measured rates: 25 MB/s on a [throttled link](first-release-performance.md#rebuild-experiments), and 370 MB/s,
  a little below the usual [unthrottled](#large-volumes-and-full-servers) rate. The lower rates on [saturated machines](#separate-machines) is not modelled.

Times are means per volume and year, from one seed. Each cell has the values for 25 and 370 MB/s.

| `replacement_delay` | Minutes below three replicas | Seconds below two | Seconds without writes | Replicas placed | PB copied |
|---|---|---|---|---|---|
| 1 min | 142, 53 | 0.20, 0.12 | 9.4, 9.4 | 478k, 479k | 7.7, 34.7 |
| **5 min** (default) | 143, 71 | 0.20, 0.16 | 9.4, 9.4 | 230k, 231k | 5.5, 19.1 |
| 15 min | 146, 93 | 0.21, 0.15 | 9.4, 9.4 | 78k, 78k | 3.0, 7.6 |
| 60 min | 153, 118 | 0.23, 0.16 | 9.4, 9.4 | 10k, 10k | 1.0, 1.9 |

Five minutes halves the placements of one minute, and adds at most 0.04 s below two replicas. Nearly all of the time without
writes is the detection of a failed primary.

## Large volumes and full servers

Each is a subcommand of `target/release/tervol-harness size-limits`, on a local cluster, and checks every block that it wrote.
Unless several values are given, each is one run.

### Large volumes

`sparse-volume`, in seconds. Trimming 16 TiB takes 8,192 NBD requests, whose lengths have 32 bits.

| Size, data | Create | Verify | Rebuild | Trim whole | Verify again | Rebuild again |
|---|---|---|---|---|---|---|
| 16 TiB, 1 GiB | 0.05 | 2.2 | 2.5 | 0.70 | 1.2 | 0.7 |
| 16 TiB, 256 MiB | 0.05 | 0.7 | 1.5 | 0.61 | 0.3 | 0.9 |
| 4 GiB, 1 GiB | 0.05 | 2.3 | 2.3 | 0.01 | 0.9 | 0.7 |

`rebuild-size`, three alternating runs. The machine's disk holds only two replicas of 10 GiB, so for both sizes two of the
four servers' directories were moved to a tmpfs, which is not counted as their memory. The cause of the slow run is unknown.

| Data | Seconds per GiB | The target's peak, MiB | The other members' peak, MiB |
|---|---|---|---|
| 1 GiB | 2.5, 2.1, 2.3 | 91, 94, 74 | 101, 96, 95 |
| 10 GiB | 2.2, 2.5, **4.8** | 126, 112, 108 | 97, 96, 91 |

`rebuild-snapshots`: a 2 MiB volume that was overwritten before each of 250 snapshots (500 MiB) takes 5.3 s.

### Full servers

`full-server` has 50 replicas of 200 GiB on each of three servers, and writes one block per `--stride`. It kills a server right after
the writes and times its restart. It then kills it again, writes 100 blocks to each volume, and times the restart until all replicas are in sync.

| Blocks (`--stride`) | `--wal-size` | Peak memory, MiB | Restart, s | Restart and catch-up, s |
|---|---|---|---|---|
| 6,400 (1600 MiB) | 16 MiB | 65 | 0.23 | 1.1 |
| 64,000 (160 MiB) | 16 MiB | 112 | 0.27 | 0.9 |
| 640,000 (16 MiB) | 16 MiB | 515 | 0.50 | 0.9 |
| 6,400 | 256 MiB | 63 | 0.23 | 1.0 |
| 64,000 | 256 MiB | 194 | 0.67 | 1.2 |
| 640,000 | 256 MiB | 308 | 0.57 | 2.0 |
| 6,400 | 1 GiB | 61 | 0.81 | 1.2 |
| 64,000 | 1 GiB | 318 | 1.3 | 2.1 |
| 640,000 | 1 GiB | 672 | 2.2 | 3.0 |
| 640,000, with `--idle-duration 100s` | 256 MiB | 316 | 0.87 | 1.0 |
| 640,000, with one server stopped and resumed every 10 ms | 256 MiB | 487 | 0.76 | 1.7 |
| 614,400: every region of volumes of 12 GiB | 256 MiB | 299 | 0.49 | 1.2 |

A restart scans the WAL, replays its used part, and reads at most about 32 MiB of index logs. A catch-up reads the regions that have
changed, and those whose [deltas](../docs/development/disk-format.md#table) are not yet merged, which are mostly the writes of the last minute.

With `--memory-limit 512MiB` and 640,000 blocks the peak was 225 MiB. **The minimum of 256 MiB is not always kept**: two runs
reached 281 and 211 MiB.

Real processes on this disk reach only 6% of the regions. To touch all, `store_scale full-server` drives [one store alone](first-release-performance.md#the-store-alone)
and **discards the block data**. Its WAL and index files are real, and its table pages are packed into one buffered file. It writes one
block in every region, then a million at random, and ends as in a crash. Its memory excludes dirty data and the replication log,
whose shares are 576 MiB. These runs had 4 cores.

| 50 replicas of | Regions | Peak memory, MiB | Restart with a WAL of 16 MiB, s | 256 MiB | 1 GiB |
|---|---|---|---|---|---|
| 2 GiB | 102,400 | 166 | 0.35 | 0.48 | 1.3 |
| 20 GiB | 1,024,000 | 244 | 0.33 | 0.34 | 0.66 |
| 200 GiB | 10,240,000 | 354 | 0.43, 0.99 | 0.51, 0.47 | 1.3 |

The memory is that of the runs with 256 MiB. On the largest, the block maps stay at about 200 MiB, and fewer than half of their groups are
resident. Finding and hashing the last 5,000 writes takes 0.6 s, and the final digests of all replicas, right after the million writes, 6.9 s.
The free slots of a server that small writes have filled are paged too, but no run has that many.

`idle-replicas --peers 199 --attached`: 500 attached replicas, a third of them primaries, use 4.1%, 4.2% and 4.6% of a core
and 61 MiB at most. That includes the scrub. The goal is 5%.

## Separate machines

Issue [credentials](../docs/deployment.md#2-issue-credentials), and start each node with `scripts/run-node`. Then, with a client configuration
in `TERVOL_CONFIG` and `tervol` beside `tervol-harness`:

```sh
scripts/run-node server server-1.pem /var/tmp/tervol s1.example c1.example:7100,c2.example:7100,c3.example:7100

# On each gateway's machine
tervol grant add gateway-1 '*'
tervol-harness scale-out client --name g1 --socket /var/tmp/tervol/nbd.sock --phase-duration 16s \
    --start-time 2030-01-31T12:00:00Z --output g1.json

tervol-harness scale-out watch                       # start it, then destroy a server once the clients say so
tervol-harness scale-out summary --servers 96 g*.json
```

Each server is a 1-core virtual machine. Each three servers have one 2-core machine with a gateway and its load: 30% reads,
4 to 64 KiB, Zipf over blocks. The closed loop keeps about 32 requests per server in flight, and the open loop sends 500 per
second and server. The network is tunnelled through those same cores, so only the ratios mean much. Machines differ, so the
same ones formed each size: a run of 6 or 24 servers is all such clusters at once. Every cluster was new. Every read was
checked, and every volume was then read back and its replicas compared.

With 24 replicas per server (`--volumes 24 --queue-depth 4 --volume-size 8MiB --phase-duration 12s --last-phase closed-loop`):

| Figure | 6 servers, 16 clusters | 24 servers, 4 clusters | 96 servers, three runs |
|---|---|---|---|
| Closed loop, requests/s per server | 1,749 | 1,548 | 1,520, 1,525, 1,485 |
| Against 6 servers; the goal at 96 is 85% | | 89% | 87%, 87%, 85% |
| Closed loop, write p99, ms | 67 | 73 | 74, 73, 73 |

With the target's 50 replicas per server, of 16 MiB at depth 2, which are the defaults:

| Figure | 6 servers, 14 clusters | 24 servers, 4 clusters | 96 servers, two runs |
|---|---|---|---|
| Closed loop, requests/s per server | 1,632 | 1,402 | 1,219, 1,258 |
| Against 6 servers; the goal at 96 is 85% | | 86% | **75%, 77%** |
| Closed loop, write p99, ms | 69 | 75 | 82, 80 |
| Open loop, write p99, ms | 43 | 55 | 70, 61 |
| The same until the end of the recovery | 3,572 | 103 | 74, 72 |
| Longest stall, s | 5.8 | 1.7 | 1.4, 1.3 |
| Recovery from a destroyed machine, s; three clusters of the smaller sizes | 31, 25, 26 | 11.6, 11.3, 16.1 | 8.1, 8.5 |

Recovery runs from the detection and includes a replacement delay of 3 s. The load continues until it ends. The p99 of that
phase includes 5 to 60 s before the machine was destroyed. At six servers, the leaders of all clusters shared one overloaded core, so
an election took 2 to 4 s. That explains the stall and the p99, and adds as much to the recovery. A fifteenth cluster is left out:
its controller lost its quorum for a moment, and its comparison of replicas was refused.

**With 50 replicas the goal is missed.** A gateway's 50 volumes then have almost 50 different primaries with two requests each, so
its requests share no packets: it exchanges 0.9 per request and direction, against 0.5 with six servers. A server receives 2.0
against 1.7. Servers also idle 9% against 5%, and have 13 to 20 primaries. The six-server values are from another run.
