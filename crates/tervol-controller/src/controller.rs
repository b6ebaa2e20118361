//! One controller's logic: the committed state and, while it leads, the reconciler.

use std::time::Duration;

use tervol_protocol::{Message, NetworkOutput, Node, NodeId, Revision, TimelinePosition, Timestamp};

use crate::leader::Leader;
use crate::{AdminReply, AdminRequest, ClusterState, Command, StatusReader};
use tervol_api::ApiError;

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

/// What an unlocked controller tells the others. It is never stored, so no copy of a directory has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct AuthorityReport {
    pub position: TimelinePosition,
    pub is_leader: bool,
}

/// The driver appends the result of [`Self::take_commands`] to a replicated log, and passes every committed
/// command to [`Self::apply`] in log order. Commands may be lost, delayed or duplicated on their way to the log.
pub struct ControllerCore {
    options: ControllerOptions,
    state: ClusterState,
    leader: Option<Leader>,
    /// This process has had the state of a leader with authority, so its directory lacks no change from before its start.
    is_unlocked: bool,
    /// One element for each other controller: `None` if it is locked or has not answered recently.
    peer_reports: Vec<Option<AuthorityReport>>,
}

impl ControllerCore {
    pub fn new(options: ControllerOptions, state: ClusterState) -> Self {
        Self { options, state, leader: None, is_unlocked: false, peer_reports: Vec::new() }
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
        self.update_authority();
    }

    /// Returns `None` while this controller is locked.
    pub fn find_authority_report(&self) -> Option<AuthorityReport> {
        let is_leader = self.leader.as_ref().is_some_and(Leader::has_authority);
        self.is_unlocked.then(|| AuthorityReport { position: self.state.get_position(), is_leader })
    }

    /// `reports` has one element for each other controller. Must precede [`Self::start_leading`].
    pub fn set_peer_reports(&mut self, reports: Vec<Option<AuthorityReport>>) {
        self.peer_reports = reports;
        self.update_authority();
    }

    fn iter_valid_reports(&self) -> impl Iterator<Item = &AuthorityReport> {
        self.peer_reports.iter().flatten().filter(|report| self.state.contains_position(report.position))
    }

    /// A majority of unlocked controllers has every committed change in one of its logs, so its leader needs no witness.
    /// Without one, the driver must commit [`Command::LockVolumes`] before it calls [`Self::start_leading`].
    pub fn has_unlocked_majority(&self) -> bool {
        self.is_majority_unlocked(0)
    }

    fn is_majority_unlocked(&self, assumed_count: usize) -> bool {
        let unlocked_count = self.iter_valid_reports().count() + usize::from(self.is_unlocked) + assumed_count;
        2 * unlocked_count > self.peer_reports.len() + 1
    }

    /// Returns whether no majority is unlocked, or `None` if that depends on the `silent_count` peers that have yet to answer.
    pub(crate) fn detect_cold_start(&self, silent_count: usize) -> Option<bool> {
        let is_cold = !self.has_unlocked_majority();
        (!is_cold || !self.is_majority_unlocked(silent_count)).then_some(is_cold)
    }

    fn update_authority(&mut self) {
        self.is_unlocked |= self.leader.is_none() && self.iter_valid_reports().any(|report| report.is_leader);
        let has_unlocked_majority = self.has_unlocked_majority();
        if let Some(leader) = &mut self.leader {
            if has_unlocked_majority {
                leader.remove_lock();
            }
            self.is_unlocked |= leader.has_authority();
        }
    }

    /// Fails unless this controller may commit a change that bypasses the reconciler.
    pub fn validate_authority(&self, now: Timestamp) -> Result<(), ApiError> {
        self.leader.as_ref().ok_or(ApiError::NotLeader)?.validate_authority(now, &self.state)
    }

    /// Returns whether the changes through `revision` may be acknowledged, because no copy of the controllers' directories
    /// without them can be unlocked. Call `advance` after the first call for a revision.
    pub fn poll_witnesses(&mut self, revision: Revision) -> Result<bool, ApiError> {
        Ok(self.leader.as_mut().ok_or(ApiError::NotLeader)?.poll_witnesses(&self.state, revision))
    }

    /// Discards all volatile state, including unanswered admin requests.
    pub fn stop_leading(&mut self) {
        self.leader = None;
    }

    /// Returns the value of `ClusterInfo::server_roster`.
    pub fn compute_server_roster(&mut self) -> Option<tervol_protocol::ServerRoster> {
        self.leader.as_mut()?.compute_server_roster(&self.state)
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
        let deadline = match &mut self.leader {
            Some(leader) => leader.reconcile_cluster(now, &self.state),
            None => now + self.options.failure_timeout,
        };
        self.update_authority();
        deadline
    }

    fn poll_network_output(&mut self) -> Option<NetworkOutput> {
        self.leader.as_mut()?.poll_network_output()
    }
}
