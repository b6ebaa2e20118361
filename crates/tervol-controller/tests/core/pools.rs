//! A volume stays in its pool, and moves only when it is assigned to another.

mod random_operations;

use std::collections::BTreeSet;

use tervol_api::*;
use tervol_controller::{AdminReply, AdminRequest, Command, MoveCause, SnapshotCommandKind, VolumeUpdate};
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::{complete_work, complete_work_with_members, set_mode};
use crate::retention::change_snapshots;
use crate::space::{PERCENT_BYTES, evict_dead_server};

pub fn parse_name(name: &str) -> PlacementName {
    name.parse().unwrap()
}

pub fn get_server_id(index: usize) -> ServerId {
    ServerId::from_name(&format!("server-{index}"))
}

/// Returns a cluster of version 8 with `registrations`.
pub fn start_cluster(registrations: impl Iterator<Item = Registration>) -> Fixture {
    let mut fixture = Fixture::with_servers(registrations);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
    fixture.run_for(TIMEOUT * 4);
    fixture
}

/// The server is its own host and rack, and its disk has 100 times `PERCENT_BYTES`.
pub fn build_server(index: usize, pool: &str, zone: &str) -> Registration {
    Registration {
        pool: parse_name(pool),
        zone: parse_name(zone),
        capacity_bytes: 100 * PERCENT_BYTES,
        free_bytes: 100 * PERCENT_BYTES,
        ..build_registration(index, format!("host-{index}"), format!("rack-{index}"))
    }
}

/// The servers of the pool `fast` have the first indexes, and those of `slow` the others.
pub fn start_pools(fast_count: usize, slow_count: usize) -> Fixture {
    let build_server = |index| build_server(index, if index < fast_count { "fast" } else { "slow" }, "default");
    start_cluster((0..fast_count + slow_count).map(build_server))
}

pub fn create_volume(fixture: &mut Fixture, name: &str, pool: &str) -> Result<AdminReply, ApiError> {
    let (name, pool) = (name.into(), parse_name(pool));
    let request =
        CreateVolumeRequest { name, pool, size_bytes: VOLUME_BYTES, idempotency_token: None, import_token: None };
    fixture.execute(AdminRequest::CreateVolume(request))
}

pub fn set_pool(fixture: &mut Fixture, name: &str, pool: &str) -> Result<AdminReply, ApiError> {
    fixture.execute(AdminRequest::UpdateVolume { name: name.into(), update: VolumeUpdate::SetPool(parse_name(pool)) })
}

fn clone_volume(fixture: &mut Fixture, name: &str) -> Result<AdminReply, ApiError> {
    let request = CloneRequest { name: name.into(), snapshot: "base".into(), idempotency_token: None };
    fixture.execute(AdminRequest::CloneVolume { source_name: "db".into(), request })
}

/// Returns the sorted pools of the servers of the volume's members and learners.
fn list_replica_pools<'a>(fixture: &'a Fixture, name: &str) -> Vec<&'a str> {
    let state = fixture.core.get_state();
    let locations = state.find_volume(name).unwrap().config.iter_locations();
    let mut pools =
        Vec::from_iter(locations.map(|location| state.get_servers()[&location.server_id].registration.pool.as_str()));
    pools.sort_unstable();
    pools
}

pub fn list_pools(fixture: &Fixture) -> Vec<PoolStatus> {
    fixture.core.read_status(fixture.now).unwrap().get_cluster_status().space.pools
}

pub fn complete_work_for(fixture: &mut Fixture, timeout_count: u32) {
    for _ in 0..timeout_count {
        complete_work_with_members(fixture, 2);
        fixture.run_for(TIMEOUT);
    }
}

#[track_caller]
fn assert_refused(result: Result<AdminReply, ApiError>, expected_text: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_text), "message={message}");
}

fn find_refusal(fixture: &Fixture) -> Option<&String> {
    fixture.sent.iter().rev().find_map(|(_, command)| match command {
        ControlCommand::PlacementRefused { reason, .. } => Some(reason),
        _ => None,
    })
}

#[test]
fn refuse_pools_and_zones_before_the_finalization() {
    let (mut fixture, _) = Fixture::with_volume(3);
    assert_refused(create_volume(&mut fixture, "other", "fast"), "upgrade finalize");
    assert_refused(set_pool(&mut fixture, "db", "default"), "upgrade finalize");
    for (pool, zone) in [("fast", "default"), ("default", "a")] {
        let fixture = Fixture::with_servers([build_server(0, pool, zone)].into_iter());
        assert!(fixture.core.get_state().get_servers().is_empty());
        assert!(find_refusal(&fixture).unwrap().contains("upgrade finalize"));
    }
}

#[test]
fn change_pool_or_zone_of_empty_server_only() {
    for (pool, zone) in [("slow", "default"), ("fast", "a")] {
        let mut fixture = start_pools(4, 0);
        create_volume(&mut fixture, "db", "fast").unwrap();
        let server_id = fixture.get_config().members[0].location.server_id;
        let change_placement = |registration: &mut Registration| {
            (registration.pool, registration.zone) = (parse_name(pool), parse_name(zone));
        };
        let get_recorded = |fixture: &Fixture| fixture.core.get_state().get_servers()[&server_id].registration.clone();
        let recorded = get_recorded(&fixture);
        fixture.restart_server(server_id, change_placement);
        assert!(find_refusal(&fixture).unwrap().contains("replica_count=1 with pool=fast and zone=default"));
        // The leader's check may precede the placement of a replica.
        let registration = fixture.get_server(server_id).registration.clone().into();
        let previous_boot_id = Some(recorded.boot_id);
        fixture.commit(Command::Register {
            registration,
            previous_boot_id,
            previous_wal_positions: Default::default(),
        });
        assert_eq!(get_recorded(&fixture), recorded);

        fixture.restart_server(server_id, |registration| {
            (registration.pool, registration.zone) = (recorded.pool, recorded.zone);
        });
        set_mode(&mut fixture, server_id, ServerMode::Draining).unwrap();
        complete_work_for(&mut fixture, 10);
        fixture.restart_server(server_id, change_placement);
        let Registration { pool: new_pool, zone: new_zone, .. } = get_recorded(&fixture);
        assert_eq!((new_pool.as_str(), new_zone.as_str()), (pool, zone));
        assert_eq!(list_pools(&fixture).iter().map(|pool| pool.server_count).sum::<usize>(), 4);
    }
}

#[test]
fn name_the_pool_in_a_refusal() {
    let mut fixture = start_pools(3, 2);
    assert_refused(fixture.create_volume("db"), r#"no server is in pool "default": the pools are ["fast", "slow"]"#);
    assert_refused(create_volume(&mut fixture, "db", "slow"), r#"of 2 registered servers in pool "slow""#);
    create_volume(&mut fixture, "db", "fast").unwrap();
    assert_refused(set_pool(&mut fixture, "db", "absent"), r#"no server is in pool "absent""#);
    assert_refused(set_pool(&mut fixture, "db", "slow"), r#"of 2 registered servers in pool "slow""#);
    assert_eq!(fixture.get_config().pool.as_str(), "fast");
}

#[test]
fn stay_degraded_until_the_own_pool_has_a_server() {
    let mut fixture = start_pools(3, 4);
    create_volume(&mut fixture, "db", "fast").unwrap();
    evict_dead_server(&mut fixture, get_server_id(0));
    fixture.run_for(REPLACEMENT_DELAY * 2);
    assert_eq!(list_replica_pools(&fixture, "db"), ["fast"; 3]);
    assert!(fixture.get_status().placement_error.unwrap().contains(r#"in pool "fast""#));

    fixture.restart_server(get_server_id(3), |registration| registration.pool = parse_name("fast"));
    complete_work_for(&mut fixture, 5);
    assert!(fixture.has_vote(get_server_id(3)));
}

#[test]
fn apply_no_command_that_places_a_replica_in_another_pool() {
    let mut fixture = start_pools(3, 3);
    create_volume(&mut fixture, "db", "fast").unwrap();
    change_snapshots(&mut fixture, SnapshotCommandKind::Create, "base").unwrap();
    let mut state = fixture.core.get_state().clone();
    clone_volume(&mut fixture, "clone").unwrap();
    let Some(Command::CloneVolume(clone)) =
        fixture.log.iter().rfind(|command| matches!(command, Command::CloneVolume(_)))
    else {
        panic!("the log has no clone")
    };
    let VolumeConfig { volume_id, config_version, pool, members, .. } = fixture.get_config();
    let (server_id, replica_id) = (get_server_id(3), members[0].location.replica_id);
    let (servers, revision) = ([0, 1, 3].map(get_server_id).to_vec(), state.get_revision());
    for command in [
        Command::PlaceLearner { volume_id, config_version, server_id },
        Command::StartMove { volume_id, config_version, replica_id, server_id, cause: MoveCause::Rebalance },
        Command::CloneVolume(tervol_controller::CloneCommand { servers: servers.clone(), ..clone.clone() }),
        Command::CreateVolume {
            name: "other".into(),
            size_bytes: VOLUME_BYTES,
            token: 1,
            servers,
            revision,
            import_token: None,
            pool,
        },
    ] {
        state.apply(&command);
        assert_eq!(state.get_revision(), revision, "command={command:?}");
    }
}

#[test]
fn move_between_pools_that_share_three_hosts_with_one_handover() {
    let build_server = |index| {
        let (host, zone) = (format!("host-{}", index % 3), format!("zone-{}", index % 3));
        Registration { host, ..build_server(index, ["fast", "slow"][index / 3], &zone) }
    };
    let mut fixture = start_cluster((0..6).map(build_server));
    create_volume(&mut fixture, "db", "fast").unwrap();
    let first_epoch = fixture.get_config().epoch;
    set_pool(&mut fixture, "db", "slow").unwrap();
    assert_eq!(fixture.get_status().servers_outside_pool, ["server-0", "server-1", "server-2"]);
    fixture.replace_leader();
    fixture.run_for(TIMEOUT);
    assert_eq!(list_pools(&fixture)[1].arriving_volume_count, 1);
    for _ in 0..10 {
        complete_work(&mut fixture);
        fixture.run_for(TIMEOUT);
    }
    assert_eq!(list_replica_pools(&fixture, "db"), ["slow"; 3]);
    assert_eq!((fixture.count_events(EventKind::MoveStarted), fixture.get_config().epoch.0), (3, first_epoch.0 + 1));
    let counts = list_pools(&fixture).into_iter().map(|pool| (pool.replica_count, pool.arriving_volume_count));
    assert_eq!(Vec::from_iter(counts), [(0, 0), (3, 0)]);
}

#[test]
fn cancel_running_copy_when_the_volume_returns_to_its_pool() {
    let mut fixture = start_pools(3, 3);
    create_volume(&mut fixture, "db", "fast").unwrap();
    set_pool(&mut fixture, "db", "slow").unwrap();
    assert_eq!(list_replica_pools(&fixture, "db"), ["fast", "fast", "fast", "slow"]);
    set_pool(&mut fixture, "db", "fast").unwrap();
    assert_eq!(list_replica_pools(&fixture, "db"), ["fast"; 3]);
}

#[test]
fn start_clones_in_the_pool_of_their_source() {
    let mut fixture = start_pools(3, 6);
    create_volume(&mut fixture, "db", "fast").unwrap();
    change_snapshots(&mut fixture, SnapshotCommandKind::Create, "base").unwrap();
    // So many clones crowd their servers, and would spread to any others.
    let names = Vec::from_iter((0..40).map(|index| format!("clone-{index}")));
    names.iter().for_each(|name| drop(clone_volume(&mut fixture, name).unwrap()));
    complete_work_for(&mut fixture, 5);
    names.iter().for_each(|name| assert_eq!(list_replica_pools(&fixture, name), ["fast"; 3]));

    set_pool(&mut fixture, "db", "slow").unwrap();
    assert_refused(clone_volume(&mut fixture, "late"), r#"is moving to pool "slow""#);
    complete_work_for(&mut fixture, 10);
    clone_volume(&mut fixture, "late").unwrap();
    assert_eq!(list_replica_pools(&fixture, "late"), ["slow"; 3]);
}

#[test]
fn balance_each_pool_although_another_is_emptier() {
    // The empty pool has more servers than the balancer considers as targets.
    let mut fixture = start_pools(4, 40);
    set_mode(&mut fixture, get_server_id(3), ServerMode::Cordoned).unwrap();
    (0..16).for_each(|index| drop(create_volume(&mut fixture, &format!("volume-{index}"), "fast").unwrap()));
    set_mode(&mut fixture, get_server_id(3), ServerMode::Active).unwrap();
    for _ in 0..30 {
        fixture.execute(AdminRequest::Rebalance).unwrap();
        complete_work_for(&mut fixture, 1);
    }
    for index in 0..4 {
        let load = &fixture.core.get_state().get_servers()[&get_server_id(index)].load;
        assert!((11..=13).contains(&load.volumes.len()) && (3..=5).contains(&load.primary_count), "load={load:?}");
    }
    assert_eq!(list_pools(&fixture)[1].replica_count, 0);
}

#[test]
fn report_space_per_pool_and_relieve_no_server_into_another() {
    let mut fixture = start_pools(3, 3);
    create_volume(&mut fixture, "db", "fast").unwrap();
    fixture.data_bytes.insert(fixture.get_config().volume_id, 97 * PERCENT_BYTES);
    complete_work_for(&mut fixture, 20);
    assert_eq!(fixture.count_events(EventKind::MoveStarted), 0);
    let sizes = list_pools(&fixture)
        .into_iter()
        .map(|pool| [pool.used_bytes, pool.free_bytes].map(|bytes| bytes / PERCENT_BYTES));
    assert_eq!(Vec::from_iter(sizes), [[291, 9], [0, 300]]);
    assert_refused(create_volume(&mut fixture, "other", "fast"), "too little free space");
    assert_refused(set_pool(&mut fixture, "db", "slow"), "too little free space");
    create_volume(&mut fixture, "other", "slow").unwrap();
}

#[test]
fn count_a_moving_volume_toward_the_quotas_of_both_pools() {
    let mut fixture = start_pools(3, 3);
    let max_provisioned_bytes_by_pool = [(parse_name("fast"), VOLUME_BYTES)].into();
    let quota = Some(TenantQuota { max_provisioned_bytes_by_pool, ..Default::default() });
    fixture.commit(Command::SetTenant { name: "team".into(), quota });
    create_volume(&mut fixture, "team.first", "fast").unwrap();
    create_volume(&mut fixture, "team.second", "slow").unwrap();
    let resource = "provisioned_bytes_by_pool.fast";
    assert_refused(create_volume(&mut fixture, "team.third", "fast"), resource);
    let update = VolumeUpdate::Resize { size_bytes: 2 * VOLUME_BYTES };
    assert_refused(fixture.execute(AdminRequest::UpdateVolume { name: "team.first".into(), update }), resource);

    set_pool(&mut fixture, "team.first", "slow").unwrap();
    assert_refused(set_pool(&mut fixture, "team.second", "fast"), resource);
    for pool in ["fast", "slow"] {
        set_pool(&mut fixture, "team.first", pool).unwrap();
    }
    complete_work_for(&mut fixture, 10);
    let usage = fixture.core.get_state().describe_tenants(None).remove(0).provisioned_bytes_by_pool;
    assert_eq!(usage, [(parse_name("slow"), 2 * VOLUME_BYTES)].into());
    set_pool(&mut fixture, "team.second", "fast").unwrap();
}

#[test]
fn restore_deleted_volume_in_its_pool() {
    let mut fixture = start_pools(4, 3);
    fixture.execute(AdminRequest::SetRetention(RetentionSettings { period_seconds: 3600 })).unwrap();
    create_volume(&mut fixture, "db", "fast").unwrap();
    let server_id = fixture.get_config().members[0].location.server_id;
    fixture.execute(AdminRequest::DeleteVolume { name: "db".into(), query: Default::default() }).unwrap();
    set_mode(&mut fixture, server_id, ServerMode::Draining).unwrap();
    complete_work_for(&mut fixture, 10);
    let items = fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default());
    fixture.execute(AdminRequest::RestoreVolume { retention_id: items[0].retention_id, name: "db".into() }).unwrap();
    let config = fixture.get_config();
    assert!(!BTreeSet::from_iter(config.iter_locations().map(|location| location.server_id)).contains(&server_id));
    assert_eq!((config.pool.as_str(), list_replica_pools(&fixture, "db")), ("fast", vec!["fast"; 3]));
}
