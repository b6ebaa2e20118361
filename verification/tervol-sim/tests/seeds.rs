//! A fixed sample of random runs.

use rayon::prelude::*;
use tervol_sim::{SimulationConfig, Statistics, run_migrated_seed, run_seed};

fn run_successfully(seed: u64) -> Statistics {
    run_seed(SimulationConfig::generate(seed)).unwrap_or_else(|violation| panic!("seed={seed}: {violation}")).statistics
}

#[test]
fn sample_has_no_violation_and_reaches_every_rare_state() {
    let statistics =
        (0..500).into_par_iter().map(run_successfully).reduce(Statistics::default, Statistics::merge_counts);
    assert_eq!(statistics.list_unreached_states(), Vec::<&str>::new());
}

#[test]
fn convert_migrated_sample_without_violation() {
    let seed_count = std::env::var("TERVOL_SEED_COUNT").map_or(100, |count| count.parse().unwrap());
    let run_successfully = |seed: u64| {
        let report = run_migrated_seed(SimulationConfig::generate(seed));
        report.unwrap_or_else(|violation| panic!("seed={seed}: {violation}")).statistics
    };
    let statistics =
        (0..seed_count).into_par_iter().map(run_successfully).reduce(Statistics::default, Statistics::merge_counts);
    assert!(statistics.get_count("server.converted_bytes") > 0);
}

#[test]
fn seed_determines_every_event() {
    let run_seeds = || (0..40).map(|seed| run_seed(SimulationConfig::generate(seed)).unwrap()).collect::<Vec<_>>();
    // Another thread has other addresses and other hash map keys.
    let (reports, repeated_reports) = std::thread::scope(|scope| {
        let repetition = scope.spawn(run_seeds);
        (run_seeds(), repetition.join().unwrap())
    });
    assert_eq!(reports, repeated_reports);
    assert!(reports.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}
