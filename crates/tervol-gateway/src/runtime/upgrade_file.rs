//! Identifies the processes that may have lost a connection to a release before 0.3.0, whose records this one lacks.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::SystemTime;

use minicbor::{Decode, Encode};
use tervol_protocol::{ClusterInfo, ClusterVersion, ProcessId, VolumeId};
use tokio::sync::watch;

use super::state_file::{StateFile, run_blocking};

/// A process whose entry is dropped only loses a right.
const MAX_WRITER_COUNT: usize = 8192;

/// The first start of a gateway that has found no record of earlier clients.
#[derive(Clone, Encode, Decode)]
struct FirstStart {
    #[n(0)]
    start_ticks: u64,
    #[n(1)]
    unix_milliseconds: u64,
    /// Whether the gateway has seen the cluster version that only such an upgrade leaves.
    #[n(2)]
    is_upgrade: bool,
    /// The earlier processes that have become a volume's writer since, oldest first.
    #[n(3)]
    writers: Vec<(ProcessId, VolumeId)>,
}

pub(super) struct UpgradeFile {
    file: StateFile,
    cluster_info: watch::Receiver<ClusterInfo>,
    first_start: Mutex<Option<FirstStart>>,
}

impl UpgradeFile {
    /// `start_ticks` is that of this process, unless its predecessor has left a record of its clients. Must precede the first
    /// save of that record.
    pub fn load(socket_path: &Path, start_ticks: Option<u64>, cluster_info: watch::Receiver<ClusterInfo>) -> Arc<Self> {
        let file = StateFile::new(socket_path, "upgrade");
        let unix_milliseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let build_start =
            |start_ticks| FirstStart { start_ticks, unix_milliseconds, is_upgrade: false, writers: Vec::new() };
        let first_start = file.load_state().unwrap_or_else(|| start_ticks.map(build_start));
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

    fn save_state(&self) {
        let result = self.file.save_state(|| self.lock_state().clone());
        result.unwrap_or_else(|error| tracing::error!(%error, "cannot record the gateway's first start"));
    }

    /// Saves the state once the cluster version is known. Never returns.
    pub async fn synchronize_version(self: Arc<Self>) {
        _ = self.cluster_info.clone().wait_for(|info| info.version.is_some()).await;
        run_blocking(move || self.save_state()).await;
        std::future::pending().await
    }

    fn inspect_start<T>(&self, process: ProcessId, inspect: impl FnOnce(&mut FirstStart) -> T) -> Option<T> {
        let is_earlier = |start: &&mut FirstStart| process.start_ticks.is_some_and(|ticks| ticks <= start.start_ticks);
        self.lock_state().as_mut().filter(is_earlier).map(inspect)
    }

    /// Returns the volumes of which `process` has been the writer since the upgrade, or `None` unless it precedes one.
    pub fn list_written_volumes(&self, process: ProcessId) -> Option<Vec<VolumeId>> {
        self.inspect_start(process, |start| {
            start.writers.iter().filter(|(writer, _)| writer.is_same_process(process)).map(|(_, id)| *id).collect()
        })
    }

    /// Whether `process` may have read an earlier snapshot with the name of the one that was created at `unix_milliseconds`.
    pub fn may_replace_snapshot(&self, process: ProcessId, unix_milliseconds: u64) -> bool {
        self.inspect_start(process, |start| unix_milliseconds >= start.unix_milliseconds) == Some(true)
    }

    pub async fn record_writer(self: &Arc<Self>, process: ProcessId, volume_id: VolumeId) {
        let insert_writer = |start: &mut FirstStart| {
            start.writers.retain(|writer| *writer != (process, volume_id));
            start.writers.push((process, volume_id));
            start.writers.drain(..start.writers.len().saturating_sub(MAX_WRITER_COUNT));
        };
        if self.inspect_start(process, insert_writer).is_some() {
            let upgrade_file = self.clone();
            run_blocking(move || upgrade_file.save_state()).await;
        }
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

    #[tokio::test]
    async fn restrict_only_processes_that_precede_an_upgrade() {
        for (first_version, is_upgrade) in
            [(ClusterVersion::FIRST, true), (ClusterVersion::CORRECTED_TRANSITIONS, false)]
        {
            let directory = tempfile::tempdir().unwrap();
            let load_file = |start_ticks, version| {
                let cluster_info = watch::channel(ClusterInfo { version: Some(version), ..ClusterInfo::default() }).1;
                UpgradeFile::load(&directory.path().join("nbd.sock"), start_ticks, cluster_info)
            };
            load_file(Some(10), first_version).record_writer(build_process(9), VolumeId(1)).await;
            let file = load_file(None, ClusterVersion::CORRECTED_TRANSITIONS);
            let volume_ids = [8, 9, 11].map(|start_ticks| file.list_written_volumes(build_process(start_ticks)));
            assert_eq!(volume_ids, [is_upgrade.then(Vec::new), is_upgrade.then(|| vec![VolumeId(1)]), None]);
            let results = [(9, 0), (9, u64::MAX), (11, u64::MAX)]
                .map(|(start_ticks, milliseconds)| file.may_replace_snapshot(build_process(start_ticks), milliseconds));
            assert_eq!(results, [false, is_upgrade, false]);
        }
    }
}
