//! Loads the checkpoints, replays the WAL, and isolates what is damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{Lsn, RecordBody, ReplicaId};

use crate::disk::DiskQueue;
use crate::engine::Engine;
use crate::error::{FormatError, StoreError};
use crate::file_name::FileName;
use crate::geometry::get_region;
use crate::manifest::{ControllerRecord, Manifest, ManifestContent, ManifestEntry, StoredCheckpoint, WalSegment};
use crate::map::get_group;
use crate::metadata::{CloneSource, ReplicaCondition};
use crate::migration::FrameDecoders;
use crate::replica::{CoveredSnapshots, DiskReplica, PendingRecord, Redirect, ReplicaRegistry, ReplicaState};
use crate::space::UnitKind;
use crate::wal::{BatchSalt, EntryId, Wal, WalEntry, WalReader, WalTicket};

/// Replay loads this many groups, which are likely to include the busy ones. Its writes to other groups take slots.
const MAX_REPLAY_LOAD_COUNT: usize = 64;
/// More slots than the records of the largest WAL need.
const MAX_REPLAY_SLOT_COUNT: u32 = 1 << 22;

/// Without slots, a record takes a chunk. The free chunks are known only at the end of the WAL.
fn may_run_out_of_slots(state: &ReplicaState) -> bool {
    state.map.allocator.get_end_unit(UnitKind::Slot) > u32::MAX - MAX_REPLAY_SLOT_COUNT
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Damage {
    #[error("damaged index log in file={file}: {cause}; the replica and its clones are quarantined")]
    IndexLog { file: FileName, cause: FormatError },
    #[error("damaged WAL at position={position}; all replicas are suspect until they pass a proof")]
    Wal { position: u64 },
    #[error("the log of replica_id={replica_id} has a gap after applied_lsn={applied_lsn}; it is quarantined")]
    LogGap { replica_id: ReplicaId, applied_lsn: Lsn },
    #[error("the source of the clone replica_id={replica_id} is missing or damaged; the clone is quarantined")]
    CloneSource { replica_id: ReplicaId },
    #[error(
        "replica_id={replica_id} needs a file that cannot be opened; it is quarantined if its volume has two other members"
    )]
    UnopenableFile { replica_id: ReplicaId },
    #[error("damaged record at lsn={lsn}; the log of replica_id={replica_id} ends before it, and is suspect")]
    Record { replica_id: ReplicaId, lsn: Lsn },
}

/// Fills the empty `engine` with the replicas of the stored `manifest` and the WAL. Does not change the directory.
pub(super) async fn recover_replicas(
    engine: &Engine,
    manifest: &Manifest,
    decoders: FrameDecoders,
) -> Result<Vec<Damage>, StoreError> {
    let mut replay = Replay {
        engine,
        replicas: &engine.context.replicas,
        wal: &engine.context.wal,
        disk: engine.context.io.get_disk(),
        manifest,
        resets: BTreeMap::new(),
        creations: BTreeMap::new(),
        deferred_commits: BTreeMap::new(),
        damaged_ids: BTreeSet::new(),
        unopenable_ids: BTreeSet::new(),
        damage: Vec::new(),
        load_count: 0,
    };
    replay.load_checkpoints().await?;
    replay.replay_wal(decoders).await?;
    replay.apply_deferred_commits();
    replay.check_log_continuity();
    replay.check_clones();
    replay.repeat_retirements();
    replay.mark_garbage_of_deleted_clones();
    replay.start_provisional_quarantines();
    replay.load_redirected_records().await;
    replay.quarantine_damaged_replicas();
    replay.retire_replaced_replicas();
    replay.publish_replicas();
    Ok(replay.damage)
}

struct Replay<'a> {
    engine: &'a Engine,
    replicas: &'a ReplicaRegistry,
    wal: &'a Wal,
    disk: &'a DiskQueue,
    /// As it is on disk.
    manifest: &'a Manifest,
    /// For each replica, the last boot generation with a reset that no checkpoint covers.
    resets: BTreeMap<ReplicaId, u64>,
    /// For each replica that the WAL has created, the manifest entry that is equivalent to its creation.
    creations: BTreeMap<ReplicaId, ManifestEntry>,
    /// The last commit marker of each replica that may run out of slots.
    deferred_commits: BTreeMap<ReplicaId, Lsn>,
    /// Replicas whose content may differ from what the last boot read, so that their clones are affected too.
    damaged_ids: BTreeSet<ReplicaId>,
    /// Replicas with a file that cannot be opened. They and their clones get a provisional quarantine.
    unopenable_ids: BTreeSet<ReplicaId>,
    damage: Vec<Damage>,
    load_count: usize,
}

impl Replay<'_> {
    async fn load_checkpoints(&mut self) -> Result<(), StoreError> {
        for (&replica_id, entry) in &self.manifest.replicas {
            let ManifestContent::Checkpoint(checkpoint) = &entry.content else { continue };
            let mut state = ReplicaState::new(checkpoint.metadata.clone());
            state.index_extent = checkpoint.index_extent;
            state.is_unswept_since_start = true;
            let covered_lsns = checkpoint.covered_snapshot_lsns.iter().copied();
            state.covered_snapshots = CoveredSnapshots::decode(covered_lsns, checkpoint.mark_generations.clone());
            if let Err(cause) = self.engine.index_reader.read_index_log(replica_id, &mut state).await {
                let file = checkpoint.index_extent.get_file(replica_id);
                if let FormatError::Version { format_version } = cause {
                    return Err(StoreError::UnsupportedVersion { file, format_version });
                }
                self.damage.push(Damage::IndexLog { file, cause });
                self.damaged_ids.insert(replica_id);
            }
            let replica = self.replicas.insert_replica(replica_id, state);
            self.check_open_files(&replica);
            if replica.is_quarantined() || self.damaged_ids.contains(&replica_id) {
                replica.modify_state(|state| state.start_quarantine());
            }
        }
        self.link_clones(|_| true);
        Ok(())
    }

    /// Must precede the application of any record, so that none is written to a file that cannot be opened.
    fn check_open_files(&mut self, replica: &DiskReplica) {
        let files = self.engine.context.open_files.list_unopenable_files(replica.id);
        let lacks_index = files.contains(&replica.get_index_extent().get_file(replica.id));
        // An earlier generation of the index has at most replaced frames, and a quarantined replica changes no table page or block.
        let lacks_blocks =
            !replica.is_quarantined() && files.iter().any(|file| !matches!(file, FileName::Index { .. }));
        if lacks_index || lacks_blocks {
            self.unopenable_ids.insert(replica.id);
            replica.modify_state(|state| {
                state.start_quarantine();
                state.is_rewrite_requested |= lacks_index;
            });
        }
    }

    fn start_provisional_quarantines(&mut self) {
        for replica in self.replicas.list_all().iter().filter(|_| !self.unopenable_ids.is_empty()) {
            if self.iter_chain(replica).any(|replica| self.unopenable_ids.contains(&replica.id)) {
                self.damage.push(Damage::UnopenableFile { replica_id: replica.id });
                let sequence = replica.register_merge();
                replica.modify_state(|state| {
                    state.start_quarantine();
                    state.provisional_quarantine = Some(sequence);
                });
            }
        }
    }

    /// Yields `replica` and its sources. Ends after more elements than there are replicas if the chain has a cycle.
    fn iter_chain(&self, replica: &Rc<DiskReplica>) -> impl Iterator<Item = Rc<DiskReplica>> {
        std::iter::once(replica.clone()).chain(self.replicas.iter_sources(replica)).take(self.replicas.count_all() + 1)
    }

    fn is_damaged(&self, replica: &Rc<DiskReplica>) -> bool {
        !self.damaged_ids.is_empty() && self.iter_chain(replica).any(|replica| self.damaged_ids.contains(&replica.id))
    }

    fn link_clones(&self, is_selected: impl Fn(&DiskReplica) -> bool) {
        let replicas = self.replicas.list_all();
        replicas.iter().filter(|replica| is_selected(replica)).for_each(|replica| self.replicas.link_clone(replica));
    }

    /// Replays up to the end of the log or its first damage, and starts the segment of this boot.
    async fn replay_wal(&mut self, decoders: FrameDecoders) -> Result<(), StoreError> {
        let manifest = self.manifest;
        let tail = manifest.wal_tail;
        let mut reader = WalReader::new(self.disk, manifest.wal_bytes, tail, decoders.decode_wal_batch);
        let mut is_damaged = false;
        let mut segments = Vec::new();
        let mut position = tail;
        for (index, segment) in manifest.wal_segments.iter().enumerate() {
            let boot_generation = segment.boot_generation;
            let salt =
                BatchSalt { disk_id: manifest.disk_id, boot_generation, boot_id: segment.boot_id.unwrap_or_default() };
            let is_last = index + 1 == manifest.wal_segments.len();
            if segment.follows_damage {
                self.mark_suspect(boot_generation);
            }
            position = segment.positions.start.max(tail);
            while (is_last || position < segment.positions.end)
                && let Some((batch, frame_size)) = reader.read_batch(salt, position).await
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
            if position < segment.positions.end || is_last && reader.find_witness(salt, position).await {
                is_damaged = true;
                break;
            }
        }

        if let Some(format_version) = reader.unsupported_version {
            return Err(StoreError::UnsupportedVersion { file: FileName::Wal, format_version });
        }
        // The missing end of a file reads as zeros, and takes the witnesses of its batches with it.
        is_damaged |= reader.has_read_error || self.disk.get_file_length(FileName::Wal).await? < manifest.wal_bytes;
        let boot_generation = self.wal.get_status().boot_generation;
        if is_damaged {
            self.damage.push(Damage::Wal { position });
            self.mark_suspect(boot_generation);
        }
        let head = position.max(manifest.get_last_segment().positions.end);
        segments.push(WalSegment { boot_generation, positions: head..head, follows_damage: is_damaged, boot_id: None });
        self.engine.manifest.modify_manifest(|manifest| manifest.wal_segments = segments);
        self.wal.finish_replay(head);
        Ok(())
    }

    async fn load_written_group(&mut self, replica_id: ReplicaId, entry: &WalEntry) {
        if let WalEntry::Append(record) = entry
            && let RecordBody::Write { first_block, .. } = record.body
            && self.load_count < MAX_REPLAY_LOAD_COUNT
            && let Some(replica) = self.replicas.find_by_id(replica_id).filter(|replica| !replica.is_quarantined())
            && let index = get_group(get_region(first_block))
            && !replica.is_resident(index)
        {
            self.load_count += 1;
            self.engine.groups.load_group(&replica, index, false).await;
        }
    }

    fn get_last_entry(&self, replica_id: ReplicaId) -> EntryId {
        self.manifest.replicas.get(&replica_id).map_or_else(EntryId::default, |entry| entry.last_entry)
    }

    /// Repeats what `boot_generation` did when it found damage, unless a checkpoint since then holds the result.
    fn mark_suspect(&self, boot_generation: u64) {
        for replica in &self.replicas.list_all() {
            if self.get_last_entry(replica.id).boot_generation < boot_generation {
                self.replicas.change_replica(replica, |state| state.metadata.header.is_suspect = true);
            }
        }
    }

    fn replay_entry(&mut self, entry_id: EntryId, replica_id: ReplicaId, entry: WalEntry) {
        if let WalEntry::ControllerPosition(position) = entry {
            return self.engine.manifest.modify_manifest(|manifest| {
                if manifest.controller_record.is_none_or(|record| record.entry_id < entry_id) {
                    manifest.controller_record = Some(ControllerRecord { entry_id, position });
                }
            });
        }
        if entry_id <= self.get_last_entry(replica_id) {
            return;
        }
        let Some(replica) = self.replicas.find_by_id(replica_id) else {
            if let WalEntry::Create(metadata) = entry {
                let checkpoint = StoredCheckpoint { metadata: (*metadata).clone(), ..Default::default() };
                let content = ManifestContent::Checkpoint(Box::new(checkpoint));
                self.creations.insert(replica_id, ManifestEntry { last_entry: entry_id, content });
                let replica = self.replicas.insert_replica(replica_id, ReplicaState::new(*metadata));
                self.check_open_files(&replica);
                self.replicas.change_replica(&replica, |_| ());
                // A clone may have a checkpoint before its source has one.
                let is_clone = |other: &DiskReplica| other.get_source().is_some_and(|source| source.id == replica_id);
                self.link_clones(|other| other.id == replica_id || is_clone(other));
            }
            return;
        };
        if let WalEntry::Delete = entry {
            self.resets.remove(&replica_id);
            self.deferred_commits.remove(&replica_id);
            self.damaged_ids.remove(&replica_id);
            self.unopenable_ids.remove(&replica_id);
            return self.engine.lifecycle.remove_replica(replica, entry_id);
        }
        if let WalEntry::Retire = entry {
            return self.engine.lifecycle.retire_replica(&replica);
        }
        let follows_reset = self.resets.get(&replica_id) == Some(&entry_id.boot_generation);
        self.replicas.change_replica(&replica, |state| match entry {
            WalEntry::Header(header) => state.metadata.header = *header,
            WalEntry::Reset => drop(self.resets.insert(replica_id, entry_id.boot_generation)),
            _ if follows_reset => {}
            WalEntry::Append(record) => state.unapplied.push_back(PendingRecord { record, redirect: None }),
            WalEntry::AppendRedirected(write) => state.unapplied.push_back(PendingRecord::from_recovered_write(write)),
            WalEntry::Truncate { last_lsn } => state.truncate_log(last_lsn),
            WalEntry::Commit { lsn } if may_run_out_of_slots(state) => {
                self.deferred_commits.insert(replica_id, lsn);
            }
            WalEntry::Commit { lsn } => state.replay_commit_marker(lsn),
            WalEntry::Create(_) | WalEntry::Delete | WalEntry::Retire | WalEntry::ControllerPosition(_) => {}
        });
    }

    fn apply_deferred_commits(&self) {
        for replica in self.replicas.list_all().iter().filter(|replica| replica.read_state(may_run_out_of_slots)) {
            replica.modify_state(ReplicaState::initialize_chunks);
            if let Some(&lsn) = self.deferred_commits.get(&replica.id) {
                self.replicas.change_replica(replica, |state| state.replay_commit_marker(lsn));
            }
        }
    }

    fn check_log_continuity(&mut self) {
        for replica in self.replicas.list_all() {
            let replica_id = replica.id;
            replica.modify_state(|state| {
                let applied_lsn = state.metadata.applied.lsn;
                let lsns = state.unapplied.iter().map(|pending| pending.record.position.lsn.0);
                if !applied_lsn.is_well_formed() || !lsns.eq((applied_lsn.next().0..).take(state.unapplied.len())) {
                    self.damage.push(Damage::LogGap { replica_id, applied_lsn });
                    self.damaged_ids.insert(replica_id);
                    // Like those after a damaged record, they cannot be applied in order.
                    state.unapplied.clear();
                    if !applied_lsn.is_well_formed() {
                        state.metadata.applied = Default::default();
                    }
                }
            });
        }
    }

    /// The checkpoint of a clone may be durable before the commit marker of its snapshot is.
    fn check_clones(&mut self) {
        self.link_clones(|_| true);
        for replica in &self.replicas.list_all() {
            let Some(stamps) = replica.get_source().map(|source| source.stamps) else {
                continue;
            };
            if self.iter_chain(replica).count() > self.replicas.count_all() {
                replica.modify_state(|state| state.metadata.source = None);
            }
            let lsn = stamps.get_last_stamp();
            let source_lsn = self.replicas.find_source(replica).map(|(source, _)| {
                if source.get_applied_lsn() < lsn {
                    self.replicas.change_replica(&source, |state| state.apply_through(lsn));
                    self.wal.request_commit_marker(source.id);
                }
                source.get_applied_lsn()
            });
            if source_lsn.is_some_and(|source_lsn| source_lsn >= lsn) {
                continue;
            }
            self.damage.push(Damage::CloneSource { replica_id: replica.id });
            self.damaged_ids.insert(replica.id);
            // What the source, or a new replica with its ID, stores later must not change the content of the clone.
            self.replicas.change_replica(replica, |state| {
                let link = state.metadata.source.take().zip(source_lsn);
                state.metadata.source = link.map(|(source, source_lsn)| CloneSource {
                    stamps: Arc::new(stamps.limit_stamps(source_lsn)),
                    ..source
                });
            });
        }
        // The records that were just applied may have allocated regions, which the clones inherit.
        self.link_clones(|_| true);
    }

    async fn load_redirected_records(&mut self) {
        let replicas = self.replicas.list_all();
        for replica in replicas {
            let mut unapplied = replica.modify_state(|state| take(&mut state.unapplied));
            let mut damaged_lsn = None;
            for PendingRecord { record, redirect } in &mut unapplied {
                let Some(redirect) = redirect else { continue };
                match redirect.write.read_record(self.disk, replica.id).await {
                    // The conversion of checksums may pass the blocks before the record is applied.
                    Some(loaded_record) => {
                        *redirect = Rc::new(Redirect::new(redirect.write.convert_checksums(&loaded_record)));
                        redirect.finish(true);
                        *record = loaded_record;
                    }
                    None => damaged_lsn = damaged_lsn.or(Some(record.position.lsn)),
                }
            }
            replica.modify_state(|state| state.unapplied = unapplied);
            if let Some(lsn) = damaged_lsn {
                self.truncate_before(&replica, lsn);
            }
        }
    }

    /// Later boots replay the same records, so this boot's first WAL entries repeat the decision.
    fn truncate_before(&mut self, replica: &DiskReplica, lsn: Lsn) {
        self.damage.push(Damage::Record { replica_id: replica.id, lsn });
        let last_lsn = Lsn(lsn.0 - 1);
        let header = self.replicas.change_replica(replica, |state| {
            state.truncate_log(last_lsn);
            state.metadata.header.is_suspect = true;
            state.metadata.header.clone()
        });
        if replica.read_state(|state| state.provisional_quarantine.is_some()) {
            return;
        }
        self.engine.log.log_entry(replica.id, WalEntry::Header(Box::new(header)));
        self.engine.log.log_entry(replica.id, WalEntry::Truncate { last_lsn });
    }

    fn repeat_retirements(&self) {
        let retired_ids = self.engine.manifest.modify_manifest(|manifest| take(&mut manifest.retired_ids));
        for replica in retired_ids.into_iter().filter_map(|replica_id| self.replicas.find_by_id(replica_id)) {
            if replica.is_gone() {
                self.engine.manifest.modify_manifest(|manifest| manifest.retired_ids.insert(replica.id));
            } else {
                self.engine.lifecycle.retire_replica(&replica);
            }
        }
    }

    /// The deletion of a clone is durable before the checkpoint that marks the regions of its source as garbage.
    fn mark_garbage_of_deleted_clones(&self) {
        for (replica_id, entry) in &self.manifest.replicas {
            let ManifestContent::Checkpoint(checkpoint) = &entry.content else { continue };
            let lsns = &checkpoint.cloned_snapshot_lsns;
            if let Some(source) = self.replicas.find_by_id(*replica_id)
                && !source.read_state(|state| lsns.iter().all(|lsn| state.is_snapshot_retained(*lsn)))
            {
                self.replicas.change_replica(&source, |state| state.map.mark_all_garbage());
            }
        }
    }

    fn publish_replicas(&self) {
        for replica in &self.replicas.list_all() {
            replica.modify_state(|state| state.initialize_chunks());
            if !replica.is_gone() {
                self.replicas.publish_replica(replica.clone());
            }
        }
    }

    /// The conditions become durable with the start, because a rewrite of the index removes the damage that caused them.
    fn quarantine_damaged_replicas(&mut self) {
        for replica in &self.replicas.list_all() {
            let is_provisional = replica.read_state(|state| state.provisional_quarantine.is_some());
            if is_provisional || !replica.is_quarantined() && !self.is_damaged(replica) {
                continue;
            }
            replica.modify_state(|state| state.start_quarantine());
            self.engine.manifest.modify_manifest(|Manifest { replicas: entries, .. }| {
                entries.extend(self.creations.remove_entry(&replica.id));
                if let Some(ManifestEntry { content: ManifestContent::Checkpoint(checkpoint), .. }) =
                    entries.get_mut(&replica.id)
                {
                    checkpoint.metadata.condition = ReplicaCondition::Quarantined;
                }
            });
        }
    }

    /// A crash can leave a quarantined replica beside its successor.
    fn retire_replaced_replicas(&self) {
        let mut replicas = self.replicas.list_all();
        replicas.retain(|replica| !replica.is_gone());
        replicas.sort_by_cached_key(|replica| {
            let is_quarantined = replica.is_quarantined();
            is_quarantined.then(|| std::cmp::Reverse(self.iter_chain(replica).count()))
        });
        let mut public_ids = BTreeSet::new();
        for replica in replicas {
            let is_newest = public_ids.insert(replica.get_public_id());
            if !is_newest && replica.is_quarantined() {
                self.engine.lifecycle.retire_replica(&replica);
            }
        }
    }
}
