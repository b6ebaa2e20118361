//! Controllers that continue from an old copy of their state.

use tervol_api::{ApiError, Health, ServerMode};
use tervol_controller::{
    AuthorityReport, ClusterState, ControllerCore, ControllerOptions, SnapshotCommand, SnapshotCommandKind,
};

use super::*;

#[test]
fn report_no_safety_while_a_server_has_a_newer_state() {
    let (mut fixture, member_ids) = Fixture::with_volume(7);
    let server_id = *fixture.servers.keys().find(|server_id| !member_ids.contains(server_id)).unwrap();
    let report_newer_state = |fixture: &mut Fixture, cluster_id| {
        let revision = Revision(fixture.core.get_state().get_revision().0 + 1000);
        let holdings = Holdings { cluster_id: Some(cluster_id), revision, ..Holdings::default() };
        fixture
            .send(server_id, ControlRequest::Heartbeat(Heartbeat { holdings, ..fixture.build_heartbeat(server_id) }));
        let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
        (status.health, status.describe_safety().starts_with("Safe"))
    };
    let cluster_id = fixture.core.get_state().get_cluster_id();
    assert_eq!(report_newer_state(&mut fixture, ClusterId(!cluster_id.0)), (Health::Healthy, true));
    assert_eq!(report_newer_state(&mut fixture, cluster_id), (Health::Unavailable, false));
    fixture.propose_members(&member_ids[..2]);
    assert_eq!(report_newer_state(&mut fixture, cluster_id), (Health::Unavailable, false));
}

#[test]
fn report_no_health_on_emptied_controllers_that_an_empty_server_has_joined() {
    let mut fixture = Fixture::new(3);
    let holdings = Holdings { cluster_id: Some(ClusterId(7)), has_replicas: true, ..Holdings::default() };
    let server_ids = Vec::from_iter(fixture.servers.keys().copied());
    for (server_id, expected) in server_ids.into_iter().zip([Health::Healthy, Health::Unavailable]) {
        fixture
            .send(server_id, ControlRequest::Heartbeat(Heartbeat { holdings, ..fixture.build_heartbeat(server_id) }));
        assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_cluster_status().health, expected);
        assert_eq!(fixture.core.validate_authority(fixture.now).is_ok(), expected == Health::Healthy);
    }
}

fn create_volume(state: &mut ClusterState, name: String) -> VolumeId {
    let (servers, revision) = (state.get_servers().keys().copied().collect(), state.get_revision());
    let command = Command::CreateVolume {
        name,
        size_bytes: VOLUME_BYTES,
        token: 1,
        servers,
        revision,
        import_token: None,
        pool: Default::default(),
    };
    state.apply(&command).changes[0].volume_id
}

/// A clone starts from any local replica that has a snapshot with its origin's ID.
#[test]
fn reuse_no_snapshot_id_after_a_restore() {
    let (fixture, _) = Fixture::with_volume(3);
    let volume_id = fixture.get_config().volume_id;
    let actions = [101, 102].map(|timeline_id| {
        let mut state = fixture.core.get_state().clone();
        state.apply(&Command::StartTimeline { timeline_id: TimelineId(timeline_id) });
        let command = SnapshotCommand {
            kind: SnapshotCommandKind::Create,
            snapshot_name: "daily".into(),
            content_id: None,
            token: 1,
        };
        state.apply(&Command::StartSnapshotOperation { volume_id, previous_operation_id: Revision(0), command });
        state.get_volumes()[&volume_id].config.snapshot_operation.unwrap().action
    });
    assert_ne!(actions[0], actions[1]);
}

#[test]
fn keep_a_quarter_of_the_generation_after_many_gaps() {
    let mut state = Fixture::new(3).core.get_state().clone();
    for index in 0..30_000_u64 {
        state.apply(&Command::StartTimeline { timeline_id: TimelineId(index.wrapping_mul(0x9e37_79b9_7f4a_7c15)) });
        let volume_id = create_volume(&mut state, "db".into());
        state.apply(&Command::DeleteVolume { volume_id, with_snapshots: false });
    }
    assert_eq!(state.get_revision().0 / (Revision::from_generation(1).0 / 4), 2);
}

/// Replaces the leader by a new process with its state, whose peers report `peer_reports`.
fn restart_leader(fixture: &mut Fixture, peer_reports: [Option<AuthorityReport>; 2]) {
    let options = ControllerOptions { failure_timeout: TIMEOUT, replacement_delay: REPLACEMENT_DELAY };
    fixture.core = ControllerCore::new(options, fixture.core.get_state().clone());
    fixture.core.set_peer_reports(peer_reports.into());
    fixture.replace_leader();
}

#[test]
fn skip_the_proof_only_with_an_unlocked_majority_of_the_same_history() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let leader = fixture.core.find_authority_report().unwrap();
    let follower = AuthorityReport { is_leader: false, ..leader };
    let position = TimelinePosition { revision: Revision(leader.position.revision.0 + 1), ..leader.position };
    for (reports, expected) in [
        ([None, None], false),
        ([Some(follower), None], false),
        ([Some(follower), Some(AuthorityReport { position, ..leader })], false),
        ([Some(follower), Some(follower)], true),
        ([Some(leader), None], true),
    ] {
        restart_leader(&mut fixture, reports);
        assert_eq!(fixture.core.validate_authority(fixture.now).is_ok(), expected, "reports={reports:?}");
    }
}

#[test]
fn unlock_while_any_rack_is_down() {
    let build_server = |index| build_registration(index, format!("host-{}", index / 4), format!("rack-{}", index / 40));
    for rack in 0..4 {
        let mut fixture = Fixture::with_servers((0..160).map(build_server));
        assert_eq!(fixture.core.get_state().collect_witness_ids().len(), 15);
        for server in fixture.servers.values_mut() {
            server.is_running = server.registration.rack != format!("rack-{rack}");
        }
        restart_leader(&mut fixture, [None, None]);
        assert_eq!(fixture.core.validate_authority(fixture.now), Err(ApiError::NotLeader));
        fixture.run_for(TIMEOUT);
        assert_eq!(fixture.core.validate_authority(fixture.now), Ok(()));

        fixture.run_for(TIMEOUT * 20);
        let witness_ids = fixture.core.get_state().collect_witness_ids();
        assert_eq!(witness_ids.iter().filter(|server_id| fixture.servers[server_id].is_running).count(), 15);
    }
}

#[test]
fn answer_no_gateway_and_name_the_next_command_while_locked() {
    let (mut fixture, [_, b, c]) = Fixture::with_volume(3);
    [b, c].into_iter().for_each(|server_id| fixture.kill_server(server_id));
    restart_leader(&mut fixture, [None, None]);
    let command_count = fixture.log.len();
    assert_eq!(fixture.attach(GATEWAY, 2, false), None);
    fixture.deliver(GATEWAY, ControlRequest::GetVolume { volume_id: fixture.get_config().volume_id });
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!((fixture.log.len(), &fixture.sent[..]), (command_count, &[][..]));
    let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
    let advice = status.describe_advice(&status.degraded_volumes).unwrap();
    assert!(advice.contains(&fixture.servers[&b].registration.name) && advice.contains("recovery resume"), "{advice}");
}

#[test]
fn acknowledge_changes_after_planned_stop_of_most_servers() {
    for mode in [ServerMode::Draining, ServerMode::Maintenance] {
        let mut fixture = Fixture::new(9);
        let server_ids = Vec::from_iter(fixture.servers.keys().copied().take(6));
        for &server_id in &server_ids {
            crate::operations::set_mode(&mut fixture, server_id, mode).unwrap();
        }
        server_ids.into_iter().for_each(|server_id| fixture.kill_server(server_id));
        fixture.commit(Command::RemoveGrant { gateway_id: GatewayId(2), pattern: "*".into() });
        fixture.run_for(TIMEOUT);
        assert_eq!(fixture.core.poll_witnesses(fixture.core.get_state().get_revision()), Ok(true), "mode={mode}");
    }
}
