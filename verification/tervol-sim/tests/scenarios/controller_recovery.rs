//! The controllers lose their state, and reconstruct it from the servers.

mod absent_members;
mod forced_recoveries;
mod returning_disks;

use rand::prelude::*;
use tervol_api::{UnclaimedState, UnclaimedVolume};
use tervol_controller::RecoveryCommand;
use tervol_sim::Address::{Controller, Server};
use tervol_sim::{CrashKind, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(
    recover_repeatedly_under_random_faults,
    keep_holder_and_refuse_other_gateways,
    keep_fence_that_only_the_lost_controllers_knew,
    wait_for_current_replica_instead_of_using_stale_one,
    keep_diverged_replicas_until_discarded,
    ignore_controllers_with_outdated_state,
);

pub fn recover_from_servers(simulation: &mut Simulation, server_count: usize) -> Outcome {
    simulation.replace_controllers(Vec::new())?;
    simulation.start_controller_recovery(None, server_count)?;
    simulation.finish_controller_recovery()
}

pub fn admit_gateway(simulation: &mut Simulation) {
    simulation.commit_recovery_command(RecoveryCommand::AdmitGateway { gateway: "gateway-0".into() });
}

fn is_attachment_granted(simulation: &mut Simulation, gateway: usize) -> Outcome<bool> {
    let client = simulation.request_attachment(gateway, 0, false);
    simulation.run_for(10 * SETTLE_DURATION)?;
    Ok(simulation.is_attached(client))
}

fn list_unclaimed_states(simulation: &Simulation) -> Vec<(UnclaimedState, usize)> {
    let volumes = simulation.get_cluster_state().list_unclaimed_volumes();
    volumes.iter().map(|volume| (volume.state, volume.replica_ids.len())).collect()
}

fn discard_unclaimed_replicas(simulation: &mut Simulation) {
    for UnclaimedVolume { volume_id, replica_ids, .. } in simulation.get_cluster_state().list_unclaimed_volumes() {
        simulation.commit_recovery_command(RecoveryCommand::DiscardReplicas { volume_id, replica_ids });
    }
}

fn run_for_random_time(simulation: &mut Simulation, random: &mut SmallRng) -> Outcome {
    simulation.run_for(SETTLE_DURATION.mul_f64(2f64.powf(random.random_range(-8.0..5.0))))
}

/// Each disaster interrupts failovers and rebuilds under load, and servers and the leader fail during each recovery.
fn recover_repeatedly_under_random_faults(seed: u64) -> Outcome {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut simulation = Simulation::start(SimulationConfig { volume_count: 3, ..SimulationConfig::new(seed) })?;
    let server_count = simulation.get_config().server_count;
    let mut survivors = vec![None];
    simulation.start_workload();
    for _ in 0..3 {
        survivors.push(Some(simulation.get_cluster_state().clone()));
        let failed_server = random.random_range(0..server_count);
        simulation.crash_server(failed_server, CrashKind::PowerLoss);
        run_for_random_time(&mut simulation, &mut random)?;
        if random.random() {
            simulation.start_server(failed_server);
            run_for_random_time(&mut simulation, &mut random)?;
        }
        let lost_state = simulation.get_cluster_state().clone();
        simulation.destroy_controllers(&[]);
        let restart_probability = *[0.0, 0.3, 1.0].choose(&mut random).expect("the list is not empty");
        for server in (0..server_count).filter(|_| random.random_bool(restart_probability)) {
            simulation.restart_server(server, CrashKind::PowerLoss);
        }
        let is_omitted: bool = random.random();
        simulation.crash_server(failed_server, CrashKind::PowerLoss);
        if !is_omitted {
            simulation.start_server(failed_server);
        }

        simulation.replace_controllers(Vec::new())?;
        let survivor = survivors.choose(&mut random).expect("the list is not empty");
        simulation.start_controller_recovery(survivor.as_ref(), server_count - usize::from(is_omitted))?;
        run_for_random_time(&mut simulation, &mut random)?;
        if random.random() {
            simulation.restart_server(random.random_range(0..server_count), CrashKind::PowerLoss);
            simulation.remove_controller_quorum(&[]);
            simulation.restore_controller_quorum();
        }
        simulation.finish_controller_recovery()?;
        simulation.start_server(failed_server);
        simulation.run_for(10 * SETTLE_DURATION)?;
        // All servers have reported, so the checks expect that this loses nothing.
        for volume in simulation.get_cluster_state().list_unclaimed_volumes() {
            simulation.commit_recovery_command(RecoveryCommand::AcceptVolume {
                volume_id: volume.volume_id,
                replica_id: volume.replica_ids.first().copied(),
            });
        }
        simulation.wait_until_healthy(TIMEOUT)?;
        for (volume_id, lost) in lost_state.get_volumes() {
            let config = &simulation.get_cluster_state().get_volumes()[volume_id].config;
            assert!(config.epoch > lost.config.epoch && config.revision > lost_state.get_revision());
        }
    }
    discard_unclaimed_replicas(&mut simulation);
    assert_eq!(simulation.finish()?.get_count("server.digest_mismatches"), 0);
    Ok(())
}

fn keep_holder_and_refuse_other_gateways(seed: u64) -> Outcome {
    let (mut simulation, _, _) = start_cluster(SimulationConfig::new(seed))?;
    let survivor = simulation.get_cluster_state().clone();
    let client = simulation.attach_volume(1, 0, true)?;
    let expected = simulation.write_block(client, 0)?;
    simulation.destroy_controllers(&[]);
    simulation.replace_controllers(Vec::new())?;
    simulation.start_controller_recovery(Some(&survivor), simulation.get_config().server_count)?;
    simulation.finish_controller_recovery()?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.release_client(client);
    simulation.run_for(SETTLE_DURATION)?;
    simulation.restart_gateway();
    assert!(!is_attachment_granted(&mut simulation, 0)?);
    assert!(is_attachment_granted(&mut simulation, 1)?);
    simulation.finish().map(drop)
}

/// A forced detach leaves no log record. The survivor still has the attachment, and the servers forget their configs.
fn keep_fence_that_only_the_lost_controllers_knew(seed: u64) -> Outcome {
    let (mut simulation, _, members) = start_cluster(SimulationConfig::new(seed))?;
    let survivor = simulation.get_cluster_state().clone();
    assert!(simulation.request_forced_detach(0));
    simulation.run_for(SETTLE_DURATION)?;
    simulation.destroy_controllers(&[]);
    members.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
    simulation.replace_controllers(Vec::new())?;
    simulation.start_controller_recovery(Some(&survivor), simulation.get_config().server_count)?;
    simulation.finish_controller_recovery()?;
    simulation.restart_gateway();
    assert!(!is_attachment_granted(&mut simulation, 0)?);
    admit_gateway(&mut simulation);
    assert!(is_attachment_granted(&mut simulation, 0)?);
    simulation.finish().map(drop)
}

/// Saves a write on A and B only, and recovers the controllers without these two. With an odd seed, C keeps running.
fn recover_with_stale_replica_only(seed: u64) -> Outcome<(Simulation, [usize; 2], tervol_sim::WriteId)> {
    let config = SimulationConfig { replacement_delay: TIMEOUT, ..SimulationConfig::new(seed) };
    let (mut simulation, client, [a, b, c]) = start_cluster(config)?;
    let append_rule = simulation.drop_appends_to(c);
    let write = simulation.write_block(client, 0)?;
    simulation.destroy_controllers(&[]);
    [a, b].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::PowerLoss));
    simulation.disable_rule(append_rule);
    if seed.is_multiple_of(2) {
        simulation.restart_server(c, CrashKind::PowerLoss);
    }
    simulation.restart_gateway();
    let server_count = simulation.get_config().server_count;
    recover_from_servers(&mut simulation, server_count - 2)?;
    simulation.run_for(10 * SETTLE_DURATION)?;
    assert_eq!(list_unclaimed_states(&simulation), [(UnclaimedState::Unconfirmed, 1)]);
    assert!(simulation.find_volume_config(0).is_none());
    Ok((simulation, [a, b], write))
}

fn wait_for_current_replica_instead_of_using_stale_one(seed: u64) -> Outcome {
    let (mut simulation, [a, b], expected) = recover_with_stale_replica_only(seed)?;
    simulation.start_server(a);
    simulation.wait_until(TIMEOUT, "the volume exists", |simulation| simulation.find_volume_config(0).is_some())?;
    simulation.destroy_server(b);
    admit_gateway(&mut simulation);
    let client = simulation.attach_volume(0, 0, false)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}

/// The accepted replica lacks a saved write, so its server stays away from the election, whose check would report that.
fn keep_diverged_replicas_until_discarded(seed: u64) -> Outcome {
    let (mut simulation, holders, _) = recover_with_stale_replica_only(seed)?;
    let volume_id = simulation.get_cluster_state().list_unclaimed_volumes()[0].volume_id;
    simulation.commit_recovery_command(RecoveryCommand::AcceptVolume { volume_id, replica_id: None });
    simulation.cut_both_directions(Controller, Server(simulation.list_members(0)[0]));
    for _ in 0..2 {
        holders.into_iter().for_each(|server| simulation.restart_server(server, CrashKind::PowerLoss));
        simulation.run_for(20 * SETTLE_DURATION)?;
        assert_eq!(list_unclaimed_states(&simulation), [(UnclaimedState::Diverged, 2)]);
        assert_eq!(holders.map(|server| simulation.count_stored_replicas(server)), [1, 1]);
    }
    discard_unclaimed_replicas(&mut simulation);
    simulation.run_for(20 * SETTLE_DURATION)?;
    assert_eq!(holders.map(|server| simulation.count_stored_replicas(server)), [0, 0]);
    Ok(())
}

/// The controllers return first with a state from before the volume's creation, then with one from before a recovery.
fn ignore_controllers_with_outdated_state(seed: u64) -> Outcome {
    let (mut simulation, client, members) = start_cluster(SimulationConfig::new(seed))?;
    let expected = simulation.write_block(client, 0)?;
    let server_count = simulation.get_config().server_count;
    let log = simulation.copy_controller_log();
    let is_creation = |command| matches!(command, &tervol_controller::Command::CreateVolume { .. });
    let early_log = log[..log.iter().position(is_creation).expect("the volume was created")].to_vec();
    for outdated_log in [early_log, log] {
        simulation.destroy_controllers(&[]);
        simulation.replace_controllers(outdated_log)?;
        // Registrations would advance the revision past the IDs of the replicas.
        for _ in 0..8 {
            (0..server_count).for_each(|server| simulation.restart_server(server, CrashKind::Process));
            simulation.run_for(3 * SETTLE_DURATION)?;
        }
        assert_eq!(members.map(|server| simulation.count_stored_replicas(server)), [1; 3]);
        assert_eq!(simulation.find_controller_recovery().map(|status| status.refused_server_count), Some(server_count));
        simulation.destroy_controllers(&[]);
        recover_from_servers(&mut simulation, server_count)?;
        simulation.wait_until_healthy(TIMEOUT)?;
    }
    simulation.restart_gateway();
    admit_gateway(&mut simulation);
    let client = simulation.attach_volume(0, 0, false)?;
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    simulation.finish().map(drop)
}
