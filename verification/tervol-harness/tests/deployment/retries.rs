//! Repeated and concurrent commands have one effect each.

use anyhow::Result;
use serde_json::{Value, json};
use tervol_harness::process::map_in_parallel;

use crate::false_success::call_api;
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
