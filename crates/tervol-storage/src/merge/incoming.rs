//! Validates, joins and divides the versions that a peer has sent. Performs no I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tervol_protocol::{BlockChecksum, BlockVersions, LineageId, Lsn, VersionRun};

use crate::disk::PooledBuffer;
use crate::error::ReadError;
use crate::geometry::{END_BLOCK, Region, get_index_in_region, get_region};

pub(super) struct IncomingVersion {
    pub index: usize,
    pub stamp: Lsn,
    /// The checksum and the data; `None` for a tombstone.
    pub content: Option<(BlockChecksum, Bytes)>,
}

impl IncomingVersion {
    /// The tuple is an item of [`iter_versions`] for `versions`.
    pub fn new(versions: &BlockVersions, (block, stamp, position): (u64, Lsn, Option<usize>)) -> Self {
        let content =
            position.map(|position| (versions.payload.checksums[position], versions.payload.get_block(position)));
        Self { index: get_index_in_region(block), stamp, content }
    }
}

pub(super) fn get_run_blocks(run: &VersionRun) -> Range<u64> {
    run.first_block..run.first_block.saturating_add(run.block_count.into())
}

/// Yields the block and the stamp of each of the valid `versions`, and its position in the payload if it has data.
pub(super) fn iter_versions(versions: &BlockVersions) -> impl Iterator<Item = (u64, Lsn, Option<usize>)> {
    let mut positions = 0..;
    let blocks = versions.runs.iter().flat_map(|run| get_run_blocks(run).map(move |block| (block, run)));
    blocks.map(move |(block, run)| (block, run.stamp, run.has_data.then(|| positions.next()).flatten()))
}

pub(super) fn group_by_region(versions: &BlockVersions) -> BTreeMap<Region, Vec<IncomingVersion>> {
    let mut regions = BTreeMap::<Region, Vec<IncomingVersion>>::new();
    for version in iter_versions(versions) {
        regions.entry(get_region(version.0)).or_default().push(IncomingVersion::new(versions, version));
    }
    regions
}

/// Validates `parts`, and copies their data into `buffer`, which has their total size. Without it, there is one part.
pub(super) fn join_versions(
    mut parts: Vec<BlockVersions>,
    lineage_id: LineageId,
    buffer: Option<PooledBuffer>,
) -> Result<BlockVersions, ReadError> {
    let Some(mut buffer) = buffer else { return validate_versions(&parts[0], lineage_id).map(|()| parts.remove(0)) };
    let mut versions = BlockVersions::default();
    let mut offset = 0;
    for part in parts {
        validate_versions(&part, lineage_id)?;
        buffer[offset..][..part.payload.data.len()].copy_from_slice(&part.payload.data);
        offset += part.payload.data.len();
        versions.runs.extend(part.runs);
        versions.payload.checksums.extend(part.payload.checksums);
    }
    versions.payload.data = buffer.freeze();
    Ok(versions)
}

fn validate_versions(versions: &BlockVersions, lineage_id: LineageId) -> Result<(), ReadError> {
    let is_valid =
        versions.runs.iter().all(|run| get_run_blocks(run).end <= END_BLOCK) && versions.is_valid(lineage_id);
    let first_block = versions.runs.first().map_or(0, |run| run.first_block.min(END_BLOCK - 1));
    if is_valid { Ok(()) } else { Err(ReadError::Damaged { blocks: first_block..first_block + 1 }) }
}
