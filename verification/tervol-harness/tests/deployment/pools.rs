//! Pools and zones, on the command line.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::upgrade::VersionOverride;
use tervol_harness::{CheckedVolume, ClusterOptions, Load, LoadOptions, LocalCluster, wait_until};
use tervol_transport::Role;

use crate::support::*;

const FAST_SERVERS: [&str; 3] = ["server-1", "server-2", "server-3"];
const DEFAULT_SERVERS: [&str; 3] = ["server-4", "server-5", "server-6"];

fn run_json(cluster: &LocalCluster, line: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_line(cluster, &format!("{line} --json"))?)?)
}

/// Each of the two pools has one server in each of three zones.
fn start_pools() -> Result<LocalCluster> {
    let cluster = LocalCluster::start(ClusterOptions { server_count: 6, ..Default::default() })?;
    for (pool, servers) in [("fast", FAST_SERVERS), ("default", DEFAULT_SERVERS)] {
        for (server, zone) in servers.into_iter().zip(["a", "b", "c"]) {
            cluster.set_config_value(server, "pool", pool)?;
            cluster.set_config_value(server, "zone", zone)?;
            cluster.restart_node(server)?;
        }
    }
    wait_until(TIMEOUT, || {
        let pools = run_json(&cluster, "pool list")?;
        let is_ready =
            |index: usize| pools[index]["zones"] == json!(["a", "b", "c"]) && pools[index]["online_server_count"] == 3;
        ensure!(is_ready(0) && is_ready(1), "pools={pools}");
        Ok(())
    })?;
    Ok(cluster)
}

fn check_placement(cluster: &LocalCluster, name: &str, pool: &str) -> Result<()> {
    let volume = show_volume(cluster, name)?;
    let replicas = volume["replicas"].as_array().unwrap();
    let mut servers = Vec::from_iter(replicas.iter().map(|replica| replica["server"].as_str().unwrap()));
    servers.sort_unstable();
    let expected_servers = if pool == "fast" { FAST_SERVERS } else { DEFAULT_SERVERS };
    ensure!(volume["pool"] == pool && servers == expected_servers, "volume={volume}");
    Ok(())
}

/// Starts a server with environment variables, and waits until it has logged `expected_text`.
fn check_refused_start(cluster: &LocalCluster, server: &str, variable: [&str; 2], expected_text: &str) -> Result<()> {
    cluster.kill_node(server)?;
    let mut command = cluster.create_tervol_command();
    command.env(variable[0], variable[1]).args(["cluster", "start-node", server, "--directory"]);
    // The command ends once the server listens, which may be before or after the refusal.
    _ = run_command(command.arg(cluster.get_cluster_directory()));
    wait_until(TIMEOUT, || {
        let log = std::fs::read_to_string(cluster.get_cluster_directory().join(format!("logs/{server}.log")))?;
        ensure!(log.contains(expected_text) && cluster.find_running_pid(server)?.is_none(), "log={log}");
        Ok(())
    })?;
    cluster.start_node(server)
}

#[test]
fn move_volume_under_load_and_lose_a_zone() -> Result<()> {
    let cluster = start_pools()?;
    run_line(&cluster, "volume create db --size 16MiB --pool fast")?;
    check_placement(&cluster, "db", "fast")?;
    let volumes = [CheckedVolume::new("db", run_line(&cluster, "volume uri db")?.trim(), 16 * MIB)];
    volumes[0].fill()?;
    let options =
        LoadOptions { requests_per_second: Some(500.0), drain_timeout: TIMEOUT, ..LoadOptions::create_mixed() };
    let load = Load::start(&volumes, options)?;
    run_line(&cluster, "snapshot create db base")?;
    run_line(&cluster, "volume clone db base clone")?;
    assert_eq!(run_json(&cluster, "volume set-pool db default")?["servers_outside_pool"], json!([]));
    check_placement(&cluster, "db", "default")?;
    check_placement(&cluster, "clone", "fast")?;
    assert_eq!(run_json(&cluster, "volume list --pool fast")?.as_array().unwrap().len(), 1);
    let metrics = cluster.fetch_metrics(run_json(&cluster, "status")?["leader"].as_str().unwrap())?;
    assert!(metrics.contains(r#"tervol_controller_pool_provisioned_bytes{pool="fast"} 50331648"#), "metrics={metrics}");

    // The zone fails during the move back.
    run_line(&cluster, "volume set-pool db fast --no-wait")?;
    let lost_servers = [FAST_SERVERS[0], DEFAULT_SERVERS[0]];
    lost_servers.iter().try_for_each(|server| cluster.kill_node(server))?;
    load.wait_for_progress(500, TIMEOUT)?;
    cluster.start_all_nodes()?;
    run_line(&cluster, "volume set-pool db fast")?;
    check_placement(&cluster, "db", "fast")?;
    load.stop().check_no_errors()?;
    volumes[0].read_back()?;
    cluster.verify_volumes(&volumes)?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_pools_through_restores_restarts_and_controller_recovery() -> Result<()> {
    let cluster = start_pools()?;
    let directory = cluster.get_scratch_directory().display().to_string();
    std::fs::write(format!("{directory}/image"), vec![7; MIB as usize])?;
    let repository = format!("--repository {directory}/repository --key-file {directory}/key");
    for line in [
        "volume create plain --size 1MiB".into(),
        format!("volume import imported {directory}/image --pool fast"),
        format!("backup init {repository}"),
        format!("backup create imported --name first {repository}"),
        format!("backup restore first restored --pool fast {repository}"),
    ] {
        run_line(&cluster, &line)?;
    }
    assert_error(run_line(&cluster, "volume set-pool plain absent"), r#"the pools are ["default", "fast"]"#);
    assert_error(run_line(&cluster, "volume create other --size 1MiB --pool Fast"), "is invalid");
    check_refused_start(&cluster, "server-1", ["TERVOL_SERVER_POOL", "slow"], "cannot change to pool=slow")?;
    check_refused_start(&cluster, "server-4", ["TERVOL_SERVER_ZONE", "b"], "cannot change to pool=default and zone=b")?;
    ["plain", "imported", "restored"]
        .iter()
        .try_for_each(|name| cluster.wait_until_healthy(name, TIMEOUT).map(drop))?;

    // The servers restart too, so no config survives.
    cluster.stop_all_nodes()?;
    cluster.list_node_names("controller")?.iter().try_for_each(|name| cluster.wipe_node(name))?;
    cluster.list_nodes()?.iter().try_for_each(|node| cluster.start_node(&node.name))?;
    wait_until(TIMEOUT, || run_line(&cluster, "recovery start --server-count 6"))?;
    for (name, pool) in [("plain", "default"), ("imported", "fast"), ("restored", "fast")] {
        cluster.wait_until_healthy(name, TIMEOUT)?;
        check_placement(&cluster, name, pool)?;
    }
    cluster.close();
    Ok(())
}

#[test]
fn resume_restore_only_in_its_pool() -> Result<()> {
    let cluster = start_pools()?;
    let directory = cluster.get_scratch_directory().display().to_string();
    let repository = format!("--repository {directory}/repository --key-file {directory}/key");
    cluster.create_volume("db", 16 * MIB)?.fill()?;
    run_line(&cluster, &format!("backup init {repository}"))?;
    run_line(&cluster, &format!("backup create db --name first {repository}"))?;
    let restore_line = format!("backup restore first copy {repository}");
    let arguments = format!("{restore_line} --pool fast --max-rate 100kB");
    let command = ChildGuard::spawn(cluster.create_tervol_command().args(arguments.split(' ')))?;
    wait_until(TIMEOUT, || {
        let volume = show_volume(&cluster, "copy")?;
        ensure!(volume["used_bytes"].as_u64() > Some(0), "volume={volume}");
        Ok(())
    })?;
    drop(command);
    assert_error(run_line(&cluster, &format!("{restore_line} --pool default")), r#"in pool "fast", not in "default""#);
    run_line(&cluster, &restore_line)?;
    check_placement(&cluster, "copy", "fast")?;
    cluster.close();
    Ok(())
}

#[test]
fn apply_roles_and_quotas_to_pools() -> Result<()> {
    let cluster = start_pools()?;
    run_line(&cluster, "tenant set team --max-provisioned-in fast=1MiB")?;
    run_line(&cluster, "tenant set team --max-provisioned-in default=8MiB")?;
    run_line(&cluster, "volume create foreign --size 1MiB")?;
    issue_credentials(&cluster, "team.member", Role::Tenant)?;
    issue_credentials(&cluster, "viewer", Role::ReadOnly)?;
    let run_as = |name, line| run_with_credentials(&cluster, &locate_credentials(&cluster, name), line);
    run_as("viewer", "pool list")?;
    assert_error(run_as("viewer", "volume set-pool foreign fast"), "does not permit");
    assert_error(run_as("team.member", "pool list"), "does not permit");
    assert_error(run_as("team.member", "volume set-pool foreign fast"), "can use only volume names");
    run_as("team.member", "volume create team.db --size 2MiB")?;
    assert_error(run_as("team.member", "volume set-pool team.db fast"), "provisioned_bytes_by_pool.fast=2097152");
    run_line(&cluster, "tenant set team --max-provisioned-in fast=unlimited")?;
    run_as("team.member", "volume set-pool team.db fast")?;
    let tenants = run_json(&cluster, "tenant list")?;
    assert_eq!(tenants[0]["quota"]["max_provisioned_bytes_by_pool"], json!({"default": 8 * MIB}));
    assert_eq!(tenants[0]["provisioned_bytes_by_pool"], json!({"fast": 2 * MIB}));
    cluster.close();
    Ok(())
}

#[test]
fn refuse_pools_before_the_finalization() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let environment = version_override.build_environment();
    let cluster = LocalCluster::start(ClusterOptions { environment, server_count: 3, ..Default::default() })?;
    cluster.kill_all_nodes()?;
    version_override.set_version(None)?;
    cluster.start_all_nodes()?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume create db --size 1MiB"))?;
    for line in [
        "volume create other --size 1MiB --pool fast",
        "volume set-pool db fast",
        "tenant set team --max-provisioned-in fast=0",
    ] {
        assert_error(run_line(&cluster, line), "upgrade finalize");
    }
    check_refused_start(&cluster, "server-1", ["TERVOL_SERVER_ZONE", "a"], "upgrade finalize")?;
    wait_until(TIMEOUT, || run_line(&cluster, "upgrade finalize"))?;
    assert_eq!(run_json(&cluster, "volume set-pool db default")?["pool"], "default");
    cluster.close();
    Ok(())
}
