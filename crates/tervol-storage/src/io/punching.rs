//! Punches holes and removes files in small steps: one large extent removal delays the WAL.

use std::rc::Rc;

use super::Io;
use super::duty_cycle::DutyCycleTimer;
use super::open_files::OpenFiles;
use super::throttle::Throttle;
use crate::disk::{DiskOperation, DiskQueue, PAGE_BYTES};
use crate::file_name::FileName;
use crate::geometry::{BLOCKS_PER_SEGMENT, Extent};
use crate::replica::DiskReplica;
use crate::runtime::Runtime;
use crate::space::{MAX_PUNCH_BYTES, Pressure, PunchSizer, SpaceAccount, UnitKind};

const MAX_START_STEP_COUNT: usize = 256;

pub(crate) struct HolePuncher {
    runtime: Rc<Runtime>,
    disk: DiskQueue,
    throttle: Rc<Throttle>,
    space: Rc<SpaceAccount>,
    open_files: Rc<OpenFiles>,
    timer: DutyCycleTimer,
    /// Holding it also serializes the paced punches of all replicas.
    sizer: futures::lock::Mutex<PunchSizer>,
}

impl HolePuncher {
    pub fn new(io: &Io) -> Self {
        Self {
            runtime: io.runtime.clone(),
            disk: io.disk.clone(),
            throttle: io.throttle.clone(),
            space: io.space.clone(),
            open_files: io.open_files.clone(),
            timer: DutyCycleTimer::new(io, Pressure::OverLimit),
            sizer: Default::default(),
        }
    }

    pub fn is_punching_paced(&self) -> bool {
        !self.throttle.is_foreground_idle() && self.space.get_pressure() < Pressure::OverLimit
    }

    /// The caller must hold no view and no reservation, because the pause would delay the reuse of space.
    pub async fn wait_for_punch_turn(&self) {
        self.timer.wait_for_turn().await;
    }

    /// Returns false after a failure, which costs only space.
    pub async fn punch_hole(&self, file: FileName, mut offset: u64, length: u64) -> bool {
        if !self.is_punching_paced() {
            return self.execute_punch(file, offset, length).await;
        }
        let mut sizer = self.sizer.lock().await;
        let end_offset = offset + length;
        while offset < end_offset {
            let length = sizer.get_call_bytes().min(end_offset - offset);
            let start_time = self.runtime.get_time();
            if !self.execute_punch(file, offset, length).await {
                return false;
            }
            sizer.record_call(length, self.runtime.get_time() - start_time);
            self.timer.record_work(start_time);
            offset += length;
        }
        true
    }

    async fn execute_punch(&self, file: FileName, offset: u64, length: u64) -> bool {
        let result = self.disk.execute(DiskOperation::PunchHole { file, offset, length }).await;
        result.inspect_err(|error| tracing::debug!(%error, offset, length, "cannot free space")).is_ok()
    }

    /// Frees what the last boot wrote past the end of the recovered allocations. Nothing else may use `file` meanwhile.
    pub async fn punch_unallocated_end(&self, replica: &DiskReplica, file: FileName) {
        let get_end_unit = |kind| replica.read_state(|state| state.map.allocator.get_end_unit(kind));
        let mut offset = match file {
            FileName::Data { segment, .. } => {
                let first_address = u64::from(segment) * BLOCKS_PER_SEGMENT;
                let end = if let Extent::Chunk(_) = Extent::from_address(first_address) {
                    Extent::Chunk(get_end_unit(UnitKind::Chunk))
                } else {
                    Extent::Slot(get_end_unit(UnitKind::Slot))
                };
                end.get_address(0).saturating_sub(first_address).min(BLOCKS_PER_SEGMENT) * PAGE_BYTES
            }
            FileName::Table { .. } => u64::from(get_end_unit(UnitKind::TablePage)) * PAGE_BYTES,
            _ => return,
        };
        // A cleared replica is refilled anyway, and emptying it would delay the start.
        for _ in 0..MAX_START_STEP_COUNT {
            let Some(data_offset) = self.find_data_page(file, offset).await else { break };
            self.execute_punch(file, data_offset, MAX_PUNCH_BYTES).await;
            offset = data_offset + MAX_PUNCH_BYTES;
        }
    }

    /// Returns the offset of the first allocated page at or after `offset`.
    async fn find_data_page(&self, file: FileName, offset: u64) -> Option<u64> {
        let data_offset = self.disk.find_data(file, offset).await.ok()??;
        Some(data_offset - data_offset % PAGE_BYTES)
    }

    pub async fn remove_file(&self, file: FileName) {
        if !self.open_files.contains_file(file) {
            return;
        }
        self.open_files.remove_file(file);
        let mut offset = 0;
        while let Some(data_offset) = self.find_data_page(file, offset).await {
            self.wait_for_punch_turn().await;
            if !self.punch_hole(file, data_offset, MAX_PUNCH_BYTES).await {
                break;
            }
            offset = data_offset + MAX_PUNCH_BYTES;
        }
        if let Err(error) = self.disk.execute(DiskOperation::Remove { file }).await {
            tracing::warn!(%error, "cannot remove an unused file");
        }
    }
}
