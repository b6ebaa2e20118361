//! Formats a directory, and rebuilds the in-memory state from the manifest, the index logs and the WAL.

mod replay;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tervol_protocol::{BootId, DiskId, ReplicaId};

use self::replay::{Damage, recover_replicas};
use crate::context::StoreContext;
use crate::disk::{DiskOperation, DiskQueue, PAGE_BYTES, PAGE_SIZE};
use crate::engine::Engine;
use crate::error::StoreError;
use crate::file_name::FileName;
use crate::geometry::{Extent, locate_address};
use crate::manifest::{ALLOWED_WAL_BYTES, COPIES, Manifest, SLACK_SIZE};
use crate::migration::FrameDecoders;
use crate::options::StoreOptions;
use crate::replica::{FIRST_QUARANTINE_SLOT, ReplicaState};
use crate::runtime::{Runtime, TaskReceiver};

/// A recovered store that has not changed the directory yet.
pub(crate) struct LoadedStore {
    pub engine: Rc<Engine>,
    pub task_receiver: TaskReceiver,
    pub damage: Vec<Damage>,
    /// The cause of the first provisional quarantine.
    pub open_error: Option<StoreError>,
    /// The manifest copy that was loaded, which may be the only intact one, and the second one of this boot.
    copies: [FileName; 2],
}

/// Returns whether the directory holds no store and no remains of one.
pub(crate) async fn is_unformatted(disk: &DiskQueue) -> Result<bool, StoreError> {
    let (files, errors) = open_files(disk).await?;
    let has_content = files.iter().chain(errors.keys()).any(|file| file.get_replica_id().is_some())
        || (files.contains(&FileName::Wal)
            && disk.read(FileName::Wal, 0, PAGE_SIZE).await?.iter().any(|byte| *byte != 0));
    Ok(!has_content
        && matches!(Manifest::read(disk, &files, Manifest::decode_body).await, Err(StoreError::DamagedManifest { .. })))
}

pub(crate) async fn format_if_empty(disk: &DiskQueue, wal_bytes: u64, disk_id: DiskId) -> Result<(), StoreError> {
    if !is_unformatted(disk).await? {
        return Ok(());
    }
    if !ALLOWED_WAL_BYTES.contains(&wal_bytes) || !wal_bytes.is_multiple_of(PAGE_BYTES) {
        return Err(StoreError::InvalidWalSize { wal_bytes, allowed_bytes: ALLOWED_WAL_BYTES });
    }
    let frame = Manifest::new(disk_id, wal_bytes).encode_next_version();
    let manifest_bytes = (frame.len() + SLACK_SIZE) as u64;
    for (file, length) in [(FileName::Wal, wal_bytes), (COPIES[0], manifest_bytes), (COPIES[1], manifest_bytes)] {
        disk.create_file(file).await?;
        disk.fill_file(file, 0..length).await?;
    }
    disk.write_durably(COPIES[0], 0, frame).await
}

/// Returns the open files, and the errors of the manifest copies and the replicas' files that cannot be opened.
async fn open_files(disk: &DiskQueue) -> Result<(BTreeSet<FileName>, BTreeMap<FileName, StoreError>), StoreError> {
    let mut files = BTreeSet::new();
    let mut errors = BTreeMap::new();
    for file in disk.list_files().await? {
        match disk.execute(DiskOperation::Open { file, should_create: false }).await {
            Ok(_) => drop(files.insert(file)),
            Err(error) if matches!(file, FileName::Manifest { .. }) && !error.is_out_of_space() => {
                tracing::error!(%error, "a manifest copy cannot be opened; a file with another name replaces it");
                errors.insert(file, error);
            }
            Err(error) if file.get_replica_id().is_some() && error.may_be_damage() => {
                tracing::error!(%error, "a replica's file cannot be opened");
                errors.insert(file, error);
            }
            Err(error) => return Err(error),
        }
    }
    Ok((files, errors))
}

/// Returns whether the checkpoints of a quarantined replica may write to `file`.
fn is_written_in_quarantine(state: &ReplicaState, file: FileName) -> bool {
    match file {
        FileName::Index { generation, .. } => generation > state.index_extent.generation,
        FileName::Data { segment, .. } => {
            segment == locate_address(Extent::Slot(FIRST_QUARANTINE_SLOT).get_address(0)).0
        }
        _ => false,
    }
}

fn is_unused_index(state: &ReplicaState, file: FileName) -> bool {
    let FileName::Index { generation, .. } = file else { return false };
    let current_generation = state.index_extent.generation;
    let is_referenced =
        || state.map.iter_frame_references(current_generation).any(|reference| reference.generation == generation);
    // The unread part of a quarantined replica's log may have references.
    generation > current_generation || generation < current_generation && !state.is_quarantined() && !is_referenced()
}

impl LoadedStore {
    pub async fn load(disk: DiskQueue, options: StoreOptions, decoders: FrameDecoders) -> Result<Self, StoreError> {
        let (files, open_errors) = open_files(&disk).await?;
        let (manifest, current_copy) = Manifest::read(&disk, &files, decoders.decode_manifest).await?;
        // A name with a damaged inode can be neither removed nor reused.
        let mut names = (0..=u8::MAX).map(|copy| FileName::Manifest { copy });
        let other_copy = names.find(|file| *file != current_copy && !open_errors.contains_key(file));
        let copies = [current_copy, other_copy.expect("fewer than 255 manifest copies are unusable")];
        // Unlike damage within it, a missing WAL is an error: its preallocation is gone too.
        disk.execute(DiskOperation::Open { file: FileName::Wal, should_create: false }).await?;
        let (runtime, task_receiver) = Runtime::new();
        let engine = Rc::new(Engine::new(runtime, disk, options, manifest.clone()));
        files.into_iter().for_each(|file| engine.context.open_files.insert_file(file));
        open_errors.keys().for_each(|file| engine.context.open_files.insert_unopenable_file(*file));
        let damage = recover_replicas(&engine, &manifest, decoders).await?;
        let mut open_error = None;
        for (file, error) in open_errors {
            let Some(replica) = file.get_replica_id().and_then(|id| engine.context.replicas.find_by_id(id)) else {
                continue;
            };
            if replica.read_state(|state| is_written_in_quarantine(state, file)) {
                return Err(error);
            }
            if replica.read_state(|state| state.provisional_quarantine.is_some()) {
                open_error.get_or_insert(error);
            }
        }
        Ok(Self { engine, task_receiver, damage, open_error, copies })
    }

    /// Returns a replica with a vote whose checksum conversion has not ended. Each new clone of a converted volume starts one, so a
    /// clone does not count.
    pub fn find_unconverted_replica(&self) -> Option<ReplicaId> {
        let replicas = &self.engine.context.replicas;
        let is_unconverted = |state: &ReplicaState| {
            state.can_convert_offline()
                && state.map.is_converting()
                && state.metadata.volume_state.checksum_phase.is_in_progress()
        };
        let mut roots =
            replicas.list_public().into_iter().filter(|replica| replicas.iter_sources(replica).next().is_none());
        roots.find(|replica| replica.read_state(is_unconverted)).map(|replica| replica.get_public_id())
    }

    /// Makes the recovered state and the new boot generation durable. Needs no free space.
    pub async fn start_boot(&self, boot_id: BootId) -> Result<(), StoreError> {
        let StoreContext { io, open_files, puncher, replicas, space, .. } = &self.engine.context;
        let disk = io.get_disk();
        // After a process crash, what was just read may be only in a volatile cache.
        disk.execute(DiskOperation::Flush { file: FileName::Wal }).await?;
        self.engine.manifest.commit_boot(boot_id, self.copies).await?;
        if !self.damage.is_empty() {
            self.restore_wal_length().await?;
        }

        for file in open_files.list_files() {
            if matches!(file, FileName::Manifest { .. }) && !self.copies.contains(&file) {
                open_files.remove_file(file);
                disk.execute(DiskOperation::Remove { file }).await?;
            }
            let Some(replica_id) = file.get_replica_id() else { continue };
            let replica = replicas.find_by_id(replica_id);
            if let Some(replica) = replica.as_ref().filter(|replica| !replica.is_quarantined()) {
                puncher.punch_unallocated_end(replica, file).await;
            }
            match replica {
                None if !open_files.is_removing_files(replica_id) => {
                    self.engine.lifecycle.start_file_removal(replica_id, None);
                }
                Some(replica) if replica.read_state(|state| is_unused_index(state, file)) => {
                    open_files.remove_file(file);
                    disk.execute(DiskOperation::Remove { file }).await?;
                }
                // A repair that only the cache holds would pass the scrub, and be undone by the next power loss.
                Some(_) => drop(disk.execute(DiskOperation::Flush { file }).await?),
                _ => {}
            }
        }
        replicas.list_all().iter().for_each(|replica| space.mark_changed(replica.id));
        self.engine.space_meter.measure_space().await
    }

    /// Fills a truncated WAL, once the manifest has recorded the damage. On a full disk, the next start reports it again.
    async fn restore_wal_length(&self) -> Result<(), StoreError> {
        let StoreContext { io, wal, .. } = &self.engine.context;
        let (length, capacity_bytes) =
            (io.get_disk().get_file_length(FileName::Wal).await?, wal.get_status().capacity_bytes);
        if length >= capacity_bytes {
            return Ok(());
        }
        // The last page is written even if a part of it is left.
        let start = length.next_multiple_of(PAGE_BYTES).min(capacity_bytes - PAGE_BYTES);
        match io.get_disk().fill_file(FileName::Wal, start..capacity_bytes).await {
            Err(error) if error.is_out_of_space() => Ok(()),
            result => result,
        }
    }
}
