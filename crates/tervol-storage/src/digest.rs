//! Digests that depend only on the live versions of a view.

use bytes::{BufMut, Bytes};
use futures::{StreamExt, stream};
use rustc_hash::FxHashMap;
use tervol_protocol::{BLOCK_SIZE, BlockVersions, Digest, Lsn, SnapshotCatalog, VolumeState};

use crate::ReadError;
use crate::geometry::{REGION_BLOCK_COUNT, Region, get_blocks};
use crate::read::check_lost_blocks;
use crate::region::{ALL_INDEXES, BlockEntry, RegionContent};
use crate::scheduler::IoClass;
use crate::view::{CachePolicy, LoadedBlocks, View};

/// Bounds the data that one digest holds in memory.
const CONCURRENT_BLOCK_COUNT: usize = 4 * REGION_BLOCK_COUNT;

/// Data by block index and stamp, which together identify it.
type KnownBlocks = FxHashMap<(u64, Lsn), Bytes>;

struct RegionSummary {
    region: Region,
    /// `None` for a region without live versions, so that it does not matter whether a replica has allocated it.
    metadata_hash: Option<blake3::Hash>,
    /// The versions whose data the digest covers.
    data_versions: Vec<BlockEntry>,
}

impl View {
    /// Hashes every live version of the view, and the data of those stamped after `watermark`. The data of
    /// `known_versions` is not read again.
    pub async fn compute_content_digest(
        &mut self,
        watermark: Lsn,
        known_versions: &[BlockVersions],
    ) -> Result<Digest, ReadError> {
        let hasher = blake3::Hasher::new_derive_key("tervol content digest 1");
        self.hash_regions(hasher, watermark, &index_versions(known_versions)).await
    }

    pub async fn compute_barrier_digest(&mut self, state: VolumeState) -> Result<Digest, ReadError> {
        let mut hasher = blake3::Hasher::new_derive_key("tervol barrier digest 1");
        hasher.update(&postcard::to_stdvec(&state).expect("encoding to memory succeeds"));
        self.hash_regions(hasher, Lsn(u64::MAX), &KnownBlocks::default()).await
    }

    async fn hash_regions(
        &mut self,
        mut hasher: blake3::Hasher,
        watermark: Lsn,
        known_blocks: &KnownBlocks,
    ) -> Result<Digest, ReadError> {
        // Separate, because the steps differ between replicas.
        let mut data_hasher = blake3::Hasher::new();
        loop {
            let regions = self.list_regions();
            let Some(&last_region) = regions.last() else { break };
            let contents = self.load_regions(&regions, IoClass::Bulk, CachePolicy::Refresh).await;
            let catalog = self.catalog.clone();
            let summarize = move |(region, content)| summarize_region(region, content, &catalog, watermark);
            let summarize_all = || regions.into_iter().zip(contents).map(summarize).collect();
            let summaries: Vec<_> = self.check_deletion(self.engine.compute(summarize_all).await)?;

            let mut jobs = Vec::new();
            for RegionSummary { region, metadata_hash, data_versions } in summaries {
                hasher.update(metadata_hash.as_ref().map_or(&[], |hash| hash.as_bytes()));
                jobs.extend(data_versions.chunks(REGION_BLOCK_COUNT).map(|versions| (region, versions.to_vec())));
            }
            let max_job_size = jobs.iter().map(|(_, versions)| versions.len()).max().unwrap_or(1);
            let view = &*self;
            let hash_data = |(region, versions)| view.hash_data(region, versions, known_blocks);
            let mut results = stream::iter(jobs).map(hash_data).buffered(CONCURRENT_BLOCK_COUNT / max_job_size);
            while let Some(result) = results.next().await {
                data_hasher.update(view.check_deletion(result)?.as_bytes());
            }
            drop(results);
            self.release_before(last_region + 1);
        }
        Ok(Digest(hasher.update(data_hasher.finalize().as_bytes()).finalize().into()))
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
        let blocks = self.load_blocks(&unknown_versions, IoClass::Bulk).await;
        self.engine
            .compute(move || {
                let mut data = blocks.verify_region(region, &unknown_versions)?.data;
                if unknown_versions.len() < versions.len() {
                    // BLAKE3 is several times faster on one long input than on 4 KiB pieces, which outweighs the copy.
                    let mut all_data = Vec::with_capacity(versions.len() * BLOCK_SIZE);
                    known_data.into_iter().for_each(|known| {
                        all_data.extend_from_slice(&known.unwrap_or_else(|| data.split_to(BLOCK_SIZE)))
                    });
                    let blocks = LoadedBlocks { data: all_data.into(), unreadable_positions: Vec::new() };
                    data = blocks.verify_region(region, &versions)?.data;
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

fn summarize_region(
    region: Region,
    mut content: RegionContent,
    catalog: &SnapshotCatalog,
    watermark: Lsn,
) -> Result<RegionSummary, ReadError> {
    content.own.hide_restored_versions();
    let live = content.list_live_versions(catalog, &ALL_INDEXES);
    check_lost_blocks(region, &live)?;
    let (mut input, mut data_versions) = (region.to_le_bytes().to_vec(), Vec::new());
    for (_, version) in &live.versions {
        input.put_u64_le(version.stamp.0);
        input.put_u32_le(version.checksum);
        input.put_slice(&[version.index, version.kind as u8]);
        data_versions.extend((version.has_data() && version.stamp > watermark).then_some(*version));
    }
    Ok(RegionSummary {
        region,
        metadata_hash: (!live.versions.is_empty()).then(|| blake3::hash(&input)),
        data_versions,
    })
}
