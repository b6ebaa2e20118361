//! Connects the committed revocations with this process's TLS layer, in both directions.

use std::collections::BTreeSet;
use std::convert::Infallible;

use tervol_protocol::{GatewayId, Revocation};
use tervol_transport::{Credentials, Role};

use super::actor::run_without_actor;
use super::commit::commit_commands;
use super::context::Context;
use crate::{ClusterState, Command};
use tervol_api::ApiError;

/// Makes the TLS layer refuse what `state` has revoked.
pub(super) fn publish_revocations(credentials: &Credentials, state: &ClusterState) {
    if state.get_revocation_version() > credentials.get_revocation_version() {
        // A recovery may yet restore attachments.
        if !state.is_recovery_open() {
            credentials.record_fenced_gateways(iter_fenced_revocations(state));
        }
        credentials.merge_revocations(state.iter_revocations().cloned(), state.get_revocation_version());
    }
}

/// Returns the revocations of the gateways that hold and read no volume. The revoked credentials can never get one again.
fn iter_fenced_revocations(state: &ClusterState) -> impl Iterator<Item = &Revocation> {
    let mut active_ids = BTreeSet::new();
    for record in state.get_volumes().values() {
        active_ids.extend(
            record
                .config
                .iter_attachments()
                .map(|attachment| attachment.gateway_id)
                .chain(record.config.readers.iter().copied()),
        );
    }
    let suffix = format!(".{}", Role::Gateway);
    state.iter_revocations().filter(move |revocation| {
        revocation.holder.strip_suffix(&suffix).is_some_and(|name| !active_ids.contains(&GatewayId::from_name(name)))
    })
}

/// While this controller leads, revokes the predecessors of every replacement that a handshake has shown it.
pub(super) async fn revoke_replaced_credentials(context: &Context) -> Infallible {
    loop {
        tokio::time::sleep(context.timeouts.revocation_poll_interval).await;
        if context.shared.lock().0.core.is_leading() {
            // A certificate stays listed until its commands are committed.
            let _ = record_certificates(context).await;
        }
    }
}

/// Commits the serials that handshakes have shown, and the revocations that the replacements among them imply.
pub(super) async fn record_certificates(context: &Context) -> Result<(), ApiError> {
    let serials = {
        let core = &context.shared.lock().0.core;
        context.credentials.list_unrecorded_serials(|holder, serial| core.get_state().get_used_serial(holder) >= serial)
    };
    let mut commands =
        Vec::from_iter(serials.into_iter().map(|(holder, serial)| Command::RecordSerial { holder, serial }));
    let build_command = |(holder, min_serial)| Command::RevokeCredentials { holder, min_serial };
    commands.extend(context.credentials.list_replacements().into_iter().map(build_command));
    if commands.is_empty() { Ok(()) } else { run_without_actor(commit_commands(context, commands)).await }
}
