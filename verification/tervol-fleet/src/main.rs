//! The control plane at fleet size, against simulated servers.

mod benchmark;
mod processes;
mod server;
mod worker;
mod year;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Results are printed as `name: number` lines.
#[derive(Parser)]
enum Arguments {
    /// Run three real controllers against simulated servers over TLS, and inject failures
    ControlPlane(benchmark::BenchmarkArguments),
    /// Model a year of failures with the controller's logic, in simulated time
    Year(year::YearArguments),
    #[command(hide = true)]
    Worker(worker::WorkerArguments),
}

#[derive(Clone, Copy, clap::Args)]
struct FleetSize {
    /// In racks of 40, with 8 servers per host
    #[arg(long, default_value_t = 2400, value_parser = clap::value_parser!(u32).range(200..))]
    servers: u32,
    #[arg(long, default_value_t = 40_000)]
    volumes: u32,
}

fn main() -> Result<()> {
    let runtime = tokio::runtime::LocalRuntime::new()?;
    match Arguments::parse() {
        Arguments::ControlPlane(arguments) => runtime.block_on(benchmark::run_benchmark(arguments)),
        Arguments::Year(arguments) => year::run_model(&arguments),
        Arguments::Worker(arguments) => runtime.block_on(worker::run_worker(arguments)),
    }
}
