//! Stands between the leader and the nodes, so that no config leaves a locked leader, or reaches a server that knows more
//! than the state does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_protocol::{
    ClusterId, ControlCommand, ControlRequest, Heartbeat, Holdings, Message, NetworkOutput, NodeId, Registration,
    ServerId, Timestamp,
};

use super::lock::Lock;
use super::outbox::Outbox;
use crate::{ClusterState, Command, RecoveryCommand, Timeouts};
use tervol_api::{ApiError, ControllerRecoveryStatus};

/// Each inventory becomes a command of about 50 KB, and a whole fleet's would stall the Raft log.
const INVENTORY_REQUESTS_PER_INTERVAL: usize = 128;

#[derive(Default)]
pub(crate) struct ServerGate {
    /// `None` once the state is known to be current.
    lock: Option<Lock>,
    /// Until this time, a lock may only mean that the servers have yet to find this leader.
    grace_deadline: Timestamp,
    /// The connected servers whose holdings the state does not cover.
    refused_servers: BTreeMap<ServerId, Holdings>,
    /// The other connected servers.
    accepted_servers: BTreeSet<ServerId>,
    /// The servers that were connected when a recovery restored their revocations. They can never report.
    revoked_servers: BTreeSet<ServerId>,
    request_interval: Duration,
    request_count: usize,
    interval_end: Timestamp,
}

impl ServerGate {
    pub(super) fn new(now: Timestamp, timeouts: &Timeouts, state: &ClusterState) -> Self {
        Self {
            lock: Some(Lock::new(state, now + timeouts.failure)).filter(|lock| !lock.is_state_proved(now)),
            grace_deadline: now + timeouts.leader_grace,
            request_interval: timeouts.admin_retry_interval,
            ..Self::default()
        }
    }

    pub(super) fn is_locked(&self) -> bool {
        self.lock.is_some()
    }

    pub(super) fn remove_lock(&mut self) {
        self.lock = None;
    }

    pub(super) fn remove_lock_if_proved(&mut self, now: Timestamp) {
        self.lock.take_if(|lock| lock.is_state_proved(now));
    }

    /// Empty controllers have no witnesses to wait for, and those that a recovery has replaced need not have restarted.
    /// So a leader also has no authority while every connected server refuses it.
    pub(super) fn has_authority(&self) -> bool {
        self.lock.is_none() && (self.refused_servers.is_empty() || !self.accepted_servers.is_empty())
    }

    pub(super) fn is_server_accepted(&self, server_id: ServerId) -> bool {
        self.has_authority() && self.accepted_servers.contains(&server_id)
    }

    pub(super) fn iter_connected_servers(&self) -> impl Iterator<Item = ServerId> {
        self.accepted_servers.iter().chain(self.refused_servers.keys()).copied()
    }

    /// Returns whether these controllers have no volume, but several servers have replicas. A server without any joins emptied
    /// controllers, and a single other one may have strayed into a new cluster.
    fn is_state_lost(&self, state: &ClusterState) -> bool {
        state.validate_recovery_start().is_ok()
            && self.refused_servers.values().filter(|holdings| holdings.has_replicas).nth(1).is_some()
    }

    pub(super) fn validate_state(&self, state: &ClusterState) -> Result<(), ApiError> {
        if state.is_collecting_inventories() || !self.has_authority() || self.is_state_lost(state) {
            return Err(ApiError::ControllerRecoveryRequired {
                reason: self.describe_problem(state).unwrap_or_default(),
            });
        }
        Ok(())
    }

    /// Returns whether the lock will probably end without the operator, so that clients should retry.
    pub(super) fn is_proof_pending(&self, now: Timestamp) -> bool {
        now < self.grace_deadline && self.lock.as_ref().is_some_and(|lock| !lock.is_contradicted())
    }

    /// A refused server of this cluster may have a volume whose name the state would assign again.
    pub(super) fn validate_creation(&self, state: &ClusterState) -> Result<(), ApiError> {
        let is_own = |(_, holdings): &(&ServerId, &Holdings)| holdings.cluster_id == Some(state.get_cluster_id());
        let Some((server_id, _)) = self.refused_servers.iter().find(is_own) else { return Ok(()) };
        let server = state.get_servers().get(server_id).map_or("(unregistered)", |server| &server.registration.name);
        Err(ApiError::ControllerRecoveryRequired {
            reason: format!("server {server} has a newer state of this cluster"),
        })
    }

    pub(super) fn are_volumes_missing(&self, state: &ClusterState) -> bool {
        self.validate_state(state).and(self.validate_creation(state)).is_err() || state.count_unresolved_volumes() > 0
    }

    /// Whether the volume of `token` has been deleted. While a recovery is open, a late server may still report it.
    pub(super) fn is_volume_deleted(&self, state: &ClusterState, token: tervol_protocol::AttachmentToken) -> bool {
        let is_state_complete = || !state.is_recovery_open() && !self.are_volumes_missing(state);
        token.cluster_id == state.get_cluster_id()
            && state.get_volumes().get(&token.volume_id).map_or_else(is_state_complete, crate::VolumeRecord::is_deleted)
    }

    /// Returns why servers or volumes are missing from the state, if any are.
    pub(super) fn describe_problem(&self, state: &ClusterState) -> Option<String> {
        if let Some(lock) = &self.lock {
            return Some(lock.describe_lock(state).to_string());
        }
        if let Some(required_count) = state.find_required_server_count() {
            let reported_count = state.count_reported_servers();
            return Some(format!(
                "a controller recovery has the reports of {reported_count} of {required_count} servers"
            ));
        }
        if !self.refused_servers.is_empty() {
            let server_count = self.refused_servers.len();
            return Some(format!(
                "server_count={server_count} belong to another cluster, or to a newer state of this one"
            ));
        }
        let volume_count = state.count_unresolved_volumes();
        (volume_count > 0)
            .then(|| format!("volume_count={volume_count} lack replicas since the controller recovery"))
            .or_else(|| {
                state.is_recovery_open().then(|| "no volume can be created until `tervol recovery finish`".into())
            })
    }

    /// Returns `request` if the leader may handle it.
    pub(super) fn filter_request(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        outbox: &mut Outbox,
        source: NodeId,
        mut request: ControlRequest,
    ) -> Option<ControlRequest> {
        let NodeId::Server(server_id) = source else { return self.validate_state(state).ok().map(|()| request) };
        match request {
            ControlRequest::Heartbeat(ref mut heartbeat) => {
                if state.is_behind_server(server_id, &heartbeat.holdings) {
                    self.refuse_server(state, outbox, server_id, heartbeat.holdings);
                    // The leader's challenge makes a server of another cluster log both IDs.
                    return is_foreign(state, &heartbeat.holdings).then_some(request);
                }
                self.refused_servers.remove(&server_id);
                self.accepted_servers.insert(server_id);
                if let Some(lock) = &mut self.lock {
                    let server = state.get_servers().get(&server_id);
                    if server.is_some_and(|server| server.registration.boot_id == heartbeat.boot_id) {
                        lock.record_proof(server_id);
                    }
                    return Some(request);
                }
                if now >= self.interval_end {
                    self.interval_end = now + self.request_interval;
                    self.request_count = 0;
                }
                self.request_inventory(state, outbox, server_id, heartbeat);
                self.omit_revoked_servers(state, outbox);
                let unclaimed_count = state.iter_unclaimed_ids(server_id).count();
                heartbeat.has_assignments &= heartbeat.holdings.unclaimed_replica_count == unclaimed_count;
                Some(request)
            }
            _ if self.refused_servers.contains_key(&server_id) => None,
            ControlRequest::Inventory(mut inventory) => {
                if state.is_inventory_required(server_id) {
                    propose_missing_revocations(state, outbox, &mut inventory);
                    for entry in inventory.replicas.iter_mut().filter(|_| !state.has_corrected_transitions()) {
                        entry.uncommitted_snapshot_ids.clear();
                    }
                    inventory
                        .server_roster
                        .take_if(|_| state.get_cluster_version() < tervol_protocol::ClusterVersion::V8);
                    outbox.propose(Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
                }
                None
            }
            _ => Some(request),
        }
    }

    /// `registration` must answer the challenge of an accepted heartbeat.
    pub(super) fn record_registration(
        &mut self,
        state: &ClusterState,
        server_id: ServerId,
        registration: &Registration,
    ) {
        if let Some(lock) = &mut self.lock {
            lock.record_registration(state, server_id, registration);
        }
    }

    fn refuse_server(&mut self, state: &ClusterState, outbox: &mut Outbox, server_id: ServerId, holdings: Holdings) {
        self.accepted_servers.remove(&server_id);
        self.refused_servers.insert(server_id, holdings);
        if is_foreign(state, &holdings) {
            return;
        }
        if let Some(lock) = &mut self.lock {
            lock.record_contradiction(server_id);
        }
        if state.is_collecting_inventories() {
            let generation = holdings.revision.compute_next_generation();
            outbox.propose(Command::Recover(RecoveryCommand::RaiseGeneration { generation }));
        }
    }

    fn request_inventory(
        &mut self,
        state: &ClusterState,
        outbox: &mut Outbox,
        server_id: ServerId,
        heartbeat: &Heartbeat,
    ) {
        if !state.is_inventory_required(server_id) || self.request_count >= INVENTORY_REQUESTS_PER_INTERVAL {
            return;
        }
        self.request_count += 1;
        let command = ControlCommand::TakeInventory {
            cluster_id: state.get_cluster_id(),
            boot_id: heartbeat.boot_id,
            generation: state.get_revision().get_generation(),
        };
        outbox.send(NodeId::Server(server_id), command);
    }

    /// Lowers the count that a recovery waits for, but not below that of the servers which can still report.
    fn omit_revoked_servers(&mut self, state: &ClusterState, outbox: &mut Outbox) {
        let Some(required_count) = state.find_required_server_count() else { return };
        if self.revoked_servers.is_empty() || self.iter_connected_servers().any(|id| self.revoked_servers.contains(&id))
        {
            return;
        }
        let is_unreported = |server_id: &ServerId| state.is_inventory_required(*server_id);
        let omitted_count = std::mem::take(&mut self.revoked_servers).into_iter().filter(is_unreported).count();
        let min_count = state.count_reported_servers() + self.iter_connected_servers().filter(is_unreported).count();
        let server_count = required_count.saturating_sub(omitted_count).max(min_count);
        if server_count < required_count {
            let (cluster_id, generation) = (state.get_cluster_id(), state.get_revision().get_generation());
            outbox.propose(Command::Recover(RecoveryCommand::Start {
                cluster_id,
                generation,
                server_count,
                proved_revision: None,
            }));
        }
    }

    pub(super) fn is_output_permitted(&self, output: &NetworkOutput) -> bool {
        use ControlCommand::{Assignments, RegistrationRequired, StorePosition, Volume, VolumeDeleted};
        let NetworkOutput::Send { destination, message: Message::ControlCommand(command), .. } = output else {
            return true;
        };
        match (destination, &**command) {
            (_, RegistrationRequired { .. }) => true,
            // A position that precedes the first heartbeat would overwrite the evidence that this state has diverged.
            (
                NodeId::Server(server_id),
                Assignments { .. } | Volume(_) | VolumeDeleted { .. } | StorePosition { .. },
            ) => self.is_server_accepted(*server_id),
            _ => self.has_authority(),
        }
    }

    pub(super) fn record_disconnect(&mut self, server_id: ServerId) {
        self.refused_servers.remove(&server_id);
        self.accepted_servers.remove(&server_id);
    }

    /// A new leader's state may have been behind only because it had entries left to apply.
    pub(super) fn record_state_change(&mut self, state: &ClusterState) {
        for revocation in state.iter_revocations().take_while(|_| state.get_volumes().is_empty()) {
            let name =
                revocation.holder.strip_suffix(".server").filter(|_| state.is_holder_revoked(&revocation.holder));
            let is_connected =
                |id: &ServerId| self.accepted_servers.contains(id) || self.refused_servers.contains_key(id);
            self.revoked_servers.extend(name.map(ServerId::from_name).filter(is_connected));
        }
        let covered = self.refused_servers.extract_if(.., |id, holdings| !state.is_behind_server(*id, holdings));
        self.accepted_servers.extend(covered.map(|(server_id, _)| server_id));
    }

    /// Returns the cluster whose replicas the most refused servers have.
    fn find_refused_cluster(&self) -> Option<ClusterId> {
        let mut server_counts = BTreeMap::<ClusterId, usize>::new();
        for cluster_id in self.refused_servers.values().filter_map(|holdings| holdings.cluster_id) {
            *server_counts.entry(cluster_id).or_default() += 1;
        }
        server_counts.into_iter().max_by_key(|(_, server_count)| *server_count).map(|(cluster_id, _)| cluster_id)
    }

    /// Returns the state that lacks the changes of the fewest servers.
    pub(crate) fn select_surviving_state<'a>(&self, states: &'a [ClusterState]) -> Option<&'a ClusterState> {
        states.iter().max_by_key(|state| {
            let covered = self.refused_servers.iter().filter(|(id, holdings)| !state.is_behind_server(**id, holdings));
            (covered.count(), state.get_revision())
        })
    }

    /// Guest I/O waits from the first inventory to the last, so all `server_count` servers must be connected before.
    pub(crate) fn build_start_command(
        &self,
        state: &ClusterState,
        surviving_state: Option<&ClusterState>,
        server_count: usize,
    ) -> Result<RecoveryCommand, ApiError> {
        state.validate_recovery_start()?;
        let refuse = |reason: String| Err(ApiError::ControllerRecoveryRefused { reason });
        let started_cluster_id = state.is_collecting_inventories().then(|| state.get_cluster_id());
        let Some(cluster_id) = started_cluster_id.or(self.find_refused_cluster()) else {
            return refuse("no connected server has a replica".into());
        };
        if let Some(other_id) = surviving_state.map(ClusterState::get_cluster_id).filter(|id| *id != cluster_id) {
            return refuse(format!("the surviving state has cluster_id={other_id}, but the servers have {cluster_id}"));
        }
        // With a lower count, the servers that report first would decide alone.
        let connected_count = self.refused_servers.len() + self.accepted_servers.len();
        let min_count = if started_cluster_id.is_some() { state.count_reported_servers() } else { connected_count };
        if !(min_count..=connected_count.max(min_count)).contains(&server_count) {
            return refuse(format!("server_count={server_count}, but connected_server_count={connected_count}"));
        }
        let holdings = self.refused_servers.values().filter(|holdings| holdings.cluster_id == Some(cluster_id));
        let revisions =
            holdings.map(|holdings| holdings.revision).chain(surviving_state.map(ClusterState::get_revision));
        let generation = revisions.max().unwrap_or_default().compute_next_generation();
        let proved_state =
            surviving_state.filter(|other| state.has_corrected_transitions() && self.is_state_current(other));
        let proved_revision = proved_state.map(ClusterState::get_revision);
        Ok(RecoveryCommand::Start { cluster_id, generation, server_count, proved_revision })
    }

    /// Returns whether the refused servers prove that `surviving_state` has every acknowledged change.
    fn is_state_current(&self, surviving_state: &ClusterState) -> bool {
        let mut lock = Lock::new(surviving_state, Timestamp::default());
        for (&server_id, holdings) in &self.refused_servers {
            if is_foreign(surviving_state, holdings) {
                continue;
            }
            match surviving_state.is_behind_server(server_id, holdings) {
                true => lock.record_contradiction(server_id),
                false => lock.record_proof(server_id),
            }
        }
        lock.is_state_proved(Timestamp::default())
    }

    pub(crate) fn build_resume_command(
        &self,
        state: &ClusterState,
        omitted_servers: &[String],
    ) -> Result<Option<Command>, ApiError> {
        self.validate_creation(state)?;
        self.lock.as_ref().map(|lock| lock.build_resume_command(state, omitted_servers)).transpose()
    }

    pub(crate) fn describe_recovery(&self, state: &ClusterState) -> ControllerRecoveryStatus {
        ControllerRecoveryStatus {
            lock: self.lock.as_ref().map(|lock| lock.describe_lock(state)),
            is_started: state.get_revision().get_generation() > 0,
            is_open: state.is_recovery_open(),
            suggested_grants: state.list_suggested_grants(),
            connected_server_count: self.refused_servers.len() + self.accepted_servers.len(),
            refused_server_count: self.refused_servers.len(),
            reported_server_count: state.count_reported_servers(),
            required_server_count: state.find_required_server_count(),
            unreported_server_count: state.count_unreported_servers(),
            missing_servers: state.iter_missing_servers().cloned().collect(),
            unclaimed_volumes: state.list_unclaimed_volumes(),
        }
    }
}

/// They precede the server's inventory, so revoked credentials never reach a reconstructed volume.
fn propose_missing_revocations(state: &ClusterState, outbox: &mut Outbox, inventory: &mut tervol_protocol::Inventory) {
    for (holder, min_serial) in std::mem::take(&mut inventory.revocations) {
        if !state.has_revocation(&holder, min_serial) {
            outbox.propose(Command::RevokeCredentials { holder, min_serial });
        }
    }
    for (holder, serial) in std::mem::take(&mut inventory.reserved_serials) {
        if state.get_cluster_version() >= tervol_protocol::ClusterVersion::V8
            && state.get_reserved_serial(&holder) < serial
        {
            outbox.propose(Command::ReserveGeneration { holder, serial });
        }
    }
}

fn is_foreign(state: &ClusterState, holdings: &Holdings) -> bool {
    holdings.cluster_id.is_some_and(|cluster_id| cluster_id != state.get_cluster_id())
}
