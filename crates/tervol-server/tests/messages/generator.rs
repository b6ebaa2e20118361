//! Turns bytes into messages. Most values fit the replica's state, so that they pass its fences; the rest are extreme.

use std::ops::Range;
use std::sync::Arc;

use tervol_protocol::*;
use tervol_server::ReplicaSnapshot;

/// The first is the server under test. Each holds the replica with its index as the ID.
pub const SERVER_NAMES: [&str; 3] = ["a", "b", "c"];
pub const BOOT_ID: BootId = BootId(1);
const VOLUME_ID: VolumeId = VolumeId(1);
const EXTREME_VALUES: [u64; 10] =
    [0, 255, 257, END_REGION, u32::MAX as u64, 1 << 32, 1 << 61, 1 << 63, u64::MAX - 1, u64::MAX];

pub struct Generator<'a> {
    input: &'a [u8],
    pub replica: Option<ReplicaSnapshot>,
    revision: u64,
    epoch: Epoch,
    /// The index of the learner, if there is one. Its session ID is the revision.
    learner_index: Option<usize>,
    stream_sequence: u64,
    request_count: u64,
}

impl<'a> Generator<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Self {
            input,
            replica: None,
            revision: 0,
            epoch: Epoch(0),
            learner_index: None,
            stream_sequence: 0,
            request_count: 0,
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.input.is_empty()
    }

    pub fn choose_index(&mut self, count: usize) -> usize {
        self.input.split_off_first().map_or(0, |byte| usize::from(*byte) % count)
    }

    fn choose_flag(&mut self) -> bool {
        self.choose_index(2) == 1
    }

    fn choose_near(&mut self, expected: u64) -> u64 {
        match self.choose_index(256) {
            0..216 => expected,
            index @ 216..236 => expected.saturating_add_signed([-3, -2, -1, 1, 2][index % 5]),
            index => EXTREME_VALUES[index % EXTREME_VALUES.len()],
        }
    }

    fn choose_below(&mut self, count: usize) -> u64 {
        let index = self.choose_index(count);
        self.choose_near(index as u64)
    }

    fn get_last_lsn(&self) -> u64 {
        self.replica.as_ref().map_or(0, |replica| replica.last_position.lsn.0)
    }

    fn choose_lsn(&mut self) -> Lsn {
        let lag = self.choose_index(6).saturating_sub(3) as u64;
        Lsn(self.choose_near(self.get_last_lsn().saturating_sub(lag)))
    }

    fn choose_position(&mut self) -> Position {
        let lag = self.choose_index(3) as u64;
        Position { epoch: Epoch(self.choose_near(self.epoch.0.saturating_sub(lag))), lsn: self.choose_lsn() }
    }

    fn choose_block(&mut self) -> u64 {
        let block = self.choose_index(8) as u64 * 127;
        self.choose_near(block)
    }

    fn choose_range(&mut self, start: u64) -> Range<u64> {
        let length = 1 + self.choose_index(3) as u64;
        start..self.choose_near(start.saturating_add(length))
    }

    fn choose_blocks(&mut self) -> Range<u64> {
        let start = self.choose_block();
        self.choose_range(start)
    }

    fn choose_regions(&mut self) -> Range<u64> {
        let start = self.choose_below(4);
        self.choose_range(start)
    }

    fn choose_snapshot(&mut self) -> SnapshotId {
        SnapshotId(self.choose_below(3))
    }

    pub fn choose_peer(&mut self) -> (NodeId, usize) {
        let index = 1 + self.choose_index(2);
        (NodeId::Server(ServerId::from_name(SERVER_NAMES[index])), index)
    }

    fn generate_list<Item>(&mut self, generate_item: impl Fn(&mut Self) -> Item) -> Vec<Item> {
        (0..self.choose_index(4)).map(|_| generate_item(self)).collect()
    }

    fn generate_payload(&mut self, offset: u64, block_count: u64) -> Payload {
        let length = self.choose_near(block_count.saturating_mul(BLOCK_BYTES)).min(3 * BLOCK_BYTES);
        let mut payload = Payload::new(vec![7; length as usize].into(), LineageId(VOLUME_ID.0), offset);
        payload
            .checksums
            .resize(self.choose_near(payload.get_block_count()).min(300) as usize, BlockChecksum::default());
        payload
    }

    fn generate_versions(&mut self) -> BlockVersions {
        let runs = self.generate_list(|generator| VersionRun {
            first_block: generator.choose_block(),
            block_count: generator.choose_near(1) as u32,
            stamp: generator.choose_lsn(),
            has_data: generator.choose_flag(),
        });
        let block_count = runs.iter().filter(|run| run.has_data).map(|run| u64::from(run.block_count)).sum();
        let Payload { data, checksums } = self.generate_payload(0, block_count);
        let mut versions = BlockVersions::new(runs, data, LineageId(VOLUME_ID.0));
        versions.payload.checksums.resize(checksums.len(), BlockChecksum::default());
        versions
    }

    fn generate_record(&mut self, lsn: u64) -> Arc<Record> {
        let body = match self.choose_index(13) {
            0..3 => {
                let first_block = self.choose_block();
                RecordBody::Write {
                    first_block,
                    payload: self.generate_payload(first_block.wrapping_mul(BLOCK_BYTES), 2),
                }
            }
            3 => RecordBody::Trim { blocks: self.generate_list(Self::choose_blocks) },
            4 => RecordBody::Attach { generation: AttachmentGeneration(self.choose_near(1)) },
            5 => RecordBody::EpochStart,
            6 => RecordBody::Omitted,
            7 | 8 => RecordBody::CreateSnapshot { id: self.choose_snapshot() },
            9 => RecordBody::DeleteSnapshot { id: self.choose_snapshot().into() },
            10 => RecordBody::Rollback { id: self.choose_snapshot() },
            _ => RecordBody::Digest {
                audience: [DigestAudience::Members, DigestAudience::Learner(SessionId(self.revision))]
                    [self.choose_index(2)],
                scope: match self.choose_index(3) {
                    0 => DigestScope::Barrier,
                    1 => DigestScope::Blocks { regions: self.choose_regions() },
                    _ => DigestScope::Content { regions: self.choose_regions(), watermark: self.choose_lsn() },
                },
            },
        };
        let position = Position { epoch: Epoch(self.choose_near(self.epoch.0)), lsn: Lsn(self.choose_near(lsn)) };
        Arc::new(Record { position, body })
    }

    fn generate_watermarks(&mut self) -> Vec<Watermark> {
        self.generate_list(|generator| Watermark { end_region: generator.choose_below(8), lsn: generator.choose_lsn() })
    }

    fn generate_progress(&mut self) -> BaseProgress {
        let [copied_region, sent_region_count, written_bytes, window_bytes] =
            [2, 4, 200, 200].map(|count| self.choose_below(count));
        BaseProgress {
            read_region: self.choose_below(4),
            copied_region,
            sent_region_count,
            written_bytes,
            window_bytes,
            ..Default::default()
        }
    }

    fn get_learner_session(&self) -> Session {
        Session { epoch: self.epoch, id: SessionId(self.revision) }
    }

    fn generate_primary_message(&mut self) -> PrimaryMessage {
        match self.choose_index(11) {
            0..4 => PrimaryMessage::Append(Append {
                previous_lsn: self.choose_lsn(),
                records: (1..=self.choose_index(4) as u64)
                    .map(|index| self.generate_record(self.get_last_lsn().saturating_add(index)))
                    .collect(),
                commit_lsn: self.choose_lsn(),
                released_lsn: self.choose_lsn(),
                acknowledged_lsn: Lsn(self.choose_near(0)),
                round: self.choose_below(3),
                probe_sequence: self.choose_below(8),
                is_reply_requested: self.choose_flag(),
                is_replay: self.choose_index(16) == 1,
                confirmation: (self.choose_index(4) == 1)
                    .then(|| tervol_protocol::Confirmation { boot_id: None, required_lsn: self.choose_lsn() }),
            }),
            4 | 5 => PrimaryMessage::MatchLog {
                history: [Position::default()].into_iter().chain(self.generate_list(Self::choose_position)).collect(),
                last_lsn: self.choose_lsn(),
            },
            6 => PrimaryMessage::StartRebuild(StartRebuild {
                base: self.choose_position(),
                state: VolumeState {
                    size_bytes: self.choose_near(MAX_VOLUME_BYTES),
                    lineage_id: LineageId(VOLUME_ID.0),
                    ..VolumeState::default()
                },
                history: [self.choose_position()].into_iter().collect(),
                is_base_current: self.choose_flag(),
                recopy_regions: self.choose_flag().then(|| self.choose_regions()),
            }),
            7 => PrimaryMessage::BaseChunk {
                sequence: self.choose_below(4),
                versions: self.generate_versions(),
                flow: tervol_protocol::ChunkFlow { is_urgent: self.choose_flag(), is_last_of_read: self.choose_flag() },
            },
            8 if self.choose_flag() => PrimaryMessage::HedgedRead(tervol_protocol::HedgedRead {
                read_id: self.choose_below(4),
                blocks: self.choose_blocks(),
                commit_lsn: self.choose_lsn(),
            }),
            8 if self.choose_flag() => PrimaryMessage::Copied {
                ranges: self.generate_list(Self::choose_regions),
                copied_count: self.choose_below(4),
                total_count: self.choose_below(8),
            },
            8 => PrimaryMessage::Verified { end_region: self.choose_below(4) },
            9 => PrimaryMessage::ServeBase(Box::new(BaseAssignment {
                session: self.get_learner_session(),
                image: BaseImage { base_lsn: self.choose_lsn(), watermarks: self.generate_watermarks() },
                lane_id: self.choose_below(3),
                ranges: self.generate_list(Self::choose_regions),
                limits: BaseLimits {
                    is_overdue: self.choose_flag(),
                    is_log_lane_congested: self.choose_flag(),
                    is_urgent: self.choose_flag(),
                    is_paused: self.choose_index(16) == 1,
                },
            })),
            _ => PrimaryMessage::CompleteRebuild,
        }
    }

    fn generate_follower_message(&mut self) -> FollowerMessage {
        match self.choose_index(17) {
            0..6 => FollowerMessage::Acknowledge(Acknowledgment {
                window_bytes: 1 << 20,
                boot_id: Some(tervol_protocol::BootId(self.choose_below(2))),
                durable_lsn: self.choose_lsn(),
                digest_step_count: 1,
                unconverted_region_count: self.choose_near(0),
                is_verified: Some(true),
                config_revision: None,
                base_lane_count: 0,
                is_copy_paused: self.choose_index(16) == 1,
                probe_sequence: self.choose_below(8),
                is_disk_full: self.choose_index(16) == 1,
                is_trim_reserve_exhausted: self.choose_index(16) == 1,
                is_wal_exhausted: self.choose_index(16) == 1,
                is_purge_expected: self.choose_index(16) == 1,
            }),
            6 => FollowerMessage::Gap { round: self.choose_below(6), last_lsn: self.choose_lsn() },
            7 => [FollowerMessage::RebuildRequired, FollowerMessage::SessionUnknown][self.choose_index(2)].clone(),
            8 | 9 => FollowerMessage::RebuildStarted {
                is_old_data_trusted: self.choose_flag(),
                verified_watermarks: self.generate_watermarks(),
                copied_watermarks: self.generate_watermarks(),
                is_suspect: self.choose_flag(),
            },
            10 => FollowerMessage::BaseChunkWritten {
                sequences: self.choose_below(4)..self.choose_below(8),
                is_cpu_saturated: false,
            },
            11 | 12 => FollowerMessage::Digest {
                lsn: self.choose_lsn(),
                digest: self.choose_flag().then(Digest::default),
                blocks: vec![tervol_protocol::BlockDigest::Intact(1); self.choose_index(3)],
            },
            13 => FollowerMessage::BaseChunkReceived(tervol_protocol::ChunkReceipt {
                sequence: self.choose_below(4),
                delay_microseconds: self.choose_lsn().0,
                has_guest_traffic: self.choose_flag(),
                path_count: self.choose_lsn().0 as u32,
                reference_microseconds: self.choose_lsn().0 as u32,
                tolerated_microseconds: self.choose_lsn().0 as u32,
            }),
            14 | 15 => FollowerMessage::BaseProgress {
                session: self.get_learner_session(),
                lane_id: self.choose_below(3),
                progress: self.choose_flag().then(|| self.generate_progress()),
            },
            _ if self.choose_flag() => FollowerMessage::HedgedBlocks {
                read_id: self.choose_below(4),
                applied_lsn: self.choose_lsn(),
                payload: self.generate_payload(0, 1),
            },
            _ => FollowerMessage::RebuildCompleted,
        }
    }

    fn generate_guest_request(&mut self) -> GuestRequest {
        let body = match self.choose_index(12) {
            0 => {
                self.stream_sequence += 1;
                self.request_count = 0;
                GuestRequestBody::Open { last_saved: Position { epoch: self.epoch, ..self.choose_position() } }
            }
            1 => GuestRequestBody::Ping { request_count: self.choose_near(self.request_count) },
            index => {
                let offset = self.choose_block().wrapping_mul(BLOCK_BYTES);
                let (offset, length) = (self.choose_near(offset), self.choose_near(BLOCK_BYTES));
                let operation = match index {
                    2 | 3 => Operation::Read { offset, length },
                    4 => Operation::Trim { offset, length },
                    5 => Operation::GetAllocation { offset, length },
                    _ => Operation::Write { offset, payload: self.generate_payload(offset, 1) },
                };
                self.request_count += 1;
                GuestRequestBody::Operation { sequence: self.choose_near(self.request_count), operation }
            }
        };
        let (epoch, generation) = (Epoch(self.choose_near(self.epoch.0)), AttachmentGeneration(self.choose_near(1)));
        GuestRequest {
            volume_id: VOLUME_ID,
            stream_id: StreamId { epoch, generation, sequence: self.stream_sequence },
            body,
        }
    }

    fn generate_reader_request(&mut self) -> ReaderRequest {
        let offset = self.choose_block().wrapping_mul(BLOCK_BYTES);
        let (offset, length) = (self.choose_near(offset), self.choose_near(BLOCK_BYTES));
        let operation = match self.choose_index(4) {
            0 => Operation::Read { offset, length },
            1 => Operation::GetAllocation { offset, length },
            2 => Operation::GetChanges { offset, length, base_id: self.choose_snapshot() },
            _ => Operation::Trim { offset, length },
        };
        let tag = ReaderTag { reader_id: 1, sequence: self.choose_index(4) as u64, attempt: 0 };
        ReaderRequest { volume_id: VOLUME_ID, snapshot_id: self.choose_snapshot(), tag, operation }
    }

    fn generate_fence<Body>(&mut self, follower_index: usize, body: Body) -> Fenced<Body> {
        let id =
            SessionId(self.choose_near(if self.learner_index == Some(follower_index) { self.revision } else { 0 }));
        // A later epoch is rare, because the replica then refuses everything else.
        let epoch = if self.choose_index(16) == 1 { Epoch(self.choose_near(self.epoch.0)) } else { self.epoch };
        Fenced {
            volume_id: VOLUME_ID,
            replica_id: ReplicaId(follower_index as u64),
            session: Session { epoch, id },
            body,
        }
    }

    pub fn generate_message(&mut self) -> (NodeId, Message) {
        let (peer, peer_index) = self.choose_peer();
        let is_primary = self.replica.as_ref().is_some_and(|replica| replica.primary_report.is_some());
        let volume_id = VOLUME_ID;
        match (self.choose_index(32), is_primary) {
            (0 | 1, _) => {
                let (blocks, current_lsn) = (self.choose_blocks(), self.choose_flag().then(|| self.choose_lsn()));
                let message = match self.choose_flag() {
                    true => RepairMessage::Request { volume_id, blocks },
                    false => RepairMessage::Reply {
                        volume_id,
                        replica_id: ReplicaId(self.choose_below(5)),
                        end_block: blocks.end,
                        blocks,
                        current_lsn,
                        known_lsns: self.choose_flag().then(|| self.choose_lsn()..=self.choose_lsn()),
                        versions: self.generate_versions(),
                    },
                };
                (peer, Message::Repair(message))
            }
            (2, _) => {
                let command = match self.choose_flag() {
                    true => ControlCommand::Verify { volume_id, verify_id: self.choose_below(3) },
                    false => ControlCommand::PrepareHandover {
                        volume_id,
                        epoch: self.epoch,
                        target: ReplicaId(self.choose_below(3)),
                    },
                };
                (NodeId::Controller, Message::ControlCommand(Box::new(command)))
            }
            (6 | 7, _) => (
                NodeId::Gateway(GatewayId(1)).with_gateway_shard(Default::default()),
                Message::ReaderRequest(self.generate_reader_request()),
            ),
            (3, _) | (6.., false) => {
                let body = self.generate_primary_message();
                (peer, Message::Primary(self.generate_fence(0, body)))
            }
            (4, _) | (18.., true) => {
                let body = self.generate_follower_message();
                (peer, Message::Follower(self.generate_fence(peer_index, body)))
            }
            _ => (
                NodeId::Gateway(GatewayId(1)).with_gateway_shard(Default::default()),
                Message::GuestRequest(self.generate_guest_request()),
            ),
        }
    }

    /// Returns a config that a controller could publish: a new epoch, with any roles.
    pub fn generate_assignments(&mut self) -> Message {
        let is_new = self.revision == 0;
        self.revision += 1;
        self.epoch = Epoch(self.epoch.0 + 1);
        let primary_index = self.choose_index(2);
        self.learner_index =
            Some(self.choose_index(4)).filter(|index| *index != primary_index && *index < 3 && !is_new);
        let actions = [SnapshotAction::Create, SnapshotAction::Delete, SnapshotAction::Rollback];
        let action = actions.get(self.choose_index(4)).map(|create_action| create_action(self.choose_snapshot()));
        let get_location = |index: usize| ReplicaLocation {
            replica_id: ReplicaId(index as u64),
            server_id: ServerId::from_name(SERVER_NAMES[index]),
            address: String::new(),
        };
        let (revision, session_id) = (Revision(self.revision), Some(SessionId(self.revision)));
        let member_indexes = (0..3).filter(|index| Some(*index) != self.learner_index);
        let create_learner = |index| Learner { session_id, ..Learner::new(get_location(index)) };
        let members = member_indexes.map(|index| Member { location: get_location(index), has_vote: true }).collect();
        let config = VolumeConfig {
            snapshot_operation: action.map(|action| SnapshotOperation { id: Revision(1), action }),
            readers: vec![GatewayId(1)],
            revision,
            epoch: self.epoch,
            config_version: ConfigVersion(self.revision),
            primary: Some(Primary { replica_id: ReplicaId(primary_index as u64), boot_id: BOOT_ID }),
            is_new,
            learners: self.learner_index.into_iter().map(create_learner).collect(),
            attachment: Some(Attachment { gateway_id: GatewayId(1), generation: AttachmentGeneration(1) }),
            ..VolumeConfig::new(Default::default(), VOLUME_ID, "volume".into(), MAX_VOLUME_BYTES, members)
        };
        Message::ControlCommand(Box::new(ControlCommand::Assignments {
            unclaimed_ids: Vec::new(),
            cluster_id: Default::default(),
            boot_id: BOOT_ID,
            position: TimelinePosition { revision, ..Default::default() },
            configs: vec![config],
        }))
    }
}
