//! The common start and end of a fault test: a cluster with one filled volume under load.

use std::fs::File;
use std::ops::Deref;
use std::os::unix::fs::FileExt;
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tervol_harness::faults::{Event, EventKind, FaultCluster, FaultOptions};
use tervol_harness::status::RebuildStatus;
use tervol_harness::{CheckedVolume, Load, LoadOptions, LoadReport, VolumeStatus, wait_until};

pub const MIB: u64 = 1 << 20;
pub const VOLUME: &str = "db";
pub const GATEWAY: &str = "gateway-1";
/// Only a cluster that makes no progress reaches it.
pub const TIMEOUT: Duration = Duration::from_secs(120);
/// A rebuild at this rate outlasts every test.
pub const STALLED_REBUILD_RATE: u64 = 128 << 10;
/// Longer than the three failure timeouts for which an election waits for restarted replicas.
pub const OBSERVATION_DURATION: Duration = Duration::from_secs(5);
const CORES_PER_CLUSTER: usize = 4;

static CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_CLOSED: Condvar = Condvar::new();

/// Limits the clusters that run at the same time.
pub struct ClusterPermit;

impl ClusterPermit {
    pub fn acquire() -> Self {
        let max_count = (thread::available_parallelism().map_or(1, usize::from) / CORES_PER_CLUSTER).max(2);
        *CLUSTER_CLOSED.wait_while(CLUSTER_COUNT.lock().unwrap(), |count| *count >= max_count).unwrap() += 1;
        Self
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_CLOSED.notify_one();
    }
}

pub struct Setup {
    pub cluster: FaultOptions,
    /// The part of the volume that is filled and checked per sector.
    pub checked_bytes: u64,
    /// Further space, for `Scenario::write_extent`.
    pub extra_bytes: u64,
    /// The leading part of `checked_bytes` that the load uses. `None` is all of it.
    pub loaded_bytes: Option<u64>,
    pub load: LoadOptions,
}

impl Default for Setup {
    fn default() -> Self {
        let load =
            LoadOptions { requests_per_second: Some(400.0), drain_timeout: TIMEOUT, ..LoadOptions::create_mixed() };
        Self { cluster: FaultOptions::default(), checked_bytes: 32 * MIB, extra_bytes: 0, loaded_bytes: None, load }
    }
}

impl From<FaultOptions> for Setup {
    fn from(cluster: FaultOptions) -> Self {
        Self { cluster, ..Self::default() }
    }
}

pub struct Scenario {
    pub volume: CheckedVolume,
    /// The servers' roles before the first fault.
    pub primary: String,
    pub backups: [String; 2],
    pub spares: Vec<String>,
    has_backlogs: bool,
    /// (offset, expected data), beyond the checked part.
    extents: Vec<(u64, Vec<u8>)>,
    load: Option<Load>,
    loaded_volume: CheckedVolume,
    load_options: LoadOptions,
    /// Taken by `finish`.
    cluster: Option<FaultCluster>,
    _permit: ClusterPermit,
}

impl Deref for Scenario {
    type Target = FaultCluster;

    fn deref(&self) -> &FaultCluster {
        self.cluster.as_ref().expect("the scenario has not finished")
    }
}

impl Scenario {
    pub fn start(setup: impl Into<Setup>) -> Result<Self> {
        let (setup, permit) = (setup.into(), ClusterPermit::acquire());
        let cluster = FaultCluster::start(&setup.cluster)?;
        cluster.run_tervol(&[
            "volume",
            "create",
            VOLUME,
            "--size",
            &(setup.checked_bytes + setup.extra_bytes).to_string(),
        ])?;
        let uri = cluster.run_tervol(&["volume", "uri", VOLUME, "--gateway", GATEWAY])?;
        let volume = CheckedVolume::new(VOLUME, uri.trim(), setup.checked_bytes);
        volume.fill()?;
        let status = cluster.wait_until_healthy(VOLUME, TIMEOUT)?;
        let primary = status.primary.clone().context("a healthy volume has a primary")?;
        let backups: Vec<_> = status.list_in_sync_servers().into_iter().filter(|server| *server != primary).collect();
        let mut loaded_volume = volume.clone();
        loaded_volume.size_bytes = setup.loaded_bytes.unwrap_or(setup.checked_bytes);
        let mut scenario = Self {
            volume,
            primary,
            backups: backups.try_into().expect("a healthy volume has two backups"),
            spares: cluster.list_spare_servers(VOLUME)?,
            has_backlogs: setup.cluster.get_absence_event() != EventKind::Eviction,
            extents: Vec::new(),
            load: None,
            loaded_volume,
            load_options: setup.load,
            cluster: Some(cluster),
            _permit: permit,
        };
        scenario.start_load()?;
        Ok(scenario)
    }

    /// Starts the load with the next seed, through the gateway of `self.volume`.
    pub fn start_load(&mut self) -> Result<()> {
        self.load_options.seed += 1;
        self.loaded_volume.uri.clone_from(&self.volume.uri);
        self.load = Some(Load::start(std::slice::from_ref(&self.loaded_volume), self.load_options.clone())?);
        self.wait_for_progress()
    }

    /// Fails on a wrong read. The caller checks the errors in the report.
    pub fn stop_load(&mut self) -> Result<LoadReport> {
        let report = self.load.take().expect("the load is running").stop();
        report.check_no_wrong_blocks().map(|()| report)
    }

    fn get_load(&self) -> &Load {
        self.load.as_ref().expect("the load is running")
    }

    pub fn wait_for_progress(&self) -> Result<()> {
        self.get_load().wait_for_progress(100, TIMEOUT)
    }

    /// Fails if a request succeeds during `OBSERVATION_DURATION`. `check` runs throughout.
    pub fn check_guest_waits(&self, mut check: impl FnMut(&VolumeStatus) -> bool) -> Result<()> {
        // Replies that were already on their way may still arrive.
        thread::sleep(Duration::from_secs(1));
        let counts = self.get_load().get_success_counts();
        self.check_invariant(OBSERVATION_DURATION, &mut check)?;
        let later_counts = self.get_load().get_success_counts();
        ensure!(
            later_counts == counts,
            "success counts went from {counts:?} to {later_counts:?}, expected I/O to wait"
        );
        Ok(())
    }

    /// Fails if `invariant` is false for any status polled during `duration`.
    pub fn check_invariant(&self, duration: Duration, mut invariant: impl FnMut(&VolumeStatus) -> bool) -> Result<()> {
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            let status = self.get_status()?;
            ensure!(invariant(&status), "the invariant does not hold for {status:?}");
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    /// Waits out an election of the controllers.
    pub fn get_status(&self) -> Result<VolumeStatus> {
        self.wait_for(|_| true)
    }

    pub fn wait_for(&self, condition: impl FnMut(&VolumeStatus) -> bool) -> Result<VolumeStatus> {
        self.wait_for_status(VOLUME, TIMEOUT, condition)
    }

    pub fn wait_for_health(&self) -> Result<VolumeStatus> {
        self.wait_until_healthy(VOLUME, TIMEOUT)
    }

    pub fn wait_for_replacement(&self, failed_server: &str) -> Result<VolumeStatus> {
        self.wait_until_replaced(VOLUME, failed_server, TIMEOUT)
    }

    pub fn get_primary(&self) -> Result<String> {
        Ok(self.wait_for(|status| status.primary.is_some())?.primary.expect("the condition holds"))
    }

    /// Returns the new primary.
    pub fn wait_for_failover(&self, old_primary: &str) -> Result<String> {
        let status = self.wait_for(|status| status.primary.as_ref().is_some_and(|primary| primary != old_primary))?;
        Ok(status.primary.expect("the condition holds"))
    }

    pub fn set_primary(&self, server: &str) -> Result<()> {
        self.run_tervol(&["volume", "set-primary", VOLUME, server]).map(drop)
    }

    /// Waits until a base lane has delivered data.
    pub fn wait_for_rebuild(&self) -> Result<RebuildStatus> {
        let mut status =
            self.wait_for(|status| status.rebuilds.iter().any(|rebuild| rebuild.state.transferred_bytes > 0))?;
        Ok(status.rebuilds.remove(0))
    }

    /// Kills the second backup, and returns the spare once it receives its replacement at `bytes_per_second`.
    pub fn start_rebuild(&self, bytes_per_second: u64) -> Result<String> {
        self.limit_rebuild_rate(Some(bytes_per_second))?;
        self.kill_node(&self.backups[1])?;
        Ok(self.wait_for_rebuild()?.server)
    }

    /// Returns the sequence number of the last event.
    pub fn mark_events(&self) -> Result<u64> {
        Ok(wait_until(TIMEOUT, || self.list_events(0))?.last().map_or(0, |event| event.sequence))
    }

    pub fn find_events(&self, after: u64, kind: EventKind, server: Option<&str>) -> Result<Vec<Event>> {
        let mut events = wait_until(TIMEOUT, || self.list_events(after))?;
        events.retain(|event| event.kind == kind && (server.is_none() || event.server.as_deref() == server));
        Ok(events)
    }

    pub fn wait_for_event(&self, after: u64, kind: EventKind, server: &str) -> Result<Event> {
        wait_until(TIMEOUT, || {
            let event = self.find_events(after, kind, Some(server))?.into_iter().next();
            event.with_context(|| format!("no event has kind={kind:?} and server={server}"))
        })
    }

    /// Kills `server`, and waits for its eviction. With backlogs, it overwrites the first extra MiB until their limit is exceeded.
    pub fn evict_server(&self, server: &str) -> Result<()> {
        let mark = self.mark_events()?;
        self.kill_node(server)?;
        if self.has_backlogs {
            let mut client = self.volume.connect()?;
            (0..80).try_for_each(|seed| client.write_at(self.volume.size_bytes, &generate_data(seed, MIB)))?;
        }
        self.wait_for_event(mark, EventKind::Eviction, server).map(drop)
    }

    pub fn wait_for_counter(&self, node: &str, counter: &str, minimum: u64) -> Result<()> {
        wait_until(TIMEOUT, || {
            let value = self.get_counter(node, counter)?;
            ensure!(value >= minimum, "node={node} has {counter}={value}, expected at least {minimum}");
            Ok(())
        })
    }

    pub fn wait_for_log(&self, node: &str, text: &str) -> Result<()> {
        wait_for_condition(&format!("the log of {node} contains {text:?}"), || Ok(self.read_log(node)?.contains(text)))
    }

    /// Writes beyond the checked part, with any alignment, and expects `data` there from now on.
    pub fn write_extent(&mut self, offset: u64, data: Vec<u8>) -> Result<()> {
        self.volume.connect()?.write_at(offset, &data)?;
        self.expect_extent(offset, data);
        Ok(())
    }

    /// Replaces an earlier extent with the same offset.
    pub fn expect_extent(&mut self, offset: u64, data: Vec<u8>) {
        self.extents.retain(|extent| extent.0 != offset);
        self.extents.push((offset, data));
    }

    fn check_extents(&self, mut read_extent: impl FnMut(u64, usize) -> Result<Vec<u8>>) -> Result<()> {
        for (offset, expected) in &self.extents {
            ensure!(read_extent(*offset, expected.len())? == *expected, "the extent at offset={offset} is wrong");
        }
        Ok(())
    }

    /// Checks what every fault test expects. The volume must heal with the nodes that are running.
    pub fn finish(mut self) -> Result<()> {
        self.wait_for_progress()?;
        self.wait_for_health()?;
        self.stop_load()?.check_no_errors()?;
        self.volume.read_back()?;
        let mut client = self.volume.connect()?;
        self.check_extents(|offset, length| Ok(client.read_at(offset, length as u32)?))?;
        drop(client);
        self.compare_images(&[VOLUME], |_, path| {
            let image = File::options().read(true).write(true).open(path)?;
            self.check_extents(|offset, length| {
                let mut data = vec![0; length];
                Ok(image.read_exact_at(&mut data, offset).map(|()| data)?)
            })?;
            // The extra space may be terabytes of zeros, which `volume verify` has compared.
            image.set_len(self.volume.size_bytes)?;
            self.volume.check_image(path)
        })?;
        self.cluster.take().expect("a scenario finishes once").close()
    }
}

impl Drop for Scenario {
    fn drop(&mut self) {
        if let Some(cluster) = &self.cluster {
            eprintln!("{}", cluster.run_tervol(&["events"]).unwrap_or_else(|error| format!("{error:#}")));
        }
    }
}

pub fn generate_data(seed: u64, length: u64) -> Vec<u8> {
    let mut data = vec![0; length as usize];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut data);
    data
}

pub fn wait_for_condition(description: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_until(TIMEOUT, || condition()?.then_some(()).with_context(|| format!("expected that {description}")))
}
