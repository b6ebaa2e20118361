//! The lock and the clock of the core.

use std::collections::BTreeMap;
use std::time::Instant;

use tervol_api::ApiError;
use tervol_protocol::Timestamp;
use tokio::sync::{Notify, oneshot};

use crate::{AdminReply, ClusterState, ControllerCore, ControllerOptions};

/// The core, shared by the driver, the Raft state machine and the API handlers. No one awaits while holding it.
pub(super) struct SharedCore {
    pub origin: Instant,
    /// Eventually fair, so a busy driver starves neither Raft nor the API.
    inner: parking_lot::Mutex<LockedCore>,
    /// Wakes the driver after another task has given the core an input.
    pub input_signal: Notify,
    pub snapshot_signal: Notify,
}

pub(super) struct LockedCore {
    pub core: ControllerCore,
    pub admin_waiters: BTreeMap<u64, oneshot::Sender<Result<AdminReply, ApiError>>>,
}

impl SharedCore {
    pub fn new(options: ControllerOptions) -> Self {
        let core = ControllerCore::new(options, ClusterState::default());
        let inner = parking_lot::Mutex::new(LockedCore { core, admin_waiters: BTreeMap::new() });
        Self { origin: Instant::now(), inner, input_signal: Notify::new(), snapshot_signal: Notify::new() }
    }

    /// Reads the clock under the lock, so the core never sees time decrease.
    pub fn lock(&self) -> (parking_lot::MutexGuard<'_, LockedCore>, Timestamp) {
        let guard = self.inner.lock();
        (guard, Timestamp(self.origin.elapsed()))
    }
}
