//! Digests that depend only on the live versions of a view. They cover data through its 128-bit checksums.

mod barrier;
mod blocks;
mod image_reads;
mod read_back;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use tervol_protocol::{Digest, Lsn, ReadBack, SnapshotCatalog};

pub(crate) use self::barrier::{BarrierState, InheritedHashCache};
pub(crate) use self::image_reads::ImageReads;
use super::blocks::check_lost_blocks;
use super::view::{CachePolicy, View};
use crate::error::ReadError;
use crate::geometry::{REGION_BLOCK_COUNT, Region};
use crate::io::IoClass;
use crate::map::{GroupSummary, get_group_regions};
use crate::replica::{DiskReplica, limit_step};
use crate::table::{ALL_INDEXES, BlockEntry, RegionContent, hash_page, hash_versions};

/// The table pages of one step are read and decoded together.
const STEP_REGION_COUNT: usize = 16;
const VERSIONS_PER_DISK_PAGE: usize = REGION_BLOCK_COUNT / 2;
const CONCURRENT_STEP_COUNT: usize = 4;
/// Per step. Each batch has at most one region of data in memory.
const CONCURRENT_BATCH_COUNT: usize = 2;

struct RegionSummary {
    region: Region,
    /// Zero for a region without live versions, so that it does not matter whether a replica has allocated it.
    live_hash: u128,
    /// `None` if the page is lost, or if the digest is no barrier.
    page_hash: Option<u128>,
    /// Those whose data the digest must read back.
    versions: Vec<BlockEntry>,
    /// All live versions, if `live_hash` lacks the full checksum of one. Otherwise empty.
    unconverted_versions: Vec<BlockEntry>,
    content: RegionContent,
}

#[derive(Clone, Copy)]
struct SummaryOptions {
    /// The hash covers only the CRC32C of the versions through this stamp.
    last_crc_lsn: Lsn,
    /// Only a region with a later version is hashed. `None` for a barrier.
    watermark: Option<Lsn>,
    read_back: ReadBack,
    cache_policy: CachePolicy,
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
    /// Hashes all live versions of the regions that have one stamped after `watermark`. If such a version has only a CRC32C,
    /// its full checksum is computed from its data, whatever `read_back` is.
    pub async fn compute_content_digest(&mut self, watermark: Lsn, read_back: ReadBack) -> Result<Digest, ReadError> {
        let mut hasher = blake3::Hasher::new_derive_key("tervol content digest 2");
        let options = SummaryOptions {
            last_crc_lsn: self.last_crc_lsn.min(watermark),
            watermark: Some(watermark),
            read_back,
            cache_policy: if read_back == ReadBack::None { CachePolicy::Peek } else { CachePolicy::Refresh },
        };
        // A verification hashes nothing, and no rebuild waits for it.
        let is_proof = watermark < Lsn(u64::MAX);
        let is_selective = self.can_skip_old_regions(watermark);
        let can_skip = |region: Region| is_selective && !read_back.covers_old_versions(region.into());
        loop {
            let is_old = |summary: GroupSummary| summary.max_stamp <= watermark;
            let (mut regions, end_region) = self.list_regions(|index| {
                can_skip(get_group_regions(index).end - 1) && self.own.find_summary(index).is_some_and(is_old)
            });
            if regions.is_empty() {
                return Ok(Digest(hasher.finalize().into()));
            }
            self.own.load_groups(&self.reader, &regions).await;
            regions.retain(|&region| {
                let (entry, deltas) = self.own.get_region(region);
                !can_skip(region) || entry.has_stamp_after(deltas, watermark)
            });
            let prove_step = async |step| {
                let summaries = self.summarize_step(step, options).await?;
                let hashes =
                    Vec::from_iter(summaries.iter().map(|summary| summary.live_hash).filter(|hash| *hash != 0));
                self.read_back_step(summaries, watermark, read_back).await.map(|()| hashes)
            };
            // The consumer of a buffered stream must not wait for I/O: the steps in the buffer would keep their permits.
            let steps = self.split_steps(&regions, is_proof).map(&prove_step).buffered(CONCURRENT_STEP_COUNT);
            for hash in steps.try_concat().await? {
                hasher.update(&hash.to_le_bytes());
            }
            self.release_before(end_region);
        }
    }

    async fn read_back_step(
        &self,
        summaries: Vec<RegionSummary>,
        watermark: Lsn,
        read_back: ReadBack,
    ) -> Result<(), ReadError> {
        let (mut own_versions, mut image_versions) = (Vec::new(), Vec::new());
        for RegionSummary { region, mut versions, content, .. } in summaries {
            if matches!(read_back, ReadBack::AllVersions { .. }) {
                image_versions.extend(self.extract_image_versions(&content, &mut versions, watermark));
            }
            own_versions.push((region, versions));
        }
        let image_reads = stream::iter(image_versions).map(|versions| self.read_back_image_versions(versions));
        image_reads.buffered(CONCURRENT_BATCH_COUNT).try_collect::<()>().await?;
        // Each batch is collected when its read starts, so that no step of the event loop handles all of them.
        let locate_versions = |(region, versions): (Region, Vec<_>)| std::iter::repeat(region).zip(versions);
        let mut own_versions = own_versions.into_iter().flat_map(locate_versions);
        let batches = std::iter::from_fn(|| {
            Some(Vec::from_iter(own_versions.by_ref().take(REGION_BLOCK_COUNT))).filter(|batch| !batch.is_empty())
        });
        let own_reads = stream::iter(batches).map(|batch| self.read_back_versions(batch));
        own_reads.buffered(CONCURRENT_BATCH_COUNT).map_ok(drop).try_collect().await
    }

    /// The groups of `regions` must be loaded. With `joins_sparse_regions`, a step has about `STEP_REGION_COUNT` regions of versions.
    fn split_steps(&self, mut regions: &[Region], joins_sparse_regions: bool) -> impl Stream<Item = Vec<Region>> {
        // A region of a clone may inherit a version of each block.
        let is_estimated = joins_sparse_regions && self.find_inherited_stamp().is_none();
        stream::iter(std::iter::from_fn(move || {
            let mut version_count = 0;
            let candidates = regions.iter().copied().take_while(|region| {
                let (entry, deltas) = self.own.get_region(*region);
                let estimate = usize::from(entry.page_count) * VERSIONS_PER_DISK_PAGE
                    + deltas.map_or(0, |deltas| deltas.data_versions.len());
                version_count += if is_estimated { estimate.min(REGION_BLOCK_COUNT) } else { REGION_BLOCK_COUNT };
                version_count <= STEP_REGION_COUNT * REGION_BLOCK_COUNT
            });
            let step = limit_step(candidates, |region| Some(self.own.get_region(region).0));
            regions = &regions[step.len()..];
            (!step.is_empty()).then_some(step)
        }))
    }

    async fn summarize_step(
        &self,
        regions: Vec<Region>,
        options: SummaryOptions,
    ) -> Result<Vec<RegionSummary>, ReadError> {
        let contents = self.load_regions(&regions, IoClass::Bulk, options.cache_policy).await;
        let catalog = self.catalog.clone();
        let summarize = move |(region, content)| summarize_region(region, content, &catalog, options);
        let result = self.reader.io.compute(|| regions.into_iter().zip(contents).map(summarize).collect()).await;
        let mut summaries: Vec<RegionSummary> = self.check_deletion(result)?;
        for RegionSummary { region, live_hash, unconverted_versions, .. } in &mut summaries {
            if !unconverted_versions.is_empty() {
                let mut versions = std::mem::take(unconverted_versions);
                self.compute_full_checksums(*region, &mut versions).await?;
                *live_hash = hash_compared_versions(*region, versions, options.last_crc_lsn);
            }
        }
        Ok(summaries)
    }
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
    SummaryOptions { last_crc_lsn, watermark, read_back, .. }: SummaryOptions,
) -> Result<RegionSummary, ReadError> {
    let page_hash = (watermark.is_none() && !content.own.is_page_lost())
        .then(|| content.own.get_page().map_or(0, |page| hash_page(region, page)));
    content.own.hide_restored_versions();
    let live = content.list_live_versions(catalog, &ALL_INDEXES);
    check_lost_blocks(region, &live)?;
    let mut versions: Vec<_> = live.versions.into_iter().map(|(_, version)| version).collect();
    let is_hashed = versions.iter().any(|version| Some(version.stamp) > watermark);
    let live_hash = if is_hashed { hash_compared_versions(region, versions.clone(), last_crc_lsn) } else { 0 };
    let is_unconverted = |version: &BlockEntry| version.checksum.is_crc_only() && version.stamp > last_crc_lsn;
    let unconverted_versions =
        if is_hashed && versions.iter().any(is_unconverted) { versions.clone() } else { Vec::new() };
    versions.retain(|version| {
        version.has_data() && watermark.is_some_and(|lsn| read_back.covers_version(region.into(), version.stamp, lsn))
    });
    Ok(RegionSummary { region, live_hash, page_hash, versions, unconverted_versions, content })
}
