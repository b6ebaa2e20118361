//! Replicas differ in region 0 although their checksums pass. No guest may get its content until one of them is known to be right.

mod clones;
mod decisions;
mod detection;

use std::time::Duration;

use tervol_controller::SnapshotCommandKind;
use tervol_controller::api::{Health, ServerMode};
use tervol_gateway::IoError;
use tervol_protocol::BLOCKS_PER_REGION;
use tervol_sim::{Address, Client, CrashKind, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    refuse_region_in_which_two_members_differ,
    refuse_disputed_region_of_snapshot_and_clone,
    keep_evicted_member_of_dispute_until_its_server_is_removed,
    serve_region_whose_majority_is_independent,
);

/// The blocks are in the data files. No acknowledgment is audited, because an audit refuses a member with wrong content.
fn start_without_audits(seed: u64, server_count: usize) -> Outcome<(Simulation, Client, [usize; 3])> {
    let config = SimulationConfig { server_count, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.run_for(TIMEOUT / 10)?;
    Ok((simulation, client, members))
}

fn verify_volume(simulation: &mut Simulation) -> Outcome {
    assert!(simulation.request_verification(0));
    simulation.run_for(Duration::from_secs(1))
}

/// A partial write would copy the rest of the primary's block to all members.
fn assert_region_refused(simulation: &mut Simulation, client: Client) -> Outcome {
    for submit_request in [Simulation::submit_read, Simulation::submit_write] {
        let request = submit_request(simulation, client, 0..512);
        let outcome =
            simulation.wait_until(TIMEOUT, "the request ends", |simulation| simulation.get_result(request).is_some());
        assert_eq!(simulation.get_result(request), Some(Err(IoError::Unreadable)), "{outcome:?}");
        simulation.clear_violation();
    }
    simulation.write_block(client, BLOCKS_PER_REGION)?;
    simulation.read_block(client, BLOCKS_PER_REGION).map(drop)
}

/// C's rebuild compares A and B. An operator then replaces A's disk.
fn refuse_region_in_which_two_members_differ(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    assert!(simulation.corrupt_block_undetectably(a, 0, 0));
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.run_for(TIMEOUT / 6)?;
    assert_region_refused(&mut simulation, client)?;
    simulation.wipe_disk(a);
    simulation.start_server(a);
    assert_eq!(simulation.read_block(client, 0)?, expected);
    simulation.finish().map(drop)
}

/// Leaves A and B as the members, and returns once a verification has compared them.
fn start_dispute_between_members(simulation: &mut Simulation, [a, _, c]: [usize; 3]) -> Outcome {
    simulation.crash_server(c, CrashKind::Process);
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| simulation.list_learners(0) == [c])?;
    assert!(simulation.corrupt_block_undetectably(a, 0, 0));
    simulation.tolerate_corruption(a);
    verify_volume(simulation)
}

fn refuse_disputed_region_of_snapshot_and_clone(seed: u64) -> Outcome {
    let (mut simulation, _, members @ [a, ..]) = start_without_audits(seed, 3)?;
    simulation.change_snapshots(0, SnapshotCommandKind::Create, "base")?;
    start_dispute_between_members(&mut simulation, members)?;
    let (_, request) = simulation.build_clone_request(0, "base");
    assert!(simulation.submit_admin_request(request));
    let violation = simulation.read_back_snapshots(0).expect_err("block 0 is refused");
    assert!(violation.to_string().ends_with(&IoError::Unreadable.to_string()), "{violation}");
    assert_eq!(simulation.get_count("server.cloned_replicas"), 0);
    simulation.clear_violation();
    // The same flips restore the written block.
    assert!(simulation.corrupt_block_undetectably(a, 0, 0));
    simulation.read_back_snapshots(0)
}

fn keep_evicted_member_of_dispute_until_its_server_is_removed(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [a, _, c]) = start_without_audits(seed, 4)?;
    let expected = simulation.read_block(client, 0)?;
    start_dispute_between_members(&mut simulation, members)?;
    simulation.crash_server(a, CrashKind::Process);
    simulation.start_server(c);
    simulation.run_for(2 * TIMEOUT)?;
    assert_eq!((simulation.list_members(0).len(), simulation.list_learners(0)), (3, vec![a]));
    assert_region_refused(&mut simulation, client)?;
    assert!(simulation.request_server_mode(a, ServerMode::Removed));
    assert_eq!(simulation.read_block(client, 0)?, expected);
    Ok(())
}

/// B crashes before its rebuild, so its dispute remains.
fn serve_region_whose_majority_is_independent(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_without_audits(seed, 3)?;
    let expected = simulation.read_block(client, 0)?;
    assert!(simulation.corrupt_block_undetectably(b, 0, 0));
    simulation.tolerate_corruption(b);
    assert!(simulation.request_verification(0));
    let has_disputes = |simulation: &Simulation| !simulation.get_volume_config(0).disputes.is_empty();
    simulation.wait_until(TIMEOUT, "a dispute is stored", has_disputes)?;
    simulation.crash_server(b, CrashKind::Process);
    assert_eq!(simulation.read_block(client, 0)?, expected);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "the dispute ends", |simulation| !has_disputes(simulation))?;
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.find_cluster_status().map(|status| status.health), Some(Health::Healthy));
    simulation.finish().map(drop)
}
