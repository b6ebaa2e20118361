//! The loop that connects the core to the node network and to Raft.

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics};

use tervol_metrics::MetricsEndpoint;
use tervol_protocol::{ClusterInfo, Node};
use tervol_transport::NetworkEvent;

use super::commit::{build_batch, build_first_batch};
use super::config::RuntimeError;
use super::context::{Context, Raft};
use super::duplicates::DuplicateFilter;
use super::format::TypeConfig;
use super::leadership::{Preparation, PreparationStep};
use super::monitoring::answer_scrape;
use super::node_network::{EVENT_BATCH_CAPACITY, NodeNetwork, OutputBatch};
use super::query_gate::QueryGate;
use super::shared_core::LockedCore;
use crate::{Command, ControllerCore};
use tervol_api::Event;

/// Commands that arrive while this many entries are uncommitted wait and form a larger batch.
const MAX_WRITES_IN_FLIGHT: usize = 4;
/// Further ones stay in the core, whose queue does not merge repetitions and drops its overflow.
const MAX_WAITING_COMMAND_COUNT: usize = 1 << 18;
const MAX_BATCH_LENGTH: usize = 1024;

pub(super) async fn drive_core(
    context: &Context,
    raft: &Raft,
    mut network: NodeNetwork,
    mut metrics: MetricsEndpoint,
) -> Result<(), RuntimeError> {
    let shared = &context.shared;
    let mut raft_metrics = raft.metrics();
    let mut leading_term = None;
    let mut preparation = None;
    let mut first_index = 0;
    let mut logged_sequence = 0;
    let mut writes = FuturesUnordered::new();
    let write_batch =
        |batch, hashes: Vec<u64>| raft.client_write(batch).map_ok(|response| (response.log_id.index, hashes));
    let mut duplicates = DuplicateFilter::default();
    let mut waiting_commands = Vec::new();
    let mut waiting_hashes = Vec::new();
    let mut completed_write = None;
    let mut published_term = None;
    let mut published_info = ClusterInfo::default();
    let mut event_batches = Vec::<Vec<NetworkEvent>>::new();
    let mut query_gate = QueryGate::new(raft, context.timeouts.failure);
    let mut confirmed_queries = Vec::new();
    loop {
        let term = find_leading_term(context, &raft_metrics.borrow_watched())?;
        // Whatever ended the wait, a sweep for silent servers must follow the heartbeats that have arrived.
        event_batches.extend(std::iter::from_fn(|| network.events.try_recv().ok()).take(EVENT_BATCH_CAPACITY));
        let mut events = Vec::from_iter(event_batches.drain(..).flatten());
        query_gate.hold_queries(&mut events);
        // Under load, the earlier branches of the `select!` below may always be ready.
        confirmed_queries.extend(query_gate.receive_confirmed_queries().now_or_never().into_iter().flatten());
        events.splice(..0, confirmed_queries.drain(..));
        duplicates.filter_events(&mut events);
        let start_time = std::time::Instant::now();
        let event_count = events.len();

        let mut outputs = Vec::new();
        let mut commands = Vec::new();
        let mut new_events = Vec::new();
        let (peer_reports, answer_times) = {
            let recovery = context.recovery.lock();
            (recovery.list_authority_reports(context.timeouts.retry_interval), recovery.list_answer_times())
        };
        let (deadline, is_leading, version, is_recovered, server_roster) = {
            let (mut locked, now) = shared.lock();
            let LockedCore { core, admin_waiters } = &mut *locked;
            core.set_peer_reports(peer_reports);
            let write_result = completed_write.take();
            if term != leading_term || matches!(write_result, Some(Err(_))) {
                if core.is_leading() {
                    tracing::warn!("no longer the leader");
                }
                leading_term = term;
                core.stop_leading();
                admin_waiters.clear();
                writes.clear();
                waiting_commands = Vec::new();
                waiting_hashes = Vec::new();
                duplicates = DuplicateFilter::default();
                preparation = term.map(|_| Preparation::AwaitingFirstEntry);
                writes.extend(term.map(|_| write_batch(build_first_batch(context), Vec::new())));
            } else if let Some(pending) = &mut preparation {
                let written_index = write_result.and_then(Result::ok).map(|(index, _)| index);
                match pending.poll_step(context.timeouts.authority_reports, core, &answer_times, written_index) {
                    Some(PreparationStep::LockVolumes) => {
                        writes.push(write_batch(build_batch(&[Command::LockVolumes]), Vec::new()));
                    }
                    Some(PreparationStep::StartLeading { index }) => {
                        tracing::info!(term, "became the leader");
                        preparation = None;
                        core.start_leading(now, index);
                        first_index = index;
                        logged_sequence = core.get_state().get_events().back().map_or(0, |event| event.sequence);
                    }
                    None => {}
                }
            }
            super::revocation::publish_revocations(&context.credentials, core.get_state());

            events.into_iter().for_each(|event| event.deliver_to(core, now));
            let deadline = core.advance(now);
            context.authority_report.send_replace(core.find_authority_report());
            outputs.extend(std::iter::from_fn(|| core.poll_network_output()));
            while let Some((request_id, reply)) = core.poll_admin_reply() {
                // The client may have disconnected.
                admin_waiters.remove(&request_id).map(|waiter| waiter.send(reply));
            }
            if waiting_commands.len() < MAX_WAITING_COMMAND_COUNT {
                commands = core.take_commands();
            }
            if core.is_leading() {
                new_events = list_events_after(core, logged_sequence);
            }
            // Until the log is applied, the state is that of no cluster.
            let is_initialized = core.get_state().get_cluster_id() != Default::default();
            (
                shared.origin + deadline.0,
                core.is_leading(),
                is_initialized.then(|| core.get_state().get_cluster_version()),
                core.get_state().get_revision().get_generation() > 0,
                core.compute_server_roster(),
            )
        };

        let duration = start_time.elapsed();
        if duration > context.timeouts.overloaded_turn {
            let output_count = outputs.len();
            let command_count = commands.len();
            tracing::info!(?duration, event_count, output_count, command_count, "the core is overloaded");
        }
        waiting_hashes.extend(duplicates.filter_commands(&mut commands));
        waiting_commands.extend(commands);
        if writes.len() < MAX_WRITES_IN_FLIGHT {
            let commands = std::mem::take(&mut waiting_commands);
            let hashes = std::mem::take(&mut waiting_hashes);
            let chunks = commands.chunks(MAX_BATCH_LENGTH).zip(hashes.chunks(MAX_BATCH_LENGTH));
            writes.extend(chunks.map(|(commands, hashes)| write_batch(build_batch(commands), hashes.to_vec())));
        }
        let leader_term = is_leading.then_some(first_index);
        let is_new_term = std::mem::replace(&mut published_term, leader_term) != leader_term;
        let controller_addresses = context.members.list_node_addresses();
        let is_partial = is_recovered && controller_addresses.len() < context.members.get_membership().nodes().count();
        let cluster_info = Some(ClusterInfo { version, controller_addresses, is_partial, server_roster })
            .filter(|info| *info != published_info);
        published_info = cluster_info.clone().unwrap_or(published_info);
        if is_new_term || cluster_info.is_some() || !outputs.is_empty() {
            network
                .outputs
                .send(OutputBatch { leader_term, is_new_term, cluster_info, outputs })
                .await
                .expect("the network's task outlives its handle");
        }
        for event in new_events {
            tracing::info!(sequence = event.sequence, kind = %event.kind, volume = event.volume, server = event.server, "{}", event.detail);
            logged_sequence = event.sequence;
        }
        tokio::select! {
            // A new write starts when it is first polled, so it must not wait behind a batch of messages.
            biased;
            Some(mut result) = writes.next() => {
                // One turn of the loop can take long, so it takes all completed writes.
                while let Ok((_, hashes)) = &result {
                    duplicates.release_commands(hashes);
                    let Some(Some(next_result)) = writes.next().now_or_never() else { break };
                    result = next_result;
                }
                if result.is_err() {
                    // The metrics may not show the cause yet; do not spin until they do.
                    tokio::time::sleep(context.timeouts.member_poll_interval).await;
                }
                completed_write = Some(result);
            }
            result = raft_metrics.changed() => {
                if result.is_err() {
                    find_leading_term(context, &raft_metrics.borrow_watched())?;
                    return Err(RuntimeError::Raft("its task has exited".into()));
                }
            }
            queries = query_gate.receive_confirmed_queries() => confirmed_queries = queries,
            scrape = metrics.receive_scrape() => answer_scrape(context, scrape),
            1.. = network.events.recv_many(&mut event_batches, EVENT_BATCH_CAPACITY) => {}
            () = shared.input_signal.notified() => {}
            () = tokio::time::sleep_until(deadline.into()) => {}
        }
    }
}

/// Serves the metrics while Raft is not running yet.
pub(super) async fn answer_scrapes(context: &Context, metrics: &mut MetricsEndpoint) -> std::convert::Infallible {
    loop {
        answer_scrape(context, metrics.receive_scrape().await);
    }
}

fn find_leading_term(context: &Context, metrics: &RaftMetrics<TypeConfig>) -> Result<Option<u64>, RuntimeError> {
    metrics.running_state.clone().map_err(RuntimeError::from_raft)?;
    let quorum_timeout = context.timeouts.quorum_loss;
    let has_quorum = metrics.membership_config.voter_ids().count() == 1
        || metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < quorum_timeout);
    Ok((metrics.state.is_leader() && has_quorum).then_some(metrics.current_term))
}

fn list_events_after(core: &ControllerCore, sequence: u64) -> Vec<Event> {
    let events = core.get_state().get_events();
    events.range(events.partition_point(|event| event.sequence <= sequence)..).cloned().collect()
}
