//! The digest of a whole replica: its volume state, and the XOR of the hashes of all regions.
//!
//! A group stores that XOR for its table pages, so only regions with deltas or dead versions are read.

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::pin::pin;

use futures::{StreamExt, TryStreamExt};
use lru::LruCache;
use roaring::RoaringBitmap;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tervol_protocol::{Digest, DigestScope, Lsn, ReadBack, VolumeState};

use super::{CONCURRENT_STEP_COUNT, RegionSummary, SummaryOptions};
use crate::error::ReadError;
use crate::geometry::{Region, get_blocks};
use crate::map::{GroupIndex, get_group, get_group_regions};
use crate::options::StoreOptions;
use crate::read::view::{CachePolicy, InheritedGroupId, View};
use crate::replica::ReplicaState;

/// Covers 64 GiB of images in 4 MiB.
const MAX_CACHED_GROUP_COUNT: NonZeroUsize = NonZeroUsize::new(256).expect("the count is not zero");

/// The hashes of the regions that clones inherit unchanged. All clones of one snapshot share them.
pub(crate) struct InheritedHashCache(RefCell<LruCache<InheritedGroupId, FxHashMap<Region, u128>, FxBuildHasher>>);

impl Default for InheritedHashCache {
    fn default() -> Self {
        Self(LruCache::with_hasher(MAX_CACHED_GROUP_COUNT, FxBuildHasher).into())
    }
}

/// What a barrier needs besides its view, as of the same moment.
#[derive(Default)]
pub(crate) struct BarrierState {
    volume_state: VolumeState,
    /// The regions whose table pages may have dead versions, or `None` if no stored or cached hash is to be used.
    garbage_regions: Option<RoaringBitmap>,
}

impl BarrierState {
    pub fn capture(
        state: &ReplicaState,
        scope: &DigestScope,
        read_back: ReadBack,
        options: &StoreOptions,
    ) -> Option<Self> {
        let is_large = state.map.get_allocated_regions().len() > options.max_scanned_region_count;
        // A learner writes most table pages after the digests of their regions.
        let can_skip_pages = is_large && !matches!(read_back, ReadBack::AllVersions { .. });
        // The stored hashes cover each checksum in its stored form.
        let has_comparable_hashes =
            !state.map.is_converting() && state.metadata.volume_state.checksum_phase.get_last_crc_lsn() == Lsn(0);
        let garbage_regions = match scope {
            DigestScope::Content { .. } | DigestScope::Blocks { .. } => return None,
            DigestScope::Barrier if can_skip_pages && has_comparable_hashes => Some(state.map.list_garbage_regions()),
            DigestScope::Barrier | DigestScope::TableScan => None,
        };
        Some(Self { volume_state: state.metadata.volume_state.clone(), garbage_regions })
    }

    fn has_garbage(&self, regions: Range<Region>) -> bool {
        self.garbage_regions.as_ref().is_some_and(|garbage| garbage.range_cardinality(regions) > 0)
    }
}

impl View {
    pub async fn compute_barrier_digest(&mut self, state: BarrierState) -> Result<Digest, ReadError> {
        let cache_policy = match (&state.garbage_regions, self.find_inherited_stamp()) {
            (None, _) => CachePolicy::Refresh,
            (Some(_), None) => CachePolicy::Peek,
            // Sibling clones need the same pages of their source.
            (Some(_), Some(_)) => CachePolicy::Use,
        };
        let options = SummaryOptions {
            last_crc_lsn: self.last_crc_lsn,
            watermark: None,
            read_back: ReadBack::None,
            cache_policy,
        };
        let mut hash = 0;
        loop {
            let (mut regions, end_region) = self.list_regions(|index| {
                let Some(page_hash) = self.find_page_hash(&state, index) else { return false };
                hash ^= page_hash;
                self.own.find_summary(index).is_some_and(|summary| summary.counts.get_cost() == 0)
                    && !state.has_garbage(get_group_regions(index))
            });
            if regions.is_empty() {
                break;
            }
            self.own.load_groups(&self.reader, &regions).await;
            regions.retain(|&region| self.find_known_term(&state, region).map(|term| hash ^= term).is_none());
            {
                let steps = self.split_steps(&regions, true).map(|step| self.summarize_step(step, options));
                let mut steps = pin!(steps.buffered(CONCURRENT_STEP_COUNT));
                while let Some(summaries) = steps.try_next().await? {
                    for summary in &summaries {
                        hash ^= self.compute_term(&state, summary)?;
                    }
                }
            }
            self.release_before(end_region);
        }
        let mut hasher = blake3::Hasher::new_derive_key("tervol barrier digest 1");
        hasher.update(&postcard::to_stdvec(&state.volume_state).expect("encoding to memory succeeds"));
        Ok(Digest(hasher.update(&hash.to_le_bytes()).finalize().into()))
    }

    /// The stored hash of a clone's group lacks what it inherits there.
    fn find_page_hash(&self, state: &BarrierState, index: GroupIndex) -> Option<u128> {
        let is_usable = state.garbage_regions.is_some() && self.find_inherited_group(index).is_none();
        self.own.find_summary(index)?.page_hash.filter(|_| is_usable).map(u128::from_le_bytes)
    }

    /// Returns the cache key of `region` if it has only inherited versions.
    fn find_cache_key(&self, state: &BarrierState, region: Region) -> Option<InheritedGroupId> {
        let key = self.find_inherited_group(get_group(region)).filter(|_| state.garbage_regions.is_some())?;
        let (entry, deltas) = self.own.get_region(region);
        (!entry.has_page() && deltas.is_none()).then_some(key)
    }

    /// Returns what `region` adds to the stored hash of its group, if that needs no read.
    fn find_known_term(&self, state: &BarrierState, region: Region) -> Option<u128> {
        if let Some(key) = self.find_cache_key(state, region) {
            return self.reader.inherited_hashes.0.borrow_mut().get(&key)?.get(&region).copied();
        }
        let (entry, deltas) = self.own.get_region(region);
        let is_merged = deltas.is_none() && !entry.is_lost() && !state.has_garbage(region..region + 1);
        (is_merged && self.find_page_hash(state, get_group(region)).is_some()).then_some(0)
    }

    fn compute_term(&self, state: &BarrierState, summary: &RegionSummary) -> Result<u128, ReadError> {
        let RegionSummary { region, live_hash, page_hash, .. } = *summary;
        if let Some(key) = self.find_cache_key(state, region) {
            let mut cache = self.reader.inherited_hashes.0.borrow_mut();
            cache.get_or_insert_mut(key, FxHashMap::default).insert(region, live_hash);
        }
        // The group's hash includes the page, even if the deltas have replaced all its versions.
        let page_hash = self.find_page_hash(state, get_group(region)).map_or(Some(0), |_| page_hash);
        Ok(live_hash ^ page_hash.ok_or(ReadError::Damaged { blocks: get_blocks(region) })?)
    }
}
