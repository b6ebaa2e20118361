//! A gateway gives up its attachment only after its last client has gone, so the operator's next command can overtake that.

use std::time::Duration;

use tervol_api::ApiError;
use tervol_protocol::{Attachment, Timestamp};

use super::Context;
use crate::timeouts::MAX_CLIENT_RELEASE;
use crate::{AdminRequest, ClusterState, GroupRequest, SnapshotCommandKind, VolumeUpdate};

/// Returns the names of the volumes whose attachments, if they have any, refuse `request`.
pub(super) fn list_blocking_volumes(state: &ClusterState, request: &AdminRequest) -> Vec<String> {
    match request {
        AdminRequest::ExecuteOnce { request, .. }
        | AdminRequest::ExecuteAfterUpdate { request, .. }
        | AdminRequest::WithRecentToken(request) => list_blocking_volumes(state, request),
        AdminRequest::DeleteVolume { name, .. }
        | AdminRequest::ChangeSnapshots {
            name,
            kind: SnapshotCommandKind::Rollback | SnapshotCommandKind::ReversibleRollback,
            ..
        } => vec![name.clone()],
        AdminRequest::UpdateVolume { name, update } | AdminRequest::UpdateVolumeOnce { name, update, .. } => {
            // The CSI driver takes the refusal of a conditional detach for a success, so it needs no wait.
            let is_refused = !matches!(update, VolumeUpdate::DetachGateway { .. })
                && matches!(
                    (state.find_volume(name))
                        .map(|record| record.validate_update(update, state.has_corrected_transitions())),
                    Some(Err(ApiError::VolumeInUse { .. } | ApiError::AttachedElsewhere { .. }))
                );
            Vec::from_iter(is_refused.then(|| name.clone()))
        }
        AdminRequest::ChangeSnapshotGroup { request: GroupRequest::Rollback { group_id, .. }, .. } => {
            state.list_group_members(*group_id).iter().map(|(record, _)| record.config.name.to_string()).collect()
        }
        AdminRequest::ChangeMirror { name, request } if request.step == tervol_api::MirrorStep::Demote => {
            state.list_mirror_volume_names(name)
        }
        _ => Vec::new(),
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

    /// `report_time` is the earliest of the holders' last reports, or `None` if all are offline. Returns whether the wait has ended.
    fn poll_deadline(&mut self, now: Timestamp, report_time: Option<Timestamp>) -> bool {
        // An earlier report may have been prepared before the request.
        if report_time.is_none_or(|time| time >= self.start_time + self.commit_delay) {
            self.deadline = self.deadline.min(now + self.commit_delay);
        }
        now >= self.deadline
    }
}

/// Returns once none of the volumes that `list_names` selects has an attachment, or their gateways have kept them beyond their next
/// reports.
pub(super) async fn wait_for_release(context: &Context, list_names: impl FnOnce(&ClusterState) -> Vec<String>) {
    let (names, mut wait) = {
        let (locked, now) = context.shared.lock();
        (list_names(locked.core.get_state()), ReleaseWait::new(now, context.timeouts.client_release))
    };
    let mut is_release_awaited = || {
        let (locked, now) = context.shared.lock();
        let records = names.iter().filter_map(|name| locked.core.get_state().find_volume(name));
        let mut holders = records.flat_map(|record| record.config.iter_attachments()).peekable();
        let find_report_time =
            |holder: Attachment| locked.core.read_status(now).ok()?.find_report_time(holder.gateway_id);
        holders.peek().is_some() && !wait.poll_deadline(now, holders.filter_map(find_report_time).min())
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

    #[test]
    fn wait_for_release_until_the_holder_has_reported_again() {
        assert_eq!(measure_wait(&[900, 2900, 4900]), 2400);
        assert_eq!(measure_wait(&[0, 1010, 3010]), 2510, "the second report may precede the guest's exit");
        assert_eq!(measure_wait(&[900]), 5000, "the gateway is slow");
        assert_eq!(measure_wait(&[]), 500, "the gateway is offline");
    }
}
