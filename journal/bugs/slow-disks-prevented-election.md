# Controllers with slow disks elected no leader

**Found by** a model fixer, once, after a transfer of the leadership: there was no leader for 40 s. It was a known issue without a cause.

**How it showed.** With 800 ms added to each flush of two controllers, and the leader paused, the first change succeeded after 34 s. The transfer had only started the election.

**Cause.** An election flushes a vote at the candidate and at a voter, and again at both once it is won. Raft's timeouts are fixed at 0.4 to 0.7 s, so a member started the next term before that had ended.
A pre-vote does not prevent it, because only an established leader has a lease.

**Fix.** A member sends no pre-vote for 3 to 6 times the shorter of its last two flushes of a vote. From the third vote without a commit, it also waits for a doubling number of timeouts, whatever its own disk.
The same experiment then took 10 s and 12 s.

**Failed attempt.** The first version used the last flush alone, and waited up to 11 s. While builds stalled the machine's disk, a test's new controllers then had no leader for 10 s. The backoff was not
proved to be the cause, but it could outlast such a stall.

**Cost.** After repeated elections without a commit, a member waits up to 5.6 s before its next campaign.

**Remains.** A model tester killed the leader and slowed one other controller. The first change took 3 s with flushes of 0.5 s, 13 s with 1.5 s, and 50 s with 2.5 s. With 3 s, there was no leader within 60 s:
the backoff is bounded, and a request for a vote times out after 3 s. Higher bounds were not tried, because of the failed attempt above.
`start_no_campaign_during_an_election_with_flushes_of_three_seconds` is the expected failure.

**Tests.** `start_no_campaign_during_an_election_on_slow_disks`, `delay_member_with_fast_disk_only_after_repeated_votes_and_within_a_bound`.
