//! Decides which versions of one region are visible, live or retained. Performs no I/O.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tervol_protocol::{LayerId, Lsn, SnapshotCatalog, StampSet};

use super::branch_points::BranchPointReads;
use super::checksum::StoredChecksum;
use super::shadowed_blocks::ShadowedBlocks;
use super::version_set::{DataVersion, MarkGeneration, Tombstone, VersionSet};
use crate::geometry::{Address, REGION_BLOCK_COUNT, Region};

pub(crate) const ALL_INDEXES: Range<usize> = 0..REGION_BLOCK_COUNT;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum BlockKind {
    /// A tombstone, or with stamp 0 a block that was never written.
    #[default]
    Zero = 0,
    Data = 1,
    /// The version may be in a damaged table page.
    Lost = 2,
}

/// One version of one block. `address` and `checksum` are zero unless `kind` is `Data`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BlockEntry {
    pub stamp: Lsn,
    pub address: Address,
    pub checksum: StoredChecksum,
    /// Whose files hold it: 0 for the replica itself, 1 for the source of a clone, and so on.
    pub depth: u32,
    pub index: u8,
    pub kind: BlockKind,
    is_logged: bool,
}

impl BlockEntry {
    pub fn new_unwritten(index: usize) -> Self {
        Self { index: index as u8, ..Self::default() }
    }

    pub fn new_data(address: Address) -> Self {
        Self { address, kind: BlockKind::Data, ..Self::default() }
    }

    pub fn has_data(&self) -> bool {
        self.kind == BlockKind::Data
    }

    fn is_unwritten(&self) -> bool {
        self.kind == BlockKind::Zero && self.stamp == Lsn(0)
    }
}

#[derive(Clone, Default)]
pub(crate) enum TablePage {
    #[default]
    Absent,
    Loaded(Arc<VersionSet>),
    /// Damaged or not loaded.
    Lost,
    /// Like `Lost`, but the read of the page has failed, or its position is lost. Both may be transient.
    Unreadable,
}

/// What the files of one replica hold for a region.
#[derive(Clone, Default)]
pub(crate) struct StoredRegion {
    pub region: Region,
    pub page: TablePage,
    pub deltas: Option<Arc<VersionSet>>,
}

/// A region of a replica, and of the chain of sources that it was cloned from.
#[derive(Clone)]
pub(crate) struct RegionContent {
    pub own: StoredRegion,
    pub sources: Vec<(StoredRegion, ClonedSnapshot)>,
}

#[derive(Clone)]
pub(crate) struct ClonedSnapshot {
    pub stamps: Arc<StampSet>,
    /// The source's restoration marks of all other generations are valid for this snapshot. `None` excludes all.
    pub excluded_generations: Option<Arc<BTreeSet<MarkGeneration>>>,
}

/// Whose versions a lost table page may have held.
#[derive(Clone, Copy)]
enum LossScope<'a> {
    /// The head or one snapshot.
    View(&'a StampSet),
    /// The head and all snapshots.
    AllViews(&'a SnapshotCatalog),
    Clone(&'a ClonedSnapshot),
}

/// Decides which versions the files of a replica must keep.
#[derive(Clone)]
pub(crate) struct Retention {
    /// `None` if the replica exists only for its clones.
    pub catalog: Option<Arc<SnapshotCatalog>>,
    pub cloned_stamps: Vec<Arc<StampSet>>,
    pub shadowed_blocks: ShadowedBlocks,
    pub is_clone: bool,
}

/// Calls `visit` for each version in `indexes`. Of two with the same stamp, the later one is current.
pub(crate) fn visit_versions(set: &VersionSet, indexes: &Range<usize>, mut visit: impl FnMut(BlockEntry)) {
    for tombstone in set.tombstones.iter().filter(|tombstone| tombstone.stamp > Lsn(0)) {
        let entry = BlockEntry { stamp: tombstone.stamp, is_logged: tombstone.is_logged, ..BlockEntry::default() };
        tombstone.intersect_indexes(indexes).for_each(|index| visit(BlockEntry { index: index as u8, ..entry }));
    }
    for &DataVersion { stamp, address, checksum, index, is_logged } in set.get_data_versions(indexes) {
        visit(BlockEntry { stamp, address, checksum, depth: 0, index, kind: BlockKind::Data, is_logged });
    }
}

/// `versions` belong to one block, and ascend by stamp.
fn find_newest_version(versions: &[BlockEntry], stamps: &StampSet) -> Option<BlockEntry> {
    let end = versions.partition_point(|version| version.stamp <= stamps.get_last_stamp());
    versions[..end].iter().rfind(|version| stamps.contains(version.stamp)).copied()
}

fn find_marked_blocks<'a>(marks: impl Iterator<Item = &'a Tombstone>) -> [bool; REGION_BLOCK_COUNT] {
    let mut is_marked = [false; REGION_BLOCK_COUNT];
    marks.for_each(|mark| is_marked[mark.intersect_indexes(&ALL_INDEXES)].fill(true));
    is_marked
}

impl StoredRegion {
    pub fn get_page(&self) -> Option<&VersionSet> {
        if let TablePage::Loaded(page) = &self.page { Some(page) } else { None }
    }

    pub fn is_page_lost(&self) -> bool {
        matches!(self.page, TablePage::Lost | TablePage::Unreadable)
    }

    /// Returns whether an unreadable page may have versions that clones read, and that no repair has supplied.
    pub fn may_hide_cloned_versions(&self) -> bool {
        matches!(self.page, TablePage::Unreadable)
            && find_marked_blocks(self.iter_restoration_marks().filter(|mark| mark.is_logged)).contains(&false)
    }

    /// Iterates from the page to the deltas.
    pub fn iter_sets(&self) -> impl Iterator<Item = &VersionSet> {
        self.get_page().into_iter().chain(self.deltas.as_deref())
    }

    pub fn visit_versions(&self, indexes: &Range<usize>, mut visit: impl FnMut(BlockEntry)) {
        self.iter_sets().for_each(|set| visit_versions(set, indexes, &mut visit));
    }

    fn iter_restoration_marks(&self) -> impl Iterator<Item = &Tombstone> {
        self.iter_sets().flat_map(|set| &set.tombstones).filter(|tombstone| tombstone.stamp == Lsn(0))
    }

    /// Returns whether some deltas claim to be all live versions of their blocks.
    pub fn has_unmerged_marks(&self) -> bool {
        self.deltas.as_deref().is_some_and(VersionSet::has_restoration_marks)
    }

    /// Returns whether [`Self::hide_restored_versions`] may remove versions of the page.
    pub fn has_hidden_versions(&self) -> bool {
        self.get_page().is_some() && self.has_unmerged_marks()
    }

    /// Leaves only the deltas of the blocks that they have marked as restored.
    ///
    /// A rebuild marks a block with the first version that it receives, so only the proof shows that the deltas are complete. If
    /// the page is readable again, its versions must not make up for missing ones: they could be lost again later.
    pub fn hide_restored_versions(&mut self) {
        let (TablePage::Loaded(page), true) = (&self.page, self.has_unmerged_marks()) else { return };
        let is_restored = Self { page: TablePage::Absent, ..self.clone() }.find_restored_blocks();
        let mut page = VersionSet::clone(page);
        page.data_versions.retain(|version| !is_restored[usize::from(version.index)]);
        let split_tombstone = |tombstone: &Tombstone| {
            let indexes = tombstone.intersect_indexes(&ALL_INDEXES);
            let Tombstone { stamp, generation, .. } = *tombstone;
            indexes
                .filter(|index| !is_restored[*index])
                .map(move |index| Tombstone { generation, ..Tombstone::new(index..index + 1, stamp, false) })
        };
        page.tombstones = page.tombstones.iter().flat_map(split_tombstone).collect();
        self.page = TablePage::Loaded(Arc::new(page));
    }

    /// Returns the marks, joined where they overlap or are adjacent and are valid for the same clones.
    fn coalesce_restoration_marks(&self) -> Vec<Tombstone> {
        let mut marks: Vec<_> = self.iter_restoration_marks().copied().collect();
        marks.sort_by_key(|mark| (mark.generation, mark.is_logged, mark.first_index));
        marks.dedup_by(|next, mark| {
            let is_joined = (next.generation, next.is_logged) == (mark.generation, mark.is_logged)
                && next.first_index <= mark.last_index.saturating_add(1);
            if is_joined {
                mark.last_index = mark.last_index.max(next.last_index);
            }
            is_joined
        });
        marks
    }

    fn find_restored_blocks(&self) -> [bool; REGION_BLOCK_COUNT] {
        find_marked_blocks(self.iter_restoration_marks())
    }

    /// Returns the blocks of which these files hold every version that a clone of `snapshot` reads.
    fn find_blocks_restored_for_clones(&self, snapshot: &ClonedSnapshot) -> [bool; REGION_BLOCK_COUNT] {
        let is_covered =
            |generation| snapshot.excluded_generations.as_ref().is_some_and(|excluded| !excluded.contains(generation));
        find_marked_blocks(self.iter_restoration_marks().filter(|mark| mark.is_logged || is_covered(&mark.generation)))
    }

    /// Returns the newest stored version in `stamps` of each block, whether or not the page is lost.
    fn find_newest_versions(&self, stamps: &StampSet, indexes: &Range<usize>) -> Vec<BlockEntry> {
        let mut entries: Vec<_> = indexes.clone().map(BlockEntry::new_unwritten).collect();
        self.visit_versions(indexes, |version| {
            let entry = &mut entries[usize::from(version.index) - indexes.start];
            if version.stamp >= entry.stamp && stamps.contains(version.stamp) {
                *entry = version;
            }
        });
        entries
    }

    /// Returns the live versions, ascending by layer and index. `versions` are those of other files.
    pub fn list_live_versions(
        &self,
        catalog: &SnapshotCatalog,
        mut versions: Vec<BlockEntry>,
        indexes: &Range<usize>,
    ) -> Vec<(LayerId, BlockEntry)> {
        self.visit_versions(indexes, |version| versions.push(version));
        let find_layer = |version: BlockEntry| Some((catalog.find_layer(version.stamp)?, version));
        let mut versions: Vec<_> = versions.into_iter().filter_map(find_layer).collect();
        versions.sort_by_key(|(layer, version)| (*layer, version.index, version.stamp));
        versions.dedup_by(|newer, older| {
            let is_same_block = (newer.0, newer.1.index) == (older.0, older.1.index);
            *older = if is_same_block { *newer } else { *older };
            is_same_block
        });
        let reads = BranchPointReads::compute(catalog, &versions);
        versions.retain(|(layer, version)| !reads.is_shadowed(*layer, version.index.into()));
        versions
    }

    /// Returns the blocks that have a logged version whose stamp `is_selected`.
    fn find_logged_blocks(&self, is_selected: impl Fn(Lsn) -> bool) -> [bool; REGION_BLOCK_COUNT] {
        let mut is_logged = [false; REGION_BLOCK_COUNT];
        self.visit_versions(&ALL_INDEXES, |version| {
            is_logged[usize::from(version.index)] |= version.is_logged && is_selected(version.stamp);
        });
        is_logged
    }

    /// Returns the blocks of which `scope` may read a version in a lost page. Reads, proofs, repairs and merges all use
    /// this rule, because no repair would mark a block that only reads take for lost.
    ///
    /// A block is not lost if a repair has marked it, or if `scope` reads a logged version of it: that is newer than the page.
    fn find_lost_blocks(&self, scope: LossScope) -> [bool; REGION_BLOCK_COUNT] {
        let has_replaced_lost_page = |snapshot: &ClonedSnapshot| {
            self.get_page().is_some_and(|page| snapshot.stamps.get_last_stamp() <= page.lost_lsn)
        };
        let is_restored = match scope {
            LossScope::Clone(snapshot) if self.is_page_lost() || has_replaced_lost_page(snapshot) => {
                self.find_blocks_restored_for_clones(snapshot)
            }
            _ if self.is_page_lost() => self.find_restored_blocks(),
            _ => return [false; REGION_BLOCK_COUNT],
        };
        let is_logged = self.find_logged_blocks(|stamp| match scope {
            LossScope::View(stamps) => stamps.contains(stamp),
            LossScope::AllViews(catalog) => catalog.supersedes_older_stamps(stamp),
            LossScope::Clone(snapshot) => snapshot.stamps.contains(stamp),
        });
        std::array::from_fn(|index| !is_restored[index] && !is_logged[index])
    }

    /// Returns the version of each block that each cloned snapshot reads. Deleted snapshots count too, so there can be thousands.
    fn list_cloned_versions(&self, retention: &Retention) -> Vec<BlockEntry> {
        let (mut stored_versions, mut cloned_versions) = (Vec::new(), Vec::new());
        if !retention.cloned_stamps.is_empty() {
            self.visit_versions(&ALL_INDEXES, |version| stored_versions.push(version));
        }
        stored_versions.sort_by_key(|version| (version.index, version.stamp));
        for versions in stored_versions.chunk_by(|left, right| left.index == right.index) {
            let logged_versions: Vec<_> = versions.iter().filter(|version| version.is_logged).copied().collect();
            let is_read =
                |stamps: &&Arc<StampSet>| !retention.shadowed_blocks.contains(stamps, self.region, versions[0].index);
            for stamps in retention.cloned_stamps.iter().filter(is_read) {
                // The newest version keeps the flag of a logged one that the merge drops.
                let is_logged = find_newest_version(&logged_versions, stamps).is_some();
                cloned_versions
                    .extend(find_newest_version(versions, stamps).map(|newest| BlockEntry { is_logged, ..newest }));
            }
        }
        cloned_versions
    }

    /// Returns the page that replaces this page and these deltas, or `None` while a lost page is not yet repaired: a
    /// read error may be transient.
    pub fn compute_merged_page(&self, retention: &Retention) -> Option<VersionSet> {
        let mut versions = Vec::new();
        let lost_lsn = self.get_page().map_or(Lsn(0), |old_page| old_page.lost_lsn);
        let mut page = VersionSet { lost_lsn, ..VersionSet::default() };
        match &retention.catalog {
            Some(catalog) if !self.find_lost_blocks(LossScope::AllViews(catalog)).contains(&true) => {
                versions.extend(
                    self.list_live_versions(catalog, Vec::new(), &ALL_INDEXES).into_iter().map(|(_, version)| version),
                );
            }
            None if !self.is_page_lost() => {}
            _ => return None,
        }
        if self.is_page_lost() {
            // In a block without a mark, no live version is older than a logged one, which may die before the others.
            let is_restored = self.find_restored_blocks();
            versions.iter_mut().for_each(|version| version.is_logged |= !is_restored[usize::from(version.index)]);
        }
        if let Some(old_page) = self.get_page().filter(|_| lost_lsn > Lsn(0)) {
            // The copy that a repair has inserted lacks `is_logged`, without which a later clone takes its block for lost.
            let mut logged_versions = BTreeSet::new();
            visit_versions(old_page, &ALL_INDEXES, |version| {
                logged_versions.extend(version.is_logged.then_some((version.index, version.stamp)));
            });
            for version in &mut versions {
                version.is_logged |= logged_versions.contains(&(version.index, version.stamp));
            }
        }
        versions.extend(self.list_cloned_versions(retention));
        if self.is_page_lost() {
            let last_stamps = retention.cloned_stamps.iter().map(|stamps| stamps.get_last_stamp());
            page.lost_lsn = last_stamps.fold(page.lost_lsn, Lsn::max);
        }
        if retention.is_clone || page.lost_lsn > Lsn(0) {
            page.tombstones = self.coalesce_restoration_marks();
        }

        // A clone can read a version that is newer than the lost page, and must still be able to after this merge.
        versions.iter_mut().for_each(|version| version.is_logged &= version.stamp <= page.lost_lsn);
        versions.sort_by_key(|version| (version.index, version.stamp, version.has_data(), !version.is_logged));
        versions.dedup_by_key(|version| (version.index, version.stamp, version.has_data()));
        let (data_versions, mut tombstones): (Vec<_>, Vec<_>) = versions.into_iter().partition(BlockEntry::has_data);
        let convert_version = |&BlockEntry { stamp, address, checksum, index, is_logged, .. }| DataVersion {
            stamp,
            address,
            checksum,
            index,
            is_logged,
        };
        page.data_versions = data_versions.iter().map(convert_version).collect();
        tombstones.sort_by_key(|version| (version.stamp, version.index));
        let is_same_run = |left: &BlockEntry, right: &BlockEntry| {
            left.stamp == right.stamp && left.is_logged == right.is_logged && right.index - left.index == 1
        };
        for run in tombstones.chunk_by(is_same_run) {
            let BlockEntry { stamp, index: first_index, is_logged, .. } = run[0];
            page.tombstones.push(Tombstone {
                stamp,
                first_index,
                last_index: run[run.len() - 1].index,
                is_logged,
                generation: 0,
            });
        }
        Some(page)
    }
}

/// The live versions of some blocks of a region.
pub(crate) struct LiveVersions {
    /// Ascending by layer and index.
    pub versions: Vec<(LayerId, BlockEntry)>,
    /// The blocks that may have more live versions than these.
    pub is_lost: [bool; REGION_BLOCK_COUNT],
}

impl LiveVersions {
    pub fn find_version(&self, layer: LayerId, index: usize) -> Option<&BlockEntry> {
        let position =
            self.versions.binary_search_by_key(&(layer, index), |(layer, version)| (*layer, version.index.into()));
        position.ok().map(|position| &self.versions[position].1)
    }
}

impl RegionContent {
    pub fn is_any_page_lost(&self) -> bool {
        self.own.is_page_lost() || self.sources.iter().any(|(source, _)| source.is_page_lost())
    }

    /// Fills the unwritten `entries` from the sources. Not all their restoration marks count: a peer supplies only the
    /// versions that are live in the source, and a clone of a deleted snapshot may need others.
    fn inherit_versions(&self, entries: &mut [BlockEntry], indexes: &Range<usize>) {
        if self.sources.is_empty() {
            return;
        }
        let mut is_restored = self.own.find_restored_blocks();
        for (depth, (source, snapshot)) in (1..).zip(&self.sources) {
            let is_lost = source.find_lost_blocks(LossScope::Clone(snapshot));
            let is_source_restored = source.find_blocks_restored_for_clones(snapshot);
            for (entry, version) in entries.iter_mut().zip(source.find_newest_versions(&snapshot.stamps, indexes)) {
                let index = usize::from(entry.index);
                if entry.is_unwritten() && !is_restored[index] {
                    is_restored[index] = is_source_restored[index];
                    let kind = if is_lost[index] { BlockKind::Lost } else { version.kind };
                    *entry = BlockEntry { depth, kind, ..version };
                }
            }
        }
    }

    /// Returns what the head or a snapshot with `stamps` reads in each block.
    pub fn find_visible_versions(&self, stamps: &StampSet, indexes: &Range<usize>) -> Vec<BlockEntry> {
        let mut entries = self.own.find_newest_versions(stamps, indexes);
        if self.own.is_page_lost() {
            let is_lost = self.own.find_lost_blocks(LossScope::View(stamps));
            for entry in entries.iter_mut().filter(|entry| is_lost[usize::from(entry.index)]) {
                entry.kind = BlockKind::Lost;
            }
        }
        self.inherit_versions(&mut entries, indexes);
        entries
    }

    pub fn list_live_versions(&self, catalog: &SnapshotCatalog, indexes: &Range<usize>) -> LiveVersions {
        let mut is_lost = self.own.find_lost_blocks(LossScope::AllViews(catalog));
        let mut inherited_versions = Vec::new();
        if !self.sources.is_empty() {
            inherited_versions = indexes.clone().map(BlockEntry::new_unwritten).collect();
            self.inherit_versions(&mut inherited_versions, indexes);
        }
        let lost_versions: Vec<_> =
            inherited_versions.extract_if(.., |version| version.kind == BlockKind::Lost).collect();
        let versions = self.own.list_live_versions(catalog, inherited_versions, indexes);
        for index in lost_versions.iter().map(|version| version.index) {
            let is_superseded = versions
                .iter()
                .any(|(_, version)| version.index == index && catalog.supersedes_older_stamps(version.stamp));
            is_lost[usize::from(index)] |= !is_superseded;
        }
        is_lost[..indexes.start].fill(false);
        is_lost[indexes.end..].fill(false);
        LiveVersions { versions, is_lost }
    }
}
