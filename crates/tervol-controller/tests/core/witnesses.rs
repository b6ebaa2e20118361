//! The choice of the servers that unlock controllers after a cold start.

use std::collections::BTreeMap;

use tervol_api::ServerMode;

use crate::fixture::*;
use crate::operations::{get_details, set_mode};

#[test]
fn keep_at_most_one_lost_witness() {
    let mut fixture = Fixture::new(5);
    let lost_ids = Vec::from_iter(fixture.servers.keys().copied().take(2));
    lost_ids.iter().for_each(|server_id| fixture.kill_server(*server_id));
    fixture.run_for(TIMEOUT * 30);
    let witness_ids = fixture.core.get_state().collect_witness_ids();
    assert_eq!((witness_ids.len(), lost_ids.iter().filter(|id| witness_ids.contains(id)).count()), (4, 1));
}

#[test]
fn tolerate_two_absent_servers_after_gradual_shutdown() {
    for (server_count, expected_count) in [(6, 6), (12, 8), (24, 15)] {
        let mut fixture = Fixture::new(server_count);
        for server_id in Vec::from_iter(fixture.servers.keys().copied()) {
            fixture.kill_server(server_id);
            fixture.run_for(TIMEOUT * 15);
        }
        assert_eq!(fixture.core.get_state().collect_witness_ids().len(), expected_count);
    }
}

#[test]
fn keep_write_quorum_without_the_servers_that_are_safe_to_stop() {
    let mut fixture = Fixture::new(6);
    let server_ids = Vec::from_iter(fixture.servers.keys().copied());
    for server_id in &server_ids[..5] {
        set_mode(&mut fixture, *server_id, ServerMode::Maintenance).unwrap();
    }
    assert!(get_details(&fixture, server_ids[4]).stop_blocker.is_some_and(|blocker| blocker.contains("witnesses")));
    set_mode(&mut fixture, server_ids[4], ServerMode::Active).unwrap();
    fixture.run_for(TIMEOUT * 3);
    for server_id in &server_ids[..4] {
        assert_eq!(get_details(&fixture, *server_id).stop_blocker, None);
        fixture.kill_server(*server_id);
    }
    assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_cluster_status().witness_problem, None);
}

#[test]
fn give_three_racks_equal_witness_counts() {
    for host_count in [18, 21, 24, 27] {
        let mut fixture = Fixture::with_servers((0..6 * host_count).map(|index| {
            build_registration(index, format!("host-{}", index % host_count), format!("rack-{}", index % 3))
        }));
        fixture.run_for(TIMEOUT * 10);
        let mut rack_counts = BTreeMap::new();
        for server_id in fixture.core.get_state().collect_witness_ids() {
            *rack_counts.entry(&fixture.servers[&server_id].registration.rack).or_insert(0) += 1;
        }
        assert_eq!(Vec::from_iter(rack_counts.into_values()), [5, 5, 5], "host_count={host_count}");
    }
}

#[test]
fn count_no_offline_witness_toward_the_remaining_write_quorum() {
    for (dead_count, expected) in [(3, true), (4, false)] {
        let mut fixture = Fixture::new(6);
        fixture.run_for(TIMEOUT * 3);
        let server_ids = Vec::from_iter(fixture.servers.keys().copied());
        server_ids[..dead_count].iter().for_each(|server_id| fixture.kill_server(*server_id));
        fixture.run_for(TIMEOUT * 30);
        set_mode(&mut fixture, server_ids[5], ServerMode::Maintenance).unwrap();
        fixture.run_for(TIMEOUT * 3);
        assert_eq!(get_details(&fixture, server_ids[5]).stop_blocker.is_none(), expected, "dead_count={dead_count}");
        fixture.kill_server(server_ids[5]);
        fixture.run_for(TIMEOUT * 3);
        let status = fixture.core.read_status(fixture.now).unwrap().get_cluster_status();
        assert_eq!(status.witness_problem.is_none(), expected, "dead_count={dead_count}");
    }
}
