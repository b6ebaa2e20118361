//! A failover drops a record that the log lane has already delivered.

use std::time::Duration;

use tervol_protocol::{Lane, Message, PrimaryMessage, RecordBody};
use tervol_sim::{Address, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig, WriteId};

use crate::support::*;

pub mod released_records;

define_tests!(
    never_apply_uncommitted_record_on_learner,
    never_replay_dropped_record,
    send_payload_whose_overwrite_is_uncommitted,
);

/// Destroys A and the gateway's pending write, and waits until B has rebuilt `learner` without a digest mismatch.
fn fail_over_and_promote(simulation: &mut Simulation, [a, b]: [usize; 2], learner: usize) -> Outcome {
    let replica_id = simulation.find_replica_id(learner, 0);
    simulation.restart_gateway();
    simulation.destroy_server(a);
    simulation.add_rule(RuleAction::Drop, move |envelope| envelope.source == Address::Server(a));
    assert_eq!(simulation.wait_for_election()?, b);
    simulation.heal_network();
    simulation.wait_for_promotion(learner)?;
    assert_eq!(simulation.find_replica_id(learner, 0), replica_id);
    assert_eq!(simulation.get_count("server.digest_mismatches"), 0);
    Ok(())
}

fn check_block_on_server(mut simulation: Simulation, server: usize, expected: WriteId) -> Outcome {
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.move_primary(server)?;
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// Returns the cluster at the promotion of D, which had flushed an uncommitted write to block 0, and that block's
/// value.
fn promote_learner_with_dropped_record(seed: u64) -> Outcome<(Simulation, usize, WriteId)> {
    let mut config = SimulationConfig::new(seed);
    config.store.checkpoint_interval = Duration::from_secs(3600);
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let expected = simulation.write_block(client, 0)?;
    let chunk_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunk);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(chunk_rule)?;
    simulation.drop_appends_to(b);
    let committed_lsn = simulation.get_last_lsn(b);
    simulation.submit_write(client, get_block_bytes(0));
    simulation.run_for(SETTLE_DURATION)?;

    let learner = simulation.get_replica(d);
    assert_eq!((learner.applied_lsn, learner.durable_lsn), (committed_lsn, committed_lsn.next()));
    fail_over_and_promote(&mut simulation, [a, b], d)?;
    Ok((simulation, d, expected))
}

fn never_apply_uncommitted_record_on_learner(seed: u64) -> Outcome {
    let (simulation, d, expected) = promote_learner_with_dropped_record(seed)?;
    check_block_on_server(simulation, d, expected)
}

/// D loses power directly after its promotion.
fn never_replay_dropped_record(seed: u64) -> Outcome {
    let (mut simulation, d, expected) = promote_learner_with_dropped_record(seed)?;
    simulation.restart_server(d, CrashKind::PowerLoss);
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(simulation.get_server_counters(d).base_lane_bytes_received, 0, "a second rebuild hid the replay");
    check_block_on_server(simulation, d, expected)
}

/// Two writes wait on a full log lane. One has a committed overwrite and is omitted; the other's overwrite is
/// uncommitted, and a failover drops it after the watermark of the region has passed both.
fn send_payload_whose_overwrite_is_uncommitted(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.add_rule(RuleAction::Hold, is_base_chunk_after_first_region);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_kind(MessageKind::Verified)?;
    let acknowledgment_rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.source == Address::Server(d) && envelope.get_kind() == MessageKind::Acknowledgment
    });
    simulation.write_blocks(client, (10..50).chain([1, 1]))?;
    let expected = simulation.write_block(client, 0)?;
    let lsn = simulation.get_last_lsn(a);
    simulation.drop_appends_to(b);
    simulation.submit_write(client, get_block_bytes(0));
    simulation.wait_until(TIMEOUT, "the overwrite has its LSN", |simulation| simulation.get_last_lsn(a) > lsn)?;

    let lane_rule = simulation.add_rule(RuleAction::Copy, |envelope| envelope.lane == Lane::Log);
    simulation.release_messages(acknowledgment_rule);
    simulation.run_for(SETTLE_DURATION)?;
    let mut omissions = Vec::new();
    for envelope in simulation.take_held_messages(lane_rule) {
        if let Message::Primary(fenced) = envelope.message
            && let PrimaryMessage::Append(append) = fenced.body
        {
            omissions.extend(append.records.iter().map(|record| record.body == RecordBody::Omitted));
        }
    }
    assert!(omissions.ends_with(&[true, false, false, false]), "omissions={omissions:?}");
    let learner = simulation.get_replica(d);
    assert_eq!((learner.coverage.verified_region, learner.applied_lsn), (1, lsn));
    fail_over_and_promote(&mut simulation, [a, b], d)?;
    check_block_on_server(simulation, d, expected)
}
