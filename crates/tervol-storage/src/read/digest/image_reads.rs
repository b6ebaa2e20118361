//! Lets the proofs of an image's clones, and that of its own volume, share the read-back of the image.
//!
//! A proof skips a version only if an intact read of it has begun since that proof's session did. That equals a read of its own.

use std::cell::{Cell, RefCell};
use std::num::NonZeroUsize;
use std::rc::Rc;

use futures::lock::Mutex;
use lru::LruCache;
use roaring::RoaringBitmap;
use rustc_hash::FxBuildHasher;
use tervol_protocol::Lsn;
use tervol_protocol::mutation::{self, Mutation};
use twox_hash::XxHash3_64;

use crate::error::ReadError;
use crate::geometry::Region;
use crate::read::View;
use crate::table::{ALL_INDEXES, BlockEntry, RegionContent, hash_versions};

/// A proof that lags behind the others by more regions reads the image itself. The entries take about 5 MiB.
const MAX_REGION_COUNT: NonZeroUsize = NonZeroUsize::new(8192).expect("the count is not zero");

/// Names the data versions that one replica stores in one region, up to the last stamp that its clones share.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ImageRegionId {
    owner_key: u64,
    version_hash: u128,
    /// A compaction keeps the versions, but no proof has read its copies.
    address_hash: u64,
}

#[derive(Default)]
struct RegionReads {
    /// All of the reads have begun after this session.
    session_number: u64,
    /// The intact versions, as indexes into those of the [`ImageRegionId`].
    positions: RoaringBitmap,
}

pub(crate) struct ImageReads {
    last_session_number: Cell<u64>,
    /// A proof holds the lock while it reads, and waits for nothing else meanwhile.
    regions: RefCell<LruCache<ImageRegionId, Rc<Mutex<RegionReads>>, FxBuildHasher>>,
}

impl Default for ImageReads {
    fn default() -> Self {
        Self {
            last_session_number: Cell::new(0),
            regions: LruCache::with_hasher(MAX_REGION_COUNT, FxBuildHasher).into(),
        }
    }
}

impl ImageReads {
    /// Returns a number that exceeds that of every read so far.
    pub fn start_session(&self) -> u64 {
        self.last_session_number.update(|number| number + 1);
        self.last_session_number.get()
    }
}

/// What one proof must read of an [`ImageRegionId`].
pub(super) struct ImageVersions {
    id: ImageRegionId,
    region: Region,
    session_number: u64,
    /// Each with its position.
    versions: Vec<(u32, BlockEntry)>,
}

impl View {
    /// Removes those of `versions` that other replicas may read too. The session may have written the ones after `watermark`.
    pub(super) fn extract_image_versions(
        &self,
        content: &RegionContent,
        versions: &mut Vec<BlockEntry>,
        watermark: Lsn,
    ) -> Vec<ImageVersions> {
        let Some(session_number) = self.own.get_replica().read_state(|state| state.session_number) else {
            return Vec::new();
        };
        let stored_regions = std::iter::once(&content.own).chain(content.sources.iter().map(|(source, _)| source));
        let mut extracted = Vec::new();
        for (depth, stored_region) in (0..).zip(stored_regions) {
            let (owner, region) = (self.get_files(depth).get_replica(), stored_region.region);
            let last_stamp = owner.read_state(|state| state.clones.get_last_stamp());
            let is_shared = |version: &BlockEntry| version.depth == depth && version.stamp <= last_stamp.min(watermark);
            if !versions.iter().any(is_shared) {
                continue;
            }
            let mut stored_versions = Vec::new();
            stored_region.visit_versions(&ALL_INDEXES, |version| {
                stored_versions.extend((version.has_data() && version.stamp <= last_stamp).then_some(version))
            });
            let get_key = |version: &BlockEntry| (version.index, version.stamp);
            stored_versions.sort_by_key(get_key);
            let find_position = |version| stored_versions.partition_point(|stored| get_key(stored) < get_key(&version));
            let shared_versions = versions.extract_if(.., |version| is_shared(version));
            let versions = shared_versions.map(|version| (find_position(version) as u32, version)).collect();
            let addresses: Vec<_> = stored_versions.iter().map(|version| version.address.to_le_bytes()).collect();
            let address_hash = XxHash3_64::oneshot(addresses.as_flattened());
            let version_hash = hash_versions(region, stored_versions);
            let id = ImageRegionId { owner_key: owner.cache_key, version_hash, address_hash };
            extracted.push(ImageVersions { id, region, session_number, versions });
        }
        extracted
    }

    pub(super) async fn read_back_image_versions(&self, image: ImageVersions) -> Result<(), ReadError> {
        let ImageVersions { id, region, session_number, mut versions } = image;
        let image_reads = &self.reader.image_reads;
        let entry = image_reads.regions.borrow_mut().get_or_insert(id, Rc::default).clone();
        let mut reads = entry.lock().await;
        if reads.session_number < session_number && !mutation::is_enabled(Mutation::ShareEarlierImageRead) {
            *reads = RegionReads { session_number: image_reads.last_session_number.get(), ..RegionReads::default() };
        }
        versions.retain(|(position, _)| !reads.positions.contains(*position));
        for batch in versions.chunks(ALL_INDEXES.end) {
            let is_on_disk = batch.iter().all(|(_, version)| self.find_dirty_data(version).is_none());
            let located_versions = batch.iter().map(|(_, version)| (region, *version)).collect();
            if self.read_back_versions(located_versions).await? && is_on_disk {
                reads.positions.extend(batch.iter().map(|(position, _)| *position));
            }
        }
        Ok(())
    }
}
