//! Copies a replica of a stopped server to a raw image.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use tervol_protocol::{BLOCK_BYTES, Position, SnapshotId, StoredReplica, get_region_blocks};

use crate::disk::Directory;
use crate::recovery::LoadedStore;
use crate::{DiskCompletion, DiskQueue, ExportError, Store, StoreOptions};

#[derive(Clone, Copy, Debug)]
pub struct ExportSummary {
    /// The last record that the image includes.
    pub position: Position,
    pub size_bytes: u64,
    pub data_bytes: u64,
    /// The replica may lack writes that it acknowledged.
    pub is_suspect: bool,
}

/// Writes the replica of `volume_name` in `directory`, with its whole logged tail, to the new sparse file `output`: its
/// head, or else `snapshot`.
///
/// Blocks, and does not modify `directory`. `report_progress` receives the number of exported regions and their total.
pub fn export_replica(
    directory: &Path,
    volume_name: &str,
    snapshot: Option<SnapshotId>,
    output: &Path,
    report_progress: impl FnMut(u64, u64),
) -> Result<ExportSummary, ExportError> {
    let (directory, queue) = (Directory::open(directory, false)?, DiskQueue::new());
    let mut export = pin!(async {
        let (store, recovery) = Store::from_loaded(LoadedStore::load(queue.clone(), StoreOptions::default()).await?);
        let replica = select_replica(&recovery.replicas, volume_name)?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(output);
        let file = file.map_err(|source| ExportError::Output { output: output.to_owned(), source })?;
        // A partial image must not be mistaken for a complete one.
        write_image(&store, replica, snapshot, &file, output, report_progress)
            .await
            .inspect_err(|_| drop(std::fs::remove_file(output)))
    });
    loop {
        if let Poll::Ready(result) = export.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return result;
        }
        while let Some(request) = queue.poll_request() {
            queue.complete(DiskCompletion { id: request.id, result: directory.execute(request.operation) });
        }
    }
}

/// A name can be reused after a deletion that the server has not seen, so the newest volume wins.
fn select_replica<'a>(replicas: &'a [StoredReplica], volume_name: &str) -> Result<&'a StoredReplica, ExportError> {
    let candidates = replicas.iter().filter(|replica| replica.header.volume_name == volume_name);
    let volume_name = volume_name.to_owned();
    match candidates.max_by_key(|replica| (replica.header.volume_id, replica.coverage.is_complete, replica.applied)) {
        Some(replica) if replica.coverage.is_complete => Ok(replica),
        Some(_) => Err(ExportError::Incomplete { volume_name }),
        None => {
            let available_names = replicas.iter().map(|replica| replica.header.volume_name.clone()).collect();
            Err(ExportError::UnknownVolume { volume_name, available_names })
        }
    }
}

async fn write_image(
    store: &Store,
    replica: &StoredReplica,
    snapshot: Option<SnapshotId>,
    file: &File,
    output: &Path,
    mut report_progress: impl FnMut(u64, u64),
) -> Result<ExportSummary, ExportError> {
    let wrap_error = |source| ExportError::Output { output: output.to_owned(), source };
    let (replica_id, mut state) = (replica.replica_id, replica.state.clone());
    replica.unapplied.iter().for_each(|record| state.apply_record(record));
    let position = replica.unapplied.last().map_or(replica.applied, |record| record.position);
    store.apply_through(replica_id, position.lsn);
    let find_size = |snapshot_id| {
        let available_ids = state.catalog.iter_snapshots().map(|snapshot| snapshot.id.0).collect();
        state
            .catalog
            .find_snapshot(snapshot_id)
            .map(|snapshot| snapshot.size_bytes)
            .ok_or(ExportError::UnknownSnapshot { snapshot_id, available_ids })
    };
    let size_bytes = snapshot.map_or(Ok(state.size_bytes), find_size)?;
    let region_count = store.count_allocated_regions(replica_id);
    let (mut next_region, mut exported_count, mut data_bytes) = (0, 0, 0);
    while let Some(region) = store.find_allocated_region(replica_id, next_region) {
        let blocks = get_region_blocks(region..region + 1);
        let mut first_block = blocks.start;
        for run in store.read_allocation_at(replica_id, snapshot, blocks).await? {
            if run.has_data {
                let payload =
                    store.read_blocks_at(replica_id, snapshot, first_block..first_block + run.block_count).await?;
                file.write_all_at(&payload.data, first_block * BLOCK_BYTES).map_err(wrap_error)?;
                data_bytes += payload.data.len() as u64;
            }
            first_block += run.block_count;
        }
        next_region = region + 1;
        exported_count += 1;
        report_progress(exported_count, region_count);
    }
    file.set_len(size_bytes).and_then(|()| file.sync_all()).map_err(wrap_error)?;
    Ok(ExportSummary { position, size_bytes, data_bytes, is_suspect: replica.header.is_suspect })
}
