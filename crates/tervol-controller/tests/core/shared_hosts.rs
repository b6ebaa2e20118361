//! Two replicas of a volume on one host are avoided, reported and separated.

use tervol_api::Health;
use tervol_protocol::ServerId;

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
