//! Revoked credentials.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Query, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tervol_protocol::{ClusterVersion, GatewayId, NodeId, Revocation, ServerId};
use tervol_transport::{CertificateInfo, Identity, Role, SerialFields, compute_generation_end, get_current_serial};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::enforcement::{AccessScope, AffectedVolumes, list_volume_names, may_be_attached};
use super::release::wait_for_release;
use super::{ApiResult, Context, Routes, SharedContext, confirm_leadership, read_state};
use crate::runtime::actor::{find_actor_certificate, find_actor_tenant};
use crate::runtime::commit::commit_commands;
use crate::runtime::format::ControllerNode;
use crate::runtime::revocation::{publish_revocations, record_certificates};
use crate::{ClusterState, Command};
use tervol_api::{
    ApiError, REVOCATION_VERSION_HEADER, ReservationRequest, ReservedGeneration, RevocationEntry, ServerMode,
};

/// A revocation is permanent, so one far in the future would block its name.
const MAX_SERIAL_LEAD: std::time::Duration = std::time::Duration::from_secs(3600);

/// Each revocation and reservation is checked against the result of all earlier ones.
static REVOCATION_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
struct RevokeQuery {
    /// Whether to accept a name and role that the controllers do not know, or that running guests depend on.
    #[serde(default)]
    is_forced: bool,
    /// Whether to raise `min_serial` to a new generation, which revokes all credentials of this name and role, whatever their date.
    #[serde(default)]
    includes_used: bool,
    /// The highest serial that the authority has issued to this name and role. `min_serial` may cover it, whatever its date.
    #[serde(default)]
    issued_serial: u64,
    /// Whether to only return the effective time. Required with `includes_used`, whose retry could revoke later credentials.
    /// A request with the result of a dry run can be repeated.
    #[serde(default)]
    is_dry_run: bool,
    /// Whether credentials with a serial of at least `min_serial` exist. A gateway then keeps its volumes.
    #[serde(default)]
    has_replacement: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    /// Whether to return only the revocations of controllers, as the answering controller enforces them. A follower answers that too.
    #[serde(default)]
    is_local: bool,
}

/// Credentials are issued offline, so the controllers learn of an API client only when it calls.
pub(super) async fn record_client(State(context): SharedContext, request: Request, next: Next) -> Response {
    let is_leading = context.shared.lock().0.core.is_leading();
    if is_leading {
        // After a failure, `confirm_leadership` or the client's next call repeats this.
        let _ = commit_client(&context).await;
    }
    next.run(request).await
}

pub(super) async fn add_version_header(State(context): SharedContext, request: Request, next: Next) -> Response {
    let mut response = next.run(request).await;
    let (mut revocations, _) = context.credentials.list_revocations();
    revocations.retain(is_visible_to_actor);
    response.headers_mut().insert(REVOCATION_VERSION_HEADER, hash_revocations(&revocations).into());
    response
}

/// A tenant's client needs only the controllers' revocations, and must not learn other names. A mere reservation is no revocation.
fn is_visible_to_actor(revocation: &Revocation) -> bool {
    revocation.min_serial > 0 && (find_actor_tenant().is_none() || is_of_controller(revocation))
}

fn is_of_controller(revocation: &Revocation) -> bool {
    revocation.holder.rsplit_once('.').and_then(|(_, role)| role.parse().ok()) == Some(Role::Controller)
}

/// Returns 0 only for an empty list. `Revocation::version` cannot identify a list, because it restarts in a new cluster.
fn hash_revocations(revocations: &[Revocation]) -> u64 {
    if revocations.is_empty() {
        return 0;
    }
    let min_serials = BTreeMap::from_iter(revocations.iter().map(|entry| (&entry.holder, entry.min_serial)));
    let hash = blake3::hash(&postcard::to_stdvec(&min_serials).expect("a map is serializable"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")).max(1)
}

/// Commits the name and serial of the request's client, and the revocation of the credentials that it replaces, unless the state has them.
pub(super) async fn commit_client(context: &Context) -> Result<(), ApiError> {
    let Some(CertificateInfo { identity, serial, is_replacement, .. }) = find_actor_certificate() else {
        return Ok(());
    };
    let holder = identity.get_holder();
    if is_replacement && context.credentials.list_replacements().iter().any(|(other, _)| *other == holder) {
        record_certificates(context).await?;
        publish_revocations(&context.credentials, context.shared.lock().0.core.get_state());
    }
    let is_recorded = {
        let core = &context.shared.lock().0.core;
        core.get_state().has_api_client(&holder) && core.get_state().get_used_serial(&holder) >= serial
    };
    if is_recorded {
        return Ok(());
    }
    let record_serial = Command::RecordSerial { holder: holder.clone(), serial };
    commit_commands(context, vec![record_serial, Command::RecordApiClient { holder }]).await
}

fn is_identity_known(context: &Context, state: &ClusterState, identity: &Identity) -> bool {
    let holder = identity.get_holder();
    let is_in_use = match identity.role {
        Role::Controller => {
            context.members.list_nodes().values().any(|node| node.name == identity.name)
                || state.get_used_serial(&holder) > 0
        }
        Role::Server => state.get_servers().contains_key(&ServerId::from_name(&identity.name)),
        Role::Gateway => state.find_gateway_name(GatewayId::from_name(&identity.name)).is_some(),
        _ => state.has_api_client(&holder),
    };
    is_in_use || state.iter_revocations().any(|revocation| revocation.holder == holder)
}

/// Returns the names of the volumes whose guests may lose their I/O through the revocation.
fn list_affected_volumes(context: &Context, identity: &Identity, min_serial: u64) -> Result<Vec<String>, ApiError> {
    let (locked, now) = context.shared.lock();
    let state = locked.core.get_state();
    let holder = identity.get_holder();
    Ok(match identity.role {
        _ if state.has_revocation(&holder, min_serial) => Vec::new(),
        Role::Gateway => state.list_held_volumes(GatewayId::from_name(&identity.name)),
        Role::Server => locked.core.read_status(now)?.list_dependent_volumes(ServerId::from_name(&identity.name)),
        _ => Vec::new(),
    })
}

/// Commits the revocation `command`. Fails if the gateway holds a volume when it commits.
async fn revoke_unused_gateway(
    context: &Context,
    identity: &Identity,
    min_serial: u64,
    command: Command,
) -> Result<(), ApiError> {
    let (gateway_id, holder) = (GatewayId::from_name(&identity.name), identity.get_holder());
    let is_stored = |state: &ClusterState| state.has_revocation(&holder, min_serial);
    // A repetition also ends an attachment that has followed the revocation in the log.
    let build_command = |state: &ClusterState| match is_stored(state) {
        true => command.clone(),
        false => state.guard_guests(gateway_id, None, command.clone()),
    };
    loop {
        commit_commands(context, vec![read_state(context, build_command).await?]).await?;
        if read_state(context, is_stored).await? {
            return Ok(());
        }
        ApiError::check_affected_guests(list_affected_volumes(context, identity, min_serial)?)?;
    }
}

/// Refuses to revoke the credentials in use of a voter without which no majority runs.
async fn check_controller_quorum(context: &Context, identity: &Identity, min_serial: u64) -> Result<(), ApiError> {
    let voter_ids = context.members.list_voter_ids();
    let mut remaining_ids = voter_ids.clone();
    {
        let core = &context.shared.lock().0.core;
        let get_holder = |id: &u64| Identity::new(context.members.get_name(*id), Role::Controller).get_holder();
        remaining_ids.retain(|id| !core.get_state().is_holder_revoked(&get_holder(id)));
        let holder = identity.get_holder();
        let is_voter = remaining_ids.iter().any(|id| get_holder(id) == holder);
        if !is_voter || core.get_state().get_used_serial(&holder) >= min_serial {
            return Ok(());
        }
        remaining_ids.retain(|id| get_holder(id) != holder);
    }
    let deadline = tokio::time::Instant::now() + context.timeouts.unconfirmed_quorum;
    loop {
        let is_running = async |id: u64| {
            id == context.members.own_id || context.peers.call::<u64>(id, "revocation-version", &()).await.is_ok()
        };
        let answers = futures::future::join_all(remaining_ids.iter().map(|id| is_running(*id))).await;
        let (running_count, voter_count) =
            (answers.into_iter().filter(|is_running| *is_running).count(), voter_ids.len());
        if 2 * running_count > voter_count {
            return Ok(());
        }
        if tokio::time::Instant::now() >= deadline {
            let reason = format!(
                "without its credentials, only {running_count} of {voter_count} controllers would run, which is no quorum: \
                 start the others first, or force the revocation"
            );
            return Err(ApiError::ControllerChangeRefused { name: identity.name.clone(), reason });
        }
        tokio::time::sleep(context.timeouts.member_poll_interval).await;
    }
}

/// Returns what the revoked credentials of `identity` can reach, even while its newer credentials are in use.
fn list_accessible_volumes(context: &Context, state: &ClusterState, identity: &Identity) -> AffectedVolumes {
    let holder = identity.get_holder();
    let revocation = state.iter_revocations().find(|revocation| revocation.holder == holder);
    let revocation_version = revocation.map_or(0, |revocation| revocation.version);
    let mut volumes = AffectedVolumes { revocation_version, ..AffectedVolumes::default() };
    // A revoked node cannot acknowledge anything. Its own revocation waits for its peers.
    let is_revoked = |name: &str, role| state.is_holder_revoked(&Identity::new(name, role).get_holder());
    match identity.role {
        Role::Gateway => {
            let gateway_id = GatewayId::from_name(&identity.name);
            volumes.scope = Some(AccessScope::Gateway(gateway_id));
            volumes.attached = list_volume_names(state, |record| may_be_attached(record, gateway_id));
            volumes.with_snapshot_reader =
                list_volume_names(state, |record| record.config.readers.contains(&gateway_id));
        }
        Role::NbdClient => {
            volumes.scope = Some(AccessScope::NbdClient);
            // From cluster version 7, a revoked gateway remains a reader only if it has replacement credentials.
            let is_reader_revoked = |id| {
                !state.has_corrected_transitions()
                    && state.find_gateway_name(id).is_some_and(|name| is_revoked(name, Role::Gateway))
            };
            for config in state.iter_volumes_after("").map(|record| &record.config) {
                let holder_ids = config.iter_attachments().map(|attachment| attachment.gateway_id);
                let reader_ids = config.readers.iter().copied().filter(|id| !is_reader_revoked(*id));
                volumes.node_ids.extend(holder_ids.chain(reader_ids).map(NodeId::Gateway));
            }
        }
        Role::Server | Role::Controller => {
            for (server_id, server) in state.get_servers() {
                if server.mode != ServerMode::Removed && !is_revoked(&server.registration.name, Role::Server) {
                    volumes.node_ids.insert(NodeId::Server(*server_id));
                }
            }
            for (name, _) in state.iter_grants() {
                let has_connected = state.get_used_serial(&Identity::new(name, Role::Gateway).get_holder()) > 0;
                if has_connected && !is_revoked(name, Role::Gateway) {
                    volumes.node_ids.insert(NodeId::Gateway(GatewayId::from_name(name)));
                }
            }
            // A controller recovery can keep an attachment without its grant.
            let attachments = state.iter_volumes_after("").flat_map(|record| record.config.iter_attachments());
            let holder_ids = attachments.map(|attachment| attachment.gateway_id);
            volumes
                .node_ids
                .extend(holder_ids.filter(|id| state.find_gateway_name(*id).is_none()).map(NodeId::Gateway));
            // A follower acts on no server's message, and has the revocation before it can lead.
            for (member_id, ControllerNode { name, .. }) in &context.members.list_nodes() {
                if identity.role == Role::Controller && *name != context.name && !is_revoked(name, Role::Controller) {
                    volumes.member_ids.insert(*member_id);
                }
            }
        }
        _ => return volumes,
    }
    AffectedVolumes { is_incomplete: state.may_lack_volumes(), ..volumes }
}

fn validate_min_serial(min_serial: u64, highest_serial: u64) -> Result<(), ApiError> {
    let SerialFields { generation, issued_at_microseconds } = SerialFields::decode_serial(min_serial);
    let max_generation = SerialFields::decode_serial(highest_serial).generation + 1;
    let is_ahead = issued_at_microseconds > get_current_serial() + MAX_SERIAL_LEAD.as_micros() as u64;
    let reason =
        if min_serial <= highest_serial.saturating_add(1) || min_serial == compute_generation_end(highest_serial) {
            return Ok(());
        } else if is_ahead {
            format!("min_serial={min_serial} is over {MAX_SERIAL_LEAD:?} ahead of the leader's clock")
        } else if generation > max_generation {
            format!("min_serial={min_serial} has generation={generation}, but the next one is {max_generation}")
        } else {
            return Ok(());
        };
    Err(ApiError::MalformedRequest { reason })
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_revocations, revoke_credentials)).routes(routes!(reserve_generation))
}

/// Returns the revocations, sorted by name. A tenant gets only those of controllers.
#[utoipa::path(get, path = "/v1/revocations", params(ListQuery), responses((status = OK, body = Vec<RevocationEntry>)))]
async fn list_revocations(State(context): SharedContext, Query(query): Query<ListQuery>) -> ApiResult {
    let mut revocations = if query.is_local {
        context.credentials.list_enforced_revocations().into_iter().filter(is_of_controller).collect()
    } else {
        read_state(&context, |state| Vec::from_iter(state.iter_revocations().cloned())).await?
    };
    revocations.retain(is_visible_to_actor);
    // A restored entry may precede the received one of its holder.
    revocations.sort_by(|left, right| (&left.holder, right.min_serial).cmp(&(&right.holder, left.min_serial)));
    revocations.dedup_by(|later, earlier| later.holder == earlier.holder);
    let describe = |revocation: &Revocation| {
        let (name, role) = revocation.holder.rsplit_once('.')?;
        Some(RevocationEntry { name: name.into(), role: role.into(), min_serial: revocation.min_serial })
    };
    Ok(Json(Vec::from_iter(revocations.iter().filter_map(describe))).into_response())
}

fn parse_identity(name: String, role: &str) -> Result<Identity, ApiError> {
    let refuse = |reason| ApiError::MalformedRequest { reason };
    let identity = Identity::new(name, role.parse().map_err(|error| refuse(format!("role={role:?}: {error}")))?);
    identity.validate_name().map_err(|error| refuse(error.to_string()))?;
    Ok(identity)
}

/// Returns a serial of the newest generation for which `identity` may have credentials. The caller must hold `REVOCATION_LOCK`.
async fn read_highest_serial(context: &Context, identity: &Identity, issued_serial: u64) -> Result<u64, ApiError> {
    // A request whose client has disconnected may have left an uncommitted revocation.
    commit_commands(context, Vec::new()).await?;
    record_certificates(context).await?;
    Ok(read_state(context, |state| state.get_highest_serial(&identity.get_holder())).await?.max(issued_serial))
}

/// Reserves a generation that follows all existing credentials of a name and role, and revokes nothing. A retry reserves another one.
#[utoipa::path(post, path = "/v1/credential-generations", responses((status = OK, body = ReservedGeneration)))]
async fn reserve_generation(State(context): SharedContext, Json(request): Json<ReservationRequest>) -> ApiResult {
    let identity = parse_identity(request.name, &request.role)?;
    read_state(&context, |state| state.require_version(ClusterVersion::V8, "reserved generations")).await??;
    if read_state(&context, |state| state.get_servers().is_empty()).await? {
        let reason =
            "no server has registered, so the controllers may have lost the generations in use: start the servers";
        return Err(ApiError::MalformedRequest { reason: reason.into() });
    }
    let _guard = REVOCATION_LOCK.lock().await;
    let serial = compute_generation_end(read_highest_serial(&context, &identity, request.issued_serial).await?);
    // A reservation makes its name known to a later revocation. The controllers never see an `nbd-client`.
    let is_known = read_state(&context, |state| is_identity_known(&context, state, &identity)).await?;
    if !is_known && request.issued_serial == 0 && identity.role != Role::NbdClient {
        let reason =
            format!("no credentials of {identity} are known, so none would be replaced: check the name and role");
        return Err(ApiError::MalformedRequest { reason });
    }
    if serial == u64::MAX {
        let reason = format!("{identity} has used its last generation: rotate its credentials, or use another name");
        return Err(ApiError::MalformedRequest { reason });
    }
    commit_commands(&context, vec![Command::ReserveGeneration { holder: identity.get_holder(), serial }]).await?;
    publish_revocations(&context.credentials, context.shared.lock().0.core.get_state());
    Ok(Json(ReservedGeneration { generation: SerialFields::decode_serial(serial).generation }).into_response())
}

/// Permanently revokes the credentials of a name and role that were issued before a time. Returns the effective time.
#[utoipa::path(post, path = "/v1/revocations", params(RevokeQuery), responses((status = OK, body = RevocationEntry)))]
async fn revoke_credentials(
    State(context): SharedContext,
    Query(query): Query<RevokeQuery>,
    Json(entry): Json<RevocationEntry>,
) -> ApiResult {
    if query.includes_used && !query.is_dry_run {
        let reason = "includes_used needs is_dry_run, because its retry could revoke later credentials: \
                      then send the returned entry without both";
        return Err(ApiError::MalformedRequest { reason: reason.into() });
    }
    let RevocationEntry { name, role, min_serial } = entry;
    let identity = parse_identity(name, &role)?;
    confirm_leadership(&context).await?;
    if !query.is_forced && identity.role == Role::Gateway {
        let list_names = |state: &ClusterState| match state.has_revocation(&identity.get_holder(), min_serial) {
            true => Vec::new(),
            false => state.list_held_volumes(GatewayId::from_name(&identity.name)),
        };
        wait_for_release(&context, list_names).await;
    }
    let guard = REVOCATION_LOCK.lock().await;
    let highest_serial = read_highest_serial(&context, &identity, query.issued_serial).await?;
    validate_min_serial(min_serial, highest_serial)?;
    let min_serial =
        if query.includes_used { compute_generation_end(highest_serial).max(min_serial) } else { min_serial };
    let is_known = read_state(&context, |state| is_identity_known(&context, state, &identity)).await?;
    if !query.is_forced && !is_known {
        return Err(ApiError::UnknownHolder { name: identity.name, role });
    }
    if !query.is_forced {
        ApiError::check_affected_guests(list_affected_volumes(&context, &identity, min_serial)?)?;
        check_controller_quorum(&context, &identity, min_serial).await?;
    }
    if query.is_dry_run {
        return Ok(Json(RevocationEntry { name: identity.name, role, min_serial }).into_response());
    }
    let command = if identity.role == Role::Gateway && !query.has_replacement {
        Command::RevokeGateway { gateway: identity.name.clone(), min_serial }
    } else {
        Command::RevokeCredentials { holder: identity.get_holder(), min_serial }
    };
    if identity.role == Role::Gateway && !query.is_forced {
        revoke_unused_gateway(&context, &identity, min_serial, command).await?;
    } else {
        commit_commands(&context, vec![command]).await?;
    }
    drop(guard);
    // The driver does the same, but possibly after the response.
    publish_revocations(&context.credentials, context.shared.lock().0.core.get_state());
    // `read_state` would refuse a client that has just revoked its own credentials.
    let volumes = list_accessible_volumes(&context, context.shared.lock().0.core.get_state(), &identity);
    volumes.wait_for_enforcement(&context, "revocation").await?;
    Ok(Json(RevocationEntry { name: identity.name, role, min_serial }).into_response())
}
