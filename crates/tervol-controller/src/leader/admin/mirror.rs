//! The next step toward one transition of a mirror.

use tervol_api::{ApiError, MirrorRequest, MirrorStep};

use super::Step;
use super::goal::validate_growth;
use crate::Command;
use crate::leader::view::ClusterView;

/// The operation ends once its token is recorded.
pub(super) fn choose_mirror_step(cluster: ClusterView, name: &str, request: &MirrorRequest) -> Result<Step, ApiError> {
    let state = cluster.state;
    if !state.check_mirror_request(name, request)? {
        return Ok(Step::Wait);
    }
    let mut reservations = Vec::new();
    if let MirrorStep::StartRound { size_bytes, .. } = &request.step {
        for (volume, size_bytes) in state.iter_mirror_growths(name, size_bytes) {
            reservations.extend(validate_growth(cluster, volume, size_bytes)?);
        }
    }
    Ok(Step::Propose(Command::ChangeMirror { name: name.into(), request: Box::new(request.clone()) }, reservations))
}
