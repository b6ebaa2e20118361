# Each volume's share of the gateway's memory

## Problem
The pool had three tiers, and three shares for throttled volumes, readers and writers. Each share answered one bug report, and needed to know why a volume kept its memory.
Three known issues remained: six unavailable volumes blocked all large requests, 33 MiB of unanswered reads blocked their connection, and each stopped client kept 1 MiB beyond the limit.
A read also waited 58 s behind 200 stopped readers.

## Options for the rule
The counts are for the default pool of 384 MiB. Those of the rejected options are calculated.

| Option | Verdict |
|---|---|
| A minimum of one atomic write for each volume | It needs 1 GiB for a thousand volumes |
| A plain dynamic threshold: a volume may hold as much as stays free | Each unavailable volume halves the rest, so ten of them block a request of 4 MiB. The tiers bore 26 |
| One request each from one half of the pool, and all further ones from the other half | Three unavailable volumes fill the second half, and a database then runs at a depth of eight |
| Execute a large write in pieces as they arrive | It executes truncated requests, and lets a dead client's remainder start late. It would still need 1 MiB for each volume |
| **A dynamic threshold with a slope of 64 that is capped at half of the pool** | Chosen. A lone volume gets 96 MiB, and a share shrinks smoothly with the free memory |

| Unavailable volumes beside which a write of 4 MiB starts | Tiers | Now |
|---|--:|--:|
| With requests of 32 MiB | 5 | Any number |
| With requests of 4 MiB | 26 | 45 |
| With requests of 1 MiB | 90 | 95 |

A received payload cannot be evicted, so enough unavailable volumes still delay requests of over half their size. No rule within a fixed memory avoids that. Only the minimum of 64 KiB is unconditional.

## The other changes
| Change | Gain |
|---|---|
| Reads wait in a queue of their connection, and have their own account | A write starts behind 1,000 MiB of unanswered reads |
| Beside blocked reads, 2 MiB of writes bypass the window to the primary | The write is sent after about 1 s instead of up to 30 s |
| The oldest and the newest waiter of an account take turns | A read behind 200 stopped readers waits for one or two evictions. Serving the smallest first would not help a read of their size |
| One request may exceed the pool once it has been overtaken by a pool's worth | A request of 32 MiB completes beside a thousand saturating volumes. A barrier would instead let an unavailable volume's waiter stop everybody |
| The kept segments of stopped clients have a budget. Beyond it, a segment's remainder is replaced by its checksum | They no longer exceed the limit. The cost is a closed connection if over 48 clients have stopped and that remainder is overwritten |

## Measurements
Development builds on a busy machine with 32 cores, so only large ratios count.

| | Before | Now |
|---|--:|--:|
| A read of 4 MiB behind 200 stopped readers with 32 MiB each; with 4 MiB each | 55 s; 5.2 s | 0.21 s; 0.05 s |
| The gateway's peak memory in those runs | 328 MiB | 170 MiB |
| One volume, 4 KiB at depth 128: the gateway's CPU time per read; per write | 12.2–13.2 µs; 14.4–17.8 µs | 11.8–13.9 µs; 14.6–17.3 µs |

The last row is of six simultaneous pairs, whose rates differed by up to 9% in either direction, also with requests of 1 MiB.

## Wrong guess
Reads were first limited to 30 of the stream's 32 MiB, to leave room for writes. That shrinks every volume's largest window for a rare case, so writes exceed the stream's bytes instead.

## The way back to 0.3.1
A model tester reloaded a gateway with a `memory_limit` of 256 MiB into release 0.3.1, which reads the same saved state by its own rules.

| State | Result | Correction |
|---|---|---|
| 80 stopped readers whose data was overwritten | 51 received a torn segment, because 0.3.1 ignores the checksum | The saved offset is beyond the export's end, so 0.3.1 closes the connection. The gateway does not know the cluster version, so it cannot keep whole segments until the finalization instead |
| 300 reads of 4 MiB on one connection | 0.3.1 started all of them, and reached 1,201 MiB | Waiting reads are saved as unparsed input |

## Open
- A stopped reader still takes one turn of 0.5 s, so a client in the middle of such a backlog waits for it, and a running one is slow until it has drained.
- Reads of intact blocks still wait behind 32 MiB of blocked reads of their volume. Nothing tells the two apart before they are sent.
