//! A base chunk carries several regions with little data.

use tervol_protocol::{BLOCKS_PER_REGION, Message, PrimaryMessage, REGION_BYTES};
use tervol_sim::{Envelope, RuleAction, SimulationConfig};

use crate::proof::promote_without_mismatch;
use crate::support::*;

define_tests!(keep_writes_and_trims_that_overtake_a_chunk_of_several_regions);

const REGION_COUNT: u64 = 150;

fn has_several_regions(envelope: &Envelope) -> bool {
    let Message::Primary(fenced) = &envelope.message else { return false };
    let PrimaryMessage::BaseChunk { versions, .. } = &fenced.body else { return false };
    versions.runs[0].first_block / BLOCKS_PER_REGION
        != versions.runs[versions.runs.len() - 1].first_block / BLOCKS_PER_REGION
}

fn keep_writes_and_trims_that_overtake_a_chunk_of_several_regions(seed: u64) -> Outcome {
    let mut config = SimulationConfig { volume_bytes: REGION_COUNT * REGION_BYTES, ..SimulationConfig::new(seed) };
    config.replication_limits.min_sparse_region_count = 16;
    let (mut simulation, client, [.., c]) = start_cluster(config)?;
    let get_block = |region| region * BLOCKS_PER_REGION + region;
    simulation.write_blocks(client, (0..REGION_COUNT).map(get_block))?;
    let chunk_rule = simulation.add_rule(RuleAction::Hold, has_several_regions);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(chunk_rule)?;
    simulation.write_blocks(client, (0..REGION_COUNT).step_by(3).map(get_block))?;
    for region in (1..REGION_COUNT).step_by(9) {
        simulation.submit_trim(client, get_block_bytes(get_block(region)));
    }
    simulation.run_for(SETTLE_DURATION)?;
    simulation.release_messages(chunk_rule);
    promote_without_mismatch(&mut simulation, d)?;
    simulation.finish().map(drop)
}
