# Network queues

## Problem
All volumes shared one FIFO per peer, with frames of up to 1 MiB. Sixteen volumes that wrote through a 100 Mbit/s gateway
link gave a light volume a p99 of 25 s. Pings waited in the same FIFO, so there were 114 elections in 40 s, and each one
queued its requests a second time behind the stale ones.

## Scheduling
| Question | Choice | Alternative, and why not |
|---|---|---|
| Unit | Fragments of 16 KiB, by deficit round-robin over volumes | One fragmented frame at a time, which only small frames overtake. A volume with 128 KiB writes would still wait 84 ms per large frame at 100 Mbit/s. Not built |
| Encoding | Once per frame, into segments that share the payloads. Consecutive fragments merge again | Serializing the message per fragment repeats 256 checksums 64 times per MiB |
| Bound | 128 MiB per volume and connection; an overflow drops only that volume's messages | A bound per connection resets it under a legitimate load of many volumes |
| Stale frames | The core discards them when a stream or an epoch ends | Comparing epochs in the transport needs state for every volume |
| `TCP_USER_TIMEOUT` | 1 s on the control lane and 20 s on the others. A timeout closes the others only if none receives | 1 s everywhere resets a peer whose window is closed. A long timeout everywhere leaves the retransmission backoff after a partition |

One volume on loopback and tmpfs, 8 cores, three alternating runs of the commits before and after, in MiB/s:

| Load | Before | After |
|---|---|---|
| 1 MiB writes, depth 8 | 475, 759, 763 | 754, 781, 733 |
| 1 MiB reads, depth 8 | 2,105, 2,095, 2,159 | 1,973, 2,050, 1,840 |
| 64 KiB writes, depth 16 | 301, 302, 298 | 250, 281, 275 |
| 4 KiB writes, depth 64 | 147, 161, 162 | 126, 154, 132 |

So fairness costs up to 18% of the median throughput where the CPU is the limit. Turning the window below off changed
nothing beyond the noise. The cost was not profiled.

## A scheduler is not enough
TCP fills the FIFO of the slowest hop, and a write passes up to eight such queues. `TCP_NOTSENT_LOWAT` bounds only what
the kernel has not sent. `SendWindow` therefore bounds the unacknowledged bytes, which it reads with `SIOCOUTQ`.
`SO_SNDBUF` would need no polling, but it is capped by `wmem_max` and ends autotuning.

The designs were ranked in the model of `window.rs`: one FIFO, steps of 1 ms.

| Decrease | Mean queue with 1 to 40 connections | Utilization with 0 to 18 ms of jitter |
|---|---|---|
| At the first late round | 12 to 18 ms | 0.22 |
| For a trial interval, and undone unless the rounds get shorter | 6 ms alone; 163 to 786 ms with several | 0.99 |
| After two late rounds, with the minimum of smoothed rounds as the base | 25 to 84 ms | 1.00 |
| After 50 ms of late rounds | 7 to 14 ms | 0.69 |
| After 200 ms, or 50 ms right after a decrease | 4 to 31 ms | 0.83 |
| **After 200 ms of late rounds** | 11 to 17 ms | 0.83 |

Wrong guesses:
- The first design looked best on throttled loopback, where it cut the light p99 at 12.5 MB/s from 931 and 1,418 ms to 116
  and 212 ms. On four virtual machines with round trips of 1 to 9 ms, it raised the write p99 of an ordinary load from 22
  and 25 ms to 133 and 1,081 ms: every hiccup reset the window. With the 200 ms rule, twelve runs there had a p99 of 34 to
  72 ms, against 91 to 2,813 ms for a cluster without a window on the same machines at the same time. That shows no gain,
  because the second of two such clusters was also slower in a comparison with equal windows.
- A trial seemed the only sound way to tell an own queue from a longer path. But one connection of several cannot shorten
  a shared queue, so all trials fail.
- With only an additive increase, the next decrease came after the minimum had expired. The base followed the queue up to 460 ms.
- Growth in proportion to the remaining time overshoots. At 25 MB/s, a limit of 2, 1.25 and 1.12 per round gave a steady
  light p99 of 166, 149 and 94 ms (one run each; the last also had a longer period).

## Result
`tervol-harness overload --bottlenecks server-links,gateway-link --request-sizes 1MiB --factors 10 --volume-size 16MiB
--wal-size 64MiB`, at 25 MB/s. Three or four benchmarks shared one 8-core virtual machine.

| Bottleneck | Light p99 without a window, one run of 60 s | With it, three runs of 45 s | Utilization without; with |
|---|---|---|---|
| The gateway's link | 134 ms | 86, 86, 98 ms | 1.00; 1.01 |
| The servers' links | 485 ms | 210, 187, 161 ms | 0.98; 0.91 to 0.93 |

The servers' links miss the target of 100 ms. That is the price of the 200 ms: a sudden overload fills the FIFO until the
first decrease, and each later cycle lasts longer. With 50 ms, one run had a steady p99 of 53 ms instead of 110 ms. It was not
chosen, because jitter is more common than overload, and it was not measured on separate machines.

## A second look, with jitter on real TCP
A program delayed each loopback packet by 0 to 9 ms, in order, with a new value every 7 ms. One volume wrote 5,000 blocks/s, which is
19 MiB/s, and then 1 MiB at depth 8. The overload is that of the servers' links with 1 MiB writes, in runs of 12 to 30 s. The machine was busy.

| Rule | Light p99 after the start of an overload, ms | With jitter: small writes in MiB/s, and their p99 in ms | Large writes, MiB/s |
|---|---|---|---|
| No window | | 19; 67 to 107 | 63 to 78 |
| After 200 ms of late rounds | 97 to 150 | 19; 81 to 233 | 41 to 57 |
| After 50 ms | 45 to 62 | **3 to 5**; over 1,000 | **3** |
| After 64 ms, with a tolerated queue of 8 ms | 93 to 109 | 19; 261 to 392 | 11 to 41 |
| After 200 ms, and in proportion after one round that is 14 ms over the target | 78 to 87 | 17 to 19; 135 to 354 | 29 to 37 |
| The same after two rounds that are 8 ms over it | 85 to 87 | 19; 156 to 185 | 36 to 43 |
| **The same after three** | 77 to 81 | 19; 76 to 86 | 43 to 48 |

The model had predicted half of the throughput for 50 ms. Real TCP lost over nine tenths.

`ThroughputWindow` was tried in place of `SendWindow`, to have one type. With delays of 5, 10 and 20 ms, the light p99 was 97, 119 and
150 ms. In the model, 40 connections kept a queue of 87 to 118 ms, presumably because each one's acknowledgments arrive in one burst
and refill its window. A path whose round trip exceeded the delay got 7 to 28% of its capacity. So the types stay separate.
