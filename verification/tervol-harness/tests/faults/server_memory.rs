//! The memory of a server with several busy shards.

use anyhow::{Result, ensure};
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::size_limits::read_memory_mib;
use tervol_harness::{Load, LoadOptions};

use crate::scenario::*;

const MEMORY_LIMIT_MIB: f64 = 256.0;

#[test]
fn keep_four_busy_shards_within_the_minimum_memory_limit() -> Result<()> {
    let environment = vec![
        ("TERVOL_SERVER_MEMORY_LIMIT".into(), format!("{MEMORY_LIMIT_MIB}MiB")),
        ("TERVOL_SERVER_SHARD_COUNT".into(), "4".into()),
    ];
    let cluster = FaultCluster::start(&FaultOptions { server_count: 3, environment, ..FaultOptions::default() })?;
    let create_volume = |index| cluster.create_volume(&format!("busy-{index}"), 16 * MIB);
    let volumes = (0..16).map(create_volume).collect::<Result<Vec<_>>>()?;
    let options = LoadOptions {
        requests_per_second: None,
        max_in_flight: 16,
        read_fraction: 0.5,
        request_sizes: vec![(4 << 10, 4.0), (64 << 10, 2.0), (1 << 20, 3.0), (4 << 20, 1.0)],
        drain_timeout: TIMEOUT,
        ..LoadOptions::default()
    };
    let load = Load::start(&volumes, options)?;
    std::thread::sleep(std::time::Duration::from_secs(6));
    load.stop().check_no_errors()?;
    for server in cluster.list_node_names("server")? {
        let peak_mib = read_memory_mib(&cluster, &server, "VmHWM")?;
        println!("server={server} peak_mib={peak_mib:.0}");
        ensure!(peak_mib <= MEMORY_LIMIT_MIB, "peak_mib={peak_mib:.0} of server={server} exceeds memory_limit");
    }
    cluster.close()
}

#[test]
fn refuse_a_memory_limit_that_the_shards_with_replicas_exceed() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    for server in scenario.list_node_names("server")? {
        scenario.kill_node(&server)?;
        scenario.set_config_value(&server, "memory_limit", "320MiB")?;
        scenario.set_config_value(&server, "shard_count", 5)?;
        scenario.set_config_value(&server, "min_shard_replicas", 1)?;
        scenario.start_node(&server)?;
        scenario.wait_for_health()?;
    }
    (0..10).try_for_each(|index| scenario.create_volume(&format!("idle-{index}"), MIB).map(drop))?;
    scenario.kill_node("server-1")?;
    scenario.set_config_value("server-1", "memory_limit", "256MiB")?;
    scenario.set_config_value("server-1", "shard_count", 1)?;
    // The start command may return before the server exits.
    let _ = scenario.start_node("server-1");
    scenario.wait_for_log("server-1", "active_shard_count=5 needs a memory_limit of at least 320 MiB")?;
    scenario.set_config_value("server-1", "memory_limit", "320MiB")?;
    scenario.start_node("server-1")?;
    scenario.wait_for_health()?;
    scenario.finish()
}

#[test]
fn refuse_a_shard_count_that_exceeds_the_memory_limit() -> Result<()> {
    let scenario = Scenario::start(FaultOptions { server_count: 3, ..FaultOptions::default() })?;
    scenario.kill_node("server-1")?;
    scenario.set_config_value("server-1", "memory_limit", "256MiB")?;
    scenario.set_config_value("server-1", "shard_count", 5)?;
    // The start command may return before the server exits.
    let _ = scenario.start_node("server-1");
    scenario.wait_for_log("server-1", "shard_count=5 needs a memory_limit of at least 320")?;
    assert!(scenario.list_files("server-1", "shard-2.")?.is_empty());
    scenario.set_config_value("server-1", "shard_count", 4)?;
    scenario.start_node("server-1")?;
    scenario.wait_for_health()?;
    scenario.finish()
}
