//! Attributes the versions in a replica's files to the head, a snapshot or the clones.
//!
//! The shares change with every rollback or deletion, and only the table knows them. They are therefore counted on a
//! sample of the regions, which is all of them for a small replica, and then applied to the exact total.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use roaring::RoaringBitmap;
use tervol_protocol::{HEAD_LAYER, LayerId, Lsn, SnapshotId, StampSet, Timestamp};

use crate::geometry::Region;
use crate::table::{ALL_INDEXES, Retention, VersionSet, visit_versions};

/// If regions are of similar size, the standard error of a share is then at most 1.6% of the replica.
const MAX_SAMPLE_SIZE: u64 = 1024;

/// Returns one region from each of at most `MAX_SAMPLE_SIZE` equal strata, ascending.
pub(crate) fn select_sample(regions: &RoaringBitmap) -> Vec<Region> {
    let region_count = regions.len();
    let sample_size = region_count.min(MAX_SAMPLE_SIZE);
    let select_region = |stratum: u64| {
        let first_rank = stratum * region_count / sample_size;
        let rank_count = (stratum + 1) * region_count / sample_size - first_rank;
        // A fixed offset could coincide with the period of a guest's file system.
        regions.select((first_rank + rustc_hash::FxBuildHasher.hash_one(stratum) % rank_count) as u32)
    };
    (0..sample_size).filter_map(select_region).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Clones,
    Head,
    Snapshot(SnapshotId),
}

/// `stamps` are those of all versions of one block, ascending. Returns the position of the version that a reader gets.
fn find_visible_position(stamps: &[Lsn], visible_stamps: &StampSet) -> Option<usize> {
    let end_position = stamps.partition_point(|stamp| *stamp <= visible_stamps.get_last_stamp());
    stamps[..end_position].iter().rposition(|stamp| visible_stamps.contains(*stamp))
}

/// Everything that reads a replica's files. A version belongs to the first that reads it: a clone, the head, or the newest
/// snapshot.
pub(crate) struct Readers(Vec<(Owner, Arc<StampSet>)>);

impl Readers {
    pub fn new(retention: &Retention) -> Self {
        let mut readers: Vec<_> =
            retention.cloned_stamps.iter().map(|stamps| (Owner::Clones, stamps.clone())).collect();
        if let Some(catalog) = &retention.catalog {
            let mut layers: Vec<_> = catalog
                .iter_named_snapshots()
                .map(|snapshot| (Owner::Snapshot(snapshot.id.get_content_id()), LayerId(snapshot.lsn)))
                .collect();
            layers.push((Owner::Head, HEAD_LAYER));
            layers.extend(catalog.find_image().map(|image| (Owner::Clones, LayerId(image.lsn))));
            let create_reader = |(owner, layer)| (owner, Arc::new(catalog.compute_visible_stamps(layer)));
            readers.extend(layers.into_iter().rev().map(create_reader));
        }
        Self(readers)
    }

    /// `stamps` are those of all versions of one block, ascending. Replaces `owners` with the owner of each.
    fn find_owners(&self, stamps: &[Lsn], owners: &mut Vec<Option<Owner>>) {
        owners.clear();
        owners.resize(stamps.len(), None);
        for (owner, visible_stamps) in &self.0 {
            if let Some(position) = find_visible_position(stamps, visible_stamps) {
                owners[position].get_or_insert(*owner);
            }
        }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Census {
    /// The number of sampled versions of each owner. Without any, everything counts as the head's.
    owner_counts: BTreeMap<Owner, u64>,
    /// The number of sampled versions that each cloned snapshot reads, by its last stamp.
    cloned_counts: BTreeMap<Lsn, u64>,
}

impl Census {
    /// `page` holds the retained versions of a region.
    pub fn count_region(&mut self, page: &VersionSet, readers: &Readers) {
        let mut versions = Vec::new();
        visit_versions(page, &ALL_INDEXES, |version| versions.push(version));
        versions.sort_by_key(|version| (version.index, version.stamp));
        let mut stamps = Vec::new();
        let mut owners = Vec::new();
        for block_versions in versions.chunk_by(|left, right| left.index == right.index) {
            stamps.clear();
            stamps.extend(block_versions.iter().map(|version| version.stamp));
            readers.find_owners(&stamps, &mut owners);
            let owners = owners.iter().copied().zip(block_versions);
            for owner in owners.filter(|(_, version)| version.has_data()).filter_map(|(owner, _)| owner) {
                *self.owner_counts.entry(owner).or_default() += 1;
            }
            for (_, visible_stamps) in readers.0.iter().filter(|(owner, _)| *owner == Owner::Clones) {
                let position = find_visible_position(&stamps, visible_stamps);
                let has_data = position.is_some_and(|position| block_versions[position].has_data());
                *self.cloned_counts.entry(visible_stamps.get_last_stamp()).or_default() += u64::from(has_data);
            }
        }
    }

    /// Returns `None` if the sample has no version with data.
    fn convert_count_to_bytes(&self, count: u64, referenced_bytes: u64) -> Option<u64> {
        let total_count: u64 = self.owner_counts.values().sum();
        let share_bytes = (u128::from(referenced_bytes) * u128::from(count)).checked_div(total_count.into())?;
        Some(referenced_bytes.min(share_bytes as u64))
    }

    fn get_share_bytes(&self, owner: Owner, referenced_bytes: u64) -> u64 {
        let count = self.owner_counts.get(&owner);
        count.and_then(|count| self.convert_count_to_bytes(*count, referenced_bytes)).unwrap_or(0)
    }

    /// Returns what the clones of the snapshot at `lsn` read, or `None` if the census precedes them.
    pub fn find_cloned_bytes(&self, lsn: Lsn, referenced_bytes: u64) -> Option<u64> {
        self.convert_count_to_bytes(*self.cloned_counts.get(&lsn)?, referenced_bytes)
    }

    pub fn get_shared_bytes(&self, referenced_bytes: u64) -> u64 {
        self.get_share_bytes(Owner::Clones, referenced_bytes)
    }

    pub fn get_snapshot_bytes(&self, snapshot_id: SnapshotId, referenced_bytes: u64) -> u64 {
        self.get_share_bytes(Owner::Snapshot(snapshot_id), referenced_bytes)
    }
}

/// The last census of a replica.
#[derive(Default)]
pub(crate) struct CensusResult {
    pub census: Census,
    /// `None` before the first census.
    pub start_time: Option<Timestamp>,
    /// A new clone changes the shares, but does not count as a change of its source.
    pub clone_count: usize,
    /// What the replica referenced at the end of the census.
    pub referenced_bytes: u64,
}
