//! Cluster status.

use std::time::{Duration, SystemTime};

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use futures::future::join_all;
use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use utoipa_axum::routes;

use super::{ApiResult, Context, Routes, SharedContext, confirm_leadership};
use crate::runtime::history_exchange::confirm_member_caught_up;
use crate::runtime::members::compute_member_id;
use tervol_api::{ClusterStatus, ControllerStatus, ExpiringCredentials};

/// That of the alert `TervolCredentialsExpiring`.
const EXPIRY_WARNING_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);
const MAX_REFUSED_NODE_COUNT: usize = 200;
const MAX_EXPIRING_CREDENTIALS_COUNT: usize = 200;

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_status))
}

/// Returns the health of the cluster and the volumes that need attention.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = ClusterStatus)))]
async fn get_status(State(context): SharedContext) -> ApiResult {
    confirm_leadership(&context).await?;
    let mut status = {
        let (locked, now) = context.shared.lock();
        let mirrors = locked.core.get_state().summarize_mirrors(crate::runtime::commit::read_wall_clock());
        ClusterStatus { mirrors, ..locked.core.read_status(now)?.get_cluster_status() }
    };
    add_runtime_status(&context, &mut status);
    // Operators empty the next member's directory once all are caught up.
    let confirm_follower = async |member: &mut ControllerStatus| {
        member.is_caught_up = confirm_member_caught_up(&context, compute_member_id(&member.name)).await;
    };
    let followers = status.controllers.iter_mut().filter(|member| member.is_caught_up && !member.is_leader);
    let confirmations: Vec<_> = followers.map(confirm_follower).collect();
    join_all(confirmations).await;
    Ok(Json(status).into_response())
}

pub(in crate::runtime) fn add_runtime_status(context: &Context, status: &mut ClusterStatus) {
    status.leader = context.name.clone();
    status.controllers = list_controllers(context);
    let cluster_version = tervol_protocol::ClusterVersion(status.cluster_version);
    status.refused_nodes =
        super::upgrade::iter_refused_nodes(context, cluster_version).take(MAX_REFUSED_NODE_COUNT).collect();
    let now = SystemTime::now();
    let mut certificates = context.credentials.list_expiring_certificates(now + EXPIRY_WARNING_PERIOD);
    certificates.sort_by_key(|certificate| (certificate.expires_at, certificate.serial));
    status.expiring_credentials_count = certificates.len();
    status.expiring_credentials = (certificates.into_iter().take(MAX_EXPIRING_CREDENTIALS_COUNT))
        .map(|certificate| ExpiringCredentials {
            name: certificate.identity.name,
            role: certificate.identity.role.to_string(),
            remaining_seconds: certificate.expires_at.duration_since(now).unwrap_or_default().as_secs(),
        })
        .collect();
}

pub(super) fn list_controllers(context: &Context) -> Vec<ControllerStatus> {
    let heartbeats =
        context.raft.get().and_then(|raft| raft.metrics().borrow_watched().heartbeat.clone()).unwrap_or_default();
    let voter_ids = context.members.list_voter_ids();
    let mut controllers: Vec<_> = (context.members.list_nodes().into_iter())
        .map(|(member_id, node)| {
            let is_leader = node.name == context.name;
            let acknowledged_at = heartbeats.get(&member_id).copied().flatten();
            let is_reachable =
                is_leader || acknowledged_at.is_some_and(|time| time.elapsed() < context.timeouts.failure);
            let is_caught_up = context.recovery.lock().is_member_caught_up(member_id);
            let is_learner = !voter_ids.contains(&member_id);
            ControllerStatus {
                name: node.name,
                address: node.api_address,
                is_leader,
                is_reachable,
                is_caught_up,
                is_learner,
            }
        })
        .collect();
    controllers.sort_by(|left, right| left.name.cmp(&right.name));
    controllers
}
