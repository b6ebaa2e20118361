//! A group's operation takes effect on all of its volumes or on none, and once.

mod quotas;
mod retries;

use tervol_api::*;
use tervol_controller::{
    AdminReply, AdminRequest, Command, GroupRequest, RecoveryCommand, SnapshotCommandKind as Kind, VolumeRecord,
};
use tervol_protocol::*;

use crate::fixture::*;

const VOLUMES: [&str; 2] = ["shop.data", "shop.log"];

fn create_fixture(server_count: usize) -> Fixture {
    create_fixture_at_version(server_count, ClusterVersion::CORRECTED_TRANSITIONS)
}

fn create_fixture_at_version(server_count: usize, version: ClusterVersion) -> Fixture {
    let mut fixture = Fixture::new(server_count);
    fixture.commit(Command::FinalizeUpgrade { version });
    VOLUMES.iter().for_each(|name| drop(fixture.create_volume(name).unwrap()));
    fixture
}

fn get_record<'a>(fixture: &'a Fixture, name: &str) -> &'a VolumeRecord {
    fixture.core.get_state().find_volume(name).unwrap()
}

fn find_action(fixture: &Fixture, name: &str) -> Option<SnapshotAction> {
    Some(get_record(fixture, name).config.snapshot_operation?.action)
}

/// Reports the volume's operation. With `is_refused`, the replicas have not created its snapshot.
fn report_operation(fixture: &mut Fixture, name: &str, is_refused: bool) -> Option<()> {
    let VolumeRecord { config, registry, .. } = get_record(fixture, name);
    let operation = config.snapshot_operation?;
    let mut ids = Vec::from_iter(registry.snapshots.iter().map(|snapshot| snapshot.id));
    match operation.action {
        SnapshotAction::Create(id) | SnapshotAction::CreateWithBarrier(id) | SnapshotAction::ReleaseBarrier(id) => {
            ids.extend((!is_refused).then_some(id))
        }
        SnapshotAction::Delete(deleted_id) => ids.retain(|id| *id != deleted_id),
        _ => {}
    }
    let build_snapshot = |id: SnapshotId| SavedSnapshot { id, lsn: Lsn(id.0), size_bytes: config.size_bytes };
    let report = SnapshotReport {
        is_barrier_intact: true,
        volume_id: config.volume_id,
        epoch: config.epoch,
        operation_id: operation.id,
        snapshots: ids.into_iter().map(build_snapshot).collect(),
    };
    fixture.send(config.find_primary_location()?.server_id, ControlRequest::SnapshotReport(report));
    Some(())
}

/// Reports the operations of `VOLUMES` until none is left, and returns the next reply.
fn finish_request(fixture: &mut Fixture) -> Result<AdminReply, ApiError> {
    while VOLUMES.iter().filter_map(|name| report_operation(fixture, name, false)).count() > 0 {}
    fixture.core.poll_admin_reply().unwrap().1
}

fn submit_group_request(fixture: &mut Fixture, request: GroupRequest, token: Option<u64>) {
    fixture.submit(AdminRequest::ChangeSnapshotGroup { request, token }).unwrap();
}

fn build_group_creation(volumes: &[&str]) -> GroupRequest {
    let volumes = volumes.iter().map(|name| name.to_string()).collect();
    GroupRequest::Create { name: "nightly".into(), volumes, first_content_id: 1 }
}

/// Returns the group's ID.
fn create_group(fixture: &mut Fixture) -> u64 {
    submit_group_request(fixture, build_group_creation(&VOLUMES), Some(1));
    let Ok(AdminReply::SnapshotGroup(group)) = finish_request(fixture) else { panic!("no group was created") };
    group.group_id
}

fn build_group_clone(group_id: u64) -> GroupRequest {
    GroupRequest::Clone { group_id, names: VOLUMES.map(|name| (name.into(), format!("{name}-copy"))).into() }
}

fn submit_change(fixture: &mut Fixture, volume: &str, kind: Kind, snapshot: &str, idempotency_token: Option<u64>) {
    let request = SnapshotRequest { name: snapshot.into(), content_id: None, volume_id: None, idempotency_token };
    fixture.submit(AdminRequest::ChangeSnapshots { name: volume.into(), kind, request }).unwrap();
}

fn change_snapshots(fixture: &mut Fixture, volume: &str, kind: Kind, snapshot: &str) -> Result<AdminReply, ApiError> {
    submit_change(fixture, volume, kind, snapshot, None);
    finish_request(fixture)
}

fn delete_volume(fixture: &mut Fixture, name: &str) {
    let query = DeleteVolumeQuery { with_snapshots: true, ..Default::default() };
    fixture.execute(AdminRequest::DeleteVolume { name: name.into(), query }).unwrap();
}

fn lock_volume(fixture: &mut Fixture, name: &str, import_token: u64) -> AttachmentGeneration {
    let request = ControlRequest::Attach {
        boot_id: BootId(1),
        request_id: fixture.log.len() as u64,
        name: name.into(),
        is_forced: false,
        instance: Default::default(),
        lock_token: Some(import_token),
        token: None,
        released_generation: None,
    };
    fixture.deliver(GATEWAY, request);
    fixture.run_until_idle();
    get_record(fixture, name).config.attachment.unwrap().generation
}

/// Returns a fixture in which the first volume has the hidden snapshot of its group's rollback.
fn start_group_rollback() -> Fixture {
    let mut fixture = create_fixture(3);
    let group_id = create_group(&mut fixture);
    submit_group_request(&mut fixture, GroupRequest::Rollback { group_id, is_purged: false }, None);
    report_operation(&mut fixture, VOLUMES[0], false).unwrap();
    fixture
}

#[test]
fn roll_back_no_volume_if_one_refuses_its_hidden_snapshot() {
    let mut fixture = start_group_rollback();
    report_operation(&mut fixture, VOLUMES[1], true).unwrap();
    assert!(matches!(finish_request(&mut fixture), Err(ApiError::RollbackNotReversible { .. })));
    assert_eq!(fixture.count_events(EventKind::RolledBack), 0);
    assert_eq!(VOLUMES.map(|name| get_record(&fixture, name).registry.snapshots.len()), [1, 1]);
}

#[test]
fn roll_back_no_volume_if_one_is_deleted_before_its_hidden_snapshot() {
    let mut fixture = start_group_rollback();
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 4);
    delete_volume(&mut fixture, VOLUMES[1]);
    while report_operation(&mut fixture, VOLUMES[0], false).is_some() {}
    assert_eq!(fixture.count_events(EventKind::RolledBack), 0);
    assert_eq!(get_record(&fixture, VOLUMES[0]).registry.snapshots.len(), 1);
}

#[test]
fn release_the_other_volumes_of_a_rollback_if_one_does_not_answer() {
    let mut fixture = start_group_rollback();
    fixture.run_for(TIMEOUT * 6);
    assert!(matches!(find_action(&fixture, VOLUMES[0]), Some(SnapshotAction::Delete(_))));
    assert_eq!(fixture.count_events(EventKind::RolledBack), 0);
    assert_eq!(finish_request(&mut fixture), Ok(AdminReply::Done));
    assert_eq!(fixture.count_events(EventKind::RolledBack), 2);
    assert_eq!(VOLUMES.map(|name| get_record(&fixture, name).registry.snapshots.len()), [2, 2]);
}

#[test]
fn repeat_no_creation_for_a_replaced_member() {
    let mut fixture = create_fixture(3);
    create_group(&mut fixture);
    delete_volume(&mut fixture, VOLUMES[1]);
    fixture.create_volume(VOLUMES[1]).unwrap();
    submit_group_request(&mut fixture, build_group_creation(&VOLUMES), Some(1));
    assert!(matches!(finish_request(&mut fixture), Err(ApiError::ResultDeleted { .. })));
}

#[test]
fn place_a_stalled_clone_of_a_group_again_without_its_request() {
    let mut fixture = create_fixture(3);
    let group_id = create_group(&mut fixture);
    fixture.is_seal_automatic = false;
    submit_group_request(&mut fixture, build_group_clone(group_id), None);
    let [first_name, stalled_name] = VOLUMES.map(|name| format!("{name}-copy"));
    let seal_replicas = |fixture: &mut Fixture, name: &str| {
        let config = get_record(fixture, name).config.clone();
        for server_id in config.iter_locations().map(|location| location.server_id) {
            let report =
                SealReport { position: Position::default(), ..fixture.build_seal_report(&config, server_id, 0) };
            fixture.send(server_id, ControlRequest::SealReport(report));
        }
        assert!(get_record(fixture, name).config.primary.is_some());
    };
    seal_replicas(&mut fixture, &first_name);
    let stalled_id = get_record(&fixture, &stalled_name).config.volume_id;
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 12);
    assert_ne!(get_record(&fixture, &stalled_name).config.volume_id, stalled_id);
    seal_replicas(&mut fixture, &stalled_name);
}

#[test]
fn complete_all_imports_or_none() {
    let mut fixture = create_fixture(3);
    let mut imports = Vec::from_iter(["first", "second"].into_iter().zip(1..).map(|(name, token)| {
        let request = CreateVolumeRequest {
            name: name.into(),
            size_bytes: VOLUME_BYTES,
            idempotency_token: None,
            import_token: Some(token),
            pool: Default::default(),
        };
        fixture.execute(AdminRequest::CreateVolume(request)).unwrap();
        FinishedImport {
            volume: name.into(),
            import_token: token,
            attachment_generation: lock_volume(&mut fixture, name, token),
        }
    }));
    let list_incomplete_flags =
        |fixture: &Fixture| ["first", "second"].map(|name| get_record(fixture, name).config.has_unfinished_import);
    let build_request = |imports: &[_]| AdminRequest::ChangeSnapshotGroup {
        request: GroupRequest::FinishImports(imports.into()),
        token: None,
    };

    // The second import loses its attachment between the leader's check and the command.
    fixture.core.submit_admin_request(fixture.now, build_request(&imports)).unwrap();
    fixture.core.advance(fixture.now);
    let volume_id = get_record(&fixture, "second").config.volume_id;
    fixture.commit(Command::Detach { volume_id, generation: imports[1].attachment_generation });
    assert!(matches!(fixture.core.poll_admin_reply().unwrap().1, Err(ApiError::ImportSuperseded { .. })));
    assert_eq!(list_incomplete_flags(&fixture), [true, true]);

    imports[1].attachment_generation = lock_volume(&mut fixture, "second", 2);
    for _ in 0..2 {
        assert_eq!(fixture.execute(build_request(&imports)), Ok(AdminReply::Done));
        assert_eq!(list_incomplete_flags(&fixture), [false, false]);
    }
}

#[test]
fn place_a_stalled_clone_again_through_its_request_before_the_finalization() {
    let mut fixture = create_fixture_at_version(3, ClusterVersion(6));
    let group_id = create_group(&mut fixture);
    fixture.is_seal_automatic = false;
    submit_group_request(&mut fixture, build_group_clone(group_id), None);
    let list_ids =
        |fixture: &Fixture| VOLUMES.map(|name| get_record(fixture, &format!("{name}-copy")).config.volume_id);
    let stalled_ids = list_ids(&fixture);
    let primary_ids = VOLUMES.map(|name| get_record(&fixture, name).config.find_primary_location().unwrap().server_id);
    fixture.kill_server(*fixture.servers.keys().find(|id| !primary_ids.contains(id)).unwrap());
    fixture.run_for(TIMEOUT * 8);
    assert!(list_ids(&fixture).iter().all(|id| !stalled_ids.contains(id)));
    assert_eq!(fixture.count_events(EventKind::VolumeCloned), 4);
}

#[test]
fn delete_no_group_with_snapshot_of_unresolved_volume() {
    let mut lost = create_fixture(3);
    let group_id = create_group(&mut lost);
    let mut state = tervol_controller::ClusterState::default();
    for command in lost.core.get_state().list_import_commands() {
        state.apply(&Command::Recover(command));
    }
    assert_eq!([group_id, group_id + 1].map(|id| state.validate_group_resolved(id).is_ok()), [false, true]);
}

#[test]
fn list_group_of_unresolved_volumes_and_refuse_its_use() {
    let mut lost = create_fixture(3);
    let group_id = create_group(&mut lost);
    let mut fixture = Fixture::new(3);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::CORRECTED_TRANSITIONS });
    let cluster_id = fixture.core.get_state().get_cluster_id();
    let start = RecoveryCommand::Start { cluster_id, generation: 2, server_count: 0, proved_revision: None };
    for command in lost.core.get_state().list_import_commands().into_iter().chain([start]) {
        fixture.commit(Command::Recover(command));
    }
    let list_groups = |fixture: &Fixture, volume: Option<&str>| {
        let query = SnapshotGroupQuery { volume: volume.map(String::from), after: 0 };
        fixture.core.read_status(fixture.now).unwrap().list_snapshot_groups(&query)
    };
    assert_eq!(list_groups(&fixture, None), list_groups(&lost, None));
    let mut errors = vec![list_groups(&fixture, Some(VOLUMES[0])).unwrap_err()];
    let rollback = GroupRequest::Rollback { group_id, is_purged: false };
    for request in [rollback, build_group_clone(group_id), build_group_creation(&VOLUMES)] {
        errors.push(fixture.execute(AdminRequest::ChangeSnapshotGroup { request, token: None }).unwrap_err());
    }
    assert!(errors.iter().all(|error| error.to_string().contains("not reconstructed yet")), "errors={errors:?}");
}
