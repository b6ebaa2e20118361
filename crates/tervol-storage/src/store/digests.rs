//! The part of the public interface that proofs and comparisons use.

use std::ops::Range;

use futures::future::try_join_all;
use tervol_protocol::{BlockDigest, Digest, DigestScope, END_REGION, Lsn, ReadBack, ReplicaId, get_region_blocks};

use super::Store;
use crate::error::ReadError;
use crate::geometry::Region;
use crate::read::{BarrierState, count_steps};

/// A sample has one block per this many allocated regions, up to `MAX_SAMPLE_BLOCK_COUNT`.
const REGIONS_PER_SAMPLE_BLOCK: u64 = 64;
const MAX_SAMPLE_BLOCK_COUNT: u64 = 16;

impl Store {
    /// Like [`Self::compute_proof_digest`] with [`ReadBack::NewVersions`].
    pub fn compute_digest(
        &self,
        id: ReplicaId,
        scope: DigestScope,
    ) -> impl Future<Output = Result<Digest, ReadError>> + use<> {
        self.compute_proof_digest(id, scope, ReadBack::NewVersions)
    }

    /// Returns the digest of the replica as it is at the call. Fails if any data that `read_back` selects is damaged.
    pub fn compute_proof_digest(
        &self,
        id: ReplicaId,
        scope: DigestScope,
        read_back: ReadBack,
    ) -> impl Future<Output = Result<Digest, ReadError>> + use<> {
        let regions = match &scope {
            DigestScope::Content { regions, .. } | DigestScope::Blocks { regions } => {
                regions.start.min(END_REGION)..regions.end.min(END_REGION)
            }
            DigestScope::Barrier | DigestScope::TableScan => 0..END_REGION,
        };
        let start = self.get_replica(id).and_then(|replica| {
            let (barrier, has_crc_only_versions) = replica.modify_state(|state| {
                state.first_undigested_region = state.first_undigested_region.max(regions.end);
                (
                    BarrierState::capture(state, &scope, read_back, &self.engine.context.options),
                    state.map.is_converting(),
                )
            });
            // Only the computation of a missing checksum needs the data of exactly this moment.
            let reads_data = if barrier.is_some() { replica.is_conversion_overdue() } else { has_crc_only_versions };
            Ok((replica, barrier, self.capture_view(id, get_region_blocks(regions.clone()), reads_data)?))
        });
        let store = self.clone();
        async move {
            let (replica, barrier, mut view) = start?;
            let is_barrier = barrier.is_some();
            let compute_digest = async {
                let result = match scope {
                    DigestScope::Content { watermark, .. } => view.compute_content_digest(watermark, read_back).await,
                    _ => view.compute_barrier_digest(barrier.unwrap_or_default()).await,
                };
                let digest = view.check_deletion(result)?;
                drop(view);
                match read_back {
                    ReadBack::NewVersionsAndSample if is_barrier => store.verify_sample(id).await?,
                    ReadBack::AllVersions { first_region, .. } if !is_barrier => {
                        store.convert_overdue_regions(id, regions.start.max(first_region)..regions.end).await?
                    }
                    _ => {}
                }
                Ok(digest)
            };
            count_steps(&replica, compute_digest).await
        }
    }

    /// Answers [`DigestScope::TableScan`] after [`Self::scrub_metadata`], so that no metadata on disk is left unread: the scrub
    /// covers the groups that are resident, and the scan loads the others.
    pub fn compute_scrubbed_digest(&self, id: ReplicaId) -> impl Future<Output = Result<Digest, ReadError>> + use<> {
        self.engine.scrubber.require_manifest_read();
        let (replica, scrub) = (self.get_replica(id), self.scrub_metadata(id));
        let digest = self.compute_digest(id, DigestScope::TableScan);
        async move {
            count_steps(&*replica?, scrub).await;
            digest.await
        }
    }

    /// Reads the table pages and all live versions of `regions` from the disk, like a proof but without a digest. Skips the
    /// versions of an image that this store has found intact for another replica.
    pub fn verify_regions(
        &self,
        id: ReplicaId,
        regions: Range<u64>,
    ) -> impl Future<Output = Result<(), ReadError>> + use<> {
        let view = self.get_replica(id).and_then(|replica| {
            // Session 0 begins with the store.
            replica.modify_state(|state| state.session_number = state.session_number.or(Some(0)));
            self.capture_view(id, get_region_blocks(regions), false)
        });
        async move {
            let mut view = view?;
            let result = view.compute_content_digest(Lsn(u64::MAX), ReadBack::ALL_VERSIONS).await;
            view.check_deletion(result).map(drop)
        }
    }

    /// Returns the end of the prefix of `regions` that has at most `max_count` allocated regions, and their number.
    pub fn find_allocated_prefix(&self, id: ReplicaId, regions: Range<u64>, max_count: u64) -> (u64, u64) {
        let Some(replica) = self.find_replica(id) else { return (regions.end, 0) };
        replica.read_state(|state| {
            let allocated = state.map.get_allocated_regions().range(regions.start as Region..regions.end as Region);
            let prefix: Vec<_> = allocated.take(max_count as usize + 1).collect();
            match prefix.get(max_count as usize) {
                Some(end_region) => (u64::from(*end_region), max_count),
                None => (regions.end, prefix.len() as u64),
            }
        })
    }

    /// Answers [`DigestScope::Blocks`] for the replica as it is at the call.
    pub fn compute_block_digests(
        &self,
        id: ReplicaId,
        regions: Range<u64>,
    ) -> impl Future<Output = Result<Vec<BlockDigest>, ReadError>> + use<> {
        let blocks = get_region_blocks(regions.start.min(END_REGION)..regions.end.min(END_REGION));
        let (replica, view) = (self.get_replica(id), self.capture_view(id, blocks, true));
        async move { count_steps(&*replica?, view?.compute_block_digests()).await }
    }

    /// Finds a lost, truncated or overwritten file, which the scrub might reach only after days.
    async fn verify_sample(&self, id: ReplicaId) -> Result<(), ReadError> {
        let regions: Vec<_> = self.get_replica(id)?.read_state(|state| {
            let regions = state.map.get_allocated_regions();
            let sample_count = regions.len().div_ceil(REGIONS_PER_SAMPLE_BLOCK).min(MAX_SAMPLE_BLOCK_COUNT);
            let ranks = (1..=sample_count).map(|index| index * regions.len() / sample_count - 1);
            ranks.filter_map(|rank| regions.select(rank as u32)).map(u64::from).collect()
        });
        let read_block =
            |region| self.read_version_prefix(id, get_region_blocks(region..region + 1), Lsn(1)..=Lsn(u64::MAX), 1);
        try_join_all(regions.into_iter().map(read_block)).await.map(drop)
    }

    /// Otherwise the barrier would read all old data again, within one view.
    async fn convert_overdue_regions(&self, id: ReplicaId, mut regions: Range<u64>) -> Result<(), ReadError> {
        while let Some(replica) = self.find_replica(id).filter(|replica| replica.is_conversion_overdue())
            && let Some(region) = self.find_allocated_region(id, regions.start).filter(|region| *region < regions.end)
        {
            regions.start = region + 1;
            self.engine.converter.convert_region(&replica, region as Region).await?;
        }
        Ok(())
    }
}
