# Transport

## Problem
A guest write crosses four messages in sequence. Each thread wake-up on that path costs tens of microseconds, a rebuild
shares the same thread and link, and a failover starts only when the transport notices the failure.

## Decisions
| Question | Choice | Alternative, and why not |
|---|---|---|
| Who does socket I/O? | The node's own task. Each link has a waker that records its index, so no connection is scanned. | A task per connection needs a channel hop per message and cannot order foreground before bulk work. Not built. |
| TLS | rustls with AES-128-GCM, driven directly: one large read, and one write per connection and batch. | tokio-rustls streams read the socket in 4 KiB steps, so they serve only the handshake. Our own record layer, which saves the copies, came later ([data-path.md](data-path.md#the-second-round)). |
| Crypto provider | aws-lc-rs | The first draft used ring, whose rustls provider is deprecated. The two were not compared. |
| Send queue | Messages, encoded when the socket can take them. They share payloads with the log. | Encoded bytes would copy a stalled peer's whole backlog. |
| Black hole | `TCP_USER_TIMEOUT`, and a new SYN every 250 ms while dialing. | A ping timeout cannot tell a throttled link from a dead one. The kernel's timeout restarts with any acknowledgment. |
| Finding the leader | Stay connected to all controllers. A follower delays its hello until it becomes the leader ([why](fleet-scale.md)). | Polling every 100 ms would be 24,000 handshakes/s per controller at 2,400 servers. Not built. |
| Silent leader | Nothing: its successor's hello has a greater term and replaces it. | Pings, and dialing after half a timeout of silence, made a busy leader look dead. Removed. |
| Simultaneous dials | Keep both connections. Each side sends on only one. | A tie-break closes a connection that may already carry messages. |
| Closing | Reset, which discards unsent data. | An orderly close delivers obsolete messages when a partition heals. |

## Measurements
`cargo run --release -p tervol-transport --example transport_benchmark`: two threads, loopback, closed loop, a small
acknowledgment per message. A 32-vCPU AMD EPYC virtual machine, shared with compilers. Three runs, alternating with a
plain blocking TCP ping-pong of the same sizes.

| Case | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Plain TCP, 4 KiB round trip, p50 | 94 µs | 91 µs | 76 µs |
| Transport, 4 KiB round trip, p50 | 103 µs | 89 µs | 98 µs |
| 4 KiB at depth 128, messages/s | 485,000 | 500,000 | 425,000 |
| 1 MiB on the base lane, MB/s | 2,095 | 1,384 | 2,142 |
| 4 KiB round trip beside that base lane, p50 / p99 | 245 / 415 µs | 157 / 338 µs | 155 / 264 µs |

The 100 µs round trip is not transport work. With both threads pinned to one core (one run), plain TCP takes 18 µs and
the transport 27 µs: the rest is the wake-up of an idle virtual CPU. `strace -c` shows the minimum of three system calls
per message: `epoll_wait`, `recvfrom` and `sendto`. Only polling can remove the wake-ups.

## A fixed bulk budget starves the log lane
The first version gave bulk lanes 64 KiB per batch whenever foreground messages were waiting. A log lane must carry as
much as the guest writes, so under a saturating guest it could never catch up. The budget now follows the foreground
bytes of the batch, between 64 and 512 KiB. The benchmark's last phase, alternating, on a heavily loaded machine:

| Budget | Foreground / log lane, MB/s | | |
|---|---|---|---|
| Fixed | 977 / 529 | 225 / 146 | 1,034 / 472 |
| Proportional | 535 / 718 | 326 / 331 | 540 / 643 |

A saturated thread now gives up to half of its time to bulk lanes; rebuild pacing decides whether they use it. The
budget at depth 1 is unchanged.
