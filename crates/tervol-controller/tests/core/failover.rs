use std::collections::BTreeSet;

use tervol_api::{EventKind, Health};
use tervol_controller::ElectionKind;
use tervol_protocol::*;

use crate::fixture::*;

#[test]
fn require_all_backups_while_controller_hears_primary() {
    let (mut fixture, [primary, first_backup, second_backup]) = Fixture::with_volume(3);
    fixture.suspect_primary(NodeId::Gateway(GatewayId(2)));
    fixture.suspect_primary(NodeId::Server(first_backup));
    fixture.run_for(TIMEOUT * 3);
    fixture.suspect_primary(NodeId::Server(second_backup));
    assert_eq!(fixture.get_config().epoch, Epoch(1), "the first suspicion has expired");
    fixture.suspect_primary(NodeId::Server(first_backup));
    assert_eq!(fixture.get_config().epoch, Epoch(2));
    assert!(fixture.find_primary().is_some_and(|server_id| server_id != primary));
}

#[test]
fn replace_killed_primary_on_one_suspicion_without_waiting() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.suspect_primary(NodeId::Server(backup));
    fixture.kill_server(primary);
    assert!(fixture.find_primary().is_some_and(|server_id| server_id != primary));
    assert_eq!(fixture.get_status().health, Health::Degraded);
}

#[test]
fn elect_attached_volume_before_detached_one() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    (0..5).for_each(|index| drop(fixture.create_volume(&format!("idle-{index}")).unwrap()));
    let count_primaries = |fixture: &Fixture| fixture.core.get_state().get_servers()[&primary].load.primary_count;
    fixture.attach(GATEWAY, 1, false).unwrap().unwrap();
    let VolumeConfig { volume_id, epoch, .. } = fixture.get_config();
    fixture.kill_server(primary);
    assert_eq!(count_primaries(&fixture), 2);
    fixture.send(backup, ControlRequest::SuspectPrimary { volume_id, epoch, is_provisional: true });
    assert!(count_primaries(&fixture) == 1 && fixture.find_primary() != Some(primary));
    fixture.run_for(TIMEOUT / 4);
    assert_eq!(count_primaries(&fixture), 0);
}

#[test]
fn replace_all_primaries_of_silent_server_on_suspicion_of_one() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    (0..5).for_each(|index| drop(fixture.create_volume(&format!("idle-{index}")).unwrap()));
    let count_primaries = |fixture: &Fixture| fixture.core.get_state().get_servers()[&primary].load.primary_count;
    fixture.get_server(primary).is_running = false;
    fixture.run_for(TIMEOUT * 2);
    assert_eq!(count_primaries(&fixture), 2);
    fixture.suspect_primary(NodeId::Server(backup));
    assert_eq!(count_primaries(&fixture), 0);
}

#[test]
fn replace_primary_that_resigns_or_has_stalled_disk() {
    let (mut fixture, [primary, ..]) = Fixture::with_volume(3);
    fixture.suspect_primary(NodeId::Server(primary));
    let successor = fixture.find_primary().unwrap();
    assert_ne!(successor, primary);
    fixture.get_server(successor).is_disk_stalled = true;
    fixture.run_for(TIMEOUT);
    fixture.suspect_primary(NodeId::Server(primary));
    assert!(fixture.find_primary().is_some_and(|server_id| server_id != successor));
}

#[test]
fn replace_silent_primary_only_if_quorum_is_reachable() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.get_server(primary).is_running = false;
    fixture.run_for(TIMEOUT * 3);
    fixture.kill_server(backup);
    fixture.run_for(TIMEOUT * 20);
    assert_eq!(fixture.get_config().epoch, Epoch(1));
    fixture.restart_server(backup, |_| {});
    assert!(fixture.find_primary().is_some_and(|server_id| server_id != primary));
}

#[test]
fn back_off_and_rotate_while_gateway_reaches_no_server() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let mut primaries = Vec::new();
    for _ in 0..120 {
        fixture.suspect_primary(GATEWAY);
        primaries.push(fixture.find_primary().unwrap());
        fixture.run_for(TIMEOUT / 2);
    }
    primaries.dedup();
    assert_eq!(primaries[..3].iter().collect::<BTreeSet<_>>().len(), 3);
    // At 0, 0.5, 1, 2, 4, 8, 16 and 32 s.
    assert_eq!(fixture.count_events(EventKind::ElectionStarted), 8);

    let primary = fixture.find_primary().unwrap();
    fixture.kill_server(primary);
    fixture.suspect_primary(GATEWAY);
    assert!(fixture.find_primary().is_some_and(|server_id| server_id != primary), "no backoff for a dead primary");
    let kinds = [ElectionKind::SuspectedByGateway, ElectionKind::SuspectedAndLost];
    assert_eq!(kinds.map(|kind| fixture.core.get_state().count_elections(kind)), [8, 1]);
}

#[test]
fn assume_servers_alive_after_leader_change_or_pause() {
    for is_leader_replaced in [true, false] {
        let (mut fixture, [_, backup, _]) = Fixture::with_volume(4);
        let revision = fixture.core.get_state().get_revision();
        fixture.now = fixture.now + REPLACEMENT_DELAY * 2;
        if is_leader_replaced {
            fixture.replace_leader();
            assert!(fixture.core.read_status(fixture.now).is_err());
        }
        fixture.suspect_primary(NodeId::Server(backup));
        fixture.run_for(TIMEOUT * 10);
        assert_eq!(fixture.core.get_state().get_revision(), revision);
        assert_eq!(fixture.get_status().health, Health::Healthy);
    }
}
