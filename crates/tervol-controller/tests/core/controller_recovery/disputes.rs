//! A recovery does not know which members were copied from each other.

use super::*;

#[test]
fn recopy_no_recovered_member_that_two_others_contradict() {
    let mut fixture = recover_from_entries(&[5, 5, 5].map(|lsn| build_entry(1, lsn)));
    let mut server_ids = Vec::from_iter(fixture.servers.keys().copied());
    for &server_id in &server_ids {
        fixture.get_server(server_id).registration =
            fixture.core.get_state().get_servers()[&server_id].registration.clone();
        fixture.seal(server_id, 5, true);
    }
    fixture.run_for(TIMEOUT * 2);
    server_ids.sort_by_key(|server_id| *server_id != fixture.find_primary().unwrap());
    let replica_id = fixture.get_replica(server_ids[2]);
    fixture.propose_members(&server_ids[..2]);
    for _ in 0..4 {
        fixture.run_for(REPLACEMENT_DELAY);
        fixture.end_session(SessionEndReason::DisputedMismatch { regions: 0..1 });
        assert_eq!(fixture.get_config().find_learner(replica_id).unwrap().recopy_regions, None);
    }
}
