# Trims filled the WAL of an exhausted disk, and all reads hung after a restart

**Found by** a model tester, on real processes. Another program had taken all free space of three servers, and a guest trimmed about 7,500 blocks that a snapshot kept.
After the servers had restarted, all their volumes were unavailable until one was purged.

**Cause.** No checkpoint could release the WAL, and the primary admitted every aligned trim. The seals and records of the next election found no room.

**Fix.** A store reports when a write waits for space and seven eighths of its WAL are used. The primary then handles a trim like a write: it continues without
a single full backup, and otherwise holds the trim until there is space. A limit in the store alone would not do, because a replica's entries keep their
order, so a waiting trim would also block its seal.

**Cost.** On such disks, trims stop an eighth of the WAL earlier. That reserve is finite: at least 512 batches in a WAL of 16 MiB. The acknowledgment has a new field, in node protocol 4.

**Test.** The scenario `read_after_trims_and_restarts_on_exhausted_disks`.
