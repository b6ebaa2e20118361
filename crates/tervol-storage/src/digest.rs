//! Digests that depend only on the logical content of a view.

use bytes::BufMut;
use futures::{StreamExt, stream};
use tervol_protocol::{BLOCK_SIZE, Digest, Lsn, VolumeState};

use crate::ReadError;
use crate::geometry::{Region, get_blocks};
use crate::read::verify_blocks;
use crate::scheduler::IoClass;
use crate::table::TablePage;
use crate::view::{CachePolicy, LoadedBlock, View};

/// The regions of one step share their table reads.
const REGIONS_PER_STEP: usize = 64;
/// Bounds the data that one digest holds in memory.
const CONCURRENT_JOB_COUNT: usize = 4;

impl View {
    /// Hashes every stamped entry of the view, and the data stamped after `watermark`.
    pub async fn compute_content_digest(&mut self, watermark: Lsn) -> Result<Digest, ReadError> {
        self.hash_regions(blake3::Hasher::new_derive_key("tervol content digest 1"), watermark).await
    }

    pub async fn compute_barrier_digest(&mut self, state: VolumeState) -> Result<Digest, ReadError> {
        let mut hasher = blake3::Hasher::new_derive_key("tervol barrier digest 1");
        hasher.update(&postcard::to_stdvec(&state).expect("encoding to memory succeeds"));
        self.hash_regions(hasher, Lsn(u64::MAX)).await
    }

    async fn hash_regions(&mut self, mut hasher: blake3::Hasher, watermark: Lsn) -> Result<Digest, ReadError> {
        loop {
            let regions = self.list_regions(REGIONS_PER_STEP);
            let Some(&last_region) = regions.last() else { return Ok(Digest(hasher.finalize().into())) };
            let pages = self.load_pages(&regions, IoClass::Bulk, CachePolicy::Refresh).await;
            let pages =
                regions.iter().zip(pages).map(|(&region, page)| (region, self.resolve_page(region, page.as_deref())));

            // A job ends with each region that has data to read, so that reading overlaps hashing.
            let mut jobs = vec![Vec::new()];
            for (region, page) in pages {
                let has_data = page.iter().any(|entry| entry.has_data() && entry.stamp > watermark);
                jobs.last_mut().expect("`jobs` is not empty").push((region, page));
                jobs.extend(has_data.then(Vec::new));
            }
            jobs.retain(|job| !job.is_empty());
            let view = &*self;
            let mut results =
                stream::iter(jobs).map(|job| view.hash_pages(job, watermark)).buffered(CONCURRENT_JOB_COUNT);
            while let Some(result) = results.next().await {
                hasher.update(view.check_deletion(result)?.as_flattened());
            }
            drop(results);
            self.release_before(last_region + 1);
        }
    }

    /// Only the last of `pages` has data stamped after `watermark`.
    async fn hash_pages(
        &self,
        pages: Vec<(Region, Box<TablePage>)>,
        watermark: Lsn,
    ) -> Result<Vec<[u8; 32]>, ReadError> {
        let (last_region, last_page) = pages.last().expect("a job has a region");
        let entries = get_blocks(*last_region).zip(last_page.iter().copied());
        let blocks =
            self.load_blocks(entries.filter(|(_, entry)| entry.has_data() && entry.stamp > watermark).collect()).await;
        let last_region = *last_region;
        let hash_page = move |(region, page): (Region, Box<TablePage>)| {
            hash_region(region, &page, if region == last_region { &blocks } else { &[] }).transpose()
        };
        self.engine.compute(|| pages.into_iter().filter_map(hash_page).collect()).await
    }
}

/// Returns `None` for a region without stamps, so that it does not matter whether a replica has allocated it.
fn hash_region(region: Region, page: &TablePage, blocks: &[LoadedBlock]) -> Result<Option<[u8; 32]>, ReadError> {
    verify_blocks(get_blocks(region).start, page, blocks)?;
    if page.iter().all(|entry| entry.stamp == Lsn(0)) {
        return Ok(None);
    }
    // BLAKE3 is several times faster on one long input than on 4 KiB pieces, which outweighs the copy.
    let mut input = Vec::with_capacity((blocks.len() + 1) * BLOCK_SIZE);
    blocks.iter().for_each(|block| input.extend_from_slice(&block.data));
    page.iter().for_each(|entry| entry.encode(&mut input));
    input.put_u32_le(region);
    Ok(Some(blake3::hash(&input).into()))
}
