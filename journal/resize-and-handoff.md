# Resize, and the handoff between gateways

## Resize

A gateway and a primary get a config at different times, and a request past the primary's size becomes `EINVAL`. The options
were compared by reasoning, not built:

| Option | Why not |
|---|---|
| Change the config, and let the primary delay requests beyond its size | A primary that is cut off from the controllers then stalls a guest that it could have served |
| The gateway presents the size when it opens a stream | A gateway could grow a volume by itself |
| **Two commits:** a pending size, which the primary logs; then the size, once that record is saved | Chosen. It costs a second commit |

The record also gives `replica export` the right size without a cluster. An open NBD connection cannot change its size, and
QEMU's NBD driver does not grow a node. Reopening the raw node onto a new connection works, but only if that node has a name:
with a generated one, QEMU 7.2 answers "Cannot change the option 'node-name'".

## Handoff

The destination QEMU opens the disk when it starts, and reads from it long before the source stops. The migration test
asserts that it does.

| Option | Why not |
|---|---|
| Attach at the destination's first request | Its reads at startup would fence the running source |
| Move the attachment to whichever gateway has a request | Each such read stalls the source for two commits, and two running guests would take turns writing |
| Take over when the source disconnects | A restart of the source's gateway during the transfer would fence the running guest |
| **A read-only standby stream; the first write takes over** | Chosen. A failed migration has changed nothing, and the takeover is the existing fence |

The standby has its own generation, so that a restarted gateway never takes an earlier boot's replies for its own. The takeover
allocates another, because the source may have attached again since.

Two defects, each found by one kind of test only:

- The transport refused the takeover request from a gateway. The simulator has no transport; the first test on real processes hung.
- The config held the takeover in the standby's field. A later handoff erased it, and a gateway that had not heard yet was fenced
  (2 of 65,000 seeds). It now has its own field.
