//! The part of the public interface that rebuilds and repairs use.

use std::ops::{Range, RangeInclusive};

use tervol_protocol::{BlockVersions, END_REGION, Lsn, ReplicaId};

use super::Store;
use crate::error::ReadError;
use crate::geometry::{REGION_BLOCK_COUNT, Region};
use crate::io::IoClass;
use crate::merge::MergeKind;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScrubStep {
    pub end_block: u64,
    /// The size of the disk's requests, for data and for the table. A short one counts as 8 KiB.
    pub cost_bytes: u64,
}

impl Store {
    /// Returns the verified live versions in `blocks`, which lie within one region, whose stamp is in `stamps`: ordered
    /// by layer and block. A block without any has a tombstone with stamp 0 in the head. Bypasses the page cache.
    pub fn read_versions(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
    ) -> impl Future<Output = Result<BlockVersions, ReadError>> + use<> {
        let read = self.read_version_prefix(id, blocks, stamps, usize::MAX);
        async move { Ok(read.await?.0) }
    }

    /// Like [`Self::read_versions`] for the longest prefix of `blocks` that has at most `max_data_block_count` versions
    /// with data, but at least one block. Also returns the end of the prefix.
    pub fn read_version_prefix(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
        max_data_block_count: usize,
    ) -> impl Future<Output = Result<(BlockVersions, u64), ReadError>> + use<> {
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            view.check_deletion(view.read_versions(blocks, stamps, max_data_block_count, IoClass::Bulk).await)
        }
    }

    /// Like [`Self::read_version_prefix`] for `blocks` of several regions. The prefix has one region, or up to
    /// `MAX_CHUNK_REGION_COUNT` with few versions each, in ascending order. It omits the regions that are not allocated.
    pub fn read_sparse_regions(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        stamps: RangeInclusive<Lsn>,
        max_data_block_count: usize,
    ) -> impl Future<Output = Result<(BlockVersions, u64), ReadError>> + use<> {
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            view.check_deletion(view.read_sparse_regions(blocks, stamps, max_data_block_count).await)
        }
    }

    /// Verifies what [`Self::read_version_prefix`] would return for all stamps.
    pub fn scrub_blocks(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
        max_data_block_count: usize,
    ) -> impl Future<Output = Result<ScrubStep, ReadError>> + use<> {
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            let read = view.read_versions(blocks, Lsn(0)..=Lsn(u64::MAX), max_data_block_count, IoClass::Bulk).await;
            Ok(ScrubStep { end_block: view.check_deletion(read)?.1, cost_bytes: view.cost_bytes.get() })
        }
    }

    /// Like [`Self::read_version_prefix`] for all stamps and one region of data.
    pub fn read_versions_for_peer(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<(BlockVersions, u64), ReadError>> + use<> {
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            view.check_deletion(
                view.read_versions(blocks, Lsn(0)..=Lsn(u64::MAX), REGION_BLOCK_COUNT, IoClass::Bulk).await,
            )
        }
    }

    /// Returns those live versions with data that match their checksums, of a prefix of `blocks` with about one region of
    /// data, and the end of the prefix. `blocks` lie within one region. The result says nothing about any other version.
    pub fn read_intact_versions(
        &self,
        id: ReplicaId,
        blocks: Range<u64>,
    ) -> impl Future<Output = Result<(BlockVersions, u64), ReadError>> + use<> {
        let view = self.capture_view(id, blocks.clone(), true);
        async move {
            let view = view?;
            view.check_deletion(Ok(view.read_intact_versions(blocks).await))
        }
    }

    /// Returns whether a disk quota delays the reads and merges of versions, which all replicas of the store queue for.
    pub fn is_delayed_by_quota(&self) -> bool {
        self.engine.context.throttle.is_delayed_by_quota()
    }

    /// Returns how often the replica's digests have resumed. It tells a slow digest from a stuck one.
    pub fn count_digest_steps(&self, id: ReplicaId) -> u64 {
        self.get_replica(id).map_or(0, |replica| replica.read_state(|state| state.digest_step_count))
    }

    /// Stores each version whose stamp is at least the stored one of its layer, bypassing the WAL. A block whose versions
    /// are lost counts as restored by any version, so `versions` must then hold all its live ones.
    ///
    /// Resolves when the blocks are
    /// written, not flushed; dropping the future does not cancel the merge. `versions` that do not match their own
    /// checksums or runs are refused as [`ReadError::Damaged`].
    pub fn merge_versions(
        &self,
        id: ReplicaId,
        versions: BlockVersions,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        self.start_merge(id, versions, MergeKind::Repair)
    }

    /// Like [`Self::merge_versions`] for consecutive chunks of the base lane. It restores no lost block of a region with a watermark,
    /// and has no effect on a region whose digest has started, or after another reset.
    pub fn merge_base_chunks(
        &self,
        id: ReplicaId,
        chunks: Vec<BlockVersions>,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let merge = self.get_replica(id).map(|replica| self.engine.version_merger.start_base_merge(replica, chunks));
        async move { merge?.await }
    }

    /// Like [`Self::merge_versions`] for versions that may be outdated: a block whose stamp is lost stays damaged, unless
    /// all lost stamps are at most `watermark`. `versions` must include every live version up to that stamp.
    pub fn restore_versions(
        &self,
        id: ReplicaId,
        versions: BlockVersions,
        watermark: Option<Lsn>,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        self.start_merge(id, versions, MergeKind::Restoration { watermark })
    }

    fn start_merge(
        &self,
        id: ReplicaId,
        versions: BlockVersions,
        kind: MergeKind,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let replica = self.find_replica(id).ok_or(ReadError::Deleted);
        let merge = replica.map(|replica| self.engine.version_merger.start_merge(replica, versions, kind));
        async move { merge?.await }
    }

    /// Returns the volumes and regions for whose repair the merge of a lost table page waits. Each attempt repeats them.
    pub fn take_repair_requests(&self) -> impl Iterator<Item = (tervol_protocol::VolumeId, u64)> + use<> {
        let requests = self.engine.context.replicas.repair_requests.take();
        requests.into_iter().map(|(volume_id, region)| (volume_id, region.into()))
    }

    /// Returns the first region at or after `first_region` that may have a live version.
    pub fn find_allocated_region(&self, id: ReplicaId, first_region: u64) -> Option<u64> {
        let replica = self.find_replica(id)?;
        let first_region = Region::try_from(first_region).ok()?;
        replica.read_state(|state| state.map.get_allocated_regions().range(first_region..).next().map(u64::from))
    }

    /// Returns the first of `regions` that may have a live version stamped after `watermark`, and the number of allocated
    /// regions before it. Of a group that is not resident, it may return regions that have not changed.
    pub fn find_changed_region(&self, id: ReplicaId, regions: Range<u64>, watermark: Lsn) -> (Option<u64>, u64) {
        let Some(replica) = self.find_replica(id) else { return (None, 0) };
        let end = regions.end.min(END_REGION) as Region;
        let start = regions.start.min(end.into()) as Region;
        replica.read_state(|state| {
            let map = &state.map;
            let inherited_stamp = state.metadata.source.as_ref().map(|source| source.stamps.get_last_stamp());
            let region = match watermark == Lsn(0) || inherited_stamp > Some(watermark) {
                true => map.get_allocated_regions().range(start..end).next(),
                false => map.find_changed_region(start..end, watermark),
            };
            (region.map(u64::from), map.get_allocated_regions().range_cardinality(start..region.unwrap_or(end)))
        })
    }
}
