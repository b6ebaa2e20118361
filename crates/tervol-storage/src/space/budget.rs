//! One budget of dead space for all replicas of a store. The reserve is common to all stores on the disk.
//!
//! The limit is `referenced_bytes / 32 + wal_bytes / 2`. The budget is the same, but at most `referenced_bytes / 6`.
//!
//! | Condition | Effect |
//! |---|---|
//! | `unmerged_bytes` or `freed_bytes` above a quarter of it | A table merge or a checkpoint makes that space reusable |
//! | `dead_bytes` above three quarters | Holes are punched in busy replicas too |
//! | `dead_bytes` above all of it | Reclamation gets more of the disk's time |
//! | `dead_bytes` above the limit, and the files grow | Punches are not paced, and the large writes of the replicas that cause it overwrite in place |
//! | The same without `unmerged_bytes` | Their writes are delayed, along a curve like that of the OpenZFS write throttle |
//! | Less than the reserve is free | The writes of all replicas are delayed |
//!
//! `unmerged_bytes` may all be referenced, so they delay writes only if they take half of the room that is left on the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Add, Sub};
use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, REGION_BYTES, ReplicaId};

use super::Footprint;
use super::excess::{ExcessTracker, SpaceSample};
use crate::DiskSpace;

const LIMIT_DIVISOR: u64 = 32;
const BUDGET_DIVISOR: u64 = 6;
/// The backlog files of all stores may take 2% of the usable space, and none once less than 10% would be free without them.
const BACKLOG_FILE_DIVISOR: u64 = 50;
const LOW_SPACE_DIVISOR: u64 = 10;
/// The delay of a write of `REGION_BYTES` or more at the end of the curve. It is short enough that no peer suspects this server.
const MAX_WRITE_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pressure {
    None,
    AboveTarget,
    OverBudget,
    /// The files grow beyond the limit, but merges may show that space to be referenced.
    OverLimit,
    /// Writes are delayed or refused for lack of reclamation.
    Urgent,
}

/// Of one store or of several.
#[derive(Clone, Copy, Default)]
pub(crate) struct SpaceLoad {
    wal_bytes: u64,
    /// What reclamation can return.
    backlog_bytes: u64,
    backlog_file_bytes: u64,
    /// Of the replicas' files.
    allocated_bytes: u64,
}

impl SpaceLoad {
    pub fn add_load(self, other: Self) -> Self {
        Self {
            wal_bytes: self.wal_bytes + other.wal_bytes,
            backlog_bytes: self.backlog_bytes + other.backlog_bytes,
            backlog_file_bytes: self.backlog_file_bytes + other.backlog_file_bytes,
            allocated_bytes: self.allocated_bytes + other.allocated_bytes,
        }
    }
}

#[derive(Default)]
pub(crate) struct SpaceBudget {
    other_load: SpaceLoad,
    wal_bytes: u64,
    margin_bytes: u64,
    disk: DiskSpace,
    backlog_file_bytes: u64,
    /// The backlog files of all stores when `disk` was measured.
    measured_backlog_file_bytes: u64,
    footprints: BTreeMap<ReplicaId, Footprint>,
    /// The replicas that have changed since their files were measured.
    changed_ids: BTreeSet<ReplicaId>,
    totals: Footprint,
    /// The number of footprints with `freed_bytes`.
    freeing_replica_count: u64,
    last_allocated_bytes: u64,
    /// The last measurement found the files larger, or `possible_excess` on the curve.
    is_growing: bool,
    /// Of `dead_bytes`.
    possible_excess: ExcessTracker,
    /// Of `dead_bytes` without `unmerged_bytes`.
    confirmed_excess: ExcessTracker,
}

impl SpaceBudget {
    pub fn new(wal_bytes: u64, margin_bytes: u64) -> Self {
        Self { wal_bytes, margin_bytes, ..Self::default() }
    }

    pub fn mark_changed(&mut self, replica_id: ReplicaId) {
        self.changed_ids.insert(replica_id);
    }

    pub fn count_changed_replicas(&self) -> usize {
        self.changed_ids.len()
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_ids.is_empty()
    }

    pub fn take_changed_ids(&mut self) -> BTreeSet<ReplicaId> {
        std::mem::take(&mut self.changed_ids)
    }

    pub fn get_footprint(&self, replica_id: ReplicaId) -> Footprint {
        self.footprints.get(&replica_id).copied().unwrap_or_default()
    }

    pub fn set_footprint(&mut self, replica_id: ReplicaId, footprint: Footprint) {
        let old_footprint = self.footprints.remove(&replica_id).unwrap_or_default();
        self.totals = self.totals.combine_fields(old_footprint, Sub::sub).combine_fields(footprint, Add::add);
        let sample_all = |Footprint { allocated_bytes, dead_bytes, .. }| SpaceSample { allocated_bytes, dead_bytes };
        let sample_confirmed =
            |footprint: Footprint| SpaceSample { dead_bytes: footprint.get_confirmed_bytes(), ..sample_all(footprint) };
        self.possible_excess.record_change(replica_id, sample_all(old_footprint), sample_all(footprint));
        self.confirmed_excess.record_change(replica_id, sample_confirmed(old_footprint), sample_confirmed(footprint));
        self.freeing_replica_count -= u64::from(old_footprint.freed_bytes > 0);
        self.freeing_replica_count += u64::from(footprint.freed_bytes > 0);
        if footprint != Footprint::default() {
            self.footprints.insert(replica_id, footprint);
        }
    }

    /// Ends a measurement, after [`Self::set_footprint`] for each changed replica.
    pub fn finish_measurement(&mut self, disk: DiskSpace) {
        self.disk = disk;
        self.measured_backlog_file_bytes = self.backlog_file_bytes + self.other_load.backlog_file_bytes;
        let limit_bytes = self.get_limit_bytes();
        self.possible_excess.finish_measurement(self.totals.dead_bytes.saturating_sub(limit_bytes));
        self.confirmed_excess.finish_measurement(self.totals.get_confirmed_bytes().saturating_sub(limit_bytes));
        self.is_growing = self.totals.allocated_bytes > self.last_allocated_bytes
            || self.is_over_limit()
            || self.get_delay_fraction(None) > 0.0;
        self.last_allocated_bytes = self.totals.allocated_bytes;
    }

    pub fn get_disk_space(&self) -> DiskSpace {
        self.disk
    }

    pub fn get_load(&self) -> SpaceLoad {
        SpaceLoad {
            wal_bytes: self.wal_bytes,
            backlog_bytes: self.totals.get_backlog_bytes(),
            backlog_file_bytes: self.backlog_file_bytes,
            allocated_bytes: self.totals.allocated_bytes,
        }
    }

    pub fn change_backlog_file_bytes(&mut self, difference: i64) {
        self.backlog_file_bytes = self.backlog_file_bytes.strict_add_signed(difference);
    }

    pub fn get_backlog_file_bytes(&self) -> u64 {
        self.backlog_file_bytes
    }

    /// Returns the space that would be free without the backlog files.
    pub fn get_available_bytes(&self) -> u64 {
        self.disk.free_bytes.saturating_add(self.measured_backlog_file_bytes)
    }

    /// Unlike the capacity, this excludes the files of other programs.
    fn get_usable_bytes(&self) -> u64 {
        self.get_available_bytes().saturating_add(self.totals.allocated_bytes + self.other_load.allocated_bytes)
    }

    /// Returns false if the backlog files must be emptied. That happens long before they would delay a write.
    pub fn has_backlog_file_space(&self) -> bool {
        self.get_available_bytes() >= self.get_usable_bytes() / LOW_SPACE_DIVISOR
            && self.disk.free_bytes >= self.get_reserve_bytes() + self.get_reserve_bytes() / 8
    }

    pub fn can_grow_backlog_file(&self, byte_count: u64) -> bool {
        let total_bytes = self.backlog_file_bytes + self.other_load.backlog_file_bytes + byte_count;
        self.has_backlog_file_space() && total_bytes <= self.get_usable_bytes() / BACKLOG_FILE_DIVISOR
    }

    pub fn can_double_backlog_files(&self) -> bool {
        self.can_grow_backlog_file(self.backlog_file_bytes + self.other_load.backlog_file_bytes)
    }

    pub fn set_other_load(&mut self, load: SpaceLoad) {
        self.other_load = load;
    }

    fn get_disk_backlog_bytes(&self) -> u64 {
        self.totals.get_backlog_bytes() + self.other_load.backlog_bytes + self.measured_backlog_file_bytes
    }

    pub fn get_totals(&self) -> Footprint {
        self.totals
    }

    /// Acknowledged writes that are not yet in the data files fit in the WAL, so the reserve holds them.
    pub fn get_reserve_bytes(&self) -> u64 {
        self.wal_bytes + self.other_load.wal_bytes + self.margin_bytes
    }

    /// On a nearly full disk, dead space may take only half of the room that is left.
    fn get_room_limit_bytes(&self) -> u64 {
        let usable_bytes = (self.disk.free_bytes.saturating_add(self.get_disk_backlog_bytes()))
            .saturating_sub(self.get_reserve_bytes());
        (usable_bytes / 2).saturating_sub(self.other_load.backlog_bytes)
    }

    fn get_limit_bytes(&self) -> u64 {
        (self.totals.referenced_bytes / LIMIT_DIVISOR + self.wal_bytes / 2).min(self.get_room_limit_bytes())
    }

    fn get_budget_bytes(&self) -> u64 {
        self.get_limit_bytes().min(self.totals.referenced_bytes / BUDGET_DIVISOR)
    }

    fn get_missing_reserve_bytes(&self) -> u64 {
        self.get_reserve_bytes().saturating_sub(self.disk.free_bytes)
    }

    /// Returns whether so little is free that table merges and checkpoints may fail.
    pub fn is_exhausted(&self) -> bool {
        self.disk.free_bytes < self.margin_bytes / 2
    }

    /// Returns whether reclamation cannot restore the reserve.
    pub fn is_full(&self) -> bool {
        self.get_missing_reserve_bytes() > self.get_disk_backlog_bytes() || self.is_exhausted()
    }

    pub fn get_pressure(&self) -> Pressure {
        let dead_bytes = self.totals.dead_bytes;
        if self.get_delay_fraction(None) > 0.0 || self.get_missing_reserve_bytes() > 0 {
            Pressure::Urgent
        } else if self.is_over_limit() {
            Pressure::OverLimit
        } else if dead_bytes > self.get_budget_bytes() {
            Pressure::OverBudget
        } else if dead_bytes > self.get_budget_bytes() / 4 * 3 {
            Pressure::AboveTarget
        } else {
            Pressure::None
        }
    }

    /// Returns the dead space that one stage of reclamation collects before it runs.
    fn get_batch_bytes(&self) -> u64 {
        self.get_budget_bytes() / 4
    }

    /// Returns whether the backlog is large enough that reclamation should follow each measurement.
    pub fn has_batch(&self) -> bool {
        self.totals.get_backlog_bytes() > self.get_batch_bytes() / 2
    }

    /// Returns the replica whose deltas should be merged to find dead versions.
    pub fn find_merge_candidate(&self, is_eligible: impl Fn(ReplicaId) -> bool) -> Option<ReplicaId> {
        if self.totals.unmerged_bytes <= self.get_batch_bytes() {
            return None;
        }
        let footprints = self.footprints.iter().filter(|(replica_id, _)| is_eligible(**replica_id));
        let unmerged_bytes: u64 = footprints.clone().map(|(_, footprint)| footprint.unmerged_bytes).sum();
        let (replica_id, _) = footprints.max_by_key(|(_, footprint)| footprint.unmerged_bytes)?;
        (unmerged_bytes > self.get_batch_bytes()).then_some(*replica_id)
    }

    /// Once a batch waits for checkpoints, selects the replicas that have at least the mean.
    pub fn is_checkpoint_due(&self, replica_id: ReplicaId) -> bool {
        self.totals.freed_bytes > self.get_batch_bytes().min(self.wal_bytes / 4)
            && self.get_footprint(replica_id).freed_bytes * self.freeing_replica_count >= self.totals.freed_bytes
    }

    /// Returns whether so much space waits for checkpoints that writes would soon be delayed. After a large deletion it
    /// waits too, but the files do not grow.
    pub fn is_reuse_late(&self) -> bool {
        self.is_growing && self.totals.freed_bytes > self.get_limit_bytes() / 3
    }

    /// Rises from 0 to 1 as `excess_bytes` goes from 1/8 to 3/8 of the WAL.
    fn get_excess_fraction(&self, excess_bytes: u64) -> f64 {
        excess_bytes.saturating_sub(self.wal_bytes / 8) as f64 / (self.wal_bytes / 4) as f64
    }

    fn is_over_limit(&self) -> bool {
        self.get_excess_fraction(self.possible_excess.get_total_bytes()) > 0.0
    }

    /// Returns the position on the curve of `replica_id`, or else the highest one. It also reaches 1 when half of the reserve is used.
    fn get_delay_fraction(&self, replica_id: Option<ReplicaId>) -> f64 {
        let get_excess_bytes = |tracker: &ExcessTracker| match replica_id {
            Some(replica_id) if !tracker.is_cause(replica_id) => 0,
            _ => tracker.get_total_bytes(),
        };
        let room_overflow_bytes = self.totals.dead_bytes.saturating_sub(self.get_room_limit_bytes());
        let excess_bytes = get_excess_bytes(&self.confirmed_excess)
            .max(get_excess_bytes(&self.possible_excess).min(room_overflow_bytes));
        let reserve_fraction = self.get_missing_reserve_bytes() as f64 / (self.get_reserve_bytes() / 2) as f64;
        // A full disk accepts only records that free space.
        if self.is_full() { 0.0 } else { self.get_excess_fraction(excess_bytes).max(reserve_fraction).min(1.0) }
    }

    /// Returns the time that a write of `size_bytes` takes from the rate that all delayed replicas share.
    pub fn get_write_delay(&self, replica_id: ReplicaId, size_bytes: u64) -> Duration {
        let size_fraction = size_bytes.clamp(BLOCK_BYTES, REGION_BYTES) as f64 / REGION_BYTES as f64;
        MAX_WRITE_DELAY.mul_f64(self.get_delay_fraction(Some(replica_id)).powi(2) * size_fraction)
    }

    /// Returns whether the writes of `replica_id` should overwrite in place, which adds no dead space.
    pub fn should_avoid_growth(&self, replica_id: ReplicaId) -> bool {
        self.is_over_limit() && self.possible_excess.is_cause(replica_id)
            || self.get_delay_fraction(Some(replica_id)) > 0.0
            || self.get_missing_reserve_bytes() > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Returns the pressure after each measurement of `(referenced_mib, dead_mib, free_mib)`. The budget is about 64 MiB.
    fn list_pressures<const COUNT: usize>(measurements: [(u64, u64, u64); COUNT]) -> [(Pressure, bool); COUNT] {
        let mut budget = SpaceBudget::new(64 * MIB, 256 * MIB);
        measurements.map(|(referenced_mib, dead_mib, free_mib)| {
            let footprint = Footprint {
                allocated_bytes: (referenced_mib + dead_mib) * MIB,
                referenced_bytes: referenced_mib * MIB,
                dead_bytes: dead_mib * MIB,
                ..Footprint::default()
            };
            budget.set_footprint(ReplicaId(1), footprint);
            budget.finish_measurement(DiskSpace { free_bytes: free_mib * MIB, ..DiskSpace::default() });
            (budget.get_pressure(), budget.is_full())
        })
    }

    #[test]
    fn delay_writes_only_while_both_files_and_dead_space_grow() {
        let list_pressures = |sizes: [(u64, u64); 4]| {
            list_pressures(sizes.map(|(referenced_mib, dead_mib)| (referenced_mib, dead_mib, 9000)))
                .map(|(pressure, _)| pressure)
        };
        use Pressure::*;
        let overwrites = [(1024, 0), (1024, 60), (1024, 100), (1024, 66)];
        assert_eq!(list_pressures(overwrites), [None, AboveTarget, Urgent, OverBudget]);
        let deletion_and_first_writes = [(2048, 0), (1024, 1024), (2048, 1000), (3072, 900)];
        assert_eq!(list_pressures(deletion_and_first_writes), [None, OverBudget, OverBudget, OverBudget]);
        let writes_and_trims = [(1024, 0), (924, 100), (1024, 100), (924, 200)];
        assert_eq!(list_pressures(writes_and_trims), [None, OverBudget, OverBudget, Urgent]);
    }

    #[test]
    fn delay_a_replica_for_unmerged_space_only_on_a_filling_disk() {
        let (writer_id, neighbor_id) = (ReplicaId(1), ReplicaId(2));
        for (unmerged_mib, free_mib, is_delay_expected) in [(0, 9000, true), (500, 9000, false), (500, 600, true)] {
            let mut budget = SpaceBudget::new(64 * MIB, 256 * MIB);
            for step in [0, 1] {
                let footprint =
                    Footprint { allocated_bytes: 512 * MIB, referenced_bytes: 512 * MIB, ..Footprint::default() };
                let create_footprint = |dead_mib: u64, unmerged_mib: u64| Footprint {
                    allocated_bytes: footprint.allocated_bytes + step * dead_mib * MIB,
                    dead_bytes: step * dead_mib * MIB,
                    unmerged_bytes: step * unmerged_mib * MIB,
                    ..footprint
                };
                budget.set_footprint(writer_id, create_footprint(500, unmerged_mib));
                budget.set_footprint(neighbor_id, create_footprint(1, 0));
                budget.finish_measurement(DiskSpace { free_bytes: free_mib * MIB, ..DiskSpace::default() });
            }
            let ids = [writer_id, neighbor_id];
            assert_eq!(ids.map(|id| !budget.get_write_delay(id, 4096).is_zero()), [is_delay_expected, false]);
            assert_eq!(ids.map(|id| budget.should_avoid_growth(id)), [true, false]);
        }
    }

    #[test]
    fn count_as_full_only_if_reclamation_cannot_restore_the_reserve() {
        let states = list_pressures([(1024, 0, 320), (1024, 20, 300), (1024, 19, 300), (1024, 900, 100)]);
        assert_eq!(states.map(|(_, is_full)| is_full), [false, false, true, true]);
        assert_eq!(states.map(|(pressure, _)| pressure == Pressure::Urgent), [false, true, true, true]);
    }
}
