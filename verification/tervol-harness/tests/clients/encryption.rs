//! The manual's commands for encryption at rest and for the live import.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tervol_harness::faults::{FaultCluster, FaultOptions};
use tervol_harness::linux_guest::LinuxGuest;
use tervol_harness::process::run_command;
use tervol_harness::wait_until;

use crate::failover::{TIMEOUT, wait_for_progress};
use crate::linux_guest::{check_workload, count_steps, start_workload};
use crate::migration::{Monitor, start_qemu_with_disk};

const ENCRYPTION_PAGE: &str = include_str!("../../../../docs/encryption.md");

fn get_code_block(page: &'static str, heading: &str, language: &str) -> &'static str {
    let section = page.split_once(&format!("# {heading}\n")).unwrap().1;
    section.split_once(&format!("```{language}\n")).unwrap().1.split_once("```").unwrap().0
}

#[test]
fn store_no_plain_data_on_a_server_disk_with_dm_crypt() -> Result<()> {
    let mut guest = LinuxGuest::boot_with_programs(&["cryptsetup", "mkfs.ext4", "gnu-grep=grep"])?;
    guest.run_command("truncate -s 1G /tmp/disk; losetup /dev/loop0 /tmp/disk")?;
    for line in get_code_block(ENCRYPTION_PAGE, "Under the servers", "sh").lines() {
        guest.run_command(&format!("DISK=/dev/loop0; {line}"))?;
    }
    guest.run_command("mkdir /srv/disk1/cluster; ln -s /srv/disk1/cluster /tmp")?;
    guest.run_command(
        "tervol cluster up --directory /srv/disk1/cluster --servers 3 --wal-size 16MiB --failure-timeout 5s",
    )?;
    guest.run_command("yes confidential | head -c 1048576 >/tmp/data; tervol volume import db /tmp/data")?;
    guest.run_command("tervol volume verify db; tervol volume export db - | cmp /tmp/data")?;
    guest.run_command(
        "tervol cluster down --directory /srv/disk1/cluster; gnu-grep -rq confidential /srv/disk1; sync",
    )?;
    guest.run_command("gnu-grep -c confidential /tmp/disk | grep -x 0").map(drop)
}

fn wait_for_job_status(monitor: &mut Monitor, expected: Value) -> Result<()> {
    wait_until(TIMEOUT, || {
        let jobs = monitor.execute_command("query-jobs", json!({}))?;
        ensure!(jobs[0]["status"] == expected, "jobs={jobs}, expected status={expected}");
        Ok(())
    })
}

fn execute_commands(monitor: &mut Monitor, text: &str) -> Result<()> {
    serde_json::Deserializer::from_str(text).into_iter::<Value>().try_for_each(|command| {
        let command = command?;
        let name = command["execute"].as_str().context("the command has no name")?;
        monitor.execute_command(name, command["arguments"].clone())?;
        wait_for_job_status(monitor, if name == "blockdev-mirror" { json!("ready") } else { Value::Null })
    })
}

#[test]
fn import_running_guest_and_move_it_to_luks() -> Result<()> {
    let cluster = FaultCluster::start(&FaultOptions::default())?;
    let directory = cluster.get_scratch_directory().display().to_string();
    let run_script = |script: &str| {
        let script = format!("PATH=$PWD:$PATH:/usr/sbin:/sbin; export TERVOL_CONFIG=cluster/client.toml; {script}");
        run_command(cluster.get_network().create_command("bash").current_dir(&directory).args(["-ec", &script]))
    };
    run_script("mkfs.ext4 -q -b 4096 local.img 128M; tervol volume create db --size 128MiB")?;
    run_script(get_code_block(ENCRYPTION_PAGE, "In QEMU", "sh"))?;
    let uri = cluster.run_tervol(&["volume", "uri", "db"])?;
    let socket_path = uri.trim().split_once("socket=").context("the URI has no socket")?.1;
    let replace_paths = |text: &str| text.replace("/run/tervol/nbd.sock", socket_path).replace("/etc/qemu", &directory);
    let import = replace_paths(get_code_block(include_str!("../../../../docs/volumes.md"), "Live import", "json"));
    let second_mirror =
        String::from_iter(import.lines().skip(2)).replace("imported", "vault").replace("disk", "imported");
    let encryption = replace_paths(get_code_block(ENCRYPTION_PAGE, "In QEMU", "json")) + &second_mirror;

    let (mut guest, mut monitor) = start_qemu_with_disk(&cluster, "monitor", &format!("{directory}/local.img"), None)?;
    start_workload(&mut guest)?;
    for (commands, node_name) in [(import, "imported"), (encryption, "vault")] {
        wait_for_progress(&mut || count_steps(&mut guest))?;
        execute_commands(&mut monitor, &commands)?;
        assert_eq!(monitor.execute_command("query-block", json!({}))?[0]["inserted"]["node-name"], node_name);
        guest.run_command(&format!("echo confidential >/mnt/{node_name}; sync"))?;
    }
    cluster.restart_node("gateway-1")?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    check_workload(guest)?;

    let match_counts = run_script(
        "for name in db vault; do tervol volume export --allow-attached $name $name.img >&2; done
         qemu-img convert --object secret,id=key,file=vault.key --image-opts driver=luks,key-secret=key,file.filename=vault.img plain.img
         for name in local db vault plain; do grep --text --only-matching confidential $name.img | wc --lines; done",
    )?;
    assert_eq!(match_counts, "0\n1\n0\n2\n");
    run_command(Command::new("e2fsck").arg("-fn").arg(format!("{directory}/plain.img")))?;
    cluster.close()
}
