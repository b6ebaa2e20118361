//! Whether a rebuild or a slow backup raises the write latency of guests to seconds.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_sim::{Client, CrashKind, FabricConfig, Simulation, SimulationConfig, Slowdown};

const MIB: u64 = 1 << 20;
const VOLUME_BYTES: u64 = 32 * MIB;
const VOLUME_COUNT: usize = 6;
const LINK_BYTES_PER_SECOND: u64 = 4_000_000;
const WRITE_BYTES: u64 = 16 << 10;
/// One copy of one guest's writes takes 29% of a link.
const WRITE_INTERVAL: Duration = Duration::from_millis(14);
const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(120);

fn create_config(seed: u64) -> SimulationConfig {
    SimulationConfig {
        server_count: VOLUME_COUNT,
        gateway_count: 1,
        volume_count: VOLUME_COUNT,
        volume_bytes: VOLUME_BYTES,
        replacement_delay: 10 * SECOND,
        store: Default::default(),
        replication_limits: Default::default(),
        fabric: Some(FabricConfig {
            servers_per_nic: 1,
            nic_bytes_per_second: LINK_BYTES_PER_SECOND,
            uplink_bytes_per_second: None,
            is_prioritized: true,
            packet_bytes: 9000,
        }),
        audit_probability: 0.0,
        ..SimulationConfig::new(seed)
    }
}

fn fill_volume(simulation: &mut Simulation, client: Client) -> Result<()> {
    for offset in (0..VOLUME_BYTES).step_by(WRITE_BYTES as usize) {
        simulation.write_bytes(client, offset..offset + WRITE_BYTES)?;
        simulation.run_for(WRITE_INTERVAL)?;
    }
    Ok(())
}

/// Writes to the first MiB of each volume at a fixed rate, for `max_duration` or until `is_finished`.
fn measure_write_p99(
    simulation: &mut Simulation,
    clients: &[Client],
    max_duration: Duration,
    is_finished: impl Fn(&Simulation) -> bool,
) -> Result<Duration> {
    let deadline = simulation.get_time() + max_duration;
    let mut writes = Vec::new();
    for offset in (0..MIB).step_by(WRITE_BYTES as usize).cycle() {
        writes.extend(clients.iter().map(|client| simulation.submit_write(*client, offset..offset + WRITE_BYTES)));
        simulation.run_for(WRITE_INTERVAL)?;
        if simulation.get_time() >= deadline || is_finished(simulation) {
            break;
        }
    }
    let mut latencies = Vec::new();
    for write in writes {
        simulation.wait_for_success(TIMEOUT, write)?;
        latencies.extend(simulation.find_latency(write));
    }
    latencies.sort_unstable();
    Ok(latencies[latencies.len() * 99 / 100])
}

/// Each member of volume 0 is the primary of one busy volume, so the failover puts two busy primaries on one server.
/// Its link carries their three copies, but not the learner's fourth, so the other primary must move.
fn check_rebuild_latency(seed: u64) -> Result<()> {
    let mut simulation = Simulation::start(create_config(seed))?;
    let members = simulation.list_members(0);
    let failed_server = simulation.find_primary(0).context("volume=0 has no primary")?;
    let mut clients = Vec::new();
    for server in &members {
        let volume = (0..VOLUME_COUNT).find(|volume| simulation.find_primary(*volume) == Some(*server));
        let volume = volume.with_context(|| format!("server={server} is the primary of no volume"))?;
        let client = simulation.attach_volume(0, volume, false)?;
        if volume == 0 {
            fill_volume(&mut simulation, client)?;
        }
        clients.push(client);
    }
    let healthy_p99 = measure_write_p99(&mut simulation, &clients, 3 * SECOND, |_| false)?;

    simulation.crash_server(failed_server, CrashKind::Process);
    let is_rebuilding =
        |simulation: &Simulation| simulation.list_learners(0).iter().any(|server| !members.contains(server));
    let degraded_p99 = measure_write_p99(&mut simulation, &clients, TIMEOUT, is_rebuilding)?;
    ensure!(is_rebuilding(&simulation), "no rebuild started within timeout={TIMEOUT:?}");
    let baseline = format!("healthy_p99={healthy_p99:?} degraded_p99={degraded_p99:?}");
    ensure!(healthy_p99.max(degraded_p99) < SECOND / 2, "the links are saturated without a rebuild: {baseline}");

    let rebuild_p99 =
        measure_write_p99(&mut simulation, &clients, 20 * SECOND, |simulation| !is_rebuilding(simulation))?;
    simulation.check_history()?;
    ensure!(rebuild_p99 < SECOND, "write p99 exceeds 1 s during the rebuild: rebuild_p99={rebuild_p99:?} {baseline}");
    Ok(())
}

#[test]
fn keep_write_latency_below_one_second_during_rebuild() -> Result<()> {
    check_rebuild_latency(1)
}

/// Two busy volumes have the same primary and lose the same backup, so a degraded one must hand over. The primary's link carries one
/// copy of each while they are degraded, but not the learners' copies too.
fn check_latency_of_two_rebuilds(seed: u64) -> Result<()> {
    let mut simulation = Simulation::start(SimulationConfig { server_count: 4, ..create_config(seed) })?;
    let members = simulation.list_members(0);
    let (primary, failed_server) = (members[0], members[1]);
    let has_both_servers = |volume: &usize| {
        [primary, failed_server].iter().all(|server| simulation.list_members(*volume).contains(server))
    };
    let volumes = [0, (1..VOLUME_COUNT).find(has_both_servers).context("no volume shares two servers with volume=0")?];
    let mut clients = Vec::new();
    for volume in volumes {
        let client = simulation.attach_volume(0, volume, false)?;
        fill_volume(&mut simulation, client)?;
        clients.push(client);
    }
    for volume in volumes {
        simulation.request_handover(volume, primary);
        simulation
            .wait_until(TIMEOUT, "the handover ends", |simulation| simulation.find_primary(volume) == Some(primary))?;
    }

    simulation.crash_server(failed_server, CrashKind::Process);
    simulation.run_for(5 * SECOND)?;
    let is_rebuilding = |simulation: &Simulation| {
        volumes.iter().flat_map(|volume| simulation.list_learners(*volume)).any(|server| server != failed_server)
    };
    let degraded_p99 = measure_write_p99(&mut simulation, &clients, TIMEOUT, is_rebuilding)?;
    ensure!(is_rebuilding(&simulation), "no rebuild started within timeout={TIMEOUT:?}");
    ensure!(degraded_p99 < SECOND / 2, "the link is saturated without a rebuild: degraded_p99={degraded_p99:?}");
    let p99 = measure_write_p99(&mut simulation, &clients, 20 * SECOND, |simulation| !is_rebuilding(simulation))?;
    simulation.check_history()?;
    ensure!(p99 < SECOND, "write p99 exceeds 1 s during two rebuilds: p99={p99:?} degraded_p99={degraded_p99:?}");
    Ok(())
}

#[test]
fn keep_write_latency_below_one_second_during_two_rebuilds_from_one_primary() -> Result<()> {
    check_latency_of_two_rebuilds(1)
}

/// Without a spare server, the slow backup replays a backlog.
fn check_slow_backup_latency(seed: u64) -> Result<()> {
    let mut config = SimulationConfig { server_count: 3, audit_probability: 0.0, ..SimulationConfig::new(seed) };
    config.store.wal_bytes = 3 * MIB;
    config.link_bytes_per_second = 40 * MIB;
    config.replication_limits.max_backlog_bytes = u64::MAX;
    let mut simulation = Simulation::start(config)?;
    let clients = [simulation.attach_volume(0, 0, false)?];
    let healthy_p99 = measure_write_p99(&mut simulation, &clients, 3 * SECOND, |_| false)?;
    ensure!(healthy_p99 < SECOND / 10, "writes are slow without a fault: healthy_p99={healthy_p99:?}");

    let backup = simulation.list_members(0).into_iter().find(|server| simulation.find_primary(0) != Some(*server));
    simulation.slow_server(backup.context("volume=0 has no backup")?, Slowdown::Link { rate_divisor: 100 });
    let p99 = measure_write_p99(&mut simulation, &clients, 15 * SECOND, |_| false)?;
    simulation.check_history()?;
    ensure!(p99 < SECOND, "write p99 exceeds 1 s with one slow backup: p99={p99:?} healthy_p99={healthy_p99:?}");
    Ok(())
}

#[test]
fn keep_write_latency_below_one_second_with_slow_backup_and_no_spare() -> Result<()> {
    check_slow_backup_latency(1)
}
