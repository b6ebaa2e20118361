//! Servers on small file systems: bounded dead space, and the exhaustion of inodes and descriptors.

use std::fs::File;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::process::{Resource, Rlimit, prlimit};
use tervol_harness::cluster::STEP_TIMEOUT;
use tervol_harness::small_disk::SmallDisk;
use tervol_harness::space_churn::{SpaceChurnArguments, check_figures, measure_churn};
use tervol_harness::{ClusterOptions, LocalCluster, wait_until};
use tervol_nbd::client::Command;

const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 832 * MIB;
const WAL_BYTES: u64 = 64 * MIB;

#[test]
fn bound_dead_space_under_snapshot_and_clone_churn() -> Result<()> {
    check_figures(&measure_churn(&SpaceChurnArguments {
        duration: Duration::from_secs(10),
        disk_size: ByteSize(DISK_BYTES),
        wal_size: ByteSize(WAL_BYTES),
        shards: 2,
        // About 80% of what the reserve leaves of so small a disk.
        fill_percent: 48,
        volumes: 4,
        seed: 1,
    })?)
}

/// Writes more than the WAL holds to a volume that has no files yet, after `exhaust_resource` ran for each server.
/// New volumes must then be refused.
fn check_existing_volume(exhaust_resource: fn(&LocalCluster, &str) -> Result<()>) -> Result<()> {
    let extra_arguments = vec![format!("--wal-size={}", WAL_BYTES / 4)];
    let cluster = LocalCluster::start(ClusterOptions { server_count: 3, extra_arguments, ..Default::default() })?;
    let disks = SmallDisk::mount_all(&cluster, DISK_BYTES, cluster.get_scratch_directory())?;
    let mut client = cluster.create_volume("db", 32 * MIB)?.connect()?;
    let data = vec![0xa5; 32 << 10];
    client.execute_command(Command::Write { offset: 0, data: &data })?;
    cluster.list_node_names("server")?.iter().try_for_each(|server| exhaust_resource(&cluster, server))?;
    for offset in (0..32 * MIB).step_by(data.len()) {
        client.execute_command(Command::Write { offset, data: &data })?;
        assert!(client.execute_command(Command::Read { offset: offset / 2, length: data.len() as u32 })? == data);
    }
    for disk in &disks {
        wait_until(STEP_TIMEOUT, || {
            ensure!(disk.count_allocated_bytes("replica.")? >= 16 * MIB, "the WAL is not written back");
            Ok(())
        })?;
    }
    let mut names = (0..).map(|index| format!("new-{index}"));
    wait_until(STEP_TIMEOUT, || {
        cluster.check_refusal(&["volume", "create", &names.next().unwrap(), "--size", "1MiB"], "descriptors")
    })?;
    drop(disks);
    cluster.close();
    Ok(())
}

#[test]
fn keep_writing_without_free_inodes() -> Result<()> {
    check_existing_volume(|cluster, server| {
        let directory = cluster.get_node(server)?.data_directory;
        let error = (0..).find_map(|index| File::create(directory.join(format!("filler.{index}"))).err());
        assert_eq!(error.map(|error| error.kind()), Some(std::io::ErrorKind::StorageFull));
        Ok(())
    })
}

#[test]
fn keep_writing_without_free_descriptors() -> Result<()> {
    check_existing_volume(|cluster, server| {
        let pid = cluster.find_running_pid(server)?.context("the server is not running")?;
        let is_unused =
            |number: &u64| std::fs::read_link(format!("/proc/{}/fd/{number}", pid.as_raw_nonzero())).is_err();
        let limit = (0..).find(is_unused);
        prlimit(Some(pid), Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
        Ok(())
    })
}
