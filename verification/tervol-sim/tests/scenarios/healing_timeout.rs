//! The final check allows for the operator's rate limit only where that limit is what delays a rebuild.

use std::time::Duration;

use tervol_protocol::REGION_BYTES;
use tervol_sim::{MessageKind, RuleAction, Simulation, SimulationConfig, Violation};

use crate::support::*;

const FAILURE_TIMEOUT: Duration = Duration::from_millis(400);
const HEALING_TIMEOUT: Duration = Duration::from_secs(60);
/// A copy takes 80 s.
const VOLUME_BYTES: u64 = 20 * REGION_BYTES;
const BYTES_PER_SECOND: u64 = 256 << 10;

fn start_full_volume(server_count: usize) -> Outcome<(Simulation, [usize; 3])> {
    let mut config = SimulationConfig { server_count, volume_bytes: VOLUME_BYTES, ..SimulationConfig::new(1) };
    config.failure_timeout = FAILURE_TIMEOUT;
    config.audit_probability = 0.0;
    config.store.wal_bytes = 3 * REGION_BYTES;
    config.rebuild_limits.max_bytes_per_second = Some(BYTES_PER_SECOND);
    let (mut simulation, client, members) = start_cluster(config)?;
    for offset in (0..VOLUME_BYTES).step_by(REGION_BYTES as usize) {
        simulation.write_bytes(client, offset..offset + REGION_BYTES)?;
    }
    Ok((simulation, members))
}

#[test]
fn extend_timeout_for_copy_at_rate_limit() -> Outcome {
    let (mut simulation, [_, _, c]) = start_full_volume(4)?;
    let chunk_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunk);
    simulation.replace_backup(c)?;
    simulation.wait_for_held_message(chunk_rule)?;
    let start_time = simulation.get_time();
    simulation.finish()?;
    assert!(simulation.get_time() - start_time > HEALING_TIMEOUT);
    Ok(())
}

/// No server can take the third replica.
#[test]
fn keep_timeout_without_copy_at_rate_limit() -> Outcome {
    let (mut simulation, [_, _, c]) = start_full_volume(3)?;
    simulation.destroy_server(c);
    let start_time = simulation.get_time();
    let result = simulation.finish();
    assert!(matches!(result, Err(Violation::Timeout { .. })), "result={result:?}");
    assert_eq!(simulation.get_time() - start_time, HEALING_TIMEOUT);
    Ok(())
}
