//! Controllers that continue from an old copy of their state.

use tervol_controller::api::Health;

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
