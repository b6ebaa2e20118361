//! A gateway gives up its attachment only after its last client has gone, so the operator's next command can overtake that.

use std::time::Duration;

use tervol_protocol::Timestamp;

use super::Context;
use crate::timeouts::MAX_CLIENT_RELEASE;
use crate::{AdminRequest, SnapshotCommandKind, VolumeUpdate};

/// Returns the volume if an attachment refuses `request`.
fn find_volume_name(request: &AdminRequest) -> Option<&str> {
    match request {
        AdminRequest::ExecuteOnce { request, .. } | AdminRequest::WithRecentToken(request) => find_volume_name(request),
        AdminRequest::DeleteVolume { name, .. } => Some(name),
        AdminRequest::UpdateVolume { name, update } | AdminRequest::UpdateVolumeOnce { name, update, .. } => {
            matches!(update, VolumeUpdate::Detach { is_forced: false }).then_some(name)
        }
        AdminRequest::ChangeSnapshots { name, kind, .. } => {
            matches!(kind, SnapshotCommandKind::Rollback | SnapshotCommandKind::ReversibleRollback).then_some(name)
        }
        _ => None,
    }
}

/// A gateway notices the exit of a killed guest only when it prepares its next report, and a slow gateway reports late.
struct ReleaseWait {
    start_time: Timestamp,
    /// The time that the gateway's release needs to be committed.
    commit_delay: Duration,
    deadline: Timestamp,
}

impl ReleaseWait {
    fn new(start_time: Timestamp, commit_delay: Duration) -> Self {
        Self { start_time, commit_delay, deadline: start_time + MAX_CLIENT_RELEASE }
    }

    /// `report_time` is that of the holder's last report, or `None` if it is offline. Returns whether the wait has ended.
    fn poll_deadline(&mut self, now: Timestamp, report_time: Option<Timestamp>) -> bool {
        // An earlier report may have been prepared before the request.
        if report_time.is_none_or(|time| time >= self.start_time + self.commit_delay) {
            self.deadline = self.deadline.min(now + self.commit_delay);
        }
        now >= self.deadline
    }
}

/// Returns once no attachment refuses `request`, or its gateway has kept it beyond its next report.
pub(super) async fn wait_for_release(context: &Context, request: &AdminRequest) {
    let Some(name) = find_volume_name(request) else { return };
    let mut wait = ReleaseWait::new(context.shared.lock().1, context.timeouts.client_release);
    let mut is_release_awaited = || {
        let (locked, now) = context.shared.lock();
        let holder = locked.core.get_state().find_volume(name).and_then(|record| record.config.attachment);
        let find_report_time = |gateway_id| locked.core.read_status(now).ok()?.find_report_time(gateway_id);
        holder.is_some_and(|holder| !wait.poll_deadline(now, find_report_time(holder.gateway_id)))
    };
    while is_release_awaited() {
        tokio::time::sleep(context.timeouts.report_poll_interval).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the duration of a wait that starts at 1 s. All times are in milliseconds.
    fn measure_wait(report_times: &[u64]) -> u64 {
        let build_time = |milliseconds| Timestamp(Duration::from_millis(milliseconds));
        let mut wait = ReleaseWait::new(build_time(1000), Duration::from_millis(500));
        let find_report_time = |now| report_times.iter().copied().rfind(|time| *time <= now).map(build_time);
        (1000..).find(|now| wait.poll_deadline(build_time(*now), find_report_time(*now))).unwrap() - 1000
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "is refused without a wait")]
    fn wait_for_release_before_refusing_end_of_multi_writer() {
        let request = AdminRequest::UpdateVolume { name: "db".into(), update: VolumeUpdate::SetMultiWriter(false) };
        assert!(find_volume_name(&request).is_some(), "the request is refused without a wait");
    }

    #[test]
    fn wait_for_release_until_the_holder_has_reported_again() {
        assert_eq!(measure_wait(&[900, 2900, 4900]), 2400);
        assert_eq!(measure_wait(&[0, 1010, 3010]), 2510, "the second report may precede the guest's exit");
        assert_eq!(measure_wait(&[900]), 5000, "the gateway is slow");
        assert_eq!(measure_wait(&[]), 500, "the gateway is offline");
    }
}
