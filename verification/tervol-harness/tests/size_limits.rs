//! The size experiments with little data. Each checks every block that it wrote.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use tervol_harness::size_limits::{catch_up, full_server, idle_replicas, rebuild_size, sparse_volume};

#[test]
fn rebuild_only_the_data_of_a_16_tib_volume() -> Result<()> {
    // The kill resets connections, so nothing waits for this timeout, and no stall of the machine reaches it.
    let failure_timeout = Duration::from_secs(10).into();
    let arguments =
        sparse_volume::Arguments { volume_size: ByteSize::tib(16), data_size: ByteSize::mib(8), failure_timeout };
    let figures = sparse_volume::measure_operations(&arguments)?;
    assert!(figures.get_figure("received_mib").is_some_and(|mib| (8.0..10.0).contains(&mib)), "{figures}");
    assert!(figures.get_figure("trimmed_received_mib").is_some_and(|mib| mib < 1.0), "{figures}");
    Ok(())
}

#[test]
fn restart_server_with_many_large_replicas() -> Result<()> {
    let (volume_size, stride, wal_size) = (ByteSize::gib(200), ByteSize::gib(2), ByteSize::mib(8));
    let figures = full_server::measure_server(&full_server::Arguments {
        replicas: 20,
        volume_size,
        stride,
        wal_size,
        memory_limit: ByteSize::gib(1),
        idle_duration: Duration::ZERO,
    })?;
    assert!(figures.get_figure("peak_mib").is_some_and(|mib| mib < 1024.0), "{figures}");
    Ok(())
}

#[test]
fn keep_idle_replicas_in_sync() -> Result<()> {
    let arguments =
        idle_replicas::Arguments { replicas: 12, peers: 4, attached: true, duration: Duration::from_secs(1) };
    assert_eq!(idle_replicas::measure_idle_cost(&arguments)?.get_figure("peers"), Some(4.0));
    Ok(())
}

#[test]
fn rebuild_full_volume() -> Result<()> {
    let figures = rebuild_size::measure_rebuild(&rebuild_size::Arguments { volume_size: ByteSize::mib(32) })?;
    assert!(figures.get_figure("target_peak_mib").is_some_and(|mib| mib < 1024.0), "{figures}");
    Ok(())
}

#[test]
fn catch_up_without_reading_the_stored_data() -> Result<()> {
    let figures = catch_up::measure_catch_ups(&catch_up::Arguments {
        layout: catch_up::Layout::Clones,
        stored_sizes: vec![ByteSize::mib(64)],
        volume_count: 1,
        missed_size: ByteSize::mib(2),
        spread: false,
        idle_duration: Duration::ZERO,
        absence_duration: Duration::ZERO,
        wal_size: ByteSize::mib(8),
        skips_old_blocks: true,
    })?;
    let [read_mib, limit_mib] =
        ["read_mib", "read_limit_mib"].map(|name| figures.get_figure(&format!("stored_64_mib_{name}")));
    assert!(read_mib.is_some() && read_mib <= limit_mib, "{figures}");
    Ok(())
}
