//! With three zones, each volume has one replica in each.

use std::collections::BTreeMap;
use std::time::Instant;

use tervol_api::{EventKind, Health, ServerMode};
use tervol_controller::AdminRequest;
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::set_mode;
use crate::pools::*;

/// Returns a cluster in which each zone has the given number of servers.
pub fn start_zones(server_counts: [usize; 3]) -> Fixture {
    let zones =
        ["a", "b", "c"].into_iter().zip(server_counts).flat_map(|(zone, count)| std::iter::repeat_n(zone, count));
    start_cluster(zones.enumerate().map(|(index, zone)| build_server(index, "default", zone)))
}

fn create_volumes(fixture: &mut Fixture, volume_count: usize) {
    (0..volume_count).for_each(|index| drop(fixture.create_volume(&format!("volume-{index}")).unwrap()));
}

fn count_by_zone(fixture: &Fixture, server_ids: impl Iterator<Item = ServerId>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    server_ids.for_each(|server_id| *counts.entry(&fixture.servers[&server_id].registration.zone).or_default() += 1);
    counts.into_values().collect()
}

#[track_caller]
fn assert_separate_zones(fixture: &Fixture) {
    for config in fixture.core.get_state().get_volumes().values().map(|record| &record.config) {
        assert_eq!(count_by_zone(fixture, config.iter_locations().map(|location| location.server_id)), [1; 3]);
    }
}

#[test]
fn keep_one_replica_in_each_of_three_uneven_zones() {
    let mut fixture = start_zones([100, 5, 2]);
    create_volumes(&mut fixture, 60);
    assert_separate_zones(&fixture);
    set_mode(&mut fixture, get_server_id(106), ServerMode::Draining).unwrap();
    for _ in 0..20 {
        fixture.execute(AdminRequest::Rebalance).unwrap();
        complete_work_for(&mut fixture, 1);
    }
    assert_eq!(fixture.core.get_state().get_servers()[&get_server_id(105)].load.volumes.len(), 60);
    assert_separate_zones(&fixture);
}

#[test]
fn stop_no_volume_at_the_loss_of_any_zone() {
    for lost_indexes in [0..12, 12..15, 15..17] {
        let mut fixture = start_zones([12, 3, 2]);
        create_volumes(&mut fixture, 30);
        lost_indexes.for_each(|index| fixture.kill_server(get_server_id(index)));
        fixture.run_for(TIMEOUT * 20);
        let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
        assert_eq!((status.health, status.degraded_volume_count, status.witness_problem), (Health::Degraded, 30, None));
    }
}

#[test]
fn report_and_separate_replicas_that_were_placed_without_the_third_zone() {
    let mut fixture = start_zones([3, 3, 1]);
    fixture.kill_server(get_server_id(6));
    create_volumes(&mut fixture, 4);
    assert_eq!(list_pools(&fixture)[0].shared_zone_volume_count, 4);
    fixture.restart_server(get_server_id(6), |_| {});
    complete_work_for(&mut fixture, 150);
    assert_separate_zones(&fixture);
    assert_eq!(
        (list_pools(&fixture)[0].shared_zone_volume_count, fixture.count_events(EventKind::MoveStarted)),
        (0, 4)
    );
}

#[test]
fn give_three_zones_equal_witness_counts() {
    let mut fixture = start_zones([100, 10, 5]);
    fixture.run_for(TIMEOUT * 10);
    assert_eq!(count_by_zone(&fixture, fixture.core.get_state().collect_witness_ids().into_iter()), [5; 3]);
}

/// With `pool_count` above 1, the pool `small` has 6 servers, and the others share the rest.
fn measure_cluster(server_count: usize, volume_count: usize, pool_count: usize, zone_count: usize) {
    let get_pool = |index: usize| format!("pool-{}", index % pool_count);
    let mut fixture = start_cluster((0..server_count).map(|index| {
        let pool = if pool_count > 1 && index < 6 { "small".into() } else { get_pool(index) };
        build_server(index, &pool, &format!("zone-{}", index / pool_count % zone_count))
    }));
    println!("server_count={server_count} volume_count={volume_count} pool_count={pool_count} zone_count={zone_count}");
    let mut measure_step = |description: &str, count: usize, run_step: &dyn Fn(&mut Fixture, usize)| {
        let start_time = Instant::now();
        for index in 0..count {
            run_step(&mut fixture, index);
            fixture.sent.clear();
        }
        println!("  {description}: {:.1?}", start_time.elapsed() / count as u32);
    };
    measure_step("create", volume_count, &|fixture, index| {
        create_volume(fixture, &format!("volume-{index}"), &get_pool(index)).unwrap();
    });
    if pool_count > 1 {
        measure_step("create in the small pool", 100, &|fixture, index| {
            create_volume(fixture, &format!("small-{index}"), "small").unwrap();
        });
        measure_step("set-pool", 100, &|fixture, index| {
            set_pool(fixture, &format!("volume-{index}"), &get_pool(index + 1)).unwrap();
        });
    }
    measure_step("status", 10, &|fixture, _| drop(list_pools(fixture)));
    measure_step("one idle second", 10, &|fixture, _| fixture.run_for(TIMEOUT));
    measure_step("start a leader", 1, &|fixture, _| fixture.replace_leader());
}

#[test]
#[ignore = "a measurement: run with --release -- --ignored --nocapture"]
fn measure_pools_and_zones_at_fleet_size() {
    for (server_count, volume_count) in [(24, 400), (2400, 40_000)] {
        measure_cluster(server_count, volume_count, 1, 1);
        measure_cluster(server_count, volume_count, 2, 3);
    }
}
