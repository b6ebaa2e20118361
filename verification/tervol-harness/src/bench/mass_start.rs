//! Clones one image many times and boots all clones at once, beside a volume that only writes.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_api::EventQuery;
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
    /// Create the clones through the HTTP API, not with one command each
    #[arg(long)]
    api: bool,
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
    let MassStartArguments { clones, servers, image_mib, written_mib, api } = *arguments;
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

    let api_client = cluster.create_api_client()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let start_time = Instant::now();
    let print_elapsed = |phase: &str| println!("{phase}_seconds: {:.2}", start_time.elapsed().as_secs_f64());
    let names = map_in_parallel(clones, 32, |index| {
        let name = format!("clone-{index}");
        match api {
            true => drop(runtime.block_on(api_client.clone_volume("image", "base", &name))?),
            false => drop(cluster.run_tervol(&["volume", "clone", "image@base", &name])?),
        }
        Ok(name)
    })?;
    print_elapsed("created");
    let image_uri = cluster.run_tervol(&["volume", "uri", "image"])?;
    let (_, uri_query) = image_uri.trim().split_once('?').context("the URI names no socket")?;
    let connect_client = |index: usize| NbdClient::connect(&format!("nbd+unix:///{}?{uri_query}", names[index]));
    let clients = map_in_parallel(clones, clones, |index| Ok(Mutex::new(connect_client(index)?)))?;
    print_elapsed("attached");
    let iter_writes = |index: usize| {
        let offsets = (0..written_mib << 20).step_by(REQUEST_BYTES);
        offsets.map(move |offset| (offset, generate_data(&format!("{index} {offset}"), REQUEST_BYTES)))
    };
    map_in_parallel(clones, clones, |index| {
        let mut client = clients[index].lock().expect("each client has one thread");
        for offset in (0..image.len()).step_by(READ_STRIDE) {
            check_read(&mut client, offset, &image[offset..offset + REQUEST_BYTES])?;
        }
        Ok(iter_writes(index).try_for_each(|(offset, data)| client.write_at(offset as u64, &data))?)
    })?;
    print_elapsed("booted");
    print_bystander_latency("start")?;
    let server_names = cluster.list_node_names("server")?;
    for counter in ["guest_reads", "cloned_replicas"] {
        let counts = server_names.iter().map(|name| cluster.get_counter(name, counter)).collect::<Result<Vec<_>>>()?;
        let mean_count = counts.iter().sum::<u64>() as f64 / servers as f64;
        println!("max_share_of_{counter}: {:.2}", counts.into_iter().fold(0, u64::max) as f64 / mean_count);
    }
    for kind in ["election_started", "eviction", "promotion"] {
        let query = EventQuery { kind: Some(kind.into()), limit: usize::MAX, ..EventQuery::default() };
        let events = runtime.block_on(api_client.list_events(&query))?;
        println!("{kind}_count: {}", events.len());
        let mut cause_counts = BTreeMap::<String, usize>::new();
        for event in events.iter().filter(|_| kind != "promotion") {
            *cause_counts.entry(event.detail.replace(char::is_numeric, "")).or_default() += 1;
        }
        cause_counts.iter().for_each(|(cause, count)| println!("  {count}: {cause}"));
    }
    map_in_parallel(clones, 16, |index| {
        let mut client = clients[index].lock().expect("each client has one thread");
        iter_writes(index).try_for_each(|(offset, data)| check_read(&mut client, offset, &data))
    })?;
    bystander.stop().check_no_errors()?;
    cluster.close();
    Ok(())
}
