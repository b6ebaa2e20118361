//! An import's steps take effect only while it holds the volume.

use tervol_api::*;
use tervol_controller::{AdminRequest, ImportCommand, ImportStep, VolumeUpdate};
use tervol_protocol::{AttachmentGeneration, BootId, ControlRequest};

use crate::fixture::*;
use crate::retention::{change_snapshots, finish_operation};

pub fn submit_step(fixture: &mut Fixture, import_token: u64, step: &ImportStep) {
    let update = VolumeUpdate::Import(ImportCommand { import_token, step: step.clone() });
    fixture.submit(AdminRequest::UpdateVolume { name: "db".into(), update }).unwrap();
}

pub fn execute_step(fixture: &mut Fixture, import_token: u64, step: &ImportStep) -> Result<(), ApiError> {
    submit_step(fixture, import_token, step);
    while finish_operation(fixture).is_some() {}
    fixture.core.poll_admin_reply().unwrap().1.map(drop)
}

/// Returns an attached volume with a base snapshot, and the requests that start and abort an import with a rollback.
pub fn prepare_import() -> (Fixture, StartImportRequest, ImportStep) {
    let (mut fixture, _) = Fixture::with_volume(3);
    change_snapshots(&mut fixture, tervol_controller::SnapshotCommandKind::Create, "base").unwrap();
    let base_snapshot_id = Some(list_snapshots(&fixture)[0].snapshot_id);
    let start = StartImportRequest {
        volume_id: fixture.get_config().volume_id,
        attachment_generation: Some(get_generation(&fixture)),
        size_bytes: VOLUME_BYTES,
        base_snapshot_id,
        should_roll_back: true,
        snapshot_name: "target".into(),
    };
    (fixture, start, ImportStep::Abort(AbortImportQuery { base_snapshot_id }))
}

fn list_snapshots(fixture: &Fixture) -> Vec<SnapshotStatus> {
    fixture.core.read_status(fixture.now).unwrap().list_snapshots("db").unwrap()
}

fn get_generation(fixture: &Fixture) -> AttachmentGeneration {
    fixture.get_config().attachment.unwrap().generation
}

/// Returns the step that finishes the import.
fn attach_import(fixture: &mut Fixture, import_token: u64) -> ImportStep {
    let request = ControlRequest::Attach {
        boot_id: BootId(1),
        request_id: 1 + import_token,
        name: "db".into(),
        is_forced: false,
        instance: Default::default(),
        lock_token: Some(import_token),
        token: None,
        released_generation: None,
    };
    fixture.deliver(GATEWAY, request);
    fixture.run_until_idle();
    let snapshot = Some(ImportedSnapshot { name: "target".into(), content_id: 7 });
    ImportStep::Finish(FinishImportRequest { attachment_generation: get_generation(fixture), snapshot })
}

/// Returns a fixture in which the snapshot that finishes import 1 is pending, and the step that aborts it.
pub fn start_last_step() -> (Fixture, ImportStep) {
    let (mut fixture, start, abort) = prepare_import();
    execute_step(&mut fixture, 1, &ImportStep::Start(start)).unwrap();
    let finish = attach_import(&mut fixture, 1);
    submit_step(&mut fixture, 1, &finish);
    fixture.run_for(TIMEOUT * 21);
    assert!(matches!(fixture.core.poll_admin_reply().unwrap().1, Err(ApiError::Timeout { .. })));
    assert!(fixture.get_status().is_incomplete);
    (fixture, abort)
}

#[test]
fn skip_rollback_after_late_snapshot() {
    let (mut fixture, abort) = start_last_step();
    assert!(matches!(execute_step(&mut fixture, 1, &abort), Err(ApiError::ImportFinished { .. })));
    assert_eq!((fixture.count_events(EventKind::RolledBack), list_snapshots(&fixture)[1].content_id), (1, 7));
    assert!(!fixture.get_status().is_incomplete);
}

#[test]
fn refuse_every_step_of_superseded_import() {
    let (mut fixture, start, abort) = prepare_import();
    let takeover = ImportStep::Start(StartImportRequest { attachment_generation: None, ..start.clone() });
    let start = ImportStep::Start(start);
    execute_step(&mut fixture, 1, &start).unwrap();
    let first_finish = attach_import(&mut fixture, 1);
    let (volume_id, generation) = (fixture.get_config().volume_id, get_generation(&fixture));
    fixture.commit(tervol_controller::Command::Detach { volume_id, generation });
    execute_step(&mut fixture, 2, &takeover).unwrap();
    let second_finish = attach_import(&mut fixture, 2);
    // Before and after the end of the second import, whose last step is thereby repeated.
    for _ in 0..2 {
        let expected = fixture.get_config();
        for step in [&start, &takeover, &first_finish, &abort] {
            let result = execute_step(&mut fixture, 1, step);
            assert!(matches!(result, Err(ApiError::ImportSuperseded { .. })), "step={step:?} result={result:?}");
        }
        assert_eq!(fixture.get_config(), expected);
        execute_step(&mut fixture, 2, &second_finish).unwrap();
    }
}

#[test]
fn change_nothing_when_start_is_refused() {
    let (mut fixture, start, _) = prepare_import();
    let expected = fixture.get_config();
    let start = StartImportRequest { size_bytes: 2 * VOLUME_BYTES, snapshot_name: "base".into(), ..start };
    assert!(matches!(execute_step(&mut fixture, 1, &ImportStep::Start(start)), Err(ApiError::SnapshotExists { .. })));
    assert_eq!(fixture.get_config(), expected);
}

#[test]
fn start_no_import_whose_rollback_takes_the_last_snapshot_slot() {
    let (mut fixture, start, _) = prepare_import();
    for index in 2..tervol_protocol::MAX_SNAPSHOT_COUNT {
        change_snapshots(&mut fixture, tervol_controller::SnapshotCommandKind::Create, &index.to_string()).unwrap();
    }
    let result = execute_step(&mut fixture, 1, &ImportStep::Start(start));
    assert!(matches!(result, Err(ApiError::TooManySnapshots { .. })), "result={result:?}");
    assert!(!fixture.get_status().is_incomplete);
}

#[test]
fn purge_no_retained_rollback_with_an_incomplete_volume() {
    let (mut fixture, start, _) = prepare_import();
    execute_step(&mut fixture, 1, &ImportStep::Start(start.clone())).unwrap();
    change_snapshots(&mut fixture, tervol_controller::SnapshotCommandKind::Delete, "base").unwrap();
    let takeover = StartImportRequest { attachment_generation: None, base_snapshot_id: None, ..start };
    let abort = AbortImportQuery { base_snapshot_id: None };
    for (import_token, step) in [(2, ImportStep::Start(takeover)), (1, ImportStep::Abort(abort))] {
        submit_step(&mut fixture, import_token, &step);
        assert!(matches!(fixture.core.poll_admin_reply().unwrap().1, Err(ApiError::VolumeHasSnapshots { .. })));
    }
}

#[test]
fn refuse_larger_size_in_repeated_start_of_import() {
    let (mut fixture, start, _) = prepare_import();
    execute_step(&mut fixture, 1, &ImportStep::Start(start.clone())).unwrap();
    let larger = ImportStep::Start(StartImportRequest { size_bytes: 2 * VOLUME_BYTES, ..start.clone() });
    assert!(matches!(execute_step(&mut fixture, 1, &larger), Err(ApiError::MalformedRequest { .. })));
    execute_step(&mut fixture, 1, &ImportStep::Start(start)).unwrap();
}
