//! Two replicas of a volume on one host are avoided, reported and separated.

use tervol_api::Health;
use tervol_controller::Command;
use tervol_protocol::{ClusterVersion, ServerId};

use crate::fixture::*;
use crate::operations::{complete_work, get_details};

fn move_to_host_of(fixture: &mut Fixture, server_id: ServerId, peer_id: ServerId) {
    // Host names ignore case.
    let host = format!("{} ", fixture.get_server(peer_id).registration.host.to_uppercase());
    fixture.restart_server(server_id, |registration| registration.host = host);
    fixture.run_for(TIMEOUT);
}

fn is_member(fixture: &Fixture, server_id: ServerId) -> bool {
    fixture.get_config().members.iter().any(|member| member.location.server_id == server_id)
}

#[test]
fn report_a_shared_host_that_cannot_be_repaired() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    move_to_host_of(&mut fixture, backup, primary);
    assert_eq!(fixture.get_status().health, Health::Degraded);
    let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
    assert_eq!(status.describe_safety(), "AT RISK: 1 volume has two replicas on one host");
    assert_eq!(status.repair.blocked_volume_count, 1);
    assert!(get_details(&fixture, backup).lagging_volumes.is_empty());
    fixture.set_report(&[backup], Vec::new());
    fixture.run_for(TIMEOUT);
    assert_eq!(get_details(&fixture, backup).lagging_volumes.len(), 1);
}

#[test]
fn move_a_member_off_a_shared_host() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(4);
    move_to_host_of(&mut fixture, backup, primary);
    complete_work(&mut fixture);
    assert!(is_member(&fixture, primary) && !is_member(&fixture, backup));
    assert_eq!(fixture.get_status().health, Health::Healthy);
}

#[test]
fn prefer_another_host_to_a_returning_member() {
    let (mut fixture, [primary, backup, evicted]) = Fixture::with_volume(4);
    fixture.kill_server(evicted);
    fixture.propose_members(&[primary, backup]);
    move_to_host_of(&mut fixture, evicted, backup);
    assert_ne!(fixture.find_session().unwrap().0, evicted);
}

/// Restarts a server with its own host name, as in a container.
fn restart_on_kernel(fixture: &mut Fixture, server_id: ServerId, kernel_boot_id: u64) {
    fixture.restart_server(server_id, |registration| registration.kernel_boot_id = Some(kernel_boot_id));
    fixture.run_for(TIMEOUT);
}

#[test]
fn count_servers_on_one_kernel_as_one_host_after_finalization() {
    let (mut fixture, [_, backup, other]) = Fixture::with_volume(3);
    let state = fixture.core.get_state();
    assert!(state.get_cluster_version() < ClusterVersion::V8);
    [backup, other].into_iter().for_each(|server_id| restart_on_kernel(&mut fixture, server_id, 7));
    assert_eq!(fixture.core.get_state().get_servers()[&backup].registration.kernel_boot_id, None);

    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
    [backup, other].into_iter().for_each(|server_id| restart_on_kernel(&mut fixture, server_id, 7));
    let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
    assert_eq!(status.describe_safety(), "AT RISK: 1 volume has two replicas on one host");
    assert_eq!(get_details(&fixture, backup).status.host, get_details(&fixture, other).status.host);
    for server_id in [backup, other] {
        let status = get_details(&fixture, server_id).status;
        assert_eq!(status.get_own_host(), fixture.get_server(server_id).registration.host);
    }
    let error = fixture.create_volume("later").unwrap_err();
    assert!(error.to_string().contains("1 share a host"), "error={error}");

    // One of them moves to another machine.
    restart_on_kernel(&mut fixture, other, 8);
    assert_eq!(fixture.get_status().health, Health::Healthy);
    fixture.create_volume("later").unwrap();
}

#[test]
fn place_no_replica_beside_member_that_has_not_returned_from_reboot() {
    let (mut fixture, members @ [primary, backup, lost]) = Fixture::with_volume(4);
    let spare = *fixture.servers.keys().find(|server_id| !members.contains(server_id)).unwrap();
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
    [backup, spare].into_iter().for_each(|server_id| restart_on_kernel(&mut fixture, server_id, 7));
    fixture.kill_server(lost);
    fixture.propose_members(&[primary, backup]);
    fixture.kill_server(backup);
    restart_on_kernel(&mut fixture, spare, 8);
    fixture.run_for(TIMEOUT * 2);
    fixture.replace_leader();
    fixture.run_for(REPLACEMENT_DELAY * 3);
    assert!(fixture.get_config().iter_locations().all(|location| location.server_id != spare));
}

#[test]
fn separate_racks_after_a_rack_returns() {
    let build_server = |index| build_registration(index, format!("host-{index}"), format!("rack-{}", index % 3));
    let mut fixture = Fixture::with_servers((0..6).map(build_server));
    let lost_servers = fixture.servers.iter().filter(|(_, server)| server.registration.rack == "rack-0");
    let lost_ids = Vec::from_iter(lost_servers.map(|(server_id, _)| *server_id));
    lost_ids.iter().for_each(|server_id| fixture.kill_server(*server_id));
    fixture.create_volume("db").unwrap();
    fixture.run_for(TIMEOUT * 80);
    lost_ids.iter().for_each(|server_id| fixture.restart_server(*server_id, |_| {}));
    fixture.run_for(TIMEOUT * 50);
    assert_eq!(fixture.get_config().retiring_member, None);
    fixture.run_for(TIMEOUT * 30);
    complete_work(&mut fixture);
    assert_eq!(lost_ids.iter().filter(|server_id| is_member(&fixture, **server_id)).count(), 1);
    assert_eq!(fixture.count_events(tervol_api::EventKind::MoveStarted), 1);
}
