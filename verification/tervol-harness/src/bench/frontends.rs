//! vhost-user-blk against NBD: the same checked 4 KiB requests to one volume, through each in turn.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use tervol_nbd::client::{Command, NbdClient};

use crate::blkio_client::BlkioClient;
use crate::compare::usage::read_cpu_time;
use crate::figures::Figures;
use crate::report::Latencies;
use crate::{ClusterOptions, LocalCluster};

const VOLUME: &str = "db";
const BLOCK_SIZE: usize = 4096;
const BLOCK_COUNT: usize = 1 << 15;
/// Short turns expose both clients to the same noise and checkpoints.
const TURN_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct FrontendArguments {
    /// The numbers of requests that are submitted together and then awaited, one measurement each
    #[arg(long, value_delimiter = ',', default_value = "1,32", value_parser = clap::value_parser!(u16).range(1..=64))]
    depths: Vec<u16>,
    /// Turns of one second, per client and measurement
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    turns: u32,
}

enum Client {
    Nbd(NbdClient),
    VhostUser(BlkioClient),
}

struct Workload {
    random: SmallRng,
    expected_blocks: Vec<[u8; BLOCK_SIZE]>,
    /// Of the gateway and of this process.
    pids: [i32; 2],
}

#[derive(Default)]
struct Measurement {
    batch_latencies: Vec<Duration>,
    cpu_times: [Duration; 2],
}

impl Workload {
    /// Returns the time until all requests have completed.
    fn run_batch(&mut self, client: &mut Client, block_indexes: &[usize], is_write: bool) -> Result<Duration> {
        if is_write {
            block_indexes.iter().for_each(|index| self.random.fill_bytes(&mut self.expected_blocks[*index]));
        }
        let commands = block_indexes.iter().map(|&index| match is_write {
            true => Command::Write { offset: (index * BLOCK_SIZE) as u64, data: &self.expected_blocks[index] },
            false => Command::Read { offset: (index * BLOCK_SIZE) as u64, length: BLOCK_SIZE as u32 },
        });
        let start_time = Instant::now();
        let outputs = match client {
            Client::Nbd(client) => client.execute_commands(commands)?,
            Client::VhostUser(client) => client.execute_commands(commands)?,
        };
        let latency = start_time.elapsed();
        for (index, data) in block_indexes.iter().zip(outputs) {
            ensure!(is_write || data == self.expected_blocks[*index], "block_index={index} has wrong data");
        }
        Ok(latency)
    }

    fn run_turn(
        &mut self,
        client: &mut Client,
        depth: u16,
        is_write: bool,
        measurement: &mut Measurement,
    ) -> Result<()> {
        let initial_cpu_times = self.pids.map(|pid| read_cpu_time(&[pid]));
        let start_time = Instant::now();
        while start_time.elapsed() < TURN_DURATION {
            let block_indexes = rand::seq::index::sample(&mut self.random, BLOCK_COUNT, depth.into()).into_vec();
            measurement.batch_latencies.push(self.run_batch(client, &block_indexes, is_write)?);
        }
        for ((cpu_time, pid), initial) in measurement.cpu_times.iter_mut().zip(self.pids).zip(initial_cpu_times) {
            *cpu_time += read_cpu_time(&[pid])? - initial?;
        }
        Ok(())
    }
}

impl Measurement {
    fn compute_figures(self, depth: u16) -> Figures {
        let request_count = self.batch_latencies.len() as f64 * f64::from(depth);
        let latencies: Latencies = self.batch_latencies.into_iter().collect();
        let mut figures = Figures::default();
        figures.add_figure("p50_us", latencies.get_quantile_ms(0.5) * 1e3);
        figures.add_figure("p99_us", latencies.get_quantile_ms(0.99) * 1e3);
        for (name, cpu_time) in ["gateway_cpu_us", "client_cpu_us"].into_iter().zip(self.cpu_times) {
            figures.add_figure(name, cpu_time.as_secs_f64() * 1e6 / request_count);
        }
        figures
    }
}

pub fn run_benchmark(arguments: &FrontendArguments) -> Result<()> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, ..ClusterOptions::default() })?;
    let uri = cluster.create_volume(VOLUME, (BLOCK_COUNT * BLOCK_SIZE) as u64)?.uri;
    let socket_path = cluster.run_tervol(&["volume", "socket", VOLUME])?;
    let mut clients =
        [Client::Nbd(NbdClient::connect(&uri)?), Client::VhostUser(BlkioClient::connect(socket_path.trim(), false)?)];
    let mut workload = Workload {
        random: SmallRng::from_os_rng(),
        expected_blocks: vec![[0; BLOCK_SIZE]; BLOCK_COUNT],
        pids: [cluster.get_node("gateway-1")?.pid.context("gateway-1 is not running")?, std::process::id() as i32],
    };
    for block_indexes in Vec::from_iter(0..BLOCK_COUNT).chunks(64) {
        workload.run_batch(&mut clients[0], block_indexes, true)?;
    }
    let mut figures = Figures::default();
    for (kind, is_write) in [("write", true), ("read", false)] {
        for &depth in &arguments.depths {
            let mut measurements: [Measurement; 2] = Default::default();
            for index in (0..arguments.turns).flat_map(|_| 0..2) {
                workload.run_turn(&mut clients[index], depth, is_write, &mut measurements[index])?;
            }
            for (name, measurement) in ["nbd", "vhost"].into_iter().zip(measurements) {
                figures.append_figures(&format!("{kind}_depth_{depth}_{name}_"), measurement.compute_figures(depth));
            }
        }
    }
    cluster.close();
    print!("{figures}");
    Ok(())
}
