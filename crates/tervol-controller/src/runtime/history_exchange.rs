//! The tasks that keep the [`super::recovery::Recovery`] state current, and that wait for it.

use std::time::Instant;

use futures::future::join_all;
use openraft::RaftLogReader;
use openraft::type_config::alias::VoteOf;

use super::config::RuntimeError;
use super::context::Context;
use super::database::{Change, Database};
use super::format::TypeConfig;
use super::log_store::LogStore;
use super::recovery::{History, VERSIONS_KEY};

/// Returns `None` while an emptied member has not caught up, since its log is no evidence.
pub(super) async fn find_history(context: &Context) -> Option<History> {
    let mut log_store = context.log_store.get().filter(|_| context.enrollment.lock().is_complete())?.clone();
    let vote = log_store.read_vote().await.ok()?;
    let (last_log_id, authority) = (log_store.find_last_log_id(), context.authority_report.borrow().to_owned());
    Some(context.recovery.lock().build_history(vote, last_log_id, authority))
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
    let poll_peer = |member_id: u64| async move {
        loop {
            if let Ok(history) = context.peers.call(member_id, "history", &()).await {
                let own_log_id = context.log_store.get().and_then(LogStore::find_last_log_id);
                context.recovery.lock().record_answer(member_id, history, own_log_id);
                context.shared.input_signal.notify_one();
            } else {
                context.recovery.lock().record_silence(member_id);
            }
            let is_caught_up = context.recovery.lock().is_member_caught_up(member_id);
            let membership = context.members.get_membership();
            if !is_caught_up && membership.nodes().any(|(_, node)| !node.name.is_empty()) {
                _ = context.peers.call::<()>(member_id, "membership", &membership).await;
            }
            let delay = match context.recovery.lock().is_caught_up && context.authority_report.borrow().is_some() {
                true => context.timeouts.history_poll_interval,
                false => context.timeouts.member_poll_interval,
            };
            tokio::time::sleep(delay).await;
        }
    };
    let store_versions = async {
        loop {
            tokio::time::sleep(context.timeouts.retry_interval).await;
            let versions = context.recovery.lock().compute_next_versions();
            let start_time = Instant::now();
            if let Err(error) = database.write(vec![Change::put_json(VERSIONS_KEY, &versions)]).await {
                return Err::<(), _>(database.wrap_error(error));
            }
            context.recovery.lock().versions = versions;
            if let Some(log_store) = context.log_store.get() {
                log_store.election_backoff.lock().record_flush(start_time.elapsed());
            }
        }
    };
    tokio::select! {
        never = context.members.run_with_peers(|peer_ids| join_all(peer_ids.into_iter().map(poll_peer))) => match never {},
        result = store_versions => result,
    }
}

/// Returns when a restarted member may run Raft, with the vote that it must store first, if any.
pub(super) async fn collect_histories(context: &Context, log_store: &mut LogStore) -> Option<VoteOf<TypeConfig>> {
    let mut is_logged = false;
    while !context.recovery.lock().has_enough_answers() {
        if context.recovery.lock().is_rolled_back() && !is_logged {
            is_logged = true;
            tracing::warn!("the data directory is older than a peer's record: waiting for all other controllers");
        }
        tokio::time::sleep(context.timeouts.campaign_delay).await;
    }
    let own_vote = log_store.read_vote().await.ok().flatten();
    context.recovery.lock().choose_start_vote(own_vote)
}

/// Returns when this member's own log is sufficient, so that it may campaign.
pub(super) async fn wait_for_log(context: &Context, log_store: &LogStore) {
    while !context.recovery.lock().is_log_sufficient(log_store.find_last_log_id()) {
        tokio::time::sleep(context.timeouts.campaign_delay).await;
    }
    // The write queue is ordered, so that log is durable before the next directory version is.
    context.recovery.lock().is_caught_up = true;
}
