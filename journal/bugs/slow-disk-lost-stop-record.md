# A disk stall at SIGTERM lost the stop record

**Found by** a model tester, on release 0.3.0.

**How it showed.** One disk stalled for 1.5 s while all nodes stopped. Every server exited with 0, and after the next start the volume waited for an absent primary.

**Cause.** A server waited 1 s for its stop record, and then only logged a warning.

**Fix.** It waits 30 s, and then exits with an error.

**Cost.** A server with a hung disk takes 30 s to stop.

**Test.** `prove_clean_stop_despite_disk_stall`.
