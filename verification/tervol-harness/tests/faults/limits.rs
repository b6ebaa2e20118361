//! Per-volume limits, and the accounting of used space.

use std::time::{Duration, Instant};

use anyhow::Result;
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_nbd::client::Command;

use crate::scenario::*;

#[test]
fn delay_requests_beyond_limits_until_they_are_lifted() -> Result<()> {
    let cluster = FaultCluster::start(&FaultOptions::default())?;
    let volume = cluster.create_volume(VOLUME, 8 * MIB)?;
    cluster.check_refusal(&["volume", "limits", VOLUME, "--max-iops", "0"], "max_iops=0")?;
    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-iops", "100"])?;
    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-rate", "4MiB"])?;
    let mut client = volume.connect()?;
    // Only lower bounds are asserted, which no slow machine can violate.
    let start_time = Instant::now();
    client.execute_commands((0..60).map(|index| Command::Read { offset: index * 512, length: 512 }))?;
    assert!(start_time.elapsed() >= Duration::from_millis(500));
    let start_time = Instant::now();
    volume.fill()?;
    assert!(start_time.elapsed() >= Duration::from_millis(1500));

    // At this limit, the reads would outlast the connection's timeout.
    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-rate", "1B"])?;
    let reader = std::thread::spawn(move || volume.read_back());
    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-rate", "unlimited"])?;
    reader.join().expect("the reader does not panic")?;
    assert_eq!(
        cluster.show_volume(VOLUME)?["limits"],
        serde_json::json!({"max_iops": 100, "max_bytes_per_second": null, "is_sharing_disabled": false})
    );
    cluster.close()
}

#[test]
fn report_used_space_after_writes_and_trims() -> Result<()> {
    let cluster = FaultCluster::start(&FaultOptions { wal_bytes: 8 * MIB, ..FaultOptions::default() })?;
    cluster.run_tervol(&["volume", "create", VOLUME, "--size", "1TiB"])?;
    let mut client = tervol_nbd::client::NbdClient::connect(cluster.run_tervol(&["volume", "uri", VOLUME])?.trim())?;
    let wait_for_usage = |expected: u64| {
        tervol_harness::wait_until(TIMEOUT, || {
            let used_bytes = cluster.show_volume(VOLUME)?["used_bytes"].as_u64();
            anyhow::ensure!(used_bytes == Some(expected), "used_bytes={used_bytes:?}, expected {expected}");
            Ok(())
        })
    };
    wait_for_usage(0)?;
    client.write_at(500 << 30, &generate_data(1, 24 * MIB))?;
    wait_for_usage(24 * MIB)?;
    client.execute_command(Command::Trim { offset: 500 << 30, length: 16 * MIB as u32 })?;
    wait_for_usage(8 * MIB)?;
    let row = cluster.run_tervol(&["volume", "list"])?;
    assert!(row.contains("1.0 TiB") && row.contains("8.0 MiB"), "{row}");
    cluster.close()
}
