//! The recent traffic of a server, which decides whether its rebuilds are paced.

use std::time::Duration;

use tervol_protocol::Timestamp;

/// Guests and urgent rebuilds count as active for this long after their last message.
const ACTIVITY_TIMEOUT: Duration = Duration::from_millis(100);
/// Outlasts a chunk's wait in the link shaper.
const REBUILD_TIMEOUT: Duration = Duration::from_secs(1);
/// Outlasts a guest request on a slow disk. Within it, the store itself notices an idle disk.
const DISK_GUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(super) struct Activity {
    /// When the server last served a guest request, as a primary or as a backup.
    guest_traffic_time: Option<Timestamp>,
    chunk_time: Option<Timestamp>,
    urgent_chunk_time: Option<Timestamp>,
    replay_receipt_time: Option<Timestamp>,
}

impl Activity {
    pub fn record_guest_traffic(&mut self, now: Timestamp) {
        self.guest_traffic_time = Some(now);
    }

    pub fn record_chunk(&mut self, now: Timestamp, is_urgent: bool) {
        self.chunk_time = Some(now);
        if is_urgent {
            self.record_urgent_rebuild(now);
        }
    }

    pub fn record_urgent_rebuild(&mut self, now: Timestamp) {
        self.urgent_chunk_time = Some(now);
    }

    pub fn record_replay_receipt(&mut self, now: Timestamp) {
        self.replay_receipt_time = Some(now);
    }

    pub fn is_receiving_replay(&self, now: Timestamp) -> bool {
        self.replay_receipt_time.is_some_and(|time| now - time < ACTIVITY_TIMEOUT)
    }

    pub fn add_activity(&mut self, other: Self) {
        self.replay_receipt_time = self.replay_receipt_time.max(other.replay_receipt_time);
        self.guest_traffic_time = self.guest_traffic_time.max(other.guest_traffic_time);
        self.chunk_time = self.chunk_time.max(other.chunk_time);
        self.urgent_chunk_time = self.urgent_chunk_time.max(other.urgent_chunk_time);
    }

    pub fn has_guest_traffic(&self, now: Timestamp) -> bool {
        self.guest_traffic_time.is_some_and(|time| now - time < ACTIVITY_TIMEOUT)
    }

    pub fn may_have_guest_on_disk(&self, now: Timestamp) -> bool {
        self.guest_traffic_time.is_some_and(|time| now - time < DISK_GUEST_TIMEOUT)
    }

    pub fn has_rebuild(&self, now: Timestamp) -> bool {
        self.chunk_time.is_some_and(|time| now - time < REBUILD_TIMEOUT)
    }

    pub fn has_urgent_rebuild(&self, now: Timestamp) -> bool {
        self.urgent_chunk_time.is_some_and(|time| now - time < ACTIVITY_TIMEOUT)
    }
}
