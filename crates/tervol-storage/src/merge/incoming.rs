//! Validates, joins and divides the versions that a peer has sent. Performs no I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tervol_protocol::{BlockChecksum, BlockVersions, LineageId, Lsn, VersionRun};

use crate::disk::PooledBuffer;
use crate::error::ReadError;
use crate::geometry::{END_BLOCK, Region, get_index_in_region, get_indexes, get_region, get_regions, intersect_region};

pub(super) struct IncomingVersion {
    pub index: usize,
    pub stamp: Lsn,
    /// The checksum and the data; `None` for a tombstone.
    pub content: Option<(BlockChecksum, Bytes)>,
}

impl IncomingVersion {
    /// The tuple is an item of [`iter_written_versions`] for `versions`.
    pub fn new(versions: &BlockVersions, (block, stamp, position): (u64, Lsn, Option<usize>)) -> Self {
        let content =
            position.map(|position| (versions.payload.checksums[position], versions.payload.get_block(position)));
        Self { index: get_index_in_region(block), stamp, content }
    }
}

pub(super) fn get_run_blocks(run: &VersionRun) -> Range<u64> {
    run.first_block..run.first_block.saturating_add(run.block_count.into())
}

fn is_unwritten(run: &VersionRun) -> bool {
    run.stamp == Lsn(0) && !run.has_data
}

/// Yields the block and the stamp of each of the valid `versions`, and its position in the payload if it has data. Omits the
/// tombstones with stamp 0.
pub(super) fn iter_written_versions(versions: &BlockVersions) -> impl Iterator<Item = (u64, Lsn, Option<usize>)> {
    let mut positions = 0..;
    let blocks = versions
        .runs
        .iter()
        .filter(|run| !is_unwritten(run))
        .flat_map(|run| get_run_blocks(run).map(move |block| (block, run)));
    blocks.map(move |(block, run)| (block, run.stamp, run.has_data.then(|| positions.next()).flatten()))
}

/// The incoming versions of one region.
#[derive(Default)]
pub(super) struct IncomingRegion {
    pub versions: Vec<IncomingVersion>,
    /// The tombstones with stamp 0. They are most of a sparse region, and seldom have an effect.
    pub unwritten_indexes: Vec<Range<usize>>,
}

impl IncomingRegion {
    pub fn get_index_range(&self) -> Range<usize> {
        let ranges = self.versions.iter().map(|version| version.index..version.index + 1);
        let ranges = ranges.chain(self.unwritten_indexes.iter().cloned());
        ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end)).unwrap_or_default()
    }

    pub fn into_all_versions(mut self) -> Vec<IncomingVersion> {
        let create_version = |index| IncomingVersion { index, stamp: Lsn(0), content: None };
        self.versions.extend(self.unwritten_indexes.into_iter().flatten().map(create_version));
        self.versions
    }
}

/// `versions` are valid.
pub(super) fn group_by_region(versions: &BlockVersions) -> BTreeMap<Region, IncomingRegion> {
    let mut regions = BTreeMap::<Region, IncomingRegion>::new();
    for version in iter_written_versions(versions) {
        regions.entry(get_region(version.0)).or_default().versions.push(IncomingVersion::new(versions, version));
    }
    for blocks in versions.runs.iter().filter(|run| is_unwritten(run)).map(get_run_blocks) {
        for region in get_regions(&blocks) {
            regions.entry(region).or_default().unwritten_indexes.push(get_indexes(&intersect_region(&blocks, region)));
        }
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
