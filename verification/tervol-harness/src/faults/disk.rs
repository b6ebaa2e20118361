//! A FUSE mount over a node's data directory that can hang, fail, fill up, corrupt writes and lose power.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::disk_state::DiskState;
use super::file_system::FileSystem;
use super::service_queue::ServiceQueue;

/// `pattern` selects the files whose names contain it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// No read, write or flush completes. Writes reach the volatile cache.
    Hang,
    /// Becomes `Hang` at the next write to a selected file, which is thus left in flight.
    HangAtWrite {
        pattern: &'static str,
    },
    FailReads {
        pattern: &'static str,
    },
    FailWrites {
        pattern: &'static str,
    },
    FailFlushes,
    /// The next write that covers `offset` of a selected file is stored with a bit flipped there.
    CorruptWrite {
        pattern: &'static str,
        offset: u64,
    },
}

/// Finishes a request, successfully or with the given error.
pub(super) type Completion = Box<dyn FnOnce(io::Result<&mut DiskState>) + Send>;

pub(super) struct Device {
    pub state: DiskState,
    pub fault: Option<DiskFault>,
    /// Bounded by the requests that the node keeps in flight.
    hung_requests: Vec<Completion>,
    service_queue: Option<ServiceQueue>,
    transferred_bytes: u64,
    handle: Weak<Mutex<Self>>,
}

impl Device {
    /// Like `complete_request`, for a read or a write of `byte_count` bytes.
    pub fn complete_transfer(
        &mut self,
        byte_count: u64,
        completion: impl FnOnce(io::Result<&mut DiskState>) + Send + 'static,
    ) {
        self.transferred_bytes += byte_count;
        let Some(queue) = &mut self.service_queue else { return self.complete_request(completion) };
        let device = self.handle.upgrade().expect("the caller holds the device");
        queue.push_request(byte_count, Box::new(move || device.lock().unwrap().complete_request(completion)));
    }

    pub fn complete_request(&mut self, completion: impl FnOnce(io::Result<&mut DiskState>) + Send + 'static) {
        if self.fault == Some(DiskFault::Hang) {
            self.hung_requests.push(Box::new(completion));
        } else {
            completion(Ok(&mut self.state));
        }
    }
}

pub struct FaultyDisk {
    device: Arc<Mutex<Device>>,
    _session: fuser::BackgroundSession,
    mount_point: tempfile::TempDir,
}

impl FaultyDisk {
    /// The files stay in `directory`, where other programs can read them.
    pub fn mount(directory: PathBuf) -> Result<Self> {
        let device = Arc::new_cyclic(|handle| {
            Mutex::new(Device {
                state: DiskState::new(directory),
                fault: None,
                hung_requests: Vec::new(),
                service_queue: None,
                transferred_bytes: 0,
                handle: handle.clone(),
            })
        });
        let mount_point = tempfile::Builder::new().prefix("tervol-disk-").tempdir()?;
        // fusermount3 removes the mount if the harness is killed.
        let mut config = fuser::Config::default();
        config.mount_options = vec![fuser::MountOption::AutoUnmount];
        config.acl = fuser::SessionACL::RootAndOwner;
        let session = fuser::spawn_mount(FileSystem(device.clone()), mount_point.path(), &config)
            .context("cannot mount a FUSE file system: it needs root, /dev/fuse and fusermount3")?;
        Ok(Self { device, _session: session, mount_point })
    }

    pub fn get_mount_point(&self) -> &Path {
        self.mount_point.path()
    }

    fn lock_device(&self) -> MutexGuard<'_, Device> {
        self.device.lock().unwrap()
    }

    pub fn inject_fault(&self, fault: DiskFault) {
        self.lock_device().fault = Some(fault);
    }

    /// Shows whether `HangAtWrite` or `CorruptWrite` has taken effect.
    pub fn get_fault(&self) -> Option<DiskFault> {
        self.lock_device().fault
    }

    /// Ends the fault and the space limit. Hung requests succeed.
    pub fn clear_faults(&self) {
        let device = &mut *self.lock_device();
        device.fault = None;
        device.state.capacity_bytes = None;
        device.hung_requests.drain(..).for_each(|completion| completion(Ok(&mut device.state)));
    }

    /// Makes reads and writes share `bytes_per_second`. `None` is unlimited.
    pub fn limit_rate(&self, bytes_per_second: Option<u64>) {
        self.lock_device().service_queue = bytes_per_second.map(|rate| ServiceQueue::start(rate, Duration::ZERO));
    }

    /// Like `limit_rate`, and adds `latency` to each read and write.
    pub fn slow_transfers(&self, bytes_per_second: u64, latency: Duration) {
        self.lock_device().service_queue = Some(ServiceQueue::start(bytes_per_second, latency));
    }

    pub fn get_transferred_bytes(&self) -> u64 {
        self.lock_device().transferred_bytes
    }

    /// Shrinks the disk so that `free_bytes` remain.
    pub fn limit_free_space(&self, free_bytes: u64) -> Result<()> {
        let state = &mut self.lock_device().state;
        state.capacity_bytes = Some(state.count_used_bytes()? + free_bytes);
        Ok(())
    }

    /// Fails the hung requests, so that a killed node can exit without making them durable.
    pub(super) fn abort_requests(&self) {
        let mut device = self.lock_device();
        device.hung_requests.drain(..).for_each(|completion| completion(Err(rustix::io::Errno::IO.into())));
    }

    /// The node must have exited. Returns, by file name, the number of pages that were lost or torn.
    pub fn lose_unflushed_writes(&self, seed: u64) -> Result<BTreeMap<String, u64>> {
        self.lock_device().fault = None;
        // An asynchronous request can arrive after its process has exited, and holds that process's file lock until it completes.
        self.abort_requests();
        Ok(self.lock_device().state.lose_unflushed_writes(&mut SmallRng::seed_from_u64(seed))?)
    }

    pub(super) fn close_files(&self) {
        self.lock_device().state.close_files();
    }
}

impl Drop for FaultyDisk {
    fn drop(&mut self) {
        self.clear_faults();
    }
}
