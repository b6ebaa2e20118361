//! Holds the manifest in memory, and writes its two copies.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use tervol_protocol::encoding::encode_tagged;
use tervol_protocol::{BootId, ControllerPosition};

use super::{ControllerRecord, KEY, Manifest, ManifestEntry, SLACK_SIZE, ScrubPosition};
use crate::context::StoreContext;
use crate::disk::{DiskOperation, PAGE_SIZE, allocate_zeroed_buffer};
use crate::error::StoreError;
use crate::file_name::FileName;
use crate::frame::HEADER_SIZE;
use crate::io::Io;
use crate::replica::{DiskReplica, ReplicaRegistry};
use crate::runtime::{RunCounter, Runtime, Signal, TICK_INTERVAL};
use crate::wal::{Wal, WalEntry, WalTicket};
use crate::write::LogWriter;

pub(crate) struct ManifestWriter {
    runtime: Rc<Runtime>,
    wal: Rc<Wal>,
    replicas: Rc<ReplicaRegistry>,
    io: Rc<Io>,
    log: Rc<LogWriter>,
    content: RefCell<Manifest>,
    runs: RefCell<RunCounter>,
    signal: Signal,
    /// Both copies have at least this many bytes allocated, and only their content is in them.
    allocated_size: Cell<usize>,
    extension_lock: futures::lock::Mutex<()>,
    /// The size of the last frame without its padding, plus the growth that checkpoints have reserved since.
    reserved_size: Cell<usize>,
    /// The files of the two copies. Set by [`Self::commit_boot`].
    copies: Cell<[FileName; 2]>,
    /// The last durable controller position, if any, and then those whose WAL entries may not be durable yet.
    controller_positions: RefCell<VecDeque<(WalTicket, ControllerPosition)>>,
}

impl ManifestWriter {
    pub fn new(context: &StoreContext, log: Rc<LogWriter>, content: Manifest) -> Rc<Self> {
        let StoreContext { runtime, wal, replicas, io, .. } = context.clone();
        Rc::new(Self {
            runtime,
            wal,
            replicas,
            io,
            log,
            content: content.into(),
            runs: RefCell::default(),
            signal: Signal::default(),
            allocated_size: Cell::default(),
            extension_lock: Default::default(),
            reserved_size: Cell::default(),
            copies: super::COPIES.into(),
            controller_positions: RefCell::default(),
        })
    }

    /// The change becomes durable with the next [`Self::commit_manifest`].
    pub fn modify_manifest<T>(&self, modify: impl FnOnce(&mut Manifest) -> T) -> T {
        modify(&mut self.content.borrow_mut())
    }

    pub fn list_recent_boot_ids(&self) -> Vec<BootId> {
        self.content.borrow().recent_boot_ids.clone()
    }

    pub fn get_scrub_position(&self) -> ScrubPosition {
        self.content.borrow().scrub_position
    }

    /// The manifest gets `position` at once, so neither a checkpoint nor a later WAL entry is durable before it.
    pub fn log_controller_position(&self, position: ControllerPosition) -> WalTicket {
        let (ticket, _) = self.wal.push_entry(Default::default(), WalEntry::ControllerPosition(position));
        let entry_id = self.wal.get_status().get_last_entry();
        self.modify_manifest(|manifest| manifest.controller_record = Some(ControllerRecord { entry_id, position }));
        self.drop_superseded_positions();
        self.controller_positions.borrow_mut().push_back((ticket, position));
        ticket
    }

    pub fn get_durable_controller_position(&self) -> Option<ControllerPosition> {
        self.drop_superseded_positions();
        let (ticket, position) = *self.controller_positions.borrow().front()?;
        (ticket <= self.wal.get_status().durable_ticket).then_some(position)
    }

    fn drop_superseded_positions(&self) {
        let durable_ticket = self.wal.get_status().durable_ticket;
        let mut positions = self.controller_positions.borrow_mut();
        let durable_count = positions.partition_point(|(ticket, _)| *ticket <= durable_ticket);
        positions.drain(..durable_count.saturating_sub(1));
    }

    /// Returns whether both copies are valid and current. One that is being written may not be.
    pub async fn verify_copies(&self) -> bool {
        let sequence = self.content.borrow().sequence;
        for file in self.copies.get() {
            let copy = Manifest::read_copy(self.io.get_disk(), file, Manifest::decode_body).await;
            if !copy.is_ok_and(|copy| copy.sequence >= sequence) {
                return false;
            }
        }
        true
    }

    /// Writes the first manifest of a boot. `current_copy` may be the only intact one, so it is overwritten last.
    pub async fn commit_boot(
        &self,
        boot_id: BootId,
        mut copies @ [current_copy, other_copy]: [FileName; 2],
    ) -> Result<(), StoreError> {
        let disk = self.io.get_disk();
        disk.execute(DiskOperation::Flush { file: current_copy }).await?;
        disk.create_file(other_copy).await?;
        self.modify_manifest(|manifest| manifest.record_boot(boot_id));
        self.wal.set_boot_id(boot_id);
        let frame = self.encode_next_version();
        for file in [other_copy, current_copy] {
            disk.write_durably(file, 0, frame.clone()).await?;
        }
        let record = self.content.borrow().controller_record;
        self.controller_positions.borrow_mut().extend(record.map(|record| (WalTicket::default(), record.position)));
        copies.sort_unstable();
        self.copies.set(copies);
        self.allocated_size.set(frame.len());
        Ok(())
    }

    /// Makes the in-memory manifest durable, and frees the WAL space that no replica needs. Concurrent calls share a
    /// write.
    pub async fn commit_manifest(self: &Rc<Self>) {
        let (run, should_spawn) = self.runs.borrow_mut().request_run();
        if should_spawn {
            self.runtime.spawn_task(self.clone().write_manifests());
        }
        self.signal.wait_until(|| self.runs.borrow().is_completed(run)).await;
    }

    async fn write_manifests(self: Rc<Self>) {
        while !self.runs.borrow().is_idle() {
            self.runs.borrow_mut().start_run();
            let wal = self.wal.get_status();
            let tail = self.replicas.find_first_wal_pin().into_iter().fold(wal.durable_position, u64::min);
            self.modify_manifest(|manifest| manifest.truncate_wal(tail, wal));
            self.write_copies(self.encode_next_version()).await;
            self.wal.set_tail(tail);
            self.log.submit_wal_batches();
            self.runs.borrow_mut().complete_run();
            self.signal.notify_all();
            // Each write encodes all entries, so those of many checkpoints should share one.
            let pause = self.replicas.get_scan_interval() / 2;
            if pause > TICK_INTERVAL && !self.runs.borrow().is_idle() {
                self.runtime.sleep(pause).await;
            }
        }
    }

    fn encode_next_version(&self) -> Bytes {
        let frame = self.modify_manifest(Manifest::encode_next_version);
        self.reserved_size.set(HEADER_SIZE + KEY.parse_header(&frame).expect("the frame was just built").body_size);
        frame
    }

    /// Waits until the copies have space for `entry` apart from their slack, or `replica` is deleted. The caller must insert
    /// `entry` without a suspension. On a full disk, only its checkpoint then waits, and deletions are still committed.
    pub async fn reserve_entry(&self, replica: &DiskReplica, entry: &ManifestEntry) {
        let old_size = self.content.borrow().replicas.get(&replica.id).map_or(0, |old| encode_tagged(old).len());
        let growth_size = encode_tagged(entry).len().saturating_sub(old_size);
        let compute_required_size =
            || (self.reserved_size.get() + growth_size).max(PAGE_SIZE).next_power_of_two() + SLACK_SIZE;
        while growth_size > 0 && !replica.is_deleted() && compute_required_size() > self.allocated_size.get() {
            self.io.retry_until_space(Some(replica), || self.extend_copies(compute_required_size())).await;
        }
        self.reserved_size.update(|size| size + growth_size);
    }

    async fn extend_copies(&self, size: usize) -> Result<(), StoreError> {
        let _lock = self.extension_lock.lock().await;
        let allocated_size = self.allocated_size.get();
        if size > allocated_size {
            let zeros = allocate_zeroed_buffer(size - allocated_size).freeze();
            for file in self.copies.get() {
                self.io.get_disk().write_durably(file, allocated_size as u64, zeros.clone()).await?;
            }
            self.allocated_size.set(size);
        }
        Ok(())
    }

    async fn write_copies(&self, frame: Bytes) {
        if frame.len() > self.allocated_size.get() {
            self.io.retry_until_space(None, || self.extend_copies(frame.len())).await;
        }
        // One after the other: a crash tears at most one, and afterwards either suffices.
        for file in self.copies.get() {
            self.io.write_durably(file, 0, frame.clone()).await;
        }
    }
}
