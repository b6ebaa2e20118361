//! Connects the committed revocations with this process's TLS layer, in both directions.

use std::convert::Infallible;

use tervol_transport::Credentials;

use super::Context;
use super::driver::commit_commands;
use crate::{ClusterState, Command};

/// Makes the TLS layer refuse what `state` has revoked.
pub(super) fn publish_revocations(credentials: &Credentials, state: &ClusterState) {
    if state.get_revocation_version() > credentials.get_revocation_version() {
        credentials.merge_revocations(state.iter_revocations().cloned(), state.get_revocation_version());
    }
}

/// While this controller leads, revokes the predecessors of every replacement that a handshake has shown it.
pub(super) async fn revoke_replaced_credentials(context: &Context) -> Infallible {
    loop {
        tokio::time::sleep(context.timeouts.revocation_poll_interval).await;
        let replacements = context.credentials.list_replacements();
        if !replacements.is_empty() && context.shared.lock().0.core.is_leading() {
            let build_command = |(holder, min_serial)| Command::RevokeCredentials { holder, min_serial };
            // A replacement stays listed until its revocation is committed.
            let _ = commit_commands(context, replacements.into_iter().map(build_command).collect()).await;
        }
    }
}
