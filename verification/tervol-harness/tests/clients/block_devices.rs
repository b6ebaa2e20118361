//! `volume map` with a real kernel. The whole cluster runs in the virtual machine.

use anyhow::{Result, ensure};
use tervol_harness::linux_guest::LinuxGuest;

const KILL_GATEWAY: &str = "pkill -9 -f 'tervol [g]ateway'; while pgrep -f 'tervol [g]ateway'; do sleep 0.1; done";
const START_GATEWAY: &str = "tervol cluster start-node --directory /tmp/cluster gateway-1";

fn start_cluster() -> Result<LinuxGuest> {
    let mut guest = LinuxGuest::boot_with_programs(&["fio", "mkfs.ext4", "resize2fs", "e2fsck", "pgrep", "pkill"])?;
    // Emulation slows the nodes. On a busy host, the default timeout then prevents a stable Raft leader.
    guest.run_command(
        "tervol cluster up --directory /tmp/cluster --servers 4 --failure-timeout 5s --replacement-delay 2s --wal-size 16MiB",
    )?;
    Ok(guest)
}

fn check_refusal(guest: &mut LinuxGuest, command: &str, expected: &str) -> Result<()> {
    let output = guest.run_command(&format!("if {command} 2>&1; then exit 1; fi"))?;
    ensure!(output.contains(expected), "command={command:?} output={output:?} expected={expected:?}");
    Ok(())
}

#[test]
fn run_the_commands_of_the_manual_and_refuse_unsafe_ones() -> Result<()> {
    let guest = &mut start_cluster()?;
    let manual = include_str!("../../../../docs/block-devices.md");
    for line in manual.lines().skip_while(|line| *line != "```sh").skip(1).take_while(|line| *line != "```") {
        guest.run_command(line)?;
        if line == "tervol volume list-mapped" {
            assert_eq!(guest.run_command("cat /sys/block/nbd0/size /sys/block/nbd[01]/ro")?, "2097152\n0\n1\n");
            assert_eq!(guest.run_command("tervol volume map files")?, "/dev/nbd0\n");
            check_refusal(guest, "tervol volume unmap files", "unmount it first")?;
        }
    }
    assert_eq!(guest.run_command("tervol volume list-mapped --json")?, "[]\n");
    check_refusal(guest, "tervol volume unmap files", "is not mapped")?;
    check_refusal(guest, "tervol volume map missing", "does not exist")?;

    guest.run_command("tervol volume map files; dd if=/dev/urandom of=/tmp/data bs=1M count=1")?;
    guest.run_command("exec 3</dev/nbd0; sleep 1000 & echo $! >/tmp/pid; cat /tmp/data >/dev/nbd0")?;
    check_refusal(guest, "tervol volume unmap /dev/nbd0", "is open in the process")?;
    guest.run_command("kill -9 $(cat /tmp/pid); tervol volume unmap /dev/nbd0")?;
    guest.run_command("head -c 1048576 $(tervol volume map files) | cmp /tmp/data")?;

    guest.run_command("tervol volume attach files --token-only")?;
    let stale_write = "dd if=/dev/zero of=/dev/nbd0 bs=4096 count=1 oflag=direct";
    check_refusal(guest, stale_write, "Input/output error")?;
    guest.run_command("head -c 1048576 $(tervol volume map files --force) | cmp /tmp/data")?;
    check_refusal(guest, "tervol volume unmap files", "pass the path of one")?;
    guest.run_command("tervol volume unmap /dev/nbd0; dd if=/tmp/data of=/dev/nbd1 bs=4096 count=1 oflag=direct")?;
    guest.run_command("tervol volume unmap files; tervol volume delete files --with-snapshots").map(drop)
}

#[test]
fn keep_file_system_through_crashes_rebuild_and_growth() -> Result<()> {
    let guest = &mut start_cluster()?;
    guest.run_command(
        "tervol volume create db --size 64MiB; mkfs.ext4 -q $(tervol volume map db); mount /dev/nbd0 /mnt",
    )?;
    let fio = "fio --name=load --directory=/mnt --size=4M --rw=randwrite --bsrange=4k-64k --direct=1 --ioengine=libaio \
        --iodepth=16 --fsync=32 --verify=crc32c --verify_fatal=1 --randrepeat=0 --output=/tmp/fio.log";
    guest.run_command(&format!(
        "(until [ -e /tmp/stop ]; do {fio} || cp /tmp/fio.log /tmp/failure; touch /tmp/round; done; touch /tmp/stopped) &"
    ))?;
    let kill_mapper = "pkill -9 -f 'tervol [m]apper'";
    // A stopped gateway has requests in flight when it is killed.
    let stop_gateway =
        "pkill -STOP -f 'tervol [g]ateway'; until grep '[1-9]' /sys/block/nbd0/inflight; do sleep 0.1; done";
    let replace_primary = "primary=$(tervol volume show db --json | grep '\"primary\"' | grep -o 'server-[0-9]'); \
        pkill -9 -f \"tervol [s]erver.*$primary\"; \
        while tervol volume show db --json | grep -e \"\\\"server\\\": \\\"$primary\" -e degraded; do sleep 1; done";
    let steps: [&[&str]; 6] = [
        &[stop_gateway, KILL_GATEWAY, START_GATEWAY],
        &["pkill -USR2 -f 'tervol [g]ateway'", replace_primary],
        &[kill_mapper],
        &["tervol volume resize db --size 128MiB", "resize2fs /dev/nbd0"],
        &[stop_gateway, KILL_GATEWAY, "sleep 5", START_GATEWAY, "tervol mapper 2>/tmp/mapper.log &"],
        &[KILL_GATEWAY, START_GATEWAY],
    ];
    for commands in steps {
        commands.iter().try_for_each(|command| guest.run_command(command).map(drop))?;
        guest.run_command("rm -f /tmp/round; until [ -e /tmp/round ]; do sleep 0.1; done")?;
    }
    guest.run_command("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done")?;
    guest.run_command("if cat /tmp/failure || dmesg | grep -e 'I/O error' -e 'EXT4-fs error'; then exit 1; fi")?;
    guest.run_command("[ $(df -m /mnt | awk 'END { print $2 }') -gt 100 ]")?;
    guest.run_command("umount /mnt; tervol volume unmap db; e2fsck -fn $(tervol volume map db)").map(drop)
}
