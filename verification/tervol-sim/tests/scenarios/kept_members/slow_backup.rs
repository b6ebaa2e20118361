//! The link of the backup C is slower than the guest, and no server could replace C.

use std::time::Duration;

use tervol_sim::Address::Server;
use tervol_sim::{Client, CrashKind, Simulation, SimulationConfig, Slowdown};

use super::{build_config, count_evictions, get_report};
use crate::support::*;

define_tests!(
    replay_burst_to_slow_backup,
    keep_writes_after_restart_during_slow_replay,
    keep_backup_that_restarts_after_long_slow_replay,
);

const MIB: u64 = 1 << 20;
const WRITE_BYTES: u64 = 16 << 10;
/// Three times the rate of C's link.
const WRITE_INTERVAL: Duration = Duration::from_millis(14);
const SECOND: Duration = Duration::from_secs(1);

/// Returns the longest latency. Each write follows the completion of the previous one.
fn run_writes(simulation: &mut Simulation, client: Client, duration: Duration) -> Outcome<Duration> {
    let (end_time, mut max_latency) = (simulation.get_time() + duration, Duration::ZERO);
    for offset in (0..MIB).step_by(WRITE_BYTES as usize).cycle() {
        if simulation.get_time() >= end_time {
            break;
        }
        let write = simulation.submit_write(client, offset..offset + WRITE_BYTES);
        simulation.run_for(WRITE_INTERVAL)?;
        simulation.wait_for_success(2 * TIMEOUT, write)?;
        max_latency = max_latency.max(simulation.find_latency(write).expect("the write has completed"));
    }
    Ok(max_latency)
}

fn start_slow_replay(seed: u64, max_backlog_bytes: u64) -> Outcome<(Simulation, Client, [usize; 3])> {
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..build_config(seed) };
    config.store.wal_bytes = 3 * MIB;
    config.link_bytes_per_second = 40 * MIB;
    config.replication_limits.max_backlog_bytes = max_backlog_bytes;
    let (mut simulation, client, servers @ [_, b, c]) = start_cluster(config)?;
    run_writes(&mut simulation, client, 2 * SECOND)?;
    simulation.slow_server(c, Slowdown::Link { rate_divisor: 100 });
    run_writes(&mut simulation, client, 5 * SECOND)?;
    let [pinned_id, slow_id] = [b, c].map(|server| simulation.get_replica(server).replica_id);
    let report = get_report(&simulation);
    assert_eq!((report.replaying_members, report.pinned_member), (vec![slow_id], Some(pinned_id)));
    Ok((simulation, client, servers))
}

fn finish_without_eviction(mut simulation: Simulation) -> Outcome {
    simulation.wait_until_healthy(TIMEOUT)?;
    assert_eq!(count_evictions(&simulation), 0);
    simulation.finish().map(drop)
}

/// C catches up while its link is still slow.
fn replay_burst_to_slow_backup(seed: u64) -> Outcome {
    let (mut simulation, client, _) = start_slow_replay(seed, u64::MAX)?;
    let max_latency = run_writes(&mut simulation, client, 5 * SECOND)?;
    assert!(max_latency < SECOND / 10, "max_latency={max_latency:?}");
    simulation.wait_until(TIMEOUT, "the replay ends", |simulation| get_report(simulation).pinned_member.is_none())?;
    finish_without_eviction(simulation)
}

/// The guest never pauses, and C still becomes current and stays so.
#[test]
fn pace_guest_that_stays_faster_than_slow_backup() -> Outcome {
    let (mut simulation, client, _) = start_slow_replay(1, 10 * MIB)?;
    run_writes(&mut simulation, client, 75 * SECOND)?;
    let absence_count = simulation.get_count("server.absences_started");
    assert_eq!(get_report(&simulation).replaying_members, []);
    run_writes(&mut simulation, client, 10 * SECOND)?;
    assert_eq!(simulation.get_count("server.absences_started"), absence_count);
    finish_without_eviction(simulation)
}

/// The seed selects the member.
fn keep_writes_after_restart_during_slow_replay(seed: u64) -> Outcome {
    let (mut simulation, client, servers) = start_slow_replay(seed, u64::MAX)?;
    let server = servers[seed as usize % 3];
    let expected = simulation.write_block(client, 0)?;
    simulation.crash_server(server, CrashKind::PowerLoss);
    simulation.run_for(2 * SECOND)?;
    simulation.start_server(server);
    assert_eq!(simulation.read_block(client, 0)?, [expected]);
    run_writes(&mut simulation, client, 2 * SECOND)?;
    finish_without_eviction(simulation)
}

/// The replay has lasted longer than an absence may, but C has been away for none of that time.
fn keep_backup_that_restarts_after_long_slow_replay(seed: u64) -> Outcome {
    let (mut simulation, client, [a, _, c]) = start_slow_replay(seed, u64::MAX)?;
    simulation.advance_clock(Server(a), Duration::from_mins(31));
    run_writes(&mut simulation, client, 2 * SECOND)?;
    assert_eq!(get_report(&simulation).replaying_members.len(), 1);
    simulation.crash_server(c, CrashKind::Process);
    run_writes(&mut simulation, client, 2 * SECOND)?;
    simulation.start_server(c);
    simulation.end_slowdown(c);
    finish_without_eviction(simulation)
}
