//! The serving end of the RPCs between controllers, for the controller role only.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::body::Bytes;
use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::post;
use axum::{Extension, Json, Router};
use openraft::Vote;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{
    AppendEntriesRequest, AppendError, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::type_config::alias::{LogIdOf, StoredMembershipOf, VoteOf};
use tervol_api::ApiError;
use tervol_protocol::{ClusterVersion, NodeId};
use tervol_transport::{Identity, Role};

use super::context::{Context, Raft};
use super::enrollment::{Barrier, Enrollment};
use super::format::{Batch, FORMAT_VERSION, TypeConfig};
use super::history_exchange::find_history;
use super::leader_transfer::{can_campaign, list_standby_nodes};
use super::membership::Candidate;
use super::peers::{AppendResponse, GROUP_HEADER, NODE_VERSION_HEADER, VERSION_HEADER};
use super::recovery::History;
use super::snapshot_file::{Snapshot, decode_with_header};

pub(super) const MAX_BODY_BYTES: usize = 1 << 30;

pub(super) fn build_router(context: &Arc<Context>) -> Router<Arc<Context>> {
    let routes = Router::new()
        .route("/append", post(handle_append))
        .route("/vote", post(handle_vote))
        .route("/pre-vote", post(handle_pre_vote))
        .route("/snapshot", post(handle_snapshot))
        .route("/history", post(handle_history))
        .route("/standby-nodes", post(handle_standby_nodes))
        .route("/revocation-version", post(handle_revocation_version))
        .route("/transfer", post(handle_transfer))
        .route_layer(middleware::from_fn_with_state(context.clone(), admit_group_member))
        .route("/enrollment", post(handle_enrollment))
        .route("/cluster-version", post(handle_cluster_version))
        .route("/candidate", post(handle_candidate))
        .route("/membership", post(handle_membership))
        .route("/watch", post(handle_watch))
        .route("/barrier", post(handle_barrier))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn_with_state(context.clone(), admit_controller));
    Router::new().nest(&format!("/raft/v1/{}", context.name), routes)
}

fn find_group_id(headers: &HeaderMap) -> Option<u64> {
    headers.get(GROUP_HEADER)?.to_str().ok()?.parse().ok()
}

/// A directory from before a controller recovery has an unrelated log, which must neither vote nor be replicated.
async fn admit_group_member(
    State(context): State<Arc<Context>>,
    Extension(peer): Extension<Identity>,
    request: Request,
    next: Next,
) -> Result<Response, StatusCode> {
    static IS_MISMATCH_LOGGED: AtomicBool = AtomicBool::new(false);
    let group_id = *context.peers.group_id.get().ok_or(UNAVAILABLE)?;
    let peer_group_id = find_group_id(request.headers());
    if peer_group_id == Some(group_id) {
        return Ok(next.run(request).await);
    }
    if peer_group_id.is_some() && !IS_MISMATCH_LOGGED.swap(true, Ordering::Relaxed) {
        tracing::error!(%peer, peer_group_id, group_id, "refusing a controller of another founding: empty the older data directory");
    }
    Err(UNAVAILABLE)
}

async fn admit_controller(
    State(context): State<Arc<Context>>,
    Extension(peer): Extension<Identity>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    /// The peer retries many times per second.
    static IS_MISMATCH_LOGGED: AtomicBool = AtomicBool::new(false);
    if peer.role != Role::Controller {
        return Err(ApiError::Forbidden);
    }
    if let Some(Ok(version)) =
        request.headers().get(NODE_VERSION_HEADER).map(|value| serde_json::from_slice(value.as_bytes()))
    {
        context.node_versions.record_version(&peer, version);
    }
    let peer_version = request.headers().get(VERSION_HEADER).and_then(|value| value.to_str().ok()).unwrap_or("none");
    if peer_version.parse() != Ok(FORMAT_VERSION) {
        let reason = format!(
            "peer_version={peer_version} of the controller format does not equal local_version={FORMAT_VERSION}"
        );
        let was_logged = IS_MISMATCH_LOGGED.swap(true, Ordering::Relaxed);
        if !was_logged {
            tracing::error!(%peer, reason, "refusing a controller");
        }
        return Err(ApiError::MalformedRequest { reason });
    }
    Ok(next.run(request).await)
}

/// The caller treats every failure as an unreachable peer.
type HandlerResult<T> = Result<Json<T>, StatusCode>;
const UNAVAILABLE: StatusCode = StatusCode::SERVICE_UNAVAILABLE;

fn get_raft(context: &Context) -> Result<&Raft, StatusCode> {
    context.raft.get().ok_or(UNAVAILABLE)
}

fn get_voting_raft<'a>(context: &'a Context, request: &VoteRequest<TypeConfig>) -> Result<&'a Raft, StatusCode> {
    let may_vote =
        context.is_voter.load(Ordering::Acquire) && context.recovery.lock().is_log_sufficient(request.last_log_id);
    context.raft.get().filter(|_| may_vote).ok_or(UNAVAILABLE)
}

/// Refuses a leader whose log has other entries, at `log_ids`, than this member has applied. openraft assumes that none exists,
/// and would apply that leader's later entries to this state.
fn get_following_raft(
    context: &Context,
    vote: VoteOf<TypeConfig>,
    mut log_ids: impl Iterator<Item = LogIdOf<TypeConfig>>,
) -> Result<&Raft, StatusCode> {
    static IS_REFUSAL_LOGGED: AtomicBool = AtomicBool::new(false);
    let (raft, log_store) = context.raft.get().zip(context.log_store.get()).ok_or(UNAVAILABLE)?;
    let applied = raft.metrics().borrow_watched().last_applied;
    // Raft itself refuses a deposed leader.
    let Some(applied) = applied.filter(|applied| applied.leader_id <= vote.leader_id) else { return Ok(raft) };
    let is_conflicting = |log_id: &LogIdOf<TypeConfig>| {
        log_id.index <= applied.index
            && (*log_id > applied || log_store.find_log_id(log_id.index).is_some_and(|own_id| own_id != *log_id))
    };
    let Some(log_id) = log_ids.find(is_conflicting) else { return Ok(raft) };
    if !IS_REFUSAL_LOGGED.swap(true, Ordering::Relaxed) {
        tracing::error!(%log_id, %applied, "refusing a leader that lacks committed entries: see docs/controller-recovery.md");
    }
    Err(UNAVAILABLE)
}

async fn handle_append(
    State(context): State<Arc<Context>>,
    request: Result<Json<AppendEntriesRequest<TypeConfig>>, JsonRejection>,
) -> HandlerResult<AppendResponse> {
    /// The leader retries many times per second.
    static IS_REFUSAL_LOGGED: AtomicBool = AtomicBool::new(false);
    let Json(request) = request.map_err(|error| {
        if matches!(error, JsonRejection::JsonDataError(_)) && !IS_REFUSAL_LOGGED.swap(true, Ordering::Relaxed) {
            tracing::error!(error = error.body_text(), "refusing a log entry that this version cannot decode");
        }
        error.status()
    })?;
    let log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
    let raft = get_following_raft(&context, request.vote, log_ids)?;
    Ok(Json(match raft.append_entries(request).await.map_err(|_| UNAVAILABLE)? {
        Ok(log_id) => AppendResponse::Matched(log_id),
        Err(AppendError::Conflict { log_id, hint }) => {
            AppendResponse::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
        }
        Err(AppendError::HigherVote(vote)) => AppendResponse::HigherVote(vote),
    }))
}

async fn handle_vote(
    State(context): State<Arc<Context>>,
    Json(request): Json<VoteRequest<TypeConfig>>,
) -> HandlerResult<VoteResponse<TypeConfig>> {
    get_voting_raft(&context, &request)?.vote(request).await.map(Json).map_err(|_| UNAVAILABLE)
}

async fn handle_pre_vote(
    State(context): State<Arc<Context>>,
    Json(request): Json<VoteRequest<TypeConfig>>,
) -> HandlerResult<VoteResponse<TypeConfig>> {
    get_voting_raft(&context, &request)?.pre_vote(request).await.map(Json).map_err(|_| UNAVAILABLE)
}

async fn handle_snapshot(
    State(context): State<Arc<Context>>,
    body: Bytes,
) -> HandlerResult<SnapshotResponse<TypeConfig>> {
    let ((vote, meta), snapshot) = decode_with_header(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
    let snapshot = Snapshot { meta, snapshot };
    let raft = get_following_raft(&context, vote, snapshot.meta.last_log_id.into_iter())?;
    raft.install_full_snapshot(vote, snapshot).await.map(Json).map_err(|_| UNAVAILABLE)
}

async fn handle_enrollment(State(context): State<Arc<Context>>, Json(()): Json<()>) -> Json<Enrollment> {
    Json(context.enrollment.lock().clone())
}

async fn handle_cluster_version(State(context): State<Arc<Context>>) -> Json<ClusterVersion> {
    Json(context.shared.lock().0.core.get_state().get_cluster_version())
}

async fn handle_candidate(State(context): State<Arc<Context>>, Json(()): Json<()>) -> Json<Candidate> {
    Json(Candidate::describe_controller(&context))
}

/// A member starts Raft only once most voters have answered it, and they may all have been replaced while it was down.
async fn handle_membership(
    State(context): State<Arc<Context>>,
    Extension(peer): Extension<Identity>,
    headers: HeaderMap,
    Json(membership): Json<StoredMembershipOf<TypeConfig>>,
) -> Json<()> {
    let is_own_group = context.peers.group_id.get().is_none_or(|group_id| find_group_id(&headers) == Some(*group_id));
    if !is_own_group {
        super::second_cluster::check_other_founding(&context, &peer.name, &membership).await;
    } else if context.raft.get().is_none() && membership.log_id() > context.members.get_membership().log_id() {
        context.members.set_membership(membership);
    }
    Json(())
}

async fn handle_history(State(context): State<Arc<Context>>, Json(()): Json<()>) -> HandlerResult<History> {
    find_history(&context).await.map(Json).ok_or(UNAVAILABLE)
}

async fn handle_standby_nodes(State(context): State<Arc<Context>>, Json(()): Json<()>) -> Json<Vec<(NodeId, bool)>> {
    Json(list_standby_nodes(&context))
}

async fn handle_revocation_version(State(context): State<Arc<Context>>, Json(()): Json<()>) -> Json<u64> {
    Json(context.credentials.get_revocation_version())
}

/// The target of a transfer campaigns even while its elections are disabled.
async fn handle_transfer(
    State(context): State<Arc<Context>>,
    Json(request): Json<TransferLeaderRequest<TypeConfig>>,
) -> HandlerResult<TransferLeaderResponse<TypeConfig>> {
    let raft = context.raft.get().filter(|_| can_campaign(&context)).ok_or(UNAVAILABLE)?;
    raft.handle_transfer_leader(request).await.map(Json).map_err(|_| UNAVAILABLE)
}

async fn handle_watch(State(context): State<Arc<Context>>) {
    tokio::time::sleep(context.timeouts.exit_watch).await;
}

async fn handle_barrier(State(context): State<Arc<Context>>, Json(()): Json<()>) -> HandlerResult<Barrier> {
    let log_id =
        get_raft(&context)?.client_write(Arc::new(Batch::Commands(Vec::new()))).await.map_err(|_| UNAVAILABLE)?.log_id;
    Ok(Json(Barrier {
        vote: Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id),
        index: log_id.index,
    }))
}
