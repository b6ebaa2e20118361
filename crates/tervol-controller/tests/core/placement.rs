//! How evenly batches of new replicas spread over the servers.

use std::collections::{BTreeMap, BTreeSet};

use tervol_api::ServerMode;
use tervol_protocol::*;

use crate::fixture::*;
use crate::operations::set_mode;
use crate::space::evict_dead_server;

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

#[test]
fn leave_no_learner_on_a_target_with_two_more_than_another_possible_one() {
    let mut uneven_count = 0;
    for (server_count, volume_count) in [(6, 100), (6, 80), (8, 112), (12, 88), (20, 253)] {
        for lost_index in 0..server_count {
            let mut fixture = Fixture::new(server_count);
            create_volumes(&mut fixture, "volume", volume_count);
            fixture.data_bytes.extend(fixture.core.get_state().get_volumes().keys().map(|id| (*id, VOLUME_BYTES)));
            let lost_id = *fixture.servers.keys().nth(lost_index).unwrap();
            evict_dead_server(&mut fixture, lost_id);
            set_mode(&mut fixture, lost_id, ServerMode::Removed).unwrap();

            let state = fixture.core.get_state();
            let count_learners = |server_id: &ServerId| state.get_servers()[server_id].load.learner_count;
            let server_ids = Vec::from_iter(fixture.servers.keys().filter(|server_id| **server_id != lost_id));
            let lost_volume_ids = &state.get_servers()[&lost_id].load.volumes;
            let has_better_target = |volume_id: &VolumeId| {
                let config = &state.get_volumes()[volume_id].config;
                let target = config.learners.iter().find(|learner| learner.location.server_id != lost_id).unwrap();
                let is_free = |id: &&&ServerId| config.iter_locations().all(|location| location.server_id != ***id);
                let mut free_ids = server_ids.iter().filter(is_free);
                free_ids.any(|server_id| count_learners(server_id) + 2 <= count_learners(&target.location.server_id))
            };
            assert!(lost_volume_ids.len() > server_count);
            uneven_count += usize::from(lost_volume_ids.iter().any(has_better_target));
        }
    }
    assert_eq!(uneven_count, 0);
}
