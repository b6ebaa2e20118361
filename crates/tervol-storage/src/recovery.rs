//! Formats a directory, and rebuilds the in-memory state from the manifest, the index logs and the WAL.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::channel::mpsc;
use tervol_protocol::{BootId, DiskId, RecordBody, ReplicaId};

use crate::apply::PendingRecord;
use crate::disk::{PAGE_BYTES, PAGE_SIZE};
use crate::engine::{Engine, Task};
use crate::geometry::get_region;
use crate::group::get_group;
use crate::index_log::IndexExtent;
use crate::manifest::{
    ALLOWED_WAL_BYTES, COPIES, Manifest, ManifestContent, ManifestEntry, ReplicaMetadata, SLACK_SIZE, WalSegment,
};
use crate::replica::{Replica, ReplicaState};
use crate::wal::{EntryId, WalEntry, WalTicket};
use crate::wal_reader::WalReader;
use crate::{DiskOperation, DiskQueue, FileName, StoreError, StoreOptions};

/// Replay loads this many groups, which are likely to include the busy ones. Its writes to other groups take slots.
const MAX_REPLAY_LOAD_COUNT: usize = 64;

/// A recovered store that has not changed the directory yet.
pub(crate) struct LoadedStore {
    pub engine: Rc<Engine>,
    pub task_receiver: mpsc::UnboundedReceiver<Task>,
    /// The manifest copy that was loaded, which may be the only intact one.
    current_copy: usize,
}

/// Formats the directory if it holds no store and no remains of one.
pub(crate) async fn format_if_empty(disk: &DiskQueue, wal_bytes: u64, disk_id: DiskId) -> Result<(), StoreError> {
    let files = open_files(disk).await?;
    let has_content = files.iter().any(|file| file.get_replica_id().is_some())
        || (files.contains(&FileName::Wal)
            && disk.read(FileName::Wal, 0, PAGE_SIZE).await?.iter().any(|byte| *byte != 0));
    if has_content || !matches!(Manifest::read(disk).await, Err(StoreError::DamagedManifest { .. })) {
        return Ok(());
    }
    if !ALLOWED_WAL_BYTES.contains(&wal_bytes) || !wal_bytes.is_multiple_of(PAGE_BYTES) {
        return Err(StoreError::InvalidWalSize { wal_bytes, allowed_bytes: ALLOWED_WAL_BYTES });
    }
    let frame = Manifest::new(disk_id, wal_bytes).encode_next_version();
    let manifest_bytes = (frame.len() + SLACK_SIZE) as u64;
    for (file, length) in [(FileName::Wal, wal_bytes), (COPIES[0], manifest_bytes), (COPIES[1], manifest_bytes)] {
        disk.create_file(file).await?;
        disk.fill_file(file, length).await?;
    }
    disk.write_durably(COPIES[0], 0, frame).await
}

async fn open_files(disk: &DiskQueue) -> Result<BTreeSet<FileName>, StoreError> {
    let files = disk.list_files().await?;
    for &file in &files {
        disk.execute(DiskOperation::Open { file, should_create: false }).await?;
    }
    Ok(files.into_iter().collect())
}

impl LoadedStore {
    pub async fn load(disk: DiskQueue, options: StoreOptions) -> Result<Self, StoreError> {
        let files = open_files(&disk).await?;
        let (manifest, current_copy) = Manifest::read(&disk).await?;
        // Unlike damage within it, a missing WAL is an error: its preallocation is gone too.
        disk.execute(DiskOperation::Open { file: FileName::Wal, should_create: false }).await?;
        let (engine, task_receiver) = Engine::new(disk, options, manifest.clone());
        engine.open_files.replace(files);
        let mut replay = Replay {
            engine: &engine,
            manifest: &manifest,
            resets: BTreeMap::new(),
            damaged: BTreeSet::new(),
            load_count: 0,
        };
        replay.load_checkpoints().await;
        replay.replay_wal().await;
        replay.check_log_continuity();
        replay.check_clones();
        replay.repeat_retirements();
        replay.load_redirected_records().await;
        replay.clear_damaged_replicas();
        replay.publish_replicas();
        Ok(Self { engine, task_receiver, current_copy })
    }

    /// Makes the recovered state and the new boot generation durable. Allocates no space.
    pub async fn start_boot(&self, boot_id: BootId) -> Result<(), StoreError> {
        let (engine, disk) = (&self.engine, &self.engine.disk);
        // After a process crash, what was just read may be only in a volatile cache.
        disk.execute(DiskOperation::Flush { file: FileName::Wal }).await?;
        disk.execute(DiskOperation::Flush { file: COPIES[self.current_copy] }).await?;
        disk.create_file(COPIES[1 - self.current_copy]).await?;
        engine.manifest.borrow_mut().record_boot(boot_id);
        let frame = engine.manifest.borrow_mut().encode_next_version();
        for copy in [1 - self.current_copy, self.current_copy] {
            disk.write_durably(COPIES[copy], 0, frame.clone()).await?;
        }
        engine.manifest_writer.allocated_size.set(frame.len());

        let files = engine.open_files.borrow().clone();
        for file in files {
            let Some(replica_id) = file.get_replica_id() else { continue };
            let replica = engine.replicas.borrow().get(&replica_id).cloned();
            if let Some(replica) = &replica {
                engine.punch_unallocated_end(replica, file).await;
            }
            let extent = replica.map(|replica| replica.state.borrow().index_extent);
            match extent {
                None if !engine.removal_counts.borrow().contains_key(&replica_id) => {
                    engine.start_file_removal(replica_id, None);
                }
                Some(extent) if matches!(file, FileName::Index { .. }) && file != extent.get_file(replica_id) => {
                    engine.open_files.borrow_mut().remove(&file);
                    disk.execute(DiskOperation::Remove { file }).await?;
                }
                // A repair that only the cache holds would pass the scrub, and be undone by the next power loss.
                Some(_) => drop(disk.execute(DiskOperation::Flush { file }).await?),
                _ => {}
            }
        }
        engine.space.set(disk.get_space().await?);
        Ok(())
    }
}

struct Replay<'a> {
    engine: &'a Rc<Engine>,
    /// As it is on disk.
    manifest: &'a Manifest,
    /// For each replica, the last boot generation with a reset that no checkpoint covers.
    resets: BTreeMap<ReplicaId, u64>,
    /// Replicas whose index log is damaged, or whose log has a gap.
    damaged: BTreeSet<ReplicaId>,
    load_count: usize,
}

impl Replay<'_> {
    async fn load_checkpoints(&mut self) {
        for (&replica_id, entry) in &self.manifest.replicas {
            let ManifestContent::Checkpoint(metadata, index_extent) = &entry.content else { continue };
            let mut state = ReplicaState { index_extent: *index_extent, ..ReplicaState::new((**metadata).clone()) };
            if let Err(cause) = self.engine.read_index_log(replica_id, &mut state).await {
                tracing::error!(file = %index_extent.get_file(replica_id), %cause, "damaged index log; the replica needs a full rebuild");
                self.damaged.insert(replica_id);
            }
            self.engine.insert_replica(replica_id, state);
        }
        self.link_clones(|_| true);
    }

    fn find_replica(&self, replica_id: ReplicaId) -> Option<Rc<Replica>> {
        self.engine.replicas.borrow().get(&replica_id).cloned()
    }

    fn link_clones(&self, is_selected: impl Fn(&Replica) -> bool) {
        let replicas = self.engine.replicas.borrow();
        replicas.values().filter(|replica| is_selected(replica)).for_each(|replica| self.engine.link_clone(replica));
    }

    /// Replays up to the end of the log or its first damage, and starts the segment of this boot.
    async fn replay_wal(&mut self) {
        let (manifest, engine) = (self.manifest, self.engine);
        let (mut reader, tail, mut is_damaged) = (WalReader::new(&engine.disk, manifest), manifest.wal_tail, false);
        let (mut segments, mut position) = (Vec::new(), tail);
        for (index, segment) in manifest.wal_segments.iter().enumerate() {
            let (boot_generation, is_last) = (segment.boot_generation, index + 1 == manifest.wal_segments.len());
            if segment.follows_damage {
                self.mark_suspect(boot_generation);
            }
            position = segment.positions.start.max(tail);
            while (is_last || position < segment.positions.end)
                && let Some((batch, frame_size)) = reader.read_batch(boot_generation, position).await
            {
                for (ticket, (replica_id, entry)) in (batch.first_ticket.0..u64::MAX).zip(batch.entries) {
                    self.load_written_group(replica_id, &entry).await;
                    self.replay_entry(EntryId { boot_generation, ticket: WalTicket(ticket) }, replica_id, entry);
                }
                position += frame_size as u64;
            }
            if position > segment.positions.start || segment.follows_damage {
                segments.push(WalSegment { positions: segment.positions.start..position, ..segment.clone() });
            }
            if position < segment.positions.end || is_last && reader.find_witness(boot_generation, position).await {
                is_damaged = true;
                break;
            }
        }

        is_damaged |= reader.has_read_error;
        let boot_generation = self.engine.wal.borrow().boot_generation;
        if is_damaged {
            tracing::error!(position, "damaged WAL; all replicas are suspect until they pass a proof");
            self.mark_suspect(boot_generation);
        }
        let head = position.max(manifest.get_last_segment().positions.end);
        segments.push(WalSegment { boot_generation, positions: head..head, follows_damage: is_damaged });
        self.engine.manifest.borrow_mut().wal_segments = segments;
        let mut wal = self.engine.wal.borrow_mut();
        (wal.head, wal.durable_position) = (head, head);
    }

    async fn load_written_group(&mut self, replica_id: ReplicaId, entry: &WalEntry) {
        if let WalEntry::Append(record) = entry
            && let RecordBody::Write { first_block, .. } = record.body
            && self.load_count < MAX_REPLAY_LOAD_COUNT
            && let Some(replica) = self.find_replica(replica_id).filter(|_| !self.damaged.contains(&replica_id))
            && let index = get_group(get_region(first_block))
            && !replica.is_resident(index)
        {
            self.load_count += 1;
            self.engine.load_group(&replica, index, false).await;
        }
    }

    fn get_last_entry(&self, replica_id: ReplicaId) -> EntryId {
        self.manifest.replicas.get(&replica_id).map_or_else(EntryId::default, |entry| entry.last_entry)
    }

    /// Repeats what `boot_generation` did when it found damage, unless a checkpoint since then holds the result.
    fn mark_suspect(&self, boot_generation: u64) {
        for replica in self.engine.replicas.borrow().values() {
            if self.get_last_entry(replica.id).boot_generation < boot_generation {
                self.engine.change_replica(replica, |state| state.metadata.header.is_suspect = true);
            }
        }
    }

    fn replay_entry(&mut self, entry_id: EntryId, replica_id: ReplicaId, entry: WalEntry) {
        if entry_id <= self.get_last_entry(replica_id) {
            return;
        }
        let Some(replica) = self.find_replica(replica_id) else {
            if let WalEntry::Create(metadata) = entry {
                let replica = self.engine.insert_replica(replica_id, ReplicaState::new(*metadata));
                self.engine.change_replica(&replica, |_| ());
                // A clone may have a checkpoint before its source has one.
                let is_clone = |other: &Replica| {
                    other.state.borrow().metadata.source.as_ref().is_some_and(|source| source.id == replica_id)
                };
                self.link_clones(|other| other.id == replica_id || is_clone(other));
            }
            return;
        };
        if let WalEntry::Delete = entry {
            self.resets.remove(&replica_id);
            self.damaged.remove(&replica_id);
            return self.engine.remove_replica(replica, entry_id);
        }
        if let WalEntry::Retire = entry {
            return self.engine.retire_replica(&replica);
        }
        let follows_reset = self.resets.get(&replica_id) == Some(&entry_id.boot_generation);
        self.engine.change_replica(&replica, |state| match entry {
            WalEntry::Header(header) => state.metadata.header = *header,
            WalEntry::Reset => drop(self.resets.insert(replica_id, entry_id.boot_generation)),
            _ if follows_reset => {}
            WalEntry::Append(record) => state.unapplied.push_back(PendingRecord { record, redirect: None }),
            WalEntry::AppendRedirected(write) => state.unapplied.push_back(PendingRecord::from_recovered_write(write)),
            WalEntry::Truncate { last_lsn } => state.truncate_log(last_lsn),
            WalEntry::Commit { lsn } => {
                state.apply_through(lsn);
                state.unmarked_redirects.clear();
            }
            WalEntry::Create(_) | WalEntry::Delete | WalEntry::Retire => {}
        });
    }

    fn check_log_continuity(&mut self) {
        for (&replica_id, replica) in self.engine.replicas.borrow().iter() {
            let state = replica.state.borrow();
            let (applied_lsn, lsns) =
                (state.metadata.applied.lsn, state.unapplied.iter().map(|pending| pending.record.position.lsn.0));
            if !applied_lsn.is_well_formed() || !lsns.eq((applied_lsn.next().0..).take(state.unapplied.len())) {
                tracing::error!(%replica_id, %applied_lsn, "the log is not consecutive; the replica needs a full rebuild");
                self.damaged.insert(replica_id);
            }
        }
    }

    /// The checkpoint of a clone may be durable before the commit marker of its snapshot is.
    fn check_clones(&mut self) {
        self.link_clones(|_| true);
        for replica in self.engine.replicas.borrow().values() {
            let Some(stamps) = replica.state.borrow().metadata.source.as_ref().map(|source| source.stamps.clone())
            else {
                continue;
            };
            let has_snapshot = self.engine.find_source(replica).is_some_and(|(source, _)| {
                let lsn = stamps.get_last_stamp();
                if source.state.borrow().metadata.applied.lsn < lsn {
                    self.engine.change_replica(&source, |state| state.apply_through(lsn));
                    self.engine.wal.borrow_mut().unmarked_replicas.insert(source.id);
                }
                source.state.borrow().metadata.applied.lsn >= lsn
            });
            if !has_snapshot {
                tracing::error!(replica_id = %replica.id, "the source of a clone is missing; the clone needs a full rebuild");
                self.damaged.insert(replica.id);
            }
        }
        // The records that were just applied may have allocated regions, which the clones inherit.
        self.link_clones(|_| true);
    }

    async fn load_redirected_records(&mut self) {
        let replicas: Vec<_> = self.engine.replicas.borrow().values().cloned().collect();
        for replica in replicas {
            let mut unapplied = std::mem::take(&mut replica.state.borrow_mut().unapplied);
            for PendingRecord { record, redirect } in &mut unapplied {
                let Some(redirect) = redirect else { continue };
                let Some(loaded_record) = redirect.write.read_record(&self.engine.disk, replica.id).await else {
                    tracing::error!(replica_id = %replica.id, lsn = %record.position.lsn, "damaged record; the replica needs a full rebuild");
                    self.damaged.insert(replica.id);
                    break;
                };
                *record = loaded_record;
            }
            replica.state.borrow_mut().unapplied = unapplied;
        }
    }

    fn repeat_retirements(&self) {
        let retired_ids = std::mem::take(&mut self.engine.manifest.borrow_mut().retired_ids);
        for replica in retired_ids.into_iter().filter_map(|replica_id| self.find_replica(replica_id)) {
            if replica.is_gone() {
                self.engine.manifest.borrow_mut().retired_ids.insert(replica.id);
            } else {
                self.engine.retire_replica(&replica);
            }
        }
    }

    fn publish_replicas(&self) {
        for replica in self.engine.replicas.borrow().values() {
            replica.state.borrow_mut().initialize_chunks();
            if !replica.is_gone() {
                let public_id = replica.state.borrow().metadata.replica_id;
                self.engine.public_replicas.borrow_mut().insert(public_id, replica.clone());
            }
        }
    }

    /// Keeps only the header, whose sealed epoch must never decrease, and the volume state. A clone is cleared with its
    /// source.
    fn clear_damaged_replicas(&self) {
        let replicas: Vec<_> = self.engine.replicas.borrow().values().cloned().collect();
        let is_damaged = |replica: &&Rc<Replica>| {
            let find_source = |replica: &Rc<Replica>| self.engine.find_source(replica).map(|(source, _)| source);
            let mut chain = std::iter::successors(Some((*replica).clone()), find_source).enumerate();
            chain.any(|(depth, replica)| depth == replicas.len() || self.damaged.contains(&replica.id))
        };
        for replica in replicas.iter().filter(is_damaged).collect::<Vec<_>>() {
            self.engine.unlink_clone(replica);
            let old_state = replica.state.take();
            let ReplicaMetadata { replica_id, mut header, mut volume_state, is_retired, .. } = old_state.metadata;
            (header.is_suspect, volume_state.catalog) = (true, Default::default());
            let metadata =
                ReplicaMetadata { replica_id, header, volume_state, is_retired, ..ReplicaMetadata::default() };
            let index_extent =
                IndexExtent { generation: old_state.index_extent.generation + 1, ..IndexExtent::default() };
            let content = ManifestContent::Checkpoint(Box::new(metadata.clone()), index_extent);
            let entry = ManifestEntry { last_entry: self.engine.wal.borrow().get_last_entry(), content };
            self.engine.manifest.borrow_mut().replicas.insert(replica.id, entry);
            self.engine.insert_replica(replica.id, ReplicaState { index_extent, ..ReplicaState::new(metadata) });
        }
    }
}
