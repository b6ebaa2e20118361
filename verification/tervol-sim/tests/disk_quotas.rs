//! Rebuilds on servers whose guests use the whole disk quota, so that a chunk waits longer than a lane's timeout.

use std::time::Duration;

use anyhow::{Result, ensure};
use tervol_api::EventKind;
use tervol_protocol::BLOCK_BYTES;
use tervol_sim::{Client, CrashKind, Simulation, SimulationConfig};
use tervol_storage::{DiskQuota, QuotaUnit};

const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const SERVER_COUNT: usize = 4;
const CRASHED_SERVER: usize = 0;
const VOLUME_COUNT: usize = 8;
const VOLUME_BYTES: u64 = 16 * MIB;
const QUOTA: DiskQuota = DiskQuota { direction: None, unit: QuotaUnit::Requests, rate: 100 };
const WRITE_INTERVAL: Duration = Duration::from_millis(40);

/// Returns just after the crash of one server.
fn start_degraded_cluster() -> Result<(Simulation, Vec<Client>)> {
    let mut simulation = Simulation::start(SimulationConfig {
        server_count: SERVER_COUNT,
        gateway_count: 1,
        volume_count: VOLUME_COUNT,
        volume_bytes: VOLUME_BYTES,
        replacement_delay: 2 * SECOND,
        store: Default::default(),
        replication_limits: Default::default(),
        link_bytes_per_second: 1000 * MIB,
        audit_probability: 0.0,
        ..SimulationConfig::new(1)
    })?;
    let mut clients = Vec::new();
    for volume in 0..VOLUME_COUNT {
        let client = simulation.attach_volume(0, volume, false)?;
        for offset in (0..VOLUME_BYTES).step_by(MIB as usize) {
            simulation.write_bytes(client, offset..offset + MIB)?;
        }
        clients.push(client);
    }
    (0..SERVER_COUNT).for_each(|server| simulation.set_disk_quota(server, QUOTA));
    simulation.crash_server(CRASHED_SERVER, CrashKind::Process);
    Ok((simulation, clients))
}

fn run_guests(simulation: &mut Simulation, clients: &[Client], duration: Duration) -> Result<()> {
    let block_count = VOLUME_BYTES / BLOCK_BYTES;
    for index in 0..duration.div_duration_f64(WRITE_INTERVAL) as u64 {
        let offset = index * 7919 % block_count * BLOCK_BYTES;
        clients.iter().for_each(|client| _ = simulation.submit_write(*client, offset..offset + BLOCK_BYTES));
        simulation.run_for(WRITE_INTERVAL)?;
    }
    Ok(())
}

fn list_event_details(simulation: &Simulation, kind: EventKind) -> Vec<&str> {
    let events = simulation.get_cluster_state().get_events().iter();
    events.filter(|event| event.kind == kind).map(|event| event.detail.as_str()).collect()
}

fn list_degraded_volumes(simulation: &Simulation) -> Vec<usize> {
    (0..VOLUME_COUNT).filter(|volume| list_running_members(simulation, *volume).len() < 3).collect()
}

/// The crashed server stays a member until its replacement is promoted.
fn list_running_members(simulation: &Simulation, volume: usize) -> Vec<usize> {
    simulation.list_members(volume).into_iter().filter(|server| *server != CRASHED_SERVER).collect()
}

fn ensure_no_timeout(simulation: &Simulation) -> Result<()> {
    let mut details = list_event_details(simulation, EventKind::SessionEnded);
    details.retain(|detail| ["Timeout", "Stalled", "NoProgress"].iter().any(|reason| detail.contains(reason)));
    ensure!(details.is_empty(), "sessions have timed out: {details:?}");
    Ok(())
}

#[test]
fn keep_sessions_while_guests_use_the_whole_quota() -> Result<()> {
    let (mut simulation, clients) = start_degraded_cluster()?;
    run_guests(&mut simulation, &clients, 40 * SECOND)?;
    ensure_no_timeout(&simulation)?;
    let degraded_count = list_degraded_volumes(&simulation).len();
    let session_count = list_event_details(&simulation, EventKind::SessionStarted).len();
    ensure!(
        degraded_count > 0 && session_count == degraded_count,
        "degraded_count={degraded_count} session_count={session_count}"
    );
    Ok(())
}

#[test]
fn keep_session_whose_reset_waits_for_the_merges_of_the_previous_one() -> Result<()> {
    let (mut simulation, clients) = start_degraded_cluster()?;
    run_guests(&mut simulation, &clients, 12 * SECOND)?;
    for volume in list_degraded_volumes(&simulation) {
        let mut members = list_running_members(&simulation, volume).into_iter();
        let backup = members.find(|server| simulation.find_primary(volume) != Some(*server));
        ensure!(simulation.request_handover(volume, backup.expect("the volume has two members")));
        run_guests(&mut simulation, &clients, SECOND)?;
        ensure!(simulation.find_primary(volume) == backup, "the handover of volume={volume} has not ended");
    }
    run_guests(&mut simulation, &clients, 30 * SECOND)?;
    ensure_no_timeout(&simulation)
}
