# Recognizing a restored data directory

**Problem.** The controller compared a registering disk with two recorded numbers: the boot generation and the WAL
position. A detected rollback replaces the record with the older numbers. A second restore, from a copy made before the
first, then has higher numbers than the record and passed as current, although it lacks everything written since the
rebuild. With the other holder of a saved write paused, the scenario
`wait_for_holder_after_restoring_abandoned_timeline` elected a primary without that write.

The wrong guess was that a disk's history is a line, so that "newer" implies "contains". Restores make it a tree.

| Option | Assessment (only the last was built) |
|---|---|
| Keep the maximum numbers ever recorded | The rebuilt disk would count as rolled back at each restart until it passes them, and the abandoned copy could still hold the maximum |
| Give a rolled-back disk a new disk ID | Needs a durable exchange between controller and server before the replicas run |
| The manifest lists the IDs of its last 64 boots, and the registration carries them | No extra write or message: each start already rewrites the manifest |

A disk is current only if the entry for the recorded generation is the recorded boot ID. If that generation is older
than the list, the numbers alone decide. Refusing such a disk would let a crash loop during a controller outage take the
votes of all members at once; `keep_vote_after_unregistered_boots` covers that with 70 boots.
