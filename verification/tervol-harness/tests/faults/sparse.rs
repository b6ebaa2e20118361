//! The cost of a rebuild follows the data, not the size of the volume.

use anyhow::Result;
use tervol_harness::volume::{Operation, split_range};

use crate::scenario::*;

/// At this rate, copying the size of either volume below would exceed `TIMEOUT`.
const REBUILD_BYTES_PER_SECOND: u64 = 2 * MIB;
const LOADED_BYTES: u64 = 4 * MIB;

fn check_rebuild_cost(scenario: Scenario, data_bytes: u64) -> Result<()> {
    let learner = scenario.start_rebuild(REBUILD_BYTES_PER_SECOND)?;
    scenario.wait_for_replacement(&scenario.backups[1])?;
    let received_bytes = scenario.get_counter(&learner, "base_lane_bytes_received")?;
    let disk_bytes = scenario.count_disk_bytes(&learner, "replica.")?;
    eprintln!("data_bytes={data_bytes} received_bytes={received_bytes} disk_bytes={disk_bytes}");
    assert!(received_bytes <= data_bytes * 5 / 4 && disk_bytes <= data_bytes * 3 / 2);
    scenario.set_primary(&learner)?;
    scenario.finish()
}

#[test]
fn rebuild_sparse_volume_of_16_tib() -> Result<()> {
    const EXTENT_BYTES: u64 = 64 << 10;
    const EXTENT_COUNT: u64 = 64;
    // An exported image must fit the file size limit of ext4.
    let size_bytes = (16 << 40) - MIB;
    let setup = Setup { checked_bytes: LOADED_BYTES, extra_bytes: size_bytes - LOADED_BYTES, ..Setup::default() };
    let mut scenario = Scenario::start(setup)?;
    for index in 1..=EXTENT_COUNT {
        let offset = size_bytes / EXTENT_COUNT * index - EXTENT_BYTES;
        scenario.write_extent(offset, generate_data(index, EXTENT_BYTES))?;
        scenario.expect_extent(offset - 4096, vec![0; 4096]);
    }
    check_rebuild_cost(scenario, LOADED_BYTES + EXTENT_COUNT * EXTENT_BYTES)
}

#[test]
fn rebuild_mostly_trimmed_volume() -> Result<()> {
    const KEPT_BYTES: u64 = 16 << 10;
    let size_bytes = 256 * MIB;
    let scenario =
        Scenario::start(Setup { checked_bytes: size_bytes, loaded_bytes: Some(LOADED_BYTES), ..Setup::default() })?;
    // Every region keeps a little data.
    let trim_region = |offset| split_range(Operation::Trim, offset + KEPT_BYTES..offset + MIB);
    scenario.volume.execute_requests((LOADED_BYTES..size_bytes).step_by(MIB as usize).flat_map(trim_region))?;
    check_rebuild_cost(scenario, LOADED_BYTES + (size_bytes - LOADED_BYTES) / MIB * KEPT_BYTES)
}
