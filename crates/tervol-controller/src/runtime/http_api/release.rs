//! A gateway gives up its attachment only after its last client has gone, so the operator's next command can overtake that.

use super::Context;
use crate::{AdminRequest, VolumeUpdate};

/// Returns the volume if an attachment refuses `request`. A rollback waits in its goal instead.
fn find_volume_name(request: &AdminRequest) -> Option<&str> {
    match request {
        AdminRequest::ExecuteOnce { request, .. } | AdminRequest::WithRecentToken(request) => find_volume_name(request),
        AdminRequest::DeleteVolume { name, .. } => Some(name),
        AdminRequest::UpdateVolume { name, update } | AdminRequest::UpdateVolumeOnce { name, update, .. } => {
            matches!(update, VolumeUpdate::Detach { is_forced: false }).then_some(name)
        }
        _ => None,
    }
}

/// Returns once no attachment refuses `request`, or after `Timeouts::client_release`.
pub(super) async fn wait_for_release(context: &Context, request: &AdminRequest) {
    let Some(name) = find_volume_name(request) else { return };
    let find_attachment = || context.shared.lock().0.core.get_state().find_volume(name)?.config.attachment;
    let deadline = tokio::time::Instant::now() + context.timeouts.client_release;
    while find_attachment().is_some() && tokio::time::Instant::now() < deadline {
        tokio::time::sleep(context.timeouts.report_poll_interval).await;
    }
}
