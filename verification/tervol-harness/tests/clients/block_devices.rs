//! `volume map` with a real kernel. The cluster runs outside the virtual machine, because emulation would slow it beyond its timeouts.

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tervol_harness::guest_relays::{boot_node, install_client_config, relay_gateway};
use tervol_harness::linux_guest::{Kernel, LinuxGuest};
use tervol_harness::process::{ChildGuard, locate_binary};
use tervol_harness::{ClusterOptions, LocalCluster, Role};

use crate::failover::TIMEOUT;

const WAIT_UNTIL_BLOCKED: &str = "until grep -q '^State:.D' /proc/$(cat /tmp/pid)/status; do sleep 0.1; done";
/// Stops the relay's process for each existing connection. New connections still work.
const PAUSE_CONNECTIONS: &str =
    "pgrep -P $(pgrep -o socat) >/tmp/relay-pids; kill -STOP $(cat /tmp/relay-pids) || true";

struct Machine {
    guest: LinuxGuest,
    _relays: Vec<ChildGuard>,
    cluster: LocalCluster,
}

fn start_cluster() -> Result<Machine> {
    start_cluster_with_kernel(Kernel::Default)
}

fn start_cluster_with_kernel(kernel: Kernel) -> Result<Machine> {
    // The cluster's namespace has no route to a package mirror.
    kernel.build_image()?;
    let extra_arguments = ["--wal-size", "16MiB"].map(String::from).into();
    let cluster = LocalCluster::start(ClusterOptions { extra_arguments, ..Default::default() })?;
    cluster.get_network().enter_namespace()?;
    let tervol = format!("tervol={}", locate_binary()?.display());
    let mut guest = boot_node(
        kernel,
        1,
        &["fio", "mkfs.ext4", "resize2fs", "e2fsck", "pgrep", "pkill", "dmsetup", "flock", &tervol],
        "",
        &[],
    )?;
    let credentials_path = cluster.get_cluster_directory().join("credentials/admin.pem");
    let mut relays = install_client_config(&cluster, &mut guest, &credentials_path)?;
    relays.push(relay_gateway(&cluster, 1)?);
    Ok(Machine { guest, _relays: relays, cluster })
}

fn check_refusal(guest: &mut LinuxGuest, command: &str, expected: &str) -> Result<()> {
    let output = guest.run_command(&format!("if {command} 2>&1; then exit 1; fi"))?;
    ensure!(output.contains(expected), "command={command:?} output={output:?} expected={expected:?}");
    Ok(())
}

#[test]
fn run_the_commands_of_the_manual_and_refuse_unsafe_ones() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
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
    guest.run_command("tervol volume unmap files; tervol volume delete files --with-snapshots")?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_file_system_through_crashes_rebuild_and_growth() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    guest.run_command(
        "tervol volume create db --size 64MiB; mkfs.ext4 -q $(tervol volume map db); mount /dev/nbd0 /mnt",
    )?;
    let fio = "fio --name=load --directory=/mnt --size=4M --rw=randwrite --bsrange=4k-64k --direct=1 --ioengine=libaio \
        --iodepth=16 --fsync=32 --verify=crc32c --verify_fatal=1 --randrepeat=0 --output=/tmp/fio.log";
    guest.run_command(&format!(
        "(until [ -e /tmp/stop ]; do {fio} || cp /tmp/fio.log /tmp/failure; touch /tmp/round; done; touch /tmp/stopped) &"
    ))?;
    let wait_for_round = "rm -f /tmp/round; until [ -e /tmp/round ]; do sleep 0.1; done";
    // A stopped gateway has requests in flight when it is killed.
    let kill_busy_gateway = |guest: &mut LinuxGuest| {
        cluster.pause_node("gateway-1")?;
        guest.run_command("until grep '[1-9]' /sys/block/nbd0/inflight; do sleep 0.1; done")?;
        cluster.kill_node("gateway-1")
    };
    kill_busy_gateway(guest)?;
    cluster.start_node("gateway-1")?;
    guest.run_command(wait_for_round)?;

    cluster.signal_node("gateway-1", Signal::USR2)?;
    let primary = cluster.find_server("db", Role::Primary)?;
    cluster.kill_node(&primary)?;
    cluster.wait_until_replaced("db", &primary, TIMEOUT)?;
    guest.run_command(wait_for_round)?;

    for command in ["pkill -9 -f 'tervol [m]apper'", "tervol volume resize db --size 128MiB; resize2fs /dev/nbd0"] {
        guest.run_command(command)?;
        guest.run_command(wait_for_round)?;
    }

    kill_busy_gateway(guest)?;
    guest.run_command("sleep 5")?;
    cluster.start_node("gateway-1")?;
    guest.run_command("tervol mapper 2>/tmp/mapper.log &")?;
    guest.run_command(wait_for_round)?;

    cluster.restart_node("gateway-1")?;
    guest.run_command(wait_for_round)?;
    guest.run_command("touch /tmp/stop; until [ -e /tmp/stopped ]; do sleep 0.1; done")?;
    guest.run_command("if cat /tmp/failure || dmesg | grep -e 'I/O error' -e 'EXT4-fs error'; then exit 1; fi")?;
    guest.run_command("[ $(df -m /mnt | awk 'END { print $2 }') -gt 100 ]")?;
    guest.run_command("umount /mnt; tervol volume unmap db; e2fsck -fn $(tervol volume map db)")?;
    cluster.close();
    Ok(())
}

#[test]
fn refuse_to_unmap_device_below_loop_device_or_with_another_name() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    guest.run_command("tervol volume create db --size 16MiB; tervol volume map db")?;
    guest.run_command("head -c 65536 /dev/urandom >/tmp/data; losetup /dev/loop0 /dev/nbd0")?;
    guest.run_command("exec 3</dev/loop0; sleep 1000 & echo $! >/tmp/pid; cat /tmp/data >/dev/loop0")?;
    check_refusal(guest, "tervol volume unmap db", "is open through")?;
    guest.run_command("sync /dev/loop0; kill -9 $(cat /tmp/pid); losetup -d /dev/loop0")?;
    guest.run_command("cp -a /dev/nbd0 /tmp/device; exec 3</tmp/device; sleep 1000 & echo $! >/tmp/pid")?;
    check_refusal(guest, "tervol volume unmap db", "is open through")?;
    // A refused command leaves the device connected after its last user has gone.
    guest.run_command("kill -9 $(cat /tmp/pid); while [ -e /proc/$(cat /tmp/pid)/fd/3 ]; do sleep 0.1; done")?;
    guest.run_command("dd if=/dev/nbd0 bs=65536 count=1 iflag=direct | cmp /tmp/data")?;

    // The flush of an unforced command waits for the gateway, and must not block a forced one.
    cluster.kill_node("gateway-1")?;
    guest.run_command("dd if=/tmp/data of=/tmp/device bs=65536 2>/dev/null & echo $! >/tmp/pid")?;
    guest.run_command(WAIT_UNTIL_BLOCKED)?;
    guest.run_command("tervol volume unmap db >/tmp/unmap.log 2>&1 & echo $! >/tmp/pid")?;
    guest.run_command(WAIT_UNTIL_BLOCKED)?;
    guest.run_command("tervol volume unmap db --force >/tmp/unmap.log 2>&1 &")?;
    guest.run_command("while [ -e /sys/block/nbd0/backend ]; do sleep 0.1; done")?;
    cluster.close();
    Ok(())
}

#[test]
fn write_cached_data_and_remove_devices_at_shutdown() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    guest.run_command(
        "tervol volume create db --size 16MiB; mkfs.ext4 -q $(tervol volume map db); mount /dev/nbd0 /mnt",
    )?;
    guest.run_command("mkdir /mnt/nested; mount -t tmpfs none /mnt/nested; head -c 65536 /dev/urandom >/tmp/data")?;
    guest.run_command("exec 3>/mnt/file; (sleep 2; cat /tmp/data >&3) &")?;
    guest.run_command("tervol mapper --remove-devices; test ! -e /sys/block/nbd0/backend")?;

    // A service that is still stopping writes its last file, through a device of the device mapper.
    guest.run_command(
        "dmsetup create --noudevsync linear --table \"0 32768 linear $(tervol volume map db --force) 0\"; mount /dev/dm-0 /mnt",
    )?;
    guest.run_command(
        "printf '#!/bin/sh\\n[ -e /tmp/stopped ] || { cp /tmp/data /mnt/last; touch /tmp/stopped; echo 7 db.service stop running; }' \
         >/bin/systemctl; chmod +x /bin/systemctl",
    )?;
    guest.run_command("tervol mapper --remove-devices; test ! -e /sys/block/nbd0/backend")?;
    guest
        .run_command("mount $(tervol volume map db --force) /mnt; cmp /tmp/data /mnt/file; cmp /tmp/data /mnt/last")?;
    cluster.close();
    Ok(())
}

#[test]
fn finish_shutdown_with_stalled_device_beside_writer() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    guest.run_command("tervol volume create stalled --size 16MiB; tervol volume map stalled")?;
    guest.run_command(
        "mkfs.ext4 -q /dev/nbd0; mkdir /mnt/stalled; mount /dev/nbd0 /mnt/stalled; echo lost >/mnt/stalled/file",
    )?;
    guest.run_command(PAUSE_CONNECTIONS)?;
    guest.run_command("tervol volume create healthy --size 16MiB; tervol volume map healthy")?;
    guest.run_command(
        "(exec 3</dev/nbd1; while dd if=/dev/zero of=/dev/nbd1 bs=4096 count=1 conv=fsync; do sleep 1; done) \
         </dev/null >/dev/null 2>&1 & true",
    )?;
    check_refusal(guest, "tervol mapper --remove-devices", "\"/dev/nbd1\"] were still in use or stalled")?;
    cluster.close();
    Ok(())
}

#[test]
fn keep_package_and_finish_shutdown_with_stalled_device() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    let format_mount = |name: &str| {
        format!(
            "tervol volume create {name} --size 16MiB; path=$(tervol volume map {name}); mkfs.ext4 -q $path; \
             mkdir /mnt/{name}; mount $path /mnt/{name}"
        )
    };
    guest.run_command(&format_mount("stalled"))?;
    guest.run_command("echo lost >/mnt/stalled/file")?;
    guest.run_command(PAUSE_CONNECTIONS)?;
    guest.run_command(&format_mount("healthy"))?;
    guest.run_command("echo kept >/mnt/healthy/file")?;

    let prerm =
        String::from_iter(include_bytes!("../../../../packaging/debian/prerm").map(|byte| format!("\\{byte:03o}")));
    guest.run_command(&format!("mkdir -p /run/systemd/system; printf '{prerm}' >/tmp/prerm"))?;
    check_refusal(guest, "sh /tmp/prerm remove", "Volumes are mapped")?;

    check_refusal(guest, "tervol mapper --remove-devices", "devices=[\"/dev/nbd0\"] were still in use or stalled")?;
    guest.run_command("mount $(tervol volume map healthy --force) /mnt/healthy; grep kept /mnt/healthy/file")?;
    cluster.close();
    Ok(())
}

#[test]
fn write_cached_data_of_loop_mounted_image_at_shutdown() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    guest.run_command(
        "tervol volume create db --size 256MiB; mkfs.ext4 -q -E lazy_itable_init=0 $(tervol volume map db); mount /dev/nbd0 /mnt",
    )?;
    guest.run_command("truncate -s 100M /mnt/image; mkfs.ext4 -q /mnt/image; mkdir /tmp/inner")?;
    // Without barriers and periodic writeback, only the removal flushes the image.
    let mount_image = |path| format!("losetup {path} /mnt/image; mount -o nobarrier {path} /tmp/inner");
    guest.run_command(&mount_image("/dev/loop0"))?;
    guest.run_command("sync; sync; echo 0 >/proc/sys/vm/dirty_writeback_centisecs")?;
    guest.run_command("head -c 4194304 /dev/urandom >/tmp/data; cp /tmp/data /tmp/inner/file")?;
    check_refusal(&mut guest, "tervol mapper --remove-devices", "were still in use")?;
    guest.run_command("tervol volume detach db --force; mount $(tervol volume map db) /mnt")?;
    guest.run_command(&mount_image("/dev/loop1"))?;
    guest.run_command("cmp /tmp/data /tmp/inner/file")?;
    cluster.close();
    Ok(())
}

#[test]
fn map_snapshot_again_after_its_device_has_failed() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    guest.run_command(
        "tervol volume create db --size 1MiB; tervol snapshot create db first; tervol volume map db@first",
    )?;
    guest.run_command("tervol grant remove gateway-1 '*'")?;
    guest.run_command("while dd if=/dev/nbd0 of=/dev/null bs=4096 count=1 iflag=direct; do sleep 0.1; done")?;
    guest.run_command("tervol grant add gateway-1 '*'")?;
    guest.run_command("dd if=$(tervol volume map db@first) of=/dev/null bs=4096 count=1 iflag=direct")?;
    cluster.close();
    Ok(())
}

#[test]
fn map_volume_with_token_only_if_this_machine_had_it() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    guest.run_command("tervol volume create db --size 1MiB")?;
    for command in ["tervol volume attach db --allow-plain-name", "tervol volume attach db"] {
        guest.run_command(command)?;
        check_refusal(guest, "tervol volume map db", "another client has the token")?;
    }
    // As at a reboot, the device goes and its token stays.
    guest.run_command("tervol volume map db --force; tervol mapper --remove-devices")?;
    guest.run_command("until tervol volume show db --json | grep '\"attachment\": null'; do sleep 0.1; done")?;
    guest.run_command("tervol volume map db")?;

    // A command that has timed out has recorded only its request.
    let lose_token = "tervol mapper --remove-devices; rm /var/lib/tervol/mapped/db; \
        until tervol volume show db --json | grep '\"attachment\": null'; do sleep 0.1; done";
    guest.run_command(&format!("{lose_token}; tervol volume map db"))?;
    guest.run_command(&format!("{lose_token}; tervol volume attach db --token-only"))?;
    check_refusal(guest, "tervol volume map db", "another client has the token")?;
    cluster.close();
    Ok(())
}

#[test]
fn map_and_force_unmap_while_repeated_map_waits_for_stalled_snapshot() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    guest.run_command("tervol volume create db --size 1MiB; tervol snapshot create db first")?;
    guest.run_command("head -c 1 $(tervol volume map db@first) >/dev/null")?;
    guest.run_command(PAUSE_CONNECTIONS)?;
    guest.run_command("tervol volume map db@first >/tmp/map.log 2>&1 &")?;
    guest.run_command("until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.1; done")?;
    guest.run_command("flock -n /run/tervol-map.lock true")?;
    guest.run_command("tervol volume map db; tervol volume unmap /dev/nbd0 --force")?;
    cluster.close();
    Ok(())
}

#[test]
fn start_no_growth_during_another_growth_of_the_device() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    guest.run_command("tervol volume create db --size 1MiB; tervol volume map db")?;
    guest.run_command("exec 3</sys/block/nbd0/queue; flock 3; sleep 1000 & echo $! >/tmp/pid")?;
    guest.run_command("(tervol volume resize db --size 2MiB; touch /tmp/resized) >/dev/null 3<&- &")?;
    guest.run_command("until grep -q -e '-> FLOCK' /proc/locks || [ -e /tmp/resized ]; do sleep 0.1; done")?;
    assert_eq!(guest.run_command("cat /sys/block/nbd0/size")?, "2048\n");
    guest.run_command("kill $(cat /tmp/pid); until [ -e /tmp/resized ]; do sleep 0.1; done")?;
    assert_eq!(guest.run_command("cat /sys/block/nbd0/size")?, "4096\n");
    cluster.close();
    Ok(())
}

#[test]
fn force_unmap_while_socket_is_full() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    guest.run_command("tervol volume create db --size 64MiB; head -c 1 $(tervol volume map db) >/dev/null")?;
    guest.run_command("tervol volume create other --size 1MiB; tervol volume map other")?;
    guest.run_command(PAUSE_CONNECTIONS)?;
    guest
        .run_command("(dd if=/dev/zero of=/dev/nbd0 bs=32M count=1 oflag=direct || touch /tmp/failed) 2>/dev/null &")?;
    guest.run_command("until grep -qs sock_alloc_send /proc/*/stack; do sleep 0.1; done")?;
    guest.run_command("tervol volume unmap db --force >/tmp/unmap.log 2>&1 &")?;
    guest.run_command("until grep -q Unmapped /tmp/unmap.log && [ -e /tmp/failed ]; do sleep 0.1; done")?;
    guest.run_command("if dmesg | grep 'nbd1: Receive control failed'; then exit 1; fi")?;
    cluster.close();
    Ok(())
}

#[test]
fn reconnect_after_gateway_crash_while_growth_waits_for_request() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster_with_kernel(Kernel::Linux6_12)?;
    guest.run_command("tervol volume create db --size 1MiB; head -c 1 $(tervol volume map db) >/dev/null")?;
    guest.run_command(PAUSE_CONNECTIONS)?;
    guest.run_command(
        "(dd if=/dev/zero of=/dev/nbd0 bs=4096 count=1 oflag=direct && touch /tmp/written) 2>/dev/null &",
    )?;
    guest.run_command("until grep -q '[1-9]' /sys/block/nbd0/inflight; do sleep 0.1; done")?;
    guest.run_command("(tervol volume resize db --size 2MiB; touch /tmp/resized) >/dev/null &")?;
    guest.run_command("until grep -qs blk_mq_freeze_queue /proc/*/task/*/stack; do sleep 0.1; done")?;
    cluster.kill_node("gateway-1")?;
    guest.run_command("kill -9 $(cat /tmp/relay-pids) || true")?;
    cluster.start_node("gateway-1")?;
    guest.run_command("until [ -e /tmp/written ] && [ -e /tmp/resized ]; do sleep 0.1; done")?;
    assert_eq!(guest.run_command("cat /sys/block/nbd0/size")?, "4096\n");
    cluster.close();
    Ok(())
}

#[test]
fn fail_requests_of_deleted_mapped_volume_after_gateway_restart() -> Result<()> {
    let Machine { mut guest, _relays, cluster } = start_cluster()?;
    let guest = &mut guest;
    guest.run_command(
        "for name in db moved; do tervol volume create $name --size 1MiB; tervol volume map $name; done",
    )?;
    guest.run_command("tervol snapshot create db first; tervol volume map db@first")?;
    cluster.kill_node("gateway-1")?;
    guest.run_command("tervol volume detach db --force; tervol volume delete db --with-snapshots")?;
    guest.run_command("tervol volume detach moved --force")?;
    cluster.start_node("gateway-1")?;
    for command in ["of=/dev/nbd0 if=/dev/zero oflag", "of=/dev/nbd1 if=/dev/zero oflag", "if=/dev/nbd2 iflag"] {
        check_refusal(guest, &format!("dd bs=1M count=1 {command}=direct"), "Input/output error")?;
    }
    // The devices keep their paths, and a snapshot's recovers.
    assert_eq!(guest.run_command("tervol volume map moved")?, "/dev/nbd3\n");
    guest.run_command("tervol volume restore db")?;
    guest.run_command("until dd if=/dev/nbd2 of=/dev/null bs=4096 count=1 iflag=direct; do sleep 0.1; done")?;
    guest.run_command("tervol volume unmap /dev/nbd0; tervol volume unmap /dev/nbd1 --force")?;
    cluster.close();
    Ok(())
}
