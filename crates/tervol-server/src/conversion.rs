//! Paces the conversion of the checksums that were stored before format 6.

use std::collections::VecDeque;
use std::time::Duration;

use tervol_protocol::{Timestamp, VolumeId};
use tervol_storage::ReadError;

use crate::effects::ReplicaKey;
use crate::replicas::ReplicaSet;
use crate::shared_resources::ShardLoad;
use crate::tasks::TaskSet;

/// What the table pages of a region count for.
const REGION_OVERHEAD_BYTES: u64 = 32 << 10;

/// Converts one region at a time, and one replica after the other.
pub(crate) struct ConversionPacer {
    bytes_per_second: u64,
    volume_ids: VecDeque<VolumeId>,
    task: TaskSet<(ReplicaKey, Result<Option<u64>, ReadError>)>,
    /// `None` unless a region is being converted.
    start_time: Option<Timestamp>,
    next_start_time: Timestamp,
    next_search_time: Timestamp,
}

impl ConversionPacer {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second,
            volume_ids: VecDeque::new(),
            task: TaskSet::new(),
            start_time: None,
            next_start_time: Timestamp::default(),
            next_search_time: Timestamp::default(),
        }
    }

    /// Returns when it must be called again, unless the next tick suffices.
    pub fn poll_conversions(&mut self, set: &mut ReplicaSet, other_load: &ShardLoad) -> Option<Timestamp> {
        let now = set.server.now;
        if self.start_time.is_none() && now >= self.next_start_time && self.bytes_per_second > 0 {
            self.start_conversion(set);
        }
        if let Some(start_time) = self.start_time {
            let Some((key, result)) = self.task.poll_output() else { return self.task.is_runnable().then_some(now) };
            let read_bytes = result.as_ref().ok().copied().flatten();
            if read_bytes.is_some() {
                self.volume_ids.push_front(key.volume_id);
            } else if let Err(ReadError::Damaged { blocks }) = result {
                set.deliver_to_key(key, |replica, context| replica.handle_damage(context, blocks));
            }
            let read_bytes = read_bytes.unwrap_or(0);
            set.server.counters.converted_bytes += read_bytes;
            let cost_bytes = (read_bytes + REGION_OVERHEAD_BYTES) * (1 + other_load.occupied_shard_count);
            self.next_start_time =
                start_time + Duration::from_secs_f64(cost_bytes as f64 / self.bytes_per_second as f64);
            self.start_time = None;
        }
        (!self.volume_ids.is_empty()).then_some(self.next_start_time.max(now))
    }

    fn start_conversion(&mut self, set: &ReplicaSet) {
        let (now, store) = (set.server.now, &set.effects.store);
        if self.volume_ids.is_empty() && now >= self.next_search_time {
            self.next_search_time = now + set.server.timeouts.scrub_retry_delay;
            let replicas =
                set.replicas.iter().filter(|(_, replica)| store.count_unconverted_regions(replica.get_id()) > 0);
            self.volume_ids.extend(replicas.map(|(volume_id, _)| *volume_id));
            // All servers use this order, so the members of a volume finish at similar times.
            self.volume_ids.make_contiguous().sort_unstable();
        }
        while let Some(volume_id) = self.volume_ids.pop_front() {
            // Until a replica has applied its recovered log, the address of a version may hold the data of a later one.
            if let Some(replica) = set.replicas.get(&volume_id).filter(|replica| replica.is_readable()) {
                let key = ReplicaKey { volume_id, replica_id: replica.get_id() };
                let conversion = store.clone().convert_next_region(key.replica_id);
                self.task.spawn(async move { (key, conversion.await) });
                self.start_time = Some(now);
                return;
            }
        }
    }
}
