//! A Linux guest with ext4 on a volume.

use std::process::Command;

use anyhow::{Result, ensure};
use tervol_harness::linux_guest::LinuxGuest;
use tervol_harness::process::run_command;

use crate::failover::{ClientCluster, wait_for_progress};

/// Keeps replacing 24 files, trims what that frees, and checks each new file from the disk. The expected hashes stay in
/// the guest's memory.
const WORKLOAD: &str = "step=0; \
    while [ ! -e /tmp/stop ]; do \
        name=$((step % 24)); \
        head -c $((RANDOM * 32 + 1)) /dev/urandom >/tmp/data; \
        echo \"$(md5sum </tmp/data | cut -c1-32)  /mnt/$name\" >/tmp/$name.md5; \
        dd if=/tmp/data of=/mnt/new bs=64k conv=fsync status=none; \
        mv /mnt/new /mnt/$name; \
        [ $((step % 4)) != 0 ] || fstrim /mnt; \
        echo 1 >/proc/sys/vm/drop_caches; \
        md5sum -cs /tmp/$name.md5; \
        step=$((step + 1)); \
        echo >>/tmp/steps; \
    done";

pub fn create_file_system(cluster: &ClientCluster) -> Result<()> {
    let image_path = cluster.get_scratch_directory().join("empty.img");
    run_command(Command::new("mkfs.ext4").args(["-q", "-b", "4096"]).arg(&image_path).arg("128M"))?;
    run_command(Command::new("nbdcopy").arg(&image_path).arg(&cluster.uri)).map(drop)
}

pub fn start_workload(guest: &mut LinuxGuest) -> Result<()> {
    guest.run_command("mount /dev/vda /mnt; touch /tmp/steps; head -c 8388608 /dev/urandom >/mnt/old")?;
    guest.run_command("md5sum /mnt/old >/tmp/old.md5; sync")?;
    guest.run_command(&format!("echo '{WORKLOAD}' >/tmp/workload"))?;
    guest.run_command("(set +e; sh -e /tmp/workload >/tmp/log 2>&1; echo $? >/tmp/exit) &").map(drop)
}

pub fn count_steps(guest: &mut LinuxGuest) -> Result<u64> {
    Ok(guest.run_command("cat /tmp/log; test ! -e /tmp/exit; wc -l </tmp/steps")?.trim().parse()?)
}

/// Stops the workload, checks its files and the kernel's log, and powers the guest off.
pub fn check_workload(mut guest: LinuxGuest) -> Result<()> {
    guest.run_command(
        "touch /tmp/stop; until [ -s /tmp/exit ]; do sleep 0.1; done; cat /tmp/log; grep -x 0 /tmp/exit",
    )?;
    guest.run_command("umount /mnt; echo 3 >/proc/sys/vm/drop_caches; mount /dev/vda /mnt")?;
    guest.run_command("cat /tmp/*.md5 | md5sum -c; umount /mnt")?;
    let kernel_log = guest.run_command("dmesg")?;
    ensure!(!kernel_log.contains("I/O error") && !kernel_log.contains("EXT4-fs error"), "kernel_log={kernel_log}");
    guest.power_off()
}

#[test]
fn keep_file_system_through_failover_rebuild_and_gateway_crash() -> Result<()> {
    let cluster = ClientCluster::start(128 << 20)?;
    create_file_system(&cluster)?;
    let mut guest = LinuxGuest::boot(&cluster.uri, &[])?;
    start_workload(&mut guest)?;
    cluster.replace_primary(&mut || count_steps(&mut guest))?;
    cluster.restart_node("gateway-1")?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    check_workload(guest)?;
    cluster.finish(|path| run_command(Command::new("e2fsck").arg("-fn").arg(path)).map(drop))
}
