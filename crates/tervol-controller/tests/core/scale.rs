//! The loss of a rack in a simulated fleet. Prints the core's time for each step; Raft and sockets are not included.

use std::collections::BTreeSet;
use std::time::Instant;

use tervol_api::{EventKind, Health, RebuildLimits};
use tervol_protocol::*;

use crate::fixture::*;

const SERVERS_PER_RACK: usize = 40;

fn measure_step<T>(description: &str, step: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = step();
    println!("{description}: {:.1?}", started_at.elapsed());
    result
}

fn lose_rack(server_count: usize, volume_count: usize) {
    println!("server_count={server_count} volume_count={volume_count}");
    let build_server =
        |index| build_registration(index, format!("host-{}", index / 4), format!("rack-{}", index / SERVERS_PER_RACK));
    let mut fixture = Fixture::with_servers((0..server_count).map(build_server));
    fixture.commit(tervol_controller::Command::FinalizeUpgrade { version: ClusterVersion::V8 });
    measure_step("create all volumes", || {
        for index in 0..volume_count {
            fixture.create_volume(&format!("volume-{index}")).unwrap();
            fixture.sent.clear();
        }
    });
    let replica_counts = || fixture.core.get_state().get_servers().values().map(|server| server.load.volumes.len());
    println!("replicas per server: {} to {}", replica_counts().min().unwrap(), replica_counts().max().unwrap());
    measure_step("10 s idle", || fixture.run_for(TIMEOUT * 10));
    let snapshot =
        measure_step("encode a snapshot", || tervol_protocol::encoding::encode_tagged(fixture.core.get_state()));
    println!("snapshot_bytes={}", snapshot.len());
    measure_step("first heartbeats to a new leader", || {
        fixture.replace_leader();
        fixture.run_for(TIMEOUT / 2);
    });

    let rack: BTreeSet<_> = (0..SERVERS_PER_RACK).map(|index| ServerId::from_name(&build_server(index).name)).collect();
    let is_in_rack = |location: &ReplicaLocation| rack.contains(&location.server_id);
    let list_affected = |fixture: &Fixture| -> Vec<VolumeConfig> {
        let configs = fixture.core.get_state().get_volumes().values().map(|record| &record.config);
        configs.filter(|config| config.iter_locations().any(is_in_rack)).cloned().collect()
    };
    let configs = list_affected(&fixture);
    println!("affected_volume_count={}", configs.len());
    measure_step("fail over", || {
        rack.iter().for_each(|server_id| fixture.kill_server(*server_id));
        for config in configs.iter().filter(|config| is_in_rack(config.find_primary_location().unwrap())) {
            let backup = config.iter_locations().find(|location| !is_in_rack(location)).unwrap().server_id;
            fixture.deliver(
                NodeId::Server(backup),
                ControlRequest::SuspectPrimary {
                    volume_id: config.volume_id,
                    epoch: config.epoch,
                    is_provisional: false,
                },
            );
        }
        fixture.run_until_idle();
    });
    for config in list_affected(&fixture) {
        let members: Vec<_> = config
            .iter_locations()
            .filter(|location| !is_in_rack(location))
            .map(|location| location.replica_id)
            .collect();
        assert_eq!(members.len(), 2);
        let VolumeConfig { volume_id, epoch, config_version, .. } = config;
        let proposal =
            MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof: None };
        fixture.send(config.find_primary_location().unwrap().server_id, ControlRequest::ProposeMembers(proposal));
    }
    fixture.run_for(EXTENDED_REPLACEMENT_DELAY - TIMEOUT / 2);
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 0);
    measure_step("place and admit all replacements", || fixture.run_for(TIMEOUT / 2));
    let status = measure_step("get the status", || fixture.core.read_status(fixture.now).unwrap().get_cluster_status());
    println!("rebuild_count={}", status.rebuild_count);

    assert_eq!((status.health, status.degraded_volume_count), (Health::Degraded, configs.len()));
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), configs.len() as u64);
    assert!(status.rebuild_count > 0);
    for server in fixture.core.get_state().get_servers().values() {
        let limits = RebuildLimits::default();
        assert!(Some(server.load.source_count) <= limits.source_slots.map(u64::from));
        assert!(Some(server.load.target_count) <= limits.target_slots.map(u64::from));
    }
}

#[test]
fn survive_rack_loss() {
    lose_rack(240, 1000);
}

fn create_fleet() -> Fixture {
    let build_server = |index| build_registration(index, format!("host-{index}"), format!("rack-{index}"));
    let mut fixture = Fixture::with_servers((0..120).map(build_server));
    (0..2000).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    fixture
}

#[test]
fn spread_replicas_primaries_and_peers_evenly() {
    let fixture = create_fleet();
    let state = fixture.core.get_state();
    for server in state.get_servers().values() {
        let configs = || server.load.volumes.iter().map(|volume_id| &state.get_volumes()[volume_id].config);
        let peers: BTreeSet<_> =
            configs().flat_map(VolumeConfig::iter_locations).map(|location| location.server_id).collect();
        let (replica_count, primary_count) = (server.load.volumes.len(), server.load.primary_count);
        assert!((47..=53).contains(&replica_count), "replica_count={replica_count}");
        assert!((13..=20).contains(&primary_count), "primary_count={primary_count}");
        assert!(peers.len() >= 55, "peer_count={}", peers.len());
    }
}

/// Returns the number of rebuilds that each primary leads one timeout after the replacement of a dead server.
fn replace_dead_server() -> Vec<usize> {
    let mut fixture = create_fleet();
    let (&dead_id, server) = fixture.core.get_state().get_servers().first_key_value().unwrap();
    let volume_ids = server.load.volumes.clone();
    let list_configs = |fixture: &Fixture| {
        Vec::from_iter(volume_ids.iter().map(|id| fixture.core.get_state().get_volumes()[id].config.clone()))
    };
    fixture.kill_server(dead_id);
    fixture.run_for(TIMEOUT * 6);
    for config in list_configs(&fixture) {
        let VolumeConfig { volume_id, epoch, config_version, .. } = config;
        let survivors = config.iter_locations().filter(|location| location.server_id != dead_id);
        let members = survivors.map(|location| location.replica_id).collect();
        let proposal =
            MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof: None };
        fixture.send(config.find_primary_location().unwrap().server_id, ControlRequest::ProposeMembers(proposal));
    }
    while fixture.count_events(EventKind::LearnerPlaced) < volume_ids.len() as u64 {
        fixture.run_for(TIMEOUT / 2);
    }
    fixture.run_for(TIMEOUT);
    assert_eq!(fixture.count_events(EventKind::SessionStarted), volume_ids.len() as u64);
    let mut primaries =
        Vec::from_iter(list_configs(&fixture).iter().map(|config| config.find_primary_location().unwrap().server_id));
    primaries.sort();
    primaries.chunk_by(ServerId::eq).map(<[_]>::len).collect()
}

#[test]
fn spread_rebuilds_of_a_dead_server_over_primaries() {
    let rebuild_counts = replace_dead_server();
    assert!(rebuild_counts.iter().all(|count| *count <= 4), "rebuild_counts={rebuild_counts:?}");
}

#[test]
#[ignore = "a measurement: run with --release -- --ignored --nocapture"]
fn measure_rack_loss_at_fleet_size() {
    lose_rack(2400, 40_000);
    lose_rack(9600, 160_000);
}

#[test]
fn send_nothing_while_all_heartbeats_are_late() {
    let mut fixture = Fixture::new(20);
    for _ in 0..5 {
        fixture.now = fixture.now + TIMEOUT / 4;
        fixture.core.advance(fixture.now);
        assert_eq!(fixture.core.poll_network_output(), None);
    }
}
