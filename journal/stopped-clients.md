# The memory of stopped clients

## Problem
An unsent reply kept its reservation without a timeout. Four fixes in turn gave readers [a budget](bugs/stopped-readers-block-guest.md),
[a reserve](bugs/stopped-readers-block-same-export.md), and [a share and split reads](bugs/stopped-readers-fill-gateway-memory.md). Three expected failures remained,
because any bounded reserve can be filled.

## Options
Only the last one was built.

| Option | Verdict |
|---|---|
| Close the stopped connection | It breaks a paused client without reconnection |
| Write the replies to a temporary file | It puts guest data on the gateway's disk, which can be full, slow or itself memory |
| Drop whole replies and repeat their requests | The reply that is partly sent can hold 32 MiB |
| **Keep the byte stream, evict its read data, and read that again** | One rule for simple and structured replies, for snapshots and live volumes |

## Choice
If a client receives no byte for 0.5 s while a request finds no memory, all its reservations end. Each segment of read data but the next one is replaced by its range.

- **The result is still valid.** The client has not received the reply, so the read may take effect later.
- **No atomic write is torn.** A segment is one part of the read, at most 1 MiB, and is kept or read again as a whole. The earlier split reads of 16 KiB tore them.
- **An error cannot be reported,** because the reply's header precedes the data. The connection is closed and counts as lost. This objection had ruled the option out before.
  But it takes a stopped client, exhausted memory or a reload, and a failing read together.

The reserve, the readers' share, split reads and the accounting of inherited replies are deleted.

## Cost
A stopped connection keeps its next segment and its encoded headers and extents without a reservation. A resumed one reads one segment at a time, and those reads count toward its limits again.
Stopped clients that wait for memory get it in turn, so each delays the requests behind it by up to 1 s, once.

A model tester measured both: 580 MiB resident with 500 stopped connections and a limit of 256 MiB, and a read of 60 s behind 200 of them. Three ways to bound the memory were rejected.
Reading the rest of a partly sent segment again could show half of an atomic write. Keeping its reservation lets enough stopped clients block all others. Closing the oldest one takes a paused guest's disk.

The first objection does not apply to a snapshot, so [its readers keep only 16 KiB](bugs/stopped-snapshot-readers-exceeded-memory-limit.md). [A budget and a checksum](memory-shares.md) have since bounded those of volumes too.
