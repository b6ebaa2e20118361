//! Repeated and concurrent commands have one effect each.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tervol_harness::process::map_in_parallel;
use tervol_harness::wait_until;

use crate::false_success::{call_api, send_api_request};
use crate::support::*;

#[test]
fn refuse_retry_after_deletion_of_its_result() -> Result<()> {
    let cluster = start_cluster()?;
    let creation = json!({"name": "db", "size_bytes": MIB, "idempotency_token": 7});
    assert_eq!(call_api(&cluster, "POST", "volumes", creation.clone())?, 200);
    let first_id = cluster.get_volume_status("db")?.volume_id;
    run_line(&cluster, "volume delete db")?;
    assert_eq!(call_api(&cluster, "POST", "volumes", creation)?, 409);

    cluster.create_volume("db", MIB)?;
    let snapshot = json!({"name": "nightly", "idempotency_token": 7});
    assert_eq!(call_api(&cluster, "POST", "volumes/db/snapshots", snapshot.clone())?, 200);
    run_line(&cluster, "snapshot delete db nightly")?;
    run_line(&cluster, "snapshot create db nightly")?;
    assert_eq!(call_api(&cluster, "POST", "volumes/db/snapshots", snapshot)?, 409);

    let rollback = json!({"name": "nightly", "volume_id": first_id});
    assert_eq!(call_api(&cluster, "POST", "volumes/db/rollbacks", rollback)?, 404);
    let deletion_path = format!("volumes/db/snapshots/nightly?volume_id={first_id}");
    assert_eq!(call_api(&cluster, "DELETE", &deletion_path, Value::Null)?, 404);
    cluster.close();
    Ok(())
}

#[test]
fn execute_no_retry_again_after_recovery_from_outdated_directory() -> Result<()> {
    let cluster = start_cluster()?;
    let controllers = cluster.list_node_names("controller")?;
    cluster.create_volume("db", MIB)?;
    run_line(&cluster, "snapshot create db base")?;
    let kept = find_leader(&cluster)?;
    cluster.kill_node(&kept)?;
    let kept_directory = cluster.get_scratch_directory().join("controller.old");
    std::fs::rename(cluster.get_node(&kept)?.data_directory, &kept_directory)?;

    let requests = [
        ("POST", "volumes/db/rollbacks", json!({"name": "base", "idempotency_token": 7})),
        ("PUT", "grants/other/db?idempotency_token=7", Value::Null),
    ];
    // Repeats each request until a leader has answered it.
    let send_requests = |headers: &str| {
        let send_request = |(method, path, body): &(&str, &str, Value)| {
            let response = send_api_request(&cluster, method, path, headers, body.clone())?;
            ensure!(!response.starts_with("HTTP/1.1 5"), "response={response}");
            Ok(response)
        };
        requests.iter().map(|request| wait_until(TIMEOUT, || send_request(request))).collect::<Result<Vec<_>>>()
    };
    send_requests("")?.iter().for_each(|response| assert!(response.starts_with("HTTP/1.1 200"), "{response}"));
    cluster.connect_export("db")?.write_at(0, &[1])?;
    wait_until_detached(&cluster, "db")?;

    controllers
        .iter()
        .filter(|name| **name != kept)
        .try_for_each(|name| cluster.kill_node(name).and_then(|()| cluster.wipe_node(name)))?;
    controllers.iter().try_for_each(|name| cluster.start_node(name))?;
    let server_count = cluster.list_node_names("server")?.len();
    run_line(
        &cluster,
        &format!("recovery start --server-count {server_count} --from-directory {}", kept_directory.display()),
    )?;
    // The first request of each command has no generation yet.
    for line in ["grant add gateway-1 *", "recovery admit gateway-1", "recovery finish"] {
        run_line(&cluster, line)?;
    }
    cluster.wait_until_healthy("db", TIMEOUT)?;
    let refusals = send_requests("")?;
    assert_eq!(cluster.read_export("db")?[0], 1, "the retry of the rollback has discarded a later write");
    refusals.iter().for_each(|response| assert!(response.contains("has lost the idempotency tokens"), "{response}"));

    wait_until_detached(&cluster, "db")?;
    let header = refusals[0].lines().find(|line| line.starts_with("tervol-generation:")).context("no generation")?;
    let responses = send_requests(&format!("{header}\r\n"))?;
    responses.iter().for_each(|response| assert!(response.starts_with("HTTP/1.1 200"), "{response}"));
    cluster.close();
    Ok(())
}

#[test]
fn apply_concurrent_changes_of_different_limits() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    for (command, option) in [("volume limits db", "max-iops"), ("rebuild limits", "source-slots")] {
        for value in 10..20 {
            let lines = [format!("{command} --{option} {value}"), format!("{command} --max-rate {value}MB")];
            map_in_parallel(&lines, |line| run_line(&cluster, line))?;
            let limits: Value = serde_json::from_str(&run_line(&cluster, &format!("{command} --json"))?)?;
            let actual = [&limits[option.replace('-', "_")], &limits["max_bytes_per_second"]];
            assert_eq!(actual, [&json!(value), &json!(value * 1_000_000)], "command={command}");
        }
    }
    cluster.close();
    Ok(())
}
