//! Follows `docs/development/machines.md` with all nodes in one network namespace, without any assertion about speed.

use std::fs::{self, File};
use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tervol_harness::network::Network;
use tervol_harness::process::{ChildGuard, locate_binary, run_command};
use tervol_harness::wait_until;

const RIG: &str = env!("CARGO_BIN_EXE_tervol-rig");
const TIMEOUT: Duration = Duration::from_secs(300);
const PLAN_OPTIONS: &str = "--controllers localhost,localhost,localhost --gateway-count 2 --window 1s \
                            --servers localhost,localhost,localhost,localhost --volume-count 4 --volume-size 4MiB";

#[test]
fn report_a_storm_from_the_files_of_all_nodes() -> Result<()> {
    let directory = tempfile::Builder::new().prefix("tervol-").tempdir_in("/var/tmp")?;
    let (root, binary) = (directory.path(), locate_binary()?);
    let network = Network::create(root)?;
    let create_command = |arguments: &str| {
        let mut command = network.create_command(RIG);
        command.current_dir(root).env("TERVOL_BINARY", &binary).arg("machines").args(arguments.split_whitespace());
        command
    };
    let start_process = |subcommand: &str, name: &str, options: &str| {
        let mut command = create_command(&format!("{subcommand} {name} --plan plan --output results {options}"));
        ChildGuard::spawn(command.stderr(File::create(root.join(format!("{subcommand}-{name}.log")))?))
    };
    let read_load_log =
        |gateway: &str| fs::read_to_string(root.join(format!("load-{gateway}.log"))).unwrap_or_default();

    let plan_arguments = format!("plan --output plan {PLAN_OPTIONS} --requests-per-second 200 --data-directory");
    run_command(create_command(&plan_arguments).arg(root.join("data")))?;
    let mut nodes = Vec::new();
    for (role, count) in [("controller", 3), ("gateway", 2), ("server", 4)] {
        for number in 1..=count {
            nodes.push(start_process("node", &format!("{role}-{number}"), "--interface lo")?);
        }
    }
    let gateways = ["gateway-1", "gateway-2"];
    let loads = gateways.iter().map(|gateway| start_process("load", gateway, "")).collect::<Result<Vec<_>>>()?;
    for gateway in gateways {
        wait_until(TIMEOUT, || {
            let log = read_load_log(gateway);
            ensure!(log.contains("Fail a host 3s after"), "log={log}");
            Ok(())
        })?;
    }
    // A server that has a replica. Its last sample must follow the reference phases, also on a busy machine.
    let mut command = network.create_command(&binary);
    command.current_dir(root).args([
        "--config",
        "plan/client-of-gateway-1.toml",
        "volume",
        "show",
        "volume-1",
        "--json",
    ]);
    let volume: Value = serde_json::from_str(&run_command(&mut command)?)?;
    let failed_server = volume["replicas"][0]["server"].as_str().context("volume-1 has no replica")?;
    thread::sleep(Duration::from_secs(3));
    let get_usage_length = || anyhow::Ok(fs::metadata(root.join(format!("results/{failed_server}.usage")))?.len());
    let usage_length = get_usage_length()?;
    wait_until(TIMEOUT, || (get_usage_length()? > usage_length + 200).then_some(()).context("no sample was added"))?;
    let server_number: usize = failed_server.trim_start_matches("server-").parse()?;
    drop(nodes.remove(4 + server_number));
    for (gateway, mut load) in gateways.into_iter().zip(loads) {
        load.wait_for_success(TIMEOUT).with_context(|| read_load_log(gateway))?;
    }

    let report_arguments = "report --plan plan --input results --link-rate 100MB --json report.json";
    let output = run_command(&mut create_command(report_arguments))?;
    let report: Value = serde_json::from_slice(&fs::read(root.join("report.json"))?)?;
    assert_eq!(report["failed_servers"], serde_json::json!([failed_server]), "{output}");
    assert_eq!(report["verified_bytes"], 16 << 20, "{output}");
    assert_eq!(report["all_writes"]["volumes"].as_array().map(Vec::len), Some(4), "{output}");
    assert!(report["all_writes"]["reference_p99_ms"].as_f64() > Some(0.0), "{output}");
    let replica_count = report["rebuild"]["replica_count"].as_u64().context("the report has no rebuild")?;
    assert!(
        replica_count > 0 && output.contains(&format!("| Promotion | {replica_count} replicas: half ")),
        "{output}"
    );

    fs::remove_file(root.join("results/gateway-1.load"))?;
    let error = run_command(&mut create_command(report_arguments)).expect_err("gateway-1 has verified nothing");
    assert!(error.to_string().contains("cannot read results/gateway-1.load"), "{error}");
    Ok(())
}

#[test]
fn refuse_a_plan_without_a_spare_host() {
    let arguments =
        format!("machines plan --output /nonexistent/plan {PLAN_OPTIONS} --servers-per-host 2 --data-directory /srv");
    let error = run_command(Command::new(RIG).args(arguments.split_whitespace())).expect_err("the plan has two hosts");
    assert!(error.to_string().contains("host_count=2 is below 4"), "{error}");
}
