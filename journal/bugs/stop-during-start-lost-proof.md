# A SIGTERM during a start destroyed the proof of a clean stop

**Found by** a model tester, on a build of 0.3.1.

**How it showed.** All three servers stopped cleanly. One started, got SIGTERM before its store was open, and exited with 0. Two servers then could not
elect without the third, although the manual promises that after clean stops.

**Cause.** A start commits its boot ID first, which invalidates the previous boot's stop record. The signal then ended the process without a new one.
The same function also exited with 0 if a shard had failed during the stop, because it took a dropped channel for an answer.

**Fix.** Once the first write is allowed, a stop waits until the stored shards are open and have logged it. Before that, it exits at once, with the old
record intact. A shard now answers the stop, and its failure is the process's error.

**Cost.** A stop during a start takes up to 30 s, and then exits with an error.

**Test.** `resume_after_clean_stop_during_start` covers the shard. The wait of the process was checked only with the tester's script.
