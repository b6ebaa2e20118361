//! Seeds that show open bugs.

use anyhow::{Result, anyhow};
use tervol_harness::known_issue::expect_known_failure;
use tervol_sim::{SimulationConfig, run_seed};

#[test]
fn promote_no_replica_with_unreadable_blocks() -> Result<()> {
    let cases = [(16008545, 7, 33..35), (16018752, 78, 1539..1792), (16042064, 38, 10496..10752)];
    cases.into_iter().try_for_each(|(seed, replica_id, blocks)| {
        let symptom = format!("at its promotion: replica_id={replica_id}: blocks={blocks:?} are unreadable");
        let config = SimulationConfig::generate(seed);
        expect_known_failure(&symptom, || run_seed(config).map(drop).map_err(|violation| anyhow!("{violation}")))
    })
}
