# Restarting a gateway under its guests

## Problem
A rolling restart of every node may stall no guest for 500 ms. Servers hand over their primaries, but a gateway that exits closes
its NBD connections. A client without reconnection then fails, and one with it waits for its retry delay.

## Options
Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who gets the sockets? | The same PID executes the program again on SIGUSR2 | A second process over `SCM_RIGHTS` changes the PID under the service manager, and two processes with one identity supersede each other's connections. systemd's descriptor store works only there, and SIGTERM cannot tell a restart from a stop |
| What if the new program does not start? | A child process first loads the configuration and decodes the current state | Nothing can be undone after `exec` |
| Attachments | The successor keeps the generation and opens the next stream | Attaching again needs the controllers, and would let a fenced guest write once the other gateway has detached |
| Requests in flight | Drained first. Partial requests and unsent replies are carried as bytes | Replaying them could reorder a half-finished large write after a later overlapping one |
| A queue that drains slowly | All pause for 150 ms at most. A connection that missed that runs one request at a time until the next attempt | Waiting for it stalls every other guest: 64 requests at a limit of 100 per second take 640 ms |

Connections over TLS are closed, because rustls cannot resume a session's record state in another process.

## Result
The longest stall in a rolling restart of four servers, three controllers and the gateway was 21 to 40 ms
([operations](verification-runs.md#stalls-during-operations)). The tests also restart it ten times while no controller runs.
