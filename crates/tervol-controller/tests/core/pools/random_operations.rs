//! Seeded sequences of commands and faults. No replica is placed outside its volume's pool, and once the faults end, each
//! volume has three replicas in its pool, in three zones.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tervol_controller::ClusterState;

use super::*;

const POOLS: [&str; 3] = ["default", "fast", "slow"];
const ZONES: [&str; 3] = ["a", "b", "c"];
/// These servers give each zone of each pool one that never changes its pool or zone.
const FIXED_SERVER_COUNT: usize = POOLS.len() * ZONES.len();
const SERVER_COUNT: usize = 2 * FIXED_SERVER_COUNT + 3;
const STEP_COUNT: usize = 60;

/// Returns the number of replicas that the log has placed. The leader's proposals count, whether or not they had an effect.
fn check_log(log: &[Command], seed: u64) -> usize {
    let mut state = ClusterState::default();
    let mut replica_ids = BTreeSet::new();
    for command in log {
        let get_placement = |state: &ClusterState, server_id| {
            let Registration { pool, zone, .. } = state.get_servers()[&server_id].registration.clone();
            (pool, zone)
        };
        if let Command::PlaceLearner { volume_id, server_id, .. } | Command::StartMove { volume_id, server_id, .. } =
            command
        {
            let pool = &state.get_volumes()[volume_id].config.pool;
            assert_eq!(get_placement(&state, *server_id).0, *pool, "seed={seed} command={command:?}");
        }
        let used_servers = state.get_servers().iter().filter(|(_, record)| !record.load.volumes.is_empty());
        let placements = Vec::from_iter(used_servers.map(|(id, _)| (*id, get_placement(&state, *id))));
        state.apply(command);
        for (server_id, placement) in placements {
            assert_eq!(get_placement(&state, server_id), placement, "seed={seed} command={command:?}");
        }
        for config in state.get_volumes().values().map(|record| &record.config) {
            for location in config.iter_locations().filter(|location| replica_ids.insert(location.replica_id)) {
                assert_eq!(get_placement(&state, location.server_id).0, config.pool, "seed={seed} command={command:?}");
            }
        }
    }
    replica_ids.len()
}

/// Starts the server with the pool and the zone that the controllers have recorded.
fn restart_unchanged(fixture: &mut Fixture, server_id: ServerId) {
    let Registration { pool, zone, .. } = fixture.core.get_state().get_servers()[&server_id].registration.clone();
    fixture.restart_server(server_id, |registration| (registration.pool, registration.zone) = (pool, zone));
}

/// Evicts the server's members, as their primaries would.
fn fail_server(fixture: &mut Fixture, server_id: ServerId) {
    fixture.kill_server(server_id);
    fixture.run_for(TIMEOUT * 6);
    for volume_id in fixture.core.get_state().get_servers()[&server_id].load.volumes.clone() {
        let config = fixture.core.get_state().get_volumes()[&volume_id].config.clone();
        let VolumeConfig { epoch, config_version, .. } = config;
        let survivors = config.members.iter().filter(|member| member.location.server_id != server_id);
        let members = survivors.map(|member| member.location.replica_id).collect();
        let proposal =
            MembershipProposal { evictions: Vec::new(), volume_id, epoch, config_version, members, proof: None };
        fixture.send(config.find_primary_location().unwrap().server_id, ControlRequest::ProposeMembers(proposal));
    }
}

/// A clone starts with two members if a server of its source is drained, so one failure can leave it a single one.
fn complete_repairs_for(fixture: &mut Fixture, timeout_count: u32) {
    for _ in 0..timeout_count {
        complete_work_with_members(fixture, 1);
        fixture.run_for(TIMEOUT);
    }
}

fn run_seed(seed: u64) -> usize {
    let mut random = StdRng::seed_from_u64(seed);
    let mut fixture =
        start_cluster((0..SERVER_COUNT).map(|index| build_server(index, POOLS[index % 3], ZONES[index / 3 % 3])));
    create_volume(&mut fixture, "db", "fast").unwrap();
    change_snapshots(&mut fixture, SnapshotCommandKind::Create, "base").unwrap();
    for step in 0..STEP_COUNT {
        let server_index = random.random_range(0..SERVER_COUNT);
        let (server_id, pool) = (get_server_id(server_index), POOLS[random.random_range(0..3)]);
        let configs = Vec::from_iter(fixture.core.get_state().get_volumes().values().map(|record| &record.config));
        let config = configs[random.random_range(0..configs.len())].clone();
        let name = format!("volume-{step}");
        // A refusal is a valid result of any request.
        match random.random_range(0..12) {
            0 | 1 => drop(create_volume(&mut fixture, &name, pool)),
            2 => drop(clone_volume(&mut fixture, &name)),
            3 | 4 => drop(set_pool(&mut fixture, &config.name, pool)),
            5 => drop(set_mode(&mut fixture, server_id, ServerMode::Draining)),
            6 => drop(set_mode(&mut fixture, server_id, ServerMode::Active)),
            7 => drop(fixture.execute(AdminRequest::Rebalance)),
            8 => drop(fixture.data_bytes.insert(config.volume_id, random.random_range(0..5) * PERCENT_BYTES)),
            9 if server_index >= FIXED_SERVER_COUNT => {
                let placement = (parse_name(pool), parse_name(ZONES[random.random_range(0..3)]));
                fixture.restart_server(server_id, |registration| (registration.pool, registration.zone) = placement);
                restart_unchanged(&mut fixture, server_id);
            }
            10 => {
                fail_server(&mut fixture, server_id);
                fixture.run_for(REPLACEMENT_DELAY * random.random_range(0..2));
                restart_unchanged(&mut fixture, server_id);
                complete_repairs_for(&mut fixture, 5);
            }
            _ => fixture.replace_leader(),
        }
        fixture.run_for(TIMEOUT);
        complete_repairs_for(&mut fixture, random.random_range(0..2));
    }
    (0..SERVER_COUNT).for_each(|index| drop(set_mode(&mut fixture, get_server_id(index), ServerMode::Active).unwrap()));
    complete_repairs_for(&mut fixture, 300);
    let state = fixture.core.get_state();
    for config in state.get_volumes().values().map(|record| &record.config) {
        let zones = config.iter_locations().map(|location| &state.get_servers()[&location.server_id].registration.zone);
        assert_eq!(BTreeSet::from_iter(zones).len(), 3, "seed={seed} config={config:?}");
        assert_eq!(list_replica_pools(&fixture, &config.name), [config.pool.as_str(); 3], "seed={seed}");
    }
    let is_settled = |pool: &PoolStatus| pool.arriving_volume_count + pool.shared_zone_volume_count == 0;
    assert!(list_pools(&fixture).iter().all(is_settled), "seed={seed}");
    check_log(&fixture.log, seed)
}

#[test]
fn place_no_replica_outside_its_pool() {
    let seed_count = std::env::var("TERVOL_SCENARIO_SEEDS").map_or(24, |text| text.parse().unwrap());
    let replica_count: usize = (0..seed_count).map(run_seed).sum();
    println!("seed_count={seed_count} replica_count={replica_count}");
    assert!(replica_count as u64 > 30 * seed_count, "replica_count={replica_count}");
}
