//! Reads and sends the image that is frozen at the base LSN: the blocks with `watermark < stamp <= base_lsn`.
//!
//! Stamps are equal on all replicas, so any member that has applied the base LSN can serve it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tervol_protocol::{
    BLOCK_BYTES, BLOCKS_PER_REGION, BaseImage, BaseLimits, BaseProgress, BlockVersions, END_REGION, FollowerMessage,
    Lane, Lsn, PrimaryMessage, REGION_BYTES, Timestamp, get_region_blocks,
};

use super::known_versions::KnownVersions;
use super::versions;
use super::watermarks::find_watermark;
use super::window::{MAX_WINDOW_BYTES, NetworkWindow};
use crate::primary::link::Endpoint;
use crate::{Context, Job, JobOutput, JobTag, ServerState};

const MAX_BUFFERED_REGIONS: usize = 8;
pub(super) const MAX_CHUNKS_IN_FLIGHT: usize = 1024;
/// The chunks of a lane that is behind its schedule are at least this large.
const OVERDUE_CHUNK_BYTES: u64 = 64 << 10;
/// Bounds what waits for the learner's disk.
const MAX_UNWRITTEN_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
struct SentChunk {
    region: u64,
    byte_count: u64,
    send_time: Timestamp,
}

/// The result of one read. A region needs several if snapshots keep more than one version of its blocks.
struct Buffer {
    region: u64,
    /// `None` while the read is in flight.
    unsent: Option<BlockVersions>,
    /// Where the region's next read must start, until it has started.
    continuation_block: Option<u64>,
}

pub(crate) struct BaseLane {
    pub endpoint: Endpoint,
    image: BaseImage,
    next_region: u64,
    /// In block order.
    buffers: VecDeque<Buffer>,
    /// The regions that were sent, at least in part, and have not matched yet.
    unverified_regions: VecDeque<u64>,
    /// By sequence.
    unreceived_chunks: VecDeque<(u64, SentChunk)>,
    unwritten_chunks: BTreeMap<u64, SentChunk>,
    /// When the oldest entry of each was last removed.
    receipt_progress_time: Timestamp,
    write_progress_time: Timestamp,
    is_congestion_unreported: bool,
    last_sequence: u64,
    last_read_bytes: u64,
    window: NetworkWindow,
    next_send_time: Timestamp,
    unreceived_bytes: u64,
    sent_bytes: u64,
    written_bytes: u64,
    sent_region_count: u64,
    /// On the primary: what was read for each region that no digest has covered yet.
    pub known_versions: Option<KnownVersions>,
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
            unreceived_chunks: VecDeque::new(),
            unwritten_chunks: BTreeMap::new(),
            receipt_progress_time: now,
            write_progress_time: now,
            is_congestion_unreported: false,
            // Differs from the sequences of an earlier lane of this session, whose replies may still arrive.
            last_sequence: now.0.as_micros() as u64,
            last_read_bytes: REGION_BYTES,
            window: NetworkWindow::new(now),
            next_send_time: now,
            unreceived_bytes: 0,
            sent_bytes: progress.written_bytes,
            written_bytes: progress.written_bytes,
            sent_region_count: progress.sent_region_count,
            known_versions: None,
            is_damaged: false,
        }
    }

    pub fn get_progress(&self, server: &ServerState) -> BaseProgress {
        let unwritten_region = self.unwritten_chunks.first_key_value().map(|(_, chunk)| chunk.region);
        BaseProgress {
            copied_region: unwritten_region
                .or(self.buffers.front().map(|buffer| buffer.region))
                .unwrap_or(self.next_region),
            sent_region_count: self.sent_region_count,
            written_bytes: self.written_bytes,
            window_bytes: self.window.get_window_bytes(server.settings.is_pacing_enabled),
        }
    }

    /// Returns whether the operator's rate limit delays the next chunk.
    fn is_rate_limited(&self, server: &ServerState) -> bool {
        server.settings.max_bytes_per_second.is_some() && self.next_send_time > server.now + Duration::from_millis(2)
    }

    /// A slow disk can queue chunks for longer than the timeout, so a chunk's time starts when it becomes the oldest.
    pub fn is_timed_out(&self, server: &ServerState) -> bool {
        let write_time =
            self.unwritten_chunks.values().next().map(|chunk| chunk.send_time.max(self.write_progress_time));
        let receipt_time =
            self.unreceived_chunks.front().map(|(_, chunk)| chunk.send_time.max(self.receipt_progress_time));
        write_time.into_iter().chain(receipt_time).any(|time| server.get_elapsed(time) > 5 * server.failure_timeout)
    }

    /// Returns true if the lane waits for the server's pacer or for the operator's limit.
    pub fn advance(&mut self, context: &mut Context, applied_lsn: Lsn, limits: BaseLimits) -> bool {
        if std::mem::take(&mut self.is_congestion_unreported) {
            self.endpoint.send(context, Lane::Foreground, PrimaryMessage::BaseLaneCongested);
        }
        self.unverified_regions
            .drain(..self.unverified_regions.partition_point(|&region| region < limits.verified_region));
        self.continue_reads(context);
        let is_waiting = self.send_chunks(context, limits);
        self.continue_reads(context);
        if applied_lsn >= self.image.base_lsn {
            self.start_reads(context);
        }
        is_waiting
    }

    fn send_chunks(&mut self, context: &mut Context, limits: BaseLimits) -> bool {
        while let Some(Buffer { region, unsent: Some(unsent), continuation_block: None }) = self.buffers.front() {
            if self.unverified_regions.back() != Some(region) {
                if self.unverified_regions.len() as u64 >= limits.max_unverified_count {
                    return false;
                }
                self.unverified_regions.push_back(*region);
            }
            if unsent.runs.is_empty() {
                let region = *region;
                self.buffers.pop_front();
                self.sent_region_count += u64::from(self.buffers.front().is_none_or(|next| next.region != region));
                continue;
            }
            // However busy the log lane is, both lanes together carry at most five times the volume.
            let passed_bytes = (self.sent_region_count * REGION_BYTES).max(self.sent_bytes);
            let scheduled_bytes = (self.image.region_count * REGION_BYTES + 9 * passed_bytes) / 2;
            let is_overdue =
                limits.log_lane_bytes + self.sent_bytes > scheduled_bytes.min(20 * self.sent_bytes + REGION_BYTES);
            let server = &mut *context.server;
            let is_pacing_enabled = server.settings.is_pacing_enabled;
            let chunk_bytes = self.window.get_chunk_bytes(is_pacing_enabled);
            // The log lane's window is large, so only an equal one gets a share of the link.
            let (window_bytes, chunk_bytes) = match is_overdue && limits.is_log_lane_congested {
                true => (MAX_WINDOW_BYTES, chunk_bytes.max(OVERDUE_CHUNK_BYTES)),
                false => (self.window.get_window_bytes(is_pacing_enabled), chunk_bytes),
            };
            if !is_overdue && limits.is_log_lane_congested
                || self.unreceived_bytes + chunk_bytes > window_bytes + window_bytes / 16
                || self.sent_bytes - self.written_bytes >= MAX_UNWRITTEN_BYTES
                || self.unwritten_chunks.len().max(self.unreceived_chunks.len()) >= MAX_CHUNKS_IN_FLIGHT
            {
                return false;
            }
            let is_paced = is_pacing_enabled && !is_overdue && server.has_guest_traffic();
            if self.is_rate_limited(server)
                || !server.pacer.egress.poll_turn(server.now, self.endpoint.volume_id, is_paced)
            {
                return true;
            }
            self.send_chunk(context, chunk_bytes);
        }
        false
    }

    /// A region that is allocated after the cursor has passed it holds only log-lane blocks.
    fn start_reads(&mut self, context: &mut Context) {
        // Reads far ahead of the network would only delay the read-backs that other rebuilds to this server wait for.
        let ahead_bytes =
            2 * REGION_BYTES + 4 * self.window.get_window_bytes(context.server.settings.is_pacing_enabled);
        let max_buffer_count =
            MAX_BUFFERED_REGIONS.min((ahead_bytes / self.last_read_bytes.clamp(1, REGION_BYTES)) as usize);
        while self.buffers.len() < max_buffer_count && self.next_region < END_REGION {
            let watermark = find_watermark(&self.image.watermarks, self.next_region);
            let end_region = watermark.end_region.min(END_REGION);
            let (region, unchanged_count) = context.io.find_changed_region(self.next_region..end_region, watermark.lsn);
            self.sent_region_count += unchanged_count;
            let Some(region) = region else {
                self.next_region = end_region;
                continue;
            };

            self.next_region = region + 1;
            let buffer = self.start_read(context, region * BLOCKS_PER_REGION);
            self.buffers.push_back(buffer);
        }
    }

    /// Only the first buffers are continued, which bounds their total number.
    fn continue_reads(&mut self, context: &mut Context) {
        for index in 0..self.buffers.len().min(MAX_BUFFERED_REGIONS / 2) {
            if let Some(first_block) = self.buffers[index].continuation_block.take() {
                let buffer = self.start_read(context, first_block);
                self.buffers.insert(index + 1, buffer);
            }
        }
    }

    fn start_read(&self, context: &mut Context, first_block: u64) -> Buffer {
        let region = first_block / BLOCKS_PER_REGION;
        // Stamp 0 is included in a full copy, so that it replaces the learner's unreadable metadata.
        let watermark = find_watermark(&self.image.watermarks, region).lsn;
        let stamps = if watermark.0 == 0 { watermark } else { watermark.next() }..=self.image.base_lsn;
        let job = Job::ReadVersions { blocks: first_block..get_region_blocks(region..region + 1).end, stamps };
        context.io.start_job(JobTag::BaseRead { session: self.endpoint.session, region }, job);
        Buffer { region, unsent: None, continuation_block: None }
    }

    pub fn handle_read_result(&mut self, region: u64, output: JobOutput) {
        if let (Some(known_versions), JobOutput::Versions { versions, .. }) = (&mut self.known_versions, &output) {
            known_versions.insert_versions(region, versions);
        }
        match (self.buffers.iter_mut().find(|buffer| buffer.region == region && buffer.unsent.is_none()), output) {
            (Some(buffer), JobOutput::Versions { versions, end_block }) => {
                self.last_read_bytes = versions::get_size_bytes(&versions);
                buffer.unsent = Some(versions);
                buffer.continuation_block = Some(end_block).filter(|block| block / BLOCKS_PER_REGION == region);
            }
            (buffer, _) => self.is_damaged |= buffer.is_some(),
        }
    }

    fn send_chunk(&mut self, context: &mut Context, max_bytes: u64) {
        let server = &mut *context.server;
        let Some(Buffer { region, unsent: Some(unsent), .. }) = self.buffers.front_mut() else { return };
        let versions = versions::split_front(unsent, (max_bytes / BLOCK_BYTES) as usize);
        let byte_count = versions::get_size_bytes(&versions);
        self.next_send_time =
            server.rate_limiter.reserve_time(server.now, byte_count, server.settings.max_bytes_per_second);
        server.pacer.egress.record_turn(server.now, byte_count);
        server.counters.base_lane_bytes_sent += byte_count;
        self.unreceived_bytes += byte_count;
        self.sent_bytes += byte_count;
        self.last_sequence += 1;
        let (sequence, chunk) = (self.last_sequence, SentChunk { region: *region, byte_count, send_time: server.now });
        self.unreceived_chunks.push_back((sequence, chunk));
        self.unwritten_chunks.insert(sequence, chunk);
        self.endpoint.send(context, Lane::Base, PrimaryMessage::BaseChunk { sequence, versions });
    }

    pub fn handle_reply(&mut self, server: &mut ServerState, reply: FollowerMessage) {
        match reply {
            FollowerMessage::BaseChunkReceived(mut receipt) => {
                let Ok(index) = self.unreceived_chunks.binary_search_by_key(&receipt.sequence, |entry| entry.0) else {
                    return;
                };
                let send_time = self.unreceived_chunks[index].1.send_time;
                let byte_count = self.unreceived_chunks.drain(..=index).map(|(_, chunk)| chunk.byte_count).sum();
                self.unreceived_bytes -= byte_count;
                self.receipt_progress_time = server.now;
                let is_learner_paced = receipt.has_guest_traffic;
                receipt.has_guest_traffic |= server.has_guest_traffic();
                if let Some(congestion) =
                    self.window.handle_receipt(server.now, &server.pacer, send_time, byte_count, receipt)
                {
                    server.pacer.handle_sender_congestion(server.now, congestion, is_learner_paced);
                    self.is_congestion_unreported = true;
                }
            }
            FollowerMessage::BaseChunkWritten { sequences } if !sequences.is_empty() => {
                if self.unwritten_chunks.keys().next().is_some_and(|oldest| sequences.contains(oldest)) {
                    self.write_progress_time = server.now;
                }
                let chunks = self.unwritten_chunks.extract_if(sequences, |_, _| true);
                self.written_bytes += chunks.map(|(_, chunk)| chunk.byte_count).sum::<u64>();
            }
            _ => {}
        }
    }
}
