//! The ledger of space: what each server has reported, and what the copies to it will still take.
//!
//! Claims are derived from the committed learners and the proposed commands, so a new leader finds them again.
//! A reservation is the size of a copy less what has arrived. The latter is from the same report as the free space, so
//! no byte counts twice.

use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::{Registration, ReplicaSpace, SpaceReport, VolumeId};

use tervol_api::SpaceLevel;

/// The levels are this fraction of the usable space apart.
const LEVEL_STEP_DIVISOR: u64 = 20;
/// On a small disk they start at `min_free_bytes`, and are this fraction of it apart.
const MIN_LEVEL_STEP_DIVISOR: u64 = 16;
/// Guests that write 1 GB/s need over 30 s to use this, which suffices for a purge.
const PURGE_MARGIN_BYTES: u64 = 32 << 30;
/// A removed replica leaves the report at once, but its space shows only after the server and its file system have measured it.
const SETTLING_REPORT_COUNT: u32 = 15;

/// The space that a replica needs once it is complete.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Demand {
    pub copy_bytes: u64,
    /// For a catch-up, or while guest I/O waits for the copy. At any level, it may take half of the remaining room.
    pub is_urgent: bool,
    /// For the catch-up of a volume whose writes fail for lack of space. It may take half of a full server's reserve.
    pub can_use_reserve: bool,
    /// For a deleted volume, whose replica must not make the server `Filling`.
    pub is_purgeable: bool,
}

/// A volume's effect on a server's space, beyond what the server has reported.
#[derive(Clone, Copy, Debug)]
pub(super) enum Claim {
    Arriving(Demand),
    Leaving,
    /// The replica is a member that stays.
    Staying,
}

#[derive(Clone, Copy)]
struct Arrival {
    /// `None` if the rest of the copy does not fit.
    reserved_bytes: Option<u64>,
}

/// One server's part of the ledger.
#[derive(Default)]
pub(super) struct SpaceAccount {
    report: SpaceReport,
    /// Whether `report` lists what the replicas hold, which a server knows only with its assignments.
    is_measured: bool,
    arrivals: BTreeMap<VolumeId, Arrival>,
    /// The sum over `arrivals`, plus `arrived_bytes`.
    reserved_bytes: u64,
    /// What the learners held beyond their volumes' data at the last report. Their catch-ups free it.
    surplus_bytes: u64,
    leaving_volumes: BTreeSet<VolumeId>,
    /// The last reservations of the copies that have finished since the report.
    arrived_bytes: u64,
    /// The replicas that are gone, but still in the report.
    departed_volumes: BTreeSet<VolumeId>,
    /// The bytes of the departed replicas that each recent report has dropped, and the number of reports for which they still count.
    settling_bytes: Vec<(u64, u32)>,
}

impl SpaceAccount {
    pub fn get_report(&self) -> &SpaceReport {
        &self.report
    }

    pub fn is_full(&self) -> bool {
        self.report.is_full
    }

    /// Returns whether the server's replica of the volume refuses writes.
    pub fn is_replica_full(&self, volume_id: VolumeId) -> bool {
        self.report.is_full || self.find_replica(volume_id).is_some_and(|replica| replica.is_blocked_by_damage)
    }

    fn list_blocked_volumes(&self) -> BTreeSet<VolumeId> {
        self.report
            .replicas
            .iter()
            .filter(|replica| replica.is_blocked_by_damage)
            .map(|replica| replica.volume_id)
            .collect()
    }

    pub fn is_measured(&self) -> bool {
        self.is_measured
    }

    pub fn get_reserved_bytes(&self) -> u64 {
        self.reserved_bytes
    }

    /// Returns the part of the reported data that belongs to removed replicas.
    pub fn count_departed_bytes(&self) -> u64 {
        let replicas = self.departed_volumes.iter().filter_map(|volume_id| self.find_replica(*volume_id));
        replicas.map(ReplicaSpace::get_exclusive_bytes).sum()
    }

    /// Returns the data of removed replicas that the report may not show as available yet.
    pub fn count_settling_bytes(&self) -> u64 {
        self.settling_bytes.iter().map(|(bytes, _)| bytes).sum()
    }

    pub fn get_leaving_volumes(&self) -> &BTreeSet<VolumeId> {
        &self.leaving_volumes
    }

    pub fn iter_arriving_volumes(&self) -> impl ExactSizeIterator<Item = VolumeId> {
        self.arrivals.keys().copied()
    }

    pub fn find_replica(&self, volume_id: VolumeId) -> Option<&ReplicaSpace> {
        let replicas = &self.report.replicas;
        Some(&replicas[replicas.binary_search_by_key(&volume_id, |replica| replica.volume_id).ok()?])
    }

    /// Returns whether the volume's learner may copy.
    pub fn has_reservation(&self, volume_id: VolumeId) -> bool {
        self.arrivals.get(&volume_id).is_some_and(|arrival| arrival.reserved_bytes.is_some())
    }

    pub fn get_level(&self) -> SpaceLevel {
        if self.report.is_full { SpaceLevel::Full } else { self.classify_space(self.get_available_bytes()) }
    }

    /// Returns the level after the reserved copies, a further one of `added_bytes`, and a deletion of `removed_bytes`.
    pub fn project_level(&self, added_bytes: u64, removed_bytes: u64) -> SpaceLevel {
        let available_bytes = self.get_available_bytes() + removed_bytes;
        self.classify_space(available_bytes.saturating_sub(self.reserved_bytes + added_bytes))
    }

    /// Returns whether writes are about to fail for lack of space, even after a deletion of `removed_bytes`.
    pub fn is_nearly_full(&self, removed_bytes: u64) -> bool {
        let available_bytes = self.get_available_bytes() + removed_bytes;
        self.classify_space(available_bytes) == SpaceLevel::Critical
            && available_bytes < self.report.min_free_bytes + PURGE_MARGIN_BYTES
    }

    /// Returns whether a new replica fits. Its copy stops only one level later, so a small error does not undo it.
    pub fn has_free_space(&self, demand: Demand) -> bool {
        !self.report.is_full
            && self.is_below_level(demand, SpaceLevel::Low)
            && (!demand.is_purgeable
                || self.is_measured && self.project_level(demand.copy_bytes, 0) == SpaceLevel::Normal)
    }

    pub fn record_registration(&mut self, registration: &Registration) {
        // The listed replicas may be those of a previous disk.
        self.is_measured = false;
        self.report.is_full &= registration.free_bytes < self.report.min_free_bytes;
        self.report.capacity_bytes = registration.capacity_bytes;
        self.report.free_bytes = registration.free_bytes;
    }

    /// `demands` has the current demand of each arriving volume. Returns those that gained or lost their reservation,
    /// and those whose replica has started or ceased to be blocked by damage.
    pub fn record_report(
        &mut self,
        report: SpaceReport,
        has_assignments: bool,
        demands: &[(VolumeId, Demand)],
    ) -> Vec<VolumeId> {
        let blocked_volumes = self.list_blocked_volumes();
        let departed_bytes = self.count_departed_bytes();
        let previous_report = std::mem::replace(&mut self.report, report);
        if !has_assignments {
            self.report.replicas = previous_report.replicas;
        }
        self.is_measured = has_assignments;
        self.surplus_bytes = 0;
        self.reserved_bytes -= std::mem::take(&mut self.arrived_bytes);
        let departed_volumes = self.departed_volumes.iter().copied();
        self.departed_volumes = departed_volumes.filter(|volume_id| self.find_replica(*volume_id).is_some()).collect();
        self.settling_bytes.retain_mut(|(_, report_count)| {
            *report_count -= 1;
            *report_count > 0
        });
        let dropped_bytes = departed_bytes.saturating_sub(self.count_departed_bytes());
        self.settling_bytes.extend((dropped_bytes > 0).then_some((dropped_bytes, SETTLING_REPORT_COUNT)));
        // All reservations must match the new free space before any of them is checked.
        for &(volume_id, demand) in demands {
            let held_bytes = self.get_held_bytes(volume_id);
            self.surplus_bytes += held_bytes.saturating_sub(demand.copy_bytes);
            let reserved_bytes = self.has_reservation(volume_id).then(|| demand.copy_bytes.saturating_sub(held_bytes));
            self.set_arrival(volume_id, Some(Arrival { reserved_bytes }));
        }
        let mut changed_volumes = Vec::from_iter(&blocked_volumes ^ &self.list_blocked_volumes());
        for &(volume_id, demand) in demands {
            let had_reservation = self.has_reservation(volume_id);
            self.set_claim(volume_id, Some(Claim::Arriving(demand)));
            if had_reservation != self.has_reservation(volume_id) {
                changed_volumes.push(volume_id);
            }
        }
        changed_volumes
    }

    /// `None` means that the server has no replica of the volume.
    pub fn set_claim(&mut self, volume_id: VolumeId, claim: Option<Claim>) {
        let previous_bytes = self.reserved_bytes;
        self.departed_volumes.remove(&volume_id);
        self.set_arrival(volume_id, None);
        self.leaving_volumes.remove(&volume_id);
        match claim {
            Some(Claim::Arriving(demand)) => {
                let reserved_bytes = self.compute_reservation(volume_id, demand);
                self.set_arrival(volume_id, Some(Arrival { reserved_bytes }));
            }
            Some(Claim::Leaving) => self.leaving_volumes.extend([volume_id]),
            Some(Claim::Staying) => {
                self.arrived_bytes += previous_bytes - self.reserved_bytes;
                self.reserved_bytes = previous_bytes;
            }
            None => self.departed_volumes.extend(self.find_replica(volume_id).map(|replica| replica.volume_id)),
        }
    }

    fn set_arrival(&mut self, volume_id: VolumeId, arrival: Option<Arrival>) {
        let get_bytes = |arrival: Option<Arrival>| arrival.and_then(|arrival| arrival.reserved_bytes).unwrap_or(0);
        self.reserved_bytes -= get_bytes(self.arrivals.remove(&volume_id));
        self.reserved_bytes += get_bytes(arrival);
        self.arrivals.extend(arrival.map(|arrival| (volume_id, arrival)));
    }

    fn compute_reservation(&self, volume_id: VolumeId, demand: Demand) -> Option<u64> {
        let held_bytes = self.get_held_bytes(volume_id);
        let remainder = Demand { copy_bytes: demand.copy_bytes.saturating_sub(held_bytes), ..demand };
        let is_granted = if self.is_replica_full(volume_id) {
            // Only a catch-up delivers the trims that an evicted replica has missed.
            let is_freeing_space = demand.is_urgent
                && held_bytes > demand.copy_bytes
                && self.get_available_bytes() + self.surplus_bytes >= self.report.min_free_bytes;
            let required_bytes = self.report.min_free_bytes / 2 + self.reserved_bytes + remainder.copy_bytes;
            is_freeing_space || demand.can_use_reserve && self.get_available_bytes() >= required_bytes
        } else {
            !self.is_measured || self.is_below_level(remainder, SpaceLevel::Critical)
        };
        is_granted.then_some(remainder.copy_bytes)
    }

    fn is_below_level(&self, demand: Demand, level: SpaceLevel) -> bool {
        let usable_bytes = self.get_available_bytes().saturating_sub(self.report.min_free_bytes + self.reserved_bytes);
        self.project_level(demand.copy_bytes, 0) < level || demand.is_urgent && demand.copy_bytes <= usable_bytes / 2
    }

    fn get_held_bytes(&self, volume_id: VolumeId) -> u64 {
        self.find_replica(volume_id).map_or(0, ReplicaSpace::get_copy_bytes)
    }

    fn get_available_bytes(&self) -> u64 {
        self.report.free_bytes + self.report.usage.reclaimable_bytes
    }

    fn classify_space(&self, available_bytes: u64) -> SpaceLevel {
        let SpaceReport { free_bytes, min_free_bytes, usage, .. } = self.report;
        // Unlike `capacity_bytes`, this excludes the files of other programs.
        let usable_bytes = free_bytes + usage.get_total_bytes();
        let compute_threshold = |step_count: u64| {
            (usable_bytes / LEVEL_STEP_DIVISOR * step_count)
                .max(min_free_bytes + min_free_bytes / MIN_LEVEL_STEP_DIVISOR * step_count)
        };
        [(1, SpaceLevel::Critical), (2, SpaceLevel::Low), (3, SpaceLevel::Filling)]
            .into_iter()
            .find(|(step_count, _)| available_bytes < compute_threshold(*step_count))
            .map_or(SpaceLevel::Normal, |(_, level)| level)
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::SpaceUsage;

    use super::*;

    #[test]
    fn count_space_of_removed_replica_until_the_reports_have_settled() {
        let (mut account, volume_id) = (SpaceAccount::default(), VolumeId(1));
        let usage = SpaceUsage { live_bytes: 100, ..SpaceUsage::default() };
        let replicas = vec![ReplicaSpace { volume_id, usage, ..ReplicaSpace::default() }];
        account.record_report(SpaceReport { replicas, ..SpaceReport::default() }, true, &[]);
        account.set_claim(volume_id, None);
        for _ in 0..=SETTLING_REPORT_COUNT {
            assert_eq!(account.count_departed_bytes() + account.count_settling_bytes(), 100);
            account.record_report(SpaceReport::default(), true, &[]);
        }
        assert_eq!(account.count_departed_bytes() + account.count_settling_bytes(), 0);
    }
}
