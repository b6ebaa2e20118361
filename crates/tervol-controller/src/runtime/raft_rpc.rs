//! Both ends of the RPCs between controllers: JSON over the API listener, for the controller role only.

use std::collections::BTreeMap;
use std::error::Error;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::StatusCode;
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::post;
use axum::{Extension, Json, Router};
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::network::v2::RaftNetworkV2;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use openraft::{EmptyNode, RaftNetworkFactory, Vote};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tervol_protocol::NodeId;
use tervol_transport::{Identity, Role};

use super::enrollment::{Barrier, Enrollment};
use super::format::FORMAT_VERSION;
use super::leader_transfer::{can_campaign, list_standby_nodes};
use super::peer_connections::PeerConnections;
use super::recovery::History;
use super::snapshot_file::{Snapshot, decode_with_header, encode_with_header};
use super::{Batch, Context, Raft, RuntimeConfig, TypeConfig, compute_member_id};
use tervol_api::ApiError;

pub(super) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(120);
/// Entries and snapshots travel in their stored encoding, so the two formats share one version.
const VERSION_HEADER: &str = "tervol-format-version";
const GROUP_HEADER: &str = "tervol-group-id";
pub(super) const MAX_BODY_BYTES: usize = 1 << 30;

/// [`AppendResult`], which has no serde implementation.
#[derive(Serialize, Deserialize)]
enum AppendResponse {
    Matched(Option<LogIdOf<TypeConfig>>),
    Conflict { log_id: LogIdOf<TypeConfig>, hint: Option<Vec<LogIdOf<TypeConfig>>> },
    HigherVote(VoteOf<TypeConfig>),
}

pub(super) struct Peers {
    connections: PeerConnections,
    timeout: Duration,
    retry_delay: Duration,
    /// Empty until this member is enrolled.
    pub group_id: OnceLock<u64>,
    /// Name and address, by Raft node ID.
    pub members: BTreeMap<u64, (String, String)>,
}

impl Peers {
    pub fn new(config: &RuntimeConfig, group_id: Option<u64>) -> reqwest::Result<Self> {
        let timeouts = config.options.compute_timeouts();
        let source_ip = Some(config.api_listen_address.ip()).filter(|ip| !ip.is_unspecified());
        Ok(Self {
            connections: PeerConnections::new(config.credentials.clone(), source_ip, timeouts.failure)?,
            group_id: group_id.map(OnceLock::from).unwrap_or_default(),
            timeout: timeouts.raft_rpc,
            retry_delay: timeouts.raft_heartbeat_interval,
            members: config.members.clone().into_iter().map(|member| (compute_member_id(&member.0), member)).collect(),
        })
    }

    /// The path names the destination, so a wrong address cannot make one controller count as two.
    fn build_request(&self, member_id: u64, method: &str) -> reqwest::RequestBuilder {
        let (name, address) = &self.members[&member_id];
        let request = self
            .connections
            .get_client()
            .post(format!("https://{address}/raft/v1/{name}/{method}"))
            .header(VERSION_HEADER, FORMAT_VERSION);
        self.group_id.get().into_iter().fold(request, |request, group_id| request.header(GROUP_HEADER, *group_id))
    }

    /// Returns true if the member refuses connections. While it runs, the answer takes `Timeouts::exit_watch`.
    pub async fn has_exited(&self, member_id: u64) -> bool {
        let Err(error) = self.build_request(member_id, "watch").timeout(self.timeout).send().await else {
            return false;
        };
        let causes = std::iter::successors(error.source(), |&cause| cause.source());
        causes
            .filter_map(|cause| cause.downcast_ref::<io::Error>())
            .any(|cause| cause.kind() == io::ErrorKind::ConnectionRefused)
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        member_id: u64,
        method: &str,
        body: &impl Serialize,
    ) -> Result<T, Unreachable<TypeConfig>> {
        self.execute_request(self.build_request(member_id, method).json(body).timeout(self.timeout)).await
    }

    async fn execute_request<T: DeserializeOwned>(
        &self,
        request: reqwest::RequestBuilder,
    ) -> Result<T, Unreachable<TypeConfig>> {
        let response = request.send().await.map_err(|error| Unreachable::new(&error))?;
        self.connections.check_sender(&response).map_err(|error| Unreachable::new(&error))?;
        let result = async { response.error_for_status()?.json().await };
        result.await.map_err(|error: reqwest::Error| Unreachable::new(&error))
    }
}

pub(super) struct PeerClient {
    peers: Arc<Peers>,
    member_id: u64,
}

impl RaftNetworkFactory<TypeConfig> for Arc<Peers> {
    type Network = PeerClient;

    async fn new_client(&mut self, member_id: u64, _node: &EmptyNode) -> PeerClient {
        PeerClient { peers: self.clone(), member_id }
    }
}

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

impl RaftNetworkV2<TypeConfig> for PeerClient {
    type SnapshotData = Vec<u8>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        Ok(match self.peers.call(self.member_id, "append", &request).await? {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn vote(&mut self, request: VoteRequest<TypeConfig>, _: RPCOption) -> RpcResult<VoteResponse<TypeConfig>> {
        Ok(self.peers.call(self.member_id, "vote", &request).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        Ok(self.peers.call(self.member_id, "pre-vote", &request).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<TypeConfig>,
        snapshot: Snapshot,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        let body =
            encode_with_header(&(vote, snapshot.meta), &snapshot.snapshot).map_err(|error| Unreachable::new(&error))?;
        let request = self.peers.build_request(self.member_id, "snapshot").body(body).timeout(SNAPSHOT_TIMEOUT);
        tokio::select! {
            response = self.peers.execute_request(request) => Ok(response?),
            closed = cancellation => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        Ok(self.peers.call(self.member_id, "transfer", &request).await?)
    }

    fn backoff(&self) -> Option<openraft::network::Backoff> {
        // Shorter than the election timeout, so that a restarted member hears the leader before it campaigns.
        Some(openraft::network::Backoff::new(std::iter::repeat(self.peers.retry_delay)))
    }
}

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
        .route("/watch", post(handle_watch))
        .route("/barrier", post(handle_barrier))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn(admit_controller));
    Router::new().nest(&format!("/raft/v1/{}", context.name), routes)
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
    let peer_group_id = request.headers().get(GROUP_HEADER).and_then(|value| value.to_str().ok()?.parse::<u64>().ok());
    if peer_group_id == Some(group_id) {
        return Ok(next.run(request).await);
    }
    if peer_group_id.is_some() && !IS_MISMATCH_LOGGED.swap(true, Ordering::Relaxed) {
        tracing::error!(%peer, peer_group_id, group_id, "refusing a controller of another founding: empty the older data directory");
    }
    Err(UNAVAILABLE)
}

async fn admit_controller(
    Extension(peer): Extension<Identity>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    /// The peer retries many times per second.
    static IS_MISMATCH_LOGGED: AtomicBool = AtomicBool::new(false);
    if peer.role != Role::Controller {
        return Err(ApiError::Forbidden);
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
        context.is_voter.load(Ordering::Acquire) && context.lock_recovery().is_log_sufficient(request.last_log_id);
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
    Json(context.get_enrollment())
}

async fn handle_history(State(context): State<Arc<Context>>, Json(()): Json<()>) -> HandlerResult<History> {
    context.find_history().await.map(Json).ok_or(UNAVAILABLE)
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
