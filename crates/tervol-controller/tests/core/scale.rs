//! The loss of a rack in a simulated fleet. Prints the core's time for each step; Raft and sockets are not included.

use std::collections::BTreeSet;
use std::time::Instant;

use tervol_controller::api::{EventKind, Health};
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
    measure_step("create all volumes", || {
        for index in 0..volume_count {
            fixture.create_volume(&format!("volume-{index}")).unwrap();
            fixture.sent.clear();
        }
    });
    let replica_counts = || fixture.core.get_state().get_servers().values().map(|server| server.load.volumes.len());
    println!("replicas per server: {} to {}", replica_counts().min().unwrap(), replica_counts().max().unwrap());
    measure_step("10 s idle", || fixture.run_for(TIMEOUT * 10));
    let snapshot = measure_step("encode a snapshot", || postcard::to_stdvec(fixture.core.get_state()).unwrap());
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
                ControlRequest::SuspectPrimary { volume_id: config.volume_id, epoch: config.epoch },
            );
        }
        fixture.settle();
    });
    for config in list_affected(&fixture) {
        let members: Vec<_> = config
            .iter_locations()
            .filter(|location| !is_in_rack(location))
            .map(|location| location.replica_id)
            .collect();
        assert_eq!(members.len(), 2);
        let VolumeConfig { volume_id, epoch, config_version, .. } = config;
        let proposal = MembershipProposal { volume_id, epoch, config_version, members, proof: None };
        fixture.send(config.find_primary_location().unwrap().server_id, ControlRequest::ProposeMembers(proposal));
    }
    fixture.run_for(REPLACEMENT_DELAY - TIMEOUT / 2);
    measure_step("place and admit all replacements", || fixture.run_for(TIMEOUT / 2));
    let status = measure_step("get the status", || fixture.core.read_status(fixture.now).unwrap().get_cluster_status());
    println!("rebuild_count={}", status.rebuild_count);

    assert_eq!((status.health, status.degraded_volume_count), (Health::Degraded, configs.len()));
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), configs.len() as u64);
    assert!(status.rebuild_count > 0);
    for server in fixture.core.get_state().get_servers().values() {
        assert!(server.load.source_count <= 2 && server.load.target_count <= 2);
    }
}

#[test]
fn survive_rack_loss() {
    lose_rack(240, 1000);
}

#[test]
#[ignore = "a measurement: run with --release -- --ignored --nocapture"]
fn measure_rack_loss_at_fleet_size() {
    lose_rack(2400, 40_000);
    lose_rack(9600, 160_000);
}
