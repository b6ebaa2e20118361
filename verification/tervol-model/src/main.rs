//! Runs model configurations and prints their state counts.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use clap::builder::PossibleValuesParser;
use tervol_model::{CONFIGURATIONS, check_promises};

/// Checks P1 to P4 in every reachable state of the replication protocol.
#[derive(Parser)]
struct Arguments {
    /// Configurations to check [default: those of the test suite]
    #[arg(value_parser = PossibleValuesParser::new(CONFIGURATIONS.iter().map(|configuration| configuration.name)))]
    names: Vec<String>,
    /// Check the configurations that are too large for the test suite
    #[arg(long, conflicts_with = "names")]
    extended: bool,
    /// Number of checker threads
    #[arg(long, default_value = "2")]
    threads: NonZeroUsize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let selected_configurations = CONFIGURATIONS.iter().filter(|configuration| {
        if arguments.names.is_empty() {
            configuration.is_extended == arguments.extended
        } else {
            arguments.names.iter().any(|name| name == configuration.name)
        }
    });
    println!("{:<28} {:>12} {:>14} {:>8}", "configuration", "states", "transitions", "seconds");
    for configuration in selected_configurations {
        let start_time = Instant::now();
        let report = check_promises(configuration, arguments.threads.get());
        let name = configuration.name;
        let elapsed_seconds = start_time.elapsed().as_secs_f64();
        println!("{name:<28} {:>12} {:>14} {elapsed_seconds:>8.1}", report.state_count, report.transition_count);
        if let Some(counterexample) = report.counterexample {
            eprint!("configuration={name}: {counterexample}");
            return ExitCode::FAILURE;
        }
        if !report.unreached_events.is_empty() {
            eprintln!("configuration={name} does not reach expected_events={:?}", report.unreached_events);
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
