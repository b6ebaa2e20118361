//! A handover must not elect a member that has released records which another member lacks.

use std::time::Duration;

use tervol_api::ServerMode;
use tervol_protocol::EvictionCause;
use tervol_sim::{Address, Client, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    hand_over_while_proven_learner_lags,
    hand_over_to_new_member_while_backup_lags_behind_its_proof,
    hand_over_to_new_member_whose_config_was_late,
    hand_over_to_rejoined_backup_while_other_backup_lags,
    hand_over_to_backup_that_has_exceeded_its_memory_budget,
    wait_for_backup_again_after_abandoned_handover,
    hand_over_although_other_backup_stays_behind,
    choose_other_target_after_failed_handover,
);

/// Also lets all followers learn what is committed, and which records they may release.
fn write_and_announce(simulation: &mut Simulation, client: Client) -> Outcome {
    simulation.write_blocks(client, 1..4)?;
    simulation.run_for(2 * SETTLE_DURATION)
}

/// `drop_rule` makes a follower lag until `target` is elected.
fn hand_over_without_eviction(mut simulation: Simulation, target: usize, drop_rule: RuleId) -> Outcome {
    simulation.move_primary(target)?;
    simulation.disable_rule(drop_rule);
    finish_without_eviction(simulation, target)
}

fn finish_without_eviction(mut simulation: Simulation, primary: usize) -> Outcome {
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.get_server_counters(primary).eviction_causes[EvictionCause::BehindLog], 0);
    simulation.finish().map(drop)
}

/// B has released the records that D lacks.
fn hand_over_while_proven_learner_lags(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let completion_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::CompleteRebuild);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(completion_rule)?;
    let drop_rule = simulation.drop_appends_to(d);
    write_and_announce(&mut simulation, client)?;
    simulation.release_messages(completion_rule);
    simulation.run_for(SETTLE_DURATION)?;
    hand_over_without_eviction(simulation, b, drop_rule)
}

/// D has released the records that C lacks.
fn hand_over_to_new_member_while_backup_lags_behind_its_proof(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let completion_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::CompleteRebuild);
    simulation.request_server_mode(b, ServerMode::Draining);
    simulation.wait_for_held_message(completion_rule)?;
    let d = simulation.list_learners(0)[0];
    // The comparison before B's retirement adds a barrier to the retransmitted records.
    let drop_rule = simulation.add_rule(RuleAction::Drop, move |envelope| {
        envelope.destination == Address::Server(c)
            && matches!(envelope.get_kind(), MessageKind::Append | MessageKind::Barrier)
    });
    write_and_announce(&mut simulation, client)?;
    simulation.release_messages(completion_rule);
    simulation.run_for(Duration::from_secs(2))?;
    if !simulation.list_members(0).contains(&d) {
        simulation.disable_rule(drop_rule);
        simulation.wait_for_promotion(d)?;
    }
    hand_over_without_eviction(simulation, d, drop_rule)
}

/// `new_member` is about to join, and learns of that only after `backup` has fallen behind.
fn hand_over_after_late_config(
    mut simulation: Simulation,
    client: Client,
    [new_member, backup]: [usize; 2],
    proposal_rule: RuleId,
) -> Outcome {
    simulation.wait_for_held_message(proposal_rule)?;
    let config_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        (envelope.source, envelope.destination) == (Address::Controller, Address::Server(new_member))
    });
    simulation.release_messages(proposal_rule);
    simulation.wait_for_promotion(new_member)?;
    let drop_rule = simulation.drop_appends_to(backup);
    simulation.write_blocks(client, 1..4)?;
    simulation.run_for(SETTLE_DURATION)?;
    simulation.release_messages(config_rule);
    hand_over_without_eviction(simulation, new_member, drop_rule)
}

fn hand_over_to_new_member_whose_config_was_late(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let proposal_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::PromotionProposal);
    let d = simulation.replace_backup(c)?;
    hand_over_after_late_config(simulation, client, [d, b], proposal_rule)
}

fn hand_over_to_rejoined_backup_while_other_backup_lags(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.rejoin_bytes = u64::MAX;
    let (mut simulation, client, [_, b, c]) = start_cluster(config)?;
    simulation.pause_node(Address::Server(c));
    simulation.write_block(client, 1)?;
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    let proposal_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::PromotionProposal);
    simulation.resume_node(Address::Server(c));
    simulation.wait_for_held_message(proposal_rule)?;
    simulation.run_for(SETTLE_DURATION)?;
    hand_over_after_late_config(simulation, client, [c, b], proposal_rule)
}

fn hand_over_to_backup_that_has_exceeded_its_memory_budget(seed: u64) -> Outcome {
    hand_over_after_memory_overflow(seed, |_, _, _| Ok(()))
}

/// An earlier handover of the same primary has waited for C, and the controller has given it up.
fn wait_for_backup_again_after_abandoned_handover(seed: u64) -> Outcome {
    hand_over_after_memory_overflow(seed, |simulation, client, [a, b, c]| {
        let drop_rule = simulation.drop_appends_to(c);
        let report_rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::HandoverReady);
        simulation.write_blocks(client, 0..16)?;
        assert!(simulation.request_handover(0, b));
        simulation.run_for(2 * SETTLE_DURATION)?;
        simulation.disable_rule(drop_rule);
        simulation.run_for(TIMEOUT / 2)?;
        simulation.disable_rule(report_rule);
        assert_eq!(simulation.find_primary(0), Some(a));
        Ok(())
    })
}

/// C lags in two volumes. The second one, which B leads, makes B release the log of the first.
fn hand_over_after_memory_overflow(
    seed: u64,
    prepare_cluster: impl Fn(&mut Simulation, Client, [usize; 3]) -> Outcome,
) -> Outcome {
    let mut config = SimulationConfig { server_count: 3, volume_count: 2, ..SimulationConfig::new(seed) };
    config.replication_limits.server_retention_bytes = 256 << 10;
    config.replication_limits.window_bytes = 32 << 10;
    let (mut simulation, client, members @ [_, b, c]) = start_cluster(config)?;
    prepare_cluster(&mut simulation, client, members)?;
    assert!(simulation.request_handover(1, b));
    simulation.wait_until(TIMEOUT, "B leads volume 1", |simulation| simulation.find_primary(1) == Some(b))?;
    let other_client = simulation.attach_volume(0, 1, false)?;
    simulation.write_block(other_client, 0)?;
    simulation.run_for(SETTLE_DURATION)?;
    let drop_rule = simulation.drop_appends_to(c);
    simulation.write_blocks(client, 0..58)?;
    simulation.write_blocks(other_client, 0..6)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.get_replica(b).retained_bytes < 32 << 10);

    assert!(simulation.request_handover(0, b));
    simulation.run_for(2 * SETTLE_DURATION)?;
    simulation.disable_rule(drop_rule);
    simulation.wait_until(TIMEOUT, "B leads volume 0", |simulation| simulation.find_primary(0) == Some(b))?;
    finish_without_eviction(simulation, b)
}

/// A cannot tell that B has kept the records that C lacks. The handover must not wait for C's eviction.
fn hand_over_although_other_backup_stays_behind(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.replication_limits.window_bytes = 32 << 10;
    let (mut simulation, client, [_, b, c]) = start_cluster(config)?;
    let drop_rule = simulation.drop_appends_to(c);
    simulation.write_blocks(client, 0..16)?;
    simulation.move_primary(b)?;
    assert!(simulation.list_members(0).contains(&c));
    simulation.disable_rule(drop_rule);
    finish_without_eviction(simulation, b)
}

/// Either backup may be the controller's first choice, so the seed selects the one that lags.
fn choose_other_target_after_failed_handover(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let [lagging, target] = if seed.is_multiple_of(2) { [b, c] } else { [c, b] };
    let drop_rule = simulation.drop_appends_to(lagging);
    simulation.write_block(client, 1)?;
    simulation.request_server_mode(a, ServerMode::Maintenance);
    assert_eq!(simulation.wait_for_election()?, target);
    assert!(simulation.list_members(0).contains(&lagging));
    simulation.disable_rule(drop_rule);
    finish_without_eviction(simulation, target)
}
