//! Reads every stored block in the background, so that damage is repaired before a second copy fails.

use std::time::Duration;

use tervol_protocol::{BLOCK_BYTES, BLOCKS_PER_REGION, BlockVersions, Lsn, Timestamp, VolumeId};
use tervol_storage::ReadError;

use crate::ScrubOptions;
use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;
use crate::tasks::TaskSet;

/// Short reads keep the scrub out of the guests' latency.
const BLOCKS_PER_READ: u64 = 64;
/// The scrub is this many times slower while a base lane needs the disk.
const REBUILD_SLOWDOWN: u64 = 16;

/// The versions of a prefix of the blocks, and its end.
type ReadResult = Result<(BlockVersions, u64), ReadError>;

pub(crate) struct Scrubber {
    options: ScrubOptions,
    /// The volumes that the current pass has yet to finish; the last one is in progress.
    volumes: Vec<VolumeId>,
    next_block: u64,
    next_read_time: Timestamp,
    next_pass_time: Timestamp,
    read: TaskSet<(ReplicaKey, u64, ReadResult)>,
    is_reading: bool,
    /// Sent and received by the end of the last read.
    base_lane_bytes: u64,
}

impl Scrubber {
    pub fn new(options: ScrubOptions, now: Timestamp) -> Self {
        Self {
            options,
            volumes: Vec::new(),
            next_block: 0,
            next_read_time: now,
            next_pass_time: now + options.initial_delay,
            read: TaskSet::new(),
            is_reading: false,
            base_lane_bytes: 0,
        }
    }

    /// Returns when the next read is due, if a pass is in progress.
    pub fn advance(&mut self, set: &mut ReplicaSet) -> Option<Timestamp> {
        let now = set.server.now;
        if self.volumes.is_empty() {
            if now < self.next_pass_time || self.options.bytes_per_second == 0 {
                return None;
            }
            self.next_pass_time = now + self.options.interval;
            self.volumes = set.replicas.keys().copied().collect();
            // Each boot starts elsewhere, so frequent restarts do not leave the same replicas unread.
            let first_index = set.server.boot_id.0 % self.volumes.len().max(1) as u64;
            self.volumes.rotate_left(first_index as usize);
        }
        if !self.is_reading && now >= self.next_read_time {
            self.start_read(set);
        }
        if let Some((key, end_block, result)) = self.read.poll_output() {
            self.finish_read(set, key, end_block, result);
        }
        if self.read.is_runnable() { Some(now) } else { (!self.is_reading).then_some(self.next_read_time) }
    }

    fn start_read(&mut self, set: &ReplicaSet) {
        while let Some(&volume_id) = self.volumes.last() {
            let store = &set.effects.store;
            if let Some(replica) = set.replicas.get(&volume_id).filter(|replica| replica.is_readable())
                && let Some(region) = store.find_allocated_region(replica.get_id(), self.next_block / BLOCKS_PER_REGION)
            {
                let key = ReplicaKey { volume_id, replica_id: replica.get_id() };
                let first_block = self.next_block.max(region * BLOCKS_PER_REGION);
                let end_block = (first_block + 1).next_multiple_of(BLOCKS_PER_READ);
                let stamps = Lsn(0)..=Lsn(u64::MAX);
                let read =
                    store.read_version_prefix(key.replica_id, first_block..end_block, stamps, BLOCKS_PER_READ as usize);
                self.read.spawn(async move { (key, end_block, read.await) });
                self.is_reading = true;
                return;
            }
            self.volumes.pop();
            self.next_block = 0;
        }
    }

    fn finish_read(&mut self, set: &mut ReplicaSet, key: ReplicaKey, end_block: u64, result: ReadResult) {
        (self.is_reading, self.next_block) = (false, end_block);
        let mut byte_count = BLOCK_BYTES;
        match result {
            Ok((versions, prefix_end)) => {
                byte_count += versions.payload.data.len() as u64;
                self.next_block = prefix_end;
            }
            Err(ReadError::Damaged { blocks }) => {
                tracing::warn!(volume_id = %key.volume_id, ?blocks, "scrub found blocks that fail their checksums");
                self.next_block = blocks.end;
                set.deliver_to_key(key, |replica, context| replica.handle_damage(context, blocks));
            }
            Err(ReadError::Deleted | ReadError::UnknownSnapshot { .. }) => {}
        }
        set.server.counters.scrubbed_regions += u64::from(self.next_block.is_multiple_of(BLOCKS_PER_REGION));
        let base_lane_bytes = set.server.counters.base_lane_bytes_sent + set.server.counters.base_lane_bytes_received;
        if std::mem::replace(&mut self.base_lane_bytes, base_lane_bytes) != base_lane_bytes {
            byte_count *= REBUILD_SLOWDOWN;
        }
        self.next_read_time =
            set.server.now + Duration::from_secs_f64(byte_count as f64 / self.options.bytes_per_second as f64);
    }
}
