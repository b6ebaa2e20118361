//! Log entries of format 2 that the stored-data archives lack.

use tervol_controller::{ClusterState, Command, MoveCause};
use tervol_protocol::{CloneOrigin, SessionEndReason, SnapshotId, VolumeId};

use crate::fixture::*;

#[test]
fn decode_move_from_slow_backup() {
    let entry = r#"{"StartMove":{"volume_id":4,"config_version":1,"replica_id":5,"server_id":9,"cause":"SlowBackup"}}"#;
    assert!(matches!(serde_json::from_str(entry).unwrap(), Command::StartMove { cause: MoveCause::SlowServer, .. }));
}

/// A member whose snapshot includes the entry has no origin, and all members must have the same state.
#[test]
fn clear_origin_at_digest_mismatch_of_format_2() {
    let (mut fixture, [primary, backup, _]) = Fixture::with_volume(3);
    fixture.propose_members(&[primary, backup]);
    fixture.run_for(TIMEOUT);
    let (learner, session) = fixture.find_session().unwrap();
    let volume_id = fixture.get_config().volume_id;
    let reason = SessionEndReason::DigestMismatch { regions: 0..1 };
    let replica_id = fixture.get_replica(learner);
    let command = Command::EndSession { volume_id, replica_id, session, reason, has_progressed: true };
    for is_format_3 in [false, true] {
        let mut state = serde_json::to_value(fixture.core.get_state()).unwrap();
        let origin = CloneOrigin { volume_id: VolumeId(1), snapshot_id: SnapshotId(2) };
        state["volumes"][volume_id.to_string()]["config"]["origin"] = serde_json::to_value(origin).unwrap();
        state["has_fences"] = is_format_3.into();
        let mut state: ClusterState = serde_json::from_value(state).unwrap();
        state.apply(&command);
        let config = &state.get_volumes()[&volume_id].config;
        assert_eq!((config.origin.is_some(), config.has_failed_proof), (is_format_3, is_format_3));
    }
}
