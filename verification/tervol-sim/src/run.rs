//! One complete run, and the counts of the states that runs reach.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::random_faults::FaultInjector;
use crate::{Simulation, SimulationConfig, Statistics, Violation};

#[derive(Debug, PartialEq, Eq)]
pub struct RunReport {
    pub statistics: Statistics,
    /// Equal for two runs only if they had the same events at the same times.
    pub fingerprint: u64,
}

/// Runs a random workload under the random faults of `config.seed`, then ends the faults and runs the final checks.
pub fn run_seed(config: SimulationConfig) -> Result<RunReport, Violation> {
    run_with_faults(config, None)
}

/// Like [`run_seed`], but the faults start after a migration, and meet the conversion of its checksums.
pub fn run_migrated_seed(mut config: SimulationConfig) -> Result<RunReport, Violation> {
    config.scrub.conversion_bytes_per_second = 0;
    let bytes_per_second = 32 << (10 + config.seed % 4);
    run_with_faults(config, Some(bytes_per_second))
}

fn run_with_faults(config: SimulationConfig, conversion_bytes_per_second: Option<u64>) -> Result<RunReport, Violation> {
    let run = || {
        let mut simulation = Simulation::start(config)?;
        conversion_bytes_per_second.map(|rate| simulation.migrate_cluster(rate)).transpose()?;
        simulation.start_workload();
        let outcome = FaultInjector::new(&mut simulation).run();
        let statistics = match outcome.and_then(|()| simulation.finish()) {
            // Only an operator can end a divergence, so the run ends with it. No guest may have read the wrong block until then.
            Err(violation) if simulation.is_crc_collision(&violation) => {
                simulation.clear_violation();
                simulation.check_history()?;
                let mut statistics = simulation.collect_statistics();
                statistics.add_count("runs_ended_by_crc_collision", 1);
                statistics
            }
            outcome => outcome?,
        };
        Ok(RunReport { statistics, fingerprint: simulation.get_fingerprint() })
    };
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(Violation::Panic { message: message.unwrap_or("unknown").to_owned() })
    })
}
