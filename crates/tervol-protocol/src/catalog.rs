//! The snapshots of a volume, as a tree of layers over its log.
//!
//! A layer is a set of LSNs. The version of a block with the highest stamp in a layer is *live*; every other version is
//! dead and never becomes live again. A snapshot or the head reads the live version with the highest stamp in its own
//! layer and that layer's ancestors. The catalog changes only through log records, so all replicas agree on liveness.
//!
//! With [`SnapshotCatalog::frees_shadowed_versions`], a version that neither the head nor a snapshot reads is dead too.

mod compact_form;
mod gaps;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use self::compact_form::CompactCatalog;
pub use self::gaps::StampRange;
use crate::Lsn;

pub const MAX_SNAPSHOT_COUNT: usize = 250;
/// Bounds the size of a catalog. A rollback leaves a gap in the LSNs, which stays until [`crate::RecordBody::CloseGaps`].
pub const MAX_INTERVAL_COUNT: usize = 4096;
/// The layer that receives writes.
pub const HEAD_LAYER: LayerId = LayerId(Lsn(u64::MAX));

/// Chosen by the controller, and unique within a cluster.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
    Encode,
    Decode,
)]
#[cbor(transparent)]
pub struct SnapshotId(pub u64);

/// Names a snapshot in the catalog of one volume. An image precedes all others, also in this type's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
pub enum SnapshotRef {
    /// A clone's *image*: a hidden snapshot in which it keeps the content of its origin, which has this ID. Every
    /// replica of the clone then holds all of it, and can share it with its siblings.
    #[n(0)]
    CloneImage(#[n(0)] SnapshotId),
    /// One that the controller has created in this volume.
    #[n(1)]
    Named(#[n(0)] SnapshotId),
}

impl SnapshotRef {
    /// Returns the ID of the named snapshot that has, or had, the same content.
    pub fn get_content_id(self) -> SnapshotId {
        let (Self::CloneImage(id) | Self::Named(id)) = self;
        id
    }

    pub fn is_image(self) -> bool {
        matches!(self, Self::CloneImage(_))
    }
}

impl From<SnapshotId> for SnapshotRef {
    fn from(id: SnapshotId) -> Self {
        Self::Named(id)
    }
}

/// The last LSN of a layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct LayerId(pub Lsn);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Snapshot {
    #[n(0)]
    pub id: SnapshotRef,
    /// The LSN of the record that created it.
    #[n(1)]
    pub lsn: Lsn,
    #[n(2)]
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct SavedSnapshot {
    #[n(0)]
    pub id: SnapshotId,
    #[n(1)]
    pub lsn: Lsn,
    #[n(2)]
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
struct Layer {
    #[n(0)]
    parent: Option<LayerId>,
    /// `None` for the head, and for a deleted snapshot that still has two children.
    #[n(1)]
    snapshot: Option<Snapshot>,
}

/// The LSNs `first..=last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
struct Interval {
    #[n(0)]
    first: Lsn,
    #[n(1)]
    last: Lsn,
    #[n(2)]
    layer: LayerId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[serde(from = "CompactCatalog", into = "CompactCatalog")]
pub struct SnapshotCatalog {
    #[n(0)]
    layers: BTreeMap<LayerId, Layer>,
    /// Ascending and disjoint. The last one belongs to the head and has no end.
    #[n(1)]
    intervals: Vec<Interval>,
    #[cbor(n(2), default, skip_if = "crate::encoding::is_default")]
    gap_closure_lsn: Lsn,
    #[cbor(n(3), default, skip_if = "crate::encoding::is_default")]
    frees_shadowed_versions: bool,
    /// Empty outside a store.
    #[cbor(n(4), default, skip_if = "crate::encoding::is_default")]
    closed_gaps: StampSet,
}

/// The stamps that a snapshot or the head can read, as ascending and disjoint inclusive ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub struct StampSet(Vec<(Lsn, Lsn)>);

impl StampSet {
    /// `ranges` holds the first and the last stamp of each range.
    pub fn from_ranges(ranges: Vec<(Lsn, Lsn)>) -> Self {
        Self(ranges)
    }

    pub fn contains(&self, stamp: Lsn) -> bool {
        self.find_range(stamp).is_some()
    }

    pub fn get_last_stamp(&self) -> Lsn {
        self.0.last().map_or(Lsn(0), |(_, last)| *last)
    }

    /// Returns the stamps up to `max_stamp`.
    pub fn limit_stamps(&self, max_stamp: Lsn) -> Self {
        let ranges = self.0.iter().filter(|(first, _)| *first <= max_stamp);
        Self(ranges.map(|&(first, last)| (first, last.min(max_stamp))).collect())
    }
}

impl Default for SnapshotCatalog {
    fn default() -> Self {
        Self {
            layers: [(HEAD_LAYER, Layer { parent: None, snapshot: None })].into(),
            intervals: vec![Interval { first: Lsn(1), last: HEAD_LAYER.0, layer: HEAD_LAYER }],
            gap_closure_lsn: Lsn(0),
            frees_shadowed_versions: false,
            closed_gaps: StampSet::default(),
        }
    }
}

impl SnapshotCatalog {
    /// Takes the ID, the parent and the snapshot of each layer. The caller must check [`Self::is_well_formed`].
    pub fn from_layers(
        layers: impl Iterator<Item = (LayerId, Option<LayerId>, Option<Snapshot>)>,
        intervals: impl Iterator<Item = (RangeInclusive<Lsn>, LayerId)>,
    ) -> Self {
        Self {
            layers: layers.map(|(id, parent, snapshot)| (id, Layer { parent, snapshot })).collect(),
            intervals: intervals
                .map(|(lsns, layer)| Interval { first: *lsns.start(), last: *lsns.end(), layer })
                .collect(),
            ..Self::default()
        }
    }

    /// Returns the catalog of a new clone that keeps `image`.
    pub fn from_image(image: Snapshot) -> Self {
        let mut catalog = Self::default();
        catalog.create_snapshot(image);
        catalog
    }

    pub fn find_image(&self) -> Option<Snapshot> {
        self.find_root_snapshot().filter(|snapshot| snapshot.id.is_image())
    }

    /// Returns the snapshot from which all other layers descend. The live versions up to its LSN are exactly its content.
    pub fn find_root_snapshot(&self) -> Option<Snapshot> {
        self.layers.values().next()?.snapshot
    }

    pub fn is_in_root_layer(&self, stamp: Lsn) -> bool {
        self.find_layer(stamp).as_ref() == self.layers.keys().next()
    }

    /// Returns the snapshot or image that has the content of the snapshot `id`.
    pub fn find_content(&self, id: SnapshotId) -> Option<Snapshot> {
        self.iter_snapshots().find(|snapshot| snapshot.id.get_content_id() == id)
    }

    /// Iterates over the snapshots that users see.
    pub fn iter_named_snapshots(&self) -> impl Iterator<Item = Snapshot> {
        self.iter_snapshots().filter(|snapshot| !snapshot.id.is_image())
    }

    /// Returns the named snapshots as the controllers register them.
    pub fn list_saved_snapshots(&self) -> Vec<SavedSnapshot> {
        let describe = |Snapshot { id, lsn, size_bytes }| SavedSnapshot { id: id.get_content_id(), lsn, size_bytes };
        self.iter_named_snapshots().map(describe).collect()
    }

    /// Returns the named snapshots whose records follow `lsn`.
    pub fn list_snapshots_after(&self, lsn: Lsn) -> Vec<SnapshotId> {
        let snapshots = self.iter_named_snapshots().filter(|snapshot| snapshot.lsn > lsn);
        snapshots.map(|snapshot| snapshot.id.get_content_id()).collect()
    }

    /// Iterates in the order of creation, starting with the image.
    pub fn iter_snapshots(&self) -> impl Iterator<Item = Snapshot> {
        self.layers.values().filter_map(|layer| layer.snapshot)
    }

    pub fn find_snapshot(&self, id: SnapshotRef) -> Option<Snapshot> {
        self.iter_snapshots().find(|snapshot| snapshot.id == id)
    }

    /// If false, a `CreateSnapshot` record has no effect.
    pub fn can_create_snapshot(&self) -> bool {
        self.iter_named_snapshots().count() < MAX_SNAPSHOT_COUNT && !self.is_at_interval_limit()
    }

    pub fn is_at_interval_limit(&self) -> bool {
        self.intervals.len() >= MAX_INTERVAL_COUNT
    }

    /// Returns `None` for a stamp whose versions are all dead.
    pub fn find_layer(&self, stamp: Lsn) -> Option<LayerId> {
        let interval = self.intervals.get(self.intervals.partition_point(|interval| interval.last < stamp))?;
        (interval.first <= stamp && !self.closed_gaps.contains(stamp)).then_some(interval.layer)
    }

    /// Returns whether a version with `stamp` makes all older versions of its block dead.
    pub fn supersedes_older_stamps(&self, stamp: Lsn) -> bool {
        let layer = self.find_layer(stamp);
        let mut older_intervals = self.intervals.iter().take_while(|interval| interval.first <= stamp);
        older_intervals.all(|interval| Some(interval.layer) == layer)
    }

    /// Returns the stamps of `layer` and its ancestors.
    pub fn compute_visible_stamps(&self, layer: LayerId) -> StampSet {
        let (mut ranges, mut layer): (Vec<(Lsn, Lsn)>, _) = (Vec::new(), layer);
        // All intervals of a layer precede those of its children.
        for interval in self.intervals.iter().rev() {
            if self.layers.get(&layer).is_some_and(|current| current.parent == Some(interval.layer)) {
                layer = interval.layer;
            }
            match ranges.last_mut() {
                _ if interval.layer != layer => {}
                Some((first, _)) if interval.last.next() == *first => *first = interval.first,
                _ => ranges.push((interval.first, interval.last)),
            }
        }
        ranges.reverse();
        StampSet(ranges).subtract_stamps(&self.closed_gaps)
    }

    /// Yields each layer but the root, with its parent. A parent precedes its children.
    pub fn iter_parents(&self) -> impl DoubleEndedIterator<Item = (LayerId, LayerId)> {
        self.layers.iter().filter_map(|(layer_id, layer)| Some((*layer_id, layer.parent?)))
    }

    /// Returns whether some layer has several children.
    pub fn has_branch_point(&self) -> bool {
        !self.iter_parents().is_sorted_by(|(previous_id, _), (_, parent_id)| previous_id == parent_id)
    }

    /// Yields the layers of deleted snapshots, which stay while they have several children.
    pub fn iter_deleted_branch_points(&self) -> impl Iterator<Item = LayerId> {
        self.layers.range(..HEAD_LAYER).filter(|(_, layer)| layer.snapshot.is_none()).map(|(layer_id, _)| *layer_id)
    }

    /// Returns whether a version in a deleted branch point is dead once all branches have overwritten its block.
    pub fn frees_shadowed_versions(&self) -> bool {
        self.frees_shadowed_versions
    }

    pub(crate) fn free_shadowed_versions(&mut self) {
        self.frees_shadowed_versions = true;
    }

    fn iter_children(&self, layer_id: LayerId) -> impl Iterator<Item = LayerId> {
        self.layers.iter().filter(move |(_, layer)| layer.parent == Some(layer_id)).map(|(child_id, _)| *child_id)
    }

    /// Returns the stamps of the layers with several children. Deleting the snapshot of such a layer does not remove it.
    pub fn iter_branch_intervals(&self) -> impl Iterator<Item = (LayerId, RangeInclusive<Lsn>)> {
        let intervals = self.intervals.iter().filter(|interval| self.iter_children(interval.layer).count() > 1);
        intervals.map(|interval| (interval.layer, interval.first..=interval.last))
    }

    /// Returns the snapshots whose deletion leaves `layer_id` with one child: the one that leads to its newest descendant.
    pub fn list_side_snapshots(&self, layer_id: LayerId) -> Vec<SnapshotRef> {
        // A parent precedes its children, so one pass finds the child through which each layer descends.
        let mut branches = BTreeMap::new();
        for (&id, layer) in &self.layers {
            let inherited_branch = layer.parent.and_then(|parent| branches.get(&parent).copied());
            branches
                .extend(inherited_branch.or((layer.parent == Some(layer_id)).then_some(id)).map(|branch| (id, branch)));
        }
        let kept_branch = branches.values().next_back();
        let side_layers = branches.iter().filter(|(_, branch)| Some(*branch) != kept_branch);
        side_layers.filter_map(|(id, _)| Some(self.layers[id].snapshot?.id)).collect()
    }

    pub(crate) fn create_snapshot(&mut self, snapshot: Snapshot) {
        if self.find_snapshot(snapshot.id).is_some() || !self.can_create_snapshot() || !self.is_in_head(snapshot.lsn) {
            return;
        }
        let layer_id = LayerId(snapshot.lsn);
        self.rename_layer(HEAD_LAYER, layer_id);
        self.intervals.last_mut().expect("the head has an interval").last = snapshot.lsn;
        let parent = self.start_head(snapshot.lsn, layer_id);
        self.layers.insert(layer_id, Layer { parent, snapshot: Some(snapshot) });
    }

    pub fn delete_snapshot(&mut self, id: SnapshotRef) {
        let Some(layer_id) = self.find_snapshot(id).map(|snapshot| LayerId(snapshot.lsn)) else { return };
        self.layers.entry(layer_id).and_modify(|layer| layer.snapshot = None);
        self.prune_layer(Some(layer_id));
    }

    pub(crate) fn roll_back(&mut self, id: SnapshotId, lsn: Lsn) {
        let Some(snapshot) = self.find_snapshot(id.into()).filter(|_| self.is_in_head(lsn)) else { return };
        self.intervals.retain(|interval| interval.layer != HEAD_LAYER);
        let old_parent = self.start_head(lsn, LayerId(snapshot.lsn));
        self.prune_layer(old_parent);
    }

    fn is_in_head(&self, lsn: Lsn) -> bool {
        lsn.is_well_formed() && self.intervals.last().is_some_and(|interval| interval.first <= lsn)
    }

    /// Opens an empty head after `lsn`, and returns the parent of the previous head.
    fn start_head(&mut self, lsn: Lsn, parent: LayerId) -> Option<LayerId> {
        self.intervals.push(Interval { first: lsn.next(), last: HEAD_LAYER.0, layer: HEAD_LAYER });
        self.layers.insert(HEAD_LAYER, Layer { parent: Some(parent), snapshot: None })?.parent
    }

    fn rename_layer(&mut self, old_id: LayerId, new_id: LayerId) {
        self.intervals.iter_mut().filter(|interval| interval.layer == old_id).for_each(|old| old.layer = new_id);
        self.intervals.dedup_by(|right, left| {
            let is_adjacent = left.layer == right.layer && left.last.next() == right.first;
            left.last = if is_adjacent { right.last } else { left.last };
            is_adjacent
        });
    }

    /// A layer without a snapshot is dropped if it has no child, and joins its child if it has one.
    fn prune_layer(&mut self, layer_id: Option<LayerId>) {
        let Some((&layer_id, &Layer { parent, snapshot: None })) =
            layer_id.and_then(|layer_id| self.layers.get_key_value(&layer_id))
        else {
            return;
        };
        match self.iter_children(layer_id).collect::<Vec<_>>()[..] {
            [] => {
                self.layers.remove(&layer_id);
                self.intervals.retain(|interval| interval.layer != layer_id);
                self.prune_layer(parent);
            }
            [child_id] => {
                self.layers.remove(&layer_id);
                self.layers.entry(child_id).and_modify(|child| child.parent = parent);
                self.rename_layer(layer_id, child_id);
            }
            _ => {}
        }
    }

    /// Checks what the methods above rely on for their arithmetic and their termination.
    pub fn is_well_formed(&self) -> bool {
        let Some((head_interval, closed_intervals)) = self.intervals.split_last() else { return false };
        let is_valid_layer = |(layer_id, layer): (&LayerId, &Layer)| {
            layer.parent.is_none_or(|parent| parent < *layer_id && self.layers.contains_key(&parent))
                && layer.snapshot.is_none_or(|snapshot| snapshot.lsn == layer_id.0 && snapshot.lsn.is_well_formed())
        };
        (head_interval.last, head_interval.layer) == (HEAD_LAYER.0, HEAD_LAYER)
            && self.intervals.len() <= MAX_INTERVAL_COUNT + 1
            && self.intervals[0].first > Lsn(0)
            && closed_intervals.iter().all(|interval| interval.first <= interval.last && interval.last.is_well_formed())
            && self.intervals.is_sorted_by(|left, right| left.last < right.first)
            && self.intervals.iter().all(|interval| self.layers.contains_key(&interval.layer))
            && self.layers.iter().all(is_valid_layer)
            && self.closed_gaps.is_well_formed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn join_a_branch_point_with_the_head_by_deleting_its_side_snapshots() {
        let mut catalog = SnapshotCatalog::default();
        let build_snapshot =
            |number| Snapshot { id: SnapshotId(number).into(), lsn: Lsn(10 * number), size_bytes: 4096 };
        (1..=3).for_each(|number| catalog.create_snapshot(build_snapshot(number)));
        catalog.roll_back(SnapshotId(1), Lsn(35));
        catalog.create_snapshot(build_snapshot(4));
        catalog.delete_snapshot(SnapshotId(1).into());
        assert_eq!(catalog.iter_branch_intervals().collect::<Vec<_>>(), [(LayerId(Lsn(10)), Lsn(1)..=Lsn(10))]);

        let side_snapshots = catalog.list_side_snapshots(LayerId(Lsn(10)));
        assert_eq!(side_snapshots, [2, 3].map(SnapshotId).map(SnapshotRef::Named));
        side_snapshots.into_iter().for_each(|id| catalog.delete_snapshot(id));
        assert_eq!((catalog.iter_branch_intervals().count(), catalog.find_layer(Lsn(1))), (0, Some(LayerId(Lsn(40)))));
    }

    /// A known issue. Each switch replaces the snapshot of one branch, and rolls back to that of the other.
    #[test]
    #[should_panic(expected = "no snapshot is accepted after switch_count=4094")]
    fn accept_snapshot_after_many_switches_between_two_branches() {
        let mut catalog = SnapshotCatalog::default();
        let build_snapshot =
            |number| Snapshot { id: SnapshotId(number).into(), lsn: Lsn(10 * number), size_bytes: 4096 };
        catalog.create_snapshot(build_snapshot(1));
        for switch_count in 0..MAX_INTERVAL_COUNT as u64 {
            let number = switch_count + 2;
            catalog.close_gaps(Lsn(10 * number - 1));
            assert!(catalog.can_create_snapshot(), "no snapshot is accepted after switch_count={switch_count}");
            catalog.create_snapshot(build_snapshot(number));
            catalog.delete_snapshot(SnapshotId(number - 2).into());
            catalog.roll_back(SnapshotId(number - 1), Lsn(10 * number + 5));
            assert_eq!(catalog.iter_named_snapshots().count(), 2);
        }
    }
}
