//! Clones one image many times and boots all clones at once, beside a volume that only writes.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tervol_nbd::client::NbdClient;

use super::restart::map_in_parallel;
use crate::volume::Operation;
use crate::{ClusterOptions, Load, LoadOptions, LocalCluster};

const REQUEST_BYTES: usize = 64 << 10;
/// A boot reads 5% of the image.
const READ_STRIDE: usize = 20 * REQUEST_BYTES;

#[derive(clap::Args)]
pub struct MassStartArguments {
    #[arg(long, default_value_t = 1000)]
    clones: usize,
    #[arg(long, default_value_t = 12)]
    servers: usize,
    #[arg(long, default_value_t = 512)]
    image_mib: usize,
    /// Per clone
    #[arg(long, default_value_t = 5)]
    written_mib: usize,
}

fn generate_data(seed: &str, byte_count: usize) -> Vec<u8> {
    let mut data = vec![0; byte_count];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut data);
    data
}

fn check_read(client: &mut NbdClient, offset: usize, expected: &[u8]) -> Result<()> {
    ensure!(client.read_at(offset as u64, expected.len() as u32)? == expected, "offset={offset} has wrong data");
    Ok(())
}

pub fn run_benchmark(arguments: &MassStartArguments) -> Result<()> {
    let MassStartArguments { clones, servers, image_mib, written_mib } = *arguments;
    ensure!(clones > 0 && written_mib <= image_mib, "expected clones > 0 and written_mib <= image_mib");
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: servers,
        replacement_delay: Duration::from_secs(300),
        ..ClusterOptions::default()
    })?;
    let image = generate_data("image", image_mib << 20);
    let mut client = cluster.create_volume("image", image.len() as u64)?.connect()?;
    image.chunks(1 << 20).zip(0..).try_for_each(|(chunk, index)| client.write_at(index << 20, chunk))?;
    cluster.run_tervol(&["snapshot", "create", "image", "base"])?;
    let options = LoadOptions { requests_per_second: Some(200.0), read_fraction: 0.0, ..LoadOptions::default() };
    let bystander = Load::start(&[cluster.create_volume("bystander", 4 << 20)?], options)?;
    let print_bystander_latency = |phase: &str| {
        let report = bystander.take_report();
        let latencies = report.volumes[0].collect_latencies(Operation::Write, &(Duration::ZERO..Duration::MAX));
        println!("bystander_{phase}_p99_ms: {:.2}", latencies.get_quantile_ms(0.99));
        report.check_no_errors()
    };
    std::thread::sleep(Duration::from_secs(3));
    print_bystander_latency("usual")?;

    let start_time = Instant::now();
    let uris = map_in_parallel(clones, 32, |index| {
        cluster.run_tervol(&["volume", "clone", "image@base", &format!("clone-{index}")])?;
        cluster.run_tervol(&["volume", "uri", &format!("clone-{index}")])
    })?;
    println!("clone_seconds: {:.2}", start_time.elapsed().as_secs_f64());
    let iter_writes = |index: usize| {
        let offsets = (0..written_mib << 20).step_by(REQUEST_BYTES);
        offsets.map(move |offset| (offset, generate_data(&format!("{index} {offset}"), REQUEST_BYTES)))
    };
    map_in_parallel(clones, clones, |index| {
        let mut client = NbdClient::connect(uris[index].trim())?;
        for offset in (0..image.len()).step_by(READ_STRIDE) {
            check_read(&mut client, offset, &image[offset..offset + REQUEST_BYTES])?;
        }
        Ok(iter_writes(index).try_for_each(|(offset, data)| client.write_at(offset as u64, &data))?)
    })?;
    println!("total_seconds: {:.2}", start_time.elapsed().as_secs_f64());
    print_bystander_latency("start")?;
    let names = cluster.list_node_names("server")?;
    let read_counts = names.iter().map(|name| cluster.get_counter(name, "guest_reads")).collect::<Result<Vec<_>>>()?;
    let mean_count = read_counts.iter().sum::<u64>() as f64 / servers as f64;
    println!("busiest_read_share: {:.2}", read_counts.into_iter().fold(0, u64::max) as f64 / mean_count);
    let status: serde_json::Value =
        serde_json::from_slice(&cluster.create_tervol_command().args(["status", "--json"]).output()?.stdout)?;
    for kind in ["election_started", "eviction", "promotion"] {
        println!("{kind}_count: {}", status["event_counts"][kind].as_u64().unwrap_or(0));
    }
    map_in_parallel(clones, 16, |index| {
        let mut client = NbdClient::connect(uris[index].trim())?;
        iter_writes(index).try_for_each(|(offset, data)| check_read(&mut client, offset, &data))
    })?;
    bystander.stop().check_no_errors()?;
    cluster.close();
    Ok(())
}
