# Backup streams

## Problem

A damaged or mismatched stream must change nothing, and the cost must follow the change. These options were compared by
reasoning; only the chosen ones were built. `docs/performance.md` has their figures.

## Transport

| Option | Verdict |
|---|---|
| A new protocol between the command and the servers | A second read path, with its own authorization and failover |
| NBD: the dirty bitmap, reads, writes and trims (chosen) | Inherits grants, failover and checksums, and every export tests the bitmap that other tools use |

The bitmap does not tell a trim from a write. Asking for the allocation of a whole window would cost as much as its
data, so only changed ranges of 1 MiB or more are queried. Shorter ones are read, and their zero blocks become trims.

## Changing nothing

| Option | Verdict |
|---|---|
| Apply while reading, and roll back on an error | One pass, but a crash of the command leaves half of a damaged stream, and a size cannot be rolled back |
| Apply to a clone, then swap | The clone has none of the volume's snapshots |
| Check everything, then apply (chosen) | Reads the input twice, and needs space for a pipe. A rollback still covers failures of the cluster |

## Recognizing the base

Names are reused, and snapshot IDs and LSNs differ between clusters. A hash of the content would cost as much as the
volume. Each snapshot therefore gets a random `content_id`, which its copies keep. The volume must also still equal the
base; a temporary snapshot and its bitmap show that, instead of a silent rollback that would discard writes.

## A wrong guess

Exporting one changed block of a 16 TiB volume took 32 s on a busy machine, which suggested that 16,384 bitmap queries
were too many. The import's check made the same queries in 0.8 s. The export started eight threads for each empty window.
