//! Keeps a controller that restarts on an older copy of its directory from breaking Raft's promises.
//!
//! Such a member has forgotten votes and acknowledged entries, and cannot tell. So every restarted member first asks
//! its peers: it adopts the highest vote, and supports no candidate, itself included, whose log is behind a peer's.
//! Whatever it helped to commit is also in a peer's log, so that is safe once all peers have answered.
//!
//! A cluster must also start with a member missing. Each directory therefore has a version that grows once per
//! failure timeout, and the peers record it. A member stops waiting for a silent peer after a grace period, but never if
//! another peer's record shows a rollback. If it then completes a quorum, it ends the current term: the next leader needs an
//! unlocked majority or the servers' proof, whereas the current one could have been deposed with this member's forgotten vote.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::Vote;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use serde::{Deserialize, Serialize};

use super::config::RuntimeError;
use super::database::Database;
use super::format::TypeConfig;
use super::members::Members;
use crate::AuthorityReport;

pub(super) const VERSIONS_KEY: &str = "directory_versions";

type LogPosition = Option<LogIdOf<TypeConfig>>;

/// What a member knows, as it tells its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct History {
    vote: Option<VoteOf<TypeConfig>>,
    last_log_id: LogPosition,
    /// The highest known version of each member's directory, by Raft node ID.
    versions: BTreeMap<u64, u64>,
    pub is_caught_up: bool,
    /// `None` while the member is locked.
    pub authority: Option<AuthorityReport>,
}

struct PeerAnswer {
    history: History,
    /// The end of the peer's log at its first answer. No later entry was committed with a vote of this member's earlier process.
    required_log_id: LogPosition,
    received_at: Instant,
    /// The end of this member's own log at `received_at`.
    own_log_id: LogPosition,
    /// The peer lacks an entry that this member had at the previous answer, perhaps because it cannot decode it.
    is_lagging: bool,
}

pub(super) struct Recovery {
    members: Arc<Members>,
    grace_period: Duration,
    started_at: Instant,
    /// Durable.
    pub versions: BTreeMap<u64, u64>,
    answers: BTreeMap<u64, PeerAnswer>,
    /// The vote with which this process has started Raft.
    start_vote: Option<VoteOf<TypeConfig>>,
    pub is_caught_up: bool,
}

impl Recovery {
    pub fn load(database: &Database, members: Arc<Members>, grace_period: Duration) -> Result<Self, RuntimeError> {
        Ok(Self {
            members,
            grace_period,
            started_at: Instant::now(),
            versions: database.read_json(VERSIONS_KEY).map_err(|error| database.wrap_error(error))?.unwrap_or_default(),
            answers: BTreeMap::new(),
            start_vote: None,
            is_caught_up: false,
        })
    }

    pub fn is_member_caught_up(&self, member_id: u64) -> bool {
        match self.answers.get(&member_id) {
            Some(answer) => {
                answer.history.is_caught_up && !answer.is_lagging && answer.received_at.elapsed() < self.grace_period
            }
            None => member_id == self.members.own_id && self.is_complete(),
        }
    }

    /// Returns one element for each voting peer. No peer can be restored and elected within `max_age`.
    pub fn list_authority_reports(&self, max_age: Duration) -> Vec<Option<AuthorityReport>> {
        let find_report = |answer: &PeerAnswer| {
            let report = answer.history.authority.filter(|_| answer.received_at.elapsed() < max_age)?;
            Some(AuthorityReport { is_leader: report.is_leader && self.may_unlock_member(answer), ..report })
        };
        self.list_voter_answers().into_iter().map(|answer| answer.and_then(find_report)).collect()
    }

    /// Returns whether the leader that has sent `answer` proves that this member's log lacks no entry from before its start.
    /// A deposed leader reports its authority until its own timeout, and the first report after a pause is older still.
    fn may_unlock_member(&self, answer: &PeerAnswer) -> bool {
        let vote = answer.history.vote.filter(|vote| vote.committed);
        vote.is_some() && vote >= self.start_vote && answer.own_log_id >= answer.required_log_id
    }

    /// Returns one element for each voting peer.
    pub fn list_answer_times(&self) -> Vec<Option<Instant>> {
        self.list_voter_answers().into_iter().map(|answer| Some(answer?.received_at)).collect()
    }

    fn list_voter_answers(&self) -> Vec<Option<&PeerAnswer>> {
        let peer_ids = self.members.list_voter_ids().into_iter().filter(|id| *id != self.members.own_id);
        peer_ids.map(|id| self.answers.get(&id)).collect()
    }

    pub fn build_history(
        &self,
        vote: Option<VoteOf<TypeConfig>>,
        last_log_id: LogPosition,
        authority: Option<AuthorityReport>,
    ) -> History {
        History { vote, last_log_id, versions: self.versions.clone(), is_caught_up: self.is_complete(), authority }
    }

    /// Returns the vote that must replace `own_vote` before Raft starts, if any. It is uncommitted, so that it refuses earlier
    /// leaders without making this member anyone's follower or a leader.
    pub fn choose_start_vote(&mut self, own_vote: Option<VoteOf<TypeConfig>>) -> Option<VoteOf<TypeConfig>> {
        let voter_answers = self.list_voter_answers();
        let unlocked_count = voter_answers.iter().flatten().filter(|answer| answer.history.authority.is_some()).count();
        // A locked peer may have forgotten its votes too. If all are locked, their leader needs the servers' proof anyway.
        let answer_count = if unlocked_count > 0 { unlocked_count } else { voter_answers.iter().flatten().count() };
        // Otherwise a quorum of this member and the other peers may have elected a leader that no answer shows.
        let are_votes_complete = 2 * (voter_answers.len() - answer_count + 1) <= voter_answers.len() + 1;
        let votes = self.answers.values().filter_map(|answer| answer.history.vote).map(|vote| {
            Some(match vote.committed && !are_votes_complete {
                true => Vote::new(vote.leader_id.term + 1, 0),
                false => Vote::new(vote.leader_id.term, vote.leader_id.node_id),
            })
        });
        self.start_vote = votes.fold(own_vote, |highest, vote| if vote > highest { vote } else { highest });
        self.start_vote.filter(|vote| Some(*vote) != own_vote)
    }

    pub fn record_silence(&mut self, member_id: u64) {
        if let Some(answer) = self.answers.get_mut(&member_id) {
            answer.history.is_caught_up = false;
            answer.history.authority = None;
        }
    }

    /// Whether this member has caught up, and has stored a version that shows it.
    fn is_complete(&self) -> bool {
        self.is_caught_up && !self.is_rolled_back()
    }

    pub fn is_rolled_back(&self) -> bool {
        let own_version = self.versions.get(&self.members.own_id);
        self.answers.values().any(|answer| answer.history.versions.get(&self.members.own_id) > own_version)
    }

    pub fn has_enough_answers(&self) -> bool {
        let answers = self.list_voter_answers();
        let answer_count = answers.iter().flatten().count();
        let has_majority = 2 * (answer_count + 1) > answers.len() + 1;
        answer_count == answers.len()
            || (has_majority && !self.is_rolled_back() && self.started_at.elapsed() >= self.grace_period)
    }

    /// Returns whether a candidate whose log ends at `last_log_id` has all that this member may have forgotten.
    pub fn is_log_sufficient(&self, last_log_id: LogPosition) -> bool {
        let is_rolled_back = self.is_rolled_back();
        let is_binding = |answer: &&PeerAnswer| is_rolled_back || answer.received_at.elapsed() < self.grace_period;
        self.is_caught_up
            || self.answers.values().filter(is_binding).all(|answer| last_log_id >= answer.required_log_id)
    }

    pub fn record_answer(&mut self, member_id: u64, history: History, own_log_id: LogPosition) {
        let is_lagging = self.answers.get(&member_id).is_some_and(|answer| history.last_log_id < answer.own_log_id);
        let previous = self.answers.get(&member_id).map(|answer| answer.required_log_id);
        let required_log_id = previous.map_or(history.last_log_id, |previous| previous.min(history.last_log_id));
        self.answers.insert(
            member_id,
            PeerAnswer { history, required_log_id, received_at: Instant::now(), own_log_id, is_lagging },
        );
    }

    /// The own version stays until the member has caught up, so that another restart detects the same rollback.
    pub fn compute_next_versions(&self) -> BTreeMap<u64, u64> {
        let mut versions = self.versions.clone();
        for (&member_id, &version) in self.answers.values().flat_map(|answer| &answer.history.versions) {
            if self.is_caught_up || member_id != self.members.own_id {
                let recorded = versions.entry(member_id).or_default();
                *recorded = version.max(*recorded);
            }
        }
        *versions.entry(self.members.own_id).or_default() += u64::from(self.is_caught_up);
        versions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn end_term_only_if_a_quorum_may_have_forgotten_a_later_one() {
        let directory = tempfile::TempDir::new().unwrap();
        let database = Database::open(directory.path()).unwrap();
        let names = BTreeMap::from(["own", "first", "second"].map(|name| (name.to_owned(), String::new())));
        let members = Arc::new(Members::new("own", &names));
        let report = AuthorityReport { position: Default::default(), is_leader: true };
        for (peers_unlocked, expected_term) in
            [(&[true, true][..], 4), (&[false, false], 4), (&[true, false], 5), (&[true], 5)]
        {
            let mut recovery = Recovery::load(&database, members.clone(), Duration::MAX).unwrap();
            for (member_id, is_unlocked) in members.list_peer_ids().into_iter().zip(peers_unlocked) {
                let (vote, authority) = (Some(Vote::new_committed(4, 1)), is_unlocked.then_some(report));
                let history =
                    History { vote, last_log_id: None, versions: BTreeMap::new(), is_caught_up: true, authority };
                recovery.record_answer(member_id, history, None);
            }
            assert_eq!(recovery.choose_start_vote(None).unwrap().leader_id.term, expected_term, "{peers_unlocked:?}");
            let may_unlock =
                recovery.list_authority_reports(Duration::MAX).iter().flatten().any(|report| report.is_leader);
            assert_eq!(may_unlock, peers_unlocked == [true, true], "{peers_unlocked:?}");
        }
    }

    #[tokio::test]
    async fn count_no_member_as_caught_up_whose_log_has_stopped() {
        let directory = tempfile::TempDir::new().unwrap();
        let mut recovery = Recovery::load(
            &Database::open(directory.path()).unwrap(),
            Members::new("own", &BTreeMap::new()).into(),
            Duration::MAX,
        )
        .unwrap();
        let build_position = |index| Some(openraft::testing::log_id::<TypeConfig>(1, 1, index));
        for (peer_index, own_index, expected) in [(5, 6, true), (6, 7, true), (6, 8, false), (8, 8, true)] {
            let last_log_id = build_position(peer_index);
            let history =
                History { vote: None, last_log_id, versions: BTreeMap::new(), is_caught_up: true, authority: None };
            recovery.record_answer(1, history, build_position(own_index));
            assert_eq!(recovery.is_member_caught_up(1), expected, "peer_index={peer_index} own_index={own_index}");
        }
    }
}
