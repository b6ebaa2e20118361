//! Limits that an operation's pending and hidden snapshots, or its several clones, must keep.

use tervol_controller::{ImportCommand, ImportStep, VolumeUpdate};

use super::*;

fn set_snapshot_quota(fixture: &mut Fixture, limit: u64) {
    let quota = Some(TenantQuota { max_snapshot_count: Some(limit), ..Default::default() });
    fixture.commit(Command::SetTenant { name: "shop".into(), quota });
}

#[test]
fn count_the_snapshots_of_a_pending_group() {
    let mut fixture = create_fixture(3);
    set_snapshot_quota(&mut fixture, 1);
    // Both requests pass the leader's check before either is applied.
    for name in VOLUMES {
        let request = AdminRequest::ChangeSnapshotGroup { request: build_group_creation(&[name]), token: None };
        fixture.core.submit_admin_request(fixture.now, request).unwrap();
    }
    fixture.run_until_idle();
    assert!(matches!(finish_request(&mut fixture), Err(ApiError::QuotaExceeded { .. })));
    assert_eq!(fixture.count_events(EventKind::SnapshotCreated), 1);
}

#[test]
fn count_all_clones_of_a_group_toward_the_provisioning_limit() {
    let mut fixture = create_fixture(3);
    let percent_bytes = (1 << 44) / 100 / BLOCK_BYTES * BLOCK_BYTES;
    for name in VOLUMES {
        delete_volume(&mut fixture, name);
        fixture.execute(build_creation(name, percent_bytes)).unwrap();
    }
    let group_id = create_group(&mut fixture);
    fixture.execute(AdminRequest::SetSpaceLimits(SpaceLimits { max_provisioned_percent: Some(3) })).unwrap();
    submit_group_request(&mut fixture, build_group_clone(group_id), None);
    let error = finish_request(&mut fixture).unwrap_err().to_string();
    assert!(error.contains("other clones") && fixture.count_events(EventKind::VolumeCloned) == 0, "{error}");
}

#[test]
fn count_the_hidden_snapshot_of_a_running_rollback_once() {
    let mut fixture = start_group_rollback();
    report_operation(&mut fixture, VOLUMES[1], false).unwrap();
    assert_eq!(VOLUMES.map(|name| get_record(&fixture, name).registry.snapshots.len()), [2, 2]);
    assert_eq!(fixture.count_events(EventKind::RolledBack), 0);
    set_snapshot_quota(&mut fixture, 4);
    assert_eq!(fixture.core.get_state().describe_tenants(None)[0].usage.snapshot_count, 4);
}

#[test]
fn undo_one_rollback_of_each_volume_at_the_quota() {
    let mut fixture = start_group_rollback();
    finish_request(&mut fixture).unwrap();
    set_snapshot_quota(&mut fixture, 4);
    let mut undo_rollback = |name| {
        let snapshot = get_record(&fixture, name).registry.snapshots.last().unwrap().name.clone();
        change_snapshots(&mut fixture, name, Kind::ReversibleRollback, &snapshot)
    };
    assert_eq!(VOLUMES.map(&mut undo_rollback), [Ok(AdminReply::Done), Ok(AdminReply::Done)]);
    assert!(matches!(undo_rollback(VOLUMES[0]), Err(ApiError::QuotaExceeded { .. })));
}

#[test]
fn start_no_import_without_room_for_both_of_its_snapshots() {
    let mut fixture = create_fixture(3);
    change_snapshots(&mut fixture, VOLUMES[0], Kind::Create, "base").unwrap();
    let attachment_generation = Some(lock_volume(&mut fixture, VOLUMES[0], 1));
    let VolumeRecord { config, registry, .. } = get_record(&fixture, VOLUMES[0]);
    let step = ImportStep::Start(StartImportRequest {
        volume_id: config.volume_id,
        attachment_generation,
        size_bytes: VOLUME_BYTES,
        base_snapshot_id: Some(registry.snapshots[0].id.0),
        should_roll_back: true,
        snapshot_name: "target".into(),
    });
    let update = VolumeUpdate::Import(ImportCommand { import_token: 1, step });
    for limit in [2, 3] {
        set_snapshot_quota(&mut fixture, limit);
        fixture.submit(AdminRequest::UpdateVolume { name: VOLUMES[0].into(), update: update.clone() }).unwrap();
        assert_eq!(finish_request(&mut fixture).is_ok(), limit == 3);
    }
}

#[test]
fn grant_no_undo_allowance_for_a_purged_rollback() {
    let mut fixture = start_group_rollback();
    finish_request(&mut fixture).unwrap();
    let get_last_name =
        |fixture: &Fixture, name| get_record(fixture, name).registry.snapshots.last().unwrap().name.clone();
    let purged_name = get_last_name(&fixture, VOLUMES[1]);
    change_snapshots(&mut fixture, VOLUMES[1], Kind::Delete, &purged_name).unwrap();
    set_snapshot_quota(&mut fixture, 3);
    for expected in [true, false] {
        let snapshot = get_last_name(&fixture, VOLUMES[0]);
        assert_eq!(change_snapshots(&mut fixture, VOLUMES[0], Kind::ReversibleRollback, &snapshot).is_ok(), expected);
    }
}

#[test]
fn keep_room_for_the_snapshot_of_a_running_import() {
    let mut fixture = create_fixture(3);
    change_snapshots(&mut fixture, VOLUMES[0], Kind::Create, "base").unwrap();
    set_snapshot_quota(&mut fixture, 2);
    let attachment_generation = lock_volume(&mut fixture, VOLUMES[0], 1);
    let VolumeRecord { config, registry, .. } = get_record(&fixture, VOLUMES[0]);
    let start = ImportStep::Start(StartImportRequest {
        volume_id: config.volume_id,
        attachment_generation: Some(attachment_generation),
        size_bytes: VOLUME_BYTES,
        base_snapshot_id: Some(registry.snapshots[0].id.0),
        should_roll_back: false,
        snapshot_name: "target".into(),
    });
    let execute_step = |fixture: &mut Fixture, step| {
        let update = VolumeUpdate::Import(ImportCommand { import_token: 1, step });
        fixture.submit(AdminRequest::UpdateVolume { name: VOLUMES[0].into(), update }).unwrap();
        finish_request(fixture).unwrap();
    };
    execute_step(&mut fixture, start);
    let result = change_snapshots(&mut fixture, VOLUMES[1], Kind::Create, "other");
    assert!(matches!(result, Err(ApiError::QuotaExceeded { .. })), "result={result:?}");
    let snapshot = serde_json::from_value(serde_json::json!({"name": "target", "content_id": 1})).unwrap();
    execute_step(&mut fixture, ImportStep::Finish(tervol_api::FinishImportRequest { attachment_generation, snapshot }));
    assert_eq!(get_record(&fixture, VOLUMES[0]).registry.snapshots.len(), 2);
}
