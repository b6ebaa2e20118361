//! Members that replay their missed writes, are pinned, or have not read all their blocks since their start.

use tervol_api::{EventKind, Health, ReplicaState, ServerDetails, ServerMode};
use tervol_controller::{AdminRequest, Command};
use tervol_protocol::*;

use crate::fixture::*;

fn create_cluster(server_count: usize) -> (Fixture, [ServerId; 3]) {
    let (mut fixture, servers) = Fixture::with_volume(server_count);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
    (fixture, servers)
}

fn get_details(fixture: &mut Fixture, server_id: ServerId) -> ServerDetails {
    let name = fixture.get_server(server_id).registration.name.clone();
    fixture.core.read_status(fixture.now).unwrap().get_server(&name).unwrap()
}

fn get_state(fixture: &Fixture, server_id: ServerId) -> ReplicaState {
    let replica_id = fixture.get_replica(server_id);
    fixture.get_status().replicas.iter().find(|replica| replica.replica_id == replica_id).unwrap().state
}

fn set_mode(fixture: &mut Fixture, server_id: ServerId, mode: ServerMode) {
    let name = fixture.get_server(server_id).registration.name.clone();
    fixture.submit(AdminRequest::SetServerMode { name, mode }).unwrap();
}

fn report_unverified(fixture: &mut Fixture, server_id: ServerId) {
    let unverified_volumes = vec![fixture.get_config().volume_id];
    let report = VerificationReport { unverified_volumes, remaining_bytes: 1 << 20, ..VerificationReport::default() };
    fixture.get_server(server_id).verification = Some(report);
    fixture.run_for(TIMEOUT);
}

pub fn report_backlog(fixture: &mut Fixture, silent: &[ServerId], replaying: &[ServerId], pinned: ServerId) {
    fixture.set_report(silent, Vec::new());
    let replaying_members = replaying.iter().map(|server_id| fixture.get_replica(*server_id)).collect();
    let pinned_member = Some(fixture.get_replica(pinned));
    let report = &mut fixture.get_server(fixture.find_primary().unwrap()).reports[0];
    (report.replaying_members, report.pinned_member) = (replaying_members, pinned_member);
    fixture.run_for(TIMEOUT);
}

#[test]
fn report_restarted_member_as_verifying_until_a_heartbeat_omits_it() {
    let (mut fixture, [_, backup, _]) = create_cluster(3);
    fixture.restart_server(backup, |_| {});
    report_unverified(&mut fixture, backup);
    for _ in 0..2 {
        assert_eq!(
            (get_state(&fixture, backup), fixture.get_status().health),
            (ReplicaState::Verifying, Health::Verifying)
        );
        let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
        assert_eq!((status.health, status.verification.remaining_bytes), (Health::Verifying, 1 << 20));
        assert!(!status.describe_safety().contains("Safe"));
        let details = get_details(&mut fixture, backup);
        assert_eq!((details.unverified_volumes, details.lagging_volumes), (vec!["db".into()], Vec::new()));
        fixture.replace_leader();
        fixture.run_for(TIMEOUT);
    }
    fixture.get_server(backup).verification = None;
    fixture.run_for(TIMEOUT);
    assert_eq!((get_state(&fixture, backup), fixture.get_status().health), (ReplicaState::InSync, Health::Healthy));
}

#[test]
fn ignore_verification_before_finalization() {
    let (mut fixture, [_, backup, _]) = Fixture::with_volume(3);
    report_unverified(&mut fixture, backup);
    assert_eq!((get_state(&fixture, backup), fixture.get_status().health), (ReplicaState::InSync, Health::Healthy));
}

#[test]
fn keep_member_unverified_while_its_server_lacks_the_config() {
    let (mut fixture, [_, backup, _]) = create_cluster(3);
    report_unverified(&mut fixture, backup);
    let mut heartbeat = Heartbeat { config_fingerprint: 0, verification: None, ..fixture.build_heartbeat(backup) };
    heartbeat.space.replicas.clear();
    fixture.send(backup, ControlRequest::Heartbeat(heartbeat));
    assert_eq!(get_state(&fixture, backup), ReplicaState::Verifying);
}

#[test]
fn stop_server_beside_unverified_members() {
    let (mut fixture, [primary, backup, other]) = create_cluster(3);
    [primary, other].into_iter().for_each(|server_id| report_unverified(&mut fixture, server_id));
    set_mode(&mut fixture, backup, ServerMode::Maintenance);
    assert_eq!(get_details(&mut fixture, backup).stop_blocker, None);
}

#[test]
fn stop_no_server_while_a_member_replays_or_is_pinned() {
    for index in 1..3 {
        let (mut fixture, servers @ [_, pinned, kept]) = create_cluster(3);
        set_mode(&mut fixture, servers[index], ServerMode::Maintenance);
        for (replaying, expected) in [(&[kept][..], "has yet to replay"), (&[], "is pinned")] {
            report_backlog(&mut fixture, &[], replaying, pinned);
            fixture.run_for(TIMEOUT * 3);
            let blocker = get_details(&mut fixture, servers[index]).stop_blocker;
            assert!(blocker.as_ref().is_some_and(|blocker| blocker.contains(expected)), "blocker={blocker:?}");
        }
        fixture.get_server(servers[0]).reports.clear();
        fixture.run_for(TIMEOUT);
        assert_eq!(get_details(&mut fixture, servers[index]).stop_blocker, None);
    }
}

#[test]
fn neither_replace_nor_elect_replaying_member() {
    let (mut fixture, [primary, pinned, kept]) = create_cluster(5);
    report_backlog(&mut fixture, &[], &[kept], pinned);
    assert_eq!((get_state(&fixture, kept), fixture.get_status().health), (ReplicaState::Replaying, Health::Degraded));
    assert_eq!(get_details(&mut fixture, kept).lagging_volumes, ["db"]);
    set_mode(&mut fixture, pinned, ServerMode::Draining);
    set_mode(&mut fixture, primary, ServerMode::Draining);
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!(fixture.count_events(EventKind::LearnerPlaced), 0);
    let is_handover = |(_, command): &(_, ControlCommand)| matches!(command, ControlCommand::PrepareHandover { .. });
    assert!(!fixture.sent.iter().any(is_handover));
}

#[test]
fn replace_kept_member_after_the_replacement_delay_unless_it_returns() {
    for is_online in [false, true] {
        let (mut fixture, [primary, pinned, kept]) = create_cluster(5);
        if !is_online {
            fixture.kill_server(kept);
        }
        report_backlog(&mut fixture, &[kept], &[kept], pinned);
        fixture.run_for(REPLACEMENT_DELAY - TIMEOUT * 2);
        assert_eq!((get_state(&fixture, kept), fixture.find_session()), (ReplicaState::Offline, None));
        fixture.run_for(TIMEOUT * 2);
        assert!(fixture.find_session().is_some());
        fixture.restart_server(kept, |_| {});
        fixture.get_server(primary).reports.clear();
        fixture.run_for(TIMEOUT * 2);
        assert_eq!(fixture.get_config().learners, []);
    }
}

/// The mass outage postpones new placements, and both lost servers are still members.
#[test]
fn resume_rebuild_of_kept_member_during_mass_outage() {
    for is_pinned_member_lost in [false, true] {
        let (mut fixture, [primary, pinned, kept]) = create_cluster(30);
        (0..30).for_each(|index| drop(fixture.create_volume(&format!("other-{index}")).unwrap()));
        fixture.kill_server(kept);
        report_backlog(&mut fixture, &[kept], &[kept], pinned);
        fixture.run_for(REPLACEMENT_DELAY);
        let (target, first_session) = fixture.find_session().unwrap();
        let others = fixture.servers.keys().copied().filter(|id| ![primary, pinned, kept, target].contains(id));
        let mut lost_servers = Vec::from_iter(others.take(10));
        lost_servers.extend(is_pinned_member_lost.then_some(pinned));
        lost_servers.into_iter().for_each(|server_id| fixture.kill_server(server_id));
        report_backlog(&mut fixture, &[kept, pinned][..1 + usize::from(is_pinned_member_lost)], &[kept], pinned);
        fixture.run_for(TIMEOUT * 3);
        fixture.end_session(SessionEndReason::Interrupted);
        fixture.run_for(TIMEOUT * 5);
        let (server_id, session) = fixture.find_session().expect("the rebuild has resumed");
        assert!(server_id == target && session != first_session);
    }
}

#[test]
fn replace_kept_member_whose_server_keeps_failing() {
    let (mut fixture, [_, pinned, kept]) = create_cluster(5);
    for _ in 0..4 {
        assert_eq!(fixture.find_session(), None);
        fixture.kill_server(kept);
        report_backlog(&mut fixture, &[kept], &[kept], pinned);
        fixture.run_for(REPLACEMENT_DELAY / 4);
        fixture.restart_server(kept, |_| {});
        report_backlog(&mut fixture, &[], &[kept], pinned);
    }
    assert!(fixture.find_session().is_some());
}

#[test]
fn replace_member_whose_server_keeps_failing_during_its_verification() {
    for is_verified_at_end in [false, true] {
        let (mut fixture, [primary, pinned, kept]) = create_cluster(5);
        for _ in 0..4 {
            assert_eq!(fixture.find_session(), None);
            fixture.kill_server(kept);
            report_backlog(&mut fixture, &[kept], &[kept], pinned);
            fixture.run_for(REPLACEMENT_DELAY / 4);
            fixture.restart_server(kept, |_| {});
            report_unverified(&mut fixture, kept);
            fixture.get_server(primary).reports.clear();
            fixture.run_for(TIMEOUT * 20);
        }
        if is_verified_at_end {
            fixture.get_server(kept).verification = None;
            fixture.run_for(TIMEOUT * 20);
        }
        assert_eq!(fixture.find_session().is_none(), is_verified_at_end);
    }
}

#[test]
fn report_no_offline_server_as_safe_during_its_backlog() {
    let (mut fixture, [_, pinned, kept]) = create_cluster(3);
    set_mode(&mut fixture, kept, ServerMode::Maintenance);
    fixture.kill_server(kept);
    for silent in [&[][..], &[kept]] {
        report_backlog(&mut fixture, silent, &[kept], pinned);
        fixture.run_for(TIMEOUT * 3);
        assert!(get_details(&mut fixture, kept).stop_blocker.is_some_and(|blocker| blocker.contains("replay")));
    }
}

#[test]
fn log_start_and_end_of_kept_absence() {
    let (mut fixture, [primary, pinned, kept]) = create_cluster(3);
    let count_events =
        |fixture: &Fixture| [EventKind::MemberAbsent, EventKind::MemberReplayed].map(|kind| fixture.count_events(kind));
    report_backlog(&mut fixture, &[kept], &[kept], pinned);
    report_backlog(&mut fixture, &[], &[kept], pinned);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 3);
    assert_eq!(count_events(&fixture), [1, 0]);
    fixture.get_server(primary).reports.clear();
    fixture.run_for(TIMEOUT * 3);
    assert_eq!(count_events(&fixture), [1, 1]);
}

#[test]
fn report_kept_member_as_replaying_after_loss_of_both_others_and_of_the_leader() {
    for has_replayed in [false, true] {
        let (mut fixture, [primary, pinned, kept]) = create_cluster(3);
        report_backlog(&mut fixture, &[], &[kept], pinned);
        if has_replayed {
            fixture.get_server(primary).reports.clear();
        }
        fixture.replace_leader();
        fixture.run_for(TIMEOUT * 3);
        [primary, pinned].into_iter().for_each(|server_id| fixture.kill_server(server_id));
        fixture.replace_leader();
        fixture.run_for(TIMEOUT * 10);
        assert_eq!(get_state(&fixture, kept).is_current(), has_replayed);
    }
}
