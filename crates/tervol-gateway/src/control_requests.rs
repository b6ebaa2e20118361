//! Listings, attaches and detaches that the controller has not answered yet, and their retries.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use tervol_protocol::{
    AttachmentGeneration, AttachmentToken, BootId, ClusterId, ControlRequest, GatewayInstance, Revision, Timestamp,
    VolumeConfig, VolumeId, VolumeSummary,
};

use crate::outputs::Outputs;
use crate::timeouts::Timeouts;
use crate::{ClientHistory, ClientId, ControlError, ExportRequest, GuestEvent, QueryId};

/// Limit on unanswered listings, and separately on unanswered attaches.
const MAX_PENDING_CONTROL_REQUESTS: usize = 1024;

/// Only this many clients of one volume wait beyond `control_timeout`. A client that disconnects during its handshake
/// goes unnoticed, so its retries would otherwise use up the gateway's connections.
const MAX_DELAYED_CLIENT_COUNT: usize = 16;

const TOO_MANY_REQUESTS: ControlError = ControlError::TooManyRequests { pending_limit: MAX_PENDING_CONTROL_REQUESTS };

struct PendingQuery {
    name: Option<String>,
    next_send: Timestamp,
    deadline: Timestamp,
}

pub(crate) struct WaitingClient {
    pub client_id: ClientId,
    pub request: ExportRequest,
    pub history: ClientHistory,
    pub deadline: Timestamp,
    /// The revision of the volume's config that a controller has reported since the client has connected.
    pub confirmed_revision: Option<Revision>,
}

/// The fields of a `ControlRequest::Attach` that outlast its clients.
#[derive(Clone, Encode, Decode)]
pub(crate) struct AttachTarget {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub lock_token: Option<u64>,
    #[n(2)]
    pub token: Option<AttachmentToken>,
    #[n(3)]
    released_generation: Option<AttachmentGeneration>,
}

/// Outlives its clients: the controller may have granted the attachment, which must then be detached.
pub(crate) struct PendingAttach {
    pub target: AttachTarget,
    /// The controller may have checked the lock token of clients that have left, so its answer does not admit these.
    pub has_lock_changed: bool,
    pub clients: Vec<WaitingClient>,
    next_send: Timestamp,
}

impl PendingAttach {
    pub fn new(now: Timestamp, target: AttachTarget) -> Self {
        Self { target, has_lock_changed: false, clients: Vec::new(), next_send: now }
    }
}

#[derive(Clone, Encode, Decode)]
pub(crate) struct Detach {
    #[n(0)]
    pub volume_id: VolumeId,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub generation: AttachmentGeneration,
    /// A revision at which the attachment existed.
    #[n(3)]
    pub revision: Revision,
}

struct PendingDetach {
    detach: Detach,
    next_send: Timestamp,
}

/// A started request is first sent by the next [`Self::send_due_requests`].
pub(crate) struct ControlRequests {
    boot_id: BootId,
    instance: GatewayInstance,
    timeouts: Timeouts,
    queries: BTreeMap<QueryId, PendingQuery>,
    /// By request ID.
    attaches: BTreeMap<u64, PendingAttach>,
    pub are_attaches_paused: bool,
    detaches: BTreeMap<VolumeId, PendingDetach>,
    /// The cluster of the latest attachment, and of all `detaches`.
    cluster_id: Option<ClusterId>,
}

impl ControlRequests {
    pub fn new(boot_id: BootId, instance: GatewayInstance, timeouts: Timeouts) -> Self {
        Self {
            boot_id,
            instance,
            timeouts,
            queries: BTreeMap::new(),
            attaches: BTreeMap::new(),
            are_attaches_paused: false,
            detaches: BTreeMap::new(),
            cluster_id: None,
        }
    }

    pub fn start_query(&mut self, now: Timestamp, query_id: QueryId, name: Option<String>, outputs: &mut Outputs) {
        if self.queries.len() >= MAX_PENDING_CONTROL_REQUESTS {
            return outputs.events.push_back(GuestEvent::Listed { query_id, result: Err(TOO_MANY_REQUESTS) });
        }
        let deadline = now + self.timeouts.control_timeout;
        self.queries.insert(query_id, PendingQuery { name, next_send: now, deadline });
    }

    pub fn finish_query(&mut self, query_id: QueryId, volumes: Vec<VolumeSummary>, outputs: &mut Outputs) {
        let query = self.queries.remove(&query_id);
        if query.is_some() {
            outputs.events.push_back(GuestEvent::Listed { query_id, result: Ok(volumes) });
        }
    }

    /// Joins the pending attach of the client's volume, if there is one. `released_generation` is an attachment of that volume
    /// without a writing process.
    pub fn start_attach(
        &mut self,
        now: Timestamp,
        request_id: u64,
        client: WaitingClient,
        released_generation: Option<AttachmentGeneration>,
        outputs: &mut Outputs,
    ) {
        let export = &client.request.name;
        let (name, lock_token, token) = (export.volume.clone(), export.find_lock_token(), export.find_token());
        if let Some(attach) = self.attaches.values_mut().find(|attach| attach.target.name == name) {
            attach.has_lock_changed |= attach.target.lock_token != lock_token;
            attach.target.lock_token = lock_token;
            attach.clients.push(client);
        } else if self.attaches.len() < MAX_PENDING_CONTROL_REQUESTS {
            let released_generation = released_generation.or(self.find_detach(&name).map(|detach| detach.generation));
            let attach = PendingAttach::new(now, AttachTarget { name, lock_token, token, released_generation });
            self.attaches.insert(request_id, PendingAttach { clients: vec![client], ..attach });
        } else {
            outputs
                .events
                .push_back(GuestEvent::Attached { client_id: client.client_id, result: Err(TOO_MANY_REQUESTS) });
        }
    }

    /// Sends an answered `attach` again under the new `request_id`, with the token of its oldest client.
    pub fn restart_attach(&mut self, now: Timestamp, request_id: u64, mut attach: PendingAttach) {
        if let Some(client) = attach.clients.first() {
            attach.target.token = client.request.name.find_token();
        }
        self.attaches.insert(request_id, PendingAttach { has_lock_changed: false, next_send: now, ..attach });
    }

    /// The controller answers an attach with an empty `VolumeList` while a rollback or the start of a clone delays it.
    pub fn extend_attach_deadlines(&mut self, now: Timestamp, request_id: u64) {
        let Some(attach) = self.attaches.get_mut(&request_id) else { return };
        for client in attach.clients.iter_mut().rev().take(MAX_DELAYED_CLIENT_COUNT) {
            client.deadline = now + self.timeouts.control_timeout;
        }
    }

    pub fn list_attaches(&self) -> Vec<AttachTarget> {
        self.attaches.values().map(|attach| attach.target.clone()).collect()
    }

    pub fn count_attaches(&self) -> usize {
        self.attaches.len()
    }

    pub fn take_attach(&mut self, request_id: u64) -> Option<PendingAttach> {
        self.attaches.remove(&request_id)
    }

    pub fn has_pending_attach(&self, name: &str) -> bool {
        self.attaches.values().any(|attach| attach.target.name == name)
    }

    /// Returns the `lock_token` of the clients that wait for `name`, if there are any.
    pub fn find_pending_lock(&self, name: &str) -> Option<Option<u64>> {
        let attach = self.attaches.values().find(|attach| attach.target.name == name && !attach.clients.is_empty())?;
        Some(attach.target.lock_token)
    }

    pub fn release_client(&mut self, client_id: ClientId) {
        for attach in self.attaches.values_mut() {
            attach.clients.retain(|client| client.client_id != client_id);
        }
    }

    pub fn start_detach(&mut self, now: Timestamp, detach: Detach) {
        self.detaches.insert(detach.volume_id, PendingDetach { detach, next_send: now });
    }

    pub fn find_detach(&self, name: &str) -> Option<&Detach> {
        self.detaches.values().map(|pending| &pending.detach).find(|detach| detach.name == name)
    }

    /// The controller also promotes a standby whose detach it has yet to receive.
    pub fn update_detach_after_takeover(&mut self, now: Timestamp, config: &VolumeConfig) {
        if let Some((pending, takeover)) = self.detaches.get_mut(&config.volume_id).zip(config.takeover)
            && pending.detach.generation == takeover.standby_generation
        {
            pending.detach.generation = takeover.generation;
            // The new generation is a revision at which the standby still existed.
            pending.detach.revision = Revision(takeover.generation.0);
            pending.next_send = now;
        }
    }

    pub fn get_cluster_id(&self) -> Option<ClusterId> {
        self.cluster_id
    }

    /// Drops the detaches of another cluster: controllers that have a volume of their own can no longer recover it.
    pub fn set_cluster_id(&mut self, cluster_id: ClusterId) {
        if self.cluster_id.replace(cluster_id).is_some_and(|previous_id| previous_id != cluster_id) {
            self.detaches.clear();
        }
    }

    /// Empty controllers answer with another `cluster_id` until their recovery starts.
    pub fn finish_detach_if(
        &mut self,
        cluster_id: ClusterId,
        volume_id: VolumeId,
        is_finished: impl FnOnce(&Detach) -> bool,
    ) {
        let detach = self.detaches.get(&volume_id).map(|pending| &pending.detach);
        if self.cluster_id.is_none_or(|own_id| own_id == cluster_id) && detach.is_some_and(is_finished) {
            self.detaches.remove(&volume_id);
        }
    }

    pub fn list_detaches(&self) -> Vec<Detach> {
        self.detaches.values().map(|pending| pending.detach.clone()).collect()
    }

    pub fn has_attachment_changes(&self) -> bool {
        !(self.attaches.is_empty() && self.detaches.is_empty())
    }

    /// Sends or repeats the requests that are due, and fails clients that waited for `control_timeout`. Returns when it
    /// must be called again.
    pub fn send_due_requests(&mut self, now: Timestamp, outputs: &mut Outputs) -> Option<Timestamp> {
        let mut deadline: Option<Timestamp> = None;
        let mut schedule_send = |next_send: &mut Timestamp| {
            let is_due = now >= *next_send;
            if is_due {
                *next_send = now + self.timeouts.ping_interval;
            }
            deadline = Some(deadline.map_or(*next_send, |deadline| deadline.min(*next_send)));
            is_due
        };
        let timeout_error = ControlError::ControllerUnavailable { timeout: self.timeouts.control_timeout };
        for (query_id, _) in self.queries.extract_if(.., |_, query| now >= query.deadline) {
            outputs.events.push_back(GuestEvent::Listed { query_id, result: Err(timeout_error.clone()) });
        }
        for (query_id, query) in &mut self.queries {
            if schedule_send(&mut query.next_send) {
                outputs.send_control(ControlRequest::ListVolumes { request_id: query_id.0, name: query.name.clone() });
            }
        }
        for PendingDetach { detach, next_send } in self.detaches.values_mut() {
            if schedule_send(next_send) {
                outputs.send_control(ControlRequest::Detach {
                    volume_id: detach.volume_id,
                    generation: detach.generation,
                });
            }
        }
        for (&request_id, attach) in &mut self.attaches {
            for WaitingClient { client_id, .. } in attach.clients.extract_if(.., |client| now >= client.deadline) {
                outputs.events.push_back(GuestEvent::Attached { client_id, result: Err(timeout_error.clone()) });
            }
            if schedule_send(&mut attach.next_send) && !self.are_attaches_paused {
                // A client that has left must not fence another gateway.
                let is_forced = attach.clients.iter().any(|client| client.request.is_forced);
                outputs.send_control(ControlRequest::Attach {
                    boot_id: self.boot_id,
                    request_id,
                    name: attach.target.name.clone(),
                    is_forced,
                    instance: self.instance,
                    lock_token: attach.target.lock_token,
                    token: attach.target.token,
                    released_generation: attach.target.released_generation,
                });
            }
        }
        deadline
    }
}
