//! Decides whether a returning member may rejoin without reading the blocks that it did not miss. See `journal/catch-up.md`.

use tervol_protocol::mutation::{self, Mutation};

use crate::Context;
use crate::local_state::LocalState;

/// Must precede the reset for a session.
pub(crate) fn can_trust_old_data(local: &LocalState, context: &Context) -> bool {
    let LocalState { config, coverage, header, .. } = local;
    let is_disk_current = config.find_learner(local.replica_id).is_some_and(|learner| learner.is_disk_current);
    let is_converted = !local.is_uncompared() && context.io.count_unconverted_regions() == 0;
    context.server.limits.skips_old_blocks
        && (coverage.is_complete || coverage.is_old_data_trusted)
        && (is_disk_current || mutation::is_enabled(Mutation::TrustOldDisk))
        && !header.is_suspect
        && !has_known_damage(local)
        && is_converted
        && !config.has_failed_proof
        && !local.has_held_regions()
}

/// Returns true once if damage has ended the trust. The session must then end, because its proof has skipped data.
pub(crate) fn revoke_trust_after_damage(local: &mut LocalState, context: &mut Context) -> bool {
    let is_revoked = local.coverage.is_old_data_trusted && has_known_damage(local);
    if is_revoked {
        local.coverage.is_old_data_trusted = false;
        context.io.set_coverage(local.coverage.clone());
    }
    is_revoked
}

fn has_known_damage(local: &LocalState) -> bool {
    local.has_found_damage && !mutation::is_enabled(Mutation::TrustDamagedDisk)
}
