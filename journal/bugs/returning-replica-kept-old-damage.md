# A returning replica was declared in sync with a damaged block

**Found by** a model tester, on release 0.3.0.

**How it showed.** A backup was killed, one bit of an old block flipped, and it returned after missing 4 MiB or 4 KiB. It was declared in sync, and `volume verify` failed.
When it became the last replica, the forced recovery zeroed that block, which the primary had still had at the promotion.

**Cause.** Two shortcuts. A catch-up on the replica's current disk read only the missed blocks, and a backup that had missed less than 1 MiB rejoined without any read, even
after a restart. The regression test and the simulator's check had been changed to accept both.

**Fix.**
- A catch-up reads all blocks. The shortcut needs `catch_up_skips_old_blocks`.
- A registration ends the right to rejoin. That changes the effect of a Raft command, so it needs cluster version 7. Below it, the leader grants no such right.
- The primary needs an acknowledgment from after the eviction. The last one of an ended process had sufficed if the log had not grown.

**Rejected.** Letting the replica refuse the rejoin: a proposal that is already under way would still promote it.

**Cost.** A server that was absent for longer than the failure timeout reads all its data before its volumes are healthy: 2.4 hours for 10 TiB at 1.2 GB/s. A volume with
only one other replica waits for that read.

**Tests.** `repair_unchanged_blocks_before_promotion` with its original trigger, `read_all_blocks_after_restart`, `read_all_blocks_after_restart_before_finalization` and
`rejoin_with_no_acknowledgment_of_ended_process`. The simulator and the history check refuse a rejoin after a restart.
