//! Every release must open the data directories of all earlier ones, which `tests/fixtures/*.tar.gz` hold.
//!
//! `scripts/generate-fixture` adds this release's. An archive lists its own expected content, so `build_fixture` may
//! change freely. Never regenerate the archive of a released version.

mod earlier_clients;
pub mod offline_conversion;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tervol_api::Health;
use tervol_harness::process::{ChildGuard, run_command};
use tervol_harness::{LocalCluster, wait_until};
use tervol_nbd::client::{self, NbdClient};

use self::offline_conversion::convert_directories;
use crate::support::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const EXPECTATION_FILE: &str = "expected.json";
const BACKUP_OPTIONS: &str = "--repository ../backups --key-file ../backup.key";
const GROUP_VOLUMES: [&str; 2] = ["shop.data", "shop.log"];
const WINDOW_BYTES: usize = 16 << 20;
/// More than the log entries between two snapshots of a controller.
const LOG_ENTRY_COUNT: usize = 2100;
/// The fields of `volume show` that an operator sets.
const SETTING_FIELDS: [&str; 6] =
    ["fenced_gateways", "has_rebuild_priority", "is_multi_writer", "is_protected", "limits", "reserved_gateway"];

/// The format of `EXPECTATION_FILE`. A new field needs `#[serde(default)]`.
#[derive(Default, Serialize, Deserialize)]
struct Expectation {
    /// By volume name, or by `volume@snapshot`.
    exports: BTreeMap<String, Window>,
    /// By command. The output must contain each listed field, and may have more.
    outputs: BTreeMap<String, Value>,
    /// These commands run after `outputs` are checked, and before `exports` are.
    #[serde(default)]
    undo_commands: Vec<String>,
    /// By the name of a backup of the volume `archived`.
    #[serde(default)]
    backups: BTreeMap<String, Window>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Window {
    offset: u64,
    length: u32,
    digest: String,
}

/// Changes one window of a volume, and tracks what that must contain.
struct Writer {
    client: NbdClient,
    offset: u64,
    content: Vec<u8>,
}

impl Writer {
    fn connect(cluster: &LocalCluster, name: &str, offset: u64, content: Vec<u8>) -> Result<Self> {
        Ok(Self { client: NbdClient::connect(&run_line(cluster, &format!("volume uri {name}"))?)?, offset, content })
    }

    /// The data differs by block and by `tag`, but compresses well.
    fn write_range(&mut self, start: usize, length: usize, tag: u8) -> Result<()> {
        for index in start..start + length {
            self.content[index] = [tag, (index >> 12) as u8, (index >> 20) as u8, 0xA5][index % 4096 / 1024];
        }
        Ok(self.client.write_at(self.offset + start as u64, &self.content[start..start + length])?)
    }

    fn trim_range(&mut self, start: usize, length: usize) -> Result<()> {
        self.content[start..start + length].fill(0);
        let command = client::Command::Trim { offset: self.offset + start as u64, length: length as u32 };
        Ok(self.client.execute_command(command).map(drop)?)
    }

    fn describe_window(&self) -> Window {
        Window {
            offset: self.offset,
            length: self.content.len() as u32,
            digest: blake3::hash(&self.content).to_string(),
        }
    }
}

/// Adds volumes with a retained deletion, a retained rollback, a fence, a reservation and each setting.
fn add_operator_state(cluster: &LocalCluster, prefix: &str, expected: &mut Expectation) -> Result<()> {
    const VOLUME_BYTES: usize = 1 << 20;
    let run = |arguments: &str| run_line(cluster, &arguments.replace("PREFIX", prefix));
    for name in ["removed", "reverted"].map(|suffix| format!("{prefix}-{suffix}")) {
        run(&format!("volume create {name} --size 1MiB"))?;
        let mut writer = Writer::connect(cluster, &name, 0, vec![0; VOLUME_BYTES])?;
        writer.write_range(0, VOLUME_BYTES / 2, 8)?;
        run(&format!("snapshot create {name} base"))?;
        expected.exports.insert(format!("{name}@base"), writer.describe_window());
        writer.write_range(VOLUME_BYTES / 4, VOLUME_BYTES / 2, 9)?;
        expected.exports.insert(name.clone(), writer.describe_window());
        drop(writer);
        wait_until_detached(cluster, &name)?;
    }
    for arguments in [
        "volume delete PREFIX-removed --with-snapshots",
        "snapshot rollback PREFIX-reverted base",
        "volume create PREFIX-fenced --size 1MiB",
        "volume create PREFIX-tuned --size 1MiB",
        "volume resize PREFIX-tuned --size 2MiB",
        "volume protect PREFIX-tuned",
        "volume multi-writer PREFIX-tuned on",
        "volume limits PREFIX-tuned --max-iops 5000 --max-rate 100MB",
        "rebuild priority PREFIX-tuned on",
        "volume attach PREFIX-tuned --gateway gateway-1",
    ] {
        run(arguments)?;
    }
    let mut writer = Writer::connect(cluster, &format!("{prefix}-fenced"), 0, vec![0; VOLUME_BYTES])?;
    writer.write_range(0, 4096, 10)?;
    wait_for_recorded_writer(cluster, &format!("{prefix}-fenced"))?;
    run("volume detach PREFIX-fenced --force")?;
    expected.exports.insert(format!("{prefix}-fenced"), writer.describe_window());
    expected.undo_commands.push(format!("volume restore {prefix}-removed"));
    expected.undo_commands.push(format!("snapshot undo-rollback {prefix}-reverted"));
    for name in ["fenced", "tuned"].map(|suffix| format!("{prefix}-{suffix}")) {
        let volume = show_volume(cluster, &name)?;
        let settings = SETTING_FIELDS.map(|field| (field, volume[field].clone()));
        expected.outputs.insert(format!("volume show {name}"), settings.into_iter().collect());
    }
    Ok(())
}

/// Adds a repository with a full and an incremental backup.
fn add_backups(cluster: &LocalCluster, expected: &mut Expectation) -> Result<()> {
    run_line(cluster, "volume create archived --size 1MiB")?;
    run_line(cluster, &format!("backup init {BACKUP_OPTIONS}"))?;
    let mut writer = Writer::connect(cluster, "archived", 0, vec![0; 1 << 20])?;
    for (name, length, tag) in [("full", 1 << 19, 11), ("incremental", 8192, 12)] {
        writer.write_range(4096, length, tag)?;
        run_line(cluster, &format!("backup create archived --name {name} {BACKUP_OPTIONS}"))?;
        expected.backups.insert(name.into(), writer.describe_window());
    }
    expected.exports.insert("archived".into(), writer.describe_window());
    Ok(())
}

/// Adds a tenant, a pending handoff, and the snapshot group `pair`, whose volumes have changed since.
fn add_handoff_and_group(cluster: &LocalCluster, expected: &mut Expectation) -> Result<()> {
    for arguments in [
        "tenant set shop --max-volumes 3",
        "volume create migrating --size 1MiB",
        "grant add other-gateway migrating",
        "volume attach migrating --gateway gateway-1 --token-only",
        "volume handoff migrating --to other-gateway",
        "volume create shop.data --size 1MiB",
        "volume create shop.log --size 1MiB",
    ] {
        run_line(cluster, arguments)?;
    }
    let volume = show_volume(cluster, "migrating")?;
    let fields = ["handoff_gateway", "handoff_token", "token"].map(|field| (field, volume[field].clone()));
    expected.outputs.insert("volume show migrating".into(), fields.into_iter().collect());

    let mut writers = Vec::new();
    for (name, tag) in GROUP_VOLUMES.into_iter().zip(13..) {
        let mut writer = Writer::connect(cluster, name, 0, vec![0; 1 << 20])?;
        writer.write_range(0, 8192, tag)?;
        expected.exports.insert(format!("{name}@pair"), writer.describe_window());
        writers.push((name, writer));
    }
    run_line(cluster, &format!("snapshot create-group pair {}", GROUP_VOLUMES.join(" ")))?;
    for (name, mut writer) in writers {
        writer.write_range(4096, 8192, 15)?;
        expected.exports.insert(name.into(), writer.describe_window());
        drop(writer);
        wait_until_detached(cluster, name)?;
    }
    Ok(())
}

/// Pauses the servers, so that the rollback of `pair` is committed, but reaches no replica.
fn start_group_rollback(cluster: &LocalCluster, expected: &mut Expectation) -> Result<()> {
    let server_pids = cluster.list_node_names("server")?.into_iter().map(|name| cluster.find_running_pid(&name));
    let server_pids = server_pids.collect::<Result<Vec<_>>>()?;
    server_pids.into_iter().flatten().try_for_each(|pid| rustix::process::kill_process(pid, Signal::STOP))?;
    let _command = ChildGuard::spawn(cluster.create_tervol_command().args(["snapshot", "rollback-group", "pair"]))?;
    std::thread::sleep(Duration::from_millis(500));
    for name in GROUP_VOLUMES {
        expected.exports.insert(name.into(), expected.exports[&format!("{name}@pair")].clone());
    }
    Ok(())
}

fn build_fixture(archive_path: &Path, has_pending_rollback: bool) -> Result<()> {
    const MIB: usize = 1 << 20;
    let cluster = start_cluster()?;
    let run = |arguments: &str| run_line(&cluster, arguments);
    let mut expected = Expectation::default();
    for arguments in ["db --size 16MiB", "sparse --size 1TiB", "empty --size 4KiB", "deleted --size 1MiB"] {
        run(&format!("volume create {arguments}"))?;
    }
    run("volume delete deleted")?;
    run("grant add other-gateway db web-*")?;
    run("credentials revoke former-admin --role admin --force")?;
    run("rebuild limits --max-rate 900MB")?;

    // This wraps the WAL, so that checkpoints have moved data to its place.
    let mut db = Writer::connect(&cluster, "db", 0, vec![0; WINDOW_BYTES])?;
    let mut sparse = Writer::connect(&cluster, "sparse", (1 << 40) - WINDOW_BYTES as u64, vec![0; WINDOW_BYTES])?;
    sparse.write_range(WINDOW_BYTES - 5000, 5000, 1)?;
    db.write_range(0, 12 * MIB, 2)?;
    db.trim_range(MIB, 2 * MIB)?;
    db.trim_range(4 * MIB + 4096, 8192)?;
    run("snapshot create db first")?;
    expected.exports.insert("db@first".into(), db.describe_window());
    run("volume clone db first clone")?;
    let mut clone = Writer::connect(&cluster, "clone", 0, db.content.clone())?;
    clone.write_range(MIB - 4096, 8192, 3)?;
    db.write_range(5 * MIB, 9 * MIB, 4)?;

    add_operator_state(&cluster, "early", &mut expected)?;

    // What precedes these entries is in the controllers' snapshots, and what follows is only in their logs.
    run(&format!("grant add gateway-1{}", " *".repeat(LOG_ENTRY_COUNT)))?;
    for name in cluster.list_node_names("controller")? {
        let path = cluster.get_node(&name)?.data_directory.join("controller.snapshot");
        wait_until(TIMEOUT, || path.metadata().with_context(|| format!("{name} has no snapshot")))?;
    }
    run(&format!("volume set-primary db {}", cluster.find_server("db", tervol_harness::Role::Backup)?))?;
    run("volume create late --size 1MiB")?;
    run("grant add other-gateway late")?;
    run("credentials revoke former-gateway --role gateway --force")?;
    run("grant add third-gateway late")?;
    run("grant remove third-gateway late")?;
    add_operator_state(&cluster, "late", &mut expected)?;
    add_backups(&cluster, &mut expected)?;
    add_handoff_and_group(&cluster, &mut expected)?;
    for command in ["grant list", "credentials list-revoked", "rebuild limits", "events --volume deleted"] {
        expected.outputs.insert(command.into(), serde_json::from_str(&run(&format!("{command} --json"))?)?);
    }
    let volumes: Vec<Value> = serde_json::from_str(&run("volume list --json")?)?;
    let summarize = |volume: &Value| serde_json::json!({"name": volume["name"], "size_bytes": volume["size_bytes"]});
    expected.outputs.insert("volume list".into(), volumes.iter().map(summarize).collect());

    // The kill follows at once, so these changes are only in the WAL.
    let pids = cluster.list_nodes()?.into_iter().map(|node| cluster.find_running_pid(&node.name));
    let pids = pids.collect::<Result<Vec<_>>>()?;
    db.write_range(MIB + 511, 9000, 5)?;
    db.trim_range(6 * MIB, MIB + 4096)?;
    db.write_range(6 * MIB + 4096, 4096, 6)?;
    sparse.write_range(0, 512, 7)?;
    if has_pending_rollback {
        start_group_rollback(&cluster, &mut expected)?;
    }
    pids.into_iter().flatten().try_for_each(|pid| rustix::process::kill_process(pid, Signal::STOP))?;
    cluster.kill_all_nodes()?;

    for (name, writer) in [("db", db), ("sparse", sparse), ("clone", clone)] {
        expected.exports.insert(name.into(), writer.describe_window());
    }
    expected
        .exports
        .insert("empty".into(), Window { offset: 0, length: 4096, digest: blake3::hash(&[0; 4096]).to_string() });
    let directory = cluster.get_cluster_directory();
    fs::write(directory.join(EXPECTATION_FILE), serde_json::to_string_pretty(&expected)?)?;
    let mut command = Command::new("tar");
    command.args(["--create", "--gzip", "--sparse", "--owner=0", "--group=0", "--file"]).arg(archive_path);
    run_command(command.arg("--directory").arg(directory).args([EXPECTATION_FILE, "data", "backups", "backup.key"]))?;
    cluster.close();
    Ok(())
}

fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(key, value)| contains_fields(&actual[key], value))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len() && actual.iter().zip(expected).all(|pair| contains_fields(pair.0, pair.1))
        }
        _ => actual == expected,
    }
}

fn locate_fixture(fixture_name: &str) -> PathBuf {
    format!("{FIXTURE_DIRECTORY}/{fixture_name}.tar.gz").into()
}

/// The archive has no keys or addresses: a new cluster with the same node names adopts its data directories.
fn extract_fixture(archive_path: &Path) -> Result<(LocalCluster, Expectation)> {
    let cluster = start_cluster()?;
    cluster.stop_all_nodes()?;
    let directory = cluster.get_cluster_directory();
    fs::remove_dir_all(directory.join("data"))?;
    run_command(
        Command::new("tar").args(["--extract", "--file"]).arg(archive_path).arg("--directory").arg(&directory),
    )?;
    let expected: Expectation = serde_json::from_slice(&fs::read(directory.join(EXPECTATION_FILE))?)?;
    Ok((cluster, expected))
}

fn extract_converted_fixture(fixture_name: &str) -> Result<(LocalCluster, Expectation)> {
    let (cluster, expected) = extract_fixture(&locate_fixture(fixture_name))?;
    convert_directories(&cluster).map(|()| (cluster, expected))
}

fn check_export(cluster: &LocalCluster, name: &str, window: &Window) -> Result<NbdClient> {
    let command = if name.contains('@') { "snapshot" } else { "volume" };
    let mut client = NbdClient::connect(&run_line(cluster, &format!("{command} uri {}", name.replace('@', " ")))?)?;
    let digest = blake3::hash(&client.read_at(window.offset, window.length)?).to_string();
    ensure!(digest == window.digest, "export={name} has other content");
    Ok(client)
}

/// Restores each backup after this build has added another one to the repository.
fn check_backups(cluster: &LocalCluster, expected: &Expectation) -> Result<()> {
    if expected.backups.is_empty() {
        return Ok(());
    }
    for command in ["create archived --name later", "verify"] {
        run_line(cluster, &format!("backup {command} {BACKUP_OPTIONS}"))?;
    }
    expected.backups.iter().try_for_each(|(name, window)| {
        run_line(cluster, &format!("backup restore {name} restored-{name} {BACKUP_OPTIONS}"))?;
        check_export(cluster, &format!("restored-{name}"), window).map(drop)
    })
}

fn wait_for_conversion(cluster: &LocalCluster) -> Result<()> {
    wait_until(TIMEOUT, || {
        let status: Value = serde_json::from_str(&run_line(cluster, "status --json")?)?;
        let volume_count = &status["converting_volume_count"];
        ensure!(volume_count == 0, "converting_volume_count={volume_count}");
        Ok(())
    })
}

/// Only the directories of a finalized release 0.3.1 or later open without `tervol-migrate`.
fn check_fixture(archive_path: &Path, needs_conversion: bool) -> Result<()> {
    let (cluster, expected) = extract_fixture(archive_path)?;
    if needs_conversion {
        assert_error(cluster.start_node("controller-1"), "`tervol-migrate --directory");
        convert_directories(&cluster)?;
    }
    cluster.start_all_nodes()?;
    if needs_conversion {
        run_lines_with_retries(&cluster, &["recovery admit gateway-1"])?;
    }
    for (command, expected) in &expected.outputs {
        let actual = serde_json::from_str(&run_line(&cluster, &format!("{command} --json"))?)?;
        ensure!(contains_fields(&actual, expected), "{command}: expected {expected}, got {actual}");
    }
    expected.undo_commands.iter().try_for_each(|command| run_line(&cluster, command).map(drop))?;
    let mut written_exports = expected.exports.clone();
    for (name, window) in &mut written_exports {
        let is_volume = !name.contains('@');
        if is_volume && !archive_path.to_string_lossy().ends_with("-0.1.0.tar.gz") {
            // The killed gateway of the archive holds the volume, and had another `socket_path`. Version 0.1.0 did not
            // record that, so its attachments must continue without an operator.
            run_line(&cluster, &format!("volume detach {name} --force"))?;
            run_line(&cluster, &format!("volume attach {name} --allow-plain-name"))?;
        }
        let mut client = check_export(&cluster, name, window)?;
        if is_volume {
            let mut content = client.read_at(window.offset, window.length)?;
            content[..512].fill(8);
            client.write_at(window.offset, &content[..512])?;
            window.digest = blake3::hash(&content).to_string();
            cluster.wait_until_healthy(name, TIMEOUT)?;
            wait_for_conversion(&cluster)?;
            run_line(&cluster, &format!("volume verify {name}"))?;
        }
    }
    check_backups(&cluster, &expected)?;
    // A rebuild or repair could hide one unreadable directory.
    for counter in ["rollbacks_detected", "damaged_reads", "repairs"] {
        ensure!(cluster.sum_counter(counter)? == 0, "{counter} is not zero");
    }
    ensure!(!run_line(&cluster, "events --limit 1000 --json")?.contains("vote_lost"), "a replica lost its vote");
    rebuild_each_server(&cluster)?;
    written_exports.iter().try_for_each(|(name, window)| check_export(&cluster, name, window).map(drop))?;
    cluster.close();
    Ok(())
}

/// Empties each server in turn, so that only rebuilt replicas remain.
fn rebuild_each_server(cluster: &LocalCluster) -> Result<()> {
    let wait_for_volumes = |is_healthy| {
        wait_until(TIMEOUT, || {
            let volumes = cluster.list_volume_statuses()?;
            let other = volumes.iter().find(|volume| (volume.health == Health::Healthy) != is_healthy);
            ensure!(other.is_none(), "expected is_healthy={is_healthy} for volume={other:?}");
            Ok(volumes)
        })
    };
    wait_for_volumes(true)?;
    for server in cluster.list_node_names("server")? {
        cluster.kill_node(&server)?;
        wait_for_volumes(false)?;
        cluster.wipe_node(&server)?;
        cluster.start_node(&server)?;
        for volume in wait_for_volumes(true)? {
            run_line(cluster, &format!("volume verify {}", volume.name))?;
        }
    }
    Ok(())
}

#[test]
fn open_generated_fixture() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let archive_path = directory.path().join("stored-data.tar.gz");
    let output_path = std::env::var_os("TERVOL_FIXTURE_OUTPUT");
    // The pending rollback depends on timing, so only an archive that is kept has it. The check proves that it has started.
    build_fixture(&archive_path, output_path.is_some())?;
    check_fixture(&archive_path, false)?;
    if let Some(output_path) = output_path {
        fs::copy(&archive_path, output_path)?;
    }
    Ok(())
}

#[test]
fn recover_controllers_from_released_directories() -> Result<()> {
    let (cluster, expected) = extract_converted_fixture("stored-data-0.1.0")?;
    let survivor = cluster.get_scratch_directory().join("survivor");
    fs::rename(cluster.get_node("controller-1")?.data_directory, &survivor)?;
    ["controller-2", "controller-3"].into_iter().try_for_each(|name| cluster.wipe_node(name))?;
    cluster.list_nodes()?.iter().try_for_each(|node| cluster.start_node(&node.name))?;
    run_line(&cluster, &format!("recovery start --server-count 3 --from-directory {}", survivor.display()))?;
    run_line(&cluster, "grant add gateway-1 *")?;
    run_line(&cluster, "recovery admit gateway-1")?;
    ensure!(run_line(&cluster, "credentials list-revoked")?.contains("former-admin"), "the revocation is lost");
    for (name, window) in &expected.exports {
        check_export(&cluster, name, window)?;
    }
    for volume in cluster.list_volume_statuses()? {
        cluster.wait_until_healthy(&volume.name, TIMEOUT)?;
        wait_for_conversion(&cluster)?;
        run_line(&cluster, &format!("volume verify {}", volume.name))?;
    }
    cluster.close();
    Ok(())
}

/// That release records no clean stop, so no proof can replace the absent server.
#[test]
fn elect_without_absent_server_after_migration() -> Result<()> {
    let (cluster, _) = extract_converted_fixture("stored-data-ca7fcc2")?;
    cluster
        .list_nodes()?
        .iter()
        .filter(|node| node.name != "server-3")
        .try_for_each(|node| cluster.start_node(&node.name))?;
    let plan = wait_until(TIMEOUT, || {
        let plan: Value = serde_json::from_str(&run_line(&cluster, "recovery resume --json")?)?;
        ensure!(plan["lock"].is_null() && plan["registering_server_count"] == 0, "plan={plan} is not final");
        Ok(plan)
    })?;
    tervol_harness::known_issue::expect_known_failure("the volumes wait", || {
        wait_until(Duration::from_secs(3), || {
            let volumes = cluster.list_volume_statuses()?;
            ensure!(
                volumes.iter().all(|volume| volume.primary.as_ref().is_some_and(|name| name != "server-3")),
                "the volumes wait: {plan}"
            );
            Ok(())
        })
    })?;
    cluster.close();
    Ok(())
}

fn run_lines_with_retries(cluster: &LocalCluster, lines: &[&str]) -> Result<()> {
    lines.iter().try_for_each(|line| wait_until(TIMEOUT, || run_line(cluster, line)).map(drop))
}

/// Defines a test for each archive, so that they run in parallel.
macro_rules! define_fixture_tests {
    ($($test_name:ident: $fixture_name:literal,)*) => {
        $(#[test]
        fn $test_name() -> Result<()> {
            check_fixture(&locate_fixture($fixture_name), $fixture_name != "stored-data-0.3.1")
        })*

        #[test]
        fn test_every_committed_fixture() -> Result<()> {
            let tested_paths = [$($fixture_name),*].map(locate_fixture);
            for entry in fs::read_dir(FIXTURE_DIRECTORY)? {
                let path = entry?.path();
                ensure!(path.ends_with("README.md") || tested_paths.contains(&path), "path={path:?} has no test");
            }
            Ok(())
        }
    };
}

define_fixture_tests! {
    open_stored_data_of_5c46859: "stored-data-0.1.0",
    open_used_cluster_of_5c46859: "used-cluster-0.1.0",
    open_stored_data_of_ca7fcc2: "stored-data-ca7fcc2",
    open_upgraded_cluster_of_ca7fcc2: "upgraded-cluster-ca7fcc2",
    open_stored_data_of_7eea42ae: "stored-data-0.3.0",
    open_stored_data_of_5d5b333d: "stored-data-0.3.1",
    open_converting_cluster_of_5d5b333d: "converting-cluster-0.3.1",
}
