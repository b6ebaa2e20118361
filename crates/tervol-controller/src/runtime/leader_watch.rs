//! Starts an election as soon as the leader's process has exited. A leader that is only silent costs Raft's timeouts.

use std::convert::Infallible;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, sleep_until};

use super::context::{Context, Raft};

/// This member must be allowed to campaign.
pub(super) async fn watch_peers(context: &Context, raft: &Raft) -> Infallible {
    let own_id = context.members.own_id;
    let watch_peer = |peer_id: u64| async move {
        let rank = context.members.list_voter_ids().iter().filter(|id| **id != peer_id && **id < own_id).count();
        loop {
            let retry_time = Instant::now() + context.timeouts.member_poll_interval;
            if context.peers.has_exited(peer_id).await {
                succeed_leader(context, raft, peer_id, rank as u32).await;
            }
            sleep_until(retry_time).await;
        }
    };
    context.members.run_with_peers(|peer_ids| join_all(peer_ids.into_iter().map(watch_peer))).await
}

/// Does nothing unless this member follows `peer_id`. `rank` staggers the campaigns of its followers.
async fn succeed_leader(context: &Context, raft: &Raft, peer_id: u64, rank: u32) {
    let get_vote = || raft.metrics().borrow_watched().vote;
    let vote = get_vote();
    if !vote.committed || vote.leader_id.node_id != peer_id {
        return;
    }
    // A transfer to another member only ends the leader's lease here. No read relies on that lease, and the pre-vote
    // fails while a majority still hears the leader. The driver reports it if Raft has stopped.
    let _ = raft.handle_transfer_leader(TransferLeaderRequest::new(vote, peer_id, None)).await;
    sleep(context.timeouts.campaign_delay + context.timeouts.campaign_interval * rank).await;
    if get_vote() == vote {
        let _ = raft.trigger().elect(true).await;
    }
}
