//! All timers of a server that depend on the failure timeout. No pacing or batching does.

use std::time::Duration;

use tervol_protocol::DEFAULT_FAILURE_TIMEOUT;

#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    pub failure: Duration,
    /// The resolution of the replicas' timers, and the interval of pings.
    pub tick_interval: Duration,
    /// From a primary to its followers. Unanswered requests are repeated at this interval too.
    pub heartbeat_interval: Duration,
    pub quiescent_heartbeat_interval: Duration,
    /// How long heartbeats must have been the only messages before a volume is quiescent.
    pub primary_idle: Duration,
    /// Shorter, so that a backup expects the slow heartbeats before its primary sends them.
    pub backup_idle: Duration,
    pub controller_heartbeat_interval: Duration,
    /// Replaces `controller_heartbeat_interval` until the server has its assignments.
    pub registration_interval: Duration,
    /// A gap this long between events means that this process was paused.
    pub own_pause: Duration,
    pub disk_stall: Duration,
    /// How long a follower on a live server may answer nothing, or make nothing durable.
    pub follower_progress: Duration,
    /// How long an absent backup stays a member.
    pub absence: Duration,
    /// A change that cannot be proposed within this time is planned again.
    pub membership_change: Duration,
    /// How long a handover may hold back the guest's writes.
    pub handover_pause: Duration,
    /// How long the first attempt of a group snapshot may hold them back.
    pub snapshot_barrier: Duration,
    pub full_disk_report_delay: Duration,
    /// How long writes wait for the controller to move the primary off a full disk.
    pub full_disk_handover: Duration,
    /// How long writes wait for the controller to purge the retained items of a disk that has become full.
    pub full_disk_purge: Duration,
    pub max_repair_backoff: Duration,
    /// How long a read waits for the repair of its blocks.
    pub damaged_read: Duration,
    /// Between two comparisons of the held regions.
    pub held_region_interval: Duration,
    pub scrub_retry_delay: Duration,
    pub clone_poll_interval: Duration,
    /// The least time between two tasks for one replica.
    pub clone_task_interval: Duration,
    /// An inspection pauses when the controller has not asked for this long.
    pub inspection: Duration,
    pub base_chunk: Duration,
    /// How long a primary and the backup that sends its base lane wait for each other. It covers several of the
    /// other's heartbeat intervals, whatever its failure timeout.
    pub delegation: Duration,
    /// After this long without any hashing, the answer to a digest record counts as lost.
    pub digest: Duration,
    /// After this long without a commit, a learner reads ahead of the digests.
    pub commit_stall: Duration,
    /// How long a session waits for the repair of a block that it needs.
    pub session_repair: Duration,
    /// A session without progress is restarted. This exceeds `base_chunk` and `digest`, which name a cause.
    pub rebuild_progress: Duration,
    /// How long a report is repeated. It outlasts a change of the controller leader.
    pub stale_session_report: Duration,
    pub learner_checkpoint_interval: Duration,
    /// The unit of the backoff between repeated requests to the controller.
    pub request_period: Duration,
    /// A backup pings a primary whose heartbeat takes longer than this.
    pub heartbeat: Duration,
    /// How long the acknowledgment of a record replaces heartbeats.
    pub heartbeat_suppression: Duration,
    /// The least time between the starts of two handovers.
    pub handover_interval: Duration,
    /// How long a delayed write is reported. It covers two heartbeats to the controller.
    pub paced_guest_report: Duration,
    /// How far the verification may get ahead of its minimum rate. It exceeds the time of one step at the lowest rate.
    pub verification_lead: Duration,
    /// How far the verification must be behind its minimum rate for an alert.
    pub overdue_verification: Duration,
}

impl Timeouts {
    pub fn new(failure_timeout: Duration) -> Self {
        // A long failure timeout must not slow down heartbeats and retries.
        let period = failure_timeout.min(DEFAULT_FAILURE_TIMEOUT);
        Self {
            failure: failure_timeout,
            tick_interval: period / 20,
            heartbeat_interval: period / 5,
            quiescent_heartbeat_interval: period * 4,
            primary_idle: period * 3,
            backup_idle: period,
            controller_heartbeat_interval: period / 2,
            registration_interval: period / 10,
            own_pause: period / 2,
            disk_stall: failure_timeout / 2,
            follower_progress: failure_timeout * 10,
            absence: Duration::from_mins(30),
            membership_change: failure_timeout,
            handover_pause: period,
            snapshot_barrier: period / 2,
            full_disk_report_delay: period / 4,
            full_disk_handover: failure_timeout * 10,
            full_disk_purge: failure_timeout * 10,
            max_repair_backoff: period * 5,
            damaged_read: failure_timeout * 30,
            held_region_interval: period * 2,
            scrub_retry_delay: period,
            clone_poll_interval: period / 2,
            clone_task_interval: period * 10,
            inspection: failure_timeout * 5,
            base_chunk: failure_timeout * 5,
            delegation: (failure_timeout * 2).max(DEFAULT_FAILURE_TIMEOUT),
            digest: failure_timeout * 10,
            commit_stall: period * 2 / 5,
            session_repair: failure_timeout * 2,
            rebuild_progress: failure_timeout * 20,
            stale_session_report: failure_timeout * 10,
            learner_checkpoint_interval: period * 10,
            request_period: period,
            heartbeat: period * 2 / 5,
            heartbeat_suppression: period / 10,
            handover_interval: period * 2,
            paced_guest_report: period,
            verification_lead: period * 120,
            overdue_verification: period * 600,
        }
    }

    /// Reduces the idle times to `share`. They stay long enough for the heartbeat that announces the last commit.
    pub(crate) fn with_idle_share(self, share: f64) -> Self {
        let primary_idle = self.primary_idle.mul_f64(share.min(1.0)).max(self.heartbeat_suppression);
        Self { primary_idle, backup_idle: primary_idle / 3, ..self }
    }
}
