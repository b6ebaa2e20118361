# A damaged table page leaked the space of its blocks

**Found by** a model, from the design of the block table.

**Cause.** The page was the only record of its versions' addresses, and the allocator does not list used slots. The repair wrote new copies, and the old ones stayed allocated until the replica was deleted.

**Fix.** A sweep starts from all used units, removes those that any region refers to, and frees the rest. Earlier fixers feared that a scan beside running merges would miss a reference. But a unit belongs to one region
from its allocation to its release, and both remove it from the candidates, so each remaining one was in its region whenever the scan came by. The sweep is cancelled by any lost or unreadable page, an unusable
frame of free slots, a replaced frame that may yet be recovered, and a quarantine. It frees through the usual checkpoint, so older views and a crash are safe.

**Rejected.** A flag in the manifest would carry a due sweep across a restart, but 0.3.0 refuses a manifest with an unknown field. So each replica is swept at its first scrub after a start, which also frees earlier leaks.
Stopping the merges during the scan would be simpler, but writes would soon wait for them.

**Checked.** With a temporary change that swept every replica continuously, the store's tests found no wrong content with 100 seeds, and a leak only where they damage or forge metadata. Three tests that depend on
which groups are in memory failed with that change, and one fuzz test was stopped after eight minutes.

**Cost.** One read of a replica's table per start and per repaired page, for at most a twentieth of the time, and one more for each 256 GiB of slots. If the scrub is disabled, a restart before the sweep keeps the leak.
The reported usage still counts the lost versions that were in chunks, up to the size of their region per layer.

**Tests.** `tests/store/leaked_space.rs` of `tervol-storage`.
