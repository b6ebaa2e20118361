use tervol_protocol::SessionEndReason;

use crate::fixture::*;

#[test]
fn remove_drained_disputing_member_without_spare_server() {
    let (mut fixture, [primary, backup, former_member]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    for _ in 0..3 {
        fixture.end_session(SessionEndReason::UnconfirmedMismatch { regions: 0..1 });
        fixture.run_for(TIMEOUT * 2);
    }
    assert_eq!(fixture.get_config().learners.len(), 1);
    crate::operations::set_mode(&mut fixture, former_member, tervol_controller::api::ServerMode::Draining).unwrap();
    fixture.run_for(TIMEOUT);
    assert_eq!(fixture.get_config().learners, []);
}
