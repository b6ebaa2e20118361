# Small writes and trims put all servers into an endless loop

**Found by** a model tester, with 300 replicas per server, or 30 at a `memory_limit` of 256 MiB.

**Symptom.** After 80,000 writes and 9,200 trims on one volume, all three servers of release 0.1.0 spun at 100% CPU, and again after a restart.

**Cause.** The task that punches holes loaded a section of free slots that did not fit in the replica's share of memory, evicted it, and loaded it again. A
section without a frame needs no read, so the loop never yielded.

**Fix.** A section is loaded for allocations only if a full one fits or no slot is available, and the loop ends when an iteration neither punches nor reaches a
later section. With that, both of the tester's settings keep all servers online.

**Cost.** A replica with a small share keeps fewer free slots in memory.

**Test.** `request_no_section_that_would_be_evicted_at_once` in `tervol-storage`.
