# A storm on separate machines

## The question

With version 0.3.1 and default settings, a lost host's replicas were rebuilt at 1 to 4 MB/s each on 47 machines, on paths that carry 150.
One machine cannot show whether the correction of the path window ends that, because it has neither those round trips nor 35 survivors.
How long does the loss of at least 50 replicas of 1 GiB take now, what do guests suffer, and what do the machines wait for?

The smallest cluster that answers it is the earlier one: with fewer than eight hosts of five servers, a target receives more than two replicas, and the tail hides behind that queue.

## The tool

| Option | Result |
|---|---|
| `tervol-harness storm` | Deleted. It had one gateway, no counters of the servers, and statistics of its own |
| A coordinator that starts and queries the nodes | Not built. It needs a remote shell or an agent |
| A common start time, as in `tervol-harness scale-out` | The fill takes an unknown time, so the schedule either wastes minutes or fails |
| Independent commands that leave files | Chosen. Each load learns of the fault from `status`, and the report cuts the phases afterwards with the rig's code |

The limit omits CPU time. On the rig that limit is the CPU time that the rebuild took, which rewards waste: `storm-cpu` always has a time ratio of 1.02.

## After the floor of the path window

One run of the first build with that floor, on virtual machines: 40 servers with 3 cores, 4 gateways with 8, and 3 controllers. Their network runs through tunnels on the machines' own cores.
With all servers sending at once, plain TCP carried 39 to 381 MB/s per server, and 151 in the median. The median disk wrote 1.6 GB/s. The command was
`tervol-rig machines report --link-rate 150MB --disk-rate 1500MB`, for a plan with the default workload.

**The collapse has ended, but the rebuild takes 8.6 times the limit, against a target of 2. The p99 ratios prove little:** a fifth of the CPU time was stolen,
and the median group's p99 was 62 ms before the fault. The busiest volume, with 3,900 requests/s, was overloaded from the start. Its backlog is the slowest 1% of all requests below.
Whether the cluster or its load thread limited it was not traced; that gateway had 44% steal.

| Part | Measure | Result |
|---|---|---|
| **Run** | Size | Separate machines: 40 servers in hosts of 5, with links of 150 MB/s, and 4 gateways. The 5 killed servers held 53 replicas of 1024 MiB. Guests sent 35000 requests/s, and every read was checked. All 140.00 GiB of the volumes were read back, and their replicas compared |
| | Time | **139.4 s, or 8.59 times the limit**, from the first placement until full redundancy. Before it, the configured replacement delay took 36.2 s |
| | Limit | **16.2 s**, the highest of disk_reads 2.2 s, disk_writes 1.5 s, egress 11.7 s, ingress 16.2 s. Ingress: the bytes of one target over the link rate that guests leave it, for the slowest target. Egress: all bytes over the rate that guests leave all survivors. CPU time is not counted |
| | Noise | **Invalid for p99 ratios:** aa_ratio>1.15, steal_fraction>0.02. CPU steal 23.5% |
| | Events since the kill | 177 `election_started`, 177 `primary_elected`, 53 `eviction`, 54 `promotion`, 54 `learner_placed`, 53 `learner_removed`, 59 `session_started`, 1 `session_ended`, 1 `move_started`, 1 `retirement`, 120 `stale_session_refused`, 1 `guest_throttled` |
| **Since the kill, s** | Detection and election of a new primary | 18 replicas: half 0.20, 90% 0.23, last 0.23, tail 0.00<br>16 servers: half 0.20, 90% 0.23, last 0.23, tail 0.00 |
| | Eviction of the lost replica | 53 replicas: half 1.17, 90% 1.21, last 1.25, tail 0.04<br>34 servers: half 1.18, 90% 1.23, last 1.25, tail 0.02 |
| **Since the first placement, s** | Waiting for a session | 53 replicas: half 0.03, 90% 0.08, last 0.08, tail 0.00<br>34 servers: half 0.04, 90% 0.08, last 0.08, tail 0.00 |
| | Copy | 53 replicas: half 67.69, 90% 89.54, last 122.00, tail 32.46<br>34 servers: half 71.09, 90% 90.37, last 122.00, tail 31.63 |
| | Catch-up | No phase of its own: new writes stream during the copy. The largest reported backlog of a rebuild was 36.22 MiB |
| | Proof | 53 replicas: half 71.22, 90% 98.88, last 139.30, tail 40.42<br>34 servers: half 73.01, 90% 103.74, last 139.30, tail 35.56 |
| | Promotion | 53 replicas: half 72.16, 90% 98.92, last 139.40, tail 40.48<br>34 servers: half 77.51, 90% 105.07, last 139.40, tail 34.34 |
| **Guests' requests, ms** | Before the fault | Writes: median 15.83, slowest 1% from 75035.23 to 90720.7<br>Reads: median 14.59, slowest 1% from 74586.18 to 87800.1 |
| | First 3 s after the kill | Writes: median 21.02, slowest 1% from 92648.11 to 97691.7<br>Reads: median 19.96, slowest 1% from 90094.53 to 90681.4 |
| | Degraded, without a rebuild | Writes: median 15.68, slowest 1% from 150584.64 to 154809.9<br>Reads: median 14.49, slowest 1% from 150163.57 to 151845.3 |
| | During the rebuild | Writes: median 13.85, slowest 1% from 130372.06 to 142960.8<br>Reads: median 12.60, slowest 1% from 130424.78 to 142959.5 |
| **Volumes' write p99** | The worst of 46 groups | **29.82 times**: 2120.98 ms during the rebuild, 71.12 ms before the fault, and 67.89 ms (0.95 times) while degraded. volume-77 pooled with 4 more, affected |
| | The median group | **0.97 times**: 45.61 ms during the rebuild, 47.11 ms before the fault, and 58.35 ms (1.24 times) while degraded. volume-42 pooled with 2 more, unaffected |
| | Any group | Up to 6.11 times while degraded, and up to 9.50 between two phases before the fault. The longest stall after the failover was 4021 ms |
| **Until 90% were promoted** | Computing: all cores, with polling | **19%** of the time; by server from 0 to 25% |
| | Computing: the shard's thread, with polling | **42%** of the time; by server from 0 to 54% |
| | That thread waiting for a core | **19%** of the time; by server from 0 to 28% |
| | The cores that process its packets, with all their work | **63%** of the time; by server from 9 to 85% |
| | Its cores withheld by a hypervisor | **18%** of the time; by server from 2 to 64% |
| | Sending | **18%** of the time; by server from 0 to 30% |
| | Receiving | **19%** of the time; by server from 0 to 27% |
| | On disk: a request is in flight | **31%** of the time; by server from 0 to 51% |
| | What the servers waited for, as targets | copy limited by `source_cpu` 34%, the other servers 31%, copy limited by `target_cpu` 22%, copy limited by `network` 8%, proving 4% |
| | What the unfinished replicas waited for | copy limited by `source_cpu` 47%, copy limited by `target_cpu` 36%, copy limited by `network` 10%, proving 5%, copy limited by `log_lane` 1% |
| **Why the last were last** | The last tenth of the replicas | volume-106 from server-7 to server-29: a slower session. It waited 0.0 s for a session and then took 139.3 s<br>volume-84 from server-36 to server-9: a slower session. It waited 0.0 s for a session and then took 125.9 s<br>volume-104 from server-19 to server-9: a slower session. It waited 0.0 s for a session and then took 123.5 s<br>volume-1 from server-29 to server-38: a slower session. It waited 0.1 s for a session and then took 122.2 s<br>volume-26 from server-10 to server-12: a slower session. It waited 0.1 s for a session and then took 103.7 s<br>volume-8 from server-28 to server-17: a slower session. It waited 0.0 s for a session and then took 98.9 s |
| | Medians of all replicas | Waited 0.0 s, and then took 71.2 s |
| | The last server | server-29: done at 139.4 s with 1 replicas. Guests used 9% of its ingress, and all traffic 13% until then. Its shard ran 31% of that time, with 65% steal. Waits: proving 64%, copy limited by `target_cpu` 27%, copy limited by `source_cpu` 5%, copy limited by `network` 3% |
| | The servers before it | server-9: done at 126.1 s with 2 replicas. Guests used 11% of its ingress, and all traffic 23% until then. Its shard ran 44% of that time, with 42% steal. Waits: copy limited by `target_cpu` 37%, copy limited by `source_cpu` 33%, proving 25%, copy limited by `network` 2%, copy limited by `log_lane` 2%<br>server-38: done at 122.5 s with 2 replicas. Guests used 6% of its ingress, and all traffic 21% until then. Its shard ran 45% of that time, with 13% steal. Waits: copy limited by `source_cpu` 95%, copy limited by `network` 3%, copy limited by `source_disk` 1%<br>server-12: done at 105.1 s with 2 replicas. Guests used 7% of its ingress, and all traffic 22% until then. Its shard ran 51% of that time, with 20% steal. Waits: copy limited by `target_cpu` 44%, copy limited by `source_cpu` 41%, proving 10%, copy limited by `network` 3%, copy limited by `source_disk` 1%, the other servers 1%, no session 1%<br>server-17: done at 98.9 s with 2 replicas. Guests used 7% of its ingress, and all traffic 23% until then. Its shard ran 54% of that time, with 21% steal. Waits: copy limited by `target_cpu` 41%, copy limited by `source_cpu` 37%, proving 19%, copy limited by `network` 3% |

- **The machines mostly waited.** Links were 19% used and shards ran 42% of the time, yet the median rebuild copied 15 MB/s. `status` named a CPU for 83% of the sessions' time, which these counters do not support.
- **The tail is slow machines.** The last three replicas went to the two targets with 65% and 42% steal, and the very last spent 64% of its time in the proof. Nothing moved their work.
- **Two groups of affected volumes had a p99 of 2.1 s and 1.3 s,** after about 70 ms before the fault. One has a volume that was throttled for its primary's disk, on a server that was also a target. The other was not traced. Of the 46 groups, 40 stayed below 1.7 times.
- **Of 177 elections, 138 were handovers,** 21 were for slowness and 18 for dead primaries. The minute before the fault had 39 more.
- Fifteen seconds into the rebuild, `status` predicted 9 h 46 min. It followed one session whose proof lagged behind its copy.

Version 0.3.1 ran first on the same machines, and never reached the fault. The fill evicted 10 replicas of slow servers, and most of those that `status` listed were catching up at 0.5 MiB/s.
With pacing off, three volumes were still degraded 70 s later, so the run was abandoned. On other machines of this kind it had rebuilt 4 of 51 replicas in 215 s.

Two faults of the tool showed here. It accepted a rebuild within the reference phases, and it reported the busiest volume's backlog as a stall of 90 s. Both are corrected, and the table is from the corrected report.

## After the admission rule

**The questions.** Does pacing by the guests' round trip leave the floor on a network with milliseconds of jitter? And what happens with slow links, when a second host fails during the rebuild?

One run each, on a new cluster of the same size. The build was a merge of unfinished branches: the first [admission rule](rebuild-admission.md), before the fix of its collapse, with kept members and a default of three shards that was later withdrawn.
The load was 20,000 requests/s instead of 35,000, so that the busiest volume is not overloaded, and the steal was a sixth of the earlier run's. **So the two runs do not show a gain of the code by itself.**
Plain TCP carried 102 to 366 MB/s per server, and 218 in the median.

| Part | Measure | Result |
|---|---|---|
| **Run** | Size | Separate machines: 40 servers in hosts of 5, with links of 218 MB/s, and 4 gateways. The 5 killed servers held 53 replicas of 1024 MiB. Guests sent 20000 requests/s, and every read was checked. All 140.00 GiB of the volumes were read back, and their replicas compared |
| | Time | **66.6 s, or 6.27 times the limit**, from the first placement until full redundancy. Before it, the configured replacement delay took 36.1 s |
| | Limit | **10.6 s**, the highest of disk_reads 2.2 s, disk_writes 1.5 s, egress 7.7 s, ingress 10.6 s. Ingress: the bytes of one target over the link rate that guests leave it, for the slowest target. Egress: all bytes over the rate that guests leave all survivors. CPU time is not counted |
| | Noise | **Invalid for p99 ratios:** aa_ratio>1.15, steal_fraction>0.02. CPU steal 3.5% |
| | Events since the kill | 22 `election_started`, 22 `primary_elected`, 53 `eviction`, 53 `promotion`, 55 `learner_placed`, 53 `learner_removed`, 55 `session_started`, 2 `move_started`, 1 `stale_session_refused` |
| **Since the kill, s** | Detection and election of a new primary | 18 replicas: half 0.22, 90% 0.30, last 0.30, tail 0.00<br>15 servers: half 0.26, 90% 0.30, last 0.30, tail 0.00 |
| | Eviction of the lost replica | 53 replicas: half 76.10, 90% 95.37, last 102.72, tail 7.35<br>35 servers: half 73.87, 90% 98.87, last 102.72, tail 3.85 |
| **Since the first placement, s** | Waiting for a session | 53 replicas: half 0.08, 90% 0.16, last 0.16, tail 0.00<br>35 servers: half 0.12, 90% 0.16, last 0.16, tail 0.00 |
| | Copy | 53 replicas: half 41.50, 90% 59.24, last 66.59, tail 7.35<br>35 servers: half 37.75, 90% 62.74, last 66.59, tail 3.85 |
| | Catch-up | No phase of its own: new writes stream during the copy. The largest reported backlog of a rebuild was 1.96 MiB |
| | Proof | 53 replicas: half 41.50, 90% 59.24, last 66.59, tail 7.35<br>35 servers: half 37.75, 90% 62.74, last 66.59, tail 3.85 |
| | Promotion | 53 replicas: half 41.71, 90% 59.33, last 66.64, tail 7.31<br>35 servers: half 37.93, 90% 62.85, last 66.64, tail 3.79 |
| **Guests' requests, ms** | Before the fault | Writes: median 4.07, slowest 1% from 11.47 to 175.4<br>Reads: median 3.66, slowest 1% from 10.57 to 92.3 |
| | First 3 s after the kill | Writes: median 4.11, slowest 1% from 9.54 to 81.9<br>Reads: median 3.67, slowest 1% from 8.81 to 69.4 |
| | Degraded, without a rebuild | Writes: median 3.91, slowest 1% from 11.14 to 94.0<br>Reads: median 3.48, slowest 1% from 10.04 to 56.6 |
| | During the rebuild | Writes: median 5.08, slowest 1% from 18.36 to 999.3<br>Reads: median 4.46, slowest 1% from 15.95 to 75.2 |
| **Volumes' write p99** | The worst of 30 groups | **2.76 times**: 19.53 ms during the rebuild, 7.06 ms before the fault, and 6.92 ms (0.98 times) while degraded. volume-13 pooled with 1 more, affected |
| | The median group | **1.56 times**: 15.49 ms during the rebuild, 9.94 ms before the fault, and 7.73 ms (0.78 times) while degraded. volume-57 pooled with 5 more, unaffected |
| | Any group | Up to 1.22 times while degraded, and up to 2.16 between two phases before the fault. The longest stall after the failover was 990 ms |
| **Until 90% were promoted** | Computing: all cores, with polling | **23%** of the time; by server from 14 to 28% |
| | Computing: the shard's thread, with polling | **20%** of the time; by server from 8 to 36% |
| | That thread waiting for a core | **23%** of the time; by server from 6 to 39% |
| | The cores that process its packets, with all their work | **61%** of the time; by server from 40 to 74% |
| | Its cores withheld by a hypervisor | **4%** of the time; by server from 1 to 13% |
| | Sending | **15%** of the time; by server from 3 to 27% |
| | Receiving | **16%** of the time; by server from 11 to 24% |
| | On disk: a request is in flight | **22%** of the time; by server from 13 to 32% |
| | What the servers waited for, as targets | copy limited by `network` 68%, the other servers 30% |
| | What the unfinished replicas waited for | copy limited by `network` 98%, session start or first report 1% |
| **Why the last were last** | The last tenth of the replicas | volume-89 from server-2 to server-40: a slower session. It waited 0.0 s for a session and then took 66.6 s<br>volume-121 from server-24 to server-36: a slower session. It waited 0.1 s for a session and then took 66.4 s<br>volume-59 from server-2 to server-32: a slower session. It waited 0.1 s for a session and then took 64.4 s<br>volume-140 from server-16 to server-40: a slower session. It waited 0.2 s for a session and then took 63.6 s<br>volume-38 from server-10 to server-2: a slower session. It waited 0.1 s for a session and then took 62.6 s<br>volume-70 from server-40 to server-19: a slower session. It waited 0.2 s for a session and then took 59.1 s |
| | Medians of all replicas | Waited 0.1 s, and then took 41.4 s |
| | The last server | server-40: done at 66.6 s with 2 replicas. Guests used 3% of its ingress, and all traffic 18% until then. Its shard ran 19% of that time, with 4% steal. Waits: copy limited by `network` 99%, session start or first report 1% |
| | The servers before it | server-36: done at 66.6 s with 2 replicas. Guests used 3% of its ingress, and all traffic 18% until then. Its shard ran 29% of that time, with 5% steal. Waits: copy limited by `network` 99%, session start or first report 1%<br>server-32: done at 64.5 s with 2 replicas. Guests used 2% of its ingress, and all traffic 18% until then. Its shard ran 17% of that time, with 1% steal. Waits: copy limited by `network` 99%, session start or first report 1%<br>server-2: done at 62.9 s with 2 replicas. Guests used 2% of its ingress, and all traffic 18% until then. Its shard ran 8% of that time, with 5% steal. Waits: copy limited by `network` 99%, session start or first report 1%<br>server-19: done at 59.3 s with 2 replicas. Guests used 6% of its ingress, and all traffic 24% until then. Its shard ran 28% of that time, with 5% steal. Waits: copy limited by `network` 99%, session start or first report 1% |

- **The machines still mostly waited, for the window.** Links were a sixth used, and a rebuild ran at about 25 MB/s. The last six ran at 33 MB/s each on an otherwise idle network.
- **The tail is short,** and there were 22 elections instead of 177, after [fewer handovers](rebuild-planning.md#which-handovers-help).
- Three volumes had a write that waited 0.9 to 1 s at one moment, without any event. That was not traced.

### Links of 50 MB/s, and a second host

A second host died 20 s into the rebuild, so that 15 volumes had one replica left. The run did not finish, so it has no time table and no read-back. No request had failed when it was abandoned.

- **Six volumes stayed unavailable.** Their pinned backup was elected alone within 20 ms, but the election had ended the learner's session. Ten of 40 servers are a mass outage, so both dead members counted as retained again,
  and nothing started another session. Release 0.3.1 had evicted the first one by then. A placed learner now continues: `resume_rebuild_of_kept_member_during_mass_outage`. The fix has not run on these machines.
- The other nine served again after 30 to 60 s. **Their copies ran at 9 to 40 MB/s although their guests waited,** and their proofs lagged far behind.
- The second host's other replicas wait for the 30 minutes of a mass outage. A finished run needs over 40 servers, or smaller hosts.
- `status` predicted 7 to 10 minutes for copies that ended in 3.
- A slow flag started ten moves while 53 volumes waited for their replacement delay.

## With the search of the path window

**The questions.** Does the search end the waiting for the window, and how fast is the same storm without pacing, which bounds what any rule can reach on these machines?
Why do volumes wait over a second for a host that goes silent? What does a rolling restart of all hosts cost? And does a second host's failure now end with every volume rebuilt?

Four runs in an hour on one cluster of the same size, each once. The host was cut off instead of killed. Plain TCP carried 38 to 352 MB/s per idle server, and 172 in the median.
**The machines were much noisier than before:** single ones lost 50 to 60% of their time to the hypervisor, and the guests' p99 was 25 to 120 ms without a fault. No p99 ratio below is valid.

| Build and setting | Replicas | Steal | Half, 90% and all promoted, s | Time ratio | Write p50, degraded and rebuilding, ms | Their p99, ms | CPU s per GB |
|---|--:|--:|---|--:|---|---|--:|
| 2c179727, default | 53 | 13% | 31, 56, 67 | 5.0 | 7.0, 7.7 | 39, 41 | 8.7 |
| 2c179727, `--pacing off` | 52 | 19% | 17, 32, 71 | 3.6 | 9.0, 6.1 | 67, 54 | 7.1 |
| A development build: tolerances from the guests' tail, and the cheaper merge | 44 | 22% | 25, 43, 52 | 3.4 | 8.2, 10.5 | 100, 1,813 | 5.5 |

- **The search did not end the waiting.** The path window still cost a factor of 1.8 against no pacing, for no visible benefit.
- **No pacing rule reaches twice the limit on these machines.** Unpaced, 90% took 32 s, against a limit of 13 s for two replicas per target. The limit assumes the rate of idle machines, but guests and tunnels already keep their cores 59% busy.
- **The tail is the stolen machines.** Unpaced, the last replicas left a target that was flagged after 60 s, and started again elsewhere. With real sizes, that minute is negligible.
- In the third run, one busy volume had a p99 of 560 ms before the rebuild, and then a backlog of 9 s. The median group's p99 went from 98 to 183 ms. So that build was faster, but not gentler.
- The stalls of 1 s after the cut were [handovers to the silent host](handover-stalls.md#a-silent-target). With that fix, in the third run, the longest was 0.4 s instead of 1.1.
- Two volumes with one backup waited 1.2 s at the same moment. They shared that backup's server, whose log shows nothing. A pause of the machine is a guess.
- `status` predicted 3 to 5 minutes for the last 45 s. It follows the slowest session, which speeds up as the others end.

The third run:

| Part | Measure | Result |
|---|---|---|
| **Run** | Size | Separate machines: 40 servers in hosts of 5, with links of 172 MB/s, and 4 gateways. The 5 killed servers held 44 replicas of 1024 MiB. Guests sent 20000 requests/s, and every read was checked. All 140.00 GiB of the volumes were read back, and their replicas compared |
| | Time | **52.0 s, or 3.39 times the limit**, from the first placement until full redundancy. Before it, the configured replacement delay took 25.7 s |
| | Limit | **15.4 s**, the highest of disk_reads 1.8 s, disk_writes 1.5 s, egress 8.2 s, ingress 15.4 s. Ingress: the bytes of one target over the link rate that guests leave it, for the slowest target. Egress: all bytes over the rate that guests leave all survivors. CPU time is not counted |
| | Noise | **Invalid for p99 ratios:** aa_ratio>1.15, steal_fraction>0.02, rebuild_before_fault. CPU steal 21.9% |
| | Events since the kill | 34 `election_started`, 34 `primary_elected`, 44 `eviction`, 45 `promotion`, 44 `learner_placed`, 44 `learner_removed`, 44 `session_started`, 1 `retirement`, 8 `stale_session_refused`, 1 `guest_throttled` |
| **Since the kill, s** | Detection and election of a new primary | 19 replicas: half 0.40, 90% 0.43, last 0.44, tail 0.01<br>14 servers: half 0.41, 90% 0.43, last 0.44, tail 0.01 |
| **Since the first placement, s** | Waiting for a session | 44 replicas: half 0.12, 90% 0.34, last 0.34, tail 0.00<br>34 servers: half 0.24, 90% 0.34, last 0.34, tail 0.00 |
| | Copy | 44 replicas: half 23.43, 90% 42.37, last 51.29, tail 8.92<br>34 servers: half 22.96, 90% 42.37, last 51.29, tail 8.92 |
| | Proof | 44 replicas: half 25.03, 90% 42.37, last 51.84, tail 9.47<br>34 servers: half 23.27, 90% 42.37, last 51.84, tail 9.47 |
| | Promotion | 44 replicas: half 25.07, 90% 42.60, last 52.02, tail 9.42<br>34 servers: half 23.43, 90% 42.60, last 52.02, tail 9.42 |
| **Guests' requests, ms** | Before the fault | Writes: median 7.28, slowest 1% from 83.73 to 1223.8<br>Reads: median 6.61, slowest 1% from 73.14 to 535.9 |
| | First 3 s after the kill | Writes: median 7.14, slowest 1% from 79.14 to 403.8<br>Reads: median 6.43, slowest 1% from 75.32 to 291.2 |
| | Degraded, without a rebuild | Writes: median 8.15, slowest 1% from 99.96 to 2001.8<br>Reads: median 7.43, slowest 1% from 93.68 to 565.6 |
| | During the rebuild | Writes: median 10.45, slowest 1% from 1813.04 to 9590.1<br>Reads: median 9.34, slowest 1% from 1396.44 to 3168.6 |
| **Volumes' write p99** | The worst of 22 groups | **32.80 times**: 9030.49 ms during the rebuild, 275.33 ms before the fault, and 564.45 ms (2.05 times) while degraded. volume-3, unaffected |
| | The median group | **2.44 times**: 182.81 ms during the rebuild, 75.02 ms before the fault, and 97.97 ms (1.31 times) while degraded. volume-18 pooled with 3 more, unaffected |
| | Any group | Up to 3.82 times while degraded, and up to 18.78 between two phases before the fault. The longest stall after the failover was 785 ms |
| **Until 90% were promoted** | Computing: all cores, with polling | **16%** of the time; by server from 0 to 24% |
| | Computing: the shard's thread, with polling | **34%** of the time; by server from 0 to 51% |
| | That thread waiting for a core | **16%** of the time; by server from 0 to 28% |
| | The cores that process its packets, with all their work | **59%** of the time; by server from 4 to 84% |
| | Its cores withheld by a hypervisor | **17%** of the time; by server from 0 to 59% |
| | Sending | **22%** of the time; by server from 0 to 50% |
| | Receiving | **23%** of the time; by server from 0 to 37% |
| | On disk: a request is in flight | **27%** of the time; by server from 0 to 48% |
| | What the servers waited for, as targets | copy limited by `network` 54%, the other servers 44%, proving 1%, session start or first report 1% |
| | What the unfinished replicas waited for | copy limited by `network` 97%, proving 2%, session start or first report 1%, no session 1% |
| **Why the last were last** | Medians of all replicas | Waited 0.1 s, and then took 24.7 s |
| | The last server | server-16: done at 52.0 s with 2 replicas. Guests used 18% of its ingress, and all traffic 30% until then. Its shard ran 33% of that time, with 43% steal. Waits: copy limited by `network` 98%, proving 2% |

### A rolling restart

`server restart --all` took ten hosts of four servers through a restart, with 2c179727, 13 GiB per server and the same load. Each server stayed down for 2 s. The storm below followed on that cluster, and its read-back covers these writes.

| Phase | First host | The other nine: half, and the slowest |
|---|---|---|
| Until all four are safe to stop, after the first of them | 0.2 s | 0.2 s, 2.0 s |
| Stop | 0.3 s | 0.2 s, 0.5 s |
| From the start until all replicas have the missed writes | Within the next row | 1.5 s, 2.9 s |
| Verification | 91 s | Not awaited |

All hosts took 149 s, of which the nine took 56. There was no eviction. The limit for a host is its 2 s of absence, so a step took three times that; the scripts that restarted the servers polled once per second.
The verification read about 150 MB/s per server, a tenth of the disks' rate. The write p99 was 279 ms in the minute before, 80 ms during that verification, and 193 ms during the nine restarts, so the noise hides any cost.

### Slow links and a second host, finished

With 2c179727, a second host was cut off 20 s into the rebuild. Hosts have four servers here, so that two are no mass outage. **Every volume was rebuilt, and every block verified.**
Twelve volumes had one replica left, and waited for up to 58 s. Their copies got 11 to 30 MB/s, because they shared links with ordinary rebuilds. A proof pauses while its volume cannot commit, and `status` took that for its rate: it predicted
8 minutes with 7 s left. It now leaves a paused proof out. A move that ran at the fault also showed that the report counted its target as a lost replica.

| Part | Measure | Result |
|---|---|---|
| **Run** | Size | Separate machines: 40 servers in hosts of 4, with links of 50 MB/s, and 4 gateways. The 8 killed servers held 105 replicas of 1024 MiB. Guests sent 20000 requests/s, and every read was checked. All 170.00 GiB of the volumes were read back, and their replicas compared |
| | Time | **322.5 s, or 2.67 times the limit**, from the first placement until full redundancy. Before it, the configured replacement delay took 20.8 s |
| | Limit | **120.8 s**, the highest of disk_reads 4.7 s, disk_writes 2.9 s, egress 80.7 s, ingress 120.8 s. Ingress: the bytes of one target over the link rate that guests leave it, for the slowest target. Egress: all bytes over the rate that guests leave all survivors. CPU time is not counted |
| | Noise | **Invalid for p99 ratios:** aa_ratio>1.15, steal_fraction>0.02, rebuild_before_fault. CPU steal 16.8% |
| | Events since the kill | 139 `election_started`, 139 `primary_elected`, 105 `eviction`, 105 `promotion`, 116 `learner_placed`, 114 `learner_removed`, 162 `session_started`, 31 `session_ended`, 4 `move_started`, 83 `stale_session_refused`, 1 `slow_flag_cleared`, 7 `guest_throttled` |
| **Since the kill, s** | Detection and election of a new primary | 51 replicas: half 41.34, 90% 42.21, last 42.25, tail 0.04<br>26 servers: half 41.37, 90% 42.24, last 42.25, tail 0.01 |
| **Since the first placement, s** | Waiting for a session | 105 replicas: half 0.28, 90% 50.46, last 82.31, tail 31.85<br>32 servers: half 41.22, 90% 68.03, last 82.31, tail 14.28 |
| | Copy | 105 replicas: half 228.19, 90% 290.14, last 322.46, tail 32.32<br>32 servers: half 265.91, 90% 306.27, last 322.46, tail 16.19 |
| | Proof | 105 replicas: half 228.97, 90% 290.14, last 322.46, tail 32.32<br>32 servers: half 265.91, 90% 309.33, last 322.46, tail 13.13 |
| | Promotion | 105 replicas: half 247.26, 90% 290.44, last 322.47, tail 32.03<br>32 servers: half 273.62, 90% 309.36, last 322.47, tail 13.10 |
| **Guests' requests, ms** | Before the fault | Writes: median 10.87, slowest 1% from 743.17 to 3704.1<br>Reads: median 9.78, slowest 1% from 646.26 to 1134.3 |
| | First 3 s after the kill | Writes: median 8.80, slowest 1% from 48.88 to 527.6<br>Reads: median 7.83, slowest 1% from 36.08 to 304.4 |
| | Degraded, without a rebuild | Writes: median 7.64, slowest 1% from 43.91 to 449.7<br>Reads: median 6.75, slowest 1% from 39.50 to 115.9 |
| | During the rebuild | Writes: median 13.55, slowest 1% from 3916.97 to 57919.9<br>Reads: median 12.13, slowest 1% from 1901.22 to 56014.6 |
| **Volumes' write p99** | The worst of 17 groups | **741.86 times**: 46315.26 ms during the rebuild, 62.43 ms before the fault, and 54.35 ms (0.87 times) while degraded. volume-12 pooled with 4 more, affected |
| | The median group | **1.85 times**: 70.92 ms during the rebuild, 38.35 ms before the fault, and 17.03 ms (0.44 times) while degraded. volume-3 pooled with 1 more, unaffected |
| | Any group | Up to 2.19 times while degraded, and up to 92.99 between two phases before the fault. The longest stall after the failover was 55993 ms |
| **Until 90% were promoted** | Computing: all cores, with polling | **19%** of the time; by server from 6 to 22% |
| | Computing: the shard's thread, with polling | **40%** of the time; by server from 12 to 49% |
| | That thread waiting for a core | **23%** of the time; by server from 12 to 31% |
| | The cores that process its packets, with all their work | **65%** of the time; by server from 52 to 76% |
| | Its cores withheld by a hypervisor | **11%** of the time; by server from 1 to 50% |
| | Sending | **38%** of the time; by server from 0 to 66% |
| | Receiving | **41%** of the time; by server from 9 to 59% |
| | On disk: a request is in flight | **21%** of the time; by server from 13 to 32% |
| | What the servers waited for, as targets | copy limited by `network` 83%, the other servers 15%, copy limited by `target_disk` 1% |
| | What the unfinished replicas waited for | copy limited by `network` 94%, no session 5%, copy limited by `target_disk` 1% |
| **Why the last were last** | Medians of all replicas | Waited 0.3 s, and then took 207.1 s |
| | The last server | server-11: done at 322.5 s with 3 replicas. Guests used 12% of its ingress, and all traffic 37% until then. Its shard ran 35% of that time, with 27% steal. Waits: copy limited by `network` 99%, copy limited by `source_disk` 1% |
