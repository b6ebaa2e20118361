//! A server that is slow but alive: the guest's latency recovers quickly, and data moves only later.

use std::time::Duration;

use tervol_sim::{Client, Simulation, SimulationConfig, Slowdown};

use crate::support::*;

define_tests!(
    replace_a_slow_primary,
    hide_a_slow_primary_among_distant_servers,
    replace_a_slow_backup,
    replace_a_slow_learner,
    change_nothing_when_all_servers_are_slow,
    keep_a_slow_backup_without_a_spare,
    keep_a_late_primary_while_all_members_wait_for_processors,
    back_off_when_every_primary_is_slow
);

const REQUEST_INTERVAL: Duration = Duration::from_millis(2);
/// Enough for detection, and cheaper to simulate.
const LIGHT_REQUEST_INTERVAL: Duration = Duration::from_millis(6);
const SECOND: Duration = Duration::from_secs(1);

fn start_loaded_cluster(seed: u64, server_count: usize) -> Outcome<(Simulation, Client, [usize; 3])> {
    let network_latency = Duration::from_micros(50);
    start_with_burst(SimulationConfig { server_count, network_latency, ..SimulationConfig::new(seed) })
}

fn start_with_burst(mut config: SimulationConfig) -> Outcome<(Simulation, Client, [usize; 3])> {
    config.audit_probability = 0.0;
    config.store.wal_bytes = 3 << 20;
    config.link_bytes_per_second = 40 << 20;
    let (mut simulation, client, servers) = start_cluster(config)?;
    // A burst shows that the disks have headroom.
    simulation.run_steady_load(client, REQUEST_INTERVAL / 3, SECOND)?;
    Ok((simulation, client, servers))
}

/// A loss of 1% is left out, because at this request rate it does not show in the reports.
fn choose_slowdown(seed: u64) -> Slowdown {
    let slowdowns =
        Slowdown::ALL.into_iter().filter(|slowdown| !matches!(slowdown, Slowdown::PacketLoss { probability: 0.01 }));
    slowdowns.cycle().nth(seed as usize).expect("the cycle is infinite")
}

fn measure_p99(simulation: &mut Simulation, client: Client) -> Outcome<Duration> {
    let operations = simulation.run_steady_load(client, REQUEST_INTERVAL, 2 * SECOND)?;
    let mut latencies: Vec<_> =
        operations.iter().map(|id| simulation.find_latency(*id).unwrap_or(Duration::MAX)).collect();
    latencies.sort_unstable();
    Ok(latencies[latencies.len() * 99 / 100])
}

fn check_replacement(mut simulation: Simulation, client: Client, server: usize) -> Outcome {
    let slowdown = choose_slowdown(simulation.get_config().seed);
    let normal_p99 = measure_p99(&mut simulation, client)?;
    let (initial_epoch, is_primary) =
        (simulation.get_volume_config(0).epoch, simulation.find_primary(0) == Some(server));
    let count_placements = |simulation: &Simulation| simulation.get_count("controller.learner_placed");
    let initial_placement_count = count_placements(&simulation);
    simulation.slow_server(server, slowdown);
    simulation.run_steady_load(client, REQUEST_INTERVAL, 5 * SECOND)?;
    let p99 = measure_p99(&mut simulation, client)?;
    // Two simulated disks instead of the faster two of three expose each disk's own tail, which is 16 times its median.
    let max_p99 = (2 * normal_p99).max(normal_p99 + 16 * simulation.get_config().disk_latency);
    assert!(p99 <= max_p99, "{slowdown:?}: p99={p99:?} normal_p99={normal_p99:?}");
    assert_eq!(count_placements(&simulation), initial_placement_count, "{slowdown:?}");

    simulation.run_steady_load(client, LIGHT_REQUEST_INTERVAL, 35 * SECOND)?;
    assert_eq!(simulation.get_count("controller.server_slow"), 1, "{slowdown:?}");
    assert_eq!(count_placements(&simulation), initial_placement_count + 1, "{slowdown:?}");
    simulation.heal_network();
    simulation.wait_until(TIMEOUT, "the slow replica is replaced", |simulation| {
        simulation.list_members(0).len() == 3 && !simulation.list_members(0).contains(&server)
    })?;
    assert_eq!(simulation.get_volume_config(0).epoch.0, initial_epoch.0 + u64::from(is_primary), "{slowdown:?}");
    simulation.finish().map(drop)
}

fn replace_a_slow_primary(seed: u64) -> Outcome {
    let (simulation, client, [a, ..]) = start_loaded_cluster(seed, 4)?;
    check_replacement(simulation, client, a)
}

/// The round trip of 3 ms exceeds the mean delay that a loss of 1% adds.
fn hide_a_slow_primary_among_distant_servers(seed: u64) -> Outcome {
    // A disk that is ten times slower about doubles the latency here, so it is at the threshold of detection.
    let [Slowdown::Disk { latency_factor: 10 }, slowdowns @ ..] = Slowdown::ALL else { unreachable!() };
    match slowdowns[seed as usize % slowdowns.len()] {
        Slowdown::PacketLoss { .. } => check_distant_primary(seed, Slowdown::PacketLoss { probability: 0.05 }),
        slowdown => check_distant_primary(seed, slowdown),
    }
}

fn check_distant_primary(seed: u64, slowdown: Slowdown) -> Outcome {
    let (p99, normal_p99) = measure_distant_primary(seed, slowdown)?;
    assert!(p99 <= 2 * normal_p99, "{slowdown:?}: p99={p99:?} normal_p99={normal_p99:?}");
    Ok(())
}

/// Returns the p99 with `slowdown`, and the one before it.
fn measure_distant_primary(seed: u64, slowdown: Slowdown) -> Outcome<(Duration, Duration)> {
    let network_latency = Duration::from_micros(1500);
    let (mut simulation, client, [a, ..]) =
        start_with_burst(SimulationConfig { network_latency, ..SimulationConfig::new(seed) })?;
    let normal_p99 = measure_p99(&mut simulation, client)?;
    simulation.slow_server(a, slowdown);
    simulation.run_steady_load(client, REQUEST_INTERVAL, 5 * SECOND)?;
    let p99 = measure_p99(&mut simulation, client)?;
    simulation.finish().map(|_| (p99, normal_p99))
}

/// Bounds the share of the known failure below.
#[test]
fn hide_most_primaries_with_rare_packet_loss_among_distant_servers() {
    let has_failed = |seed: &u64| {
        let (p99, normal_p99) = measure_distant_primary(*seed, Slowdown::PacketLoss { probability: 0.01 }).unwrap();
        p99 > 2 * normal_p99
    };
    let failed_seeds = Vec::from_iter((2..100).step_by(5).filter(has_failed));
    eprintln!("failed_seeds={failed_seeds:?}");
    assert!(failed_seeds.len() <= 5, "failed_seeds={failed_seeds:?}");
}

/// Whether a loss of 1% is hidden in time depends on which packets it hits.
#[test]
fn hide_primary_with_rare_packet_loss_among_distant_servers() {
    let run_seeds = || {
        let slowdown = Slowdown::PacketLoss { probability: 0.01 };
        (2..100).step_by(5).for_each(|seed| check_distant_primary(seed, slowdown).unwrap());
        Ok(())
    };
    tervol_known_issue::expect_known_failure("PacketLoss { probability: 0.01 }: p99=", run_seeds).unwrap();
}

fn replace_a_slow_backup(seed: u64) -> Outcome {
    let (simulation, client, [_, b, _]) = start_loaded_cluster(seed, 4)?;
    check_replacement(simulation, client, b)
}

/// D's rebuild cannot complete, so it is still a learner when it is flagged.
fn replace_a_slow_learner(seed: u64) -> Outcome {
    let mut config = SimulationConfig { network_latency: Duration::from_micros(50), ..SimulationConfig::new(seed) };
    // With a shorter log, three failed sessions can replace D before its flag does.
    config.replication_limits.volume_retention_bytes = 64 << 20;
    config.replication_limits.server_retention_bytes = 128 << 20;
    let (mut simulation, client, [_, _, c]) = start_with_burst(config)?;
    let d = simulation.replace_backup(c)?;
    simulation.add_rule(tervol_sim::RuleAction::Drop, move |envelope| {
        envelope.destination == tervol_sim::Address::Server(d)
            && envelope.get_kind() == tervol_sim::MessageKind::CompleteRebuild
    });
    check_replacement(simulation, client, d)
}

fn change_nothing_when_all_servers_are_slow(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_loaded_cluster(seed, 4)?;
    measure_p99(&mut simulation, client)?;
    let expected = simulation.get_volume_config(0).members.clone();
    (0..4).for_each(|server| simulation.slow_server(server, choose_slowdown(seed)));
    simulation.run_steady_load(client, 5 * LIGHT_REQUEST_INTERVAL, 40 * SECOND)?;
    let events = simulation.get_cluster_state().get_events();
    assert_eq!(events.iter().find(|event| event.detail.contains("cause=")), None);
    assert_eq!(simulation.get_volume_config(0).members, expected);
    simulation.finish().map(drop)
}

fn keep_a_late_primary_while_all_members_wait_for_processors(seed: u64) -> Outcome {
    let (mut simulation, client, [a, ..]) = start_loaded_cluster(seed, 3)?;
    (0..3).for_each(|server| simulation.slow_server(server, Slowdown::Processor));
    for (pause_duration, expected_election_count) in [(SECOND * 7 / 10, 0), (3 * SECOND, 1)] {
        simulation.run_steady_load(client, 2 * LIGHT_REQUEST_INTERVAL, 2 * SECOND)?;
        simulation.pause_node(tervol_sim::Address::Server(a));
        simulation.run_steady_load(client, 2 * LIGHT_REQUEST_INTERVAL, pause_duration)?;
        simulation.resume_node(tervol_sim::Address::Server(a));
        assert_eq!(simulation.get_count("controller.election_started"), expected_election_count, "seed={seed}");
    }
    simulation.finish().map(drop)
}

fn keep_a_slow_backup_without_a_spare(seed: u64) -> Outcome {
    let (mut simulation, client, [_, b, _]) = start_loaded_cluster(seed, 3)?;
    let expected = simulation.get_volume_config(0).clone();
    simulation.slow_server(b, Slowdown::Link { rate_divisor: 100 });
    simulation.run_steady_load(client, REQUEST_INTERVAL, 6 * SECOND)?;
    simulation.run_for(10 * SECOND)?;
    assert!(simulation.get_count("server.paced_writes") > 0);
    assert_eq!(*simulation.get_volume_config(0), expected);
    simulation.finish().map(drop)
}

/// The slowdown follows the primary role, so no election helps.
fn back_off_when_every_primary_is_slow(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_loaded_cluster(seed, 4)?;
    measure_p99(&mut simulation, client)?;
    let initial_epoch = simulation.get_volume_config(0).epoch;
    for _ in 0..150 {
        let primary = simulation.find_primary(0);
        primary.into_iter().for_each(|server| simulation.slow_server(server, Slowdown::Disk { latency_factor: 30 }));
        simulation.run_steady_load(client, SECOND / 20, SECOND)?;
        primary.into_iter().for_each(|server| simulation.end_slowdown(server));
    }
    let election_count = simulation.get_volume_config(0).epoch.0 - initial_epoch.0;
    assert_eq!((election_count, simulation.get_count("controller.session_started")), (3, 0));
    simulation.finish().map(drop)
}

/// Four volumes at a time write 1 MiB requests at depth 4, which no gateway's window throttles. A server with several of
/// them briefly receives twice what its disk stores.
#[test]
fn keep_primaries_while_volumes_are_filled() -> Outcome {
    const MIB: u64 = 1 << 20;
    let mut simulation = Simulation::start(SimulationConfig {
        server_count: 12,
        volume_count: 16,
        volume_bytes: 64 * MIB,
        store: Default::default(),
        replication_limits: Default::default(),
        link_bytes_per_second: 1000 * MIB,
        disk_limits: Some(tervol_sim::DiskLimits { bytes_per_second: 30 * MIB, operations_per_second: 100_000 }),
        audit_probability: 0.0,
        ..SimulationConfig::new(1)
    })?;
    let clients = (0..16).map(|volume| simulation.attach_volume(0, volume, false)).collect::<Outcome<Vec<_>>>()?;
    let mut writers = [(); 4].map(|()| (0..4 * 64_u64, Vec::new()));
    while writers.iter().any(|(indexes, _)| !indexes.is_empty()) {
        for (writer, (indexes, writes)) in writers.iter_mut().enumerate() {
            writes.retain(|write| simulation.get_result(*write).is_none());
            for index in indexes.take(4 - writes.len()) {
                let client = clients[((index / 64) as usize * 4 + writer) * 3 % 16];
                writes.push(simulation.submit_write(client, index % 64 * MIB..(index % 64 + 1) * MIB));
            }
        }
        simulation.run_for(Duration::from_millis(1))?;
    }
    assert_eq!(simulation.get_count("controller.election_started"), 0);
    simulation.check_history()
}
