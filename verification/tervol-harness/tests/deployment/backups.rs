//! `tervol backup`, with a directory and with MinIO.

mod failures;

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use serde_json::Value;
use tervol_harness::backup::TestRepository;
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::process::{ChildGuard, locate_binary, run_command};
use tervol_harness::{LocalCluster, Role, wait_until};

const MIB: u64 = 1 << 20;

fn run_line(cluster: &LocalCluster, line: &str) -> Result<String> {
    cluster.run_tervol(&Vec::from_iter(line.split(' ')))
}

fn read_json(cluster: &LocalCluster, line: &str) -> Result<Value> {
    Ok(serde_json::from_str(&run_line(cluster, &format!("{line} --json"))?)?)
}

fn check_refusal(cluster: &LocalCluster, line: &str, expected: &str) -> Result<()> {
    cluster.check_refusal(&Vec::from_iter(line.split(' ')), expected)
}

fn spawn_line(cluster: &LocalCluster, line: &str) -> Result<ChildGuard> {
    ChildGuard::spawn(cluster.create_tervol_command().args(line.split(' ')).stdout(Stdio::null()))
}

fn wait_for_json(cluster: &LocalCluster, line: &str, condition: impl Fn(&Value) -> bool) -> Result<()> {
    wait_until(STEP_TIMEOUT, || {
        let value = read_json(cluster, line)?;
        condition(&value).then_some(()).with_context(|| format!("`{line}` printed {value}"))
    })
}

fn write_random_data(cluster: &LocalCluster, volume: &str, offset: u64, length: u64) -> Result<()> {
    let mut data = vec![0; length as usize];
    rand::rng().fill_bytes(&mut data);
    Ok(cluster.connect_export(volume)?.write_at(offset, &data)?)
}

fn wait_for_snapshot_reads(cluster: &LocalCluster) -> Result<()> {
    let expected_count = cluster.sum_counter("snapshot_reads")? + 3;
    wait_until(STEP_TIMEOUT, || {
        (cluster.sum_counter("snapshot_reads")? >= expected_count).then_some(()).context("no reads")
    })
}

#[test]
fn restore_backups_across_trims_rollbacks_resizes_and_reused_names() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    let run = |line: &str| run_line(&cluster, line);
    let run_detached = |line: &str| wait_until(STEP_TIMEOUT, || run(line));
    let mut contents = Vec::new();
    let mut create_backup = |expected_mib: u64| {
        let result = read_json(&cluster, &format!("backup create db --name b{}", contents.len()))?;
        contents.push(cluster.read_export("db")?);
        ensure!(result["uploaded_bytes"].as_u64().map(|bytes| bytes / MIB) == Some(expected_mib), "result={result}");
        Ok(())
    };
    run("backup init")?;
    run("volume create db --size 16MiB")?;
    create_backup(0)?;
    write_random_data(&cluster, "db", 0, 12 * MIB)?;
    run("snapshot create db first")?;
    create_backup(12)?;
    write_random_data(&cluster, "db", MIB + 512, MIB)?;
    cluster
        .connect_export("db")?
        .execute_command(tervol_nbd::client::Command::Trim { offset: 9 * MIB, length: 1 << 20 })?;
    create_backup(1)?;
    run("volume resize db --size 24MiB")?;
    wait_until(STEP_TIMEOUT, || write_random_data(&cluster, "db", 15 * MIB, 3 * MIB))?;
    create_backup(3)?;
    run_detached("snapshot rollback db first")?;
    create_backup(2)?;

    let snapshots = read_json(&cluster, "snapshot list db")?;
    ensure!(snapshots.as_array().map(Vec::len) == Some(2), "earlier snapshots remain: {snapshots}");
    let base = snapshots[1]["name"].as_str().context("the snapshot has no name")?;
    run(&format!("snapshot delete db {base}"))?;
    write_random_data(&cluster, "db", 0, MIB)?;
    run(&format!("snapshot create db {base}"))?;
    create_backup(12)?;
    run_detached("volume delete db --purge --with-snapshots")?;
    run("volume create db --size 24MiB")?;
    write_random_data(&cluster, "db", 4 * MIB, 2 * MIB)?;
    create_backup(2)?;

    check_refusal(&cluster, "backup create db --name b1", "already exists")?;
    check_refusal(&cluster, "backup restore b1", "already exists")?;
    run("backup prune b1")?;
    for (index, expected) in contents.iter().enumerate().filter(|(index, _)| *index != 1) {
        run(&format!("backup restore b{index} copy{index}"))?;
        cluster.check_export(&format!("copy{index}"), expected)?;
    }
    check_refusal(&cluster, "backup restore b2 copy2", "already exists")?;
    cluster.close();
    Ok(())
}

/// The changes lie at the borders of windows. One query per window would be 601 for each command.
#[test]
fn transfer_scattered_changes_of_a_large_volume() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    let run = |line: &str| run_line(&cluster, line);
    let offsets = [1, 5, 21, 22, 85, 300, 301, 600].map(|window: u64| (window << 30) - 4096);
    run("backup init")?;
    run("volume create db --size 614401MiB")?;
    let stream_path = cluster.get_scratch_directory().join("stream").display().to_string();
    for (round, base_option) in [(0, ""), (1, " --base s0")] {
        offsets.iter().skip(round).try_for_each(|offset| write_random_data(&cluster, "db", *offset, 8192))?;
        run(&format!("backup create db --name b{round}"))?;
        run(&format!("snapshot create db s{round}"))?;
        run(&format!("snapshot export db s{round} {stream_path}{round}{base_option}"))?;
        run(&format!("snapshot import streamed {stream_path}{round}"))?;
    }
    let read_count = cluster.sum_counter("snapshot_reads")?;
    ensure!(read_count < 200, "read_count={read_count}");
    run("backup restore b1 restored")?;
    let read_changes = |name| {
        let mut client = cluster.connect_export(name)?;
        offsets.iter().map(|offset| Ok(client.read_at(*offset, 8192)?)).collect::<Result<Vec<_>>>()
    };
    let expected = read_changes("db")?;
    ensure!(read_changes("restored")? == expected && read_changes("streamed")? == expected, "a change is missing");
    cluster.close();
    Ok(())
}

#[test]
fn create_no_volume_from_a_damaged_backup_or_with_a_wrong_key() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", 20 * MIB)?.fill()?;
    run_line(&cluster, "backup init")?;
    run_line(&cluster, "backup create db --name first")?;

    let key_path = cluster.get_scratch_directory().join("other.key");
    check_refusal(&cluster, &format!("backup init --key-file {}", key_path.display()), "already exists")?;
    ensure!(!key_path.exists(), "a key was created for an existing repository");
    fs::write(&key_path, "ab".repeat(32))?;
    for line in ["list", "verify", "create db", "restore first copy", "prune first"] {
        check_refusal(&cluster, &format!("backup {line} --key-file {}", key_path.display()), "wrong key")?;
    }

    let paths = run_command(Command::new("find").arg(repository.get_path()).args(["-name", "*.pack"]))?;
    let path = paths.lines().next().context("the backup has no pack")?;
    let mut object = fs::read(path)?;
    object[1000] ^= 1;
    for (replacement, expected) in [(Some(object), "fails authentication"), (None, "is missing")] {
        replacement.map_or_else(|| fs::remove_file(path), |object| fs::write(path, object))?;
        check_refusal(&cluster, "backup verify", expected)?;
        check_refusal(&cluster, "backup restore first copy", expected)?;
        check_refusal(&cluster, "volume show copy", "does not exist")?;
    }
    for line in ["create db --full --name second", "prune first", "verify", "restore second copy"] {
        run_line(&cluster, &format!("backup {line}"))?;
    }
    cluster.check_export("copy", &cluster.read_export("db")?)?;
    cluster.close();
    Ok(())
}

/// At 100 kB/s, a command would take longer than this test.
#[test]
fn resume_backup_and_restore_after_crashes() -> Result<()> {
    let repository = TestRepository::new(true)?;
    let cluster = repository.start_cluster(3)?;
    let mut minio = repository.start_minio(&cluster)?;
    cluster.create_volume("db", 40 * MIB)?.fill()?;
    let expected = cluster.read_export("db")?;
    run_line(&cluster, "backup init")?;

    let command = spawn_line(&cluster, "backup create db --name first --max-rate 100kB")?;
    wait_for_json(&cluster, "top", |top| {
        let has_snapshot_reads = |server: &Value| server["snapshot_read_bytes_per_second"].as_u64() > Some(0);
        top["volumes"][0]["name"] == "db"
            && top["servers"].as_array().is_some_and(|servers| servers.iter().any(has_snapshot_reads))
    })?;
    drop(command);
    assert_eq!(read_json(&cluster, "backup list")?[0]["state"], "incomplete");
    check_refusal(&cluster, "backup restore first copy", "is incomplete")?;
    check_refusal(&cluster, "backup prune first", "--force")?;
    write_random_data(&cluster, "db", 0, MIB)?;

    // Each attempt may fail or succeed, but the last one must succeed.
    let mut command = spawn_line(&cluster, "backup create db --name first --max-rate 2MB")?;
    wait_for_snapshot_reads(&cluster)?;
    cluster.restart_node("gateway-1")?;
    if !command.wait()?.success() {
        run_line(&cluster, "backup create db --name first")?;
    }
    let mut command = spawn_line(&cluster, "backup create db --name second --max-rate 10MB")?;
    let primary = cluster.find_server("db", Role::Primary)?;
    cluster.restart_node(&primary)?;
    drop(minio);
    minio = repository.start_minio(&cluster)?;
    if !command.wait()?.success() {
        run_line(&cluster, "backup create db --name second")?;
    }

    let command = spawn_line(&cluster, "backup restore first copy --max-rate 100kB")?;
    wait_for_json(&cluster, "volume show copy", |volume| volume["used_bytes"].as_u64() > Some(0))?;
    assert_eq!(read_json(&cluster, "backup prune --keep-last 1")?["kept_for_restore"][0], "first");
    drop(command);
    ensure!(cluster.connect_export("copy").is_err(), "an incomplete volume accepts a client");
    check_refusal(&cluster, "backup restore second copy", "already exists")?;
    let mut command = spawn_line(&cluster, "backup restore first copy --max-rate 20MB")?;
    cluster.restart_node(&cluster.find_server("copy", Role::Primary)?)?;
    command.wait_for_success(STEP_TIMEOUT)?;
    cluster.check_export("copy", &expected)?;

    assert_eq!(read_json(&cluster, "backup prune --keep-last 1")?["removed"][0], "first");
    run_line(&cluster, "backup restore second db=latest")?;
    cluster.check_export("latest", &cluster.read_export("db")?)?;
    drop(minio);
    cluster.close();
    Ok(())
}

/// Runs `script` in the scratch directory, with the environment of the cluster's commands.
pub(crate) fn run_script(cluster: &LocalCluster, script: &str) -> Result<String> {
    let template = cluster.create_tervol_command();
    let mut command = cluster.get_network().create_command("bash");
    command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?)))).env("BINARY", locate_binary()?);
    let script = format!("set -eu; cd \"$0\"; tervol() {{ \"$BINARY\" \"$@\"; }}\n{script}");
    run_command(command.args(["-c", &script]).arg(cluster.get_scratch_directory()))
}

fn read_file(path: &str) -> std::io::Result<String> {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path))
}

/// Returns the commands of the packaged service, which write their metrics to `db.prom`.
fn list_service_commands() -> Result<Vec<String>> {
    let unit = read_file("packaging/systemd/tervol-backup@.service")?.replace("/var/lib/tervol-backup/%i", "db");
    let lines = unit.lines().filter(|line| line.starts_with("Exec"));
    Ok(lines.filter_map(|line| Some(line.split_once("/usr/bin/")?.1.into())).collect())
}

#[test]
fn run_the_commands_of_the_manual_and_the_service() -> Result<()> {
    let repository = TestRepository::new(true)?;
    let cluster = repository.start_cluster(3)?;
    let _minio = repository.start_minio(&cluster)?;
    ["db", "db-wal"].iter().try_for_each(|name| cluster.create_volume(name, MIB)?.fill())?;
    let page = read_file("docs/backups.md")?;
    run_script(&cluster, &String::from_iter(page.split("```").filter_map(|block| block.strip_prefix("sh\n"))))?;
    cluster.check_export("db-copy", &cluster.read_export("db")?)?;

    run_line(&cluster, "backup init")?;
    let (commands, settings) = (list_service_commands()?, read_file("packaging/examples/backup.env")?);
    let settings = settings.lines().filter(|line| !line.starts_with("AWS_") && !line.starts_with("TERVOL_"));
    let script = Vec::from_iter(settings.chain(commands.iter().map(String::as_str))).join("\n");
    run_script(&cluster, &format!("{script}\n{script}\npromtool check metrics <db.prom"))?;
    let time =
        &read_json(&cluster, "backup list")?.as_array().and_then(|list| list.last().cloned()).unwrap()["unix_seconds"];
    let metrics = fs::read_to_string(cluster.get_scratch_directory().join("db.prom"))?;
    ensure!(
        metrics.contains("\ntervol_backup_timestamp_seconds{")
            && metrics.contains(&format!("volume=\"db\"}} {time}\n")),
        "{metrics}"
    );
    cluster.close();
    Ok(())
}

#[test]
fn prune_and_restore_on_a_full_disk() -> Result<()> {
    let repository = TestRepository::new(false)?;
    let cluster = repository.start_cluster(3)?;
    cluster.create_volume("db", 4 * MIB)?.fill()?;
    let script = "export TERVOL_BACKUP_REPOSITORY=disk; mount --mkdir --types tmpfs --options size=12m none disk
        tervol backup init
        tervol backup create db --name first
        tervol backup create db --name second --full
        tervol backup create db --name third --full 2>&1 | grep 'incomplete.*No space left'
        cat /dev/zero >disk/filler || true
        tervol backup restore first copy
        tervol backup prune first
        rm disk/filler
        tervol backup create db --name third
        tervol backup verify second third";
    run_script(&cluster, &format!("export -f tervol; unshare --mount bash -eu <<'SCRIPT'\n{script}\nSCRIPT"))?;
    cluster.check_export("copy", &cluster.read_export("db")?)?;
    cluster.close();
    Ok(())
}
