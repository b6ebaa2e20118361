//! Reversible deletion and rollback, and the automatic purges.

use tervol_api::{ApiError, RetainedStatus, RetentionSettings, ServerMode, SnapshotRequest};
use tervol_controller::{AdminReply, AdminRequest, Command, SnapshotCommandKind as Kind};
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::set_mode;
use crate::space::{PERCENT_BYTES, evict_dead_server, fill_three_servers, set_usable_percent, start_cluster};

fn delete_volume(fixture: &mut Fixture, name: &str) {
    fixture.execute(AdminRequest::DeleteVolume { name: name.into(), query: Default::default() }).unwrap();
}

fn build_protection(is_protected: bool) -> AdminRequest {
    AdminRequest::UpdateVolume {
        name: "db".into(),
        update: tervol_controller::VolumeUpdate::SetProtection(is_protected),
    }
}

fn list_items(fixture: &Fixture) -> Vec<RetainedStatus> {
    fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default())
}

fn list_retained_names(fixture: &Fixture) -> Vec<String> {
    list_items(fixture).into_iter().map(|item| item.volume).collect()
}

/// Reports the operation in the config as saved, and returns it.
pub fn finish_operation(fixture: &mut Fixture) -> Option<SnapshotAction> {
    let record = fixture.core.get_state().find_volume("db").unwrap();
    let operation = record.config.snapshot_operation?;
    let mut ids: Vec<_> = record.registry.snapshots.iter().map(|snapshot| snapshot.id).collect();
    match operation.action {
        SnapshotAction::Create(id) => ids.push(id),
        SnapshotAction::Delete(deleted_id) => ids.retain(|id| *id != deleted_id),
        _ => {}
    }
    let report = SnapshotReport {
        is_barrier_intact: false,
        volume_id: record.config.volume_id,
        epoch: record.config.epoch,
        operation_id: operation.id,
        snapshots: ids.into_iter().map(|id| SavedSnapshot { id, lsn: Lsn(id.0), size_bytes: VOLUME_BYTES }).collect(),
    };
    fixture.send(fixture.find_primary().unwrap(), ControlRequest::SnapshotReport(report));
    Some(operation.action)
}

pub fn submit_change(fixture: &mut Fixture, kind: Kind, name: &str) {
    let request = SnapshotRequest { name: name.into(), content_id: None, volume_id: None, idempotency_token: None };
    fixture.submit(AdminRequest::ChangeSnapshots { name: "db".into(), kind, request }).unwrap();
}

pub fn change_snapshots(fixture: &mut Fixture, kind: Kind, name: &str) -> Result<AdminReply, ApiError> {
    submit_change(fixture, kind, name);
    while finish_operation(fixture).is_some() {}
    fixture.core.poll_admin_reply().unwrap().1
}

#[test]
fn purge_after_the_period_but_not_after_a_clock_jump() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    fixture.execute(AdminRequest::SetRetention(RetentionSettings { period_seconds: 300 })).unwrap();
    delete_volume(&mut fixture, "db");
    fixture.commit(Command::SetClock { unix_milliseconds: 1 << 50 });
    fixture.now = fixture.now + TIMEOUT * 100_000;
    fixture.run_for(TIMEOUT * 150);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT * 145);
    assert_eq!(list_retained_names(&fixture), ["db"]);

    fixture.sent.clear();
    fixture.run_for(TIMEOUT * 15);
    assert!(fixture.core.get_state().get_volumes().is_empty());
    let deletions = fixture.sent.iter().filter(|(_, command)| matches!(command, ControlCommand::VolumeDeleted { .. }));
    assert_eq!(deletions.count(), 3);
}

#[test]
fn ignore_duplicate_deletion_and_purge_after_restoration() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    delete_volume(&mut fixture, "db");
    let deletion = fixture.log.iter().find(|command| matches!(command, Command::RetainVolume { .. })).unwrap().clone();
    let retention_id = list_items(&fixture)[0].retention_id;
    fixture.execute(AdminRequest::RestoreVolume { retention_id, name: "db".into() }).unwrap();
    let expected = fixture.get_config();
    fixture.commit(deletion);
    fixture.commit(Command::Purge { retention_id, cause: tervol_controller::PurgeCause::Expired });
    assert_eq!(fixture.get_config(), expected);
}

#[test]
fn purge_only_the_oldest_items_of_a_filling_server() {
    let (mut fixture, [filling, ..]) = fill_three_servers(&[10, 10, 10, 50]);
    ["volume-2", "volume-0", "volume-1"].into_iter().for_each(|name| delete_volume(&mut fixture, name));
    fixture.run_for(TIMEOUT * 10);
    let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
    assert_eq!((status.volume_count, status.space.retained_item_count, status.space.retained_bytes), (1, 3, 90 << 30));

    // 94% is used, and no write fails.
    set_usable_percent(&mut fixture, filling, 85);
    fixture.run_for(TIMEOUT * 10);
    assert_eq!(list_items(&fixture).len(), 3);
    set_usable_percent(&mut fixture, filling, 81);
    fixture.run_for(TIMEOUT * 10);
    assert_eq!(list_retained_names(&fixture), ["volume-0", "volume-1"]);
}

#[test]
fn keep_items_of_large_critical_server_until_its_writes_are_about_to_fail() {
    let (mut fixture, [critical, ..]) = fill_three_servers(&[10, 1]);
    delete_volume(&mut fixture, "volume-0");
    let mut count_items = |free_bytes: u64| {
        count_items_after_reports(&mut fixture, critical, |_, report| {
            (report.free_bytes, report.usage.live_bytes) = (free_bytes, 10 << 40);
        })
    };
    assert_eq!([count_items(33 << 30), count_items(31 << 30)], [1, 0]);
}

#[test]
fn purge_for_a_creation_only_what_lets_it_succeed() {
    for (usable_percent, expected_names) in [(65, &["volume-1"][..]), (68, &["volume-0", "volume-1"])] {
        let (mut fixture, server_ids) = fill_three_servers(&[5, 5, 50]);
        ["volume-0", "volume-1"].into_iter().for_each(|name| delete_volume(&mut fixture, name));
        server_ids[..3].iter().for_each(|server_id| set_usable_percent(&mut fixture, *server_id, usable_percent));
        assert_eq!(list_items(&fixture).len(), 2);
        fixture.submit(build_creation("db", VOLUME_BYTES)).unwrap();
        fixture.run_for(TIMEOUT * 5);
        fixture.core.poll_admin_reply().unwrap().1.unwrap();
        assert_eq!(list_retained_names(&fixture), expected_names, "usable_percent={usable_percent}");
    }

    let (mut fixture, server_ids) = fill_three_servers(&[1, 59]);
    delete_volume(&mut fixture, "volume-0");
    server_ids[..3].iter().for_each(|server_id| set_usable_percent(&mut fixture, *server_id, 64));
    assert!(matches!(fixture.create_volume("db"), Err(ApiError::PlacementImpossible { .. })));
    fixture.run_for(TIMEOUT * 5);
    assert_eq!(list_retained_names(&fixture), ["volume-0"]);
}

/// Three servers are 92% full, and the purge of "volume-0" would let them take a new replica. The fourth is empty.
fn create_shortage_for_creations() -> Fixture {
    let (mut fixture, [servers @ .., _]) = fill_three_servers(&[10, 50]);
    delete_volume(&mut fixture, "volume-0");
    servers.into_iter().for_each(|server_id| set_usable_percent(&mut fixture, server_id, 65));
    fixture
}

fn execute_after_purges(fixture: &mut Fixture, request: AdminRequest) -> Result<AdminReply, ApiError> {
    fixture.submit(request)?;
    fixture.run_for(TIMEOUT * 10);
    fixture.core.poll_admin_reply().expect("the request has finished").1
}

#[test]
fn purge_nothing_for_a_creation_above_the_provisioning_limit() {
    let mut fixture = create_shortage_for_creations();
    let limits = tervol_api::SpaceLimits { max_provisioned_percent: Some(1) };
    fixture.execute(AdminRequest::SetSpaceLimits(limits)).unwrap();
    let result = execute_after_purges(&mut fixture, build_creation("db", VOLUME_BYTES));
    assert!(matches!(result, Err(ApiError::PlacementImpossible { .. })), "result={result:?}");
    assert_eq!(list_retained_names(&fixture), ["volume-0"]);
}

#[test]
fn purge_nothing_for_a_creation_above_the_quota_of_its_tenant() {
    let mut fixture = create_shortage_for_creations();
    let quota = Some(tervol_api::TenantQuota { max_volume_count: Some(0), ..Default::default() });
    fixture.commit(Command::SetTenant { name: "shop".into(), quota });
    let result = execute_after_purges(&mut fixture, build_creation("shop.db", VOLUME_BYTES));
    assert!(matches!(result, Err(ApiError::QuotaExceeded { .. })), "result={result:?}");
    assert_eq!(list_retained_names(&fixture), ["volume-0"]);
}

fn build_clone() -> AdminRequest {
    let request = tervol_api::CloneRequest { name: "clone".into(), snapshot: "base".into(), idempotency_token: None };
    AdminRequest::CloneVolume { source_name: "db".into(), request }
}

/// "db" and its snapshot are on three servers, and "deleted" is on those too or on three others. Each holds 30%.
fn create_source_and_retained_item(is_on_source_servers: bool) -> (Fixture, [Vec<ServerId>; 2]) {
    let mut fixture = start_cluster(6);
    let server_ids = Vec::from_iter(fixture.servers.keys().copied());
    let groups = [server_ids[..3].to_vec(), server_ids[3..].to_vec()];
    for (name, excluded_ids) in [("db", &groups[1]), ("deleted", &groups[usize::from(is_on_source_servers)])] {
        excluded_ids.iter().for_each(|id| drop(set_mode(&mut fixture, *id, ServerMode::Cordoned).unwrap()));
        fixture.execute(build_creation(name, 100 * PERCENT_BYTES)).unwrap();
        let volume_id = fixture.core.get_state().find_volume(name).unwrap().config.volume_id;
        fixture.data_bytes.insert(volume_id, 30 * PERCENT_BYTES);
        excluded_ids.iter().for_each(|id| drop(set_mode(&mut fixture, *id, ServerMode::Active).unwrap()));
    }
    change_snapshots(&mut fixture, Kind::Create, "base").unwrap();
    delete_volume(&mut fixture, "deleted");
    (fixture, groups)
}

#[test]
fn purge_for_a_clone_although_other_servers_have_space() {
    let (mut fixture, [source_ids, _]) = create_source_and_retained_item(true);
    source_ids.into_iter().for_each(|server_id| set_usable_percent(&mut fixture, server_id, 65));
    assert_eq!(list_retained_names(&fixture), ["deleted"]);
    execute_after_purges(&mut fixture, build_clone()).unwrap();
}

#[test]
fn purge_nothing_for_a_clone_on_servers_without_its_image() {
    let (mut fixture, groups) = create_source_and_retained_item(false);
    groups.concat().into_iter().for_each(|server_id| set_usable_percent(&mut fixture, server_id, 33));
    assert_eq!(list_retained_names(&fixture), ["deleted"]);
    let result = execute_after_purges(&mut fixture, build_clone());
    assert!(matches!(result, Err(ApiError::PlacementImpossible { .. })), "result={result:?}");
    assert_eq!(list_retained_names(&fixture), ["deleted"]);
}

/// Sends 10 heartbeats, which `edit_report` changes, and returns the number of retained items.
fn count_items_after_reports(
    fixture: &mut Fixture,
    server_id: ServerId,
    edit_report: impl Fn(u64, &mut SpaceReport),
) -> usize {
    fixture.get_server(server_id).is_running = false;
    for index in 0..10 {
        let mut heartbeat = fixture.build_heartbeat(server_id);
        edit_report(index, &mut heartbeat.space);
        fixture.send(server_id, ControlRequest::Heartbeat(heartbeat));
        fixture.run_for(TIMEOUT / 2);
    }
    list_items(fixture).len()
}

#[test]
fn purge_nothing_for_space_that_a_deleted_snapshot_is_about_to_free() {
    let (mut fixture, [filling, ..]) = fill_three_servers(&[1, 1, 78]);
    ["volume-0", "volume-1"].into_iter().for_each(|name| delete_volume(&mut fixture, name));
    fixture.get_server(filling).registration.free_bytes = 81 << 30;
    let list_snapshot = |_, report: &mut SpaceReport| report.replicas[2].snapshot_bytes.push((SnapshotId(1), 30 << 30));
    assert_eq!(count_items_after_reports(&mut fixture, filling, list_snapshot), 2);
    assert_eq!(count_items_after_reports(&mut fixture, filling, |_, report| report.garbage_bytes = 30 << 30), 2);
    assert_eq!(count_items_after_reports(&mut fixture, filling, |_, _| ()), 0);
}

#[test]
fn measure_the_purge_of_a_rollback_of_unknown_size_before_the_next() {
    for (has_current_census, expected_count) in [(false, 1), (true, 0)] {
        let (mut fixture, [filling, .., spare]) = fill_three_servers(&[1, 79]);
        set_mode(&mut fixture, spare, ServerMode::Cordoned).unwrap();
        fixture.create_volume("db").unwrap();
        fixture.data_bytes.insert(fixture.get_config().volume_id, 0);
        change_snapshots(&mut fixture, Kind::Create, "first").unwrap();
        change_snapshots(&mut fixture, Kind::ReversibleRollback, "first").unwrap();
        delete_volume(&mut fixture, "volume-0");
        fixture.get_server(filling).registration.free_bytes = 81 << 30;
        let mut heartbeat = fixture.build_heartbeat(filling);
        heartbeat.space.replicas.iter_mut().for_each(|replica| replica.has_current_census = has_current_census);
        fixture.get_server(filling).is_running = false;
        for _ in 0..4 {
            fixture.send(filling, ControlRequest::Heartbeat(heartbeat.clone()));
            fixture.run_for(TIMEOUT / 2);
        }
        assert!(matches!(finish_operation(&mut fixture), Some(SnapshotAction::Delete(_))));
        let item_count = count_items_after_reports(&mut fixture, filling, |_, report| report.garbage_bytes = 30 << 30);
        assert_eq!(item_count, expected_count);
    }
}

#[test]
fn purge_for_a_full_server_only_once_its_reclamation_stalls() {
    let (mut fixture, [full, ..]) = fill_three_servers(&[1, 10]);
    delete_volume(&mut fixture, "volume-0");
    let mut count_items = |compute_merged_bytes: fn(u64) -> u64| {
        count_items_after_reports(&mut fixture, full, |index, report| {
            (report.is_full, report.min_free_bytes, report.free_bytes) = (true, 1 << 30, 0);
            report.garbage_bytes = 100 - compute_merged_bytes(index);
            report.usage.reclaimable_bytes = (50 << 30) - report.garbage_bytes;
        })
    };
    assert_eq!([count_items(|index| index), count_items(|index| 10 + index), count_items(|_| 20)], [1; 3]);
    let item_counts = [(); 13].map(|()| count_items(|_| 20));
    assert_eq!((item_counts[9], item_counts[12]), (1, 0));
}

#[test]
fn purge_nothing_for_a_server_that_only_damage_blocks() {
    for (is_blocked_by_damage, expected_count) in [(true, 1), (false, 0)] {
        let (mut fixture, [blocked, ..]) = fill_three_servers(&[1, 10]);
        delete_volume(&mut fixture, "volume-0");
        fixture.get_server(blocked).is_running = false;
        for _ in 0..10 {
            let mut heartbeat = fixture.build_heartbeat(blocked);
            (heartbeat.space.is_full, heartbeat.space.is_blocked_by_damage) = (true, is_blocked_by_damage);
            fixture.send(blocked, ControlRequest::Heartbeat(heartbeat));
            fixture.run_for(TIMEOUT / 2);
        }
        assert_eq!(list_items(&fixture).len(), expected_count, "is_blocked_by_damage={is_blocked_by_damage}");
    }
}

#[test]
fn purge_nothing_for_a_restarted_server_without_assignments() {
    let (mut fixture, [restarted, ..]) = fill_three_servers(&[1, 45]);
    delete_volume(&mut fixture, "volume-0");
    let mut heartbeat = fixture.build_heartbeat(restarted);
    evict_dead_server(&mut fixture, restarted);
    fixture.restart_server(restarted, |_| ());
    fixture.get_server(restarted).is_running = false;
    heartbeat.boot_id = fixture.get_server(restarted).registration.boot_id;
    heartbeat.has_assignments = false;
    heartbeat.space.replicas.clear();
    for _ in 0..10 {
        fixture.send(restarted, ControlRequest::Heartbeat(heartbeat.clone()));
        fixture.run_for(TIMEOUT / 2);
    }
    assert_eq!(list_retained_names(&fixture), ["volume-0"]);
}

#[test]
fn delay_creation_until_purge_has_freed_space() {
    for (usable_percent, is_success_expected) in [(62, true), (60, false)] {
        let (mut fixture, server_ids) = fill_three_servers(&[5, 55]);
        delete_volume(&mut fixture, "volume-0");
        for &server_id in &server_ids[..3] {
            fixture.get_server(server_id).registration.free_bytes = usable_percent << 30;
            fixture.send(server_id, ControlRequest::Heartbeat(fixture.build_heartbeat(server_id)));
        }
        fixture.submit(build_creation("db", VOLUME_BYTES)).unwrap();
        assert_eq!(fixture.core.poll_admin_reply(), None);
        fixture.run_for(TIMEOUT * 3);
        match fixture.core.poll_admin_reply().unwrap().1 {
            Ok(_) if is_success_expected => {}
            Err(ApiError::PlacementImpossible { .. }) if !is_success_expected => {}
            result => panic!("usable_percent={usable_percent} result={result:?}"),
        }
    }
}

#[test]
fn measure_the_purge_of_a_rollback_that_blocks_a_rebuild_before_the_next() {
    let (mut fixture, server_ids @ [.., spare]) = fill_three_servers(&[60]);
    fixture.create_volume("db").unwrap();
    let config = fixture.get_config();
    let has_replica = |server_id: &ServerId| config.iter_locations().any(|location| location.server_id == *server_id);
    let dead = server_ids.into_iter().find(|id| !has_replica(id)).unwrap();
    fixture.data_bytes.insert(config.volume_id, 0);
    change_snapshots(&mut fixture, Kind::Create, "first").unwrap();
    change_snapshots(&mut fixture, Kind::ReversibleRollback, "first").unwrap();
    fixture.create_volume("later").unwrap();
    fixture.data_bytes.insert(fixture.core.get_state().find_volume("later").unwrap().config.volume_id, 20 << 30);
    set_usable_percent(&mut fixture, spare, 80);
    delete_volume(&mut fixture, "later");
    evict_dead_server(&mut fixture, dead);

    fixture.snapshot_counts.insert(config.volume_id, 2);
    let deadline = fixture.now + REPLACEMENT_DELAY + TIMEOUT * 5;
    while finish_operation(&mut fixture).is_none() {
        assert!(fixture.now < deadline, "the rollback is not purged");
        fixture.run_for(TIMEOUT / 2);
    }
    fixture.run_for(TIMEOUT * 40);
    assert_eq!(list_retained_names(&fixture), ["later"]);
    // The rollback has freed nothing.
    fixture.snapshot_counts.insert(config.volume_id, 1);
    fixture.run_for(TIMEOUT * 5);
    assert!(list_items(&fixture).is_empty());
    assert_eq!(fixture.core.get_state().get_servers()[&spare].load.target_count, 1);
}

/// Creates "db" and its clone "clone", which share all their data.
fn create_volume_with_clone(fixture: &mut Fixture, shared_bytes: u64) {
    fixture.create_volume("db").unwrap();
    change_snapshots(fixture, Kind::Create, "base").unwrap();
    let request = tervol_api::CloneRequest { name: "clone".into(), snapshot: "base".into(), idempotency_token: None };
    fixture.execute(AdminRequest::CloneVolume { source_name: "db".into(), request }).unwrap();
    let [source_id, clone_id] =
        ["db", "clone"].map(|name| fixture.core.get_state().find_volume(name).unwrap().config.volume_id);
    fixture.data_bytes.extend([(source_id, 0), (clone_id, 0)]);
    fixture.shared_bytes.insert(source_id, shared_bytes);
    fixture.inherited_bytes.insert(clone_id, shared_bytes);
}

#[test]
fn measure_the_purge_of_the_last_reader_of_a_deleted_snapshot_before_the_next() {
    let (mut fixture, [filling, .., spare]) = fill_three_servers(&[1, 49]);
    set_mode(&mut fixture, spare, ServerMode::Cordoned).unwrap();
    create_volume_with_clone(&mut fixture, 30 << 30);
    change_snapshots(&mut fixture, Kind::Delete, "base").unwrap();
    ["clone", "volume-0"].into_iter().for_each(|name| delete_volume(&mut fixture, name));
    fixture.get_server(filling).registration.free_bytes = 81 << 30;
    let deadline = fixture.now + TIMEOUT * 5;
    while list_items(&fixture).len() == 2 && fixture.now < deadline {
        fixture.run_for(TIMEOUT / 2);
    }
    fixture.shared_bytes.clear();
    fixture.run_for(TIMEOUT * 10);
    assert_eq!(list_retained_names(&fixture), ["volume-0"]);
}

#[test]
fn purge_shared_blocks_for_a_rebuild_only_if_no_live_clone_reads_them() {
    // The fixture frees the shared blocks with their source.
    for (is_clone_deleted, expected_names) in [(true, ["clone"]), (false, ["db"])] {
        let (mut fixture, server_ids @ [.., spare]) = fill_three_servers(&[60]);
        create_volume_with_clone(&mut fixture, 20 << 30);
        let config = fixture.get_config();
        let dead = server_ids.into_iter().find(|id| config.iter_locations().all(|other| other.server_id != *id));
        set_usable_percent(&mut fixture, spare, 80);
        change_snapshots(&mut fixture, Kind::Delete, "base").unwrap();
        ["db", "clone"][..1 + usize::from(is_clone_deleted)].iter().for_each(|name| delete_volume(&mut fixture, name));
        evict_dead_server(&mut fixture, dead.unwrap());
        fixture.run_for(REPLACEMENT_DELAY + TIMEOUT * 10);
        assert_eq!(list_retained_names(&fixture), expected_names);
        assert_eq!(fixture.core.get_state().get_servers()[&spare].load.target_count, u64::from(is_clone_deleted));
    }
}

/// Returns a fixture and its server with a shortage. The retained items are "db", which has two live clones, and then "volume-0".
fn create_shortage_with_deleted_source() -> (Fixture, ServerId) {
    let (mut fixture, [filling, .., spare]) = fill_three_servers(&[1, 79]);
    set_mode(&mut fixture, spare, ServerMode::Cordoned).unwrap();
    create_volume_with_clone(&mut fixture, 0);
    let request = tervol_api::CloneRequest { name: "other".into(), snapshot: "base".into(), idempotency_token: None };
    fixture.execute(AdminRequest::CloneVolume { source_name: "db".into(), request }).unwrap();
    let query = tervol_api::DeleteVolumeQuery { with_snapshots: true, ..Default::default() };
    fixture.execute(AdminRequest::DeleteVolume { name: "db".into(), query }).unwrap();
    delete_volume(&mut fixture, "volume-0");
    set_usable_percent(&mut fixture, filling, 81);
    (fixture, filling)
}

#[test]
fn wait_for_the_clones_of_a_purged_source_to_sample_their_images() {
    let (mut fixture, _) = create_shortage_with_deleted_source();
    fixture.run_for(TIMEOUT * 20);
    assert_eq!(list_retained_names(&fixture), ["volume-0"]);
    // Neither clone has overwritten its image.
    fixture.kept_images = fixture.data_bytes.keys().copied().collect();
    fixture.run_for(TIMEOUT * 2);
    assert!(list_items(&fixture).is_empty());
}

/// Calls `wait_for_samples` after the purge of the clones' source. The samples then end the shortage.
fn verify_retention_during_samples(wait_for_samples: impl FnOnce(&mut Fixture)) {
    let (mut fixture, filling) = create_shortage_with_deleted_source();
    fixture.run_for(TIMEOUT * 5);
    assert_eq!(list_retained_names(&fixture), ["volume-0"]);
    wait_for_samples(&mut fixture);
    set_usable_percent(&mut fixture, filling, 100);
    fixture.run_for(TIMEOUT * 40);
    assert!(!list_items(&fixture).is_empty(), "the later item is purged");
}

#[test]
fn keep_later_item_if_samples_end_the_shortage() {
    verify_retention_during_samples(|fixture| fixture.run_for(TIMEOUT * 15));
}

#[test]
fn keep_later_item_if_leader_changes_during_samples() {
    verify_retention_during_samples(|fixture| {
        fixture.replace_leader();
        fixture.run_for(TIMEOUT * 15);
    });
}

#[test]
fn keep_later_item_during_sample_of_over_30_seconds() {
    verify_retention_during_samples(|fixture| fixture.run_for(TIMEOUT * 35));
}

/// A known issue. Release 0.3.1 reports neither `snapshot_count` nor `is_image_kept`.
#[test]
#[should_panic(expected = "the purge waits")]
fn purge_beside_clone_whose_primary_reports_no_sample() {
    let (mut fixture, _) = create_shortage_with_deleted_source();
    fixture.run_for(TIMEOUT * 120);
    assert!(list_items(&fixture).is_empty(), "the purge waits");
}

#[test]
fn purge_for_a_full_server_whose_samples_never_end() {
    let (mut fixture, full) = create_shortage_with_deleted_source();
    let item_counts =
        [(); 14].map(|()| count_items_after_reports(&mut fixture, full, |_, report| report.is_full = true));
    assert_eq!((item_counts[9], item_counts[13]), (1, 0));
}

#[test]
fn purge_what_blocks_a_catch_up() {
    let (mut fixture, [servers @ .., spare]) = fill_three_servers(&[30]);
    set_mode(&mut fixture, spare, ServerMode::Cordoned).unwrap();
    fixture.create_volume("db").unwrap();
    fixture.data_bytes.insert(fixture.get_config().volume_id, 20 << 30);
    let records = fixture.core.get_state().get_volumes().values();
    let primaries = Vec::from_iter(records.map(|record| record.config.find_primary_location().unwrap().server_id));
    let returning = servers.into_iter().find(|id| !primaries.contains(id)).unwrap();
    fixture.kill_server(returning);
    fixture.run_for(TIMEOUT * 2);
    fixture.propose_members(&Vec::from_iter(servers.into_iter().filter(|id| *id != returning)));
    fixture.restart_server(returning, |registration| registration.free_bytes = 51 << 30);
    fixture.run_for(TIMEOUT * 10);
    assert_eq!(fixture.find_session(), None);

    delete_volume(&mut fixture, "volume-0");
    fixture.run_for(TIMEOUT * 60);
    assert!(list_items(&fixture).is_empty());
    assert_eq!(fixture.find_session().map(|(server_id, _)| server_id), Some(returning));
}

#[test]
fn purge_what_blocks_a_rebuild() {
    let (mut fixture, server_ids) = fill_three_servers(&[60]);
    fixture.create_volume("db").unwrap();
    let config = fixture.get_config();
    let has_replica = |server_id: &ServerId| config.iter_locations().any(|location| location.server_id == *server_id);
    let (dead, spare) = (server_ids.into_iter().find(|id| !has_replica(id)).unwrap(), server_ids[3]);
    assert_ne!(dead, spare);
    fixture.data_bytes.insert(config.volume_id, 20 << 30);
    set_usable_percent(&mut fixture, spare, 80);
    delete_volume(&mut fixture, "db");
    evict_dead_server(&mut fixture, dead);
    assert_eq!(list_retained_names(&fixture), ["db"]);

    fixture.run_for(REPLACEMENT_DELAY + TIMEOUT * 5);
    assert!(list_items(&fixture).is_empty());
    assert_eq!(fixture.core.get_state().get_servers()[&spare].load.target_count, 1);
}

#[test]
fn purge_nothing_for_the_rebuild_of_a_deleted_volume() {
    for (usable_percent, expected_target_count) in [(34, 0), (40, 1)] {
        let (mut fixture, [.., spare]) = fill_three_servers(&[30]);
        set_usable_percent(&mut fixture, spare, usable_percent);
        delete_volume(&mut fixture, "volume-0");
        let primary = fixture
            .core
            .get_state()
            .get_volumes()
            .values()
            .next()
            .unwrap()
            .config
            .find_primary_location()
            .map(|location| location.server_id);
        let dead = fixture.servers.keys().copied().find(|id| Some(*id) != primary && *id != spare).unwrap();
        evict_dead_server(&mut fixture, dead);
        fixture.run_for(REPLACEMENT_DELAY + TIMEOUT * 5);
        assert_eq!(list_retained_names(&fixture), ["volume-0"], "usable_percent={usable_percent}");
        assert_eq!(fixture.core.get_state().get_servers()[&spare].load.target_count, expected_target_count);
    }
}

#[test]
fn delay_attachment_through_both_operations_of_a_rollback() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    change_snapshots(&mut fixture, Kind::Create, "first").unwrap();
    submit_change(&mut fixture, Kind::ReversibleRollback, "first");
    assert_eq!(fixture.attach(GATEWAY, 1, false), None);
    assert!(matches!(finish_operation(&mut fixture), Some(SnapshotAction::Create(_))));
    assert_eq!(fixture.attach(GATEWAY, 1, false), None);
    assert!(matches!(finish_operation(&mut fixture), Some(SnapshotAction::Rollback(_))));
    assert!(fixture.attach(GATEWAY, 1, false).unwrap().is_ok());
}

#[test]
fn refuse_requests_at_the_snapshot_limit_instead_of_purging() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    for index in 1..MAX_SNAPSHOT_COUNT {
        change_snapshots(&mut fixture, Kind::Create, &index.to_string()).unwrap();
    }
    change_snapshots(&mut fixture, Kind::ReversibleRollback, "1").unwrap();
    let first_id = list_items(&fixture)[0].retention_id;
    let refusal = change_snapshots(&mut fixture, Kind::ReversibleRollback, "2");
    assert!(matches!(refusal, Err(ApiError::RollbackNotReversible { .. })), "{refusal:?}");
    let refusal = change_snapshots(&mut fixture, Kind::Create, "refused");
    assert!(matches!(refusal, Err(ApiError::TooManySnapshots { .. })), "{refusal:?}");
    assert!(matches!(&list_items(&fixture)[..], [item] if item.retention_id == first_id));

    fixture.submit(AdminRequest::Purge { retention_id: first_id }).unwrap();
    finish_operation(&mut fixture).unwrap();
    fixture.core.poll_admin_reply().unwrap().1.unwrap();
    change_snapshots(&mut fixture, Kind::Create, "last").unwrap();
    assert!(list_items(&fixture).is_empty());
    let refusal = change_snapshots(&mut fixture, Kind::ReversibleRollback, "1");
    assert!(matches!(refusal, Err(ApiError::RollbackNotReversible { .. })), "{refusal:?}");
    change_snapshots(&mut fixture, Kind::Rollback, "1").unwrap();
}

#[test]
fn protect_and_retain_snapshots_of_incomplete_volume() {
    let (mut fixture, start, _) = crate::imports::prepare_import();
    crate::imports::execute_step(&mut fixture, 1, &tervol_controller::ImportStep::Start(start)).unwrap();
    let query = tervol_api::DeleteVolumeQuery { with_snapshots: true, ..Default::default() };
    for is_protected in [true, false] {
        fixture.execute(build_protection(is_protected)).unwrap();
        let result = fixture.execute(AdminRequest::DeleteVolume { name: "db".into(), query });
        assert_eq!(result.err(), is_protected.then(|| ApiError::VolumeProtected { name: "db".into() }));
    }
    assert_eq!(list_items(&fixture).iter().filter(|item| item.snapshot.is_none()).count(), 1);
}

#[test]
fn confirm_no_protection_before_pending_rollback() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    change_snapshots(&mut fixture, Kind::Create, "first").unwrap();
    submit_change(&mut fixture, Kind::Rollback, "first");
    fixture.submit(build_protection(true)).unwrap();
    assert!(fixture.core.poll_admin_reply().is_none());
    finish_operation(&mut fixture);
    assert_eq!(std::iter::from_fn(|| fixture.core.poll_admin_reply()).filter(|reply| reply.1.is_ok()).count(), 2);
}

#[test]
fn keep_newer_item_if_shared_blocks_of_older_one_suffice() {
    let (mut fixture, [filling, ..]) = fill_three_servers(&[30, 1, 49]);
    let source_id = fixture.core.get_state().find_volume("volume-0").unwrap().config.volume_id;
    ["volume-0", "volume-1"].into_iter().for_each(|name| delete_volume(&mut fixture, name));
    fixture.get_server(filling).registration.free_bytes = 81 << 30;
    let mut heartbeat = fixture.build_heartbeat(filling);
    let source = heartbeat.space.replicas.iter_mut().find(|replica| replica.volume_id == source_id).unwrap();
    source.usage.shared_bytes = std::mem::take(&mut source.usage.live_bytes);
    for _ in 0..2 {
        fixture.now = fixture.now + TIMEOUT / 2;
        fixture.send(filling, ControlRequest::Heartbeat(heartbeat.clone()));
    }
    assert_eq!(list_retained_names(&fixture), ["volume-1"]);
}

#[test]
fn name_deleted_volume_that_blocks_removal() {
    let mut fixture = Fixture::new(6);
    fixture.create_volume("db").unwrap();
    let server_names: Vec<_> = fixture.get_status().replicas.into_iter().map(|replica| replica.server).collect();
    delete_volume(&mut fixture, "db");
    server_names.iter().for_each(|name| fixture.kill_server(ServerId::from_name(name)));
    fixture.run_for(TIMEOUT * 10);
    let details = fixture.core.read_status(fixture.now).unwrap().get_server(&server_names[0]).unwrap();
    assert!(details.placement_error.is_some_and(|error| error.contains("retention purge")));
}

#[test]
fn list_deleted_volume_that_waits_for_an_absent_server() {
    let mut fixture = Fixture::new(4);
    fixture.create_volume("db").unwrap();
    let (config, primary) = (fixture.get_config(), fixture.find_primary().unwrap());
    delete_volume(&mut fixture, "db");
    fixture.is_seal_automatic = false;
    fixture.kill_server(primary);
    fixture.run_for(TIMEOUT * 10);
    let plan = fixture.core.read_status(fixture.now).unwrap().get_resumption_plan();
    assert_eq!(plan.waiting_volumes, [fixture.core.get_state().get_volumes()[&config.volume_id].config.name.as_str()]);
    assert_eq!(plan.absent_servers, [fixture.servers[&primary].registration.name.as_str()]);
}

#[test]
fn purge_volume_that_a_concurrent_deletion_has_retained() {
    for is_purge_submitted_first in [false, true] {
        let mut fixture = Fixture::new(3);
        fixture.create_volume("db").unwrap();
        let VolumeConfig { volume_id, revision, .. } = fixture.get_config();
        let query =
            tervol_api::DeleteVolumeQuery { is_purged: true, volume_id: Some(volume_id.0), ..Default::default() };
        let mut purge = Some(AdminRequest::DeleteVolume { name: "db".into(), query });
        if let Some(request) = purge.take_if(|_| is_purge_submitted_first) {
            fixture.core.submit_admin_request(fixture.now, request).unwrap();
        }
        fixture.commit(Command::RetainVolume { volume_id, config_revision: revision, with_snapshots: false });
        purge.into_iter().for_each(|request| fixture.submit(request).unwrap());
        fixture.run_for(TIMEOUT);
        fixture.core.poll_admin_reply().unwrap().1.unwrap();
        assert!(list_items(&fixture).is_empty(), "is_purge_submitted_first={is_purge_submitted_first}");
    }
}
