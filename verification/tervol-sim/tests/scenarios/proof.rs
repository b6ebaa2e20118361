//! The learner's blocks differ from the primary's, or would without the merge rule.

use tervol_protocol::{BlockVersions, Message, PrimaryMessage};
use tervol_sim::{Client, MessageKind, RuleAction, RuleId, Simulation, SimulationConfig, Violation};

use crate::support::*;

define_tests!(
    refuse_learner_with_flipped_bit,
    refuse_learner_with_wrong_block_and_matching_checksum,
    recopy_region_during_writes,
    keep_log_lane_block_over_late_base_chunk,
);

/// Waits for the promotion of a learner on which nothing was damaged, so that a digest mismatch is a violation.
pub fn promote_without_mismatch(simulation: &mut Simulation, learner: usize) -> Outcome {
    let mismatch_rule = simulation.add_rule(RuleAction::Copy, is_digest_mismatch);
    simulation.wait_for_promotion(learner)?;
    let Some(report) = simulation.get_held_messages(mismatch_rule).first() else { return Ok(()) };
    let replica_id = simulation.get_replica(learner).replica_id;
    Err(Violation::ReplicaDiffers { occasion: "in its proof", replica_id, difference: report.to_string() })
}

/// Runs until the primary reports that region 0 differs, which must precede any promotion.
fn wait_for_mismatch(simulation: &mut Simulation, learner: usize) -> Outcome {
    let session = simulation.find_session(learner);
    simulation.wait_for_message(TIMEOUT, is_digest_mismatch)?;
    assert!(session.is_some() && simulation.find_session(learner) == session);
    assert!(!simulation.get_replica(learner).coverage.is_complete);
    simulation.wait_until(TIMEOUT, "the session ends", |simulation| simulation.find_session(learner).is_none())?;
    let entry = simulation.get_volume_config(0).find_learner(simulation.get_replica(learner).replica_id);
    assert_eq!(entry.expect("D is a learner").recopy_regions, Some(0..1));
    Ok(())
}

/// Returns a cluster whose learner has stored a wrong block 0 with the right stamp and a checksum that matches it.
fn reject_altered_base_chunk(seed: u64) -> Outcome<(Simulation, Client, usize)> {
    let (mut simulation, client, [.., c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.write_block(client, 1)?;
    let chunk_rule = simulation.add_rule(RuleAction::Hold, |envelope| {
        envelope.get_kind() == MessageKind::BaseChunk && !is_base_chunk_after_first_region(envelope)
    });
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(chunk_rule)?;
    simulation.disable_rule(chunk_rule);
    let mut chunk = simulation.take_held_messages(chunk_rule).remove(0);
    let Message::Primary(fenced) = &mut chunk.message else { unreachable!() };
    let PrimaryMessage::BaseChunk { versions, .. } = &mut fenced.body else { unreachable!() };
    let mut data = versions.payload.data.to_vec();
    data[100] ^= 1;
    *versions = BlockVersions::new(versions.runs.clone(), data.into(), simulation.get_volume_config(0).lineage_id);
    simulation.deliver_message(chunk);
    wait_for_mismatch(&mut simulation, d)?;
    assert_eq!(simulation.get_server_counters(d).damaged_reads, 0, "the checksum must match");
    Ok((simulation, client, d))
}

pub fn refuse_learner_with_wrong_block_and_matching_checksum(seed: u64) -> Outcome {
    let (mut simulation, _, d) = reject_altered_base_chunk(seed)?;
    simulation.wait_for_promotion(d)?;
    simulation.finish().map(drop)
}

pub fn refuse_learner_with_flipped_bit(seed: u64) -> Outcome {
    let (mut simulation, _, [.., c]) = start_cluster(SimulationConfig::new(seed))?;
    let acknowledgment_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunkWritten);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(acknowledgment_rule)?;
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.corrupt_block(d, 0, 0));
    // The damage precedes the proof, so even this does not excuse it at a promotion.
    simulation.tolerate_corruption(d);
    simulation.release_messages(acknowledgment_rule);
    wait_for_mismatch(&mut simulation, d)?;
    simulation.wait_for_promotion(d)?;
    simulation.finish().map(drop)
}

/// Overwrites block 1 through the log lane while `chunk_rule` holds its older version, then delivers that.
fn overtake_base_chunk(mut simulation: Simulation, client: Client, learner: usize, chunk_rule: RuleId) -> Outcome {
    simulation.wait_for_held_message(chunk_rule)?;
    simulation.write_block(client, 1)?;
    simulation.run_for(SETTLE_DURATION)?;
    let primary = simulation.find_primary(0).expect("a session has a primary");
    assert_eq!(simulation.get_replica(learner).applied_lsn, simulation.get_last_lsn(primary));
    assert!(!simulation.get_held_messages(chunk_rule).iter().all(is_base_chunk_after_first_region));
    simulation.release_messages(chunk_rule);
    promote_without_mismatch(&mut simulation, learner)?;
    simulation.finish().map(drop)
}

pub fn keep_log_lane_block_over_late_base_chunk(seed: u64) -> Outcome {
    let (mut simulation, client, [.., c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.write_block(client, 1)?;
    let chunk_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunk);
    let d = simulation.replace_backup(c)?;
    overtake_base_chunk(simulation, client, d, chunk_rule)
}

/// The second copy of a region must replace block 0, whose stamp is equal, and keep block 1, whose stamp is newer.
fn recopy_region_during_writes(seed: u64) -> Outcome {
    let (mut simulation, client, d) = reject_altered_base_chunk(seed)?;
    let chunk_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunk);
    overtake_base_chunk(simulation, client, d, chunk_rule)
}
