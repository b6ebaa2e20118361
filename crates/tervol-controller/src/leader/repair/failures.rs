//! A learner's failed sessions. They add up until a session proves more than every earlier one has.

use std::time::Duration;

use tervol_protocol::{ReplicaId, Session, SessionEndReason, Timestamp};

use super::Repair;
use crate::Timeouts;
use crate::leader::view::VolumeView;
use tervol_api::ServerMode;

/// Consecutive sessions without progress before their target may be replaced.
pub(super) const MAX_FAILURE_COUNT: u32 = 3;
/// Restarts among those sessions that show a crash loop, which no delay is expected to end.
const MAX_RESTART_COUNT: u32 = 2;

/// A learner's sessions that have ended since it last made progress.
#[derive(Default)]
pub(super) struct SessionFailures {
    first_failure_at: Timestamp,
    pub last_failure_at: Timestamp,
    /// Excludes failures of the source, and planned interruptions.
    pub failure_count: u32,
    pub last_source_failure_at: Option<Timestamp>,
    restart_count: u32,
    pub failed_proof_count: u32,
    pub is_disk_full: bool,
    /// The greatest `RebuildState::proved_bytes` of an ended session. Only a session that exceeds it makes progress.
    max_proved_bytes: u64,
    backoff: Duration,
    pub retry_at: Timestamp,
}

impl SessionFailures {
    /// Returns whether the learner should be replaced. `delay` is the volume's replacement delay.
    pub fn is_expired(&self, view: &VolumeView, delay: Duration) -> bool {
        self.is_disk_full
            || self.failed_proof_count >= MAX_FAILURE_COUNT
            || self.failure_count >= MAX_FAILURE_COUNT
                && (self.restart_count >= MAX_RESTART_COUNT || view.has_passed(self.first_failure_at + delay))
    }

    /// A preemption that fails interrupts another copy for nothing. So a learner that keeps failing waits as long as it
    /// has failed, which bounds the interruptions by the logarithm of its outage.
    pub fn compute_preemption_time(&self, timeouts: &Timeouts) -> Timestamp {
        if self.failure_count < MAX_FAILURE_COUNT {
            return self.retry_at;
        }
        self.last_failure_at + (self.last_failure_at - self.first_failure_at).max(timeouts.failure)
    }
}

fn is_in_maintenance(view: &VolumeView, replica_id: ReplicaId) -> bool {
    let learner = view.config.find_learner(replica_id);
    learner.is_some_and(|learner| view.get_mode(&learner.location) == ServerMode::Maintenance)
}

impl Repair {
    /// A restarted learner is tried at once.
    pub fn record_restart(&mut self, view: &VolumeView, replica_id: ReplicaId) {
        if let Some(failures) = self.failures.get_mut(&replica_id) {
            failures.restart_count += u32::from(!is_in_maintenance(view, replica_id));
            failures.retry_at = view.now;
        }
    }

    /// `session` is `None` for an eviction.
    pub fn record_session_end(
        &mut self,
        view: &VolumeView,
        replica_id: ReplicaId,
        session: Option<Session>,
        reason: &SessionEndReason,
    ) {
        let is_interrupted = matches!(reason, SessionEndReason::Interrupted | SessionEndReason::LearnerStalled);
        if is_interrupted && session == self.paused_session {
            return;
        }
        let (now, timeouts) = (view.now, &view.timeouts);
        let progress = session.and_then(|session| self.find_progress(session));
        let proved_bytes = progress.map_or(0, |progress| progress.report.state.proved_bytes);
        let has_copied = progress.is_some_and(|progress| progress.report.state.transferred_bytes > 0);
        let failures = self.failures.entry(replica_id).or_default();
        let is_disk_full = *reason == SessionEndReason::LearnerDiskFull;
        // These never remove a former member, so they can repeat forever, each time after some copying.
        let is_repeatable = reason.is_failed_proof() && !matches!(reason, SessionEndReason::DigestMismatch { .. });
        if !is_disk_full && !is_repeatable {
            if proved_bytes > failures.max_proved_bytes {
                *failures = SessionFailures::default();
            }
            // The next session keeps what this one has copied, so a longer `backoff` would only delay the rebuild.
            if has_copied {
                failures.backoff = Duration::ZERO;
            }
        }
        failures.max_proved_bytes = failures.max_proved_bytes.max(proved_bytes);
        if failures.failure_count == 0 {
            failures.first_failure_at = now;
        }
        match reason {
            SessionEndReason::SourceDamaged => failures.last_source_failure_at = Some(now),
            _ if is_interrupted && is_in_maintenance(view, replica_id) => {}
            _ => failures.failure_count += 1,
        }
        // Each further session would read the whole volume to find the same divergence.
        let is_divergence = matches!(reason, SessionEndReason::Diverged { .. });
        failures.failed_proof_count += if is_divergence { MAX_FAILURE_COUNT } else { reason.is_failed_proof().into() };
        failures.last_failure_at = now;
        failures.is_disk_full = is_disk_full;
        failures.backoff = (failures.backoff * 2).clamp(timeouts.min_session_backoff, timeouts.max_session_backoff);
        failures.retry_at = now + failures.backoff;
    }

    /// The server's last report may predate its full disk, and a disk that is barely below full would fill again at
    /// once. So the replica starts with the longest backoff.
    pub fn record_full_disk_eviction(&mut self, view: &VolumeView, replica_id: ReplicaId) {
        self.record_session_end(view, replica_id, None, &SessionEndReason::LearnerDiskFull);
        let failures = self.failures.get_mut(&replica_id).expect("a failure was just recorded");
        failures.retry_at = view.now + view.timeouts.max_session_backoff;
    }
}
