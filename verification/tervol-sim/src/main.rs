//! Runs a range of seeds in parallel, replays one with a trace, or runs the flow-control matrix.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, Subcommand};
use indicatif::{ParallelProgressIterator, ProgressBar};
use rayon::prelude::*;
use tervol_allocator::{CachingAllocator, enable_thread_cache};
use tervol_matrix::{Case, CaseSelection, RunResult};
use tervol_sim::matrix::environment::{Environment, EnvironmentResult};
use tervol_sim::matrix::{self, MatrixOptions, is_simulated};
use tervol_sim::{RARE_STATES, SimulationConfig, Statistics, run_seed};

#[global_allocator]
// SAFETY: it is the global allocator.
static ALLOCATOR: CachingAllocator<mimalloc::MiMalloc> = unsafe { CachingAllocator::new(mimalloc::MiMalloc) };

/// Deterministic simulation of a Tervol cluster under faults.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs consecutive seeds. Fails if one violates a check, or if they miss a rare state.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// [default: one per core]
        #[arg(long)]
        threads: Option<usize>,
    },
    /// Runs one seed and prints every fault, message, disk request and guest operation.
    Replay {
        seed: u64,
        /// Start the faults after a migration, as the test of migrated seeds does.
        #[arg(long)]
        migrated: bool,
    },
    /// Measures guests' latency and the rebuild time after a server fails, on simulated queues.
    Matrix(MatrixArguments),
    /// Measures the same without any setting, on hardware that each seed draws. Fails if a rebuild or its copy takes three times its limit.
    Environments {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 100)]
        seed_count: u64,
        /// Each thread needs about 20 times as much memory
        #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(4..))]
        max_volume_mib: u16,
        #[arg(long, default_value = "4")]
        threads: NonZeroUsize,
    },
}

#[derive(clap::Args)]
struct MatrixArguments {
    #[command(flatten)]
    selection: CaseSelection,
    #[command(flatten)]
    options: MatrixOptions,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Cases that run at once. Each needs about 7 GB of memory
    #[arg(long, default_value = "2")]
    threads: NonZeroUsize,
    /// Print one line of JSON per case, with every volume, resource and estimate
    #[arg(long)]
    json: bool,
}

fn run_matrix(arguments: &MatrixArguments) -> bool {
    let cases = arguments
        .selection
        .list_cases()
        .unwrap_or_else(|error| Arguments::command().error(ErrorKind::InvalidValue, error).exit());
    let run_case =
        |case: &Case| is_simulated(*case).then(|| matrix::run_case(*case, arguments.options, arguments.seed));
    let results: Vec<_> = cases.par_iter().with_max_len(1).map(run_case).collect();
    if !arguments.json {
        println!("{}", RunResult::TABLE_HEADER);
    }
    for (case, result) in cases.iter().zip(&results) {
        match result {
            Some(Ok(result)) if arguments.json => {
                println!("{}", serde_json::to_string(result).expect("results are serializable"))
            }
            Some(Ok(result)) => println!("{}", result.format_row()),
            Some(Err(violation)) => eprintln!("{case:35}| INVALID: {violation}"),
            None => eprintln!("{case:35}| skipped: the simulator has no processor time"),
        }
    }
    results.iter().flatten().all(Result::is_ok)
}

fn run_environments(seeds: Range<u64>, max_volume_bytes: u64) -> bool {
    let measure_rebuild = |seed| (seed, Environment::generate(seed, max_volume_bytes).measure_rebuild());
    let results: Vec<_> = Vec::from_iter(seeds).into_par_iter().with_max_len(1).map(measure_rebuild).collect();
    println!("{}", EnvironmentResult::TABLE_HEADER);
    for (seed, result) in &results {
        match result {
            Ok(result) => println!("{result}"),
            Err(violation) => eprintln!("seed={seed}: {violation}"),
        }
    }
    results.iter().all(|(_, result)| result.as_ref().is_ok_and(|result| !result.is_too_slow()))
}

/// A `thread_count` of zero starts one thread per core.
fn create_pool(thread_count: usize) -> rayon::ThreadPool {
    rayon::ThreadPoolBuilder::new()
        .num_threads(thread_count)
        .start_handler(|_| enable_thread_cache())
        .build()
        .expect("threads can be started")
}

fn run_seeds(first_seed: u64, seed_count: u64) -> bool {
    let start_time = Instant::now();
    let violation_count = AtomicU64::new(0);
    let progress = ProgressBar::new(seed_count);
    let run = |seed| match run_seed(SimulationConfig::generate(seed)) {
        Ok(report) => report.statistics,
        Err(violation) => {
            violation_count.fetch_add(1, Ordering::Relaxed);
            progress.suspend(|| println!("seed={seed}: {}", violation.to_string().lines().next().unwrap_or_default()));
            Statistics::default()
        }
    };
    let seeds = (first_seed..first_seed.saturating_add(seed_count)).into_par_iter().progress_with(progress.clone());
    let statistics = seeds.map(run).reduce(Statistics::default, Statistics::merge_counts);
    progress.finish_and_clear();

    println!("counts:");
    for (name, count) in statistics.0.iter().filter(|(name, _)| !RARE_STATES.contains(&name.as_str())) {
        println!("{count:>14}  {name}");
    }
    println!("rare states:");
    RARE_STATES.iter().for_each(|name| println!("{:>14}  {name}", statistics.get_count(name)));
    let violation_count = violation_count.into_inner();
    let unreached_states = statistics.list_unreached_states();
    let elapsed = start_time.elapsed();
    println!(
        "seed_count={seed_count} violation_count={violation_count} unreached_states={unreached_states:?} elapsed={elapsed:.1?}"
    );
    violation_count == 0 && unreached_states.is_empty()
}

fn replay_seed(seed: u64, is_migrated: bool) -> bool {
    let config = SimulationConfig { is_traced: true, ..SimulationConfig::generate(seed) };
    println!("{config:?}");
    let result = if is_migrated { tervol_sim::run_migrated_seed(config) } else { run_seed(config) };
    match &result {
        Ok(report) => println!("seed={seed}: no violation; fingerprint={:016x}", report.fingerprint),
        Err(violation) => println!("seed={seed}: {violation}"),
    }
    result.is_ok()
}

fn main() -> ExitCode {
    let is_success = match Arguments::parse().command {
        Command::Run { first_seed, seed_count, threads } => {
            create_pool(threads.unwrap_or(0)).install(|| run_seeds(first_seed, seed_count))
        }
        Command::Matrix(arguments) => create_pool(arguments.threads.get()).install(|| run_matrix(&arguments)),
        Command::Environments { first_seed, seed_count, max_volume_mib, threads } => {
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            create_pool(threads.get()).install(|| run_environments(seeds, u64::from(max_volume_mib) << 20))
        }
        Command::Replay { seed, migrated } => replay_seed(seed, migrated),
    };
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
