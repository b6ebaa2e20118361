# Converting a server's directory

## Problem

The structs in memory were also the stored format, in postcard, which has no field tags. Decoders learned the version from a thread-local variable that held the
*controller's* format number. A new field was so expensive that fixes hid state in old ones: an epoch of `u64::MAX`, bit 63 of an LSN and of a snapshot ID, a second list
behind the watermarks, and a watermark that ends at region 0. The manifest had four optional suffixes whose decoder ignored errors.

## Options

| Option | Result |
|---|---|
| Rewrite the WAL and the index logs before the store opens | Not built. It needs a second WAL's space, so a full disk could not start, and it needs its own crash protocol and its own handling of damaged frames |
| Replay, and finish all checkpoints before serving | Not built. It adds the writeback of up to one WAL to the outage of the joint restart, and also waits for space |
| Decode each frame by its version, and let the ordinary checkpoints replace the old ones | Chosen |

The only commit point is the manifest write that every start makes. Damage in an old frame takes the same path as in a new one. The readers get their decoder as a
function, so `migration` depends on the current types, and no current type knows an old one.

Metadata is tagged CBOR, also inside WAL entries. Records, index items and table pages stay in postcard, because they are written per block.

## Details that were not obvious

- A valid WAL batch of an unsupported version looked like the torn end of the log, and an index frame like damage. Both now refuse the start.
- Table pages and groups of the unreleased versions stay readable. They have the layout of version 5, and a start does not read them, so a refusal would come too late and look like damage on every replica.
- An index rewrite that waits for space blocks all checkpoints of its replica, so the conversion waits for space before it requests one.
- A gap cannot just be removed from an old epoch history, because the epoch before it would seem to continue. Only the epochs after the last gap are kept.
- Old digest records become `Omitted`. They change no state, and the comparison can then change its types freely.

## Tests

The fixtures' server directories are loaded into the memory disk. Before each write, flush, creation, punch and removal of the conversion, three copies are taken: a killed process, a
power loss that drops everything unflushed, and one that tears sectors. Each must open with the same metadata and the same version of every block. The first run had 1,703 such
operations in three archives, and found no defect. The largest archive took 138 s on a loaded machine, so its servers now run in parallel.
Without the flush of the index log, both tests of version 5 fail; the others were not tried.

A cluster that 5c46859 and then ca7fcc2 had written, killed both times, read back equal to its reference images after the conversion and another kill. It is now
the fixture `upgraded-cluster-ca7fcc2`. Fuzzing the old frames found [one panic](bugs/unconfirmed.md), in the allocator.
