//! The in-memory index of block entries that are not yet merged into the table.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tervol_protocol::Lsn;

use crate::geometry::{Region, get_index_in_region};
use crate::table::{BlockEntry, BlockKind, TablePage};

const REGIONS_PER_GROUP: Region = 256;

/// One entry for the blocks `first_index..=last_index` of a region. A run with data is one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeltaRun {
    pub stamp: Lsn,
    checksum: u32,
    kind: BlockKind,
    first_index: u8,
    last_index: u8,
}

impl DeltaRun {
    /// `blocks` is not empty and lies within one region.
    pub fn new(blocks: &Range<u64>, BlockEntry { stamp, checksum, kind }: BlockEntry) -> Self {
        let [first_index, last_index] = [blocks.start, blocks.end - 1].map(|block| get_index_in_region(block) as u8);
        Self { stamp, checksum, kind, first_index, last_index }
    }

    pub fn get_entry(&self) -> BlockEntry {
        BlockEntry { stamp: self.stamp, checksum: self.checksum, kind: self.kind }
    }

    pub fn get_indexes(&self) -> RangeInclusive<usize> {
        self.first_index.into()..=self.last_index.into()
    }
}

type Group = BTreeMap<Region, Arc<Vec<DeltaRun>>>;

/// Copy-on-write at two levels, so that a snapshot of a whole replica costs one pointer per 256 MiB.
#[derive(Clone, Default)]
pub(crate) struct DeltaSnapshot {
    /// The runs of a region are ascending and disjoint. No group or region is empty.
    groups: BTreeMap<Region, Arc<Group>>,
}

impl DeltaSnapshot {
    pub fn get_runs(&self, region: Region) -> &[DeltaRun] {
        self.groups.get(&(region / REGIONS_PER_GROUP)).and_then(|group| group.get(&region)).map_or(&[], |runs| runs)
    }

    pub fn iter_regions(&self, first_region: Region) -> impl Iterator<Item = (Region, &[DeltaRun])> {
        let groups = self.groups.range(first_region / REGIONS_PER_GROUP..);
        groups.flat_map(move |(_, group)| group.range(first_region..)).map(|(region, runs)| (*region, &runs[..]))
    }

    pub fn slice_regions(&self, regions: Range<Region>) -> Self {
        let mut groups = BTreeMap::new();
        for (&index, group) in self.groups.range(regions.start / REGIONS_PER_GROUP..=regions.end / REGIONS_PER_GROUP) {
            if regions.start <= index * REGIONS_PER_GROUP && (index + 1) * REGIONS_PER_GROUP <= regions.end {
                groups.insert(index, group.clone());
            } else if group.range(regions.clone()).next().is_some() {
                // Sharing the group would make the next write copy all of it.
                let entries = group.range(regions.clone()).map(|(region, runs)| (*region, runs.clone()));
                groups.insert(index, Arc::new(entries.collect()));
            }
        }
        Self { groups }
    }

    /// Frees groups that lie wholly before `region`, so that a scan does not free everything in one step at its end.
    pub fn release_before(&mut self, region: Region) {
        while let Some(entry) = self.groups.first_entry().filter(|entry| *entry.key() < region / REGIONS_PER_GROUP) {
            entry.remove();
        }
    }

    /// Applies the deltas to `entries`, which starts at `first_index` of `region`. The highest stamp wins.
    pub fn overlay_entries(&self, region: Region, first_index: usize, entries: &mut [BlockEntry]) {
        let (runs, end_index) = (self.get_runs(region), first_index + entries.len());
        let runs = &runs[runs.partition_point(|run| usize::from(run.last_index) < first_index)..];
        for run in runs.iter().take_while(|run| usize::from(run.first_index) < end_index) {
            let start = usize::from(run.first_index).saturating_sub(first_index);
            let end = end_index.min(usize::from(run.last_index) + 1) - first_index;
            for entry in entries[start..end].iter_mut().filter(|entry| entry.stamp <= run.stamp) {
                *entry = run.get_entry();
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct DeltaIndex {
    pub snapshot: DeltaSnapshot,
    pub run_count: usize,
}

impl DeltaIndex {
    fn update_runs<T>(&mut self, region: Region, update: impl FnOnce(&mut Vec<DeltaRun>) -> T) -> T {
        let group = Arc::make_mut(self.snapshot.groups.entry(region / REGIONS_PER_GROUP).or_default());
        let runs = Arc::make_mut(group.entry(region).or_default());
        self.run_count -= runs.len();
        let output = update(runs);
        self.run_count += runs.len();
        if runs.is_empty() {
            group.remove(&region);
            if group.is_empty() {
                self.snapshot.groups.remove(&(region / REGIONS_PER_GROUP));
            }
        }
        output
    }

    /// Inserts `run` for the blocks that have no higher stamp, and returns whether there were any.
    pub fn insert_run(&mut self, region: Region, run: DeltaRun) -> bool {
        self.update_runs(region, |runs| splice_run(runs, run, |old_run| old_run.stamp > run.stamp))
    }

    /// Ignores stamps. Only the `SkipMergeRule` mutation does this.
    pub fn overwrite_run(&mut self, region: Region, run: DeltaRun) -> bool {
        self.update_runs(region, |runs| splice_run(runs, run, |_| false))
    }

    /// Drops the runs that add nothing to `page`.
    pub fn remove_merged_runs(&mut self, region: Region, page: &TablePage) {
        self.update_runs(region, |runs| {
            runs.retain(|run| {
                page[run.get_indexes()].iter().any(|entry| entry.stamp <= run.stamp && *entry != run.get_entry())
            });
        });
    }
}

fn splice_run(runs: &mut Vec<DeltaRun>, run: DeltaRun, should_keep: impl Fn(&DeltaRun) -> bool) -> bool {
    let start = runs.partition_point(|old_run| old_run.last_index < run.first_index);
    let end = runs.partition_point(|old_run| old_run.first_index <= run.last_index);
    match &mut runs[start..end] {
        [] => runs.insert(start, run),
        [old_run] if old_run.get_indexes() == run.get_indexes() && !should_keep(old_run) => *old_run = run,
        old_runs => {
            let mut new_runs = Vec::new();
            // The first block of `run` that is not yet in `new_runs`.
            let mut next_index = Some(run.first_index);
            let mut suffix = None;
            for old_run in old_runs.iter().copied() {
                if should_keep(&old_run) {
                    if let Some(first_index) = next_index.filter(|index| *index < old_run.first_index) {
                        new_runs.push(DeltaRun { first_index, last_index: old_run.first_index - 1, ..run });
                    }
                    new_runs.push(old_run);
                    next_index = old_run.last_index.checked_add(1);
                    continue;
                }
                if old_run.first_index < run.first_index {
                    new_runs.push(DeltaRun { last_index: run.first_index - 1, ..old_run });
                }
                if old_run.last_index > run.last_index {
                    suffix = Some(DeltaRun { first_index: run.last_index + 1, ..old_run });
                }
            }
            let first_index = next_index.filter(|index| *index <= run.last_index);
            new_runs.extend(first_index.map(|first_index| DeltaRun { first_index, ..run }).into_iter().chain(suffix));
            let is_inserted = new_runs.iter().any(|new_run| new_run.get_entry() == run.get_entry());
            runs.splice(start..end, new_runs);
            return is_inserted;
        }
    }
    true
}
