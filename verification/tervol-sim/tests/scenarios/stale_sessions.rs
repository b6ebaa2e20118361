//! Messages of an ended rebuild session arrive during the next one.

use tervol_protocol::Message;
use tervol_sim::{Address, CrashKind, MessageKind, RuleAction, SimulationConfig};

use crate::proof::promote_without_mismatch;
use crate::support::*;

define_tests!(
    ignore_old_session_after_failover,
    ignore_old_session_after_failback,
    ignore_old_verification_at_learner,
    ignore_old_completion_at_primary,
);

/// A's session proves D, but D misses later writes and A restarts before the controller has the proposal. When the
/// next session has copied one region in four, every message of the old one arrives: chunks, acknowledgments,
/// digests, the completion and the proposal.
fn deliver_old_session_to_half_built_learner(seed: u64, is_primary_reelected: bool) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let proposal_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::PromotionProposal);
    let d = simulation.replace_backup(c)?;
    let old_session = simulation.find_session(d).expect("D has a session");
    let session_rule = simulation.add_rule(RuleAction::Copy, move |envelope| match &envelope.message {
        Message::Primary(fenced) => fenced.session.id == old_session,
        Message::Follower(fenced) => fenced.session.id == old_session,
        _ => false,
    });
    simulation.wait_for_held_message(proposal_rule)?;
    simulation.disable_rule(session_rule);
    let append_rule = simulation.drop_appends_to(d);
    simulation.write_blocks(client, INITIAL_BLOCKS)?;

    let chunk_rule = simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    simulation.restart_server(a, CrashKind::Process);
    simulation.disable_rule(append_rule);
    assert_eq!(simulation.wait_for_election()?, b);
    simulation.run_for(SETTLE_DURATION)?;
    if is_primary_reelected {
        simulation.move_primary(a)?;
        simulation.run_for(SETTLE_DURATION)?;
    }
    // The learner waits for the held chunks before it merges the first one alone.
    simulation.wait_until(SETTLE_DURATION, "the first region is proved", |simulation| {
        simulation.get_replica(d).coverage.verified_region > 0
    })?;
    let (new_session, coverage) = (simulation.find_session(d), simulation.get_replica(d).coverage);
    assert!(new_session > Some(old_session));
    assert_eq!((Some(coverage.session.id), coverage.verified_region), (new_session, 1));

    let kinds: Vec<_> = simulation.get_held_messages(session_rule).iter().map(|envelope| envelope.get_kind()).collect();
    use MessageKind::*;
    for kind in [Acknowledgment, BaseChunk, BaseChunkWritten, Digest, Verified, CompleteRebuild, RebuildCompleted] {
        assert!(kinds.contains(&kind), "the old session has no message of kind={kind:?}");
    }
    let old_counters = simulation.get_server_counters(a);
    simulation.release_messages(session_rule);
    simulation.release_messages(proposal_rule);
    let is_promoted =
        simulation.run_until(SETTLE_DURATION * 8, |simulation| simulation.list_members(0).contains(&d))?;
    assert!(!is_promoted && !simulation.is_healthy(0));
    assert_eq!((simulation.find_session(d), simulation.get_replica(d).coverage), (new_session, coverage));
    assert_eq!(simulation.get_count("controller.proposal_refused"), 1);
    let counters = simulation.get_server_counters(a);
    match is_primary_reelected {
        true => assert!(counters.stale_session_messages_at_primary > old_counters.stale_session_messages_at_primary),
        false => assert!(counters.stale_epoch_messages > old_counters.stale_epoch_messages),
    }

    simulation.release_messages(chunk_rule);
    promote_without_mismatch(&mut simulation, d)?;
    assert_eq!(Some(simulation.get_replica(d).coverage.session.id), new_session);
    simulation.finish().map(drop)
}

pub fn ignore_old_session_after_failover(seed: u64) -> Outcome {
    deliver_old_session_to_half_built_learner(seed, false)
}

/// The old messages reach the primary of the new session, because that is A again.
fn ignore_old_session_after_failback(seed: u64) -> Outcome {
    deliver_old_session_to_half_built_learner(seed, true)
}

/// An old `Verified` must not raise the watermark of a region that has changed since.
pub fn ignore_old_verification_at_learner(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c]) = start_cluster(SimulationConfig::new(seed))?;
    let verified_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::Verified);
    let late_chunk_rule = simulation.add_rule(RuleAction::Drop, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(verified_rule)?;
    let append_rule = simulation.drop_appends_to(d);
    simulation.write_block(client, 0)?;

    let chunk_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::BaseChunk);
    simulation.restart_session(d)?;
    simulation.release_messages(verified_rule);
    simulation.run_for(SETTLE_DURATION)?;
    // The third session resumes from the watermarks.
    [late_chunk_rule, append_rule, chunk_rule].into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.restart_session(d)?;
    promote_without_mismatch(&mut simulation, d)?;
    let statistics = simulation.finish()?;
    assert!(statistics.get_count("server.stale_session_messages_at_follower") > 0);
    Ok(())
}

/// An old `RebuildCompleted` arrives while the primary waits for the one of the current session.
pub fn ignore_old_completion_at_primary(seed: u64) -> Outcome {
    let (mut simulation, _, [a, _, c]) = start_cluster(SimulationConfig::new(seed))?;
    let completion_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::RebuildCompleted);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(completion_rule)?;
    let request_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::CompleteRebuild);
    simulation.restart_session(d)?;
    assert_eq!(simulation.wait_for_kind(MessageKind::CompleteRebuild)?.source, Address::Server(a));

    let old_count = simulation.get_server_counters(a).stale_session_messages_at_primary;
    simulation.release_messages(completion_rule);
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_server_counters(a).stale_session_messages_at_primary > old_count);
    assert!(simulation.list_learners(0).contains(&d) && !simulation.get_replica(d).coverage.is_complete);
    simulation.release_messages(request_rule);
    simulation.wait_for_promotion(d)?;
    simulation.finish().map(drop)
}
