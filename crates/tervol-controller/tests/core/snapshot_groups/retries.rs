//! Requests that arrive after their volume has changed, or has forgotten their token.

use super::*;

const VOLUME: &str = VOLUMES[0];

/// Returns a fixture whose volume has the snapshot `base`, and the revision after that.
fn create_base() -> (Fixture, Option<u64>) {
    let mut fixture = create_fixture(3);
    change_snapshots(&mut fixture, VOLUME, Kind::Create, "base").unwrap();
    let revision = fixture.core.get_state().get_revision().0;
    (fixture, Some(revision))
}

fn roll_back_with_token(fixture: &mut Fixture, token: u64) {
    submit_change(fixture, VOLUME, Kind::Rollback, "base", Some(token));
    finish_request(fixture).unwrap();
}

#[test]
fn repeat_no_rollback_after_many_other_operations() {
    let (mut fixture, _) = create_base();
    roll_back_with_token(&mut fixture, 7);
    for kind in [Kind::Create, Kind::Delete].repeat(33) {
        change_snapshots(&mut fixture, VOLUME, kind, "hourly").unwrap();
    }
    roll_back_with_token(&mut fixture, 7);
    assert_eq!(fixture.count_events(EventKind::RolledBack), 1);
}

#[test]
fn refuse_a_rollback_that_may_have_been_forgotten() {
    let (mut fixture, first_revision) = create_base();
    let is_accepted = |fixture: &Fixture, token, revision| {
        get_record(fixture, VOLUME).validate_retry(Kind::Rollback, "base", token, revision).is_ok()
    };
    roll_back_with_token(&mut fixture, 1);
    let second_revision = Some(fixture.core.get_state().get_revision().0);
    (2..=256).for_each(|token| roll_back_with_token(&mut fixture, token));
    assert!(is_accepted(&fixture, Some(257), first_revision));
    roll_back_with_token(&mut fixture, 257);
    assert!(!is_accepted(&fixture, Some(1), first_revision));
    assert!(is_accepted(&fixture, Some(2), first_revision) && is_accepted(&fixture, Some(258), second_revision));
    assert!(is_accepted(&fixture, Some(258), None));
}

#[test]
fn refuse_a_retry_for_a_later_snapshot_or_volume() {
    let (mut fixture, revision) = create_base();
    let validate_retry =
        |fixture: &Fixture, kind| get_record(fixture, VOLUME).validate_retry(kind, "base", Some(1), revision);
    assert_eq!(validate_retry(&fixture, Kind::Delete), Ok(()));
    for kind in [Kind::Delete, Kind::Create] {
        change_snapshots(&mut fixture, VOLUME, kind, "base").unwrap();
    }
    assert!(matches!(validate_retry(&fixture, Kind::Delete), Err(ApiError::UnknownSnapshot { .. })));
    delete_volume(&mut fixture, VOLUME);
    fixture.create_volume(VOLUME).unwrap();
    assert!(matches!(validate_retry(&fixture, Kind::Create), Err(ApiError::UnknownVolume { .. })));
}

#[test]
fn undo_no_earlier_rollback_behind_a_pending_one() {
    let (mut fixture, _) = create_base();
    change_snapshots(&mut fixture, VOLUME, Kind::ReversibleRollback, "base").unwrap();
    let hidden_name = get_record(&fixture, VOLUME).registry.snapshots[1].name.clone();
    submit_change(&mut fixture, VOLUME, Kind::ReversibleRollback, "base", None);
    let items = fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default());
    assert!(!items[0].is_last_rollback);
    submit_change(&mut fixture, VOLUME, Kind::ReversibleRollback, &hidden_name, None);
    assert_eq!(finish_request(&mut fixture), Ok(AdminReply::Done));
    assert!(finish_request(&mut fixture).unwrap_err().to_string().contains("no longer precedes"));
    assert_eq!(fixture.count_events(EventKind::RolledBack), 2);
}

#[test]
fn refuse_a_retry_for_a_later_snapshot_that_is_pending_or_waiting() {
    let (mut fixture, revision) = create_base();
    submit_change(&mut fixture, VOLUME, Kind::Create, "pending", None);
    let result = get_record(&fixture, VOLUME).validate_retry(Kind::Delete, "pending", Some(1), revision);
    assert!(matches!(result, Err(ApiError::UnknownSnapshot { .. })));
    submit_change(&mut fixture, VOLUME, Kind::Create, "waiting", None);
    submit_change(&mut fixture, VOLUME, Kind::Delete, "waiting", Some(1));
    finish_request(&mut fixture).unwrap();
    assert_eq!(fixture.count_events(EventKind::SnapshotCreated), 3);
    assert_eq!(fixture.count_events(EventKind::SnapshotDeleted), 0);
}
