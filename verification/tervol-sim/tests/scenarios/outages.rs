//! All members stop together, and the primary A stays absent.

use tervol_protocol::{ClusterVersion, Epoch, ShardOptions};
use tervol_sim::Address::{Controller, Gateway, Server};
use tervol_sim::{Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    resume_after_clean_stop,
    resume_after_clean_stop_during_start,
    resume_after_clean_stop_with_retained_replicas,
    resume_after_clean_stop_beside_waiting_volume,
    keep_vote_after_clean_stop_with_unopenable_file,
    wait_beside_waiting_volume_after_later_crash_or_before_finalization,
    resume_with_position_of_gateway_beside_waiting_volume,
    resume_with_position_of_gateway,
    resume_on_request,
    wait_for_write_that_gateway_has_saved,
    wait_for_write_that_guest_has_read,
    resend_write_whose_reply_was_lost,
    resume_with_position_of_reading_gateway,
    wait_for_write_of_detached_volume,
    wait_for_unrecorded_snapshot,
    wait_for_snapshot_on_disk_that_was_absent,
);

/// Returns once the controllers have recorded the WAL positions since the attachment.
fn start_recorded_cluster(seed: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut cluster = start_cluster(SimulationConfig::new(seed))?;
    cluster.0.run_for(TIMEOUT / 6)?;
    Ok(cluster)
}

/// Restarts B and C after `stop_server` has stopped all members. No controller can react in between.
fn restart_backups(
    simulation: &mut Simulation,
    members: [usize; 3],
    stop_server: impl Fn(&mut Simulation, usize) -> Outcome,
) -> Outcome {
    simulation.remove_controller_quorum(&[]);
    members.into_iter().try_for_each(|server| stop_server(simulation, server))?;
    members[1..].iter().for_each(|server| simulation.start_server(*server));
    simulation.heal_network();
    simulation.restore_controller_quorum();
    Ok(())
}

fn cut_power(simulation: &mut Simulation, server: usize) -> Outcome {
    simulation.crash_server(server, CrashKind::PowerLoss);
    Ok(())
}

fn detach_volume(simulation: &mut Simulation, client: Client) -> Outcome {
    simulation.release_client(client);
    simulation.wait_until(TIMEOUT, "the volume is detached", |simulation| {
        simulation.get_volume_config(0).attachment.is_none()
    })
}

fn check_election(mut simulation: Simulation) -> Outcome {
    simulation.wait_for_election()?;
    simulation.finish().map(drop)
}

fn check_no_election(simulation: &mut Simulation) -> Outcome {
    simulation.run_for(TIMEOUT)?;
    assert_eq!(simulation.find_primary(0), None);
    Ok(())
}

fn resume_after_clean_stop(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_cluster(SimulationConfig::new(seed))?;
    simulation.crash_gateway(0, CrashKind::PowerLoss);
    restart_backups(&mut simulation, members, Simulation::stop_server)?;
    check_election(simulation)
}

fn resume_after_clean_stop_during_start(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_cluster(SimulationConfig::new(seed))?;
    simulation.crash_gateway(0, CrashKind::PowerLoss);
    restart_backups(&mut simulation, members, |simulation, server| {
        simulation.stop_server(server)?;
        simulation.start_server(server);
        simulation.stop_server(server)
    })?;
    check_election(simulation)
}

fn resume_after_clean_stop_with_retained_replicas(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    let (mut simulation, _, [a, b, c]) = start_cluster(config)?;
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.run_for(TIMEOUT / 10)?;
    simulation.recover_volume("volume-0")?.expect("two replicas are lost");
    simulation.end_faults();
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.run_for(TIMEOUT / 6)?;
    assert_eq!(simulation.find_primary(0), Some(c));
    restart_backups(&mut simulation, [c, a, b], Simulation::stop_server)?;
    simulation.wait_until(TIMEOUT, "A or B is elected", |simulation| {
        simulation.find_primary(0).is_some_and(|primary| primary != c)
    })
}

/// Volume 0 waits for A. Returns the members of volume 1, of which B and C also have volume 0.
fn create_volume_beside_waiting_volume(config: SimulationConfig) -> Outcome<(Simulation, [usize; 3])> {
    let server_shards = vec![ShardOptions { count: 1, min_replica_count: 0 }];
    let (mut simulation, _, [a, b, c]) = start_cluster(SimulationConfig { server_count: 4, server_shards, ..config })?;
    simulation.crash_gateway(0, CrashKind::PowerLoss);
    restart_backups(&mut simulation, [a, b, c], cut_power)?;
    check_no_election(&mut simulation)?;
    let request = tervol_api::CreateVolumeRequest {
        name: "volume-1".into(),
        size_bytes: 1 << 20,
        idempotency_token: None,
        import_token: None,
        pool: Default::default(),
    };
    simulation.submit_admin_request(tervol_controller::AdminRequest::CreateVolume(request));
    simulation.run_for(TIMEOUT / 6)?;
    Ok((simulation, [6 - a - b - c, b, c]))
}

/// Returns whether B or C has become the primary of volume 1 since `epoch`. Volume 0 must keep waiting.
fn is_second_volume_elected(simulation: &mut Simulation, epoch: Epoch) -> Outcome<bool> {
    check_no_election(simulation)?;
    let config = simulation.get_volume_config(1);
    Ok(config.epoch > epoch && config.primary.is_some())
}

/// With an odd seed, B and C start and stop once more without hearing a controller.
fn resume_after_clean_stop_beside_waiting_volume(seed: u64) -> Outcome {
    let (mut simulation, members) = create_volume_beside_waiting_volume(SimulationConfig::new(seed))?;
    let epoch = simulation.get_volume_config(1).epoch;
    restart_backups(&mut simulation, members, |simulation, server| {
        simulation.stop_server(server)?;
        if seed % 2 == 1 {
            simulation.cut_both_directions(Server(server), Controller);
            simulation.start_server(server);
            simulation.run_for(SETTLE_DURATION)?;
            simulation.stop_server(server)?;
        }
        Ok(())
    })?;
    assert!(is_second_volume_elected(&mut simulation, epoch)?);
    Ok(())
}

/// The second stop must not store the provisional quarantine.
fn keep_vote_after_clean_stop_with_unopenable_file(seed: u64) -> Outcome {
    let (mut simulation, [_, b, _]) = create_volume_beside_waiting_volume(SimulationConfig::new(seed))?;
    let client = simulation.attach_volume(1, 1, false)?;
    simulation.write_block(client, 0)?;
    simulation.run_for(TIMEOUT / 2)?;
    let replica_id = simulation.find_replica_id(b, 1);
    simulation.stop_server(b)?;
    simulation.cut_both_directions(Server(b), Controller);
    crate::unreadable_files::make_replica_file_unopenable(&mut simulation, b, replica_id, 0);
    simulation.start_server(b);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.stop_server(b)?;
    simulation.fail_disk_operations(b, |_| false);
    simulation.heal_network();
    simulation.start_server(b);
    simulation.run_for(SETTLE_DURATION)?;
    assert_eq!(simulation.get_count("controller.vote_lost"), 0);
    Ok(())
}

/// A stop record proves nothing about a later boot, and release 0.3.0 could not read that of a single replica.
fn wait_beside_waiting_volume_after_later_crash_or_before_finalization(seed: u64) -> Outcome {
    let is_finalized = seed % 2 == 1;
    let mut config = SimulationConfig::new(seed);
    config.initial_cluster_version = if is_finalized { config.initial_cluster_version } else { ClusterVersion(6) };
    let (mut simulation, members) = create_volume_beside_waiting_volume(config)?;
    let epoch = simulation.get_volume_config(1).epoch;
    restart_backups(&mut simulation, members, |simulation, server| {
        simulation.stop_server(server)?;
        if is_finalized {
            simulation.cut_both_directions(Server(server), Controller);
            simulation.start_server(server);
            simulation.run_for(SETTLE_DURATION)?;
        }
        cut_power(simulation, server)
    })?;
    assert!(!is_second_volume_elected(&mut simulation, epoch)?);
    Ok(())
}

/// The gateway is paused until the controllers have recorded the WAL positions of the new boots.
fn resume_with_position_of_gateway_beside_waiting_volume(seed: u64) -> Outcome {
    let (mut simulation, members) = create_volume_beside_waiting_volume(SimulationConfig::new(seed))?;
    let client = simulation.attach_volume(1, 1, false)?;
    simulation.run_for(TIMEOUT / 6)?;
    simulation.write_block(client, 1)?;
    let epoch = simulation.get_volume_config(1).epoch;
    simulation.pause_node(Gateway(1));
    restart_backups(&mut simulation, members, cut_power)?;
    assert!(!is_second_volume_elected(&mut simulation, epoch)?);
    simulation.resume_node(Gateway(1));
    assert!(is_second_volume_elected(&mut simulation, epoch)?);
    Ok(())
}

fn resume_with_position_of_gateway(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_recorded_cluster(seed)?;
    simulation.write_block(client, 1)?;
    restart_backups(&mut simulation, members, cut_power)?;
    check_election(simulation)
}

fn resume_with_position_of_reading_gateway(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_cluster(SimulationConfig::new(seed))?;
    detach_volume(&mut simulation, client)?;
    let client = simulation.attach_volume(0, 0, false)?;
    simulation.run_for(TIMEOUT / 6)?;
    simulation.read_block(client, 0)?;
    restart_backups(&mut simulation, members, cut_power)?;
    check_election(simulation)
}

fn resume_on_request(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_recorded_cluster(seed)?;
    simulation.crash_gateway(0, CrashKind::PowerLoss);
    restart_backups(&mut simulation, members, cut_power)?;
    check_no_election(&mut simulation)?;
    assert_eq!(simulation.resume_volumes(), Some(vec![Server(members[0]).to_string()]));
    check_election(simulation)
}

/// Only A and B store what `save_record` saves, and B returns on a copy from before it.
fn roll_back_backup(
    seed: u64,
    is_disk_absent_first: bool,
    save_record: impl Fn(&mut Simulation, Client) -> Outcome,
) -> Outcome {
    let (mut simulation, client, members @ [_, b, c]) = start_recorded_cluster(seed)?;
    let rule = simulation.drop_appends_to(c);
    simulation.cut_both_directions(Server(b), Controller);
    let old_disk = simulation.snapshot_disk(b);
    save_record(&mut simulation, client)?;
    if is_disk_absent_first {
        simulation.wipe_disk(b)
    } else {
        simulation.restore_disk(b, &old_disk)
    }
    restart_backups(&mut simulation, members, cut_power)?;
    simulation.disable_rule(rule);
    if is_disk_absent_first {
        simulation.run_for(TIMEOUT / 4)?;
        simulation.restore_disk(b, &old_disk);
        simulation.start_server(b);
    }
    check_no_election(&mut simulation)?;
    assert!(simulation.get_volume_config(0).members.iter().all(|member| member.has_vote));
    simulation.finish().map(drop)
}

fn create_snapshot(simulation: &mut Simulation, _: Client) -> Outcome {
    simulation.change_snapshots(0, tervol_controller::SnapshotCommandKind::Create, "last").map(drop)
}

pub fn wait_for_write_that_gateway_has_saved(seed: u64) -> Outcome {
    roll_back_backup(seed, false, |simulation, client| simulation.write_block(client, 1).map(drop))
}

pub fn wait_for_write_that_guest_has_read(seed: u64) -> Outcome {
    roll_back_backup(seed, false, |simulation, client| {
        let rule = simulation.intercept_kind(RuleAction::Drop, MessageKind::GuestSaved);
        let old_value = simulation.read_block(client, 1)?;
        simulation.submit_write(client, get_block_bytes(1));
        simulation.wait_for_kind(MessageKind::GuestSaved)?;
        assert_ne!(simulation.read_block(client, 1)?, old_value);
        let primary = simulation.find_primary(0).expect("no election has started");
        simulation.crash_server(primary, CrashKind::PowerLoss);
        simulation.disable_rule(rule);
        Ok(())
    })
}

/// No client has seen the write, so the election needs no copy of it.
fn resend_write_whose_reply_was_lost(seed: u64) -> Outcome {
    let (mut simulation, client, members @ [_, b, c]) = start_recorded_cluster(seed)?;
    let rules = [simulation.drop_appends_to(c), simulation.intercept_kind(RuleAction::Drop, MessageKind::GuestSaved)];
    simulation.cut_both_directions(Server(b), Controller);
    let (old_disk, old_value) = (simulation.snapshot_disk(b), simulation.read_block(client, 1)?);
    simulation.submit_write(client, get_block_bytes(1));
    simulation.wait_for_kind(MessageKind::GuestSaved)?;
    simulation.restore_disk(b, &old_disk);
    restart_backups(&mut simulation, members, cut_power)?;
    rules.into_iter().for_each(|rule| simulation.disable_rule(rule));
    simulation.wait_for_kind(MessageKind::GuestSaved)?;
    assert_ne!(simulation.read_block(client, 1)?, old_value);
    simulation.finish().map(drop)
}

fn wait_for_write_of_detached_volume(seed: u64) -> Outcome {
    roll_back_backup(seed, false, |simulation, client| {
        simulation.write_block(client, 1)?;
        detach_volume(simulation, client)
    })
}

pub fn wait_for_unrecorded_snapshot(seed: u64) -> Outcome {
    roll_back_backup(seed, false, create_snapshot)
}

/// The WAL positions that the controllers record meanwhile are those of the empty disk.
fn wait_for_snapshot_on_disk_that_was_absent(seed: u64) -> Outcome {
    roll_back_backup(seed, true, create_snapshot)
}
