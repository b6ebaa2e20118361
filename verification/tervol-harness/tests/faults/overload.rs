//! Load that saturates links or disks only delays the volumes that cause it.

use std::time::Duration;

use anyhow::Result;
use tervol_harness::bench::overload::{Bottleneck, OverloadCase};

use crate::scenario::*;

fn check_overload(bottleneck: Bottleneck, has_kill: bool) -> Result<()> {
    let _permit = ClusterPermit::acquire();
    let case = OverloadCase {
        bottleneck,
        bytes_per_second: 12_500_000,
        request_bytes: MIB as u32,
        is_reading: false,
        factor: 10.0,
        volume_count: 6,
        volume_bytes: 12 * MIB,
        memory_bytes: 256 * MIB,
        wal_bytes: 16 * MIB,
        duration: Duration::from_secs(4),
        mtu: 65536,
        has_kill,
    };
    let result = case.run_case()?;
    eprintln!("{result}");
    assert_eq!(result.false_failures, []);
    assert!(!result.throttle_causes.is_empty(), "no status names what throttles its volume");
    Ok(())
}

#[test]
fn rebuild_a_killed_server_on_overloaded_links() -> Result<()> {
    check_overload(Bottleneck::ServerLinks, true)
}

#[test]
fn keep_primaries_behind_an_overloaded_gateway_link() -> Result<()> {
    check_overload(Bottleneck::GatewayLink, false)
}

#[test]
fn count_no_overloaded_disk_as_failed() -> Result<()> {
    check_overload(Bottleneck::Disks, false)
}
