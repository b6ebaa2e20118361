//! One controller's logic: the committed state and, while it leads, the reconciler.

use std::time::Duration;

use tervol_protocol::{Message, NetworkOutput, Node, NodeId, Timestamp};

use crate::api::ApiError;
use crate::leader::Leader;
use crate::{AdminReply, AdminRequest, ClusterState, Command, StatusReader};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ControllerOptions {
    /// How long a node may be silent before it counts as failed.
    pub failure_timeout: Duration,
    /// How long a replica's server may be down before another server gets a new replica.
    pub replacement_delay: Duration,
}

impl ControllerOptions {
    pub(crate) fn compute_timeouts(&self) -> crate::Timeouts {
        crate::Timeouts::new(self.failure_timeout, self.replacement_delay)
    }
}

impl Default for ControllerOptions {
    fn default() -> Self {
        Self { failure_timeout: tervol_protocol::DEFAULT_FAILURE_TIMEOUT, replacement_delay: Duration::from_secs(300) }
    }
}

/// The driver appends the result of [`Self::take_commands`] to a replicated log, and passes every committed
/// command to [`Self::apply`] in log order. Commands may be lost, delayed or duplicated on their way to the log.
pub struct ControllerCore {
    options: ControllerOptions,
    state: ClusterState,
    leader: Option<Leader>,
}

impl ControllerCore {
    pub fn new(options: ControllerOptions, state: ClusterState) -> Self {
        Self { options, state, leader: None }
    }

    pub fn get_state(&self) -> &ClusterState {
        &self.state
    }

    /// Installs a snapshot, which ends any leadership.
    pub fn replace_state(&mut self, state: ClusterState) {
        self.leader = None;
        self.state = state;
    }

    /// `term` must be greater than that of every earlier leader, and less than 2^32.
    pub fn start_leading(&mut self, now: Timestamp, term: u64) {
        self.leader = Some(Leader::new(now, self.options.compute_timeouts(), term, &self.state));
    }

    /// Discards all volatile state, including unanswered admin requests.
    pub fn stop_leading(&mut self) {
        self.leader = None;
    }

    pub fn is_leading(&self) -> bool {
        self.leader.is_some()
    }

    /// Call `advance` afterwards.
    pub fn apply(&mut self, now: Timestamp, command: &Command) {
        let applied = self.state.apply(command);
        if let Some(leader) = &mut self.leader {
            leader.handle_applied(now, &self.state, command.strip_wrappers(), applied);
        }
    }

    pub fn take_commands(&mut self) -> Vec<Command> {
        self.leader.as_mut().map(Leader::take_commands).unwrap_or_default()
    }

    /// After `Ok`, [`Self::poll_admin_reply`] returns the returned ID once, unless leadership ends first.
    pub fn submit_admin_request(&mut self, now: Timestamp, request: AdminRequest) -> Result<u64, ApiError> {
        self.submit_request_as(now, None, request)
    }

    /// Like [`Self::submit_admin_request`], but the resulting events name `actor`.
    pub fn submit_request_as(
        &mut self,
        now: Timestamp,
        actor: Option<String>,
        request: AdminRequest,
    ) -> Result<u64, ApiError> {
        let leader = self.leader.as_mut().filter(|leader| leader.is_ready(now)).ok_or(ApiError::NotLeader)?;
        leader.submit_admin_request(now, &self.state, actor, request)
    }

    pub fn poll_admin_reply(&mut self) -> Option<(u64, Result<AdminReply, ApiError>)> {
        self.leader.as_mut()?.poll_admin_reply()
    }

    /// Fails on a follower, and on a new leader until it has heard every server or one failure timeout has passed.
    pub fn read_status(&self, now: Timestamp) -> Result<StatusReader<'_>, ApiError> {
        let leader = self.leader.as_ref().filter(|leader| leader.is_ready(now)).ok_or(ApiError::NotLeader)?;
        Ok(StatusReader::new(now, &self.state, leader))
    }
}

impl Node for ControllerCore {
    fn handle_message(&mut self, now: Timestamp, source: NodeId, message: Message) {
        let Some(leader) = &mut self.leader else { return };
        match (source, message) {
            (_, Message::ControlRequest(request)) => leader.handle_request(now, &self.state, source, *request),
            (NodeId::Server(server_id), Message::Ping) => leader.answer_ping(&self.state, server_id),
            (_, Message::Pong) => leader.handle_pong(now, source),
            _ => {}
        }
    }

    fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId) {
        if let (Some(leader), NodeId::Server(server_id)) = (&mut self.leader, peer) {
            leader.handle_disconnect(now, &self.state, server_id);
        }
    }

    fn advance(&mut self, now: Timestamp) -> Timestamp {
        match &mut self.leader {
            Some(leader) => leader.reconcile_cluster(now, &self.state),
            None => now + self.options.failure_timeout,
        }
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        self.leader.as_mut()?.poll_network_output()
    }
}
