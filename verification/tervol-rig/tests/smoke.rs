//! Runs the smallest case, without any assertion about speed. Needs root.

use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;
use tervol_harness::process::{locate_binary, run_command};

#[test]
fn rebuild_verify_and_report_the_smoke_case() -> Result<()> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tervol-rig"));
    let output = run_command(command.args(["smoke", "--shared-machine", "--binary"]).arg(locate_binary()?))?;
    let report: Value = serde_json::from_str(output.lines().next().context("the output is empty")?)?;
    assert_eq!(report["rebuild"]["is_finished"], true, "{output}");
    assert_eq!(report["verified_bytes"], 32 << 20, "{output}");
    // A busy machine can only lengthen the configured round trip of 2 ms.
    assert!(report["tcp_reference"]["median_round_trip_ms"].as_f64() >= Some(2.0), "{output}");
    assert!(report["tcp_reference"]["mb_per_second"].as_f64() > Some(0.0), "{output}");

    let phase = &report["phases"]["rebuild"];
    let usages = phase["usage"].as_object().context("the rebuild phase has no usage")?;
    for counter in ["sent_rate", "received_rate", "read_rate", "written_rate", "busy_core_count", "packet_core_load"] {
        assert!(usages.values().any(|usage| usage[counter].as_f64() > Some(0.0)), "counter={counter} is zero: {phase}");
    }
    let summary = output.lines().last().context("the output is empty")?;
    assert!(
        summary.starts_with("smoke: p99_ratio=") && summary.contains("write_count<10000,shared_cores"),
        "summary={summary}"
    );
    Ok(())
}
