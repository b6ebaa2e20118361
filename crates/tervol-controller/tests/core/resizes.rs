//! When a resize ends for the API's clients.

use tervol_controller::{AdminRequest, VolumeUpdate};
use tervol_protocol::ControlRequest;

use crate::controller_recovery::FINALIZATION;
use crate::fixture::*;

fn get_sizes(fixture: &Fixture) -> (u64, Option<u64>) {
    let status = fixture.get_status();
    (status.size_bytes, status.pending_size_bytes)
}

#[test]
fn show_resize_as_pending_until_the_primary_has_the_committed_size() {
    for has_new_leader in [false, true] {
        let (mut fixture, [primary_id, ..]) = Fixture::with_volume(3);
        fixture.commit(FINALIZATION);
        let (volume_id, size_bytes) = (fixture.get_config().volume_id, 2 * VOLUME_BYTES);
        fixture
            .submit(AdminRequest::UpdateVolume { name: "db".into(), update: VolumeUpdate::Resize { size_bytes } })
            .unwrap();
        let earlier_heartbeat = fixture.build_heartbeat(primary_id);
        fixture.get_server(primary_id).is_running = false;
        fixture.send(primary_id, ControlRequest::SizeSaved { volume_id, size_bytes });
        assert_eq!(fixture.get_config().size_bytes, size_bytes);
        assert_eq!(fixture.core.poll_admin_reply(), None);
        if has_new_leader {
            fixture.replace_leader();
        }
        for _ in 0..4 {
            fixture.run_for(TIMEOUT / 2);
            fixture.send(primary_id, ControlRequest::Heartbeat(earlier_heartbeat.clone()));
        }
        assert_eq!(get_sizes(&fixture), (VOLUME_BYTES, Some(size_bytes)));
        fixture.get_server(primary_id).is_running = true;
        fixture.run_for(TIMEOUT / 2);
        assert_eq!(get_sizes(&fixture), (size_bytes, None));
        assert!(has_new_leader || fixture.core.poll_admin_reply().unwrap().1.is_ok());
    }
}
