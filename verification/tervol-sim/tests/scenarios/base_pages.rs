//! The log lane changes a region while the learner writes the data of its base page.

use std::time::Duration;

use tervol_api::BaseSource;
use tervol_controller::SnapshotCommandKind;
use tervol_sim::{Address, Client, MessageKind, RuleAction, Simulation, SimulationConfig};
use tervol_storage::{DiskOperation, FileName};

use crate::proof::promote_without_mismatch;
use crate::support::*;

define_tests!(
    keep_write_that_overtakes_base_page,
    keep_trim_that_overtakes_base_page,
    keep_snapshot_that_overtakes_base_page,
    keep_table_page_that_overtakes_base_page,
    keep_base_versions_during_table_merge,
    end_session_during_base_page,
);

/// Lets a table merge start, and is too short for a disk stall.
const MERGE_DURATION: Duration = Duration::from_millis(150);

/// Small writes take slots, which are in another segment.
fn is_chunk_write(operation: &DiskOperation) -> bool {
    matches!(operation, DiskOperation::Write { file: FileName::Data { segment: 0, .. }, .. })
}

fn is_table_write(operation: &DiskOperation) -> bool {
    matches!(operation, DiskOperation::Write { file: FileName::Table { .. }, .. })
}

/// Returns a cluster whose learner waits for the data of region 0. With `merges_all_deltas`, any delta starts a table merge.
fn stall_base_page(seed: u64, merges_all_deltas: bool) -> Outcome<(Simulation, Client, usize)> {
    let mut config = SimulationConfig::new(seed);
    config.store.replica_delta_limit = if merges_all_deltas { 0 } else { 1000 };
    config.store.total_delta_limit = 1000;
    // A second sender would take over the stalled region, and its copy would hide a loss.
    let base_source = [BaseSource::Backup, BaseSource::Primary][(seed / 2 % 2) as usize];
    let (mut simulation, client, [.., c]) = start_cluster_with_source(config, base_source)?;
    simulation.write_blocks(client, 1..8)?;
    let chunk_rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::BaseChunk);
    let d = simulation.replace_backup(c)?;
    simulation.wait_for_held_message(chunk_rule)?;
    simulation.stall_disk(d, is_chunk_write);
    simulation.release_messages(chunk_rule);
    simulation.run_for(MERGE_DURATION)?;
    Ok((simulation, client, d))
}

/// Waits until the learner has applied the whole log, and has had the time for a table merge.
fn wait_for_application(simulation: &mut Simulation, learner: usize) -> Outcome {
    simulation.run_for(Duration::from_millis(10))?;
    let last_lsn = simulation.get_last_lsn(simulation.find_primary(0).expect("a session has a primary"));
    let is_applied = |simulation: &Simulation| simulation.get_replica(learner).applied_lsn >= last_lsn;
    simulation.wait_until(SETTLE_DURATION, "the learner applies the log", is_applied)?;
    simulation.run_for(MERGE_DURATION)
}

fn finish_rebuild(mut simulation: Simulation, learner: usize) -> Outcome {
    simulation.resume_disk(learner);
    promote_without_mismatch(&mut simulation, learner)?;
    simulation.finish().map(drop)
}

fn keep_write_that_overtakes_base_page(seed: u64) -> Outcome {
    let (mut simulation, client, d) = stall_base_page(seed, false)?;
    simulation.write_blocks(client, [1, 7, 9])?;
    wait_for_application(&mut simulation, d)?;
    finish_rebuild(simulation, d)
}

fn keep_trim_that_overtakes_base_page(seed: u64) -> Outcome {
    let (mut simulation, client, d) = stall_base_page(seed, false)?;
    simulation.submit_trim(client, get_block_bytes(2));
    wait_for_application(&mut simulation, d)?;
    finish_rebuild(simulation, d)
}

fn keep_snapshot_that_overtakes_base_page(seed: u64) -> Outcome {
    let (mut simulation, client, d) = stall_base_page(seed, false)?;
    simulation.write_block(client, 1)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "first")?;
    simulation.write_blocks(client, [1, 2])?;
    wait_for_application(&mut simulation, d)?;
    simulation.resume_disk(d);
    simulation.run_for(MERGE_DURATION)?;
    // The home belongs to the snapshot, so this must not overwrite it.
    simulation.write_block(client, 3)?;
    finish_rebuild(simulation, d)
}

pub fn keep_table_page_that_overtakes_base_page(seed: u64) -> Outcome {
    let (mut simulation, client, d) = stall_base_page(seed, true)?;
    simulation.write_block(client, 1)?;
    wait_for_application(&mut simulation, d)?;
    finish_rebuild(simulation, d)
}

pub fn keep_base_versions_during_table_merge(seed: u64) -> Outcome {
    let (mut simulation, client, d) = stall_base_page(seed, true)?;
    simulation.stall_disk(d, |operation| is_chunk_write(operation) || is_table_write(operation));
    simulation.write_block(client, 1)?;
    wait_for_application(&mut simulation, d)?;
    simulation.resume_disk(d);
    simulation.stall_disk(d, is_table_write);
    simulation.run_for(MERGE_DURATION)?;
    finish_rebuild(simulation, d)
}

fn end_session_during_base_page(seed: u64) -> Outcome {
    let (mut simulation, client, d) = stall_base_page(seed, false)?;
    let primary = simulation.find_primary(0).expect("a session has a primary");
    simulation.reset_connection(Address::Server(primary), Address::Server(d));
    simulation.write_block(client, 1)?;
    simulation.run_for(SETTLE_DURATION)?;
    finish_rebuild(simulation, d)
}
