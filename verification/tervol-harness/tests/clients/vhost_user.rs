//! A Linux guest and libblkio on a volume's vhost-user-blk socket.

use std::process::Command;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use tervol_harness::blkio_client::BlkioClient;
use tervol_harness::faults::FaultOptions;
use tervol_harness::linux_guest::LinuxGuest;
use tervol_harness::process::run_command;
use tervol_harness::wait_until;
use tervol_nbd::client::Command::{Read, Trim, Write, WriteZeroes};
use tervol_nbd::client::NbdClient;

use crate::failover::{ClientCluster, TIMEOUT, VOLUME, wait_for_progress};
use crate::linux_guest::{check_workload, count_steps, create_file_system, start_workload};
use crate::migration::{Monitor, start_qemu_with_disk};

fn create_socket(cluster: &ClientCluster, name: &str, gateway: &str) -> Result<String> {
    Ok(cluster.run_tervol(&["volume", "socket", name, "--gateway", gateway])?.trim().to_owned())
}

fn reload_gateway(cluster: &ClientCluster) -> Result<()> {
    let count_reloads = || anyhow::Ok(cluster.read_log("gateway-1")?.matches("graceful restart completed").count());
    let reload_count = count_reloads()?;
    cluster.signal_node("gateway-1", Signal::USR2)?;
    wait_until(TIMEOUT, || {
        ensure!(count_reloads()? > reload_count, "gateway-1 has not reloaded");
        Ok(())
    })
}

/// Injects `fault` while the volume's rate limit keeps a request of the guest in `gateway`.
fn interrupt_requests(
    cluster: &ClientCluster,
    guest: &mut LinuxGuest,
    gateway: &str,
    fault: impl FnOnce() -> Result<()>,
) -> Result<()> {
    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-rate", "1B"])?;
    wait_until(TIMEOUT, || {
        // The first and the fifth field count completed reads and writes, and the ninth the requests in flight.
        let command = "awk '{ print $1, $5, $9 }' /sys/block/vda/stat";
        let output = guest.run_command(&format!("{command}; sleep 0.3; {command}"))?;
        let lines: Vec<_> = output.lines().collect();
        ensure!(lines[0] == lines[1] && !lines[0].ends_with(" 0"), "gateway={gateway} holds no request: {lines:?}");
        Ok(())
    })?;
    fault()?;
    cluster.run_tervol(&["volume", "limits", VOLUME, "--max-rate", "unlimited"]).map(drop)
}

fn migrate_guest(cluster: &ClientCluster, mut source: Monitor, gateway: &str) -> Result<(LinuxGuest, Monitor)> {
    cluster.run_tervol(&["volume", "handoff", VOLUME, "--to", gateway])?;
    let address = format!("unix:{}/incoming-{gateway}", cluster.get_scratch_directory().display());
    let socket_path = create_socket(cluster, VOLUME, gateway)?;
    let (mut guest, mut monitor) = start_qemu_with_disk(cluster, gateway, &socket_path, Some(&address))?;
    // At this rate the guest makes requests during the transfer, whose pages only the gateway's log marks.
    source.start_migration(&address, 48 << 20)?;
    source.wait_for_status("query-migrate", "completed")?;
    monitor.wait_for_status("query-status", "running")?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    Ok((guest, monitor))
}

#[test]
fn keep_file_system_through_restarts_migrations_and_resize() -> Result<()> {
    let cluster =
        ClientCluster::start_with_options(128 << 20, &FaultOptions { gateway_count: 2, ..FaultOptions::default() })?;
    create_file_system(&cluster)?;
    let (mut guest, monitor) =
        start_qemu_with_disk(&cluster, "first", &create_socket(&cluster, VOLUME, "gateway-1")?, None)?;
    let properties =
        guest.run_command("cd /sys/block/vda; echo mq/*; cat queue/write_cache queue/physical_block_size serial")?;
    assert_eq!(properties, format!("mq/0 mq/1\nwrite through\n4096\n{VOLUME}"));
    guest.run_command("for mask in 1 2; do taskset $mask dd if=/dev/vda of=/dev/null count=1 iflag=direct; done")?;
    start_workload(&mut guest)?;

    interrupt_requests(&cluster, &mut guest, "gateway-1", || reload_gateway(&cluster))?;
    wait_for_progress(&mut || count_steps(&mut guest))?;
    interrupt_requests(&cluster, &mut guest, "gateway-1", || cluster.restart_node("gateway-1"))?;
    wait_for_progress(&mut || count_steps(&mut guest))?;

    let (destination, monitor) = migrate_guest(&cluster, monitor, "gateway-2")?;
    guest = destination;
    cluster.run_tervol(&["volume", "resize", VOLUME, "--size", "256MiB"])?;
    guest.run_command("until grep -qx 524288 /sys/block/vda/size; do sleep 0.1; done")?;
    guest.run_command("dd if=/dev/vda of=/dev/null skip=524287 iflag=direct")?;

    // The guest leaves a dead gateway, and its unanswered requests complete on the destination.
    interrupt_requests(&cluster, &mut guest, "gateway-2", || cluster.kill_node("gateway-2"))?;
    guest = migrate_guest(&cluster, monitor, "gateway-1")?.0;
    guest.run_command("rm /mnt/old /tmp/old.md5; sync; fstrim /mnt")?;
    assert!(cluster.get_counter("gateway-1", "trim_requests")? > 0);
    check_workload(guest)?;
    cluster.finish(|path| run_command(Command::new("e2fsck").arg("-fn").arg(path)).map(drop))
}

#[test]
fn share_data_writer_rule_and_fence_with_nbd() -> Result<()> {
    let cluster = ClientCluster::start(1 << 20)?;
    cluster.check_refusal(&["volume", "socket", "missing"], "does not exist")?;
    cluster.check_refusal(&["volume", "socket", "../nbd.sock", "--remove"], "is no volume")?;
    let socket_path = create_socket(&cluster, VOLUME, "gateway-1")?;
    let mut client = BlkioClient::connect(&socket_path, false)?;
    let mut expected = vec![0; 128 << 10];
    SmallRng::seed_from_u64(1).fill_bytes(&mut expected);
    client.execute_command(Write { offset: 0, data: &expected })?;
    client.execute_commands(
        [Trim { offset: 4096, length: 8192 }, WriteZeroes { offset: 16896, length: 1024 }].into_iter(),
    )?;
    expected[4096..][..8192].fill(0);
    expected[16896..][..1024].fill(0);
    assert!(client.execute_command(Write { offset: 1 << 20, data: &[1; 512] }).is_err());

    reload_gateway(&cluster)?;
    let read = Read { offset: 0, length: 128 << 10 };
    assert!(client.execute_command(read)? == expected);
    assert!(run_command(Command::new("qemu-io").args(["-f", "raw", "-c", "write 0 4k", &cluster.uri])).is_err());
    assert!(NbdClient::connect(&cluster.uri)?.execute_command(read)? == expected);

    cluster.run_tervol(&["snapshot", "create", VOLUME, "first"])?;
    let read_only_path = cluster.run_tervol(&["volume", "socket", VOLUME, "--read-only"])?;
    for path in [&create_socket(&cluster, &format!("{VOLUME}@first"), "gateway-1")?, read_only_path.trim()] {
        assert!(BlkioClient::connect(path, false).is_err(), "path={path} is writable");
        assert!(BlkioClient::connect(path, true)?.execute_command(read)? == expected, "path={path}");
    }

    cluster.run_tervol(&["volume", "detach", VOLUME, "--force"])?;
    wait_until(TIMEOUT, || {
        ensure!(client.execute_command(read).is_err(), "the client is not fenced");
        Ok(())
    })?;
    assert!(BlkioClient::connect(&socket_path, false).is_err());
    cluster.run_tervol(&["volume", "attach", VOLUME])?;
    reload_gateway(&cluster)?;
    let error = client.execute_command(Write { offset: 0, data: &[1; 512] }).unwrap_err();
    assert_eq!(error.downcast::<std::io::Error>()?.raw_os_error(), Some(5));
    let mut client = BlkioClient::connect(&socket_path, false)?;
    cluster.run_tervol(&["volume", "socket", VOLUME, "--remove"])?;
    assert!(BlkioClient::connect(&socket_path, false).is_err());
    assert!(client.execute_command(read)? == expected);
    cluster.finish(|path| {
        ensure!(std::fs::read(path)?.starts_with(&expected), "the replica has wrong data");
        Ok(())
    })
}
