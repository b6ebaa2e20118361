//! Planned moves, in which the in-sync set has four members for a while.

use std::time::Duration;

use tervol_api::ServerMode;
use tervol_protocol::{FollowerMessage, Message};
use tervol_sim::{Address, CrashKind, MessageKind, RuleAction, SimulationConfig};

use crate::support::*;

define_tests!(drain_primary_without_eviction, wait_for_holder_among_four_members, replace_backup_that_stays_slow);

fn drain_primary_without_eviction(seed: u64) -> Outcome {
    let (mut simulation, _, [a, ..]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.start_workload();
    simulation.request_server_mode(a, ServerMode::Draining);
    simulation.wait_until(TIMEOUT, "A has left the set", |simulation| {
        let members = simulation.list_members(0);
        assert!(members.len() >= 3);
        !members.contains(&a)
    })?;
    assert_eq!((simulation.get_count("controller.retirement"), simulation.get_count("controller.eviction")), (1, 0));
    simulation.finish().map(drop)
}

/// A write is saved on A and the retiring B only. The other two are no seal quorum, and B must not retire either.
fn wait_for_holder_among_four_members(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.request_server_mode(b, ServerMode::Draining);
    let proposal_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::PromotionProposal);
    simulation.wait_for_held_message(proposal_rule)?;
    let d = simulation.list_learners(0)[0];
    // Without the write, nothing would keep B from retiring just after the comparison of the four members.
    let digest_rule = simulation.add_rule(RuleAction::Hold, |envelope| {
matches!(&envelope.message, Message::Follower(fenced) if matches!(fenced.body, FollowerMessage::Digest { .. }))
});
    simulation.release_messages(proposal_rule);
    simulation
        .wait_until(TIMEOUT, "all backups answer", |simulation| simulation.get_held_messages(digest_rule).len() == 3)?;
    let rules = [simulation.drop_appends_to(c), simulation.drop_appends_to(d)];
    let expected = simulation.write_block(client, 1)?;
    simulation.release_messages(digest_rule);
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.list_members(0).len(), 4);
    assert!(simulation.get_last_lsn(c).max(simulation.get_last_lsn(d)) < simulation.get_last_lsn(b));
    simulation.pause_node(Address::Server(b));
    simulation.crash_server(a, CrashKind::Process);
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.run_for(Duration::from_secs(10))?;
    assert_eq!(simulation.find_primary(0), None);

    simulation.resume_node(Address::Server(b));
    assert!(simulation.read_block(client, 1)?.iter().all(|write_id| *write_id == expected));
    simulation.finish().map(drop)
}

fn replace_backup_that_stays_slow(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let request_interval = SETTLE_DURATION / 10;
    simulation.run_steady_load(client, request_interval, Duration::from_secs(2))?;
    // B's acknowledgments and all else on their lane take 300 ms, which is too short for an eviction.
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(b) && envelope.lane == tervol_protocol::Lane::Foreground
    });
    let (start_time, mut delayed) = (simulation.get_time(), Vec::new());
    while simulation.list_members(0).contains(&b) {
        assert!(simulation.get_time() - start_time < TIMEOUT, "B is still a member");
        simulation.run_steady_load(client, request_interval, SETTLE_DURATION)?;
        let due = std::mem::replace(&mut delayed, simulation.take_held_messages(rule));
        due.into_iter().for_each(|envelope| simulation.deliver_message(envelope));
    }
    assert!(simulation.get_time() - start_time > Duration::from_secs(25), "a short delay must be tolerated");
    assert_eq!((simulation.get_count("controller.retirement"), simulation.get_count("controller.eviction")), (1, 0));
    simulation.finish().map(drop)
}
