//! Reads and sends the image that is frozen at the base LSN: the blocks with `watermark < stamp <= base_lsn`.
//!
//! Stamps are equal on all replicas, so any member that has applied the base LSN can serve it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use tervol_flow::PathWindow;
use tervol_protocol::{
    BLOCK_BYTES, BLOCKS_PER_REGION, BaseImage, BaseLimits, BaseProgress, BlockVersions, Bottleneck, ChunkFlow,
    ClusterVersion, FollowerMessage, Lsn, MAX_CHUNK_REGION_COUNT, PrimaryMessage, REGION_BYTES, Timestamp,
    get_region_blocks,
};

use super::versions;
use super::wait_times::WaitTimes;
use super::watermarks::find_watermark;
use crate::link::FollowerEndpoint;
use crate::server::bulk_path::Chunk;
use crate::server::lane_counter::LaneCounter;
use crate::server::link_shaper::PathKey;
use crate::server::operator_limit::Reservation;
use crate::{Context, Job, JobOutput, JobTag, ServerState};

/// The low bits of a sequence count the chunks of its lane. The others identify the lane.
const CHUNK_INDEX_BITS: u32 = 36;
const MAX_BUFFERED_REGIONS: usize = 8;
/// Beyond two regions, a lane reads ahead at most what the operator's limit lets it send in this time.
const MAX_READ_AHEAD_MILLISECONDS: u64 = 250;
/// The learner writes the regions with less data together, unless the operator's limit delays the next one.
const MIN_SEPARATE_REGION_BYTES: u64 = 64 << 10;
/// A slow lane asks for the write of a part of a region after this fraction of its timeout.
const BATCH_TIMEOUT_DIVISOR: u32 = 5;
/// Regions count as sparse below this mean size.
const MAX_SPARSE_REGION_BYTES: u64 = 16 << 10;
/// A read of sparse regions keeps all blocks between them from being overwritten in place.
const MAX_SPARSE_SPAN_REGION_COUNT: u64 = 2048;
const MAX_CHUNKS_IN_FLIGHT: usize = 1024;
/// Bounds what waits for the learner's disk.
const MAX_UNWRITTEN_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy)]
struct SentChunk {
    region: u64,
    byte_count: u64,
    send_time: Timestamp,
}

/// The result of one read. A region needs several if snapshots keep more than one version of its blocks. Sparse regions share one.
struct Buffer {
    region: u64,
    /// Identifies the read, because an earlier lane of the session may have read another part of the region.
    first_block: u64,
    /// The read returns a prefix of the blocks before this one.
    end_block: u64,
    /// The changed regions that are sent once this buffer is. A continuation takes them over.
    region_count: u64,
    /// `None` while the read is in flight.
    unsent: Option<BlockVersions>,
    /// Where the read of the remaining blocks must start, until it has started.
    continuation_block: Option<u64>,
}

/// Reads far ahead of the network or of the operator's limit would only take memory, and delay the read-backs that other rebuilds
/// to this server wait for. A window can grow to its maximum under any `max_bytes_per_second`, so it is no bound on the rate.
fn compute_read_ahead_bytes(window_bytes: u64, max_bytes_per_second: Option<u64>) -> u64 {
    let rate_limited_bytes = max_bytes_per_second.map_or(u64::MAX, |rate| rate / 1000 * MAX_READ_AHEAD_MILLISECONDS);
    2 * REGION_BYTES + rate_limited_bytes.min(4 * window_bytes)
}

pub(crate) struct BaseLane {
    pub endpoint: FollowerEndpoint,
    image: BaseImage,
    /// The lane omits every block with data, so it copies no region.
    pub sends_only_trims: bool,
    /// Ascending.
    unread_ranges: VecDeque<Range<u64>>,
    /// The end of the last range.
    end_region: u64,
    /// In block order.
    buffers: VecDeque<Buffer>,
    /// Ascending by sequence.
    unreceived_chunks: VecDeque<(u64, SentChunk)>,
    unwritten_chunks: BTreeMap<u64, SentChunk>,
    /// When the oldest entry of each was last removed.
    receipt_progress_time: Timestamp,
    write_progress_time: Timestamp,
    /// Of the first chunk since the last one that has asked the learner to write.
    batch_start_time: Option<Timestamp>,
    has_learner_guest: bool,
    is_learner_saturated: bool,
    window_bytes: u64,
    wait_times: WaitTimes,
    last_sequence: u64,
    last_read_bytes: u64,
    /// The regions that were read since the last one that was not sparse.
    sparse_region_count: u64,
    reservation: Option<Reservation>,
    unreceived_bytes: u64,
    sent_bytes: u64,
    written_bytes: u64,
    sent_region_count: u64,
    /// The first blocks of the reads that have found damage.
    pub failed_reads: BTreeSet<u64>,
    _counter: LaneCounter,
}

impl BaseLane {
    pub fn new(server: &ServerState, endpoint: FollowerEndpoint, image: BaseImage) -> Self {
        let now = server.now;
        Self {
            endpoint,
            image,
            sends_only_trims: false,
            unread_ranges: VecDeque::new(),
            end_region: 0,
            buffers: VecDeque::new(),
            unreceived_chunks: VecDeque::new(),
            unwritten_chunks: BTreeMap::new(),
            receipt_progress_time: now,
            write_progress_time: now,
            batch_start_time: None,
            has_learner_guest: true,
            is_learner_saturated: false,
            window_bytes: 0,
            wait_times: WaitTimes::new(now),
            // Differs from the sequences of an earlier lane of this session, whose replies may still arrive.
            last_sequence: (now.0.as_micros() as u64) << CHUNK_INDEX_BITS,
            last_read_bytes: REGION_BYTES,
            sparse_region_count: 0,
            reservation: None,
            unreceived_bytes: 0,
            sent_bytes: 0,
            written_bytes: 0,
            sent_region_count: 0,
            failed_reads: BTreeSet::new(),
            _counter: server.link_shaper.lanes.clone(),
        }
    }

    /// Ignores the part of `regions` that precedes the end of an earlier range.
    pub fn add_range(&mut self, regions: Range<u64>) {
        if regions.end > self.end_region {
            self.unread_ranges.push_back(regions.start.max(self.end_region)..regions.end);
            self.end_region = regions.end;
        }
    }

    pub fn get_progress(&self) -> BaseProgress {
        let read_region = self.unread_ranges.front().map_or(self.end_region, |range| range.start);
        let unwritten_region = self.unwritten_chunks.first_key_value().map(|(_, chunk)| chunk.region);
        BaseProgress {
            read_region,
            copied_region: unwritten_region.or(self.buffers.front().map(|buffer| buffer.region)).unwrap_or(read_region),
            sent_region_count: self.sent_region_count,
            written_bytes: self.written_bytes,
            window_bytes: self.window_bytes,
            bottleneck: self.wait_times.get_bottleneck(),
        }
    }

    /// Returns whether the operator's rate limit delays the next chunk.
    fn is_rate_limited(&self, server: &ServerState) -> bool {
        self.reservation
            .is_some_and(|reservation| reservation.is_active(server.now, server.settings.max_bytes_per_second))
    }

    pub fn is_reading(&self) -> bool {
        self.buffers.iter().any(|buffer| buffer.unsent.is_none())
    }

    /// A slow disk can queue chunks for longer than the timeout, so a chunk's time starts when it becomes the oldest.
    pub fn is_timed_out(&self, server: &ServerState) -> bool {
        let write_time =
            self.unwritten_chunks.values().next().map(|chunk| chunk.send_time.max(self.write_progress_time));
        let receipt_time =
            self.unreceived_chunks.front().map(|(_, chunk)| chunk.send_time.max(self.receipt_progress_time));
        write_time.into_iter().chain(receipt_time).any(|time| server.get_elapsed(time) > server.timeouts.base_chunk)
    }

    /// Returns true if the lane waits for the operator's limit.
    pub fn send_due_chunks(&mut self, context: &mut Context, applied_lsn: Lsn, limits: BaseLimits) -> bool {
        self.continue_reads(context);
        // A lack of CPU time delays reads, receipts and writes alike.
        let bottleneck = match self.send_chunks(context.server, limits) {
            Bottleneck::SourceDisk | Bottleneck::Network if context.server.is_cpu_limited() => Bottleneck::SourceCpu,
            Bottleneck::TargetDisk | Bottleneck::Network if self.is_learner_saturated => Bottleneck::TargetCpu,
            bottleneck => bottleneck,
        };
        self.wait_times.start_wait(context.server.now, bottleneck);
        self.continue_reads(context);
        if applied_lsn >= self.image.base_lsn {
            self.start_reads(context);
        }
        bottleneck == Bottleneck::RateLimit
    }

    /// Returns what the next chunk waits for.
    fn send_chunks(&mut self, server: &mut ServerState, limits: BaseLimits) -> Bottleneck {
        while let Some(Buffer { region_count, unsent: Some(unsent), continuation_block: None, .. }) =
            self.buffers.front()
        {
            if unsent.runs.is_empty() {
                self.sent_region_count += region_count;
                self.buffers.pop_front();
                continue;
            }
            let path_key = PathKey { destination: self.endpoint.server_id, is_urgent: limits.is_urgent };
            let chunk_bytes;
            (self.window_bytes, chunk_bytes) = server.link_shaper.get_lane_limits(path_key);
            // The log lane's window is large, so only an equal one gets a share of the link.
            let is_window_ignored = match limits.is_log_lane_congested {
                true if limits.is_urgent || limits.is_overdue && !self.has_learner_guest => true,
                true if !limits.is_overdue && self.unreceived_bytes > 0 => return Bottleneck::LogLane,
                _ => false,
            };
            let window_bytes = if is_window_ignored { PathWindow::MAX_SIZE_BYTES } else { self.window_bytes };
            if self.unreceived_bytes >= window_bytes || self.unreceived_chunks.len() >= MAX_CHUNKS_IN_FLIGHT {
                return Bottleneck::Network;
            }
            if limits.is_paused
                || self.sent_bytes - self.written_bytes >= MAX_UNWRITTEN_BYTES
                || self.unwritten_chunks.len() >= MAX_CHUNKS_IN_FLIGHT
            {
                return Bottleneck::TargetDisk;
            }
            if self.is_rate_limited(server) {
                return Bottleneck::RateLimit;
            }
            self.send_chunk(server, path_key, chunk_bytes, is_window_ignored);
        }
        Bottleneck::SourceDisk
    }

    /// A region that is allocated after the cursor has passed it holds only log-lane blocks.
    fn start_reads(&mut self, context: &mut Context) {
        let ahead_bytes = compute_read_ahead_bytes(self.window_bytes, context.server.settings.max_bytes_per_second);
        let max_buffer_count =
            MAX_BUFFERED_REGIONS.min((ahead_bytes / self.last_read_bytes.clamp(1, REGION_BYTES)) as usize);
        let max_region_count = self.get_max_read_region_count(context.server);
        while self.buffers.len() < max_buffer_count
            && let Some(range) = self.unread_ranges.front_mut()
        {
            let watermark = find_watermark(&self.image.watermarks, range.start);
            let end_region = watermark.end_region.min(range.end);
            let (mut regions, mut region_count) = (range.start..range.start, 0);
            while region_count < max_region_count && range.start < end_region {
                let (region, unchanged_count) = context.io.find_changed_region(range.start..end_region, watermark.lsn);
                self.sent_region_count += unchanged_count;
                range.start = region.unwrap_or(end_region);
                let Some(region) = region else { break };
                if region_count == 0 {
                    regions.start = region;
                } else if region - regions.start >= MAX_SPARSE_SPAN_REGION_COUNT {
                    break;
                }
                (regions.end, range.start, region_count) = (region + 1, region + 1, region_count + 1);
            }
            self.unread_ranges.pop_front_if(|range| range.start == range.end);
            if region_count > 0 {
                let buffer = self.start_read(context, get_region_blocks(regions), region_count);
                self.buffers.push_back(buffer);
            }
        }
    }

    /// The next regions are probably sparse for as long as the last ones were. Under the operator's limit, the learner would wait long
    /// for a whole read, and an interrupted session would send it again.
    fn get_max_read_region_count(&self, server: &ServerState) -> u64 {
        if server.cluster_version < ClusterVersion::V8 || server.settings.max_bytes_per_second.is_some() {
            return 1;
        }
        // All buffers together then cover about half of those, which leaves regions to the other senders.
        let sparse_count = self.sparse_region_count.checked_sub(server.limits.min_sparse_region_count);
        sparse_count.map_or(1, |count| 2 + count / (2 * MAX_BUFFERED_REGIONS as u64)).min(MAX_CHUNK_REGION_COUNT as u64)
    }

    /// Only the first buffers are continued, which bounds their total number.
    fn continue_reads(&mut self, context: &mut Context) {
        for index in 0..self.buffers.len().min(MAX_BUFFERED_REGIONS / 2) {
            let buffer = &mut self.buffers[index];
            if let Some(first_block) = buffer.continuation_block.take() {
                let (blocks, region_count) = (first_block..buffer.end_block, std::mem::take(&mut buffer.region_count));
                let buffer = self.start_read(context, blocks, region_count);
                self.buffers.insert(index + 1, buffer);
            }
        }
    }

    pub fn repeat_failed_reads(&mut self, context: &mut Context) {
        let failed_reads = std::mem::take(&mut self.failed_reads);
        for buffer in self.buffers.iter().filter(|buffer| failed_reads.contains(&buffer.first_block)) {
            self.start_read(context, buffer.first_block..buffer.end_block, buffer.region_count);
        }
    }

    /// `blocks` have one watermark, and end with a region.
    fn start_read(&self, context: &mut Context, blocks: Range<u64>, region_count: u64) -> Buffer {
        let Range { start: first_block, end: end_block } = blocks;
        let region = first_block / BLOCKS_PER_REGION;
        // Stamp 0 is included in a full copy, so that it replaces the learner's unreadable metadata.
        let watermark = find_watermark(&self.image.watermarks, region).lsn;
        let stamps = if watermark.0 == 0 { watermark } else { watermark.next() }..=self.image.base_lsn;
        let job = match end_block - first_block > BLOCKS_PER_REGION {
            true => Job::ReadSparseRegions { blocks, stamps },
            false => Job::ReadVersions { blocks, stamps },
        };
        context.io.start_job(JobTag::BaseRead { session: self.endpoint.session, first_block }, job);
        Buffer { region, first_block, end_block, region_count, unsent: None, continuation_block: None }
    }

    pub fn handle_read_result(&mut self, first_block: u64, output: JobOutput) {
        match (
            self.buffers.iter_mut().find(|buffer| buffer.first_block == first_block && buffer.unsent.is_none()),
            output,
        ) {
            (Some(buffer), JobOutput::Versions { versions, end_block }) => {
                self.last_read_bytes = versions::get_size_bytes(&versions);
                let region_count = versions::count_regions(&versions);
                let is_sparse = self.last_read_bytes <= region_count * MAX_SPARSE_REGION_BYTES;
                self.sparse_region_count = if is_sparse { self.sparse_region_count + region_count } else { 0 };
                buffer.unsent =
                    Some(if self.sends_only_trims { versions::filter_trimmed_blocks(&versions) } else { versions });
                buffer.continuation_block = Some(end_block).filter(|block| *block < buffer.end_block);
            }
            (buffer, _) => self.failed_reads.extend(buffer.map(|buffer| buffer.first_block)),
        }
    }

    fn send_chunk(&mut self, server: &mut ServerState, path_key: PathKey, chunk_bytes: u64, is_window_ignored: bool) {
        let Some(Buffer { region, unsent: Some(unsent), .. }) = self.buffers.front_mut() else { return };
        let versions = versions::split_front(unsent, (chunk_bytes / BLOCK_BYTES) as usize);
        let byte_count = versions::get_size_bytes(&versions);
        if let Some(rate) = server.settings.max_bytes_per_second {
            self.reservation = Some(server.operator_limit.reserve_time(server.now, byte_count, rate));
        }
        server.counters.base_lane_bytes_sent += byte_count;
        self.unreceived_bytes += byte_count;
        self.sent_bytes += byte_count;
        self.last_sequence += 1;
        let sequence = self.last_sequence;
        let chunk = SentChunk { region: *region, byte_count, send_time: server.now };
        self.unreceived_chunks.push_back((sequence, chunk));
        self.unwritten_chunks.insert(sequence, chunk);
        let is_last_of_read = unsent.runs.is_empty()
            && (self.last_read_bytes >= MIN_SEPARATE_REGION_BYTES
                || self.buffers.len() == 1
                || self.is_rate_limited(server));
        let batch_age = server.now - *self.batch_start_time.get_or_insert(server.now);
        let is_last_of_read = is_last_of_read || batch_age >= server.timeouts.base_chunk / BATCH_TIMEOUT_DIVISOR;
        self.batch_start_time.take_if(|_| is_last_of_read);
        let flow = ChunkFlow { is_urgent: path_key.is_urgent, is_last_of_read };
        let message = self.endpoint.create_message(PrimaryMessage::BaseChunk { sequence, versions, flow });
        let volume_id = self.endpoint.volume_id;
        server.push_chunk(path_key, Chunk { volume_id, sequence, message, byte_count, is_window_ignored });
    }

    pub fn handle_reply(&mut self, server: &mut ServerState, reply: FollowerMessage) {
        if let Some(delay) = reply.find_quota_delay() {
            let oldest_sequences = self.unwritten_chunks.keys().next().zip(delay.oldest_sequence);
            if oldest_sequences.is_some_and(|(unwritten, delayed)| *unwritten >= delayed) {
                self.write_progress_time = server.now;
            }
            return;
        }
        match reply {
            FollowerMessage::BaseChunkReceived(receipt) => {
                let Ok(index) = self.unreceived_chunks.binary_search_by_key(&receipt.sequence, |entry| entry.0) else {
                    return;
                };
                self.unreceived_bytes -=
                    self.unreceived_chunks.drain(..=index).map(|(_, chunk)| chunk.byte_count).sum::<u64>();
                self.receipt_progress_time = server.now;
                self.has_learner_guest = receipt.has_guest_traffic;
            }
            FollowerMessage::BaseChunkWritten { sequences, is_cpu_saturated } => {
                self.is_learner_saturated = is_cpu_saturated;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_the_read_ahead_by_the_window_and_by_the_rate_limit() {
        for (window_bytes, max_bytes_per_second, expected_region_count) in [
            (REGION_BYTES, None, 6),
            (REGION_BYTES, Some(u64::MAX), 6),
            (PathWindow::MAX_SIZE_BYTES, Some(10 * REGION_BYTES), 4),
            (PathWindow::MAX_SIZE_BYTES, Some(REGION_BYTES), 2),
            (PathWindow::MAX_SIZE_BYTES, Some(0), 2),
        ] {
            let region_count = compute_read_ahead_bytes(window_bytes, max_bytes_per_second) / REGION_BYTES;
            assert_eq!(region_count, expected_region_count, "max_bytes_per_second={max_bytes_per_second:?}");
        }
    }
}
