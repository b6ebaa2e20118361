//! Holds the manifest in memory, and writes its two copies.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use tervol_protocol::BootId;

use super::{COPIES, Manifest, SLACK_SIZE};
use crate::context::StoreContext;
use crate::disk::{DiskOperation, allocate_zeroed_buffer};
use crate::error::StoreError;
use crate::io::Io;
use crate::replica::ReplicaRegistry;
use crate::runtime::{RunCounter, Runtime, Signal};
use crate::wal::Wal;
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
        })
    }

    /// The change becomes durable with the next [`Self::commit_manifest`].
    pub fn modify_manifest<T>(&self, modify: impl FnOnce(&mut Manifest) -> T) -> T {
        modify(&mut self.content.borrow_mut())
    }

    pub fn list_recent_boot_ids(&self) -> Vec<BootId> {
        self.content.borrow().recent_boot_ids.clone()
    }

    /// Returns whether both copies are valid and current. One that is being written may not be.
    pub async fn verify_copies(&self) -> bool {
        let sequence = self.content.borrow().sequence;
        for file in COPIES {
            if !Manifest::read_copy(self.io.get_disk(), file).await.is_ok_and(|copy| copy.sequence >= sequence) {
                return false;
            }
        }
        true
    }

    /// Writes the first manifest of a boot. `current_copy` may be the only intact one, so it is overwritten last.
    pub async fn commit_boot(&self, boot_id: BootId, current_copy: usize) -> Result<(), StoreError> {
        let disk = self.io.get_disk();
        disk.execute(DiskOperation::Flush { file: COPIES[current_copy] }).await?;
        disk.create_file(COPIES[1 - current_copy]).await?;
        self.modify_manifest(|manifest| manifest.record_boot(boot_id));
        let frame = self.modify_manifest(Manifest::encode_next_version);
        for copy in [1 - current_copy, current_copy] {
            disk.write_durably(COPIES[copy], 0, frame.clone()).await?;
        }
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
            let pins = self.replicas.list_all().into_iter().filter_map(|replica| replica.get_wal_pin());
            let tail = pins.fold(wal.durable_position, u64::min);
            self.modify_manifest(|manifest| manifest.truncate_wal(tail, wal));
            self.write_copies(self.modify_manifest(Manifest::encode_next_version)).await;
            self.wal.set_tail(tail);
            self.log.submit_wal_batches();
            self.runs.borrow_mut().complete_run();
            self.signal.notify_all();
        }
    }

    async fn write_copies(&self, frame: Bytes) {
        let allocated_size = self.allocated_size.get();
        if frame.len() > allocated_size {
            let new_size = frame.len().next_power_of_two();
            let zeros = allocate_zeroed_buffer(new_size + SLACK_SIZE - allocated_size).freeze();
            for file in COPIES {
                self.io.write_durably(file, allocated_size as u64, zeros.clone()).await;
            }
            self.allocated_size.set(new_size);
        }
        // One after the other: a crash tears at most one, and afterwards either suffices.
        for file in COPIES {
            self.io.write_durably(file, 0, frame.clone()).await;
        }
    }
}
