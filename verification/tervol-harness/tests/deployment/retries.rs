//! Repeated and concurrent commands have one effect each.

use anyhow::Result;
use serde_json::{Value, json};
use tervol_harness::process::map_in_parallel;

use crate::support::*;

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
