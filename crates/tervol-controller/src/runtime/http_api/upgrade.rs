//! The nodes' versions, and the finalization of an upgrade.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use tervol_api::{ApiError, FinalizeRequest, NodeVersionStatus, ServerMode, UpgradeStatus, format_server_names};
use tervol_protocol::{ClusterVersion, NodeId, NodeVersion};
use tervol_transport::{Identity, Role};
use utoipa_axum::routes;

use super::cluster::list_controllers;
use super::{ApiResult, Context, Routes, SharedContext, confirm_leadership};
use crate::Command;
use crate::runtime::commit::commit_commands;

/// A refused node exits, so it stays listed this long after its last attempt.
const REFUSAL_RETENTION: Duration = Duration::from_secs(600);

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_upgrade_status)).routes(routes!(finalize_upgrade))
}

/// Returns the cluster version, each node's version, and what blocks the finalization.
#[utoipa::path(get, path = "/v1/upgrade", responses((status = OK, body = UpgradeStatus)))]
async fn get_upgrade_status(State(context): SharedContext) -> ApiResult {
    confirm_leadership(&context).await?;
    Ok(Json(build_status(&context, false)?).into_response())
}

/// Raises the cluster version to `target_version`, and returns it. Afterwards no node can return to a release without it.
#[utoipa::path(post, path = "/v1/upgrade/finalization", responses((status = OK, body = u32, content_type = "application/json")))]
async fn finalize_upgrade(State(context): SharedContext, Json(request): Json<FinalizeRequest>) -> ApiResult {
    confirm_leadership(&context).await?;
    let start_time = context.shared.lock().1;
    let target_version = loop {
        // A locked leader drops the gateways' reports, and a new one has none yet.
        let may_lack_reports = {
            let (locked, now) = context.shared.lock();
            locked.core.validate_authority(now)?;
            locked.core.read_status(now)?.may_lack_reports(start_time)
        };
        let UpgradeStatus { cluster_version, target_version, blockers, .. } =
            build_status(&context, request.ignores_offline_nodes)?;
        if !blockers.is_empty() {
            return Err(ApiError::FinalizationRefused { reason: blockers.join("; ") });
        }
        if target_version == cluster_version || !may_lack_reports {
            break target_version;
        }
        tokio::time::sleep(context.timeouts.report_poll_interval).await;
    };
    commit_commands(&context, vec![Command::FinalizeUpgrade { version: ClusterVersion(target_version) }]).await?;
    Ok(Json(target_version).into_response())
}

fn describe_node(
    identity: Identity,
    is_online: bool,
    version: Option<NodeVersion>,
    cluster_version: ClusterVersion,
) -> NodeVersionStatus {
    let versions = version.map(|version| version.supported_versions);
    let refusal = versions.and_then(|versions| Some(versions.validate_version(cluster_version).err()?.to_string()));
    NodeVersionStatus {
        name: identity.name,
        role: identity.role.to_string(),
        is_online: is_online && refusal.is_none(),
        release: version.and_then(|version| Some(version.release?.map(|number| number.to_string()).join("."))),
        min_version: versions.map(|versions| versions.min.0),
        max_version: versions.map(|versions| versions.max.0),
        refusal,
    }
}

pub(super) fn iter_refused_nodes(
    context: &Context,
    cluster_version: ClusterVersion,
) -> impl Iterator<Item = NodeVersionStatus> {
    (context.node_versions.list_versions().into_iter())
        .filter(move |(_, version, time)| {
            !version.supported_versions.contains_version(cluster_version) && time.elapsed() < REFUSAL_RETENTION
        })
        .map(move |(identity, version, _)| describe_node(identity, false, Some(version), cluster_version))
}

/// Returns the cluster version, and each node that the cluster depends on with whether it is online.
fn list_required_nodes(context: &Context) -> Result<(ClusterVersion, Vec<(Identity, bool)>), ApiError> {
    let controllers = list_controllers(context).into_iter();
    let mut nodes =
        Vec::from_iter(controllers.map(|member| (Identity::new(&member.name, Role::Controller), member.is_reachable)));
    let (locked, now) = context.shared.lock();
    let (reader, state) = (locked.core.read_status(now)?, locked.core.get_state());
    let connected_ids = BTreeSet::from_iter(reader.list_connected_nodes());
    for (server_id, server) in state.get_servers().iter().filter(|(_, server)| server.mode != ServerMode::Removed) {
        nodes.push((
            Identity::new(&server.registration.name, Role::Server),
            connected_ids.contains(&NodeId::Server(*server_id)),
        ));
    }
    let gateways =
        reader.list_gateways().into_iter().filter(|gateway| gateway.is_online || !gateway.volumes.is_empty());
    nodes.extend(gateways.map(|gateway| (Identity::new(&gateway.name, Role::Gateway), gateway.is_online)));
    Ok((state.get_cluster_version(), nodes))
}

fn build_status(context: &Context, ignores_offline_nodes: bool) -> Result<UpgradeStatus, ApiError> {
    context.node_versions.record_version(context.credentials.get_identity(), NodeVersion::get_local());
    let versions = context.node_versions.list_versions().into_iter();
    let versions = BTreeMap::from_iter(versions.map(|(identity, version, _)| (identity.get_holder(), version)));
    let (cluster_version, required_nodes) = list_required_nodes(context)?;
    let mut nodes = Vec::from_iter(iter_refused_nodes(context, cluster_version));
    for (identity, is_online) in required_nodes {
        let version = versions.get(&identity.get_holder()).copied();
        nodes.push(describe_node(identity, is_online, version, cluster_version));
    }
    nodes.sort_by(|left, right| (&left.role, &left.name).cmp(&(&right.role, &right.name)));
    nodes.dedup();

    let max_versions = nodes.iter().filter(|node| node.is_online).filter_map(|node| node.max_version);
    let target_version = max_versions.fold(cluster_version.0, u32::max);
    let describe_blocker = |is_blocking: &dyn Fn(&NodeVersionStatus) -> bool, action: &str| {
        let names = Vec::from_iter(nodes.iter().filter(|node| is_blocking(node)).map(|node| node.name.clone()));
        (target_version > cluster_version.0 && !names.is_empty())
            .then(|| format!("{action} {}", format_server_names(&names)))
    };
    let blockers = [
        describe_blocker(
            &|node| node.is_online && node.max_version < Some(target_version),
            &format!("target_version={target_version} is not supported by"),
        ),
        describe_blocker(&|node| !node.is_online && !ignores_offline_nodes, "pass --ignore-offline, or start"),
    ];
    let blockers = blockers.into_iter().flatten().collect();
    Ok(UpgradeStatus { cluster_version: cluster_version.0, target_version, blockers, nodes })
}
