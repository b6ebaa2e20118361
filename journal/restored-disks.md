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

## A disk that was absent

**Problem.** Three servers started once with a mistyped `data_directory`. The controller recorded three new disks, so the
intact ones then counted as replacements too, and no member could vote again.

| Option | Assessment (only the last was built) |
|---|---|
| Refuse an empty disk while a volume needs the old one | No new state, but one volume without a quorum keeps the server from all others, and a real replacement needs an operator |
| Accept any disk that descends from the boot before the vote was lost | Unsafe. An older copy of that boot passes once its own WAL has grown beyond the record |
| Remember the last registration of each replaced disk, and per replica which disk held it | One comparison per disk. A member without a vote counts in no quorum, so its return equals that of an offline server |

The rule depends on a flag in the log entry, so that entries of the previous release keep their effect when they are replayed.

## Two servers from one directory

**Problem.** The check for a second process looked only at other disk IDs. A copy registered as a rolled-back disk, the original
then did the same, and so on without end.

Making every doubtful registration wait for ten timeouts of silence was rejected, because it delays every restart on a new or
restored disk. Now a copy at another address is refused unless it is the direct successor of the recorded boot. A copy with the
same address and host cannot be told from a restart, so it displaces the original once. The original's second registration
proves that two processes exist, and from then on it keeps the name until it has been silent for ten timeouts. Its replicas need
one catch-up with a full proof.
