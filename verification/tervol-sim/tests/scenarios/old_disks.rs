//! A holder of a saved write comes back without it, while the other holder is paused.

pub mod lost_tails;

use std::time::Duration;

use tervol_sim::{Address, Client, CrashKind, FileKind, Simulation, SimulationConfig, WriteFaultKind};

use crate::support::*;

define_tests!(
    wait_for_holder_after_wipe,
    wait_for_holder_after_rollback,
    wait_for_holder_after_rollback_of_one_shard,
    wait_for_holder_after_restoring_abandoned_timeline,
    keep_vote_after_unregistered_boots,
    rebuild_after_all_manifest_writes_of_a_boot_are_lost,
    elect_holder_whose_absent_disk_returns,
    keep_removed_replica_until_its_volume_has_a_primary,
);

/// Saves a write on A and B only, pauses A, and replaces the disk of B. B and C must not elect a primary.
fn lose_second_copy(
    mut simulation: Simulation,
    client: Client,
    [a, b, c]: [usize; 3],
    replace_disk: impl FnOnce(&mut Simulation),
) -> Outcome {
    let append_rule = simulation.drop_appends_to(c);
    let expected = simulation.write_block(client, 1)?;
    // One heartbeat tells the controller the WAL position of B.
    simulation.run_for(SETTLE_DURATION * 2)?;
    assert!(simulation.get_last_lsn(c) < simulation.get_last_lsn(b));
    let epoch = simulation.get_volume_config(0).epoch;
    simulation.pause_node(Address::Server(a));
    simulation.restart_gateway();
    simulation.disable_rule(append_rule);
    replace_disk(&mut simulation);
    simulation.start_server(b);

    simulation.run_for(Duration::from_secs(20))?;
    let config = simulation.get_volume_config(0);
    assert!(config.epoch > epoch && config.primary.is_none());
    let member = simulation.find_replica_id(b, 0).and_then(|replica_id| config.find_member(replica_id));
    assert!(member.is_some_and(|member| !member.has_vote), "B must stay in the set without a vote");

    simulation.resume_node(Address::Server(a));
    let client = simulation.attach_volume(0, 0, true)?;
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

fn wait_for_holder_after_wipe(seed: u64) -> Outcome {
    let (simulation, client, servers) = start_cluster(SimulationConfig::new(seed))?;
    lose_second_copy(simulation, client, servers, |simulation| simulation.wipe_disk(servers[1]))
}

pub fn wait_for_holder_after_rollback(seed: u64) -> Outcome {
    let (simulation, client, servers) = start_cluster(SimulationConfig::new(seed))?;
    let snapshot = simulation.snapshot_disk(servers[1]);
    lose_second_copy(simulation, client, servers, |simulation| simulation.restore_disk(servers[1], &snapshot))
}

/// Shard 0, which gives the server its identity, is current.
fn wait_for_holder_after_rollback_of_one_shard(seed: u64) -> Outcome {
    let server_shards = vec![tervol_protocol::ShardOptions { count: 3, min_replica_count: 0 }];
    let (simulation, client, servers) =
        start_cluster(SimulationConfig { server_shards, ..SimulationConfig::new(seed) })?;
    let old_snapshot = simulation.snapshot_disk(servers[1]);
    lose_second_copy(simulation, client, servers, |simulation| {
        simulation.restore_disk(servers[1], &simulation.snapshot_disk(servers[1]).replace_shard(2, &old_snapshot))
    })
}

/// B is rolled back and rebuilt. A copy from before the rollback then exceeds both numbers that are on record.
fn wait_for_holder_after_restoring_abandoned_timeline(seed: u64) -> Outcome {
    let (mut simulation, client, servers @ [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    let get_disk_age = |simulation: &Simulation| {
        let mut registrations =
            simulation.get_cluster_state().get_servers().values().map(|server| &server.registration);
        let registration = registrations.find(|registration| registration.name == Address::Server(b).to_string());
        registration
            .map(|registration| {
                (registration.boot_generation, registration.wal_positions.iter_positions().sum::<u64>())
            })
            .unwrap()
    };
    let old_snapshot = simulation.snapshot_disk(b);
    simulation.write_blocks(client, 0..100)?;
    simulation.restart_server(b, CrashKind::Process);
    simulation.wait_until_healthy(TIMEOUT)?;
    let (abandoned_snapshot, abandoned_age) = (simulation.snapshot_disk(b), get_disk_age(&simulation));

    simulation.restore_disk(b, &old_snapshot);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.wait_until_healthy(TIMEOUT)?;
    simulation.run_for(Duration::from_secs(6))?;
    let recorded_age = get_disk_age(&simulation);
    assert!(abandoned_age.0 >= recorded_age.0 && abandoned_age.1 > recorded_age.1 + (100 << 10));
    lose_second_copy(simulation, client, servers, |simulation| simulation.restore_disk(b, &abandoned_snapshot))
}

/// An intact disk is current even if the recorded boot is older than all that its manifest lists.
fn keep_vote_after_unregistered_boots(seed: u64) -> Outcome {
    let (mut simulation, _, [_, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.remove_controller_quorum(&[]);
    for server in [b; 70].into_iter().chain([c; 3]) {
        simulation.restart_server(server, CrashKind::Process);
        simulation.run_for(SETTLE_DURATION)?;
    }
    let statistics = simulation.finish()?;
    assert!(
        simulation.get_cluster_state().get_servers().values().any(|server| server.registration.boot_generation == 71)
    );
    assert_eq!(statistics.get_count("controller.vote_lost"), 0);
    Ok(())
}

/// B's third boot has the generation and the WAL positions of its second one, whose batches are still in the ring.
pub fn rebuild_after_all_manifest_writes_of_a_boot_are_lost(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_cluster(SimulationConfig::new(seed))?;
    simulation.crash_server(b, CrashKind::Process);
    simulation.inject_write_fault(b, WriteFaultKind::Lost, FileKind::Manifest, u32::MAX);
    simulation.start_server(b);
    for block in 0..15 {
        simulation.write_block(client, block)?;
        simulation.run_for(SETTLE_DURATION / 5)?;
    }
    simulation.crash_server(b, CrashKind::PowerLoss);
    simulation.inject_write_fault(b, WriteFaultKind::Lost, FileKind::Manifest, 0);
    simulation.start_server(b);
    simulation.wait_until(TIMEOUT, "B is evicted", |simulation| simulation.list_learners(0) == [b])?;
    simulation.wait_for_promotion(b)?;
    simulation.finish().map(drop)
}

/// Only A and B hold a write. A is destroyed, and B starts once without its disk.
fn elect_holder_whose_absent_disk_returns(seed: u64) -> Outcome {
    let (mut simulation, client, [a, b, c]) = start_cluster(SimulationConfig::new(seed))?;
    let append_rule = simulation.drop_appends_to(c);
    let expected = simulation.write_block(client, 1)?;
    simulation.destroy_server(a);
    simulation.disable_rule(append_rule);
    let disk = simulation.snapshot_disk(b);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.run_for(Duration::from_secs(5))?;
    assert!(simulation.request_server_mode(a, tervol_api::ServerMode::Removed));
    simulation.run_for(Duration::from_secs(20))?;
    assert!(simulation.get_volume_config(0).primary.is_none());
    simulation.restore_disk(b, &disk);
    simulation.start_server(b);
    assert_eq!(simulation.wait_for_election()?, b);
    assert_eq!(simulation.read_block(client, 1)?, [expected]);
    simulation.finish().map(drop)
}

/// B's replica is rebuilt on another disk. Its first disk returns while A and C are down.
fn keep_removed_replica_until_its_volume_has_a_primary(seed: u64) -> Outcome {
    let config = SimulationConfig { server_count: 3, ..SimulationConfig::new(seed) };
    let (mut simulation, _, [a, b, c]) = start_cluster(config)?;
    let replica_id = simulation.get_replica(b).replica_id;
    let disk = simulation.snapshot_disk(b);
    simulation.wipe_disk(b);
    simulation.start_server(b);
    simulation.run_for(Duration::from_secs(20))?;
    simulation.move_primary(b)?;
    [a, c].into_iter().for_each(|server| simulation.crash_server(server, CrashKind::Process));
    simulation.restore_disk(b, &disk);
    simulation.start_server(b);
    simulation.run_for(Duration::from_secs(20))?;
    assert!(simulation.snapshot_disk(b).has_replica_files(replica_id));
    [a, c].into_iter().for_each(|server| simulation.start_server(server));
    simulation.remove_awaited_server(b)?;
    simulation.run_for(Duration::from_secs(20))?;
    assert!(!simulation.snapshot_disk(b).has_replica_files(replica_id));
    simulation.finish().map(drop)
}
