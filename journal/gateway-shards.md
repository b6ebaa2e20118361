# Gateway shards

One thread served all volumes of a hypervisor, and the profiles named it as the limit.

## Which shard has a volume

| Option | Result |
|---|---|
| A hash of the name or of the volume ID | Needs no address on the wire. Not built: 16 volumes fall unevenly on 4 shards, and all clones of an image have one server shard key |
| One shard per connection or queue | Not built: overlapping writes, the stream's numbering and the one-writer rule would span threads |
| The shard with the fewest volumes, at each attachment | Chosen |
| Moving a volume when its shard is saturated | Not built. Two busy volumes can share a shard while another is idle. The default of up to 8 shards leaves about two volumes per shard on a hypervisor with 17 |

There is no table from names to shards: `select_shard` asks the cores. A table would have had to follow attachments that outlive
their clients, and a mistake in it would admit two writers.

Unlike a server's shards, these split no group commit, and an idle one sleeps. So the count does not follow the load.

## Addresses

A second connection from one node replaced the first, so the hello carries the shard's index, and a server replies to the shard that sent the
request. The first draft added the index to `NodeId::Gateway`. That touched every use in the controller, which has no need of it. `NodeId::GatewayShard`
is now what a server sees, and the controller sees one gateway with one connection. Eight connections from each of 2,400 gateways to
each controller were the alternative.

The relay gives every command to every shard. That needs request IDs that are unique in the process. They must also increase across shards,
because the controller ignores an attach with a lower ID than the volume's last one. So the counter is shared.

A former primary's redirect is unasked, so it goes to all 16 possible shards, and the transport drops those without a connection.

## What the second thread broke

Found by reading, before any test ran:

- A client that exits and its successor used to be ordered by the one event loop. Now the handshake runs on the main thread, and could
  make the successor read-only because the shard had not yet seen the end of the first connection. An attach first waits for one turn of the shard's loop.
- A shutdown forgot its clients and then dropped their connections. A connection on another thread could submit a request in between, and answer `EIO`.
- A reload relied on "nothing awaits from here on". It now holds every shard's lock until the `exec`.

Links have no common budget in the gateway. Each connection has the same delay-based window as before, when a gateway already had one per primary.

## The gateway alone

`scripts/bench-gateway 1 4 8` on an idle 32-core AMD EPYC virtual machine: random 4 KiB requests from fio to 16 volumes, whose queue depths follow Zipf's law.
Thousands of requests per second, in three runs that alternate with the first release.

| Shards | Writes | Reads | Median over that of one shard |
|---|---|---|---|
| First release | 127, 115, 123 | 116, 96, 104 | |
| 1 | 109, 103, 116 | 156, 121, 147 | |
| 4 | 410, 343, 333 | 528, 476, 494 | 3.2 and 3.4 |
| 8 | 655, 626, 567 | 823, 754, 725 | 5.8 and 5.1 |

The first release's example has one null server and the present one has seven, so the first two rows do not isolate the gateway's change.
The load is closed-loop, so a light volume speeds up on an idle shard. At fixed skewed rates, the shard with the busiest volume would saturate earlier.
