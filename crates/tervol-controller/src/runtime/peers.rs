//! The calling end of the RPCs between controllers: JSON over the API listener.

use std::error::Error;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use openraft::RaftNetworkFactory;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::network::v2::RaftNetworkV2;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{LogIdOf, VoteOf};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tervol_api::client::describe_root_cause;
use tervol_protocol::{ClusterVersion, NodeVersion};

use super::config::RuntimeConfig;
use super::election_backoff::ElectionBackoff;
use super::format::{ControllerNode, FORMAT_VERSION, TypeConfig};
use super::members::Members;
use super::peer_connections::PeerConnections;
use super::snapshot_file::{Snapshot, encode_with_header};

pub(super) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(120);
const VERSION_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Entries and snapshots travel in their stored encoding, so the two formats share one version.
pub(super) const VERSION_HEADER: &str = "tervol-format-version";
pub(super) const GROUP_HEADER: &str = "tervol-group-id";
pub(super) const NODE_VERSION_HEADER: &str = "tervol-node-version";

/// [`AppendResult`], which has no serde implementation.
#[derive(Serialize, Deserialize)]
pub(super) enum AppendResponse {
    Matched(Option<LogIdOf<TypeConfig>>),
    Conflict { log_id: LogIdOf<TypeConfig>, hint: Option<Vec<LogIdOf<TypeConfig>>> },
    HigherVote(VoteOf<TypeConfig>),
}

pub(super) struct Peers {
    connections: PeerConnections,
    timeout: Duration,
    vote_timeout: Duration,
    retry_delay: Duration,
    election_timeout: Duration,
    /// Raft's own client shares it with the log store.
    pub election_backoff: Arc<parking_lot::Mutex<ElectionBackoff>>,
    /// Empty until this member is enrolled.
    pub group_id: OnceLock<u64>,
    members: Arc<Members>,
}

impl Peers {
    pub fn new(config: &RuntimeConfig, members: Arc<Members>, group_id: Option<u64>) -> reqwest::Result<Self> {
        let timeouts = config.options.compute_timeouts();
        let source_ip = Some(config.api_listen_address.ip()).filter(|ip| !ip.is_unspecified());
        Ok(Self {
            connections: PeerConnections::new(config.credentials.clone(), source_ip, timeouts.failure)?,
            group_id: group_id.map(OnceLock::from).unwrap_or_default(),
            timeout: timeouts.raft_rpc,
            vote_timeout: timeouts.raft_vote,
            retry_delay: timeouts.raft_heartbeat_interval,
            election_timeout: timeouts.max_raft_election,
            election_backoff: Arc::default(),
            members,
        })
    }

    /// The request fails if `member_id` has no address.
    fn build_request(&self, member_id: u64, method: &str) -> reqwest::RequestBuilder {
        self.build_node_request(&self.members.list_nodes().remove(&member_id).unwrap_or_default(), method)
    }

    /// The path names the destination, so a wrong address cannot make one controller count as two.
    fn build_node_request(&self, node: &ControllerNode, method: &str) -> reqwest::RequestBuilder {
        let ControllerNode { name, api_address, .. } = node;
        let url =
            if name.is_empty() { String::new() } else { format!("https://{api_address}/raft/v1/{name}/{method}") };
        let request = self
            .connections
            .get_client()
            .post(url)
            .header(NODE_VERSION_HEADER, serde_json::json!(NodeVersion::get_local()).to_string())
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

    /// Returns the highest version that a reachable member has applied. Each request has the sender's supported versions,
    /// which the leader shows in its status.
    pub async fn query_cluster_version(&self) -> Option<ClusterVersion> {
        let query_member = async |member_id| {
            let request = self.build_request(member_id, "cluster-version").timeout(VERSION_QUERY_TIMEOUT);
            self.execute_request(request).await.ok()
        };
        futures::future::join_all(self.members.list_peer_ids().into_iter().map(query_member)).await.into_iter().max()?
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        member_id: u64,
        method: &str,
        body: &impl Serialize,
    ) -> Result<T, Unreachable<TypeConfig>> {
        self.execute_request(self.build_request(member_id, method).json(body).timeout(self.timeout))
            .await
            .map_err(|error| Unreachable::new(&error))
    }

    /// For a controller that need not be a member.
    pub async fn query_node<T: DeserializeOwned>(&self, node: &ControllerNode, method: &str) -> io::Result<T> {
        self.execute_request(self.build_node_request(node, method).json(&()).timeout(self.timeout)).await
    }

    async fn execute_request<T: DeserializeOwned>(&self, request: reqwest::RequestBuilder) -> io::Result<T> {
        let wrap_error = |error: reqwest::Error| io::Error::other(describe_root_cause(&error));
        let response = request.send().await.map_err(wrap_error)?;
        self.connections.check_sender(&response)?;
        async { response.error_for_status()?.json().await }.await.map_err(wrap_error)
    }
}

pub(super) struct PeerClient {
    peers: Arc<Peers>,
    member_id: u64,
}

impl RaftNetworkFactory<TypeConfig> for Arc<Peers> {
    type Network = PeerClient;

    async fn new_client(&mut self, member_id: u64, _node: &ControllerNode) -> PeerClient {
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
        let pending_request = self.peers.election_backoff.lock().start_vote_request(self.member_id);
        let timeout = if pending_request.is_some() { self.peers.vote_timeout } else { self.peers.timeout };
        let request = self.peers.build_request(self.member_id, "vote").json(&request).timeout(timeout);
        Ok(self.peers.execute_request(request).await.map_err(|error| Unreachable::new(&error))?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        // Raft repeats a pre-vote that has failed, which changes no term.
        if !self.peers.election_backoff.lock().may_campaign(Instant::now(), self.peers.election_timeout) {
            return Err(Unreachable::new(&io::Error::other("the last election may still be running")).into());
        }
        self.peers.election_backoff.lock().set_answering(self.member_id, false);
        let response = self.peers.call(self.member_id, "pre-vote", &request).await?;
        self.peers.election_backoff.lock().set_answering(self.member_id, true);
        Ok(response)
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
            response = self.peers.execute_request(request) => Ok(response.map_err(|error| Unreachable::new(&error))?),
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
