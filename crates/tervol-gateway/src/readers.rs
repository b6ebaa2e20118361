//! The clients that read snapshots: opening them, keeping their listings current, and sharing one byte budget.

use std::collections::BTreeMap;
use std::sync::Arc;

use tervol_protocol::{
    ClusterId, ControlCommand, ControlRequest, ExportMode, ExportName, MAX_TRANSFER_BYTES, NodeId, ReaderReply,
    Revision, SnapshotListing, SnapshotSummary, Timestamp, VolumeConfig,
};

use crate::common_state::CommonState;
use crate::outputs::Outputs;
use crate::reader::SnapshotReader;
use crate::timeouts::Timeouts;
use crate::{ClientId, ControlError, GuestEvent, IoError, IoRequest, OpenedExport};

const MAX_READER_COUNT: usize = 1024;
/// The busy readers of all shards get equal shares of this many unanswered bytes.
const MAX_TOTAL_BYTES: u64 = 32 << 20;
const MAX_READER_BYTES: u64 = 8 << 20;

enum ReaderState {
    Opening { name: ExportName, deadline: Timestamp },
    Open(Box<SnapshotReader>),
    Failed(IoError),
}

struct ReaderClient {
    volume_name: String,
    state: ReaderState,
    /// The earliest time of the next listing request.
    next_query_time: Timestamp,
}

impl ReaderClient {
    fn fail_reader(&mut self, error: IoError, outputs: &mut Outputs) {
        if let ReaderState::Open(reader) = &mut self.state {
            std::mem::take(&mut reader.queue).fail_requests(error, outputs);
            self.state = ReaderState::Failed(error);
        }
    }
}

pub(crate) struct ReaderSet {
    timeouts: Timeouts,
    clients: BTreeMap<ClientId, ReaderClient>,
    common: Arc<CommonState>,
    /// As last reported to `common`.
    busy_count: usize,
}

impl ReaderSet {
    pub fn new(timeouts: Timeouts, common: Arc<CommonState>) -> Self {
        Self { timeouts, clients: BTreeMap::new(), common, busy_count: 0 }
    }

    pub fn find_cluster_id(&self) -> Option<ClusterId> {
        self.clients.values().find_map(|client| match &client.state {
            ReaderState::Open(reader) => Some(reader.listing.config.cluster_id),
            ReaderState::Opening { .. } | ReaderState::Failed(_) => None,
        })
    }

    pub fn count_clients(&self) -> usize {
        self.clients.len()
    }

    pub fn open_snapshot(&mut self, now: Timestamp, client_id: ClientId, name: ExportName, outputs: &mut Outputs) {
        if self.clients.len() >= MAX_READER_COUNT {
            let result = Err(ControlError::TooManyReaders { reader_limit: MAX_READER_COUNT });
            return outputs.events.push_back(GuestEvent::Attached { client_id, result });
        }
        let deadline = now + self.timeouts.control_timeout;
        let volume_name = name.volume.clone();
        let state = ReaderState::Opening { name, deadline };
        self.clients.insert(client_id, ReaderClient { volume_name, state, next_query_time: now });
    }

    /// Returns the client's reader, or the error that has ended it.
    pub fn find_opened_client(&self, client_id: ClientId) -> Option<Result<&SnapshotReader, IoError>> {
        match &self.clients.get(&client_id)?.state {
            ReaderState::Open(reader) => Some(Ok(reader)),
            ReaderState::Failed(error) => Some(Err(*error)),
            ReaderState::Opening { .. } => None,
        }
    }

    pub fn restore_client(
        &mut self,
        now: Timestamp,
        client_id: ClientId,
        listing: SnapshotListing,
        snapshot: SnapshotSummary,
    ) {
        let volume_name = listing.config.name.to_string();
        let mut reader = SnapshotReader::new(client_id, self.timeouts, listing, snapshot);
        // A change that was pushed during the restart is lost.
        reader.is_listing_stale = true;
        let state = ReaderState::Open(Box::new(reader));
        self.clients.insert(client_id, ReaderClient { volume_name, state, next_query_time: now });
    }

    pub fn contains_client(&self, client_id: ClientId) -> bool {
        self.clients.contains_key(&client_id)
    }

    pub fn find_reader(&self, client_id: ClientId) -> Option<&SnapshotReader> {
        self.find_opened_client(client_id)?.ok()
    }

    /// Reads have no effect, so the unanswered ones fail at once.
    pub fn release_client(&mut self, client_id: ClientId, outputs: &mut Outputs) {
        if let Some(ReaderClient { state: ReaderState::Open(reader), .. }) = self.clients.remove(&client_id) {
            reader.queue.fail_requests(IoError::NotAttached, outputs);
        }
    }

    pub fn submit_request(
        &mut self,
        client_id: ClientId,
        tag: u64,
        request: IoRequest,
        (offset, length): (u64, u64),
        outputs: &mut Outputs,
    ) {
        match self.clients.get_mut(&client_id).map(|client| &mut client.state) {
            Some(ReaderState::Open(reader)) => reader.submit_request(tag, request, offset, length, outputs),
            Some(ReaderState::Failed(error)) => outputs.complete_request(client_id, tag, Err(*error)),
            _ => outputs.complete_request(client_id, tag, Err(IoError::NotAttached)),
        }
    }

    pub fn handle_listing(
        &mut self,
        now: Timestamp,
        request_id: u64,
        cluster_id: ClusterId,
        revision: Revision,
        listing: Option<SnapshotListing>,
        outputs: &mut Outputs,
    ) {
        let is_requester = |(client_id, client): &(&ClientId, &mut ReaderClient)| {
            client_id.0 == request_id
                || matches!(&client.state, ReaderState::Open(reader) if reader.find_confirmation_id() == Some(request_id))
        };
        let Some((&client_id, client)) = self.clients.iter_mut().find(is_requester) else { return };
        match &mut client.state {
            ReaderState::Opening { name, .. } => {
                let is_match = |snapshot: &&SnapshotSummary| matches!(&name.mode, ExportMode::Snapshot(name) if *name == snapshot.name);
                let snapshot = listing.iter().flat_map(|listing| &listing.snapshots).find(is_match).cloned();
                let result = match listing.zip(snapshot) {
                    Some((listing, snapshot)) if name.matches_ids(&listing.config, snapshot.id.0) => {
                        let export = OpenedExport { size_bytes: snapshot.size_bytes, is_read_only: true };
                        let reader = SnapshotReader::new(client_id, self.timeouts, listing, snapshot);
                        client.state = ReaderState::Open(Box::new(reader));
                        Ok(export)
                    }
                    Some(_) => Err(ControlError::OtherIds { name: name.clone() }),
                    None => Err(ControlError::UnknownSnapshot {
                        name: ExportName { ids: None, ..name.clone() }.to_string(),
                    }),
                };
                if result.is_err() {
                    self.clients.remove(&client_id);
                }
                outputs.events.push_back(GuestEvent::Attached { client_id, result });
            }
            ReaderState::Open(reader) if reader.listing.config.cluster_id == cluster_id => {
                reader.is_listing_stale = listing.as_ref().is_some_and(|listing| reader.is_listing_incomplete(listing));
                if reader.is_listing_stale {
                    return;
                }
                let is_current = revision >= reader.listing.config.revision;
                if let Err(error) = reader.update_listing(revision, listing) {
                    client.fail_reader(error, outputs);
                } else if is_current {
                    reader.finish_confirmation(now, request_id, outputs);
                }
            }
            ReaderState::Open(_) | ReaderState::Failed(_) => {}
        }
    }

    /// Passes a change of a volume to the readers of its snapshots.
    pub fn handle_volume_change(&mut self, command: &ControlCommand) {
        let (cluster_id, volume_id, revision, config) = match *command {
            ControlCommand::Volume(ref config) => (config.cluster_id, config.volume_id, config.revision, Some(config)),
            ControlCommand::VolumeDeleted { cluster_id, volume_id, revision, .. }
            | ControlCommand::NotGranted { cluster_id, volume_id, revision } => (cluster_id, volume_id, revision, None),
            _ => return,
        };
        for client in self.clients.values_mut() {
            if let ReaderState::Open(reader) = &mut client.state
                && (reader.listing.config.cluster_id, reader.listing.config.volume_id) == (cluster_id, volume_id)
            {
                reader.handle_volume_change(revision, config);
            }
        }
    }

    pub fn fail_open_readers(&mut self, error: IoError, outputs: &mut Outputs) {
        self.clients.values_mut().for_each(|client| client.fail_reader(error, outputs));
    }

    pub fn handle_redirect(&mut self, source: NodeId, config: &VolumeConfig) {
        for client in self.clients.values_mut() {
            if let ReaderState::Open(reader) = &mut client.state {
                reader.handle_redirect(source, config);
            }
        }
    }

    pub fn handle_reply(&mut self, now: Timestamp, reply: ReaderReply, outputs: &mut Outputs) {
        match self.clients.get_mut(&ClientId(reply.tag.reader_id)).map(|client| &mut client.state) {
            Some(ReaderState::Open(reader)) => reader.handle_reply(now, reply, outputs),
            _ => outputs.counters.stale_replies += 1,
        }
    }

    pub fn handle_disconnect(&mut self, now: Timestamp, peer: NodeId, outputs: &mut Outputs) {
        for client in self.clients.values_mut() {
            if let ReaderState::Open(reader) = &mut client.state {
                reader.is_listing_stale |= peer == NodeId::Controller;
                reader.handle_disconnect(now, peer, outputs);
            }
        }
    }

    /// Returns when it must be called again.
    pub fn send_due_requests(&mut self, now: Timestamp, outputs: &mut Outputs) -> Option<Timestamp> {
        let is_busy =
            |client: &&ReaderClient| matches!(&client.state, ReaderState::Open(reader) if !reader.queue.is_empty());
        let busy_count = self.clients.values().filter(is_busy).count();
        let total_busy_count = self.common.update_busy_reader_count(self.busy_count, busy_count);
        self.busy_count = busy_count;
        let byte_limit = (MAX_TOTAL_BYTES / total_busy_count.max(1) as u64).clamp(MAX_TRANSFER_BYTES, MAX_READER_BYTES);
        let mut deadline: Option<Timestamp> = None;
        self.clients.retain(|&client_id, client| {
            let (reader_deadline, is_query_needed) = match &mut client.state {
                ReaderState::Opening { deadline, .. } if now >= *deadline => {
                    let result = Err(ControlError::ControllerUnavailable { timeout: self.timeouts.control_timeout });
                    outputs.events.push_back(GuestEvent::Attached { client_id, result });
                    return false;
                }
                ReaderState::Opening { .. } => (None, true),
                ReaderState::Open(reader) => {
                    reader.queue.byte_limit = byte_limit;
                    let deadlines =
                        [reader.send_due_reads(now, outputs), reader.send_due_confirmation(now, &self.common, outputs)];
                    (deadlines.into_iter().flatten().min(), reader.needs_listing())
                }
                ReaderState::Failed(_) => (None, false),
            };
            if is_query_needed && now >= client.next_query_time {
                client.next_query_time = now + self.timeouts.ping_interval;
                let request_id = client_id.0;
                let name = client.volume_name.clone();
                outputs.send_control(ControlRequest::ListSnapshots { request_id, name });
            }
            let query_time = is_query_needed.then_some(client.next_query_time);
            deadline = [deadline, reader_deadline, query_time].into_iter().flatten().min();
            true
        });
        deadline
    }
}
