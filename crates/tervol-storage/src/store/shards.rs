//! The part of the public interface by which the stores of one server share its disk and its memory.

use std::time::Duration;

use tervol_protocol::Timestamp;

use super::Store;
use crate::context::StoreContext;
use crate::disk::DiskProgress;
use crate::io::DiskQuotas;
use crate::memory::{MemoryKind, MemoryLoad};
use crate::space::SpaceLoad;

/// What one store, or several together, take from the server's resources.
#[derive(Clone, Copy, Default)]
pub struct StoreLoad {
    /// The total time during which a background step was ready.
    pub step_wait_duration: Duration,
    /// The data that replicas refer to, as of the last measurement.
    pub referenced_bytes: u64,
    memory: MemoryLoad,
    summary_bytes: usize,
    space: SpaceLoad,
    last_foreground_time: Timestamp,
    has_blocking_checkpoint: bool,
    disk_progress: DiskProgress,
}

impl StoreLoad {
    pub fn add_load(self, other: Self) -> Self {
        Self {
            step_wait_duration: self.step_wait_duration + other.step_wait_duration,
            referenced_bytes: self.referenced_bytes + other.referenced_bytes,
            memory: self.memory.add_load(other.memory),
            summary_bytes: self.summary_bytes + other.summary_bytes,
            space: self.space.add_load(other.space),
            last_foreground_time: self.last_foreground_time.max(other.last_foreground_time),
            has_blocking_checkpoint: self.has_blocking_checkpoint || other.has_blocking_checkpoint,
            disk_progress: self.disk_progress.merge_progress(other.disk_progress),
        }
    }
}

impl Store {
    /// From now on, the transfers of this store count toward `quotas`.
    pub fn share_disk_quotas(&self, quotas: DiskQuotas) {
        self.engine.context.throttle.share_quotas(quotas);
    }

    pub fn get_load(&self) -> StoreLoad {
        let StoreContext { io, memory, map_budget, runtime, space, throttle, .. } = &self.engine.context;
        StoreLoad {
            step_wait_duration: runtime.steps.wait_duration.get(),
            referenced_bytes: space.get_budget().get_totals().referenced_bytes,
            memory: memory.get_load(),
            summary_bytes: map_budget.get_summary_bytes(),
            space: space.get_budget().get_load(),
            last_foreground_time: throttle.get_last_foreground_time(),
            has_blocking_checkpoint: throttle.has_blocking_checkpoint(),
            disk_progress: io.get_disk().get_progress(),
        }
    }

    /// `load` is the total of the server's other stores.
    pub fn set_other_load(&self, load: StoreLoad) {
        let StoreContext { io, memory, wal, map_budget, space, throttle, .. } = &self.engine.context;
        memory.set_other_load(load.memory);
        wal.set_memory_limit(memory.get_limit(MemoryKind::WalBytes) as u64);
        map_budget.set_other_summary_bytes(load.summary_bytes);
        space.set_other_load(load.space);
        throttle.set_other_foreground_time(load.last_foreground_time);
        throttle.set_other_blocking_checkpoint(load.has_blocking_checkpoint);
        io.get_disk().set_other_progress(load.disk_progress);
    }
}
