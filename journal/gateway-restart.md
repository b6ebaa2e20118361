# Restarting a gateway under its guests

## Problem
A rolling restart of every node may stall no guest for 500 ms. Servers hand over their primaries, but a gateway that exits closes
its NBD connections. A client without reconnection then fails, and one with it waits for its retry delay.

## Options
Only the chosen ones and the drain were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who gets the sockets? | The same PID executes the program again on SIGUSR2 | A second process over `SCM_RIGHTS` changes the PID under the service manager, and two processes with one identity supersede each other's connections. systemd's descriptor store works only there, and SIGTERM cannot tell a restart from a stop |
| What if the new program does not start? | A child process first loads the configuration and decodes the current state | Nothing can be undone after `exec` |
| Attachments | The successor keeps the generation and opens the next stream | Attaching again needs the controllers, and would let a fenced guest write once the other gateway has detached |
| Requests in flight | The unfinished *parts* of mutations are carried in their dependency order, and resent as after a reset of the stream. Other requests are executed again | Replaying whole requests could reorder a half-finished large write after a later overlapping one. Draining them was the first design: see below |
| Unsent replies | Carried as bytes, with their read data [evicted](stopped-clients.md) | Copying all data made the successor hold it twice, without a reservation |

Connections over TLS are closed, because rustls cannot resume a session's record state in another process.

## Why the drain was removed
All connections paused for up to 150 ms, and had to finish their requests within one such pause. That assumed that requests finish. One unavailable volume prevented
the reload, and so a fleet's upgrade. [Throttled guests](bugs/throttled-guests-prevented-reload.md) did too, so the limits were suspended in some pauses, which broke them.
Carrying the parts removed the retry loop, the slow mode of a connection and that suspension. A reload now pauses once, and waits only for handshakes, while guests run.

The cost is a copy of the unanswered writes' data during the pause. The successor's rate limiter starts without debt, which admits one more burst of 50 ms and one part.
`keep_submission_order_across_reloads` checks the order over a lossy network with failovers.

## Result
With the drain, the longest stall in a rolling restart of four servers, three controllers and the gateway was 21 to 40 ms
([operations](verification-runs.md#stalls-during-operations)). The tests also restart it ten times while no controller runs.

## The pause on a busy machine
A trace of a reload showed no hot spot in CPU time. But half of its duration went to starting eight shard threads one after another, each with two waits for a core.
They now start in parallel. These are the longest writes of nine reloads each, from debug builds that alternated on a machine with a load of about 80 on 32 cores. So they are noisy.

| Shard threads start | Longest write in ms | Median |
|---|---|---|
| In sequence | 36, 42, 51, 58, 58, 59, 66, 66, 68 | 58 |
| In parallel | 18, 26, 31, 35, 38, 39, 39, 40, 41 | 38 |

The two builds also differed in unrelated commits. A wrong guess was the TLS library's seeding from CPU jitter, which is already disabled.
Not tried: a binary without relocations, parsing the arguments without the whole command tree, and connecting to the controllers only after the guests resume.
Under `strace`, the first two and the `exec` itself each took 6 to 10 ms.

Those runs had a high priority. At the normal one, beside tests and builds, `tervol-harness upgrade` with the new debug build showed 79, 111 and 216 ms.
The target of 50 ms is not yet checked with a release build on an idle machine.
