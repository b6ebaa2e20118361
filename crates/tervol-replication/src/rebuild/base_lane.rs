//! Reads and sends the image that is frozen at the base LSN: the blocks with `watermark < stamp <= base_lsn`.
//!
//! Stamps are equal on all replicas, so any member that has applied the base LSN can serve it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tervol_protocol::{
    BLOCK_BYTES, BaseImage, BaseLimits, BaseProgress, BlockVersions, END_REGION, FollowerMessage, Lane, Lsn,
    PrimaryMessage, REGION_BYTES, Timestamp, get_region_blocks,
};

use super::pacing::{MAX_WINDOW_BYTES, NetworkWindow};
use super::versions;
use super::watermarks::find_watermark;
use crate::primary::link::Endpoint;
use crate::{Context, Job, JobOutput, JobTag, ServerState};

const MAX_BUFFERED_REGIONS: usize = 8;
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
    pub endpoint: Endpoint,
    image: BaseImage,
    next_region: u64,
    /// Ascending regions with their unsent versions; `None` while the read is in flight.
    buffers: VecDeque<(u64, Option<BlockVersions>)>,
    unverified_regions: VecDeque<u64>,
    sent_chunks: BTreeMap<u64, SentChunk>,
    last_sequence: u64,
    window: NetworkWindow,
    next_send_time: Timestamp,
    unreceived_bytes: u64,
    sent_bytes: u64,
    written_bytes: u64,
    sent_region_count: u64,
    /// A block of the image is damaged on this replica.
    pub is_damaged: bool,
}

impl BaseLane {
    /// Continues after `progress`.
    pub fn new(now: Timestamp, endpoint: Endpoint, image: BaseImage, progress: BaseProgress) -> Self {
        Self {
            endpoint,
            image,
            next_region: progress.copied_region,
            buffers: VecDeque::new(),
            unverified_regions: VecDeque::new(),
            sent_chunks: BTreeMap::new(),
            // Differs from the sequences of an earlier lane of this session, whose replies may still arrive.
            last_sequence: now.0.as_micros() as u64,
            window: NetworkWindow::new(now),
            next_send_time: now,
            unreceived_bytes: 0,
            sent_bytes: progress.written_bytes,
            written_bytes: progress.written_bytes,
            sent_region_count: progress.sent_region_count,
            is_damaged: false,
        }
    }

    pub fn get_progress(&self, server: &ServerState) -> BaseProgress {
        let unwritten_region = self.sent_chunks.first_key_value().map(|(_, chunk)| chunk.region);
        BaseProgress {
            copied_region: unwritten_region.or(self.buffers.front().map(|buffer| buffer.0)).unwrap_or(self.next_region),
            sent_region_count: self.sent_region_count,
            written_bytes: self.written_bytes,
            window_bytes: self.window.get_window_bytes(server),
        }
    }

    /// Returns whether the operator's rate limit delays the next chunk.
    fn is_rate_limited(&self, server: &ServerState) -> bool {
        server.settings.max_bytes_per_second.is_some() && self.next_send_time > server.now + Duration::from_millis(2)
    }

    pub fn is_timed_out(&self, server: &ServerState) -> bool {
        let oldest_chunk = self.sent_chunks.values().next();
        oldest_chunk.is_some_and(|chunk| server.get_elapsed(chunk.send_time) > 5 * server.failure_timeout)
    }

    /// Returns true if the lane waits for a pause to end.
    pub fn advance(&mut self, context: &mut Context, applied_lsn: Lsn, limits: BaseLimits) -> bool {
        let mut is_waiting = false;
        while !is_waiting && !self.buffers.is_empty() {
            // However busy the log lane is, both lanes together carry at most five times the volume.
            let scheduled_bytes = (self.image.region_count + 9 * self.sent_region_count) * REGION_BYTES / 2;
            let is_overdue =
                limits.log_lane_bytes + self.sent_bytes > scheduled_bytes.min(20 * self.sent_bytes + REGION_BYTES);
            let server = &*context.server;
            is_waiting = self.is_rate_limited(server) || !is_overdue && self.window.is_paused(server);
            if is_waiting || !is_overdue && limits.is_log_lane_congested || !self.send_chunk(context, is_overdue) {
                break;
            }
        }
        self.unverified_regions
            .drain(..self.unverified_regions.partition_point(|&region| region < limits.verified_region));
        if applied_lsn >= self.image.base_lsn {
            self.start_reads(context, limits.max_unverified_count);
        }
        is_waiting
    }

    /// A region that is allocated after the cursor has passed it holds only log-lane blocks.
    fn start_reads(&mut self, context: &mut Context, max_unverified_count: u64) {
        while self.buffers.len() < MAX_BUFFERED_REGIONS && self.next_region < END_REGION {
            let Some(region) = context.io.find_allocated_region(self.next_region) else {
                self.next_region = END_REGION;
                return;
            };
            if self.unverified_regions.len() as u64 >= max_unverified_count {
                return;
            }
            self.unverified_regions.push_back(region);
            self.next_region = region + 1;
            // Stamp 0 is included in a full copy, so that it replaces the learner's unreadable metadata.
            let watermark = find_watermark(&self.image.watermarks, region).lsn;
            let stamps = if watermark.0 == 0 { watermark } else { watermark.next() }..=self.image.base_lsn;
            let job = Job::ReadVersions { blocks: get_region_blocks(region..region + 1), stamps };
            context.io.start_job(JobTag::BaseRead { session: self.endpoint.session, region }, job);
            self.buffers.push_back((region, None));
        }
    }

    pub fn handle_read_result(&mut self, region: u64, output: JobOutput) {
        match (self.buffers.iter_mut().find(|buffer| buffer.0 == region && buffer.1.is_none()), output) {
            (Some(buffer), JobOutput::Versions(versions)) => buffer.1 = Some(versions),
            (buffer, _) => self.is_damaged |= buffer.is_some(),
        }
    }

    /// Sends the next chunk if the window allows it, or if `is_overdue`. Returns whether it made progress.
    fn send_chunk(&mut self, context: &mut Context, is_overdue: bool) -> bool {
        let server = &mut *context.server;
        let Some((region, Some(unsent))) = self.buffers.front_mut() else { return false };
        if !unsent.runs.is_empty() {
            let window_bytes = if is_overdue { MAX_WINDOW_BYTES } else { self.window.get_window_bytes(server) };
            let chunk_bytes = self.window.get_chunk_bytes(server);
            if self.unreceived_bytes + chunk_bytes > window_bytes
                || self.sent_bytes - self.written_bytes >= MAX_UNWRITTEN_BYTES
                || self.sent_chunks.len() >= MAX_CHUNKS_IN_FLIGHT
            {
                return false;
            }
            let versions = versions::split_front(unsent, (chunk_bytes / BLOCK_BYTES) as usize);
            let byte_count = versions::get_size_bytes(&versions);
            self.next_send_time =
                server.pacer.reserve_time(server.now, byte_count, server.settings.max_bytes_per_second);
            server.counters.base_lane_bytes_sent += byte_count;
            self.unreceived_bytes += byte_count;
            self.sent_bytes += byte_count;
            self.last_sequence += 1;
            let chunk = SentChunk { region: *region, byte_count, send_time: server.now, is_received: false };
            self.sent_chunks.insert(self.last_sequence, chunk);
            self.endpoint.send(
                context,
                Lane::Base,
                PrimaryMessage::BaseChunk { sequence: self.last_sequence, versions },
            );
        }
        if unsent.runs.is_empty() {
            self.buffers.pop_front();
            self.sent_region_count += 1;
        }
        true
    }

    pub fn handle_reply(&mut self, server: &ServerState, reply: FollowerMessage) {
        match reply {
            FollowerMessage::BaseChunkReceived { sequence, has_guest_traffic } => {
                let Some(chunk) = self.sent_chunks.get_mut(&sequence).filter(|chunk| !chunk.is_received) else {
                    return;
                };
                chunk.is_received = true;
                let is_window_full = self.unreceived_bytes + 2 * self.window.get_chunk_bytes(server)
                    > self.window.get_window_bytes(server);
                self.unreceived_bytes -= chunk.byte_count;
                let has_guest = has_guest_traffic || server.has_guest_traffic();
                self.window.handle_receipt(server.now, chunk.send_time, chunk.byte_count, has_guest, is_window_full);
            }
            FollowerMessage::BaseChunkWritten { sequence } => {
                let Some(chunk) = self.sent_chunks.remove(&sequence) else { return };
                self.unreceived_bytes -= if chunk.is_received { 0 } else { chunk.byte_count };
                self.written_bytes += chunk.byte_count;
            }
            _ => {}
        }
    }
}
