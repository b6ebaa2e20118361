//! Defects that random runs found. Unlike a seed, a script still reaches its sequence after the code changes.

use std::time::Duration;

use tervol_api::CreateVolumeRequest;
use tervol_controller::AdminRequest;
use tervol_protocol::{BLOCKS_PER_REGION, ControlRequest, Message, REGION_BYTES};
use tervol_sim::{Address, Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};
use tervol_storage::{DiskOperation, FileName};

use crate::support::*;

/// Exceeds the checkpoint interval, so all blocks are in their data files afterwards.
const WRITEBACK_DURATION: Duration = Duration::from_secs(3);
const BLOCK: u64 = INITIAL_BLOCKS[1];

define_tests!(
    sole_member_repairs_a_block_from_a_learner,
    late_repair_spares_a_newer_block_with_an_unreadable_stamp,
    read_error_during_a_table_merge_loses_no_entry,
    repair_survives_a_crash_and_then_a_power_loss,
    member_that_misses_the_first_election_blocks_no_later_one,
    late_config_does_not_revive_a_deleted_replica,
    gateway_limits_its_streams_on_a_lossy_path,
    repeated_mismatch_report_counts_once,
    recovered_log_stays_within_its_bound,
    slow_server_limits_what_all_its_backups_receive,
    catch_up_from_sources_that_have_just_restarted,
);

/// Every change is merged into the table, and no ack is audited while the injected damage exists.
fn start_with_tables(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig::new(seed);
    config.store.replica_delta_limit = 0;
    config.audit_probability = 0.0;
    let (mut simulation, client, members) = start_cluster(config)?;
    simulation.run_for(WRITEBACK_DURATION)?;
    Ok((simulation, client, members))
}

fn create_volume(simulation: &mut Simulation, name: &str) {
    let request = CreateVolumeRequest {
        name: name.to_owned(),
        size_bytes: 1 << 20,
        idempotency_token: None,
        import_token: None,
        pool: Default::default(),
    };
    assert!(simulation.submit_admin_request(AdminRequest::CreateVolume(request)));
}

fn sole_member_repairs_a_block_from_a_learner(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_with_tables(seed)?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.crash_server(c, CrashKind::Process);
    // D has copied the block, and the proof has yet to read it.
    simulation.wait_for_message(TIMEOUT, |envelope| {
        let Message::ControlRequest(request) = &envelope.message else { return false };
        matches!(&**request, ControlRequest::ProposeMembers(proposal) if proposal.members.len() == 1)
    })?;
    assert!(simulation.corrupt_block(a, 0, BLOCK));
    let rule = simulation.intercept_kind(RuleAction::Hold, MessageKind::CompleteRebuild);
    simulation.wait_until(TIMEOUT, "A is the sole member", |simulation| simulation.list_members(0) == [a])?;
    simulation.submit_read(client, get_block_bytes(BLOCK));
    simulation
        .wait_until(TIMEOUT, "A repairs the block", |simulation| simulation.get_server_counters(a).repairs > 0)?;
    assert_eq!(simulation.list_members(0), [a]);
    simulation.release_messages(rule);
    simulation.wait_until(TIMEOUT, "D is promoted", |simulation| simulation.list_members(0).len() > 1)?;
    simulation.read_block(client, BLOCK)?;
    simulation.finish().map(drop)
}

fn late_repair_spares_a_newer_block_with_an_unreadable_stamp(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_with_tables(seed)?;
    let rule = simulation.add_rule(RuleAction::Hold, move |envelope| {
        envelope.get_kind() == MessageKind::Repair && envelope.destination == Address::Server(a)
    });
    assert!(simulation.corrupt_block(a, 0, BLOCK));
    simulation.submit_read(client, get_block_bytes(BLOCK));
    simulation.wait_for_held_message(rule)?;
    let newer_write = simulation.write_block(client, BLOCK)?;
    simulation.run_for(WRITEBACK_DURATION)?;
    // Evicts the block's table page from the cache, so that the merge reads it.
    simulation.read_block(client, INITIAL_BLOCKS[2])?;
    simulation.read_block(client, INITIAL_BLOCKS[3])?;
    simulation.fail_next_reads(a, 1);
    let oldest_reply = simulation.take_held_messages(rule).swap_remove(0);
    simulation.deliver_message(oldest_reply);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.fail_next_reads(a, 0);
    assert_eq!(simulation.read_block(client, BLOCK)?, [newer_write]);
    simulation.finish().map(drop)
}

fn read_error_during_a_table_merge_loses_no_entry(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_with_tables(seed)?;
    simulation.fail_next_reads(b, 1);
    simulation.write_block(client, BLOCK + 1)?;
    simulation.run_for(WRITEBACK_DURATION)?;
    simulation.move_primary(b)?;
    simulation.read_block(client, BLOCK)?;
    assert_eq!(simulation.get_count("server.damaged_reads"), 0);
    simulation.finish().map(drop)
}

fn repair_survives_a_crash_and_then_a_power_loss(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_with_tables(seed)?;
    assert!(simulation.corrupt_block(a, 0, BLOCK));
    simulation.read_block(client, BLOCK)?;
    simulation.run_for(SETTLE_DURATION)?;
    for kind in [CrashKind::Process, CrashKind::PowerLoss] {
        simulation.restart_server(a, kind);
        simulation.wait_until_healthy(TIMEOUT)?;
    }
    simulation.finish().map(drop)
}

fn member_that_misses_the_first_election_blocks_no_later_one(seed: u64) -> Outcome {
    let mut simulation = Simulation::start(SimulationConfig::new(seed))?;
    let get_config = |simulation: &Simulation| Some(simulation.get_cluster_state().find_volume("new")?.config.clone());
    create_volume(&mut simulation, "new");
    simulation.wait_until(TIMEOUT, "the volume exists", |simulation| get_config(simulation).is_some())?;
    let absent = simulation.find_server(&get_config(&simulation).expect("the volume exists").members[0].location);
    simulation.crash_server(absent, CrashKind::PowerLoss);
    let find_primary = |simulation: &Simulation| get_config(simulation)?.find_primary_location().cloned();
    simulation.wait_until(TIMEOUT, "a primary is elected", |simulation| find_primary(simulation).is_some())?;
    simulation.destroy_server(simulation.find_server(&find_primary(&simulation).expect("a primary is elected")));
    simulation.finish().map(drop)
}

fn late_config_does_not_revive_a_deleted_replica(seed: u64) -> Outcome {
    let mut simulation = Simulation::start(SimulationConfig::new(seed))?;
    let rule = simulation.intercept_kind(RuleAction::Copy, MessageKind::Config);
    create_volume(&mut simulation, "new");
    simulation.run_for(SETTLE_DURATION)?;
    assert!(simulation.request_deletion("new".to_owned()));
    simulation.run_for(SETTLE_DURATION)?;
    let election_count = simulation.get_count("server.elections_won");
    assert!(!simulation.get_held_messages(rule).is_empty());
    simulation.release_messages(rule);
    let message =
        simulation.run_until_message(SETTLE_DURATION, |envelope| envelope.get_kind() == MessageKind::SealReport)?;
    assert!(message.is_none() && simulation.get_count("server.elections_won") == election_count);
    simulation.finish().map(drop)
}

fn gateway_limits_its_streams_on_a_lossy_path(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_cluster(SimulationConfig::new(seed))?;
    simulation.intercept_kind(RuleAction::Drop, MessageKind::GuestWrite);
    simulation.submit_write(client, get_block_bytes(0));
    simulation.submit_read(client, get_block_bytes(BLOCK));
    simulation.run_for(Duration::from_secs(1))?;
    let stream_count = simulation.get_count("gateway.opened_streams");
    assert!((10..=102).contains(&stream_count), "stream_count={stream_count}");
    simulation.finish().map(drop)
}

fn repeated_mismatch_report_counts_once(seed: u64) -> Outcome {
    let (mut simulation, _, [_, _, c]) =
        start_cluster(SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) })?;
    // Read errors remove only a learner that has never been a member.
    simulation.wipe_disk(c);
    simulation.start_server(c);
    simulation.wait_for_kind(MessageKind::RebuildStarted)?;
    simulation.fail_next_reads(c, u32::MAX);
    let report = simulation.wait_for_message(TIMEOUT, is_digest_mismatch)?;
    (0..40).for_each(|_| simulation.deliver_message(report.clone()));
    simulation.wait_until(TIMEOUT, "the learner is removed", |simulation| simulation.list_learners(0).is_empty())?;
    simulation.finish().map(drop)
}

fn recovered_log_stays_within_its_bound(seed: u64) -> Outcome {
    let mut config = SimulationConfig::new(seed);
    config.store.wal_bytes = 2 << 20;
    config.store.min_redirect_bytes = u64::MAX;
    config.replication_limits.volume_retention_bytes = 64 << 10;
    config.replication_limits.window_bytes = 16 << 10;
    let (mut simulation, client, [a, ..]) = start_cluster(config)?;
    let first_write = simulation.submit_write(client, 0..300 << 10);
    simulation.wait_for_success(TIMEOUT, first_write)?;
    simulation.run_for(Duration::from_millis(20))?;
    // Only the record becomes durable: neither a later batch with a commit marker, nor a checkpoint.
    simulation.stall_disk(
        a,
        |operation| !matches!(operation, DiskOperation::Write { file: FileName::Wal, data, .. } if data.len() > 4096),
    );
    simulation.submit_write(client, 0..300 << 10);
    simulation.run_for(Duration::from_millis(20))?;
    simulation.crash_server(a, CrashKind::PowerLoss);
    simulation.finish().map(drop)
}

/// One window per volume would exceed the server's budget. The other two servers commit the writes meanwhile.
fn slow_server_limits_what_all_its_backups_receive(seed: u64) -> Outcome {
    const SLOW_SERVER: usize = 0;
    const WRITE_BYTES: u64 = 8 << 10;
    let mut config = SimulationConfig::new(seed);
    config.server_count = 3;
    config.volume_count = 12;
    config.audit_probability = 0.0;
    config.store.wal_bytes = 8 << 20;
    config.replication_limits.server_retention_bytes = 2 << 20;
    let mut simulation = Simulation::start(config)?;
    let volumes: Vec<_> = (0..12).filter(|volume| simulation.find_primary(*volume) != Some(SLOW_SERVER)).collect();
    let clients: Vec<_> =
        volumes.iter().map(|volume| simulation.attach_volume(0, *volume, false)).collect::<Outcome<_>>()?;
    simulation.stall_disk(SLOW_SERVER, |_| true);
    for round in 0..192 / volumes.len() {
        let writes: Vec<_> = clients.iter().map(|client| simulation.submit_write(*client, 0..WRITE_BYTES)).collect();
        writes.into_iter().try_for_each(|write| simulation.wait_for_success(TIMEOUT, write))?;
        if round == 0 {
            // The replies to the next heartbeats carry the smaller window.
            simulation.run_for(SETTLE_DURATION)?;
        }
    }
    let replicas = volumes.iter().filter_map(|volume| simulation.inspect_replica(SLOW_SERVER, *volume));
    let pending_bytes: u64 =
        replicas.map(|replica| (replica.last_position.lsn.0 - replica.durable_lsn.0) * WRITE_BYTES).sum();
    let tolerance_bytes = volumes.len() as u64 * WRITE_BYTES;
    assert!(pending_bytes.abs_diff(1 << 20) <= tolerance_bytes, "seed={seed} pending_bytes={pending_bytes}");
    simulation.resume_disk(SLOW_SERVER);
    simulation.finish().map(drop)
}

/// The base lane reads unchanged regions until their group is loaded, and waits for their proof. By then the proof knows
/// that they are unchanged.
fn catch_up_from_sources_that_have_just_restarted(seed: u64) -> Outcome {
    let mut config =
        SimulationConfig { server_count: 3, volume_bytes: 288 * REGION_BYTES, ..SimulationConfig::new(seed) };
    // Only a group with a frame has to be read from the disk.
    config.store.map_bytes = 1 << 20;
    config.store.tail_change_limit = 8;
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    (256..288).try_for_each(|region| simulation.write_block(client, region * BLOCKS_PER_REGION).map(drop))?;
    simulation.run_for(WRITEBACK_DURATION)?;
    simulation.crash_server(c, CrashKind::Process);
    simulation.write_blocks(client, [0, 287 * BLOCKS_PER_REGION])?;
    simulation.wait_until(TIMEOUT, "C is evicted", |simulation| !simulation.list_members(0).contains(&c))?;
    simulation.run_for(WRITEBACK_DURATION)?;
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    [a, b, c].into_iter().for_each(|server| simulation.start_server(server));
    simulation.wait_until(TIMEOUT, "C is promoted", |simulation| simulation.list_members(0).contains(&c))?;
    simulation.finish().map(drop)
}
