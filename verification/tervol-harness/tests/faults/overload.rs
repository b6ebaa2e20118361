//! Load that saturates links or disks only delays the volumes that cause it.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use tervol_harness::bench::overload::{Bottleneck, OverloadCase};
use tervol_harness::faults::Event;
use tervol_harness::known_issue::expect_intermittent_failure;

use crate::scenario::*;

const INITIAL_ELECTION_SYMPTOM: &str = "a primary missed its pings in the first second of the overload";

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
    assert!(!result.throttle_causes.is_empty(), "no status names what throttles its volume");
    let is_initial_election = |event: &Event| {
        let time = UNIX_EPOCH + Duration::from_millis(event.unix_milliseconds);
        time < result.overload_start_time + Duration::from_secs(1)
            && event.detail.contains("does not answer the controller's pings")
    };
    let (initial_elections, other_failures): (Vec<_>, Vec<_>) =
        result.false_failures.iter().cloned().partition(is_initial_election);
    assert_eq!(other_failures, []);
    assert!(initial_elections.iter().all(|event| event.server == initial_elections[0].server), "{initial_elections:?}");
    ensure!(initial_elections.is_empty(), "{INITIAL_ELECTION_SYMPTOM}: {initial_elections:?}");
    Ok(())
}

#[test]
fn rebuild_a_killed_server_on_overloaded_links() -> Result<()> {
    expect_intermittent_failure(INITIAL_ELECTION_SYMPTOM, || check_overload(Bottleneck::ServerLinks, true))
}

#[test]
fn keep_primaries_behind_an_overloaded_gateway_link() -> Result<()> {
    check_overload(Bottleneck::GatewayLink, false)
}

#[test]
fn count_no_overloaded_disk_as_failed() -> Result<()> {
    check_overload(Bottleneck::Disks, false)
}
