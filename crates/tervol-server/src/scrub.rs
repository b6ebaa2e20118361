//! Reads every stored block in the background, so that damage is repaired before a second copy fails.
//!
//! A repair can be dropped, or overtaken by a write. So a region with damage is read again until it has none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use roaring::RoaringBitmap;
use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, END_REGION, ReplicaId, Timestamp, VolumeId};
use tervol_replication::Replica;
use tervol_storage::{ReadError, ScrubPosition, ScrubStep, Store};

use crate::ScrubOptions;
use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;
use crate::shared_resources::ShardLoad;
use crate::tasks::TaskSet;

/// Short reads keep the scrub out of the guests' latency.
const BLOCKS_PER_READ: u64 = 64;
/// The scrub is this many times slower while a base lane needs the disk.
const REBUILD_SLOWDOWN: u64 = 16;
/// A shard with little data gets at least this fraction of an equal share, so that its next read stays near.
const MIN_SHARE_DIVISOR: f64 = 8.0;
/// The interval between two saves of the position doubles within these bounds, so that a short boot keeps its progress too.
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(30);

type ReadResult = Result<ScrubStep, ReadError>;

/// One traversal of a replica.
struct Scan {
    volume_id: VolumeId,
    /// `None` for all regions.
    damaged_regions: Option<RoaringBitmap>,
    /// The bounds of the scan.
    regions: Range<u64>,
    /// `None` until the metadata has been checked.
    next_block: Option<u64>,
    /// The replica has rejoined without reading all its data.
    is_requested: bool,
    /// It has overtaken other scans of the pass, so the saved position stays before those.
    is_out_of_order: bool,
}

/// The regions of a replica in which damage was found since its last rescan started.
struct Rescan {
    regions: RoaringBitmap,
    due_time: Timestamp,
    /// Doubles with each rescan that finds damage again.
    backoff: Duration,
}

pub(crate) struct Scrubber {
    options: ScrubOptions,
    /// The first one whose replica is readable is in progress. Rescans precede the scans of the current pass.
    scans: VecDeque<Scan>,
    rescans: BTreeMap<VolumeId, Rescan>,
    /// A replica gets priority once per pass, so that one that often rejoins cannot starve the others.
    requested_ids: BTreeSet<VolumeId>,
    has_started: bool,
    next_read_time: Timestamp,
    next_pass_time: Timestamp,
    next_save_time: Timestamp,
    save_interval: Duration,
    /// The first region since the last save in which the pass found damage.
    damage_position: Option<ScrubPosition>,
    read: TaskSet<(Scan, ReplicaId, ReadResult)>,
    is_reading: bool,
    /// The last read found damage in this volume. The next waits until this time while its repair queue is busy.
    repair_wait: Option<(VolumeId, Timestamp)>,
    /// Sent and received by the end of the last read.
    base_lane_bytes: u64,
}

impl Scan {
    fn new(volume_id: VolumeId) -> Self {
        Self {
            volume_id,
            damaged_regions: None,
            regions: 0..END_REGION,
            next_block: None,
            is_requested: false,
            is_out_of_order: false,
        }
    }

    fn is_readable(&self, set: &ReplicaSet) -> bool {
        set.replicas.get(&self.volume_id).is_some_and(Replica::is_readable)
    }

    fn find_region(&self, store: &Store, replica_id: ReplicaId, first_region: u64) -> Option<u64> {
        let first_region = first_region.max(self.regions.start);
        let region = match &self.damaged_regions {
            Some(regions) => regions.range(first_region as u32..).next().map(u64::from),
            None => store.find_allocated_region(replica_id, first_region),
        };
        region.filter(|region| *region < self.regions.end)
    }
}

/// Shares the server's rate by data, so that the passes of all shards take equally long. An urgent scan gets at least an equal share.
fn compute_rate_share(referenced_bytes: u64, other_load: &ShardLoad, is_urgent: bool) -> f64 {
    let equal_share = 1.0 / (1 + other_load.occupied_shard_count) as f64;
    let data_share = referenced_bytes as f64 / (referenced_bytes + other_load.store.referenced_bytes).max(1) as f64;
    data_share.max(if is_urgent { equal_share } else { equal_share / MIN_SHARE_DIVISOR })
}

impl Scrubber {
    pub fn new(options: ScrubOptions, now: Timestamp) -> Self {
        Self {
            options,
            scans: VecDeque::new(),
            rescans: BTreeMap::new(),
            requested_ids: BTreeSet::new(),
            has_started: false,
            next_read_time: now,
            next_pass_time: now + options.initial_delay,
            next_save_time: now + options.initial_delay + MIN_SAVE_INTERVAL,
            save_interval: MIN_SAVE_INTERVAL,
            damage_position: None,
            read: TaskSet::new(),
            is_reading: false,
            repair_wait: None,
            base_lane_bytes: 0,
        }
    }

    /// Returns when the next read may be due.
    pub fn poll_reads(&mut self, set: &mut ReplicaSet, other_load: &ShardLoad) -> Option<Timestamp> {
        let damaged_blocks = std::mem::take(&mut set.damaged_blocks);
        let requested_ids = std::mem::take(&mut set.effects.scrub_requests);
        if self.options.bytes_per_second == 0 {
            return None;
        }
        for volume_id in requested_ids {
            if self.requested_ids.insert(volume_id) && self.has_started {
                self.request_scan(volume_id);
            }
        }
        for (volume_id, block) in damaged_blocks {
            self.schedule_rescan(set, volume_id, block);
        }
        for (volume_id, region) in set.effects.store.take_repair_requests() {
            self.schedule_rescan(set, volume_id, region * BLOCKS_PER_REGION);
        }
        let now = set.server.now;
        if let Some((volume_id, deadline)) = self.repair_wait
            && now < deadline
            && set.replicas.get(&volume_id).is_some_and(Replica::is_repair_queue_busy)
        {
            return Some(deadline);
        }
        self.repair_wait = None;
        if !self.is_reading && now >= self.next_read_time {
            self.queue_due_scans(set);
            self.start_read(set);
        }
        if let Some((scan, replica_id, result)) = self.read.poll_output() {
            self.finish_read(set, other_load, scan, replica_id, result);
        }
        if self.read.is_runnable() { Some(now) } else { (!self.is_reading).then_some(self.next_read_time) }
    }

    fn schedule_rescan(&mut self, set: &ReplicaSet, volume_id: VolumeId, block: u64) -> &mut Rescan {
        let backoff = set.server.timeouts.scrub_retry_delay;
        let create_rescan = || Rescan { regions: RoaringBitmap::new(), due_time: set.server.now + backoff, backoff };
        let rescan = self.rescans.entry(volume_id).or_insert_with(create_rescan);
        rescan.regions.insert((block / BLOCKS_PER_REGION) as u32);
        rescan
    }

    fn request_scan(&mut self, volume_id: VolumeId) {
        let is_own = |scan: &Scan| scan.volume_id == volume_id && scan.damaged_regions.is_none();
        if !self.scans.iter().any(|scan| is_own(scan) && scan.next_block.is_none()) {
            self.scans.push_back(Scan { is_out_of_order: true, ..Scan::new(volume_id) });
        }
        self.scans.iter_mut().filter(|scan| is_own(scan)).for_each(|scan| scan.is_requested = true);
    }

    /// Rescans come first, and then the requested scans.
    fn take_next_scan(&mut self, set: &ReplicaSet) -> Option<Scan> {
        let first_index = self.find_readable_scan(set)?;
        let has_priority = |scan: &Scan| (scan.is_requested || scan.damaged_regions.is_some()) && scan.is_readable(set);
        let index = self.scans.iter().position(has_priority).unwrap_or(first_index);
        let scan = self.scans.remove(index)?;
        Some(Scan { is_out_of_order: scan.is_out_of_order || index > first_index, ..scan })
    }

    /// The scan of a replica that is catching up waits.
    fn find_readable_scan(&self, set: &ReplicaSet) -> Option<usize> {
        self.scans.iter().position(|scan| scan.is_readable(set))
    }

    /// A pass starts at the saved position and ends there, so restarts leave no block unread.
    fn queue_pass(&mut self, set: &ReplicaSet) {
        self.scans = set.replicas.keys().copied().map(Scan::new).collect();
        self.scans.make_contiguous().sort_unstable_by_key(|scan| scan.volume_id);
        let position = set.effects.store.get_scrub_position();
        self.scans.rotate_left(self.scans.partition_point(|scan| scan.volume_id < position.volume_id));
        let Some(first) = self.scans.front_mut().filter(|scan| scan.volume_id == position.volume_id) else { return };
        first.regions.start = position.region.min(END_REGION);
        let remainder = Scan { regions: 0..first.regions.start, next_block: Some(0), ..Scan::new(first.volume_id) };
        self.scans.push_back(remainder);
    }

    /// `position` is that of the pass's next read. A restart drops the pending repairs, so the saved position stays
    /// before new damage for one interval.
    fn save_position(&mut self, set: &ReplicaSet, position: ScrubPosition) {
        if set.server.now >= self.next_save_time {
            set.effects.store.save_scrub_position(self.damage_position.take().unwrap_or(position));
            self.save_interval = (2 * self.save_interval).min(MAX_SAVE_INTERVAL);
            self.next_save_time = set.server.now + self.save_interval;
        }
    }

    fn queue_due_scans(&mut self, set: &ReplicaSet) {
        let now = set.server.now;
        if now >= self.next_pass_time && self.find_readable_scan(set).is_none() {
            self.next_pass_time = now + self.options.interval;
            self.queue_pass(set);
            match std::mem::replace(&mut self.has_started, true) {
                true => self.requested_ids.clear(),
                false => self.requested_ids.clone().into_iter().for_each(|volume_id| self.request_scan(volume_id)),
            }
        }
        let is_due = |volume_id: &VolumeId, rescan: &mut Rescan| {
            let mut running_rescans = self.scans.iter().filter(|scan| scan.damaged_regions.is_some());
            now >= rescan.due_time && running_rescans.all(|scan| scan.volume_id != *volume_id)
        };
        let due_rescans = self.rescans.extract_if(.., is_due).filter(|(_, rescan)| !rescan.regions.is_empty());
        for (volume_id, Rescan { regions, backoff, .. }) in due_rescans.collect::<Vec<_>>() {
            self.scans.push_front(Scan { damaged_regions: Some(regions), next_block: Some(0), ..Scan::new(volume_id) });
            let backoff = (2 * backoff).min(self.options.interval.max(set.server.timeouts.scrub_retry_delay));
            self.rescans.insert(volume_id, Rescan { regions: RoaringBitmap::new(), due_time: now + backoff, backoff });
        }
    }

    fn start_read(&mut self, set: &ReplicaSet) {
        let store = &set.effects.store;
        while let Some(scan) = self.take_next_scan(set) {
            let replica_id = set.replicas[&scan.volume_id].get_id();
            let read = match scan.next_block {
                None => store.scrub_metadata(replica_id).map(|_| Ok(ScrubStep::default())).left_future(),
                Some(next_block) => {
                    let Some(region) = scan.find_region(store, replica_id, next_block / BLOCKS_PER_REGION) else {
                        continue;
                    };
                    if scan.damaged_regions.is_none() && !scan.is_out_of_order {
                        self.save_position(set, ScrubPosition { volume_id: scan.volume_id, region });
                    }
                    let first_block = next_block.max(region * BLOCKS_PER_REGION);
                    let blocks = first_block..(region + 1) * BLOCKS_PER_REGION;
                    store.scrub_blocks(replica_id, blocks, BLOCKS_PER_READ as usize).right_future()
                }
            };
            self.read.spawn(async move { (scan, replica_id, read.await) });
            self.is_reading = true;
            return;
        }
        self.next_read_time = set.server.now + set.server.timeouts.scrub_retry_delay;
    }

    fn finish_read(
        &mut self,
        set: &mut ReplicaSet,
        other_load: &ShardLoad,
        mut scan: Scan,
        replica_id: ReplicaId,
        result: ReadResult,
    ) {
        self.is_reading = false;
        let now = set.server.now;
        let volume_id = scan.volume_id;
        let mut byte_count = BLOCK_BYTES;
        let end_block = match result {
            Ok(ScrubStep { end_block, cost_bytes }) => {
                byte_count = byte_count.max(cost_bytes);
                end_block
            }
            Err(ReadError::Damaged { blocks }) => {
                if set.is_new_damage(volume_id, &blocks) {
                    tracing::warn!(%volume_id, ?blocks, "scrub found blocks that fail their checksums");
                }
                if scan.damaged_regions.is_none() && !scan.is_out_of_order {
                    let region = blocks.start / BLOCKS_PER_REGION;
                    self.damage_position.get_or_insert(ScrubPosition { volume_id, region });
                }
                let rescan = self.schedule_rescan(set, volume_id, blocks.start);
                rescan.due_time = now + rescan.backoff;
                self.repair_wait = Some((volume_id, now + set.server.timeouts.scrub_retry_delay));
                let key = ReplicaKey { volume_id, replica_id };
                set.deliver_to_key(key, |replica, context| replica.handle_damage(context, blocks.clone()));
                blocks.end
            }
            Err(ReadError::Deleted | ReadError::UnknownSnapshot { .. }) => return,
        };
        set.server.counters.scrubbed_regions += u64::from(end_block > 0 && end_block.is_multiple_of(BLOCKS_PER_REGION));
        scan.next_block = Some(end_block);
        let is_urgent = scan.is_requested || scan.damaged_regions.is_some();
        self.scans.push_front(scan);
        let share = compute_rate_share(set.effects.store.get_load().referenced_bytes, other_load, is_urgent);
        let base_lane_bytes = set.server.counters.count_base_lane_bytes() + other_load.base_lane_bytes;
        if self.base_lane_bytes != base_lane_bytes {
            self.base_lane_bytes = base_lane_bytes;
            byte_count *= REBUILD_SLOWDOWN;
        }
        self.next_read_time =
            now + Duration::from_secs_f64(byte_count as f64 / share / self.options.bytes_per_second as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_the_rate_by_data() {
        let mut other_load = ShardLoad { occupied_shard_count: 3, ..ShardLoad::default() };
        other_load.store.referenced_bytes = 1000;
        for (referenced_bytes, is_urgent, expected) in
            [(3000, false, 0.75), (3000, true, 0.75), (1, false, 1.0 / 32.0), (1, true, 0.25)]
        {
            assert_eq!(compute_rate_share(referenced_bytes, &other_load, is_urgent), expected);
        }
    }
}
