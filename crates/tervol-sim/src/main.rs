//! Runs a range of seeds in parallel, or replays one with a trace.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::{Parser, Subcommand};
use indicatif::{ParallelProgressIterator, ProgressBar};
use rayon::prelude::*;
use tervol_sim::{RARE_STATES, SimulationConfig, Statistics, run_seed};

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
    Replay { seed: u64 },
}

fn run_seeds(first_seed: u64, seed_count: u64) -> bool {
    let (start_time, violation_count) = (Instant::now(), AtomicU64::new(0));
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
    let (violation_count, unreached_states) = (violation_count.into_inner(), statistics.list_unreached_states());
    let elapsed = start_time.elapsed();
    println!(
        "seed_count={seed_count} violation_count={violation_count} unreached_states={unreached_states:?} elapsed={elapsed:.1?}"
    );
    violation_count == 0 && unreached_states.is_empty()
}

fn replay_seed(seed: u64) -> bool {
    let config = SimulationConfig { is_traced: true, ..SimulationConfig::generate(seed) };
    println!("{config:?}");
    let result = run_seed(config);
    match &result {
        Ok(report) => println!("seed={seed}: no violation; fingerprint={:016x}", report.fingerprint),
        Err(violation) => println!("seed={seed}: {violation}"),
    }
    result.is_ok()
}

fn main() -> ExitCode {
    let is_success = match Arguments::parse().command {
        Command::Run { first_seed, seed_count, threads } => {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.unwrap_or(0)).build();
            pool.expect("threads can be started").install(|| run_seeds(first_seed, seed_count))
        }
        Command::Replay { seed } => replay_seed(seed),
    };
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
