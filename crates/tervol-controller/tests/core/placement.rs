//! How evenly batches of new replicas spread over the servers.

use std::collections::{BTreeMap, BTreeSet};

use tervol_api::ServerMode;
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::set_mode;

/// Returns the servers of each new volume.
fn create_volumes(fixture: &mut Fixture, prefix: &str, volume_count: usize) -> Vec<BTreeSet<ServerId>> {
    let create_volume = |index| {
        let name = format!("{prefix}-{index}");
        fixture.create_volume(&name).unwrap();
        let config = &fixture.core.get_state().find_volume(&name).unwrap().config;
        config.iter_locations().map(|location| location.server_id).collect()
    };
    (0..volume_count).map(create_volume).collect()
}

#[test]
fn give_no_added_server_over_twice_its_share_of_a_batch() {
    for (server_count, added_count, batch_size) in [(9, 3, 18), (12, 1, 40), (60, 3, 100), (60, 20, 10)] {
        let mut fixture = Fixture::new(server_count);
        let added_ids = Vec::from_iter(fixture.servers.keys().copied().take(added_count));
        for (mode, volume_count) in [(ServerMode::Cordoned, 10 * server_count), (ServerMode::Active, 0)] {
            added_ids.iter().for_each(|server_id| drop(set_mode(&mut fixture, *server_id, mode).unwrap()));
            fixture.run_for(TIMEOUT);
            create_volumes(&mut fixture, "old", volume_count);
        }
        let mut replica_counts = BTreeMap::<ServerId, usize>::new();
        for server_id in create_volumes(&mut fixture, "new", batch_size).into_iter().flatten() {
            *replica_counts.entry(server_id).or_default() += 1;
        }
        let max_count = (2 * REPLICA_COUNT * batch_size).div_ceil(server_count);
        assert!(replica_counts.values().all(|count| *count <= max_count), "replica_counts={replica_counts:?}");
        // The added servers still catch up.
        let min_count = REPLICA_COUNT * batch_size / server_count;
        assert!(added_ids.iter().all(|id| replica_counts[id] > min_count), "replica_counts={replica_counts:?}");
    }
}
