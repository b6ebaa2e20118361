//! How far the base lane, the log lane and the proof of a session may run ahead of each other. No promise depends on it.

use tervol_protocol::{BaseLimits, BaseProgress, END_REGION, REGION_BYTES};

use super::log_lane::Coalescer;
use crate::Context;
use crate::link::FollowerLink;
use crate::local_state::LocalState;

/// How far the copy may run ahead of the proof while records commit.
const MAX_UNVERIFIED_REGIONS: u64 = 256;
/// At least one digest's regions, or the proof could never start.
const MIN_UNVERIFIED_REGIONS: u64 = 4;
/// An interruption resends what is unverified, so that is this share of the volume unless the log lane delays the proof.
const UNVERIFIED_PERCENT: u64 = 3;
const MAX_PENDING_DIGESTS: usize = 6;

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
        verified_region: u64,
    ) -> BaseLimits {
        let is_proof_delayed = self.is_guest_limited || self.coalescer.is_delaying();
        let max_unverified_count = match (can_commit, is_proof_delayed) {
            (false, _) => u64::MAX,
            (true, true) => MAX_UNVERIFIED_REGIONS,
            (true, false) => (self.total_region_count * UNVERIFIED_PERCENT / 100)
                .clamp(MIN_UNVERIFIED_REGIONS, MAX_UNVERIFIED_REGIONS),
        };
        BaseLimits {
            log_lane_bytes: link.acknowledged_bytes,
            is_log_lane_congested: link.is_congested(context.server),
            is_urgent: local.config.has_rebuild_priority || !can_commit || local.config.members.len() < 2,
            verified_region,
            max_unverified_count,
        }
    }

    /// Digests queued behind a long log lane, or behind writes that wait for overwrites, need a deeper pipeline to keep up
    /// with the copy.
    pub fn compute_max_pending_digests(&self, local: &LocalState, context: &Context, link: &FollowerLink) -> usize {
        let lag_bytes = local.log.count_bytes_after(link.acknowledged_lsn);
        let is_delayed = lag_bytes > context.server.limits.window_bytes || self.coalescer.is_delaying();
        if is_delayed { MAX_UNVERIFIED_REGIONS as usize } else { MAX_PENDING_DIGESTS }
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
        let mut sendable_lsn = local.log.get_last_lsn();
        if copy.is_some_and(|copy| copy.copied_region < END_REGION) && context.server.settings.is_coalescing_enabled {
            self.coalescer.scan_committed_records(&local.log, link.sent_lsn);
            let max_delay_bytes = (retention_bytes / 3).min(self.total_region_count * REGION_BYTES / 16);
            sendable_lsn = self.coalescer.get_sendable_lsn(&local.log, context.server, link.sent_lsn, max_delay_bytes);
        }
        // A backlog, such as the writes that waited for overwrites, drains in small steps while the link is free.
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
        link.send_records(&local.log, context, sendable_lsn, backlog_window_bytes, |record| {
            self.coalescer.reduce_record(record)
        });
    }
}
