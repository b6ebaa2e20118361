# A slow name lookup made every dial fail

A model tester silenced the first of two name servers on release 0.1.0, so each lookup took 5 s. No failover or restart completed afterwards.

**Cause.** The lookup ran inside the connect timeout of 1 s or 2 s, and was dropped with the attempt.

**Fix.** A lookup now finishes on its own thread, one per address. A dial uses the last known result if the new lookup fails or takes over 100 ms. Nodes,
Raft and the command line share this.

**Cost.** One thread per pending lookup, and a dial can use an outdated address.

**Test.** `use_result_of_abandoned_lookup_while_the_next_one_hangs` in `tervol-transport`.
