//! A request with a token takes effect once, even if its leader fails before the response.

use tervol_api::{ApiError, CreateVolumeRequest, EventKind, RetentionSettings, SnapshotRequest};
use tervol_controller::{AdminReply, AdminRequest, Command, SnapshotCommandKind, VolumeUpdate};
use tervol_protocol::*;

use super::handoffs::finalize_upgrade;
use crate::fixture::*;
use crate::retention::{change_snapshots, finish_operation};

fn build_handover(fixture: &Fixture, target: ServerId, token: u64) -> AdminRequest {
    let server = fixture.servers[&target].registration.name.clone();
    AdminRequest::SetPrimary { name: "db".into(), server }.with_token(Some(token))
}

pub fn start_handover_election(fixture: &mut Fixture, target: ServerId, token: u64) {
    fixture.submit(build_handover(fixture, target, token)).unwrap();
    assert!(fixture.core.poll_admin_reply().is_none());
    let VolumeConfig { volume_id, epoch, .. } = fixture.get_config();
    let request = ControlRequest::HandoverReady { volume_id, epoch, target: fixture.get_replica(target) };
    fixture.send(fixture.find_primary().unwrap(), request);
}

#[test]
fn repeat_interrupted_handover_only_if_its_target_has_lost() {
    for has_target_won in [false, true] {
        let (mut fixture, [primary, backup, target]) = Fixture::with_volume(3);
        fixture.is_seal_automatic = false;
        start_handover_election(&mut fixture, target, 1);
        fixture.replace_leader();
        fixture.run_for(TIMEOUT / 2);
        fixture.seal(target, if has_target_won { 10 } else { 9 }, true);
        for server_id in [primary, backup] {
            fixture.seal(server_id, 10, true);
        }
        assert_eq!(fixture.find_primary().unwrap() == target, has_target_won);
        fixture.is_seal_automatic = true;
        let (expected_primary, token) = if has_target_won { (backup, 2) } else { (target, 1) };
        start_handover_election(&mut fixture, expected_primary, token);
        fixture.core.poll_admin_reply().unwrap().1.unwrap();

        fixture.execute(build_handover(&fixture, target, 1)).unwrap();
        assert_eq!(fixture.find_primary(), Some(expected_primary));
    }
}

#[test]
fn record_token_with_the_effect_of_its_request() {
    let mut fixture = Fixture::new(3);
    let build_request = |period_seconds| {
        AdminRequest::SetRetention(RetentionSettings { period_seconds }).with_token(Some(period_seconds))
    };
    fixture.core.submit_admin_request(fixture.now, build_request(100)).unwrap();
    fixture.core.advance(fixture.now);
    let commands = fixture.core.take_commands();
    fixture.replace_leader();
    commands.into_iter().for_each(|command| fixture.commit(command));
    fixture.run_for(TIMEOUT);
    for period_seconds in [200, 100] {
        assert_eq!(fixture.execute(build_request(period_seconds)), Ok(AdminReply::Done));
    }
    assert_eq!(fixture.core.get_state().get_retention_settings().period_seconds, 200);
}

fn assert_expired(result: Result<AdminReply, ApiError>) {
    assert!(result.as_ref().is_err_and(|error| error.to_string().contains("executed earlier")), "result={result:?}");
}

#[test]
fn suppress_retry_within_8192_tokens_and_refuse_it_later() {
    let mut fixture = Fixture::new(3);
    finalize_upgrade(&mut fixture);
    let build_request = |period_seconds| {
        AdminRequest::SetRetention(RetentionSettings { period_seconds }).with_token(Some(period_seconds))
    };
    for period_seconds in (1..=8192).chain([1]) {
        fixture.execute(build_request(period_seconds)).unwrap();
    }
    assert_eq!(fixture.core.get_state().get_retention_settings().period_seconds, 8192);
    fixture.execute(build_request(8193)).unwrap();
    assert_expired(fixture.execute(build_request(1)));
    assert_eq!(fixture.core.get_state().get_retention_settings().period_seconds, 8193);
}

#[test]
fn execute_no_update_again_after_many_others() {
    let (mut fixture, _) = Fixture::with_volume(3);
    finalize_upgrade(&mut fixture);
    let mut set_protection = |is_protected, idempotency_token| {
        let update = VolumeUpdate::SetProtection(is_protected);
        fixture.execute(AdminRequest::UpdateVolumeOnce { name: "db".into(), update, idempotency_token })
    };
    (1..=66).for_each(|token| drop(set_protection(token % 2 == 0, token).unwrap()));
    assert_expired(set_protection(false, 1));
    assert!(fixture.get_status().is_protected, "the late retry has ended the protection");
}

#[test]
fn execute_no_rollback_again_after_many_others() {
    let mut fixture = Fixture::new(3);
    finalize_upgrade(&mut fixture);
    fixture.create_volume("db").unwrap();
    change_snapshots(&mut fixture, SnapshotCommandKind::Create, "base").unwrap();
    let mut roll_back = |token| {
        let request =
            SnapshotRequest { name: "base".into(), content_id: None, volume_id: None, idempotency_token: Some(token) };
        let kind = SnapshotCommandKind::Rollback;
        fixture.submit(AdminRequest::ChangeSnapshots { name: "db".into(), kind, request }).unwrap();
        while finish_operation(&mut fixture).is_some() {}
        fixture.core.poll_admin_reply().unwrap().1
    };
    (1..=257).chain([2]).for_each(|token| drop(roll_back(token).unwrap()));
    assert_expired(roll_back(1));
    assert_eq!(fixture.count_events(EventKind::RolledBack), 257);
}

#[test]
fn create_no_volume_again_after_many_deletions() {
    let mut fixture = Fixture::new(3);
    finalize_upgrade(&mut fixture);
    let build_request = |token| {
        let (name, idempotency_token) = ("db".into(), Some(token));
        AdminRequest::CreateVolume(CreateVolumeRequest {
            name,
            size_bytes: VOLUME_BYTES,
            idempotency_token,
            import_token: None,
            pool: Default::default(),
        })
    };
    for token in 1..=1025 {
        fixture.execute(build_request(token)).unwrap();
        fixture.commit(Command::DeleteVolume { volume_id: fixture.get_config().volume_id, with_snapshots: false });
    }
    assert_expired(fixture.execute(build_request(1)));
}

#[test]
fn keep_update_id_in_the_exact_range_of_json() {
    let (mut fixture, _) = Fixture::with_volume(3);
    let build_request = |is_protected, idempotency_token| {
        let update = VolumeUpdate::SetProtection(is_protected);
        AdminRequest::UpdateVolumeOnce { name: "db".into(), update, idempotency_token }
    };
    fixture.execute(build_request(true, u64::MAX)).unwrap();
    let update_id = fixture.get_status().update_id.unwrap();
    assert!(update_id < tervol_api::EXACT_INTEGER_LIMIT, "update_id={update_id}");
    fixture.execute(AdminRequest::ExecuteAfterUpdate { update_id, request: build_request(false, 1).into() }).unwrap();
    assert!(!fixture.get_status().is_protected);
}
