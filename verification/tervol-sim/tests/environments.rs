//! Without any setting, no rebuild falls below a third of its limit, whatever the network, the disk and the scheduler do.

use rayon::prelude::*;
use tervol_sim::matrix::environment::{Environment, EnvironmentResult};

const SEED_COUNT: u64 = 48;
const MAX_VOLUME_BYTES: u64 = 32 << 20;
/// Bounds the memory.
const THREAD_COUNT: usize = 4;

#[test]
fn rebuild_at_a_third_of_the_limit_in_any_environment() {
    let measure_rebuild = |seed| Environment::generate(seed, MAX_VOLUME_BYTES).measure_rebuild().unwrap();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build().unwrap();
    let results: Vec<_> = pool.install(|| (0..SEED_COUNT).into_par_iter().map(measure_rebuild).collect());
    let slow_results = results.iter().filter(|result| result.is_too_slow());
    let rows: Vec<_> = slow_results.map(ToString::to_string).collect();
    assert!(rows.is_empty(), "MAX_TIME_RATIO is exceeded:\n{}\n{}", EnvironmentResult::TABLE_HEADER, rows.join("\n"));
}
