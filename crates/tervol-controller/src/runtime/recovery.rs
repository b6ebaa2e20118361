//! Keeps a controller that restarts on an older copy of its directory from breaking Raft's promises.
//!
//! Such a member has forgotten votes and acknowledged entries, and cannot tell. So every restarted member first asks
//! its peers: it adopts the highest vote, and supports no candidate, itself included, whose log is behind a peer's.
//! Whatever it helped to commit is also in a peer's log, so that is safe once all peers have answered.
//!
//! A cluster must also start with a member missing. Each directory therefore has a version that grows once per
//! failure timeout, and the peers record it. A member stops waiting for a silent peer after a grace period, but never if
//! another peer's record shows a rollback.

use std::collections::BTreeMap;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{RaftLogReader, Vote};
use serde::{Deserialize, Serialize};

use super::database::{Change, Database};
use super::log_store::LogStore;
use super::{Context, RuntimeError, TypeConfig, compute_member_id};
use crate::AuthorityReport;

const VERSIONS_KEY: &str = "directory_versions";

type LogPosition = Option<LogIdOf<TypeConfig>>;

/// What a member knows, as it tells its peers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct History {
    vote: Option<VoteOf<TypeConfig>>,
    last_log_id: LogPosition,
    /// The highest known version of each member's directory, by Raft node ID.
    versions: BTreeMap<u64, u64>,
    is_caught_up: bool,
    /// `None` while the member is locked.
    authority: Option<AuthorityReport>,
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
    member_id: u64,
    peer_count: usize,
    grace_period: Duration,
    started_at: Instant,
    /// Durable.
    versions: BTreeMap<u64, u64>,
    answers: BTreeMap<u64, PeerAnswer>,
    is_caught_up: bool,
}

impl Recovery {
    pub fn load(
        database: &Database,
        name: &str,
        peer_count: usize,
        grace_period: Duration,
    ) -> Result<Self, RuntimeError> {
        Ok(Self {
            member_id: compute_member_id(name),
            peer_count,
            grace_period,
            started_at: Instant::now(),
            versions: database.read_json(VERSIONS_KEY).map_err(|error| database.wrap_error(error))?.unwrap_or_default(),
            answers: BTreeMap::new(),
            is_caught_up: false,
        })
    }

    pub fn is_member_caught_up(&self, member_id: u64) -> bool {
        match self.answers.get(&member_id) {
            Some(answer) => {
                answer.history.is_caught_up && !answer.is_lagging && answer.received_at.elapsed() < self.grace_period
            }
            None => member_id == self.member_id && self.is_complete(),
        }
    }

    /// Returns one element for each peer. No peer can be restored and elected within `max_age`.
    pub fn list_authority_reports(&self, max_age: Duration) -> Vec<Option<AuthorityReport>> {
        let find_report =
            |answer: &PeerAnswer| answer.history.authority.filter(|_| answer.received_at.elapsed() < max_age);
        self.answers.values().map(find_report).chain(std::iter::repeat(None)).take(self.peer_count).collect()
    }

    /// Whether this member has caught up, and has stored a version that shows it.
    fn is_complete(&self) -> bool {
        self.is_caught_up && !self.is_rolled_back()
    }

    fn is_rolled_back(&self) -> bool {
        let own_version = self.versions.get(&self.member_id);
        self.answers.values().any(|answer| answer.history.versions.get(&self.member_id) > own_version)
    }

    fn has_enough_answers(&self) -> bool {
        let has_majority = 2 * (self.answers.len() + 1) > self.peer_count + 1;
        self.answers.len() == self.peer_count
            || (has_majority && !self.is_rolled_back() && self.started_at.elapsed() >= self.grace_period)
    }

    /// Returns whether a candidate whose log ends at `last_log_id` has all that this member may have forgotten.
    pub fn is_log_sufficient(&self, last_log_id: LogPosition) -> bool {
        let is_rolled_back = self.is_rolled_back();
        let is_binding = |answer: &&PeerAnswer| is_rolled_back || answer.received_at.elapsed() < self.grace_period;
        self.is_caught_up
            || self.answers.values().filter(is_binding).all(|answer| last_log_id >= answer.required_log_id)
    }

    fn record_answer(&mut self, member_id: u64, history: History, own_log_id: LogPosition) {
        let is_lagging = self.answers.get(&member_id).is_some_and(|answer| history.last_log_id < answer.own_log_id);
        let previous = self.answers.get(&member_id).map(|answer| answer.required_log_id);
        let required_log_id = previous.map_or(history.last_log_id, |previous| previous.min(history.last_log_id));
        self.answers.insert(
            member_id,
            PeerAnswer { history, required_log_id, received_at: Instant::now(), own_log_id, is_lagging },
        );
    }

    /// The own version stays until the member has caught up, so that another restart detects the same rollback.
    fn compute_next_versions(&self) -> BTreeMap<u64, u64> {
        let mut versions = self.versions.clone();
        for (&member_id, &version) in self.answers.values().flat_map(|answer| &answer.history.versions) {
            if self.is_caught_up || member_id != self.member_id {
                let recorded = versions.entry(member_id).or_default();
                *recorded = version.max(*recorded);
            }
        }
        *versions.entry(self.member_id).or_default() += u64::from(self.is_caught_up);
        versions
    }
}

impl Context {
    pub(super) fn lock_recovery(&self) -> MutexGuard<'_, Recovery> {
        self.recovery.lock().expect("no task panics while it holds the recovery state")
    }

    /// Returns `None` while an emptied member has not caught up, since its log is no evidence.
    pub(super) async fn find_history(&self) -> Option<History> {
        let mut log_store = self.log_store.get().filter(|_| self.get_enrollment().is_complete())?.clone();
        let vote = log_store.read_vote().await.ok()?;
        let last_log_id = log_store.find_last_log_id();
        let authority = self.authority_report.borrow().to_owned();
        let recovery = self.lock_recovery();
        Some(History {
            vote,
            last_log_id,
            versions: recovery.versions.clone(),
            is_caught_up: recovery.is_complete(),
            authority,
        })
    }
}

/// Asks the member itself, because its last answer may be that of a process whose directory was emptied since.
pub(super) async fn confirm_member_caught_up(context: &Context, member_id: u64) -> bool {
    let request = context.peers.call::<History>(member_id, "history", &());
    let result = tokio::time::timeout(context.timeouts.history_poll_interval, request).await;
    let is_locked = context.authority_report.borrow().is_none();
    // The next restart must leave an unlocked majority.
    matches!(result, Ok(Ok(history)) if history.is_caught_up && (is_locked || history.authority.is_some()))
}

/// Polls the peers and stores the directory versions, until the storage fails.
pub(super) async fn exchange_histories(context: &Context, database: &Database) -> Result<(), RuntimeError> {
    let own_id = compute_member_id(&context.name);
    let poll_peer = async |member_id: u64| -> Result<(), RuntimeError> {
        loop {
            if let Ok(history) = context.peers.call(member_id, "history", &()).await {
                let own_log_id = context.log_store.get().and_then(LogStore::find_last_log_id);
                context.lock_recovery().record_answer(member_id, history, own_log_id);
                context.shared.input_signal.notify_one();
            } else if let Some(answer) = context.lock_recovery().answers.get_mut(&member_id) {
                answer.history.is_caught_up = false;
                answer.history.authority = None;
            }
            let delay = match context.lock_recovery().is_caught_up && context.authority_report.borrow().is_some() {
                true => context.timeouts.history_poll_interval,
                false => context.timeouts.member_poll_interval,
            };
            tokio::time::sleep(delay).await;
        }
    };
    let store_versions = async {
        loop {
            tokio::time::sleep(context.timeouts.retry_interval).await;
            let versions = context.lock_recovery().compute_next_versions();
            if let Err(error) = database.write(vec![Change::put_json(VERSIONS_KEY, &versions)]).await {
                return Err::<(), _>(database.wrap_error(error));
            }
            context.lock_recovery().versions = versions;
        }
    };
    let polls = context.peers.members.keys().filter(|id| **id != own_id).map(|id| poll_peer(*id));
    tokio::try_join!(try_join_all(polls), store_versions).map(|_| ())
}

/// Returns when a restarted member may run Raft, with the vote that it must store first, if any.
pub(super) async fn collect_histories(context: &Context, log_store: &mut LogStore) -> Option<VoteOf<TypeConfig>> {
    let mut is_logged = false;
    while !context.lock_recovery().has_enough_answers() {
        if context.lock_recovery().is_rolled_back() && !is_logged {
            is_logged = true;
            tracing::warn!("the data directory is older than a peer's record: waiting for all other controllers");
        }
        tokio::time::sleep(context.timeouts.campaign_delay).await;
    }
    let mut vote = log_store.read_vote().await.ok().flatten();
    let own_vote = vote;
    for peer_vote in context.lock_recovery().answers.values().filter_map(|answer| answer.history.vote) {
        // Uncommitted, so that it refuses earlier leaders without making this member anyone's follower or a leader.
        let peer_vote = Some(Vote::new(peer_vote.leader_id.term, peer_vote.leader_id.node_id));
        if peer_vote > vote {
            vote = peer_vote;
        }
    }
    vote.filter(|_| vote != own_vote)
}

/// Returns when this member's own log is sufficient, so that it may campaign.
pub(super) async fn wait_for_log(context: &Context, log_store: &LogStore) {
    while !context.lock_recovery().is_log_sufficient(log_store.find_last_log_id()) {
        tokio::time::sleep(context.timeouts.campaign_delay).await;
    }
    // The write queue is ordered, so that log is durable before the next directory version is.
    context.lock_recovery().is_caught_up = true;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn count_no_member_as_caught_up_whose_log_has_stopped() {
        let directory = tempfile::TempDir::new().unwrap();
        let mut recovery = Recovery::load(&Database::open(directory.path()).unwrap(), "own", 2, Duration::MAX).unwrap();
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
