//! The labels and the creation time of volumes, on the command line.

use std::time::UNIX_EPOCH;

use anyhow::Result;
use serde_json::{Value, json};
use tervol_harness::upgrade::VersionOverride;
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_transport::Role;

use crate::support::*;

fn run_json(cluster: &LocalCluster, line: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_line(cluster, &format!("{line} --json"))?)?)
}

#[test]
fn set_select_and_restore_labels() -> Result<()> {
    let cluster = start_cluster()?;
    let start_milliseconds = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    ["db", "logs", "plain"].into_iter().try_for_each(|name| cluster.create_volume(name, MIB).map(drop))?;
    let creation_time = show_volume(&cluster, "db")?["creation_unix_milliseconds"].clone();
    assert!((start_milliseconds..UNIX_EPOCH.elapsed()?.as_millis() as u64).contains(&creation_time.as_u64().unwrap()));
    run_line(&cluster, "volume label logs team=infrastructure")?;
    run_line(&cluster, "volume label db team=a=b tier=gold old=")?;
    let expected = json!({"team": "a=b", "tier": "silver"});
    assert_eq!(run_json(&cluster, "volume label db tier=silver --remove old --remove absent")?, expected);
    for (selector, expected_names) in [("team", &["db", "logs"][..]), ("team=a=b", &["db"]), ("team=", &[])] {
        let volumes = run_json(&cluster, &format!("volume list --label {selector}"))?;
        assert_eq!(Vec::from_iter(volumes.as_array().unwrap().iter().map(|volume| &volume["name"])), expected_names);
    }

    let long_value = "x".repeat(255);
    for (arguments, expected_error) in [
        ("team".into(), "is not KEY=VALUE"),
        ("a=1 a=2".into(), "given twice"),
        ("a=1 =2".into(), "key=\"\" is not 1 to 63"),
        ("a=\u{1b}[2J".into(), "control character"),
        (format!("a={long_value}x"), "value_bytes=256"),
        (format!("a={long_value} b={long_value}"), "above the limit of 512"),
        (Vec::from_iter((0..15).map(|index| format!("{index}=x"))).join(" "), "label_count=17"),
    ] {
        assert_error(run_line(&cluster, &format!("volume label db {arguments}")), expected_error);
    }
    assert_error(run_line(&cluster, "volume list --label a!"), "is not 1 to 63");
    issue_credentials(&cluster, "viewer", Role::ReadOnly)?;
    let run_as_viewer = |line| run_with_credentials(&cluster, &locate_credentials(&cluster, "viewer"), line);
    assert!(run_as_viewer("volume label db a=1").is_err());
    assert_eq!(run_as_viewer("volume label db")?.trim(), "team=a=b\ntier=silver");

    for line in [
        "snapshot create db one",
        "volume clone db one clone",
        "volume delete db --with-snapshots",
        "volume restore db",
    ] {
        run_line(&cluster, line)?;
    }
    let [restored, clone] = [show_volume(&cluster, "db")?, show_volume(&cluster, "clone")?];
    assert_eq!([&restored["labels"], &restored["creation_unix_milliseconds"]], [&expected, &creation_time]);
    assert_eq!(clone["labels"], json!({}));
    assert!(clone["creation_unix_milliseconds"].as_u64() > creation_time.as_u64());
    let text = run_line(&cluster, "volume show db")?;
    assert!(text.contains("Created:") && text.contains("tier=silver"), "{text}");
    cluster.close();
    Ok(())
}

#[test]
fn store_no_label_or_creation_time_before_the_finalization() -> Result<()> {
    let version_override = VersionOverride::create(Some(7))?;
    let environment = version_override.build_environment();
    let cluster = LocalCluster::start(ClusterOptions { environment, server_count: 3, ..Default::default() })?;
    cluster.kill_all_nodes()?;
    version_override.set_version(None)?;
    cluster.start_all_nodes()?;
    wait_until(TIMEOUT, || run_line(&cluster, "volume create db --size 1MiB"))?;
    assert_error(run_line(&cluster, "volume label db team=payments"), "upgrade finalize");
    wait_until(TIMEOUT, || run_line(&cluster, "upgrade finalize"))?;
    assert_eq!(run_json(&cluster, "volume label db team=payments")?, json!({"team": "payments"}));
    assert_eq!(show_volume(&cluster, "db")?["creation_unix_milliseconds"], Value::Null);
    cluster.close();
    Ok(())
}
