//! A controller and a primary for one volume, `db`. The primary asserts the gateway's side of the protocol.

use std::collections::BTreeMap;

use tervol_protocol::*;

pub const SIZE_BYTES: u64 = 8 << 30;

pub struct MockCluster {
    pub config: VolumeConfig,
    pub blocks: BTreeMap<u64, Vec<u8>>,
    pub last_attach_id: u64,
    stream_id: StreamId,
    /// `None` once the stream is closed. Each request gets one reply, so this also counts the replies.
    request_count: Option<u64>,
    pub last_saved: Position,
}

pub fn get_server(index: u64) -> NodeId {
    NodeId::Server(ServerId::from_name(&format!("server-{index}")))
}

impl MockCluster {
    /// Server 0 is the primary. All servers have `address`.
    pub fn new(address: &str) -> Self {
        let create_member = |index| {
            let server_id = ServerId::from_name(&format!("server-{index}"));
            let location = ReplicaLocation { replica_id: ReplicaId(index), server_id, address: address.to_owned() };
            Member { location, has_vote: true }
        };
        let members = (0..3).map(create_member).collect();
        let config = VolumeConfig {
            revision: Revision(1),
            primary: Some(Primary { replica_id: ReplicaId(0), boot_id: BootId(0) }),
            is_new: false,
            ..VolumeConfig::new(Default::default(), VolumeId(1), "db".to_owned(), SIZE_BYTES, members)
        };
        let (blocks, stream_id, last_saved) = Default::default();
        Self { config, blocks, last_attach_id: 0, stream_id, request_count: None, last_saved }
    }

    /// `None` starts an election.
    pub fn elect_primary(&mut self, index: Option<u64>) {
        self.config.revision.0 += 1;
        self.config.epoch.0 += 1;
        self.config.primary = index.map(|index| Primary { replica_id: ReplicaId(index), boot_id: BootId(0) });
    }

    pub fn attach_gateway(&mut self, name: &str) {
        if self.config.attachment.is_none_or(|holder| holder.gateway_id != GatewayId::from_name(name)) {
            self.config.writer.processes.clear();
        }
        self.config.revision.0 += 1;
        let generation = AttachmentGeneration(self.config.revision.0);
        self.config.attachment = Some(Attachment { gateway_id: GatewayId::from_name(name), generation });
    }

    /// Returns the reply of `destination`.
    pub fn handle_message(&mut self, destination: NodeId, message: Message) -> Option<Message> {
        match message {
            Message::ControlRequest(request) => Some(Message::ControlCommand(self.handle_control(*request)?.into())),
            Message::GuestRequest(request) if request.volume_id != self.config.volume_id => None,
            Message::GuestRequest(GuestRequest { body: GuestRequestBody::Backlog { .. }, .. }) => None,
            Message::GuestRequest(request) => {
                let (volume_id, stream_id) = (request.volume_id, request.stream_id);
                let body = self.handle_guest(destination, request);
                Some(Message::GuestReply(GuestReply { volume_id, stream_id, body }))
            }
            Message::Ping => Some(Message::Pong),
            message => panic!("a gateway sent message={message:?}"),
        }
    }

    fn handle_control(&mut self, request: ControlRequest) -> Option<ControlCommand> {
        let holder = self.config.attachment;
        match request {
            ControlRequest::ListVolumes { request_id, name } => {
                let volume = VolumeSummary::from(&self.config);
                let volumes = name.is_none_or(|name| name == "db").then_some(volume).into_iter().collect();
                return Some(ControlCommand::VolumeList { request_id, volumes });
            }
            ControlRequest::Attach { boot_id, request_id, name, is_forced, released_generation, .. } => {
                let result = if name != "db" {
                    Err(AttachError::UnknownVolume { name })
                } else if !is_forced
                    && holder.is_some_and(|holder| holder.gateway_id != GatewayId::from_name("gateway"))
                {
                    Err(AttachError::AttachedElsewhere { name })
                } else {
                    if request_id > self.last_attach_id {
                        self.last_attach_id = request_id;
                        if released_generation == holder.map(|holder| holder.generation) {
                            self.config.writer.processes.clear();
                        }
                        self.attach_gateway("gateway");
                    }
                    Ok(self.config.clone())
                };
                return Some(ControlCommand::AttachResult { boot_id, request_id, result });
            }
            ControlRequest::Detach { generation, .. }
                if holder.is_some_and(|holder| holder.generation == generation) =>
            {
                self.config.revision.0 += 1;
                self.config.attachment = None;
                self.config.writer.processes.clear();
            }
            ControlRequest::UpdateWriter { generation, update, .. }
                if holder.is_some_and(|holder| holder.generation == generation) =>
            {
                self.config.revision.0 += u64::from(self.config.apply_writer_update(false, &update));
            }
            ControlRequest::UpdateWriter { generation, update, .. }
                if self.config.standby.is_some_and(|standby| standby.generation == generation) =>
            {
                self.config.revision.0 += u64::from(self.config.apply_writer_update(true, &update));
            }
            ControlRequest::GatewayReport(_) => return None,
            ControlRequest::SuspectPrimary { epoch, .. } if epoch == self.config.epoch => return None,
            _ => {}
        }
        Some(ControlCommand::Volume(self.config.clone()))
    }

    fn handle_guest(&mut self, destination: NodeId, request: GuestRequest) -> GuestReplyBody {
        let stream_id = request.stream_id;
        let primary = self.config.primary.map(|primary| get_server(primary.replica_id.0));
        if primary != Some(destination) || stream_id.epoch != self.config.epoch {
            return GuestReplyBody::NotPrimary;
        }
        if self.config.attachment.is_some_and(|attachment| attachment.generation > stream_id.generation) {
            return GuestReplyBody::Fenced;
        }
        if let GuestRequestBody::GetSize { query_id } = request.body {
            return GuestReplyBody::Size { query_id, size_bytes: self.config.size_bytes };
        }
        if stream_id > self.stream_id {
            match request.body {
                GuestRequestBody::Open { last_saved } => assert!(last_saved <= self.last_saved),
                GuestRequestBody::OpenStandby => assert!(self.config.standby.is_some()),
                _ => panic!("a request preceded `Opened`"),
            }
            self.stream_id = stream_id;
            self.request_count = Some(0);
        }
        let Some(count) = self.request_count.filter(|_| stream_id == self.stream_id) else {
            return GuestReplyBody::StreamClosed;
        };
        match request.body {
            GuestRequestBody::Open { .. } | GuestRequestBody::OpenStandby => GuestReplyBody::Opened,
            GuestRequestBody::Ping { request_count } if request_count <= count => {
                GuestReplyBody::Pong { reply_count: count }
            }
            GuestRequestBody::Operation { sequence, operation } if sequence == count + 1 => {
                self.request_count = Some(sequence);
                let result = self.execute_operation(operation);
                let saved_lsn = if self.last_saved.epoch == self.config.epoch { self.last_saved.lsn } else { Lsn(0) };
                GuestReplyBody::Completed { reply_sequence: sequence, sequence, saved_lsn, result }
            }
            _ => {
                self.request_count = None;
                GuestReplyBody::StreamClosed
            }
        }
    }

    fn execute_operation(&mut self, operation: Operation) -> Result<OperationOutput, OperationError> {
        let get_blocks = |offset: u64, length: u64, max_length| {
            assert!((1..=max_length).contains(&length), "length={length}");
            offset / BLOCK_BYTES..(offset + length).div_ceil(BLOCK_BYTES)
        };
        match operation {
            Operation::Read { offset, length } => {
                let blocks = get_blocks(offset, length, MAX_TRANSFER_BYTES);
                let data: Vec<&[u8]> = blocks.map(|index| self.get_block(index)).collect();
                return Ok(OperationOutput::Blocks(Payload::new(
                    data.concat().into(),
                    self.config.lineage_id,
                    offset - offset % BLOCK_BYTES,
                )));
            }
            Operation::GetAllocation { offset, length } | Operation::GetChanges { offset, length, .. } => {
                let blocks = get_blocks(offset, length, MAX_RANGE_BYTES);
                let runs =
                    blocks.map(|index| AllocationRun { block_count: 1, has_data: self.blocks.contains_key(&index) });
                return Ok(OperationOutput::Allocation(runs.collect()));
            }
            Operation::Write { offset, payload } if !payload.is_valid(self.config.lineage_id, offset) => {
                return Err(OperationError::ChecksumMismatch);
            }
            Operation::Write { offset, payload } => {
                get_blocks(offset, payload.data.len() as u64, MAX_TRANSFER_BYTES);
                self.write_bytes(offset, &payload.data);
            }
            Operation::Trim { offset, length } => {
                let blocks = get_blocks(offset, length, MAX_RANGE_BYTES);
                if (offset | length).is_multiple_of(BLOCK_BYTES) {
                    self.blocks.retain(|index, _| !blocks.contains(index));
                } else {
                    assert_eq!(blocks.count(), 1, "partial trim offset={offset} length={length} spans blocks");
                    self.write_bytes(offset, &vec![0; length as usize]);
                }
            }
        }
        self.last_saved = Position { epoch: self.config.epoch, lsn: self.last_saved.lsn.next() };
        Ok(OperationOutput::Saved(self.last_saved))
    }

    pub fn get_block(&self, index: u64) -> &[u8] {
        self.blocks.get(&index).map_or(&[0; BLOCK_SIZE], Vec::as_slice)
    }

    fn write_bytes(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let block = self.blocks.entry(offset / BLOCK_BYTES).or_insert_with(|| vec![0; BLOCK_SIZE]);
            offset += std::io::Read::read(&mut data, &mut block[(offset % BLOCK_BYTES) as usize..]).unwrap() as u64;
        }
    }
}
