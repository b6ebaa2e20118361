//! A Ceph cluster on files: one monitor, one manager, and three OSDs that each hold a copy.
//!
//! Authentication, encryption, debug logs and the exclusive lock are off, and the CPU time of librbd is not counted.
//! All of that favors Ceph.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::system::{System, create_sandbox};
use super::workload::FioTarget;
use crate::network::Network;
use crate::process::{map_in_parallel, run_command, wait_until};

/// Inside the private network namespace.
const MONITOR_ADDRESS: &str = "v2:127.0.0.1:3300";
const PLACEMENT_GROUP_COUNT: u32 = 128;
const START_TIMEOUT: Duration = Duration::from_secs(180);

pub struct Ceph {
    directory: PathBuf,
    network: Network,
}

impl Ceph {
    pub fn start(osd_bytes: u64) -> Result<Self> {
        let (directory, network) = create_sandbox()?;
        let ceph = Self { directory, network };
        let cluster_id = generate_uuid()?;
        fs::write(ceph.directory.join("ceph.conf"), ceph.format_config(&cluster_id, osd_bytes))?;
        ceph.run_tool(&format!("monmaptool --create --fsid {cluster_id} --addv a [{MONITOR_ADDRESS}] monmap"))?;
        for name in ["mon.a", "mgr.a"] {
            fs::create_dir(ceph.directory.join(name))?;
        }
        for command_line in ["ceph-mon -i a --mkfs --monmap monmap", "ceph-mon -i a", "ceph-mgr -i a"] {
            ceph.run_tool(command_line)?;
        }
        map_in_parallel(&[0, 1, 2], |osd_id| ceph.start_osd(*osd_id))?;
        ceph.run_tool(&format!("ceph osd pool create rbd {PLACEMENT_GROUP_COUNT}"))?;
        ceph.run_tool("rbd pool init rbd")?;
        wait_until(START_TIMEOUT, || {
            // With a single state, the line reads "129 pgs: 129 active+clean; ...".
            let status = ceph.run_tool("ceph pg stat")?;
            let words: Vec<_> = status.split(' ').collect();
            let is_clean = matches!(words[..], [total, "pgs:", clean, "active+clean;", ..]
                if total == clean && total.parse().is_ok_and(|count: u32| count >= PLACEMENT_GROUP_COUNT));
            ensure!(is_clean, "placement groups are not clean: {status}");
            Ok(())
        })?;
        Ok(ceph)
    }

    fn start_osd(&self, osd_id: u32) -> Result<()> {
        let uuid = generate_uuid()?;
        fs::create_dir(self.directory.join(format!("osd.{osd_id}")))?;
        self.run_tool(&format!("ceph osd new {uuid} {osd_id}"))?;
        self.run_tool(&format!("ceph-osd -i {osd_id} --mkfs --osd-uuid {uuid}"))?;
        self.run_tool(&format!("ceph-osd -i {osd_id}")).map(drop)
    }

    fn format_config(&self, cluster_id: &str, osd_bytes: u64) -> String {
        let directory = self.directory.display();
        let subsystems = "auth bdev bluefs bluestore ms objecter optracker osd rados rbd rocksdb".split(' ');
        let log_levels: String = subsystems.map(|subsystem| format!("debug_{subsystem} = 0/0\n")).collect();
        // A virtual disk often reports itself as rotational, so the SSD settings are forced.
        format!(
            "[global]
fsid = {cluster_id}
mon_host = {MONITOR_ADDRESS}
public_addr = 127.0.0.1
run_dir = {directory}
crash_dir = {directory}/crash
mon_data = {directory}/$name
mgr_data = {directory}/$name
osd_data = {directory}/$name
pid_file = {directory}/$name.pid
log_file = {directory}/$name.log
mon_cluster_log_file = {directory}/cluster.log
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
mon_data_avail_crit = 0
osd_pool_default_size = 3
osd_pool_default_min_size = 2
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
osd_op_num_shards = 8
osd_op_num_threads_per_shard = 2
bluestore_debug_enforce_settings = ssd
bluestore_block_size = {osd_bytes}
bluestore_block_preallocate_file = true
rbd_cache = false
rbd_default_features = layering
{log_levels}"
        )
    }

    fn create_command(&self, program: &str) -> Command {
        let mut command = self.network.create_command(program);
        command.current_dir(&self.directory).env("CEPH_CONF", self.directory.join("ceph.conf"));
        command
    }

    fn run_tool(&self, command_line: &str) -> Result<String> {
        let mut words = command_line.split(' ');
        run_command(self.create_command(words.next().expect("a split is never empty")).args(words))
    }
}

impl System for Ceph {
    fn create_volume(&self, name: &str, size_bytes: u64) -> Result<FioTarget> {
        self.run_tool(&format!("rbd create {name} --size {}M", size_bytes >> 20))?;
        Ok(vec!["--ioengine=rbd".to_owned(), "--pool=rbd".to_owned(), format!("--rbdname={name}")])
    }

    fn list_pids(&self) -> Result<Vec<i32>> {
        let read_pid = |name| Ok(fs::read_to_string(self.directory.join(format!("{name}.pid")))?.trim().parse()?);
        ["mon.a", "mgr.a", "osd.0", "osd.1", "osd.2"].into_iter().map(read_pid).collect()
    }

    fn create_fio_command(&self) -> Command {
        self.create_command("fio")
    }
}

fn generate_uuid() -> Result<String> {
    Ok(fs::read_to_string("/proc/sys/kernel/random/uuid")?.trim().to_owned())
}
