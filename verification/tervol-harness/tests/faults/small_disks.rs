//! Rebuilds and moves that do not fit, with one small ext4 file system per server.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::{FallocateFlags, fallocate};
use tervol_api::{ClusterStatus, Health, ServerStatus, SnapshotStatus, SpaceLevel};
use tervol_harness::faults::EventKind;
use tervol_harness::small_disk::SmallDisk;
use tervol_harness::{CheckedVolume, Load, LoadOptions, wait_until};

use crate::scenario::*;

/// Of 24 volumes, a server gets up to 19. It is not filling with those, and has no room for a 20th.
const DISK_BYTES: u64 = 1680 * MIB;
const VOLUME_BYTES: u64 = 64 * MIB;
/// A server takes a new replica if this much stays free: 9/8 of both WALs and the margin of 256 MiB.
const MIN_FREE_BYTES: u64 = 324 * MIB;
const FOREIGN_FILE: &str = "foreign";

/// Prefers memory, because gigabytes written to the machine's disk stall the flushes of all concurrent tests.
fn choose_image_directory(scenario: &Scenario) -> &Path {
    // The four disks of each of the three tests.
    const REQUIRED_BYTES: u64 = 12 * DISK_BYTES;
    let directory = Path::new("/dev/shm");
    let free_bytes = rustix::fs::statvfs(directory).map_or(0, |statistics| statistics.f_bavail * statistics.f_frsize);
    if free_bytes >= REQUIRED_BYTES { directory } else { scenario.get_scratch_directory() }
}

struct SmallCluster {
    load: Load,
    volumes: Vec<CheckedVolume>,
    disks: BTreeMap<String, SmallDisk>,
    first_event: u64,
    scenario: Scenario,
}

impl SmallCluster {
    /// Starts four servers with full volumes, which guests keep overwriting.
    fn start(volume_count: usize) -> Result<Self> {
        let mut scenario = Scenario::start(Setup { checked_bytes: 4 * MIB, ..Setup::default() })?;
        scenario.stop_load()?;
        let disks = SmallDisk::mount_all(&scenario, DISK_BYTES, choose_image_directory(&scenario))?;
        let disks = scenario.list_node_names("server")?.into_iter().zip(disks).collect();
        scenario.wait_for_health()?;
        scenario.start_load()?;
        let first_event = scenario.mark_events()?;
        let create_volume = |index| scenario.create_volume(&format!("extra-{index}"), VOLUME_BYTES);
        let volumes = (0..volume_count).map(create_volume).collect::<Result<Vec<_>>>()?;
        volumes.iter().try_for_each(CheckedVolume::fill)?;
        let options = LoadOptions { requests_per_second: Some(50.0), drain_timeout: TIMEOUT, ..LoadOptions::default() };
        let load = Load::start(&volumes, options)?;
        load.wait_for_progress(50, TIMEOUT)?;
        Ok(Self { load, volumes, disks, first_event, scenario })
    }

    fn get_status(&self) -> Result<ClusterStatus> {
        Ok(serde_json::from_str(&self.scenario.run_tervol(&["status", "--json"])?)?)
    }

    fn list_servers(&self) -> Result<Vec<ServerStatus>> {
        Ok(serde_json::from_str(&self.scenario.run_tervol(&["server", "list", "--json"])?)?)
    }

    fn count_events(&self, kind: EventKind) -> Result<usize> {
        Ok(self.scenario.find_events(self.first_event, kind, None)?.len())
    }

    /// Lets another program fill the server's disk, and waits until the controller knows.
    fn leave_free_space(&self, server: &str, free_bytes: u64) -> Result<()> {
        let wait_for_report = |description, condition: &dyn Fn(&ServerStatus) -> bool| {
            wait_for_condition(description, || {
                Ok(self.list_servers()?.iter().any(|status| status.name == server && condition(status)))
            })
        };
        wait_until(TIMEOUT, || self.check_totals())?;
        wait_for_report("dead space is reclaimed", &|status| status.usage.reclaimable_bytes < 4 * MIB)?;
        let directory = self.disks[server].get_directory();
        let statistics = rustix::fs::statvfs(directory)?;
        let file = File::create(directory.join(FOREIGN_FILE))?;
        fallocate(file, FallocateFlags::empty(), 0, statistics.f_bavail * statistics.f_frsize - free_bytes)?;
        wait_for_report("the free space is reported", &|status| status.free_bytes < free_bytes + 8 * MIB)
    }

    /// Waits until no copy runs, and none of the replicas on `source` fits elsewhere.
    fn wait_for_copies_that_fit(&self, source: &str) -> Result<()> {
        wait_until(TIMEOUT, || {
            let servers = self.list_servers()?;
            for volume in
                self.scenario.list_volume_statuses()?.iter().filter(|volume| !volume.is_healthy_without(source))
            {
                let is_blocked =
                    volume.placement_error.as_ref().is_some_and(|error| error.contains("too little free space"));
                ensure!(is_blocked && volume.replicas.len() == 3, "expected no copy and a reason: {volume:?}");
                for target in
                    servers.iter().filter(|server| server.name != source && !volume.is_in_sync_on(&server.name))
                {
                    let required_bytes = MIN_FREE_BYTES + volume.used_bytes.unwrap_or(0);
                    ensure!(target.free_bytes < required_bytes, "{volume:?} fits on {target:?}");
                }
            }
            Ok(())
        })
    }

    /// Fails if a placed learner was not promoted. The counts can differ, because a member's catch-up is a promotion too.
    fn check_copies_finished(&self) -> Result<()> {
        let mut unfinished_copies = BTreeSet::new();
        for event in self.scenario.list_events(self.first_event)? {
            let copy = (event.volume, event.server);
            if event.kind == EventKind::LearnerPlaced {
                ensure!(!unfinished_copies.contains(&copy), "copy={copy:?} was started again");
                unfinished_copies.insert(copy);
            } else if event.kind == EventKind::Promotion {
                unfinished_copies.remove(&copy);
            }
        }
        ensure!(unfinished_copies.is_empty(), "unfinished_copies={unfinished_copies:?}");
        Ok(())
    }

    /// Compares each server's, the cluster's and the volumes' totals with the files.
    fn check_totals(&self) -> Result<()> {
        let check_total = |name: &str, reported_bytes: u64, file_bytes: u64| {
            ensure!(
                reported_bytes.abs_diff(file_bytes) <= file_bytes / 20,
                "{name}: reported_bytes={reported_bytes} file_bytes={file_bytes}"
            );
            Ok(())
        };
        let count_own_bytes =
            |disk: &SmallDisk| Ok(disk.count_allocated_bytes("")? - disk.count_allocated_bytes(FOREIGN_FILE)?);
        let sum_files =
            |count_bytes: fn(&SmallDisk) -> Result<u64>| self.disks.values().map(count_bytes).sum::<Result<u64>>();
        for server in self.list_servers()? {
            check_total(&server.name, server.usage.get_total_bytes(), count_own_bytes(&self.disks[&server.name])?)?;
        }
        check_total("cluster", self.get_status()?.space.usage.get_total_bytes(), sum_files(count_own_bytes)?)?;
        let used_bytes: u64 = self.scenario.list_volume_statuses()?.iter().filter_map(|volume| volume.used_bytes).sum();
        check_total("volumes", 3 * used_bytes, sum_files(|disk| disk.count_allocated_bytes("replica."))?)
    }

    fn finish(self) -> Result<()> {
        wait_for_condition("all volumes are healthy", || Ok(self.get_status()?.health == Health::Healthy))?;
        assert_eq!(self.count_events(EventKind::ServerFull)?, 0);
        wait_until(TIMEOUT, || self.check_totals())?;
        let report = self.load.stop();
        report.check_no_wrong_blocks()?;
        report.check_no_errors()?;
        for volume in &self.volumes {
            self.scenario.run_tervol(&["volume", "verify", &volume.name])?;
        }
        let mut scenario = self.scenario;
        scenario.stop_load()?.check_no_errors()?;
        scenario.volume.read_back()?;
        drop(self.disks);
        Ok(())
    }
}

#[test]
fn kill_one_of_four_servers_that_are_70_percent_full() -> Result<()> {
    let cluster = SmallCluster::start(24)?;
    let space = cluster.get_status()?.space;
    assert!(space.usage.get_total_bytes() >= space.capacity_bytes * 7 / 10, "{space:?}");
    cluster.scenario.kill_node("server-1")?;
    cluster.wait_for_copies_that_fit("server-1")?;
    assert!(cluster.count_events(EventKind::Promotion)? > 0 && cluster.get_status()?.repair.blocked_volume_count > 0);
    wait_until(TIMEOUT, || cluster.check_copies_finished())?;
    cluster.scenario.start_node("server-1")?;
    cluster.finish()
}

#[test]
fn drain_server_whose_replicas_do_not_fit() -> Result<()> {
    let cluster = SmallCluster::start(4)?;
    let crowded_servers = ["server-2", "server-3"];
    for server in crowded_servers {
        cluster.leave_free_space(server, MIN_FREE_BYTES + VOLUME_BYTES * 3 / 4)?;
    }
    cluster.scenario.check_refusal(&["server", "drain", "server-1"], "too little free space")?;
    cluster.wait_for_copies_that_fit("server-1")?;
    let move_count = cluster.count_events(EventKind::MoveStarted)?;
    assert!(move_count > 0);
    assert_eq!(cluster.count_events(EventKind::Retirement)?, move_count);
    for server in crowded_servers {
        fs::remove_file(cluster.disks[server].get_directory().join(FOREIGN_FILE))?;
    }
    cluster.scenario.run_tervol(&["server", "drain", "server-1"])?;
    cluster.finish()
}

#[test]
fn move_replica_off_a_filling_server_and_account_for_snapshots() -> Result<()> {
    let cluster = SmallCluster::start(2)?;
    let volume = &cluster.volumes[0];
    cluster.scenario.run_tervol(&["snapshot", "create", &volume.name, "old"])?;
    volume.fill()?;
    wait_until(TIMEOUT, || {
        let listing = cluster.scenario.run_tervol(&["snapshot", "list", &volume.name, "--json"])?;
        let snapshots: Vec<SnapshotStatus> = serde_json::from_str(&listing)?;
        ensure!(snapshots[0].used_bytes.abs_diff(VOLUME_BYTES) <= VOLUME_BYTES / 20, "{snapshots:?}");
        Ok(())
    })?;
    let server = cluster.scenario.get_volume_status(&volume.name)?.replicas.remove(0).server;
    cluster.leave_free_space(&server, MIN_FREE_BYTES)?;
    cluster.scenario.wait_until_replaced(&volume.name, &server, TIMEOUT)?;
    wait_for_condition("no server is filling", || {
        Ok(cluster.list_servers()?.iter().all(|server| server.space_level == SpaceLevel::Normal))
    })?;
    assert_eq!((cluster.count_events(EventKind::MoveStarted)?, cluster.count_events(EventKind::Eviction)?), (1, 0));
    cluster.finish()
}
