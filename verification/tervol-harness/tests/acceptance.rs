//! The acceptance items at a small size. Each check fails on an I/O error, a wrong block or a differing replica.

use anyhow::Result;
use tervol_harness::Role;
use tervol_harness::acceptance::{FailoverOptions, check_failover, check_restart, check_tools};

const SIZE_BYTES: u64 = 64 << 20;

fn check_small_failover(fault_target: Role, spare_link_rate: Option<u64>) -> Result<()> {
    let options = FailoverOptions { size_bytes: SIZE_BYTES, writes_per_second: 500, spare_link_rate, fault_target };
    assert_eq!(check_failover(&options)?.get_figure("verified_blocks"), Some(16384.0));
    Ok(())
}

#[test]
fn rebuild_after_primary_kill_under_fio() -> Result<()> {
    check_small_failover(Role::Primary, None)
}

#[test]
fn rebuild_after_backup_kill_under_fio() -> Result<()> {
    check_small_failover(Role::Backup, None)
}

#[test]
fn rebuild_over_throttled_link_under_fio() -> Result<()> {
    check_small_failover(Role::Primary, Some(10_000_000))
}

#[test]
fn copy_images_with_nbd_tools_and_export_identical_replicas() -> Result<()> {
    check_tools(SIZE_BYTES).map(drop)
}

#[test]
fn keep_acknowledged_writes_after_killing_all_processes() -> Result<()> {
    assert!(check_restart(SIZE_BYTES, 500, 2)?.get_figure("acknowledged_writes") > Some(0.0));
    Ok(())
}
