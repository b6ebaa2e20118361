//! QEMU's live migration between two gateways, and growing the disk of a running guest.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::linux_guest::LinuxGuest;
use tervol_harness::process::run_command;
use tervol_harness::wait_until;

use crate::failover::{ClientCluster, TIMEOUT, VOLUME, wait_for_progress};
use crate::linux_guest::{check_workload, count_steps, create_file_system, start_workload};

const DESTINATION: &str = "gateway-2";

/// A connection to QEMU's machine protocol.
pub struct Monitor(BufReader<UnixStream>);

impl Monitor {
    pub fn execute_command(&mut self, command: &str, arguments: Value) -> Result<Value> {
        writeln!(self.0.get_mut(), "{}", json!({"execute": command, "arguments": arguments}))?;
        for line in (&mut self.0).lines() {
            let mut reply: Value = serde_json::from_str(&line?)?;
            ensure!(reply["error"].is_null(), "command={command} failed: {reply}");
            if let Some(result) = reply.get_mut("return") {
                return Ok(result.take());
            }
        }
        anyhow::bail!("QEMU exited during command={command}")
    }

    pub fn wait_for_status(&mut self, query: &str, expected: &str) -> Result<()> {
        wait_until(TIMEOUT, || {
            let reply = self.execute_command(query, json!({}))?;
            ensure!(reply["status"] == expected, "{query} returned {reply}, expected status={expected}");
            Ok(())
        })
    }

    pub fn start_migration(&mut self, socket_path: &str, bytes_per_second: u64) -> Result<()> {
        let parameters = json!({"max-bandwidth": bytes_per_second, "downtime-limit": 2000});
        self.execute_command("migrate-set-parameters", parameters)?;
        self.execute_command("migrate", json!({"uri": socket_path})).map(drop)
    }
}

/// Starts QEMU with its disk on the NBD socket of `gateway`.
fn start_qemu(
    cluster: &FaultCluster,
    name: &str,
    gateway: &str,
    incoming: Option<&str>,
) -> Result<(LinuxGuest, Monitor)> {
    let uri = cluster.run_tervol(&["volume", "uri", VOLUME, "--gateway", gateway])?;
    start_qemu_with_disk(cluster, name, uri.trim(), incoming)
}

/// `name` makes the path of the monitor unique.
pub fn start_qemu_with_disk(
    cluster: &FaultCluster,
    name: &str,
    disk: &str,
    incoming: Option<&str>,
) -> Result<(LinuxGuest, Monitor)> {
    let monitor_path: PathBuf = cluster.get_scratch_directory().join(name);
    let monitor_option = format!("unix:{},server=on,wait=off", monitor_path.display());
    let guest = match incoming {
        Some(address) => LinuxGuest::spawn(disk, &["-qmp", &monitor_option, "-incoming", address])?,
        None => LinuxGuest::boot(disk, &["-qmp", &monitor_option])?,
    };
    let mut monitor = Monitor(BufReader::new(wait_until(TIMEOUT, || Ok(UnixStream::connect(&monitor_path)?))?));
    monitor.execute_command("qmp_capabilities", json!({}))?;
    Ok((guest, monitor))
}

/// NBD cannot change a connection's size, so QEMU gets a new connection under the same disk.
fn grow_disk(cluster: &FaultCluster, guest: &mut LinuxGuest, monitor: &mut Monitor, size_bytes: u64) -> Result<()> {
    cluster.run_tervol(&["volume", "resize", VOLUME, "--size", &size_bytes.to_string()])?;
    let uri = cluster.run_tervol(&["volume", "uri", VOLUME, "--gateway", DESTINATION])?;
    wait_until(TIMEOUT, || {
        ensure!(tervol_nbd::client::NbdClient::connect(uri.trim())?.get_size_bytes() == size_bytes);
        Ok(())
    })?;
    let server = json!({"type": "unix", "path": uri.trim().split_once("socket=").context("the URI has no socket")?.1});
    let node_name = monitor.execute_command("query-block", json!({}))?[0]["inserted"]["node-name"].take();
    let cache = json!({"direct": true});
    let nbd_node =
        json!({"driver": "nbd", "node-name": "grown", "server": server, "export": VOLUME, "discard": "unmap"});
    monitor.execute_command("blockdev-add", nbd_node)?;
    let raw_node =
        json!({"driver": "raw", "node-name": node_name, "file": "grown", "discard": "unmap", "cache": cache});
    monitor.execute_command("blockdev-reopen", json!({"options": [raw_node]}))?;
    monitor.execute_command("block_resize", json!({"node-name": node_name, "size": size_bytes}))?;
    guest.run_command(&format!("until grep -qx {} /sys/block/vda/size; do sleep 0.1; done", size_bytes / 512))?;
    let last_block = size_bytes / 4096 - 1;
    guest.run_command(&format!("echo grown | dd of=/dev/vda bs=4096 seek={last_block} conv=fsync,sync status=none"))?;
    let data = tervol_nbd::client::NbdClient::connect(uri.trim())?.read_at(last_block * 4096, 5)?;
    ensure!(data == b"grown", "the last block starts with {data:?}");
    Ok(())
}

#[test]
fn migrate_after_failed_attempt_and_grow_disk() -> Result<()> {
    let cluster =
        ClientCluster::start_with_options(128 << 20, &FaultOptions { gateway_count: 2, ..FaultOptions::default() })?;
    create_file_system(&cluster)?;
    let format_address = |name: &str| format!("unix:{}", cluster.get_scratch_directory().join(name).display());
    let (mut source, mut source_monitor) = start_qemu(&cluster, "source", "gateway-1", None)?;
    start_workload(&mut source)?;

    // The destination dies in the middle of the transfer.
    cluster.run_tervol(&["volume", "handoff", VOLUME, "--to", DESTINATION])?;
    let (failed_destination, _) = start_qemu(&cluster, "failed", DESTINATION, Some(&format_address("first")))?;
    source_monitor.start_migration(&format_address("first"), 1 << 20)?;
    source_monitor.wait_for_status("query-migrate", "active")?;
    wait_for_progress(&mut || count_steps(&mut source))?;
    drop(failed_destination);
    source_monitor.wait_for_status("query-migrate", "failed")?;
    cluster.run_tervol(&["volume", "handoff", VOLUME, "--cancel"])?;
    wait_for_progress(&mut || count_steps(&mut source))?;

    // The primary dies while both have the disk open.
    cluster.run_tervol(&["volume", "handoff", VOLUME, "--to", DESTINATION])?;
    let (mut destination, mut monitor) =
        start_qemu(&cluster, "destination", DESTINATION, Some(&format_address("second")))?;
    cluster.replace_primary(&mut || count_steps(&mut source))?;
    ensure!(
        cluster.get_counter(DESTINATION, "read_requests")? > 0 && cluster.get_counter(DESTINATION, "takeovers")? == 0
    );
    source_monitor.start_migration(&format_address("second"), 1 << 30)?;
    source_monitor.wait_for_status("query-migrate", "completed")?;
    monitor.wait_for_status("query-status", "running")?;
    wait_for_progress(&mut || count_steps(&mut destination))?;
    wait_until(TIMEOUT, || {
        ensure!(cluster.get_counter("gateway-1", "fenced_attachments")? == 1, "the source is not fenced");
        Ok(())
    })?;
    drop(source);

    grow_disk(&cluster, &mut destination, &mut monitor, 256 << 20)?;
    wait_for_progress(&mut || count_steps(&mut destination))?;
    check_workload(destination)?;
    cluster.finish(|path| run_command(Command::new("e2fsck").arg("-fn").arg(path)).map(drop))
}
