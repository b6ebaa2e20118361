//! Digests that depend only on the live versions of a view.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use tervol_protocol::{BLOCK_SIZE, BlockVersions, Digest, DigestScope, Lsn, SnapshotCatalog, VolumeState};

use super::blocks::check_lost_blocks;
use super::view::{CachePolicy, LoadedBlocks, View};
use crate::error::ReadError;
use crate::geometry::{REGION_BLOCK_COUNT, Region, get_blocks};
use crate::io::IoClass;
use crate::map::{GroupSummary, RegionEntry, get_group, get_group_regions};
use crate::options::StoreOptions;
use crate::replica::{DiskReplica, ReplicaState, limit_step};
use crate::table::{ALL_INDEXES, BlockEntry, RegionContent, hash_page, hash_versions};

/// Bounds the data that one digest holds in memory.
const CONCURRENT_BLOCK_COUNT: usize = 4 * REGION_BLOCK_COUNT;

/// Data by block index and stamp, which together identify it.
type KnownBlocks = FxHashMap<(u64, Lsn), Bytes>;

struct RegionSummary {
    region: Region,
    /// Zero for a region without live versions, so that it does not matter whether a replica has allocated it.
    live_hash: u128,
    /// All live versions, if `live_hash` has yet to be computed because some lack the full checksums that it covers.
    unconverted_versions: Option<Vec<BlockEntry>>,
    /// `None` if the page is lost.
    page_hash: Option<u128>,
    has_changed: bool,
    /// The versions whose data the digest covers.
    data_versions: Vec<BlockEntry>,
}

/// What a barrier needs besides its view, as of the same moment.
#[derive(Default)]
pub(crate) struct BarrierState {
    volume_state: VolumeState,
    /// The regions whose table pages may have dead versions, or `None` if no hash of a group is to be used.
    garbage_regions: Option<RoaringBitmap>,
}

impl BarrierState {
    pub fn capture(state: &ReplicaState, scope: &DigestScope, options: &StoreOptions) -> Option<Self> {
        let is_large = state.map.get_allocated_regions().len() > options.max_scanned_region_count;
        // The stored hashes cover each checksum in its stored form, and those of a clone lack what it inherits.
        let has_comparable_hashes = state.metadata.source.is_none()
            && !state.map.is_converting()
            && state.metadata.volume_state.checksum_phase.get_last_crc_lsn() == Lsn(0);
        let garbage_regions = match scope {
            DigestScope::Content { .. } => return None,
            DigestScope::Barrier if is_large && has_comparable_hashes => Some(state.map.list_garbage_regions()),
            DigestScope::Barrier | DigestScope::TableScan => None,
        };
        Some(Self { volume_state: state.metadata.volume_state.clone(), garbage_regions })
    }
}

/// Counts each resumption of `digest` as a step. It resumes whenever one of its reads or computations advances, so no step
/// takes longer than one request.
pub(crate) async fn count_steps<Output>(replica: &DiskReplica, digest: impl Future<Output = Output>) -> Output {
    let mut digest = std::pin::pin!(digest);
    std::future::poll_fn(|context| {
        replica.modify_state(|state| state.digest_step_count += 1);
        digest.as_mut().poll(context)
    })
    .await
}

impl View {
    /// Hashes the regions that have a live version stamped after `watermark`: all their live versions, and the data of
    /// those. The data of `known_versions` is not read again.
    pub async fn compute_content_digest(
        &mut self,
        watermark: Lsn,
        known_versions: &[BlockVersions],
    ) -> Result<Digest, ReadError> {
        let known_blocks = &index_versions(known_versions);
        // Separate, because the steps differ between replicas.
        let mut hashers = [(); 2].map(|()| blake3::Hasher::new_derive_key("tervol content digest 1"));
        let is_selective = self.can_skip_old_regions(watermark);
        loop {
            let is_old = |summary: GroupSummary| is_selective && summary.max_stamp <= watermark;
            let (mut regions, end_region) = self.list_regions(|index| self.own.find_summary(index).is_some_and(is_old));
            if regions.is_empty() {
                break;
            }
            self.own.load_groups(&self.reader, &regions).await;
            regions.retain(|region| {
                let (entry, deltas) = self.own.get_region(*region);
                !is_selective || entry.has_stamp_after(deltas, watermark)
            });
            let mut regions = &regions[..];
            while !regions.is_empty() {
                let mut jobs = Vec::new();
                for summary in self
                    .summarize_step(&mut regions, watermark)
                    .await?
                    .into_iter()
                    .filter(|summary| summary.has_changed)
                {
                    hashers[0].update(&summary.live_hash.to_le_bytes());
                    jobs.extend(
                        summary
                            .data_versions
                            .chunks(REGION_BLOCK_COUNT)
                            .map(|versions| (summary.region, versions.to_vec())),
                    );
                }
                let max_job_size = jobs.iter().map(|(_, versions)| versions.len()).max().unwrap_or(1);
                let view = &*self;
                let hash_data = |(region, versions)| view.hash_data(region, versions, known_blocks);
                let mut results = stream::iter(jobs).map(hash_data).buffered(CONCURRENT_BLOCK_COUNT / max_job_size);
                while let Some(result) = results.next().await {
                    hashers[1].update(view.check_deletion(result)?.as_bytes());
                }
            }
            self.release_before(end_region);
        }
        let [mut hasher, data_hasher] = hashers;
        Ok(Digest(hasher.update(data_hasher.finalize().as_bytes()).finalize().into()))
    }

    /// Hashes the volume state and the XOR of the hashes of all regions. A group knows that XOR for its table pages, so only
    /// regions with deltas or dead versions are read.
    pub async fn compute_barrier_digest(&mut self, state: BarrierState) -> Result<Digest, ReadError> {
        let BarrierState { volume_state, garbage_regions } = state;
        let mut hash = 0;
        let is_garbage = |regions: Range<Region>| {
            garbage_regions.as_ref().is_some_and(|garbage| garbage.range_cardinality(regions) > 0)
        };
        loop {
            let find_page_hash = |index| self.own.find_summary(index)?.page_hash.filter(|_| garbage_regions.is_some());
            let (mut regions, end_region) = self.list_regions(|index| {
                let Some(page_hash) = find_page_hash(index) else { return false };
                hash ^= u128::from_le_bytes(page_hash);
                self.own.find_summary(index).is_some_and(|summary| summary.counts.get_cost() == 0)
                    && !is_garbage(get_group_regions(index))
            });
            if regions.is_empty() {
                break;
            }
            self.own.load_groups(&self.reader, &regions).await;
            regions.retain(|&region| {
                let (entry, deltas) = self.own.get_region(region);
                let is_merged = deltas.is_none() && entry != RegionEntry::LOST && !is_garbage(region..region + 1);
                !is_merged || find_page_hash(get_group(region)).is_none()
            });
            let mut regions = &regions[..];
            while !regions.is_empty() {
                for summary in self.summarize_step(&mut regions, Lsn(u64::MAX)).await? {
                    // The group's hash includes the page, even if the deltas have replaced all its versions.
                    let page_hash = find_page_hash(get_group(summary.region)).map_or(Some(0), |_| summary.page_hash);
                    hash ^= summary.live_hash
                        ^ page_hash.ok_or(ReadError::Damaged { blocks: get_blocks(summary.region) })?;
                }
            }
            self.release_before(end_region);
        }
        let mut hasher = blake3::Hasher::new_derive_key("tervol barrier digest 1");
        hasher.update(&postcard::to_stdvec(&volume_state).expect("encoding to memory succeeds"));
        Ok(Digest(hasher.update(&hash.to_le_bytes()).finalize().into()))
    }

    /// Removes the first of `regions`, as many as one step of a scan loads, and summarizes them.
    async fn summarize_step(&self, regions: &mut &[Region], watermark: Lsn) -> Result<Vec<RegionSummary>, ReadError> {
        let step = limit_step(regions.iter().copied(), |region| Some(self.own.get_region(region).0));
        *regions = &regions[step.len()..];
        let contents = self.load_regions(&step, IoClass::Bulk, CachePolicy::Refresh).await;
        let catalog = self.catalog.clone();
        let last_crc_lsn = self.last_crc_lsn;
        let summarize = move |(region, content)| summarize_region(region, content, &catalog, watermark, last_crc_lsn);
        let result = self.reader.io.compute(|| step.into_iter().zip(contents).map(summarize).collect()).await;
        let mut summaries: Vec<RegionSummary> = self.check_deletion(result)?;
        for summary in &mut summaries {
            if let Some(mut versions) = summary.unconverted_versions.take() {
                self.compute_full_checksums(summary.region, &mut versions).await?;
                summary.live_hash = hash_compared_versions(summary.region, versions, last_crc_lsn);
            }
        }
        Ok(summaries)
    }

    async fn hash_data(
        &self,
        region: Region,
        versions: Vec<BlockEntry>,
        known_blocks: &KnownBlocks,
    ) -> Result<blake3::Hash, ReadError> {
        let find_known = |version: &BlockEntry| {
            known_blocks.get(&(get_blocks(region).start + u64::from(version.index), version.stamp))
        };
        let known_data: Vec<_> = versions.iter().map(|version| find_known(version).cloned()).collect();
        let unknown_versions: Vec<_> =
            versions.iter().filter(|version| find_known(version).is_none()).copied().collect();
        let blocks = self.load_scattered_blocks(&unknown_versions, IoClass::Bulk).await;
        let lineage_id = self.lineage_id;
        self.reader
            .io
            .compute(move || {
                let mut data =
                    blocks.gather_blocks(&unknown_versions).verify_region(lineage_id, region, &unknown_versions)?.data;
                if unknown_versions.len() < versions.len() {
                    // BLAKE3 is several times faster on one long input than on 4 KiB pieces, which outweighs the copy.
                    let mut all_data = Vec::with_capacity(versions.len() * BLOCK_SIZE);
                    known_data.into_iter().for_each(|known| {
                        all_data.extend_from_slice(&known.unwrap_or_else(|| data.split_to(BLOCK_SIZE)))
                    });
                    let blocks = LoadedBlocks { data: all_data.into(), unreadable_positions: Vec::new() };
                    data = blocks.verify_region(lineage_id, region, &versions)?.data;
                }
                Ok(blake3::hash(&data))
            })
            .await
    }
}

fn index_versions(known_versions: &[BlockVersions]) -> KnownBlocks {
    let mut known_blocks = KnownBlocks::default();
    for versions in known_versions {
        let runs = versions.runs.iter().filter(|run| run.has_data);
        let keys =
            runs.flat_map(|run| (run.first_block..).take(run.block_count as usize).map(|block| (block, run.stamp)));
        known_blocks
            .extend(keys.zip((0..versions.payload.checksums.len()).map(|index| versions.payload.get_block(index))));
    }
    known_blocks
}

fn hash_compared_versions(region: Region, mut versions: Vec<BlockEntry>, last_crc_lsn: Lsn) -> u128 {
    for version in versions.iter_mut().filter(|version| version.stamp <= last_crc_lsn) {
        version.checksum = version.checksum.truncate_to_crc();
    }
    hash_versions(region, versions)
}

fn summarize_region(
    region: Region,
    mut content: RegionContent,
    catalog: &SnapshotCatalog,
    watermark: Lsn,
    last_crc_lsn: Lsn,
) -> Result<RegionSummary, ReadError> {
    let page_hash = content.own.get_page().map(|page| hash_page(region, page));
    content.own.hide_restored_versions();
    let live = content.list_live_versions(catalog, &ALL_INDEXES);
    check_lost_blocks(region, &live)?;
    let new_versions = live.versions.iter().map(|(_, version)| *version).filter(|version| version.stamp > watermark);
    let versions: Vec<_> = live.versions.iter().map(|(_, version)| *version).collect();
    let is_unconverted = |version: &BlockEntry| version.stamp > last_crc_lsn && version.checksum.is_crc_only();
    Ok(RegionSummary {
        region,
        unconverted_versions: versions.iter().any(is_unconverted).then(|| versions.clone()),
        live_hash: hash_compared_versions(region, versions, last_crc_lsn),
        page_hash: if content.own.is_page_lost() { None } else { Some(page_hash.unwrap_or(0)) },
        has_changed: new_versions.clone().next().is_some(),
        data_versions: new_versions.filter(BlockEntry::has_data).collect(),
    })
}
