//! Reads and sends the image that is frozen at the base LSN: the blocks with `watermark < stamp <= base_lsn`.

use std::collections::{BTreeMap, VecDeque};

use tervol_protocol::{
    BLOCK_BYTES, BlockVersions, END_REGION, Lane, Lsn, PrimaryMessage, Session, Timestamp, Watermark, get_region_blocks,
};

use super::pacing::{MAX_WINDOW_BYTES, NetworkWindow};
use super::versions;
use super::watermarks::find_watermark;
use crate::primary::link::Endpoint;
use crate::{Context, Job, JobTag, ServerState};

const MAX_BUFFERED_REGIONS: usize = 4;
const MAX_CHUNKS_IN_FLIGHT: usize = 256;
/// Bounds what waits for the learner's disk.
const MAX_UNWRITTEN_BYTES: u64 = 8 << 20;

struct SentChunk {
    region: u64,
    byte_count: u64,
    send_time: Timestamp,
    is_received: bool,
}

pub(crate) struct BaseLane {
    base_lsn: Lsn,
    watermarks: Vec<Watermark>,
    next_region: u64,
    /// Ascending regions with their unsent versions; `None` while the read is in flight.
    buffers: VecDeque<(u64, Option<BlockVersions>)>,
    sent_chunks: BTreeMap<u64, SentChunk>,
    chunk_count: u64,
    unreceived_bytes: u64,
    pub window: NetworkWindow,
    pub sent_bytes: u64,
    pub acknowledged_bytes: u64,
    pub sent_region_count: u64,
}

impl BaseLane {
    pub fn new(now: Timestamp, base_lsn: Lsn, watermarks: Vec<Watermark>) -> Self {
        Self {
            base_lsn,
            watermarks,
            next_region: 0,
            buffers: VecDeque::new(),
            sent_chunks: BTreeMap::new(),
            chunk_count: 0,
            unreceived_bytes: 0,
            window: NetworkWindow::new(now),
            sent_bytes: 0,
            acknowledged_bytes: 0,
            sent_region_count: 0,
        }
    }

    /// The learner has written all regions before this one.
    pub fn get_copied_region(&self) -> u64 {
        let unacknowledged_region = self.sent_chunks.first_key_value().map(|(_, chunk)| chunk.region);
        unacknowledged_region.or(self.buffers.front().map(|buffer| buffer.0)).unwrap_or(self.next_region)
    }

    pub fn is_timed_out(&self, server: &ServerState) -> bool {
        let oldest_chunk = self.sent_chunks.values().next();
        oldest_chunk.is_some_and(|chunk| server.get_elapsed(chunk.send_time) > 5 * server.failure_timeout)
    }

    /// The primary must have applied the base LSN. A region allocated later holds only log-lane blocks.
    pub fn start_reads(&mut self, context: &mut Context, session: Session) {
        while self.buffers.len() < MAX_BUFFERED_REGIONS && self.next_region < END_REGION {
            let Some(region) = context.io.find_allocated_region(self.next_region) else {
                self.next_region = END_REGION;
                return;
            };
            self.next_region = region + 1;
            // Stamp 0 is included in a full copy, so that it replaces the learner's unreadable metadata.
            let watermark = find_watermark(&self.watermarks, region).lsn;
            let stamps = if watermark.0 == 0 { watermark } else { watermark.next() }..=self.base_lsn;
            let job = Job::ReadVersions { blocks: get_region_blocks(region..region + 1), stamps };
            context.io.start_job(JobTag::BaseRead { session, region }, job);
            self.buffers.push_back((region, None));
        }
    }

    pub fn handle_read_result(&mut self, region: u64, versions: BlockVersions) {
        if let Some(buffer) = self.buffers.iter_mut().find(|buffer| buffer.0 == region) {
            buffer.1 = Some(versions);
        }
    }

    /// Sends the next chunk if the window allows it, or if `is_overdue`. Returns whether it made progress.
    pub fn send_chunk(&mut self, context: &mut Context, endpoint: &Endpoint, is_overdue: bool) -> bool {
        let server = &mut *context.server;
        let Some((region, Some(unsent))) = self.buffers.front_mut() else { return false };
        if !unsent.runs.is_empty() {
            let window_bytes = if is_overdue { MAX_WINDOW_BYTES } else { self.window.get_window_bytes(server) };
            let chunk_bytes = self.window.get_chunk_bytes(server);
            if self.unreceived_bytes + chunk_bytes > window_bytes
                || self.sent_bytes - self.acknowledged_bytes >= MAX_UNWRITTEN_BYTES
                || self.sent_chunks.len() >= MAX_CHUNKS_IN_FLIGHT
            {
                return false;
            }
            let versions = versions::split_front(unsent, (chunk_bytes / BLOCK_BYTES) as usize);
            let byte_count = versions::get_size_bytes(&versions);
            server.pacer.record_send(server.now, byte_count, server.settings.max_bytes_per_second);
            server.counters.base_lane_bytes_sent += byte_count;
            self.unreceived_bytes += byte_count;
            self.sent_bytes += byte_count;
            self.chunk_count += 1;
            self.sent_chunks.insert(self.chunk_count, SentChunk { region: *region, byte_count, send_time: server.now, is_received: false });
            endpoint.send(context, Lane::Base, PrimaryMessage::BaseChunk { sequence: self.chunk_count, versions });
        }
        if unsent.runs.is_empty() {
            self.buffers.pop_front();
            self.sent_region_count += 1;
        }
        true
    }

    pub fn handle_receipt(&mut self, server: &ServerState, sequence: u64, has_guest_traffic: bool) {
        let Some(chunk) = self.sent_chunks.get_mut(&sequence).filter(|chunk| !chunk.is_received) else { return };
        chunk.is_received = true;
        let is_window_full = 2 * self.unreceived_bytes >= self.window.get_window_bytes(server);
        self.unreceived_bytes -= chunk.byte_count;
        let has_guest = has_guest_traffic || server.has_guest_traffic();
        self.window.handle_receipt(server.now, chunk.send_time, chunk.byte_count, has_guest, is_window_full);
    }

    pub fn handle_written_chunk(&mut self, sequence: u64) {
        if let Some(chunk) = self.sent_chunks.remove(&sequence) {
            self.unreceived_bytes -= if chunk.is_received { 0 } else { chunk.byte_count };
            self.acknowledged_bytes += chunk.byte_count;
        }
    }
}
