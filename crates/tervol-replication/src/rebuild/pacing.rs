//! How the base lanes and the log lane of a session share its resources. No promise depends on it.

use tervol_protocol::{BaseLimits, BaseProgress, END_REGION, REGION_BYTES, VolumeConfig};

use super::log_lane::Coalescer;
use crate::Context;
use crate::link::FollowerLink;
use crate::local_state::LocalState;

const MIN_BACKLOG_WINDOW_BYTES: u64 = 32 << 10;
const BACKLOG_STEP_BYTES: u64 = 8 << 10;

pub(super) struct SessionPacer {
    total_region_count: u64,
    coalescer: Coalescer,
    /// The guest wrote faster than the lane could carry, and the lane has not caught up since.
    is_guest_limited: bool,
}

impl SessionPacer {
    pub fn new(total_region_count: u64) -> Self {
        Self { total_region_count, coalescer: Coalescer::default(), is_guest_limited: false }
    }

    /// If the guest outruns the lane, the target is small after the copy, so that the learner catches up.
    pub fn compute_lag_target(&self, is_copying: bool, retention_bytes: u64, window_bytes: u64) -> u64 {
        if is_copying || !self.is_guest_limited { retention_bytes / 2 } else { window_bytes.min(retention_bytes / 2) }
    }

    pub fn compute_base_limits(
        &self,
        local: &LocalState,
        context: &Context,
        link: &FollowerLink,
        can_commit: bool,
        copy: &BaseProgress,
    ) -> BaseLimits {
        // The copy yields to a congested log lane only while both together would carry at most five times the volume.
        let passed_bytes = (copy.sent_region_count * REGION_BYTES).max(copy.written_bytes);
        let scheduled_bytes = (self.total_region_count * REGION_BYTES + 9 * passed_bytes) / 2;
        let max_bytes = scheduled_bytes.min(20 * copy.written_bytes + REGION_BYTES);
        BaseLimits {
            is_overdue: link.acknowledged_bytes + copy.written_bytes > max_bytes,
            is_log_lane_congested: link.is_congested(context.server),
            is_urgent: is_rebuild_urgent(&local.config) || !can_commit,
            is_paused: link.is_copy_paused,
        }
    }

    /// Sends the log lane's records. `copy` is set from the start of the copy until the barrier matches. Only overwrites
    /// found during the copy cause an omission, so every omitted record and its overwrite precede the barrier.
    pub fn send_log(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        link: &mut FollowerLink,
        copy: Option<&BaseProgress>,
        retention_bytes: u64,
    ) {
        self.is_guest_limited |= link.get_lag_bytes(&local.log) > retention_bytes / 2;
        self.is_guest_limited &= link.acknowledged_lsn < local.log.get_commit_lsn();
        if copy.is_some_and(|copy| copy.copied_region < END_REGION) && context.server.settings.is_coalescing_enabled {
            self.coalescer.scan_committed_records(&local.log, link.sent_lsn);
        }
        // A backlog drains in small steps while the link is free.
        // It is not held back once it has grown so long that the guest is paced.
        let server = &*context.server;
        let step_limit_bytes = match server.is_link_paced() {
            false => u64::MAX,
            true if server.link_shaper.has_spare_egress(server.now) => {
                link.get_in_flight_bytes() + 2 * BACKLOG_STEP_BYTES
            }
            true => BACKLOG_STEP_BYTES,
        };
        let backlog_window_bytes = match copy {
            Some(copy) if !self.is_guest_limited => {
                (copy.window_bytes / 2).max(MIN_BACKLOG_WINDOW_BYTES).min(step_limit_bytes)
            }
            _ => u64::MAX,
        };
        link.send_records(&local.log, context, backlog_window_bytes, |record| self.coalescer.reduce_record(record));
    }
}

/// Returns whether the operator has given the volume priority, or its guest waits for the rebuild.
pub(crate) fn is_rebuild_urgent(config: &VolumeConfig) -> bool {
    config.has_rebuild_priority || config.members.len() < 2
}
