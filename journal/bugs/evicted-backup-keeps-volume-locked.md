# After a gradual shutdown, a volume with an evicted backup needed its last primary

**Found by** a model tester, on real processes.

**Symptom.** The servers stop one at a time before the controllers. At the next start, both backups are there, but the volume stays locked.

**Cause.** The evicted backup had the right to rejoin. It may have used that in a history that a copy of the controllers lacks, and only the primary need know that.

**Fix.** Only a process that has kept running can rejoin. The leader therefore gives no such right to a server whose connection was reset while it was answering, as at an exit or a crash of its process.
A state without that right has no such history, so the lock's rule is unchanged, and a wrong guess about the process costs only a catch-up.

**Rejected, without being built.** Unlocking if the evicted replica's log is not ahead of the other backup's: a learner reports no position in an election, so that needs a new message and a new safety rule.
Treating every disconnect as an exit: a partition ends the connection after 2 s, before an idle volume evicts, and that backup should rejoin.

**Cost.** A backup whose connection to the leader is reset just as it becomes silent to its primary reads all its blocks before it is in sync.

**Limit.** The lock still requires the primary if the backup was already silent when it stopped, if the leader changed between its exit and its eviction, or if a rebuild had started.

`keep_session_of_move_when_another_member_rejoins` had modelled a pause by a reset. It now pauses the server, with the same assertions.

**Tests.** `unlock_volume_after_clean_stop_of_one_server_at_a_time` and `keep_volume_locked_after_eviction_of_backup_whose_connection_timed_out`.
