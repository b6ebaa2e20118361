//! Reservations, filling servers, over-commit and automatic balancing.

use tervol_api::{ApiError, EventKind, Health, ServerMode, ServerStatus, SpaceLevel, SpaceLimits};
use tervol_controller::{AdminRequest, VolumeUpdate};
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::{complete_work, complete_work_with_members, get_details, set_mode};

pub const PERCENT_BYTES: u64 = 1 << 30;

pub fn start_cluster(server_count: usize) -> Fixture {
    Fixture::with_servers((0..server_count).map(|index| Registration {
        capacity_bytes: 100 * PERCENT_BYTES,
        free_bytes: 100 * PERCENT_BYTES,
        ..build_registration(index, format!("host-{index}"), format!("rack-{index}"))
    }))
}

/// Fills the first three of four servers with volumes of the given percentages of a disk.
pub fn fill_three_servers(percentages: &[u64]) -> (Fixture, [ServerId; 4]) {
    let mut fixture = start_cluster(4);
    let server_ids: [_; 4] = Vec::from_iter(fixture.servers.keys().copied()).try_into().unwrap();
    set_mode(&mut fixture, server_ids[3], ServerMode::Cordoned).unwrap();
    for (index, percentage) in percentages.iter().enumerate() {
        let name = format!("volume-{index}");
        fixture.execute(build_creation(&name, 100 * PERCENT_BYTES)).unwrap();
        let volume_id = fixture.core.get_state().find_volume(&name).unwrap().config.volume_id;
        fixture.data_bytes.insert(volume_id, percentage * PERCENT_BYTES);
    }
    set_mode(&mut fixture, server_ids[3], ServerMode::Active).unwrap();
    fixture.run_for(TIMEOUT);
    (fixture, server_ids)
}

pub fn set_usable_percent(fixture: &mut Fixture, server_id: ServerId, percentage: u64) {
    fixture.get_server(server_id).registration.free_bytes = percentage * PERCENT_BYTES;
    fixture.run_for(TIMEOUT * 2);
}

pub fn evict_dead_server(fixture: &mut Fixture, dead_id: ServerId) {
    fixture.kill_server(dead_id);
    fixture.run_for(TIMEOUT * 6);
    for volume_id in fixture.core.get_state().get_servers()[&dead_id].load.volumes.clone() {
        let config = fixture.core.get_state().get_volumes()[&volume_id].config.clone();
        let VolumeConfig { epoch, config_version, .. } = config;
        let survivors = config.iter_locations().filter(|location| location.server_id != dead_id);
        let members = survivors.map(|location| location.replica_id).collect();
        let proposal =
            MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof: None };
        fixture.send(config.find_primary_location().unwrap().server_id, ControlRequest::ProposeMembers(proposal));
    }
}

fn complete_work_for(fixture: &mut Fixture, timeout_count: u32) {
    for _ in 0..timeout_count {
        let has_eviction = fixture.count_events(EventKind::Eviction) > 0;
        complete_work_with_members(fixture, REPLICA_COUNT - usize::from(has_eviction));
        fixture.run_for(TIMEOUT);
    }
}

fn list_servers(fixture: &Fixture) -> Vec<ServerStatus> {
    fixture.core.read_status(fixture.now).unwrap().list_all_servers()
}

#[test]
fn spread_rebuilds_by_their_size() {
    let mut fixture = start_cluster(5);
    let server_ids = Vec::from_iter(fixture.servers.keys().copied());
    let spare_ids = [server_ids[3], server_ids[4]];
    spare_ids.iter().for_each(|id| drop(set_mode(&mut fixture, *id, ServerMode::Cordoned).unwrap()));
    for (index, percentage) in [6, 1, 1, 1, 1, 1, 1].into_iter().enumerate() {
        let name = format!("volume-{index}");
        fixture.execute(build_creation(&name, 100 * PERCENT_BYTES)).unwrap();
        let volume_id = fixture.core.get_state().find_volume(&name).unwrap().config.volume_id;
        fixture.data_bytes.insert(volume_id, percentage * PERCENT_BYTES);
    }
    spare_ids.iter().for_each(|id| drop(set_mode(&mut fixture, *id, ServerMode::Active).unwrap()));
    fixture.run_for(TIMEOUT);
    evict_dead_server(&mut fixture, server_ids[0]);
    fixture.run_for(REPLACEMENT_DELAY + TIMEOUT);
    let mut learner_counts = spare_ids.map(|id| fixture.core.get_state().get_servers()[&id].load.learner_count);
    learner_counts.sort_unstable();
    assert_eq!(learner_counts, [1, 6]);
}

#[test]
fn reserve_only_the_rebuilds_that_fit_across_leaders() {
    let (mut fixture, [dead, .., spare]) = fill_three_servers(&[20, 20, 20, 20, 1]);
    set_usable_percent(&mut fixture, spare, 50);
    evict_dead_server(&mut fixture, dead);
    for _ in 0..2 {
        fixture.run_for(REPLACEMENT_DELAY + TIMEOUT);
        let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
        assert_eq!((status.rebuild_count, status.repair.blocked_volume_count), (3, 2));
        assert_eq!(status.space.reserved_bytes, 41 * PERCENT_BYTES);
        let error = get_details(&fixture, dead).placement_error.unwrap();
        assert!(error.contains("20.0 GiB of data") && error.contains("1 have too little free space"), "{error}");
        fixture.replace_leader();
    }
    // A leader promotes no learner before it has heard the witnesses.
    fixture.run_for(TIMEOUT / 2);
    complete_work_for(&mut fixture, 70);
    assert_eq!((fixture.count_events(EventKind::LearnerPlaced), fixture.count_events(EventKind::Promotion)), (3, 3));
    set_usable_percent(&mut fixture, spare, 100);
    complete_work_for(&mut fixture, 2);
    assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_cluster_status().health, Health::Healthy);
}

#[test]
fn abandon_only_the_copy_that_no_longer_fits() {
    let (mut fixture, [dead, .., spare]) = fill_three_servers(&[20, 20]);
    evict_dead_server(&mut fixture, dead);
    fixture.run_for(REPLACEMENT_DELAY);
    for (usable_percent, expected_count) in [(100, 2), (43, 2), (41, 1), (43, 1), (45, 2)] {
        set_usable_percent(&mut fixture, spare, usable_percent);
        let status = get_details(&fixture, spare).status;
        assert_eq!(
            (status.replica_count as u64, status.reserved_bytes),
            (expected_count, expected_count * 20 * PERCENT_BYTES)
        );
    }
    assert_eq!(fixture.count_events(EventKind::LearnerRemoved), 1);
}

#[test]
fn keep_partial_copy_while_one_member_is_left() {
    let (mut fixture, server_ids @ [dead, .., spare]) = fill_three_servers(&[20]);
    evict_dead_server(&mut fixture, dead);
    fixture.run_for(REPLACEMENT_DELAY);
    let backup = server_ids[1..3].iter().find(|id| get_details(&fixture, **id).status.primary_count == 0).unwrap();
    fixture.kill_server(*backup);
    set_usable_percent(&mut fixture, spare, 10);
    assert_eq!(
        (fixture.count_events(EventKind::SessionEnded), fixture.count_events(EventKind::LearnerRemoved)),
        (1, 0)
    );
}

#[test]
fn move_replicas_only_once_a_server_is_filling() {
    let (mut fixture, [filling, ..]) = fill_three_servers(&[5, 30, 10, 5]);
    complete_work_for(&mut fixture, 200);
    assert_eq!(
        (fixture.count_events(EventKind::MoveStarted), fixture.count_events(EventKind::ElectionStarted)),
        (0, 0)
    );
    set_usable_percent(&mut fixture, filling, 57);
    assert_eq!(get_details(&fixture, filling).status.space_level, SpaceLevel::Filling);
    complete_work_for(&mut fixture, 200);
    assert_eq!(get_details(&fixture, filling).status.usage.live_bytes, 20 * PERCENT_BYTES);
    assert_eq!(
        (fixture.count_events(EventKind::MoveStarted), fixture.count_events(EventKind::SpaceLevelChanged)),
        (1, 2)
    );
}

#[test]
fn even_out_replicas_and_primaries_after_a_replaced_server_returns() {
    let mut fixture = start_cluster(12);
    (0..200).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    let dead = *fixture.servers.keys().next().unwrap();
    evict_dead_server(&mut fixture, dead);
    complete_work_for(&mut fixture, 200);
    assert_eq!(get_details(&fixture, dead).status.replica_count, 0);
    fixture.restart_server(dead, |_| {});
    complete_work_for(&mut fixture, 5);
    fixture.replace_leader();
    complete_work_for(&mut fixture, 200);
    for server in list_servers(&fixture) {
        assert!((45..=55).contains(&server.replica_count) && (15..=18).contains(&server.primary_count), "{server:?}");
    }
    assert!(fixture.count_events(EventKind::MoveStarted) <= 50);
}

#[test]
fn limit_overcommit_of_creation_and_resize_but_not_of_repair() {
    let (mut fixture, [dead, .., spare]) = fill_three_servers(&[1, 1]);
    let set_limit = |fixture: &mut Fixture, percent| {
        fixture.execute(AdminRequest::SetSpaceLimits(SpaceLimits { max_provisioned_percent: Some(percent) }))
    };
    assert!(matches!(set_limit(&mut fixture, 0), Err(ApiError::InvalidLimit { .. })));
    set_limit(&mut fixture, 250).unwrap();
    fixture.execute(build_creation("fits", 50 * PERCENT_BYTES)).unwrap();
    let update = VolumeUpdate::Resize { size_bytes: 51 * PERCENT_BYTES };
    for request in
        [build_creation("exceeds", PERCENT_BYTES), AdminRequest::UpdateVolume { name: "fits".into(), update }]
    {
        let error = fixture.execute(request).unwrap_err().to_string();
        assert!(error.contains("would exceed max_provisioned_percent"), "{error}");
    }
    set_limit(&mut fixture, 1).unwrap();
    evict_dead_server(&mut fixture, dead);
    fixture.run_for(REPLACEMENT_DELAY);
    assert_eq!(get_details(&fixture, spare).status.replica_count, 3);
}

#[test]
fn limit_overcommit_of_concurrent_resizes() {
    let (mut fixture, _) = fill_three_servers(&[1, 1]);
    fixture.execute(AdminRequest::SetSpaceLimits(SpaceLimits { max_provisioned_percent: Some(250) })).unwrap();
    for name in ["volume-0", "volume-1"] {
        let update = VolumeUpdate::Resize { size_bytes: 140 * PERCENT_BYTES };
        let request = AdminRequest::UpdateVolume { name: name.into(), update };
        fixture.core.submit_admin_request(fixture.now, request).unwrap();
    }
    fixture.run_for(TIMEOUT);
    let records = fixture.core.get_state().get_volumes().values();
    assert_eq!(records.map(|record| record.config.get_target_size_bytes()).sum::<u64>(), 240 * PERCENT_BYTES);
}

#[test]
fn rebalance_faster_than_servers_report_their_space() {
    let (mut fixture, _) = fill_three_servers(&[9; 8]);
    for _ in 0..20 {
        fixture.execute(AdminRequest::Rebalance).unwrap();
        complete_work(&mut fixture);
    }
    fixture.run_for(TIMEOUT);
    for server in list_servers(&fixture) {
        assert_eq!(server.usage.live_bytes, 54 * PERCENT_BYTES);
    }
}

#[test]
fn rebalance_data_among_servers_with_equal_replica_counts() {
    let mut fixture = start_cluster(6);
    (0..20).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
    let (&heavy_id, server) = fixture.core.get_state().get_servers().first_key_value().unwrap();
    fixture.data_bytes = server.load.volumes.iter().map(|volume_id| (*volume_id, 8 * PERCENT_BYTES)).collect();
    fixture.run_for(TIMEOUT);
    assert!(list_servers(&fixture).iter().all(|server| server.replica_count == 10));
    for _ in 0..20 {
        fixture.execute(AdminRequest::Rebalance).unwrap();
        complete_work_for(&mut fixture, 1);
    }
    assert!(get_details(&fixture, heavy_id).status.usage.live_bytes <= 64 * PERCENT_BYTES);
}

/// A replica of "db" takes 30% of a disk, and every other one 4%. Also returns the servers of "db", from its primary on.
fn start_with_large_volume(small_count: usize) -> (Fixture, Vec<ServerId>) {
    let mut fixture = start_cluster(8);
    let sizes = [("db".to_owned(), 30)].into_iter().chain((0..small_count).map(|index| (format!("small-{index}"), 4)));
    for (name, percentage) in sizes {
        fixture.execute(build_creation(&name, 100 * PERCENT_BYTES)).unwrap();
        let volume_id = fixture.core.get_state().find_volume(&name).unwrap().config.volume_id;
        fixture.data_bytes.insert(volume_id, percentage * PERCENT_BYTES);
        fixture.run_for(TIMEOUT);
    }
    let mut member_ids = Vec::from_iter(fixture.get_config().iter_locations().map(|location| location.server_id));
    member_ids.sort_by_key(|server_id| Some(*server_id) != fixture.find_primary());
    (fixture, member_ids)
}

#[test]
fn make_room_for_the_replacement_of_a_kept_member() {
    let (mut fixture, member_ids) = start_with_large_volume(45);
    fixture.kill_server(member_ids[2]);
    crate::verification::report_backlog(&mut fixture, &member_ids[2..], &member_ids[2..], member_ids[1]);
    fixture.run_for(REPLACEMENT_DELAY + TIMEOUT * 20);
    assert_eq!(fixture.get_config().members.len(), REPLICA_COUNT);
    let error = fixture.get_status().placement_error.unwrap();
    assert!(error.contains("to make room"), "{error}");
}

/// All data fills 78% or 90% of seven servers.
#[test]
fn make_room_for_a_replica_that_fits_on_no_server() {
    for (small_count, is_possible) in [(38, true), (45, false)] {
        let (mut fixture, member_ids) = start_with_large_volume(small_count);
        evict_dead_server(&mut fixture, member_ids[2]);
        set_mode(&mut fixture, member_ids[2], ServerMode::Removed).unwrap();
        fixture.run_for(TIMEOUT * 4);
        let error = fixture.get_status().placement_error.unwrap();
        assert!(error.contains("5 have too little free space") && error.contains("to make room"), "{error}");
        complete_work_for(&mut fixture, 60);
        let status = fixture.get_status();
        assert_eq!(status.health == Health::Healthy, is_possible, "{:?}", status.placement_error);
        assert_eq!(status.placement_error.is_some_and(|error| error.contains("no replica can move off")), !is_possible);
        assert!(list_servers(&fixture).iter().all(|server| server.space_level < SpaceLevel::Low));
    }
}
