//! Each server has one shard with many times the replicas whose timers it advances per tick.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tervol_protocol::ShardOptions;
use tervol_sim::{Client, CrashKind, MessageKind, RuleAction, Simulation, SimulationConfig};

use crate::support::*;

define_tests!(send_few_heartbeats_after_each_write, heal_after_crash_without_eviction);

const VOLUME_COUNT: usize = 30;

fn start_crowded_cluster(seed: u64) -> Outcome<(Simulation, Vec<Client>)> {
    let server_shards = vec![ShardOptions { count: 1, min_replica_count: 0 }];
    let mut config =
        SimulationConfig { server_count: 3, volume_count: VOLUME_COUNT, server_shards, ..SimulationConfig::new(seed) };
    config.replication_limits.tick_replica_count = 1;
    config.replication_limits.max_backlog_bytes = u64::MAX;
    let mut simulation = Simulation::start(config)?;
    let clients = (0..VOLUME_COUNT).map(|volume| simulation.attach_volume(0, volume, false)).collect::<Outcome<_>>()?;
    simulation.run_for(Duration::from_secs(5))?;
    Ok((simulation, clients))
}

/// Each backup needs one heartbeat for the commit, and one more per quiescent period. Without quiescence it gets 15.
fn send_few_heartbeats_after_each_write(seed: u64) -> Outcome {
    let (mut simulation, clients) = start_crowded_cluster(seed)?;
    let heartbeat_count = Rc::new(Cell::new(0));
    let counter = heartbeat_count.clone();
    simulation.add_rule(RuleAction::Drop, move |envelope| {
        counter.update(|count| count + usize::from(envelope.get_kind() == MessageKind::EmptyAppend));
        false
    });
    clients.iter().try_for_each(|client| simulation.write_block(*client, 1).map(drop))?;
    simulation.run_for(Duration::from_secs(3))?;
    let link_count = 2 * VOLUME_COUNT;
    assert!((link_count..=3 * link_count).contains(&heartbeat_count.get()), "heartbeat_count={heartbeat_count:?}");
    simulation.finish().map(drop)
}

fn heal_after_crash_without_eviction(seed: u64) -> Outcome {
    let (mut simulation, clients) = start_crowded_cluster(seed)?;
    let server = seed as usize % 3;
    simulation.crash_server(server, CrashKind::Process);
    let writes = Vec::from_iter(clients.iter().map(|client| simulation.submit_write(*client, get_block_bytes(1))));
    simulation.run_for(Duration::from_secs(1))?;
    assert!(writes.iter().all(|write| simulation.find_latency(*write).is_some()), "a write waits for 1 s");
    simulation.run_for(Duration::from_secs(1 + 20 * (seed % 2)))?;
    simulation.start_server(server);
    simulation.wait_until_healthy(Duration::from_secs(10))?;
    assert_eq!(simulation.get_count("controller.eviction"), 0);
    simulation.finish().map(drop)
}
