//! Measures the delays that this server adds to requests, and its load.
//!
//! While the server has traffic, it regularly picks the volume of the next message and sends an `Echo` to that volume's
//! other servers. So the cost is independent of the number of volumes, and zero on an idle server.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use enum_map::enum_map;
use rustc_hash::FxHashMap;
use tervol_protocol::{
    DelayCause, FollowerMessage, GuestReplyBody, GuestRequestBody, Lane, LatencyHistogram, MAX_REPORTED_VOLUME_COUNT,
    MAX_TRANSFER_BYTES, MeanDelay, Message, NetworkOutput, NodeId, Operation, OperationOutput, Payload,
    PerformanceReport, PrimaryMessage, ServerId, Timestamp, TrafficLoad, VolumeId, VolumeLoad,
};
use tervol_transport::SegmentCounts;

use crate::replicas::ReplicaSet;

/// A prime number of milliseconds, so that the samples are not in phase with a periodic pause.
const ECHO_INTERVAL: Duration = Duration::from_millis(19);
/// A healthy runtime fires a timer this late: it rounds the deadline and the sleep up to a millisecond each.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
/// A little less than the default heartbeat interval.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(400);
/// `TCP_RTO_MIN` of Linux: the cost of a lost segment that no later one reveals.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// Between two backups only echoes flow, so a loss of 1% shows only over this many reports.
const LOSS_HISTORY_REPORT_COUNT: u32 = 10;
/// The sampling error allowed for such a path.
const LOSS_TOLERANCE_FACTOR: u32 = 4;

#[derive(Clone, Copy, Default)]
struct DelaySum {
    total_delay: Duration,
    sample_count: u64,
}

impl DelaySum {
    fn add_samples(&mut self, total_delay: Duration, sample_count: u64) {
        self.total_delay += total_delay;
        self.sample_count += sample_count;
    }

    fn compute_mean(self) -> Option<MeanDelay> {
        let sample_count = self.sample_count.try_into().ok()?;
        Some(MeanDelay { mean: self.total_delay.checked_div(sample_count)?, sample_count })
    }

    /// Replaces these totals by those of `histogram`, and returns the mean of the added samples.
    fn advance_to(&mut self, histogram: &LatencyHistogram) -> Option<MeanDelay> {
        let total_delay = Duration::from_micros(histogram.sum_microseconds);
        let previous = std::mem::replace(self, Self { total_delay, sample_count: histogram.count_samples() });
        let sample_count = self.sample_count - previous.sample_count;
        Self { total_delay: total_delay.saturating_sub(previous.total_delay), sample_count }.compute_mean()
    }
}

/// Omits the peer with the greatest mean, because a delay on one path only may be that peer's.
fn compute_own_delay(peers: &BTreeMap<ServerId, DelaySum>) -> Option<MeanDelay> {
    let mut sums: Vec<_> = peers.values().collect();
    sums.sort_by_key(|sum| sum.compute_mean().map(|delay| delay.mean));
    let mut total = DelaySum::default();
    sums.iter().rev().skip(1).for_each(|sum| total.add_samples(sum.total_delay, sum.sample_count));
    total.compute_mean()
}

/// The data in a message, in bytes.
enum Transfer {
    Write(u64),
    /// Zero for a request or a confirmation.
    Read(u64),
    BaseLane(u64),
}

/// Returns `None` for the messages that an idle volume sends too.
fn find_transfer(message: &Message) -> Option<Transfer> {
    match message {
        Message::GuestRequest(request) => match &request.body {
            GuestRequestBody::Operation { operation: Operation::Write { payload, .. }, .. } => {
                Some(Transfer::Write(payload.data.len() as u64))
            }
            GuestRequestBody::Operation { .. } => Some(Transfer::Read(0)),
            _ => None,
        },
        Message::GuestReply(reply) => match &reply.body {
            GuestReplyBody::Completed { result: Ok(OperationOutput::Blocks(payload)), .. } => {
                Some(Transfer::Read(payload.data.len() as u64))
            }
            _ => None,
        },
        Message::Primary(fenced) => match &fenced.body {
            PrimaryMessage::Append(append) if append.records.is_empty() && append.is_reply_requested => None,
            PrimaryMessage::Append(append) => {
                Some(Transfer::Write(append.records.iter().map(|record| record.get_size_bytes()).sum()))
            }
            PrimaryMessage::BaseChunk { versions, .. } => Some(Transfer::BaseLane(versions.payload.data.len() as u64)),
            _ => None,
        },
        Message::Follower(fenced) => match &fenced.body {
            FollowerMessage::HedgedBlocks { payload, .. } => Some(Transfer::Read(payload.data.len() as u64)),
            _ => None,
        },
        _ => None,
    }
}

/// The samples since the last report.
#[derive(Default)]
struct Interval {
    start_time: Timestamp,
    received_write_bytes: u64,
    read_bytes: u64,
    base_lane_bytes: u64,
    /// Has every volume with traffic.
    link_bytes: FxHashMap<VolumeId, u64>,
    timer_delays: DelaySum,
    tested_link_rate: Option<u64>,
    round_trips: BTreeMap<ServerId, DelaySum>,
    loss_delays: BTreeMap<ServerId, DelaySum>,
}

pub(crate) fn build_echo_output(destination: NodeId, message: Message) -> NetworkOutput {
    NetworkOutput::Send { destination, lane: Lane::Foreground, message }
}

pub(crate) fn build_echo(now: Timestamp, peer: ServerId, padding_bytes: u64) -> NetworkOutput {
    let padding =
        Payload { data: vec![0; padding_bytes.min(MAX_TRANSFER_BYTES) as usize].into(), checksums: Vec::new() };
    build_echo_output(NodeId::Server(peer), Message::Echo { send_time: now.0, padding })
}

struct ScheduledEcho {
    volume_id: VolumeId,
    due_time: Timestamp,
}

#[derive(Default)]
pub(crate) struct PerformanceMonitor {
    interval: Interval,
    echo: Option<ScheduledEcho>,
    unsampled_peers: BTreeSet<ServerId>,
    /// Decays at each report.
    loss_history: BTreeMap<ServerId, DelaySum>,
    reported_writes: DelaySum,
    reported_reads: DelaySum,
    /// What the store had yet to make durable at the last report.
    backlog_bytes: u64,
}

impl PerformanceMonitor {
    pub fn record_received_message(&mut self, now: Timestamp, message: &Message) {
        if let Some(Transfer::Write(byte_count)) = self.record_transfer(now, message) {
            self.interval.received_write_bytes += byte_count;
        }
    }

    pub fn record_sent_message(&mut self, now: Timestamp, message: &Message) {
        if let Some(Transfer::Read(byte_count)) = self.record_transfer(now, message) {
            self.interval.read_bytes += byte_count;
        }
    }

    fn record_transfer(&mut self, now: Timestamp, message: &Message) -> Option<Transfer> {
        let transfer = find_transfer(message)?;
        let volume_id = message.find_volume_id()?;
        let link_bytes = self.interval.link_bytes.entry(volume_id).or_default();
        match transfer {
            Transfer::Write(byte_count) | Transfer::Read(byte_count) => *link_bytes += byte_count,
            Transfer::BaseLane(byte_count) => self.interval.base_lane_bytes += byte_count,
        }
        self.echo.get_or_insert(ScheduledEcho { volume_id, due_time: now + ECHO_INTERVAL });
        Some(transfer)
    }

    pub fn record_round_trip(&mut self, peer: ServerId, round_trip: Duration, padding_bytes: u64) {
        if padding_bytes > 0 {
            self.interval.tested_link_rate = Some((padding_bytes as f64 / round_trip.as_secs_f64()) as u64);
            return;
        }
        self.interval.round_trips.entry(peer).or_default().add_samples(round_trip, 1);
        self.unsampled_peers.insert(peer);
    }

    /// Samples the connections on which an `EchoReply` has arrived since the last call.
    pub fn sample_segments(&mut self, mut take_counts: impl FnMut(ServerId) -> Option<SegmentCounts>) {
        while let Some(peer) = self.unsampled_peers.pop_first() {
            let Some(counts) = take_counts(peer) else { continue };
            let delay = RETRANSMISSION_TIMEOUT * counts.retransmitted_count;
            self.interval.loss_delays.entry(peer).or_default().add_samples(delay, counts.sent_count.into());
        }
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.echo.as_ref().map(|echo| echo.due_time)
    }

    pub fn send_due_echoes(&mut self, set: &mut ReplicaSet) {
        let now = set.server.now;
        let Some(echo) = self.echo.take_if(|echo| echo.due_time <= now) else { return };
        self.interval.timer_delays.add_samples(now - (echo.due_time + TIMER_RESOLUTION), 1);
        let Some(replica) = set.replicas.get(&echo.volume_id) else { return };
        for peer in replica.get_config().iter_locations().filter(|peer| peer.replica_id != replica.get_id()) {
            set.effects.outputs.push_back(build_echo(now, peer.server_id, 0));
        }
    }

    /// Returns the interval's loss on all paths, as far as the history of more than one path confirms it.
    fn update_loss_delay(&mut self, loss_delays: &BTreeMap<ServerId, DelaySum>) -> Option<MeanDelay> {
        self.loss_history.retain(|_, sum| {
            sum.total_delay -= sum.total_delay / LOSS_HISTORY_REPORT_COUNT;
            sum.sample_count -= sum.sample_count.div_ceil(LOSS_HISTORY_REPORT_COUNT.into());
            sum.sample_count > 0
        });
        let mut total = DelaySum::default();
        for (peer, sum) in loss_delays {
            total.add_samples(sum.total_delay, sum.sample_count);
            self.loss_history.entry(*peer).or_default().add_samples(sum.total_delay, sum.sample_count);
        }
        let delay = total.compute_mean()?;
        let max_mean = compute_own_delay(&self.loss_history)?.mean * LOSS_TOLERANCE_FACTOR;
        Some(MeanDelay { mean: delay.mean.min(max_mean), ..delay })
    }

    pub fn take_report(&mut self, set: &ReplicaSet) -> Option<PerformanceReport> {
        let now = set.server.now;
        let counters = &set.server.counters;
        let duration = now - self.interval.start_time;
        if duration < MIN_REPORT_INTERVAL {
            return None;
        }
        let mut interval = std::mem::replace(&mut self.interval, Interval { start_time: now, ..Interval::default() });
        let mut write_delay = self.reported_writes.advance_to(&counters.wal_latency);
        // A very slow disk may complete nothing in an interval, and its primaries then send nothing.
        let oldest_write =
            set.effects.pending_writes.values().min_by_key(|(owner, start_time)| (*start_time, owner.get_volume_id()));
        if let Some(&(owner, start_time)) = oldest_write
            && start_time < interval.start_time
        {
            write_delay.get_or_insert(MeanDelay { mean: now - start_time, sample_count: 1 });
            interval.link_bytes.entry(owner.get_volume_id()).or_default();
        }
        let round_trip = compute_own_delay(&interval.round_trips);
        let loss_delay = self.update_loss_delay(&interval.loss_delays);
        let delays = enum_map! {
            DelayCause::DiskWrite => write_delay,
            DelayCause::DiskRead => self.reported_reads.advance_to(&counters.disk_read_latency),
            DelayCause::Link => round_trip,
            DelayCause::PacketLoss => loss_delay,
            DelayCause::Processor => interval.timer_delays.compute_mean(),
        };
        let compute_rate = |byte_count: u64| (byte_count as f64 / duration.as_secs_f64()) as u64;
        // A saturated disk receives more than it stores, which must not count as a load that it has carried.
        let previous_backlog_bytes = self.backlog_bytes;
        self.backlog_bytes = set.effects.store.get_status().backlog_bytes;
        let stored_bytes = (previous_backlog_bytes + interval.received_write_bytes).saturating_sub(self.backlog_bytes);
        let load = TrafficLoad {
            write_rate: compute_rate(stored_bytes),
            read_rate: compute_rate(interval.read_bytes),
            link_rate: compute_rate(interval.link_bytes.values().sum()),
            base_lane_rate: compute_rate(interval.base_lane_bytes),
        };
        let mut busiest_volumes: Vec<_> = (interval.link_bytes.into_iter())
            .map(|(volume_id, byte_count)| VolumeLoad { volume_id, link_rate: compute_rate(byte_count) })
            .collect();
        busiest_volumes.sort_unstable_by_key(|volume| (Reverse(volume.link_rate), volume.volume_id));
        busiest_volumes.truncate(MAX_REPORTED_VOLUME_COUNT);
        (!busiest_volumes.is_empty()).then_some(PerformanceReport {
            delays,
            load,
            tested_link_rate: interval.tested_link_rate,
            busiest_volumes,
        })
    }
}
