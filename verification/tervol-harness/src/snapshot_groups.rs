//! Checks snapshot groups against a guest whose writes to several volumes depend on each other.
//!
//! The guest writes 1, 2, 3 and so on to its volumes in turn, each after the acknowledgment of the one before. In a
//! consistent cut, the last numbers of the volumes are therefore consecutive.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_nbd::client::NbdClient;

use crate::cluster::nbd_export::TIMEOUT;
use crate::faults::{FaultCluster, FaultOptions};
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::{Role, wait_until};

#[derive(Clone, clap::Args)]
pub struct GroupArguments {
    #[arg(long, default_value_t = 1000)]
    pub group_count: usize,
    #[arg(long, default_value_t = 4)]
    pub volume_count: usize,
    /// Kill, pause and move primaries and kill the leading controller throughout, at least this many times
    #[arg(long, default_value_t = 0)]
    pub min_fault_count: u64,
    /// Take concurrent single snapshots instead, to show that the check finds an inconsistent cut
    #[arg(long)]
    pub without_barrier: bool,
}

#[derive(Default)]
struct Progress {
    acknowledged_number: AtomicU64,
    /// Since the last group.
    max_latency_microseconds: AtomicU64,
    fault_count: AtomicU64,
    is_stopped: AtomicBool,
}

pub fn check_groups(arguments: &GroupArguments) -> Result<Figures> {
    let options = FaultOptions { server_count: 5, gateway_count: 2, replacement_delay: TIMEOUT, ..Default::default() };
    let cluster = FaultCluster::start(&options)?;
    let volumes: Vec<_> = (0..arguments.volume_count).map(|index| format!("volume-{index}")).collect();
    let mut clients = Vec::new();
    for (volume, gateway) in volumes.iter().zip(["gateway-1", "gateway-2"].into_iter().cycle()) {
        cluster.create_volume(volume, 1 << 20)?;
        let client = NbdClient::connect(cluster.run_tervol(&["volume", "uri", volume, "--gateway", gateway])?.trim())?;
        client.get_socket().set_timeout(Some(TIMEOUT))?;
        clients.push(client);
    }
    let progress = Progress::default();
    let stop_threads = |_: &anyhow::Error| progress.is_stopped.store(true, Ordering::SeqCst);
    let mut figures = thread::scope(|scope| {
        let mut threads = vec![scope.spawn(|| write_numbers(&mut clients, &progress).inspect_err(stop_threads))];
        if arguments.min_fault_count > 0 {
            threads.push(scope.spawn(|| inject_faults(&cluster, &volumes, &progress).inspect_err(stop_threads)));
        }
        let result = take_cuts(&cluster, &volumes, arguments, &progress);
        progress.is_stopped.store(true, Ordering::SeqCst);
        threads.into_iter().try_for_each(|thread| thread.join().expect("the thread does not panic")).and(result)
    })?;
    figures.add_figure("fault_count", progress.fault_count.into_inner() as f64);
    figures.add_figure("write_count", progress.acknowledged_number.into_inner() as f64);
    figures.add_figure("aborted_attempt_count", cluster.get_event_count("snapshot_group_aborted")? as f64);
    cluster.close()?;
    Ok(figures)
}

fn write_numbers(clients: &mut [NbdClient], progress: &Progress) -> Result<()> {
    let mut block = [0; 4096];
    for number in (1_u64..).take_while(|_| !progress.is_stopped.load(Ordering::SeqCst)) {
        rand::fill(&mut block);
        block[..8].copy_from_slice(&number.to_le_bytes());
        let start_time = Instant::now();
        clients[number as usize % clients.len()].write_at(0, &block)?;
        progress.max_latency_microseconds.fetch_max(start_time.elapsed().as_micros() as u64, Ordering::SeqCst);
        progress.acknowledged_number.store(number, Ordering::SeqCst);
    }
    Ok(())
}

fn inject_faults(cluster: &FaultCluster, volumes: &[String], progress: &Progress) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(0);
    for index in (0..).take_while(|_| !progress.is_stopped.load(Ordering::SeqCst)) {
        thread::sleep(Duration::from_millis(random.random_range(200..1000)));
        let volume = volumes.choose(&mut random).context("volume_count is 0")?;
        let primary = cluster.find_server(volume, Role::Primary)?;
        match index % 4 {
            0 => cluster.restart_node(&primary)?,
            1 => cluster.restart_node(&wait_until(TIMEOUT, || cluster.find_controller_leader())?)?,
            2 => {
                let backup = cluster.find_server(volume, Role::Backup)?;
                wait_until(TIMEOUT, || cluster.run_tervol(&["volume", "set-primary", volume, &backup]))?;
            }
            _ => {
                cluster.pause_node(&primary)?;
                thread::sleep(Duration::from_millis(random.random_range(400..1500)));
                cluster.resume_node(&primary)?;
            }
        }
        volumes.iter().try_for_each(|volume| cluster.wait_until_healthy(volume, TIMEOUT).map(drop))?;
        progress.fault_count.store(index + 1, Ordering::SeqCst);
    }
    Ok(())
}

fn take_cuts(
    cluster: &FaultCluster,
    volumes: &[String],
    arguments: &GroupArguments,
    progress: &Progress,
) -> Result<Figures> {
    let run_per_volume =
        |verb| map_in_parallel(volumes, |volume| cluster.run_tervol(&["snapshot", verb, volume, "cut"])).map(drop);
    let creation =
        Vec::from_iter(["snapshot", "create-group", "cut"].into_iter().chain(volumes.iter().map(String::as_str)));
    let (mut pauses, mut inconsistent_count) = (Vec::new(), 0);
    while pauses.len() < arguments.group_count.max(1)
        || progress.fault_count.load(Ordering::SeqCst) < arguments.min_fault_count
    {
        ensure!(!progress.is_stopped.load(Ordering::SeqCst), "another thread has failed");
        let min_number = progress.acknowledged_number.load(Ordering::SeqCst);
        match arguments.without_barrier {
            true => run_per_volume("create")?,
            false => drop(cluster.run_tervol(&creation)?),
        }
        let mut numbers = map_in_parallel(volumes, |volume| {
            let data = cluster.connect_export(&format!("{volume}@cut"))?.read_at(0, 512)?;
            Ok(u64::from_le_bytes(data[..8].try_into()?))
        })?;
        numbers.sort_unstable();
        let last_number = numbers[volumes.len() - 1];
        ensure!(last_number >= min_number, "numbers={numbers:?} lack the acknowledged number={min_number}");
        inconsistent_count += u32::from(last_number - numbers[0] >= volumes.len() as u64);
        pauses.push(progress.max_latency_microseconds.swap(0, Ordering::SeqCst));
        match arguments.without_barrier {
            true => run_per_volume("delete")?,
            false => drop(cluster.run_tervol(&["snapshot", "delete-group", "cut"])?),
        }
    }
    pauses.sort_unstable();
    let mut figures = Figures::default();
    figures.add_figure("group_count", pauses.len() as f64);
    figures.add_figure("inconsistent_count", inconsistent_count.into());
    for (name, percent) in [("p50", 50), ("p99", 99), ("max", 100)] {
        let microseconds = pauses[(pauses.len() - 1) * percent / 100];
        figures.add_figure(&format!("slowest_write_per_group_{name}_ms"), microseconds as f64 / 1e3);
    }
    Ok(figures)
}
