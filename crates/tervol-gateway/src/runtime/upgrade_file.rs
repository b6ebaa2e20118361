//! Identifies the clients that may have lost a connection to an earlier release, whose records this one lacks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use minicbor::{Decode, Encode};
use tervol_protocol::{ClusterInfo, ClusterVersion, ExportIds, ProcessId, SnapshotSummary, VolumeId, VolumeSummary};
use tokio::sync::watch;

use super::state_file::{StateFile, run_blocking};
use crate::ControlError;

/// A process whose entry is dropped only loses a right.
const MAX_WRITER_COUNT: usize = 8192;
/// Beyond it, each connection of an earlier client to a further name needs a listing.
const MAX_VOLUME_COUNT: usize = 1 << 16;
const LISTING_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The earliest time at which a client can have started.
#[derive(Clone, Copy)]
pub(super) enum ClientStart {
    /// That of a local process, in clock ticks since the kernel's boot. 0 if it is unknown.
    Ticks(u64),
}

/// The first start of a gateway that has found no record of earlier clients.
#[derive(Clone, Encode, Decode)]
struct FirstStart {
    #[n(0)]
    start_ticks: u64,
    #[n(1)]
    unix_milliseconds: u64,
    /// Whether the gateway has seen the files or the cluster version that only such an upgrade leaves.
    #[n(2)]
    is_upgrade: bool,
    /// The earlier processes that have become a volume's writer since, oldest first.
    #[n(3)]
    writers: Vec<(ProcessId, VolumeId)>,
    /// The volume of each name in the first listing, and the first volume of each other name that an earlier client has opened.
    #[n(4)]
    volumes: Option<BTreeMap<String, ExportIds>>,
}

impl FirstStart {
    fn new(start_ticks: u64, is_upgrade: bool) -> Self {
        let unix_milliseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self { start_ticks, unix_milliseconds, is_upgrade, writers: Vec::new(), volumes: None }
    }
}

pub(super) struct UpgradeFile {
    file: StateFile,
    cluster_info: watch::Receiver<ClusterInfo>,
    first_start: Mutex<Option<FirstStart>>,
}

impl UpgradeFile {
    /// `start_ticks` is that of this process, unless its predecessor has left a record of its clients. Must precede the first
    /// save of that record. Without `is_upgrade`, the cluster version decides.
    pub fn load(
        socket_path: &Path,
        start_ticks: Option<u64>,
        is_upgrade: bool,
        cluster_info: watch::Receiver<ClusterInfo>,
    ) -> Arc<Self> {
        Self::load_file(StateFile::new(socket_path, "upgrade"), start_ticks, is_upgrade, cluster_info)
    }

    /// Returns the file for an upgrade from 0.3.0, which has recorded no writer's connection. It is used only for
    /// [`Self::list_written_volumes`]. `present_ticks` is `None` unless a predecessor has left a record of its clients. Must precede the
    /// first save of that record.
    pub fn load_rolling(
        socket_path: &Path,
        present_ticks: Option<u64>,
        cluster_info: watch::Receiver<ClusterInfo>,
    ) -> Arc<Self> {
        let file = StateFile::new(socket_path, "rolling-upgrade");
        // Until the finalization, the gateway may have returned to 0.3.0 since the file was saved.
        let is_finalized =
            cluster_info.borrow().version.is_none_or(|version| version >= ClusterVersion::CORRECTED_TRANSITIONS);
        let build_start = |start_ticks| FirstStart::new(start_ticks, true);
        let first_start = file.load_state().filter(|_| is_finalized).unwrap_or_else(|| present_ticks.map(build_start));
        Self::create_file(file, first_start, cluster_info)
    }

    fn load_file(
        file: StateFile,
        start_ticks: Option<u64>,
        is_upgrade: bool,
        cluster_info: watch::Receiver<ClusterInfo>,
    ) -> Arc<Self> {
        let first_start =
            file.load_state().unwrap_or_else(|| start_ticks.map(|ticks| FirstStart::new(ticks, is_upgrade)));
        Self::create_file(file, first_start, cluster_info)
    }

    fn create_file(
        file: StateFile,
        first_start: Option<FirstStart>,
        cluster_info: watch::Receiver<ClusterInfo>,
    ) -> Arc<Self> {
        let upgrade_file = Self { file, cluster_info, first_start: Mutex::new(first_start) };
        upgrade_file.save_state();
        Arc::new(upgrade_file)
    }

    /// Applies the first cluster version that the gateway learns.
    fn lock_state(&self) -> MutexGuard<'_, Option<FirstStart>> {
        let mut state = self.first_start.lock().expect("no holder of the lock panics");
        if let Some(version) = self.cluster_info.borrow().version {
            state.take_if(|start| {
                start.is_upgrade |= version == ClusterVersion::FIRST;
                !start.is_upgrade
            });
        }
        state
    }

    /// Blocks.
    pub fn save_state(&self) {
        let result = self.file.save_state(|| self.lock_state().clone());
        result.unwrap_or_else(|error| tracing::error!(%error, "cannot record the gateway's first start"));
    }

    async fn save_in_background(self: &Arc<Self>) {
        let upgrade_file = self.clone();
        run_blocking(move || upgrade_file.save_state()).await;
    }

    /// Saves the state once the cluster version is known, and after an upgrade the first listing. Never returns.
    pub async fn synchronize_state<F>(self: Arc<Self>, list_volumes: impl Fn() -> F)
    where
        F: Future<Output = Result<Vec<VolumeSummary>, ControlError>>,
    {
        _ = self.cluster_info.clone().wait_for(|info| info.version.is_some()).await;
        self.save_in_background().await;
        while self.lock_state().as_ref().is_some_and(|start| start.volumes.is_none()) {
            match list_volumes().await {
                Ok(volumes) => self.record_volumes(volumes, None).await,
                Err(_) => tokio::time::sleep(LISTING_RETRY_DELAY).await,
            }
        }
        std::future::pending().await
    }

    /// Whether the client precedes an upgrade, and no listing has had `name`. Its volume may have been deleted or ungranted then.
    pub fn needs_listing(&self, client_start: ClientStart, name: &str) -> bool {
        let lacks_name = |start: &FirstStart| start.volumes.as_ref().is_none_or(|volumes| !volumes.contains_key(name));
        self.inspect_client(client_start, |start| start.is_upgrade && lacks_name(start)) == Some(true)
    }

    /// A later listing counts only for `opened_name`, and only if no earlier one has had it.
    pub async fn record_volumes(self: &Arc<Self>, volumes: Vec<VolumeSummary>, opened_name: Option<&str>) {
        let find_earlier_ids = |volume: VolumeSummary| {
            let ids = volume.ids?;
            // No volume has the ID 0.
            let volume_id = if volume.is_replacement_since_migration { VolumeId(0) } else { ids.volume_id };
            Some((volume.name, ExportIds { volume_id, ..ids }))
        };
        if let Some(start) = self.lock_state().as_mut() {
            let mut entries = volumes.into_iter().filter_map(find_earlier_ids);
            let recorded = start.volumes.get_or_insert_with(|| entries.by_ref().collect());
            if recorded.len() < MAX_VOLUME_COUNT
                && let Some((name, ids)) = entries.find(|(name, _)| Some(name.as_str()) == opened_name)
            {
                recorded.entry(name).or_insert(ids);
            }
        }
        self.save_in_background().await;
    }

    /// Returns `None` unless `client_start` precedes an upgrade.
    fn inspect_client<T>(&self, client_start: ClientStart, inspect: impl FnOnce(&mut FirstStart) -> T) -> Option<T> {
        let is_earlier = |start: &&mut FirstStart| match client_start {
            ClientStart::Ticks(ticks) => ticks <= start.start_ticks,
        };
        self.lock_state().as_mut().filter(is_earlier).map(inspect)
    }

    fn inspect_start<T>(&self, process: ProcessId, inspect: impl FnOnce(&mut FirstStart) -> T) -> Option<T> {
        self.inspect_client(ClientStart::Ticks(process.start_ticks?), inspect)
    }

    /// Returns the volumes of which `process` has been the writer since the upgrade, or `None` unless it precedes one.
    pub fn list_written_volumes(&self, process: ProcessId) -> Option<Vec<VolumeId>> {
        self.inspect_start(process, |start| {
            start.writers.iter().filter(|(writer, _)| writer.is_same_process(process)).map(|(_, id)| *id).collect()
        })
    }

    /// Returns the volume that the client may have opened as `name` before the upgrade.
    pub fn find_earlier_volume(&self, client_start: ClientStart, name: &str) -> Option<ExportIds> {
        self.inspect_client(client_start, |start| start.volumes.as_ref()?.get(name).copied())?
    }

    /// Whether the client may have read an earlier snapshot with the name of `snapshot`.
    pub fn may_replace_snapshot(&self, client_start: ClientStart, snapshot: &SnapshotSummary) -> bool {
        let is_later = |start: &mut FirstStart| {
            snapshot.follows_migration || snapshot.unix_milliseconds.is_some_and(|time| time >= start.unix_milliseconds)
        };
        self.inspect_client(client_start, is_later) == Some(true)
    }

    pub async fn record_writer(self: &Arc<Self>, process: ProcessId, volume_id: VolumeId) {
        if self.insert_writer(process, volume_id) {
            self.save_in_background().await;
        }
    }

    /// Returns whether `process` precedes an upgrade. The caller must then save the state.
    pub fn insert_writer(&self, process: ProcessId, volume_id: VolumeId) -> bool {
        let insert_writer = |start: &mut FirstStart| {
            start.writers.retain(|writer| *writer != (process, volume_id));
            start.writers.push((process, volume_id));
            start.writers.drain(..start.writers.len().saturating_sub(MAX_WRITER_COUNT));
        };
        self.inspect_start(process, insert_writer).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_process(start_ticks: u64) -> ProcessId {
        ProcessId {
            kernel_boot_id: None,
            namespace_inode: 1,
            pid: 1,
            start_ticks: Some(start_ticks),
            pidfd_inode: None,
        }
    }

    fn build_snapshot(unix_milliseconds: u64) -> SnapshotSummary {
        SnapshotSummary {
            id: tervol_protocol::SnapshotId(1),
            name: "s".into(),
            size_bytes: 0,
            unix_milliseconds: Some(unix_milliseconds),
            follows_migration: false,
        }
    }

    #[tokio::test]
    async fn restrict_only_processes_that_precede_an_upgrade() {
        for (first_version, is_upgrade) in
            [(ClusterVersion::FIRST, true), (ClusterVersion::CORRECTED_TRANSITIONS, false)]
        {
            let directory = tempfile::tempdir().unwrap();
            let load_file = |start_ticks, version| {
                let cluster_info = watch::channel(ClusterInfo { version: Some(version), ..ClusterInfo::default() }).1;
                UpgradeFile::load(&directory.path().join("nbd.sock"), start_ticks, false, cluster_info)
            };
            load_file(Some(10), first_version).record_writer(build_process(9), VolumeId(1)).await;
            let file = load_file(None, ClusterVersion::CORRECTED_TRANSITIONS);
            let volume_ids = [8, 9, 11].map(|start_ticks| file.list_written_volumes(build_process(start_ticks)));
            assert_eq!(volume_ids, [is_upgrade.then(Vec::new), is_upgrade.then(|| vec![VolumeId(1)]), None]);
            let results = [(9, 0), (9, u64::MAX), (11, u64::MAX)].map(|(start_ticks, milliseconds)| {
                file.may_replace_snapshot(ClientStart::Ticks(start_ticks), &build_snapshot(milliseconds))
            });
            assert_eq!(results, [false, is_upgrade, false]);
        }
    }

    #[tokio::test]
    async fn restrict_processes_that_precede_the_last_start_before_finalization() {
        let directory = tempfile::tempdir().unwrap();
        let load_file = |socket_name, present_ticks, version| {
            let cluster_info =
                watch::channel(ClusterInfo { version: Some(ClusterVersion(version)), ..ClusterInfo::default() }).1;
            UpgradeFile::load_rolling(&directory.path().join(socket_name), present_ticks, cluster_info)
        };
        let list_volumes = |file: Arc<UpgradeFile>| {
            [8, 15, 25].map(|start_ticks| file.list_written_volumes(build_process(start_ticks)))
        };
        load_file("new.sock", None, 7);
        assert_eq!(list_volumes(load_file("new.sock", Some(30), 7)), [None, None, None]);
        assert_eq!(list_volumes(load_file("late.sock", Some(10), 7)), [Some(Vec::new()), None, None]);
        load_file("nbd.sock", Some(10), 6).record_writer(build_process(8), VolumeId(1)).await;
        load_file("nbd.sock", Some(20), 6).record_writer(build_process(15), VolumeId(1)).await;
        assert_eq!(list_volumes(load_file("nbd.sock", Some(30), 7)), [Some(Vec::new()), Some(vec![VolumeId(1)]), None]);
    }
}
