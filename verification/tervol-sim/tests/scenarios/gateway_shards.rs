//! A volume that moves between the shards of one gateway.

use tervol_protocol::{ControlRequest, Message};
use tervol_sim::{RuleAction, SimulationConfig};

use crate::support::*;

define_tests!(ignore_late_messages_of_the_previous_shard);

/// Volume 1 takes the shard that volume 0 has left, and volume 0 returns on the other one. Then duplicates of all that the
/// first shard sent and received for volume 0 arrive.
pub fn ignore_late_messages_of_the_previous_shard(seed: u64) -> Outcome {
    let mut simulation =
        tervol_sim::Simulation::start(SimulationConfig { volume_count: 2, ..SimulationConfig::new(seed) })?;
    let duplicates = simulation.add_rule(RuleAction::Copy, |envelope| {
        [envelope.source, envelope.destination].contains(&tervol_sim::Address::Gateway(0))
    });
    let first_client = simulation.attach_volume(0, 0, false)?;
    simulation.write_block(first_client, 0)?;
    simulation.release_client(first_client);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.disable_rule(duplicates);
    let held_messages = simulation.get_held_messages(duplicates);
    assert!(held_messages.iter().any(|envelope| {
        matches!(&envelope.message, Message::ControlRequest(request) if matches!(**request, ControlRequest::Detach { .. }))
    }));

    let other_client = simulation.attach_volume(0, 1, false)?;
    let client = simulation.attach_volume(0, 0, false)?;
    assert_ne!(client.shard_index, first_client.shard_index);
    assert_eq!(simulation.attach_volume(0, 0, false)?.shard_index, client.shard_index);
    let expected = simulation.write_bytes(client, get_block_bytes(0))?;
    simulation.release_messages(duplicates);
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.read_bytes(client, get_block_bytes(0))?, [expected]);
    simulation.write_block(other_client, 0)?;
    simulation.finish().map(drop)
}
