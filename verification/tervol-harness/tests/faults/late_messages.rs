//! Every message of a finished rebuild session arrives again while a later session has built only part of the replica.

use std::collections::BTreeSet;

use anyhow::Result;
use tervol_harness::faults::{Envelope, EventKind, FaultOptions};
use tervol_harness::status::Health;
use tervol_protocol::{Fenced, FollowerMessage, Message, PrimaryMessage};

use crate::messages::is_promotion_request;
use crate::scenario::*;

const REFUSAL_COUNTERS: [&str; 3] =
    ["stale_epoch_messages", "stale_session_messages_at_primary", "stale_session_messages_at_follower"];

/// What the first session sent, up to a promotion request that the controller has not received.
struct OldSession {
    learner: String,
    session_id: String,
    lane_messages: Vec<Envelope>,
    replies: Vec<Envelope>,
    promotion_request: Envelope,
}

/// Runs a session to its end, calls `interrupt`, and leaves a new session with almost the whole volume to copy.
fn restart_finished_rebuild(scenario: &Scenario, interrupt: impl FnOnce(&str) -> Result<()>) -> Result<OldSession> {
    let (proxy, learner) = (scenario.get_proxy(), scenario.spares[0].clone());
    let (destination, source) = (learner.clone(), learner.clone());
    let lane_rule = proxy.record_messages(move |envelope| {
        envelope.destination == destination && matches!(envelope.message, Message::Primary(_))
    });
    let reply_rule = proxy
        .record_messages(move |envelope| envelope.source == source && matches!(envelope.message, Message::Follower(_)));
    let promotion_rule = proxy.drop_messages(is_promotion_request);
    scenario.kill_node(&scenario.backups[1])?;
    let promotion_request = promotion_rule.wait_for_match(TIMEOUT)?;
    let session_id = scenario.wait_for(|status| !status.rebuilds.is_empty())?.rebuilds.remove(0).session_id;
    let (lane_messages, replies) = (lane_rule.take_matches(), reply_rule.take_matches());

    let has_reply = |is_expected: fn(&FollowerMessage) -> bool| {
        replies.iter().any(|reply| matches!(&reply.message, Message::Follower(fenced) if is_expected(&fenced.body)))
    };
    assert!(has_reply(|reply| matches!(reply, FollowerMessage::Acknowledge(_))));
    assert!(has_reply(|reply| matches!(reply, FollowerMessage::BaseChunkWritten { .. })));
    assert!(has_reply(|reply| matches!(reply, FollowerMessage::Digest { .. })));
    assert!(has_reply(|reply| matches!(reply, FollowerMessage::RebuildCompleted)));

    // The learner misses an overwrite of the whole volume before its next session starts.
    scenario.limit_rebuild_rate(Some(STALLED_REBUILD_RATE))?;
    let start_rule = proxy.drop_messages(|envelope| {
        matches!(envelope.message, Message::Primary(Fenced { body: PrimaryMessage::StartRebuild(_), .. }))
    });
    interrupt(&learner)?;
    start_rule.wait_for_match(TIMEOUT)?;
    scenario.volume.fill()?;
    let mark = scenario.mark_events()?;
    scenario.wait_for_event(mark, EventKind::SessionEnded, &learner)?;
    drop(start_rule);

    assert_ne!(scenario.wait_for_rebuild()?.session_id, session_id);
    Ok(OldSession { learner, session_id, lane_messages, replies, promotion_request })
}

/// Delivers `envelopes`. Each destination must count every one of its messages, and `node` must do so in `counter`.
fn check_refusal(scenario: &Scenario, envelopes: &[Envelope], node: &str, counter: &str) -> Result<()> {
    let destinations: BTreeSet<_> = envelopes.iter().map(|envelope| envelope.destination.as_str()).collect();
    assert!(destinations.contains(node), "node={node} is not among destinations={destinations:?}");
    for destination in destinations {
        let envelopes: Vec<_> =
            envelopes.iter().filter(|envelope| envelope.destination == destination).cloned().collect();
        let counters = if destination == node { &[counter][..] } else { &REFUSAL_COUNTERS };
        let count_refusals =
            || counters.iter().map(|name| scenario.get_counter(destination, name)).sum::<Result<u64>>();
        let expected_count = count_refusals()? + envelopes.len() as u64;
        scenario.get_proxy().deliver_messages(&envelopes, TIMEOUT)?;
        let description = format!("{counters:?} of {destination} reach {expected_count}");
        wait_for_condition(&description, || Ok(count_refusals()? >= expected_count))?;
        eprintln!("{destination} refused {} messages", envelopes.len());
    }
    Ok(())
}

fn check_promotion_refusal(scenario: &Scenario, old: &OldSession) -> Result<()> {
    let (mark, mut request) = (scenario.mark_events()?, old.promotion_request.clone());
    request.destination = scenario.find_controller_leader()?;
    scenario.get_proxy().deliver_messages(&[request], TIMEOUT)?;
    let event = scenario.wait_for_event(mark, EventKind::ProposalRefused, &scenario.primary)?;
    assert!(event.detail.contains("stale"), "{event:?}");
    Ok(())
}

/// The replica stays unhealthy until its own session has copied and proven everything.
fn finish_with_new_session(scenario: Scenario, old: &OldSession) -> Result<()> {
    scenario.check_invariant(OBSERVATION_DURATION, |status| {
        status.health != Health::Healthy && !status.is_in_sync_on(&old.learner)
    })?;
    let rebuild = scenario.wait_for_rebuild()?;
    assert!(rebuild.state.completed_bytes < rebuild.state.total_bytes / 2, "{rebuild:?}");
    assert!(scenario.find_events(0, EventKind::Promotion, Some(&old.learner))?.is_empty());

    scenario.limit_rebuild_rate(None)?;
    let promotion = scenario.wait_for_event(0, EventKind::Promotion, &old.learner)?;
    assert!(!promotion.detail.contains(&format!("session_id={} ", old.session_id)), "{promotion:?}");
    scenario.wait_for_health()?;
    scenario.set_primary(&old.learner)?;
    scenario.finish()
}

#[test]
fn refuse_old_session_after_primary_failover() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    // The learner then replies to both other members.
    scenario.run_tervol(&["rebuild", "limits", "--base-source", "backup"])?;
    let old_primary = &scenario.primary;
    let old = restart_finished_rebuild(&scenario, |_| {
        scenario.kill_node(old_primary)?;
        scenario.wait_for_failover(old_primary)?;
        scenario.start_node(old_primary)
    })?;
    check_promotion_refusal(&scenario, &old)?;

    // As the primary again, the old session's peer runs a new session with the same learner.
    scenario.wait_for(|status| status.is_in_sync_on(old_primary))?;
    scenario.set_primary(old_primary)?;
    scenario.wait_for_rebuild()?;
    check_refusal(&scenario, &old.replies, old_primary, "stale_session_messages_at_primary")?;
    check_refusal(&scenario, &old.lane_messages, &old.learner, "stale_epoch_messages")?;

    // It also refuses them as a backup.
    scenario.set_primary(&scenario.backups[0])?;
    scenario.wait_for_rebuild()?;
    check_refusal(&scenario, &old.replies, &scenario.backups[0], "stale_session_messages_at_primary")?;
    finish_with_new_session(scenario, &old)
}

#[test]
fn refuse_old_session_after_learner_restart() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { has_proxy: true, ..FaultOptions::default() })?;
    let old = restart_finished_rebuild(&scenario, |learner| scenario.restart_node(learner))?;
    check_refusal(&scenario, &old.replies, &scenario.primary, "stale_session_messages_at_primary")?;
    check_refusal(&scenario, &old.lane_messages, &old.learner, "stale_session_messages_at_follower")?;
    for (server, role) in [(&scenario.primary, "primary"), (&old.learner, "learner")] {
        let (prefix, session) = (format!("the {role} refused"), format!("session_id={} ", old.session_id));
        wait_for_condition(&format!("the event log shows that {prefix} {session}"), || {
            let mut events = scenario.list_events(0)?.into_iter().filter(|event| event.server.as_ref() == Some(server));
            Ok(events.any(|event| event.detail.starts_with(&prefix) && event.detail.contains(&session)))
        })?;
    }
    check_promotion_refusal(&scenario, &old)?;
    finish_with_new_session(scenario, &old)
}
