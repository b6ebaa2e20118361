//! A command or request that succeeds has done what it says.

use std::fs;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use serde_json::{Value, json};
use tervol_harness::process::ChildGuard;
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::NbdClient;
use tervol_transport::Role;

use crate::support::*;

/// Returns the HTTP status.
pub fn call_api(cluster: &LocalCluster, method: &str, path: &str, body: Value) -> Result<u16> {
    Ok(send_api_request(cluster, method, path, "", body)?["HTTP/1.1 ".len()..][..3].parse()?)
}

/// Returns the whole response. Each of `headers` ends with CRLF.
pub fn send_api_request(
    cluster: &LocalCluster,
    method: &str,
    path: &str,
    headers: &str,
    body: Value,
) -> Result<String> {
    let config = load_credentials(cluster, "admin")?.build_client_config(Role::Controller);
    let (client, body) = (TlsClient::connect(cluster, &find_leader(cluster)?, API_PORT, config)?, body.to_string());
    let headers = format!("{headers}Content-Type: application/json\r\nContent-Length: {}\r\n", body.len());
    client.send_with_body(method, &format!("/v1/{path}"), &headers, &body)
}

#[test]
fn execute_other_request_with_reused_token() -> Result<()> {
    let cluster = start_cluster()?;
    let post_request = |path: &str, mut body: Value| {
        body["idempotency_token"] = 7.into();
        call_api(&cluster, "POST", path, body)
    };
    for (size_bytes, expected) in [(MIB, 200), (MIB, 200), (2 * MIB, 409)] {
        assert_eq!(post_request("volumes", json!({"name": "db", "size_bytes": size_bytes}))?, expected);
    }
    let uri = run_line(&cluster, "volume uri db")?;
    for name in ["first", "first", "second"] {
        assert_eq!(post_request("volumes/db/snapshots", json!({"name": name}))?, 200);
    }
    // The second rollback is a repetition.
    for expected in [0, 1] {
        NbdClient::connect(&uri)?.write_at(0, &[1])?;
        wait_until_detached(&cluster, "db")?;
        assert_eq!(post_request("volumes/db/rollbacks", json!({"name": "first"}))?, 200);
        assert_eq!(NbdClient::connect(&uri)?.read_at(0, 1)?, [expected].as_slice());
    }
    for (snapshot, expected) in [("first", 200), ("first", 200), ("second", 409)] {
        assert_eq!(post_request("volumes/db/clones", json!({"name": "clone", "snapshot": snapshot}))?, expected);
    }
    cluster.close();
    Ok(())
}

#[test]
fn keep_omitted_limits_and_refuse_mistyped_arguments() -> Result<()> {
    let cluster = start_cluster()?;
    cluster.create_volume("db", MIB)?;
    for (command, path, field) in
        [("volume limits db", "volumes/db/limits", "max_iops"), ("rebuild limits", "rebuild-limits", "source_slots")]
    {
        assert_error(run_line(&cluster, &format!("{command} --max-rate 50")), "needs a unit");
        run_line(&cluster, &format!("{command} --max-rate 50MB/s"))?;
        for (body, expected) in
            [(json!({field: 9}), json!(50_000_000)), (json!({"max_bytes_per_second": null}), Value::Null)]
        {
            assert_eq!(call_api(&cluster, "PUT", path, body)?, 200);
            let limits: Value = serde_json::from_str(&run_line(&cluster, &format!("{command} --json"))?)?;
            assert_eq!([&limits[field], &limits["max_bytes_per_second"]], [&json!(9), &expected]);
        }
        assert_eq!(call_api(&cluster, "PUT", path, json!({"max_ops": 1}))?, 400);
    }
    assert_eq!(call_api(&cluster, "DELETE", "grants/gatewy-1/*", Value::Null)?, 404);
    for arguments in ["gatewy-1 --role gateway", "gateway-1 --role server", "admn --role admin"] {
        assert_error(run_line(&cluster, &format!("credentials revoke {arguments}")), "check the name and role");
    }
    run_with_credentials(&cluster, &locate_credentials(&cluster, "read-only"), "status")?;
    run_line(&cluster, "credentials revoke read-only --role read-only")?;
    run_line(&cluster, "credentials revoke unused --role admin --force")?;
    assert_error(run_line(&cluster, "credentials create-authority --output -"), "name a file");
    assert_error(run_line(&cluster, "credentials export admin.pem --output-directory -"), "standard output");
    assert_error(run_line(&cluster, "replica export --data-directory . --volume db --output -"), "needs a file");
    cluster.close();
    Ok(())
}

#[test]
fn export_image_to_standard_output() -> Result<()> {
    let cluster = start_cluster()?;
    let mut expected = vec![0; 17 * MIB as usize];
    expected[16 * MIB as usize - 2..][..4].copy_from_slice(b"data");
    cluster.create_volume("db", 17 * MIB)?.connect()?.write_at(16 * MIB - 2, b"data")?;
    run_line(&cluster, "snapshot create db first")?;
    wait_until_detached(&cluster, "db")?;
    for name in ["db@first", "db"] {
        let output = cluster.create_tervol_command().args(["volume", "export", name, "-"]).output()?;
        assert!(output.status.success() && output.stdout == expected, "name={name}");
    }
    cluster.close();
    Ok(())
}

#[test]
fn refuse_volume_of_killed_import() -> Result<()> {
    let cluster = start_cluster()?;
    let get_path = |name| cluster.get_scratch_directory().join(name).display().to_string();
    let [image, full, changes] = ["image", "full", "changes"].map(get_path);
    let mut source = cluster.create_volume("source", MIB)?.connect()?;
    for (value, name) in [(1, "first"), (2, "second")] {
        source.write_at(0, &[value; MIB as usize])?;
        run_line(&cluster, &format!("snapshot create source {name}"))?;
    }
    fs::write(&image, [1; 4096])?;
    run_line(&cluster, &format!("snapshot export source first {full}"))?;
    run_line(&cluster, &format!("snapshot export source second {changes} --base first"))?;
    let kill_import = |command: &str, name: &str, input: &str| -> Result<()> {
        let _import = ChildGuard::spawn(cluster.create_tervol_command().args([command, "import", name, input]))?;
        wait_until(TIMEOUT, || {
            let volume = show_volume(&cluster, name)?;
            ensure!(volume["is_incomplete"] == true && volume["primary"].is_string(), "the import has not started");
            Ok(())
        })
    };
    let connect = |name| anyhow::Ok(NbdClient::connect(&run_line(&cluster, &format!("volume uri {name}"))?)?);

    cluster.signal_node("gateway-1", Signal::STOP)?;
    kill_import("volume", "image", &image)?;
    kill_import("snapshot", "full", &full)?;
    cluster.signal_node("gateway-1", Signal::CONT)?;
    run_line(&cluster, &format!("snapshot import copy {full}"))?;
    run_line(&cluster, "volume limits copy --max-rate 1B")?;
    kill_import("snapshot", "copy", &changes)?;
    run_line(&cluster, "volume limits copy --max-rate unlimited")?;
    for name in ["image", "full", "copy"] {
        wait_until_detached(&cluster, name)?;
        assert_eq!(show_volume(&cluster, name)?["health"], "unavailable");
        assert_error(connect(name).map(drop), "is incomplete");
        assert_error(run_line(&cluster, &format!("snapshot create {name} partial")), "is incomplete");
    }
    let status = run_line(&cluster, "status")?;
    assert!(status.contains("3 with an incomplete import") && status.contains("\ncopy "), "{status}");
    run_line(&cluster, "volume delete image")?;
    assert_error(run_line(&cluster, &format!("snapshot import copy {changes}")), "pass --roll-back");
    run_line(&cluster, &format!("snapshot import copy {changes} --roll-back"))?;
    assert_eq!(connect("copy")?.read_at(MIB - 1, 1)?, [2].as_slice());
    assert!(run_line(&cluster, "status")?.contains("1 with an incomplete import"));
    cluster.close();
    Ok(())
}

#[test]
fn keep_guest_through_sighup_and_unusable_addresses() -> Result<()> {
    let cluster = start_cluster()?;
    let mut client = cluster.create_volume("db", MIB)?.connect()?;
    let path = cluster.get_cluster_directory().join("config/gateway-1.toml");
    let original = fs::read(&path)?;
    for key in ["tls_listen_address", "metrics_address"] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        cluster.set_config_value("gateway-1", key, address.as_str())?;
        cluster.signal_node("gateway-1", Signal::USR2)?;
        wait_for_log(&cluster, "gateway-1", &address)?;
        client.write_at(0, &[1])?;
        fs::write(&path, &original)?;
    }
    let nodes = ["server-1", "controller-1", "gateway-1"];
    nodes.iter().try_for_each(|node| cluster.signal_node(node, Signal::HUP).map(drop))?;
    wait_for_log(&cluster, "gateway-1", "graceful restart completed")?;
    client.write_at(0, &[2])?;
    for node in nodes {
        assert!(cluster.find_running_pid(node)?.is_some(), "SIGHUP has ended {node}");
    }
    cluster.close();
    Ok(())
}
