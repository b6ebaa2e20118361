//! Controllers that continue from an old copy of their state.

use tervol_controller::api::Health;
use tervol_controller::{ClusterState, SnapshotCommand, SnapshotCommandKind};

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

fn create_volume(state: &mut ClusterState, name: String) -> VolumeId {
    let (servers, revision) = (state.get_servers().keys().copied().collect(), state.get_revision());
    let command =
        Command::CreateVolume { name, size_bytes: VOLUME_BYTES, token: 1, servers, revision, import_token: None };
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

#[test]
fn refuse_controllers_that_lack_the_removal_of_an_unused_grant() {
    for pattern in ["db", "*", "other*"] {
        let gateway_id = GatewayId::from_name("tenant");
        let [mut lost, mut restored] = [(); 2].map(|()| {
            let (mut fixture, _) = Fixture::with_volume(3);
            fixture.create_volume("second").unwrap();
            fixture.commit(Command::AddGrant { gateway_id, gateway: "tenant".into(), pattern: pattern.into() });
            fixture
        });
        lost.commit(Command::StartTimeline { timeline_id: TimelineId(101) });
        lost.sent.clear();
        lost.commit(Command::RemoveGrant { gateway_id, pattern: pattern.into() });
        let mut config_count = 0;
        for message in lost.sent {
            let (NodeId::Server(server_id), ControlCommand::Volume(config)) = message else { continue };
            let holdings = Holdings { revision: config.revision, ..Holdings::default() };
            let heartbeat = Heartbeat { holdings, ..restored.build_heartbeat(server_id) };
            restored.send(server_id, ControlRequest::Heartbeat(heartbeat));
            config_count += 1;
        }
        let status = restored.core.read_status(restored.now).unwrap().get_controller_recovery();
        assert_eq!((config_count, status.refused_server_count), (3, 3), "pattern={pattern}");
    }
}
