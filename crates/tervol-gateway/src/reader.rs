//! One client's read-only view of a snapshot. It holds no attachment, and fails over between the in-sync replicas.

mod confirmation;

use std::collections::BTreeMap;

use tervol_protocol::{
    ExportIds, Lane, Member, Message, NetworkOutput, NodeId, Operation, OperationError, ReaderReply, ReaderRequest,
    ReaderTag, Revision, SnapshotAction, SnapshotId, SnapshotListing, SnapshotSummary, Timestamp, VolumeConfig,
};

use self::confirmation::Confirmations;
use crate::outputs::Outputs;
use crate::request_queue::RequestQueue;
use crate::timeouts::Timeouts;
use crate::{ClientId, IoError, IoRequest};

pub(crate) struct SnapshotReader {
    client_id: ClientId,
    timeouts: Timeouts,
    pub listing: SnapshotListing,
    pub snapshot: SnapshotSummary,
    pub queue: RequestQueue,
    /// Indexes the voting members, the primary first, modulo their count.
    server_index: usize,
    last_sequence: u64,
    /// Increases whenever all unanswered operations are to be resent.
    attempt: u64,
    unanswered_operations: BTreeMap<u64, Operation>,
    /// When this attempt sent each unanswered operation, by sequence.
    send_times: BTreeMap<u64, Timestamp>,
    last_progress: Timestamp,
    /// The first failure since the last answer. Retries back off from here.
    outage_start: Option<Timestamp>,
    /// Nothing is sent before this time.
    retry_time: Option<Timestamp>,
    /// When an answer first found a damaged block, by the sequence of the unanswered operation.
    damage_times: BTreeMap<u64, Timestamp>,
    /// A replica failed, so the members or the snapshots may have changed.
    pub is_listing_stale: bool,
    /// The snapshot may be gone, so nothing is sent until a listing of at least this revision has arrived.
    awaited_revision: Option<Revision>,
    /// The members in the newest config that the controller has pushed or a member has sent, with its revision.
    pushed_members: (Revision, Vec<Member>),
    confirmations: Confirmations,
}

impl SnapshotReader {
    pub fn new(client_id: ClientId, timeouts: Timeouts, listing: SnapshotListing, snapshot: SnapshotSummary) -> Self {
        Self {
            client_id,
            timeouts,
            listing,
            snapshot,
            queue: RequestQueue::default(),
            server_index: 0,
            last_sequence: 0,
            attempt: 0,
            unanswered_operations: BTreeMap::new(),
            send_times: BTreeMap::new(),
            last_progress: Timestamp::default(),
            outage_start: None,
            retry_time: None,
            damage_times: BTreeMap::new(),
            is_listing_stale: false,
            awaited_revision: None,
            pushed_members: Default::default(),
            confirmations: Confirmations::default(),
        }
    }

    /// Adopts `listing`, which is current as of `revision`. Fails if the snapshot is gone.
    pub fn update_listing(&mut self, revision: Revision, listing: Option<SnapshotListing>) -> Result<(), IoError> {
        let config = &self.listing.config;
        if revision < config.revision {
            return Ok(());
        }
        self.awaited_revision.take_if(|awaited_revision| revision >= *awaited_revision);
        let listing = listing.filter(|listing| listing.config.volume_id == config.volume_id);
        self.listing = listing.ok_or(IoError::VolumeDeleted)?;
        self.is_listed(self.snapshot.id).then_some(()).ok_or(IoError::SnapshotDeleted)
    }

    /// Returns whether `listing` lacks the snapshot while the controller has yet to read the replicas' snapshots.
    pub fn is_listing_incomplete(&self, listing: &SnapshotListing) -> bool {
        let action = listing.config.snapshot_operation.map(|operation| operation.action);
        listing.config.volume_id == self.listing.config.volume_id
            && action == Some(SnapshotAction::Synchronize)
            && listing.snapshots.iter().all(|snapshot| snapshot.id != self.snapshot.id)
    }

    pub fn needs_listing(&self) -> bool {
        self.is_listing_stale || self.awaited_revision.is_some()
    }

    /// `config` is `None` if the volume is deleted or not granted at `revision`.
    pub fn handle_volume_change(&mut self, revision: Revision, config: Option<&VolumeConfig>) {
        if let Some(config) = config {
            self.update_members(config);
        }
        let is_affected =
            config.is_none_or(|config| config.name != self.listing.config.name || self.is_deleted_by(config));
        if is_affected && revision > self.listing.config.revision {
            self.awaited_revision = self.awaited_revision.max(Some(revision));
        }
    }

    pub fn handle_redirect(&mut self, source: NodeId, config: &VolumeConfig) {
        let is_member = self.get_members().1.iter().any(|member| NodeId::Server(member.location.server_id) == source);
        if is_member && ExportIds::from(config).has_same_volume((&self.listing.config).into()) {
            self.update_members(config);
        }
    }

    fn update_members(&mut self, config: &VolumeConfig) {
        self.is_listing_stale |= config.members != self.listing.config.members;
        if config.revision > self.pushed_members.0 {
            self.pushed_members = (config.revision, config.members.clone());
        }
    }

    /// Returns the newest known members, and their config's revision. The controllers may fail before they send the next listing.
    fn get_members(&self) -> (Revision, &[Member]) {
        let (config, (pushed_revision, pushed_members)) = (&self.listing.config, &self.pushed_members);
        if *pushed_revision > config.revision {
            (*pushed_revision, pushed_members)
        } else {
            (config.revision, &config.members)
        }
    }

    fn is_deleted_by(&self, config: &VolumeConfig) -> bool {
        config.snapshot_operation.is_some_and(|operation| operation.action == SnapshotAction::Delete(self.snapshot.id))
    }

    fn is_listed(&self, id: SnapshotId) -> bool {
        self.listing.snapshots.iter().any(|snapshot| snapshot.id == id)
    }

    pub fn submit_request(&mut self, tag: u64, request: IoRequest, offset: u64, length: u64, outputs: &mut Outputs) {
        let end = offset.checked_add(length).filter(|end| *end <= self.snapshot.size_bytes);
        let result = match (&request, end) {
            (IoRequest::Write { .. } | IoRequest::Trim { .. } | IoRequest::WriteZeros { .. }, _) => {
                Err(IoError::ReadOnly)
            }
            (IoRequest::GetChanges { base_id, .. }, _) if !self.is_listed(*base_id) => Err(IoError::SnapshotDeleted),
            (_, None) => Err(IoError::InvalidRange { offset, length }),
            _ if length == 0 => Ok(request.get_empty_output()),
            (_, Some(end)) => {
                // The pending deletion may have returned, and the replica need not know of it.
                if self.is_deleted_by(&self.listing.config) {
                    self.awaited_revision.get_or_insert(self.listing.config.revision);
                }
                let lineage_id = self.listing.config.lineage_id;
                return self.queue.push_request(self.client_id, tag, &request, offset..end, lineage_id, outputs);
            }
        };
        outputs.complete_request(self.client_id, tag, result);
    }

    fn find_server(&self) -> Option<(NodeId, &String)> {
        let primary = self.listing.config.find_primary_location();
        let voters = self.get_members().1.iter().filter(|member| member.has_vote).map(|member| &member.location);
        let servers: Vec<_> = primary.into_iter().chain(voters.filter(|voter| Some(*voter) != primary)).collect();
        let location = servers[self.server_index.checked_rem(servers.len())?];
        Some((NodeId::Server(location.server_id), &location.address))
    }

    pub fn handle_reply(&mut self, now: Timestamp, reply: ReaderReply, outputs: &mut Outputs) {
        if reply.tag.is_confirmation() {
            self.confirmations.is_primary_late = false;
            return self.finish_confirmation(now, reply.tag.attempt, outputs);
        }
        // A snapshot never changes, so an earlier attempt's data is valid. On a busy disk, no other may ever arrive.
        let is_usable = reply.tag.attempt == self.attempt || matches!(reply.result, Some(Ok(_)));
        let is_unanswered = self.unanswered_operations.contains_key(&reply.tag.sequence);
        // The first such reply ends its attempt, so those of the other operations must start their timeouts too.
        let may_become_readable = is_unanswered
            && matches!(reply.result, Some(Err(OperationError::Unreadable)))
            && self.record_damage(now, reply.tag.sequence);
        if !is_usable || !is_unanswered {
            outputs.counters.stale_replies += 1;
            return;
        }
        match reply.result {
            _ if may_become_readable => self.switch_server(now, outputs),
            Some(result) => {
                self.last_progress = now;
                self.outage_start = None;
                self.remove_operation(reply.tag.sequence);
                self.finish_once_confirmed(now, reply.tag.sequence, result, outputs);
            }
            // The server may be just about to learn of this reader or of the snapshot.
            None if self.outage_start.is_none() => self.schedule_retry(now, outputs),
            None => self.switch_server(now, outputs),
        }
    }

    /// Returns whether another replica, or a repair, may still provide the block.
    fn record_damage(&mut self, now: Timestamp, sequence: u64) -> bool {
        now - *self.damage_times.entry(sequence).or_insert(now) < self.timeouts.damaged_read_timeout
    }

    fn remove_operation(&mut self, sequence: u64) {
        self.unanswered_operations.remove(&sequence);
        self.send_times.remove(&sequence);
        self.damage_times.remove(&sequence);
    }

    fn has_deleted_base(&self, operation: &Operation) -> bool {
        matches!(operation, Operation::GetChanges { base_id, .. } if !self.is_listed(*base_id))
    }

    /// Starts what the limits allow, and fails the comparisons with a snapshot that is gone.
    fn start_operations(&mut self, now: Timestamp, outputs: &mut Outputs) {
        while let Some((&sequence, _)) =
            self.unanswered_operations.iter().find(|(_, operation)| self.has_deleted_base(operation))
        {
            self.remove_operation(sequence);
            self.queue.fail_operation(now, sequence, IoError::SnapshotDeleted, outputs);
        }
        while let Some(operation) = self.queue.start_operation(now, self.last_sequence + 1) {
            self.last_sequence += 1;
            if self.has_deleted_base(&operation) {
                self.queue.fail_operation(now, self.last_sequence, IoError::SnapshotDeleted, outputs);
            } else {
                self.unanswered_operations.insert(self.last_sequence, operation);
            }
        }
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId, outputs: &mut Outputs) {
        if !self.send_times.is_empty() && self.find_server().is_some_and(|(server, _)| server == peer) {
            self.switch_server(now, outputs);
        }
    }

    fn switch_server(&mut self, now: Timestamp, outputs: &mut Outputs) {
        outputs.counters.reader_failovers += 1;
        self.server_index += 1;
        self.schedule_retry(now, outputs);
    }

    fn schedule_retry(&mut self, now: Timestamp, outputs: &mut Outputs) {
        self.is_listing_stale = true;
        self.send_times.clear();
        self.attempt += 1;
        outputs.counters.resent_operations += self.unanswered_operations.len() as u64;
        self.retry_time = Some(now + self.timeouts.get_retry_delay(now - *self.outage_start.get_or_insert(now)));
    }

    /// On a slow link, the answers to other operations extend an operation's timeout, up to a limit.
    fn get_silence_deadline(&self) -> Option<Timestamp> {
        let (_, &send_time) = self.send_times.first_key_value()?;
        let deadline = send_time.max(self.last_progress) + self.timeouts.failure_timeout * self.get_timeout_count();
        Some(deadline.min(send_time + self.timeouts.stream_timeout))
    }

    /// Grows during an outage, so that a link too slow for one operation per timeout still makes progress.
    fn get_timeout_count(&self) -> u32 {
        let first_send_time = self.send_times.values().next().copied().unwrap_or_default();
        let outage = self.outage_start.map(|start| first_send_time - start).unwrap_or_default();
        1 + (outage.div_duration_f32(self.timeouts.failure_timeout) / 2.0).min(9.0) as u32
    }

    /// Sends what the limits allow, and returns when it must be called again.
    pub fn send_due_reads(&mut self, now: Timestamp, outputs: &mut Outputs) -> Option<Timestamp> {
        self.queue.set_arrival_times(now);
        if self.awaited_revision.is_some() {
            return None;
        }
        if self.get_silence_deadline().is_some_and(|deadline| now >= deadline) {
            self.switch_server(now, outputs);
        }
        self.retry_time.take_if(|time| now >= *time);
        if self.retry_time.is_some() || self.queue.is_empty() {
            return self.retry_time;
        }
        let Some((destination, address)) = self.find_server() else {
            self.switch_server(now, outputs);
            return self.retry_time;
        };
        if self.send_times.is_empty() {
            outputs.network.push_back(NetworkOutput::SetAddress { node_id: destination, address: address.clone() });
        }
        let first_sequence = if self.send_times.is_empty() { 0 } else { self.last_sequence + 1 };
        self.start_operations(now, outputs);
        for (&sequence, operation) in self.unanswered_operations.range(first_sequence..) {
            self.send_times.insert(sequence, now);
            let tag = ReaderTag { reader_id: self.client_id.0, sequence, attempt: self.attempt };
            let operation = operation.clone();
            let volume_id = self.listing.config.volume_id;
            let snapshot_id = self.snapshot.id;
            let message = Message::ReaderRequest(ReaderRequest { volume_id, snapshot_id, tag, operation });
            // A backup job must not queue ahead of the guests of this gateway.
            outputs.network.push_back(NetworkOutput::Send { destination, lane: Lane::Base, message });
        }
        self.get_silence_deadline()
    }
}

#[cfg(test)]
mod tests;
