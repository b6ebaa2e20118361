# After 3 s, an election trusted a restarted replica that had lost saved writes

**Found by** a model tester, on real processes. In seven variants a `healthy` volume returned an overwritten value. One holder of the write had a flipped bit in
its last WAL batch or was restored from a copy, and the other was 7 to 11 s late.

**Causes.**

1. A quorum that depended on a restarted member waited three failure timeouts for the other members, and then went on.
2. The batch that witnesses the end of the WAL was written only after 100 ms without guest I/O, so reads postponed it indefinitely. SIGTERM wrote none.
3. The primary compared the gateway's last saved position only with the start of its own epoch. Each failed election moved that start by one LSN.
4. After 64 boots without a registration, a disk of an abandoned timeline counted as current.

**Fix.**

1. Such an election waits for every voter, without a timeout. Only `server remove` ends the wait for an offline one.
2. The witness follows 100 ms after the last batch, and SIGTERM and SIGINT write it before the exit.
3. The primary looks the position up in its log, which keeps the first position of 64 released epochs in memory.
4. A member loses its vote if its seal report is behind the proof of its last promotion. A timeline is abandoned through a detected rollback, which a
   promotion follows.

**Cost.** Availability. After a power loss of all servers, two of three members no longer resume I/O unaided: the volume waits until the third server
starts or is removed. A single crash, pause or partition leaves a quorum of members that did not restart, and heals as before.

**Rejected, without being built.** Waiting only after a start that dropped a partial batch would miss a restored copy and a zeroed batch. If the gateway
and the controllers stopped with the servers, a disk restored to just before a write equals one that never received it. No rule can then both elect without the
other holder and never serve old data.

**Later finds.** A second model tester showed that [a start on an empty directory ended the wait](election-ignored-an-absent-disk.md), and that
[the status did not explain it](election-wait-not-explained.md).

**Tests.** The simulator's `old_disks::lost_tails`, the controller's `wait_for_last_voter_when_quorum_has_unconfirmed_report` and
`remove_vote_of_member_that_is_behind_its_proof`, the store's `wal_witness`, and `detect_a_missing_position_after_later_epochs_and_their_release`.
Three fault tests in `power_loss.rs` and the scenario `elect_holder_whose_absent_disk_returns` relied on the timeout. They now remove the absent server, and keep
all their checks.
