//! Delays this member's next campaign while elections take longer than Raft's fixed timeouts.
//!
//! An election flushes a vote at the candidate, at a voter, and at both again once it is won. With slow disks, each timeout
//! would start a later term before that has ended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// An election that succeeds saves this many votes at each member.
const VOTES_PER_ELECTION: u32 = 2;
/// The flushes of an election that can follow one of this member's.
const REMAINING_FLUSH_COUNT: u32 = 3;
const MAX_DOUBLING_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct ElectionBackoff {
    /// Since the last commit.
    vote_count: u32,
    last_vote: Option<SavedVote>,
    last_flush_duration: Duration,
    /// The members that have answered this member's last pre-vote.
    answering_ids: BTreeSet<u64>,
    /// Each request for the vote of one of those holds a clone.
    vote_requests: Arc<()>,
}

struct SavedVote {
    saved_at: Instant,
    /// The shorter of the last two, so that a single stall of the disk delays no campaign.
    flush_duration: Duration,
    /// From 1 to 2, so that two members do not campaign together.
    random_factor: f64,
}

impl ElectionBackoff {
    pub fn record_vote(&mut self, saved_at: Instant, flush_duration: Duration) {
        self.vote_count = self.vote_count.saturating_add(1);
        let flush_duration = std::mem::replace(&mut self.last_flush_duration, flush_duration).min(flush_duration);
        self.last_vote = Some(SavedVote { saved_at, flush_duration, random_factor: rand::random_range(1.0..2.0) });
    }

    /// Takes the duration of any later flush, so that the delay ends once the disk has recovered.
    pub fn record_flush(&mut self, flush_duration: Duration) {
        if let Some(vote) = &mut self.last_vote {
            vote.flush_duration = vote.flush_duration.min(flush_duration);
        }
    }

    pub fn set_answering(&mut self, member_id: u64, is_answering: bool) {
        _ = if is_answering { self.answering_ids.insert(member_id) } else { self.answering_ids.remove(&member_id) };
    }

    /// No campaign starts until the result is dropped. Returns `None` for a silent member, which must delay none.
    pub fn start_vote_request(&self, member_id: u64) -> Option<Arc<()>> {
        self.answering_ids.contains(&member_id).then(|| self.vote_requests.clone())
    }

    /// A commit shows that an election has succeeded.
    pub fn record_commit(&mut self) {
        (self.vote_count, self.last_vote) = (0, None);
    }

    /// Repeated votes also delay a member whose own disk is fast.
    pub fn may_campaign(&self, now: Instant, election_timeout: Duration) -> bool {
        Arc::strong_count(&self.vote_requests) == 1
            && self.last_vote.as_ref().is_none_or(|vote| {
                let doubling_count = self.vote_count.checked_sub(VOTES_PER_ELECTION + 1);
                let backoff = doubling_count.map(|count| election_timeout * (1 << count.min(MAX_DOUBLING_COUNT)));
                let delay = backoff.unwrap_or_default().max(vote.flush_duration * REMAINING_FLUSH_COUNT);
                now >= vote.saved_at + delay.mul_f64(vote.random_factor)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(700);

    #[test]
    fn start_no_campaign_during_an_election_on_slow_disks() {
        let (mut backoff, now, flush_duration) = (ElectionBackoff::default(), Instant::now(), TIMEOUT);
        backoff.record_vote(now, flush_duration * 10);
        assert!(backoff.may_campaign(now, TIMEOUT), "a single stall delays no campaign");
        backoff.record_vote(now, flush_duration);
        assert_eq!([2, 6].map(|count| backoff.may_campaign(now + flush_duration * count, TIMEOUT)), [false, true]);
        backoff.record_commit();
        assert!(backoff.may_campaign(now, TIMEOUT));
    }

    #[test]
    fn start_no_campaign_during_an_election_with_flushes_of_three_seconds() {
        let (mut backoff, now, flush_duration) = (ElectionBackoff::default(), Instant::now(), Duration::from_secs(3));
        (0..2).for_each(|_| backoff.record_vote(now, flush_duration));
        let may_campaign = backoff.may_campaign(now + flush_duration * 2, TIMEOUT);
        assert!(!may_campaign, "the campaign supersedes the running election");
        backoff.record_flush(Duration::ZERO);
        assert!(backoff.may_campaign(now, TIMEOUT), "the delay outlasts the slow flushes");
    }

    #[test]
    fn start_no_campaign_while_an_answering_member_saves_its_vote() {
        let (mut backoff, now) = (ElectionBackoff::default(), Instant::now());
        for is_answering in [true, false] {
            backoff.set_answering(1, is_answering);
            let request = backoff.start_vote_request(1);
            assert_eq!(backoff.may_campaign(now, TIMEOUT), !is_answering);
            drop(request);
            assert!(backoff.may_campaign(now, TIMEOUT));
        }
    }

    #[test]
    fn delay_member_with_fast_disk_only_after_repeated_votes_and_within_a_bound() {
        let (mut backoff, now) = (ElectionBackoff::default(), Instant::now());
        for vote_count in 1..100 {
            backoff.record_vote(now, Duration::ZERO);
            assert_eq!(backoff.may_campaign(now + TIMEOUT / 2, TIMEOUT), vote_count <= VOTES_PER_ELECTION);
            assert!(backoff.may_campaign(now + TIMEOUT * 8, TIMEOUT));
        }
        assert!(!backoff.may_campaign(now + TIMEOUT * 3, TIMEOUT));
    }
}
