//! The lag of mirrors of many busy volumes over a distant link, and what they cost the source's writes.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::process::ChildGuard;
use crate::report::Latencies;
use crate::volume::Operation;
use crate::{ClusterOptions, Load, LoadOptions, LocalCluster};

const CHUNK_BYTES: usize = 256 << 10;
/// Bounds the bytes in flight, as a TCP window does.
const MAX_CHUNK_COUNT: usize = 64;

#[derive(clap::Args)]
pub struct MirrorArguments {
    #[arg(long, default_value_t = 100)]
    volume_count: usize,
    #[arg(long, default_value_t = 4)]
    volumes_per_mirror: usize,
    #[arg(long, default_value_t = 32)]
    volume_mebibytes: u64,
    /// Of all volumes together: skewed requests of 4 KiB, of which 30% are reads
    #[arg(long, default_value_t = 5000.0)]
    requests_per_second: f64,
    #[arg(long, default_value_t = 50)]
    round_trip_milliseconds: u64,
    #[arg(long, default_value_t = 30)]
    interval_seconds: u64,
    /// Each has two intervals without the mirrors' processes, one to reach a steady state, and two with them
    #[arg(long, default_value_t = 3)]
    repeat_count: usize,
}

fn forward_with_delay(mut input: TcpStream, mut output: TcpStream, delay: Duration) {
    let (sender, receiver) = sync_channel::<(Instant, Vec<u8>)>(MAX_CHUNK_COUNT);
    thread::spawn(move || {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let Ok(length @ 1..) = input.read(&mut buffer)
            && sender.send((Instant::now() + delay, buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        _ = receiver.into_iter().try_for_each(|(due_time, chunk)| {
            thread::sleep(due_time.saturating_duration_since(Instant::now()));
            output.write_all(&chunk)
        });
        output.shutdown(Shutdown::Write)
    });
}

/// Returns the address of a relay to `destination`. It delays the TCP handshake too, but has no slow start and no loss.
fn start_relay(destination: SocketAddr, round_trip: Duration) -> Result<SocketAddr> {
    let listener = TcpListener::bind((destination.ip(), 0))?;
    let address = listener.local_addr()?;
    let relay_connection = move |client: TcpStream| {
        thread::sleep(round_trip);
        let server = TcpStream::connect(destination)?;
        [&client, &server].into_iter().try_for_each(|socket| socket.set_nodelay(true))?;
        forward_with_delay(client.try_clone()?, server.try_clone()?, round_trip / 2);
        forward_with_delay(server, client, round_trip / 2);
        std::io::Result::Ok(())
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|client| drop(thread::spawn(move || relay_connection(client))))
    });
    Ok(address)
}

fn write_distant_config(source: &LocalCluster, round_trip: Duration) -> Result<String> {
    let path = source.write_remote_config()?;
    let mut text = std::fs::read_to_string(&path)?;
    for node in source.list_nodes()?.iter().filter(|node| node.role != "server") {
        let destination = SocketAddr::from((node.ip, if node.role == "gateway" { 7103 } else { 7101 }));
        text = text.replace(&destination.to_string(), &start_relay(destination, round_trip)?.to_string());
    }
    std::fs::write(&path, text)?;
    Ok(path.display().to_string())
}

pub fn run_benchmark(arguments: &MirrorArguments) -> Result<()> {
    let source = LocalCluster::start(ClusterOptions::default())?;
    let standby = source.start_second_cluster()?;
    let api = standby.create_api_client()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let config = write_distant_config(&source, Duration::from_millis(arguments.round_trip_milliseconds))?;
    let interval = Duration::from_secs(arguments.interval_seconds);
    let create_volume = |index| source.create_volume(&format!("v{index}"), arguments.volume_mebibytes << 20);
    let volumes = (0..arguments.volume_count).map(create_volume).collect::<Result<Vec<_>>>()?;
    let mut names = Vec::new();
    for group in volumes.chunks(arguments.volumes_per_mirror) {
        let name = format!("m{}", names.len());
        let options = ["mirror", "add", &name, "--from", &config, "--interval", &format!("{}s", interval.as_secs())];
        standby
            .run_tervol(&Vec::from_iter(options.into_iter().chain(group.iter().map(|volume| volume.name.as_str()))))?;
        standby.run_tervol(&["mirror", "run", &name, "--once"])?;
        names.push(name);
    }

    let options = LoadOptions {
        requests_per_second: Some(arguments.requests_per_second),
        volume_skew: 0.8,
        block_skew: 0.6,
        ..LoadOptions::default()
    };
    let load = Load::start(&volumes, options)?;
    let start_time = Instant::now();
    let mut phases = Vec::new();
    for _ in 0..arguments.repeat_count {
        let usual_start = start_time.elapsed();
        thread::sleep(2 * interval);
        let usual_phase = usual_start..start_time.elapsed();
        let start_process = |name: &String| {
            ChildGuard::spawn(standby.create_tervol_command().args(["mirror", "run", name]).stdout(Stdio::null()))
        };
        let processes = names.iter().map(start_process).collect::<Result<Vec<_>>>()?;
        thread::sleep(interval);
        let (mirrored_start, mut max_lag_seconds, mut copied_bytes) = (start_time.elapsed(), 0.0_f64, 0);
        while start_time.elapsed() < mirrored_start + 2 * interval {
            let mirrors = runtime.block_on(api.list_mirrors())?.mirrors;
            max_lag_seconds = mirrors.iter().map(|mirror| mirror.lag_seconds).fold(max_lag_seconds, f64::max);
            let sizes = mirrors.iter().map(|mirror| mirror.round.as_ref().map(|round| round.copied_bytes));
            copied_bytes = sizes.sum::<Option<u64>>().context("a mirror has no round")?;
            thread::sleep(Duration::from_millis(200));
        }
        phases.push((usual_phase, mirrored_start..start_time.elapsed(), max_lag_seconds, copied_bytes));
        drop(processes);
    }
    let report = load.stop();
    report.check_no_errors()?;
    for (index, (usual_phase, mirrored_phase, max_lag_seconds, copied_bytes)) in phases.into_iter().enumerate() {
        for (label, phase) in [("usual", usual_phase), ("mirrored", mirrored_phase)] {
            let writes = report.iter_samples().filter(|sample| sample.request.operation == Operation::Write);
            let latencies = Latencies::from_iter(
                writes.filter(|sample| phase.contains(&sample.intended_time)).map(|sample| sample.get_latency()),
            );
            for (name, quantile) in [("p50", 0.5), ("p99", 0.99)] {
                println!("run_{index}_{label}_write_{name}_ms: {:.2}", latencies.get_quantile_ms(quantile));
            }
        }
        println!("run_{index}_max_lag_seconds: {max_lag_seconds:.1}");
        println!("run_{index}_mebibytes_per_interval: {}", copied_bytes >> 20);
    }
    standby.close();
    source.close();
    Ok(())
}
