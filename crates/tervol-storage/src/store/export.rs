//! Copies a replica of a stopped server to a raw image.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use tervol_protocol::{BLOCK_BYTES, Position, ReplicaId, SnapshotId, StoredReplica, get_region_blocks};

use super::Store;
use crate::disk::{DataDirectory, Directory, DiskCompletion, DiskQueue};
use crate::error::{ExportError, ReadError, StoreError};
use crate::migration::FrameDecoders;
use crate::options::StoreOptions;
use crate::recovery::LoadedStore;

#[derive(Clone, Copy, Debug)]
pub struct ExportRequest<'a> {
    pub volume_name: &'a str,
    /// Required if the directory has several complete replicas of the volume.
    pub replica_id: Option<ReplicaId>,
    /// `None` for the head.
    pub snapshot: Option<SnapshotId>,
    /// Accepts an incomplete or suspect replica, skips shards that cannot be opened, and leaves damaged blocks zero instead of failing.
    pub should_salvage: bool,
}

#[derive(Clone, Debug)]
pub struct ExportSummary {
    /// The last record that the image includes.
    pub position: Position,
    pub size_bytes: u64,
    pub data_bytes: u64,
    /// The replica may lack writes that it acknowledged.
    pub is_suspect: bool,
    /// If false, any block may be missing or outdated.
    pub is_complete: bool,
    /// The image may mix the content from before an import with that of its stream.
    pub has_unfinished_import: bool,
    /// Ascending by offset.
    pub damaged_byte_ranges: Vec<Range<u64>>,
}

/// Writes a replica in `directory`, with its whole logged tail, to the new sparse file `output`.
///
/// Blocks, and does not modify `directory`. `report_progress` receives the number of exported regions and their total.
pub fn export_replica(
    directory: &Path,
    request: ExportRequest,
    output: &Path,
    report_progress: impl FnMut(u64, u64),
) -> Result<ExportSummary, ExportError> {
    let root = DataDirectory::lock(directory, false)?;
    let (shards, shard_error) = load_shards(&root)?;
    let (shard, replica) = match (select_replica(&shards, request), shard_error) {
        // The replica, or a newer one with its name, may be in the damaged shard.
        (Err(ExportError::UnknownVolume { .. } | ExportError::UnknownReplica { .. }), Some(error)) => {
            return Err(error);
        }
        (_, Some(error)) if !request.should_salvage => return Err(error),
        (selection, _) => selection?,
    };
    if has_unfinished_import(replica, request) && !request.should_salvage {
        return Err(ExportError::UnfinishedImport { volume_name: request.volume_name.to_owned() });
    }
    // A snapshot that the replica has is complete.
    if replica.header.is_suspect && request.snapshot.is_none() && !request.should_salvage {
        return Err(ExportError::Suspect { volume_name: request.volume_name.to_owned() });
    }
    let file = File::options().write(true).create_new(true).mode(0o600).open(output);
    let file = file.map_err(|source| ExportError::Output { output: output.to_owned(), source })?;
    let export = write_image(&shard.store, replica, request, &file, output, report_progress);
    // A partial image must not be mistaken for a complete one.
    run_until(&shard.directory, &shard.queue, export).inspect_err(|_| drop(std::fs::remove_file(output)))
}

/// An import changes no snapshot.
fn has_unfinished_import(replica: &StoredReplica, request: ExportRequest) -> bool {
    replica.header.has_unfinished_import && request.snapshot.is_none()
}

/// Returns the shards that can be opened, and the error of the first one that cannot. Fails if none can.
fn load_shards(root: &DataDirectory) -> Result<(Vec<StoppedShard>, Option<ExportError>), StoreError> {
    let mut shards = Vec::new();
    let mut first_failure = None;
    for shard in 0..root.count_shards()? {
        match StoppedShard::load(root, shard) {
            Ok(loaded_shard) => shards.push(loaded_shard),
            Err(error) => first_failure = first_failure.or(Some((DataDirectory::describe_shard(shard), error))),
        }
    }
    let Some((shard_description, error)) = first_failure else { return Ok((shards, None)) };
    if shards.is_empty() {
        return Err(error);
    }
    Ok((shards, Some(ExportError::Shard { shard_description, error: Box::new(error) })))
}

struct StoppedShard {
    directory: Directory,
    queue: DiskQueue,
    store: Store,
    replicas: Vec<StoredReplica>,
}

impl StoppedShard {
    fn load(root: &DataDirectory, shard: usize) -> Result<Self, StoreError> {
        let directory = Directory::new(root.clone(), shard);
        let queue = DiskQueue::new();
        let loaded = run_until(
            &directory,
            &queue,
            LoadedStore::load(queue.clone(), StoreOptions::default(), FrameDecoders::CURRENT),
        )?;
        let (store, recovery) = Store::from_loaded(loaded);
        Ok(Self { directory, queue, store, replicas: recovery.replicas })
    }
}

/// Executes the requests of `queue` until `future`, which must wait for nothing else, resolves.
fn run_until<T>(directory: &Directory, queue: &DiskQueue, future: impl Future<Output = T>) -> T {
    let mut future = pin!(future);
    loop {
        if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return output;
        }
        while let Some(request) = queue.poll_request() {
            queue.complete(DiskCompletion { id: request.id, result: directory.execute(request.operation) });
        }
    }
}

/// A name can be reused after a deletion that the server has not seen, so the newest volume wins.
fn select_replica<'a>(
    shards: &'a [StoppedShard],
    request: ExportRequest,
) -> Result<(&'a StoppedShard, &'a StoredReplica), ExportError> {
    let replicas = shards.iter().flat_map(|shard| shard.replicas.iter().map(move |replica| (shard, replica)));
    let candidates = replicas.clone().filter(|(_, replica)| replica.header.volume_name == request.volume_name);
    let candidates = candidates.filter(|(_, replica)| request.replica_id.is_none_or(|id| id == replica.replica_id));
    let volume_name = request.volume_name.to_owned();
    let newest = candidates.clone().max_by_key(|(_, replica)| {
        (replica.header.volume_id.get_revision(), replica.coverage.is_complete, replica.applied)
    });
    // Their logs may have diverged, so the longer one need not contain the other.
    let volume_id = newest.map(|(_, replica)| replica.header.volume_id);
    let is_complete_copy =
        |replica: &&StoredReplica| Some(replica.header.volume_id) == volume_id && replica.coverage.is_complete;
    let replica_ids: Vec<_> =
        candidates.map(|(_, replica)| replica).filter(is_complete_copy).map(|replica| replica.replica_id.0).collect();
    match newest {
        Some(_) if replica_ids.len() > 1 => Err(ExportError::AmbiguousReplica { replica_ids }),
        None if let Some(ReplicaId(replica_id)) = request.replica_id => Err(ExportError::UnknownReplica { replica_id }),
        Some((shard, replica)) if replica.coverage.is_complete || request.should_salvage => Ok((shard, replica)),
        Some(_) => Err(ExportError::Incomplete { volume_name }),
        None => {
            let available_names = replicas.map(|(_, replica)| replica.header.volume_name.to_string()).collect();
            Err(ExportError::UnknownVolume { volume_name, available_names })
        }
    }
}

struct ImageWriter<'a> {
    store: &'a Store,
    replica_id: ReplicaId,
    request: ExportRequest<'a>,
    file: &'a File,
    output: &'a Path,
    data_bytes: u64,
    damaged_byte_ranges: Vec<Range<u64>>,
}

impl ImageWriter<'_> {
    /// `blocks` lie in one region. Counts no bytes if it fails.
    async fn copy_blocks(&mut self, blocks: Range<u64>) -> Result<(), ExportError> {
        let snapshot = self.request.snapshot;
        let mut first_block = blocks.start;
        let mut data_bytes = 0;
        for run in self.store.read_allocation_at(self.replica_id, snapshot.map(Into::into), blocks).await? {
            let run_blocks = first_block..first_block + run.block_count;
            if run.has_data {
                let payload = self.store.read_blocks_at(self.replica_id, snapshot.map(Into::into), run_blocks).await?;
                (self.file.write_all_at(&payload.data, first_block * BLOCK_BYTES))
                    .map_err(|source| ExportError::Output { output: self.output.to_owned(), source })?;
                data_bytes += payload.data.len() as u64;
            }
            first_block += run.block_count;
        }
        self.data_bytes += data_bytes;
        Ok(())
    }

    async fn copy_region(&mut self, region: u64) -> Result<(), ExportError> {
        let blocks = get_region_blocks(region..region + 1);
        match self.copy_blocks(blocks.clone()).await {
            Err(ExportError::Read(ReadError::Damaged { .. })) if self.request.should_salvage => {}
            result => return result,
        }
        for block in blocks {
            match self.copy_blocks(block..block + 1).await {
                Err(ExportError::Read(ReadError::Damaged { .. })) => self.record_damage(block * BLOCK_BYTES),
                result => result?,
            }
        }
        Ok(())
    }

    fn record_damage(&mut self, offset: u64) {
        match self.damaged_byte_ranges.last_mut() {
            Some(last) if last.end == offset => last.end += BLOCK_BYTES,
            _ => self.damaged_byte_ranges.push(offset..offset + BLOCK_BYTES),
        }
    }
}

async fn write_image(
    store: &Store,
    replica: &StoredReplica,
    request: ExportRequest<'_>,
    file: &File,
    output: &Path,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<ExportSummary, ExportError> {
    let wrap_error = |source| ExportError::Output { output: output.to_owned(), source };
    let replica_id = replica.replica_id;
    let mut state = replica.state.clone();
    replica.unapplied.iter().for_each(|record| state.apply_record(record));
    let position = replica.unapplied.last().map_or(replica.applied, |record| record.position);
    store.apply_through(replica_id, position.lsn);
    let find_size = |snapshot_id: SnapshotId| {
        let available_ids =
            state.catalog.iter_named_snapshots().map(|snapshot| snapshot.id.get_content_id().0).collect();
        state
            .catalog
            .find_snapshot(snapshot_id.into())
            .map(|snapshot| snapshot.size_bytes)
            .ok_or(ExportError::UnknownSnapshot { snapshot_id, available_ids })
    };
    let size_bytes = request.snapshot.map_or(Ok(state.size_bytes), find_size)?;
    let region_count = store.count_allocated_regions(replica_id);
    let mut writer =
        ImageWriter { store, replica_id, request, file, output, data_bytes: 0, damaged_byte_ranges: Vec::new() };
    let mut next_region = 0;
    let mut exported_count = 0;
    while let Some(region) = store.find_allocated_region(replica_id, next_region) {
        writer.copy_region(region).await?;
        next_region = region + 1;
        exported_count += 1;
        report_progress(exported_count, region_count);
    }
    file.set_len(size_bytes).and_then(|()| file.sync_all()).map_err(wrap_error)?;
    File::open(output.with_file_name(".")).and_then(|directory| directory.sync_all()).map_err(wrap_error)?;
    Ok(ExportSummary {
        position,
        size_bytes,
        data_bytes: writer.data_bytes,
        is_suspect: replica.header.is_suspect,
        is_complete: replica.coverage.is_complete,
        has_unfinished_import: has_unfinished_import(replica, request),
        damaged_byte_ranges: writer.damaged_byte_ranges,
    })
}
