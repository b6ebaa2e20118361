//! Holds back the session of a clone's learner while another learner copies their image to the same server.

use tervol_protocol::{ReplicaId, Session, Timestamp};

use super::view::VolumeView;

/// A copy is no longer awaited after this many sessions that got no further than an earlier one.
const MAX_SESSION_COUNT: u32 = 4;

/// The state of a learner that copies the image.
pub(super) struct ImageCopy {
    pub replica_id: ReplicaId,
    pub session: Option<Session>,
    pub completed_bytes: u64,
    pub is_queued: bool,
}

struct AwaitedCopy {
    replica_id: ReplicaId,
    last_session: Option<Session>,
    max_completed_bytes: u64,
    /// The number of sessions since `max_completed_bytes` last grew.
    session_count: u32,
    active_at: Timestamp,
}

/// One volume's wait. A copy that fails must not block the other volumes, so each has its own timeout.
#[derive(Default)]
pub(super) struct ImageWait {
    awaited: Option<AwaitedCopy>,
    abandoned_ids: Vec<ReplicaId>,
}

impl AwaitedCopy {
    fn new(now: Timestamp, replica_id: ReplicaId) -> Self {
        Self { replica_id, last_session: None, max_completed_bytes: 0, session_count: 0, active_at: now }
    }

    fn record_state(&mut self, now: Timestamp, copy: &ImageCopy) {
        if copy.session.is_some() || copy.is_queued {
            self.active_at = now;
        }
        if copy.session > self.last_session {
            self.last_session = copy.session;
            self.session_count += 1;
        }
        if copy.completed_bytes > self.max_completed_bytes {
            self.max_completed_bytes = copy.completed_bytes;
            self.session_count = 0;
        }
    }
}

impl ImageWait {
    /// Returns whether the volume must wait for one of `copies`. If so, `view` gets a time to ask again.
    pub fn poll_copies(&mut self, view: &VolumeView, copies: &[ImageCopy]) -> bool {
        self.abandoned_ids.retain(|replica_id| copies.iter().any(|copy| copy.replica_id == *replica_id));
        let Some(copy) = copies.iter().find(|copy| !self.abandoned_ids.contains(&copy.replica_id)) else {
            self.awaited = None;
            return false;
        };
        self.awaited.take_if(|awaited| awaited.replica_id != copy.replica_id);
        let awaited = self.awaited.get_or_insert_with(|| AwaitedCopy::new(view.now, copy.replica_id));
        awaited.record_state(view.now, copy);

        if awaited.session_count > MAX_SESSION_COUNT || view.now - awaited.active_at > view.timeouts.idle_image_copy {
            self.abandoned_ids.push(copy.replica_id);
        }
        !view.has_passed(view.now + view.timeouts.image_poll_interval)
    }
}
