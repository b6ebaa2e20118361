# Failure detection

## Problem
Silence was judged per volume, by complete messages, with one fixed timeout and three extensions for backlogs. A full
link still looked like a failure, and a paused primary stalled its guests for 1 s.

## Decisions
| Question | Choice | Alternative, and why not |
|---|---|---|
| Signal | Any byte per pair. A node pings only while it waits and hears nothing | Heartbeats every 20 ms would be 4,000 packets/s on an idle server with 80 peers. Not built |
| Who answers | The core | An answer by the transport would hide a stalled disk, and the simulator would not run it |
| Evidence for a quick election | A waiting gateway, and then the controller's own pings | The gateway alone cannot tell its own full link from a dead primary |
| Resets | Provisional too | The gateway had two kinds of grace to guess whether a reset was the primary's fault |
| History | Twice the peak delay, with a half-life of 30 s. Outages are left out, and one outlier at most doubles it | A mean and variance forget the rare pauses that cause the false alarms. Not built |
| Two members left | No quick election | The successor would wait for the same server |
| Different `failure_timeout` | Each node pings by its own. Heartbeats never get slower than at the default | Refusing a peer would make a rolling change impossible |

## Fixed against adaptive
`tervol-harness failover --faults noise --runs 1 --noise-duration 45s`: a random server pauses once a second for 10 to
200 ms. 17 volumes, 5,000 requests/s, one 8-core virtual machine, one run each. No run evicted a replica.

| Late timeout | Elections | p99 | p99.9 | Longest stall |
|---|---|---|---|---|
| Fixed, 1 s | 0 | 56 ms | 134 ms | 162 ms |
| Fixed, 40 ms | 43 | 46 ms | 134 ms | 183 ms |
| Adaptive from 20 ms | 26 | 42 ms | 131 ms | 183 ms |
| Adaptive from 40 ms | 0 | 55 ms | 136 ms | 159 ms |

A false alarm costs the guest little, because it was waiting anyway. But it restarts the volume's rebuild, so the adaptive
timeout was kept. Its minimum is 55 ms, not 40: at 40 ms, one of twelve overload runs through 50 ms queues had three
elections. That adds about 40 ms to each silent failover.

On four separate 4-core virtual machines with bursts of 2 to 12 busy processes, two clusters served 2,500 requests/s each
for 25 minutes. Neither had an election or an eviction, so there was no false alarm to cost anything. The write p99.9 per
5 minutes was 171 to 247 ms with the adaptive timeout and 282 to 521 ms with a fixed 1 s; detection cannot explain that difference.

## Result
The longest stall when the failing server leads 17 volumes at 5,000 requests/s, with the dev profile:

| Fault | One 8-core machine (`tervol-harness failover`) | Four machines with a write p50 of 5 to 16 ms |
|---|---|---|
| Kill | 31 to 41 ms in 5 runs | Median 80 ms in 11 runs; 541 and 829 ms in two |
| Pause or partition; on four machines also a kill behind a partition | 153 to 178 ms in 10 runs | Median 212 ms in 31 runs; 285 to 806 ms in eight |

Nine of those ten long stalls lay within three minutes. In the two kills among them the elections began after 60 ms, so
detection was not the cause. The cause was not found. Three more runs of that period, with 37 to 121 ms, are left out, since
detection alone takes longer than that.

## Wrong guesses
- A killed primary first cost 100 ms, except in the first run. The dial to a server that had ever refused a connection
  waited 50 ms. Of what remains, 20 to 26 ms pass before the kernel closes the killed process's sockets.
- A separate control lane made a wrong MTU worse: pings passed, appends did not, and the volume stayed unavailable. A node
  now sends no ping or pong while its foreground connection to that peer has had three retransmission timeouts in a row.

## Partial cuts and stalled disks
A primary that was cut off only from its gateway stalled the guest for 1.0 s, and one cut off only from its backups for
2.3 s, because the controller still heard it. A hung WAL stalled reads for 1.75 s in the simulator.

| Option | Verdict |
|---|---|
| A provisional suspicion counts once it has lasted | Not built. A gateway whose own link is full reports for just as long |
| The gateway pings the backups | Not built. It needs a handshake first, and a second rule for the primary |
| The controller pings the reporter and all members, and elects if the suspicion outlasts their answers by a late timeout | Chosen. A pause or a full link delays those answers too. A primary whose backups are all late is a reporter like a gateway |

`tervol-harness failover` at a load average above 100 on 32 cores, six runs each: 226 to 237 ms after a cut from the gateway, and 240 to
296 ms after one from the backups. A full partition took 228 to 353 ms in the same runs. The simulator stays below 250 ms.

A server with a stalled disk answers only the controller, so it looked like a cut path. It now reports a stall at once, and
loses its primaries if a guest waits: at most 0.7 s in the simulator. Backups that have just left a stall do not count, or
the end of a stall of a shared disk would cause an election.

A WAL write that other writes overtake still counts as a stall only after 8 s. A stall leads to evictions, and a shorter
limit evicted busy disks. A blocked WAL soon stops the guests' other writes, so only rebuild traffic can hide it that long.

## Searching for the long stalls
The separate machines were no longer available. These runs used one busy 32-core machine, and for round trips a program
that delayed every loopback packet through a TAP device. 17 volumes at 5,000 requests/s, in ms:

| Condition | Kill | Partition |
|---|---|---|
| Round trip of 3 ms, on reserved cores, six runs | 82 to 114 | 200 to 250 |
| The same on contended cores, three runs | 158 to 273 | 257 to 461 |
| Contended, and 0.5% of all packets lost, ten runs | 113 to 385 | 242 to 343 |
| Contended, and the leading controller is cut off too, three runs | | 1,431 to 1,556 |

- A lost controller leader was the first guess. It costs more than any of the ten stalls did.
- A failover is about nine round trips, two Raft commits and four WAL writes in sequence. Contention alone doubles it. That fits
  stalls that lay within three minutes, but it is not proven for them.
- The simulator meets both targets at round trips of 1, 3 and 10 ms in 90 seeds, so no race waits for a heartbeat there. With a
  WAL of 256 KiB it stalled for 227 ms, because the store was saturated and the seals waited in its queue.
- The logs showed the gateway's handshake with the new primary ending 18 to 30 ms after the election. Commit e5de924 connected to the
  backups at the first suspicion. With the round trip of 3 ms, six kills then took 66 to 104 ms, against 82 to 88 ms in three between
  them. Without that delay, on an overloaded machine, they took 111 to 262 ms against 76 to 171 ms, perhaps because each gateway shard's
  handshakes compete with the election. It was removed.

## Starved processors
One run of the matrix case `cpu-fifo-thin-bursty` had 32 elections. Five more runs on a busy machine, at 0.5 and 0.3 cores per
server, had none. Such an election needs 120 ms without a byte, which no observer can tell from the pause that must be hidden within
250 ms. Servers could report their own pauses as history for the controller. That was not built, because the gateway's and the
controller's timeouts add up, so a noisy server's real failure would take four times its longest pause.
