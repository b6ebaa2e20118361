//! The primary's view of one follower: what it was sent, what it holds, and whether it is alive.

mod absence;
mod backlog_reader;
mod slow_replay;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tervol_flow::ThroughputWindow;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Acknowledgment, Append, BootId, Confirmation, EvictionCause, Fenced, Lane, Lsn, MAX_TRANSFER_BYTES, Message,
    NodeId, PrimaryMessage, Record, RecordBody, ReplicaId, ReplicaLocation, ServerId, Session, Timestamp, VolumeId,
};

use self::absence::Absence;
use crate::log::Log;
use crate::quiescence::Liveness;
use crate::{Context, ServerState};

/// How long a lagging follower without progress still paces the guest.
const BACKUP_STALL_DURATION: Duration = Duration::from_millis(62);
const LEARNER_STALL_DURATION: Duration = Duration::from_millis(333);
const CONGESTION_DELAY: Duration = Duration::from_millis(50);
/// An append grows past this by at most one record. Small appends keep acknowledgments, and so pacing, smooth.
const APPEND_BYTES: u64 = 128 << 10;
/// Limit on the credit that a follower's acknowledgments give the guest.
const MAX_CREDIT_BYTES: i64 = 256 << 10;

const MAX_ARRIVAL_CREDIT_BYTES: u64 = 16 << 10;
/// A backup may lag by what it acknowledges in this time. After a failure, the guest waits that long for it.
const MAX_BACKUP_LAG: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FollowerEndpoint {
    pub volume_id: VolumeId,
    pub replica_id: ReplicaId,
    pub server_id: ServerId,
    pub session: Session,
}

impl FollowerEndpoint {
    pub fn new(volume_id: VolumeId, location: &ReplicaLocation, session: Session) -> Self {
        Self { volume_id, replica_id: location.replica_id, server_id: location.server_id, session }
    }

    pub fn create_message(&self, body: PrimaryMessage) -> Message {
        Message::Primary(Fenced { volume_id: self.volume_id, replica_id: self.replica_id, session: self.session, body })
    }

    pub fn send(&self, context: &mut Context, lane: Lane, body: PrimaryMessage) {
        context.io.send_message(NodeId::Server(self.server_id), lane, self.create_message(body));
    }

    pub fn discard_messages(&self, context: &mut Context) {
        context.io.discard_messages(NodeId::Server(self.server_id));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LinkState {
    /// The log is retained for the follower, but its position is not confirmed.
    Starting,
    Streaming,
    /// No log is retained for the follower.
    Detached,
}

struct SentAppend {
    last_lsn: Lsn,
    byte_count: u64,
    /// When it was sent, including itself.
    in_flight_bytes: u64,
    send_time: Timestamp,
}

/// What every append tells all followers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Announcement {
    pub released_lsn: Lsn,
    pub probe_sequence: u64,
    pub is_heartbeat: bool,
    /// A backup that serves a base lane waits for the commit LSN, so no heartbeat is skipped for recent traffic.
    pub is_rebuilding: bool,
    /// No backup can commit until a replay has ended.
    pub is_commit_blocked: bool,
}

pub(crate) struct FollowerLink {
    pub endpoint: FollowerEndpoint,
    pub state: LinkState,
    pub lane: Lane,
    pub sent_lsn: Lsn,
    pub acknowledged_lsn: Lsn,
    /// Size on the wire of the acknowledged appends.
    pub acknowledged_bytes: u64,
    pub confirmed_probe_sequence: u64,
    /// `None` before the first acknowledgment.
    pub boot_id: Option<BootId>,
    /// See [`Confirmation::required_lsn`].
    confirmation_lsn: Lsn,
    /// The follower has restarted, and no append has named its new `boot_id`.
    is_confirmation_due: bool,
    /// The connection has ended since the follower's last message.
    pub is_disconnected: bool,
    absence: Option<Absence>,
    /// Until then, a slow backup paces the guest instead of falling further behind.
    slow_replay_retry_time: Timestamp,
    /// From the last acknowledgment.
    pub base_lane_count: u64,
    pub is_copy_paused: bool,
    /// `None` before the first acknowledgment.
    pub digest_step_count: Option<u64>,
    /// `None` before the first acknowledgment.
    pub unconverted_region_count: Option<u64>,
    /// As of the last acknowledgment.
    pub is_verified: bool,
    /// See [`Acknowledgment::config_revision`]. Zero before the first acknowledgment.
    pub config_revision: Option<tervol_protocol::Revision>,
    pub is_disk_full: bool,
    pub is_trim_reserve_exhausted: bool,
    pub is_wal_exhausted: bool,
    pub is_purge_expected: bool,
    /// False while every acknowledgment has reported a full disk, as in a catch-up that delivers trims.
    pub had_free_space: bool,
    /// The follower is slow, and another backup can commit without it.
    pub is_bypassed: bool,
    pub announcement: Announcement,
    /// The lag beyond which the guest may write only what `credit_bytes` allows.
    pub lag_target_bytes: u64,
    credit_bytes: i64,
    /// Bytes that were appended to the log through `seen_lsn`, less those sent.
    arrival_credit_bytes: u64,
    seen_lsn: Lsn,
    sent_appends: VecDeque<SentAppend>,
    in_flight_bytes: u64,
    /// From the last acknowledgment. Never zero, so that one append can always be in flight.
    receive_window_bytes: u64,
    sent_commit_lsn: Lsn,
    sent_probe_sequence: u64,
    round: u64,
    pub liveness: Liveness,
    /// When the follower last acknowledged a record or had none in flight.
    progress_time: Timestamp,
    /// Records were lost since `progress_time`, so an empty `sent_appends` does not mean that the follower is idle.
    is_retransmitting: bool,
    /// The round-trip time of the last acknowledged append, and the bytes that were acknowledged in it.
    round_trip: Duration,
    round_trip_bytes: u64,
    lag_window: ThroughputWindow,
    /// Until then, the last acknowledgment of a record has shown all that a heartbeat would.
    heartbeat_needed_at: Timestamp,
}

impl FollowerLink {
    pub fn new(
        volume_id: VolumeId,
        location: &ReplicaLocation,
        session: Session,
        lane: Lane,
        log: &Log,
        now: Timestamp,
    ) -> Self {
        Self {
            endpoint: FollowerEndpoint::new(volume_id, location, session),
            state: LinkState::Starting,
            lane,
            sent_lsn: log.get_backlog_floor().lsn,
            acknowledged_lsn: log.get_backlog_floor().lsn,
            boot_id: None,
            confirmation_lsn: Lsn(0),
            is_confirmation_due: false,
            is_disconnected: false,
            absence: None,
            slow_replay_retry_time: now,
            acknowledged_bytes: 0,
            confirmed_probe_sequence: 0,
            base_lane_count: 0,
            is_copy_paused: false,
            digest_step_count: None,
            unconverted_region_count: None,
            is_verified: false,
            config_revision: Some(tervol_protocol::Revision(0)),
            is_disk_full: false,
            is_trim_reserve_exhausted: false,
            is_wal_exhausted: false,
            is_purge_expected: false,
            had_free_space: false,
            is_bypassed: false,
            announcement: Announcement::default(),
            lag_target_bytes: u64::MAX,
            credit_bytes: 0,
            arrival_credit_bytes: 0,
            seen_lsn: Lsn(0),
            sent_appends: VecDeque::new(),
            in_flight_bytes: 0,
            receive_window_bytes: u64::MAX,
            sent_commit_lsn: Lsn(0),
            sent_probe_sequence: 0,
            round: 0,
            liveness: Liveness::new(now),
            progress_time: now,
            is_retransmitting: false,
            round_trip: Duration::ZERO,
            round_trip_bytes: 0,
            lag_window: ThroughputWindow::new(MAX_TRANSFER_BYTES, MAX_BACKUP_LAG),
            heartbeat_needed_at: now,
        }
    }

    /// Continues after `lsn`, which the log must retain.
    pub fn restart(&mut self, server: &ServerState, state: LinkState, lsn: Lsn) {
        self.state = state;
        self.acknowledged_lsn = lsn;
        self.liveness = Liveness::new(server.now);
        self.progress_time = server.now;
        self.is_retransmitting = false;
        self.sent_appends.clear();
        self.rewind(lsn);
    }

    /// The appends through `lsn` have arrived, but stay in flight until they are durable.
    fn rewind(&mut self, lsn: Lsn) {
        self.round += 1;
        self.sent_lsn = lsn;
        self.sent_appends.retain(|append| append.last_lsn <= lsn);
        self.in_flight_bytes = self.sent_appends.iter().map(|append| append.byte_count).sum();
        self.sent_probe_sequence = 0;
    }

    pub fn detach(&mut self) {
        self.state = LinkState::Detached;
        self.absence = None;
        self.rewind(self.acknowledged_lsn);
    }

    pub fn record_receipt(&mut self, now: Timestamp) {
        self.liveness.record_receipt(now);
        self.is_disconnected = false;
    }

    pub fn is_silent(&self, server: &ServerState) -> bool {
        // A live server does not answer for a replica that it lacks.
        server.is_peer_silent(self.endpoint.server_id)
            || server.get_elapsed(self.liveness.get_backup_silence_start(server)) > server.timeouts.follower_progress
    }

    /// Unlike `!is_silent`, this needs a recent message, and does not follow from a pause of this process.
    pub fn is_answering(&self, server: &ServerState) -> bool {
        !self.is_silent(server) && server.now - self.liveness.get_backup_silence_start(server) < server.timeouts.failure
    }

    pub fn find_failure(&self, server: &ServerState) -> Option<EvictionCause> {
        if self.is_absent() || self.is_silent(server) {
            Some(EvictionCause::Silent)
        } else if self.state == LinkState::Detached {
            Some(if self.is_disk_full { EvictionCause::DiskFull } else { EvictionCause::BehindLog })
        } else {
            self.is_progress_overdue(server, server.timeouts.follower_progress).then_some(EvictionCause::NoProgress)
        }
    }

    pub fn has_failed(&self, server: &ServerState) -> bool {
        self.find_failure(server).is_some()
    }

    /// A busy follower serves its volumes in turn, so its next acknowledgment may take as long as the last one.
    fn is_progress_overdue(&self, server: &ServerState, timeout: Duration) -> bool {
        server.get_elapsed(self.progress_time) > timeout + 2 * self.round_trip
    }

    /// A stalled follower does not pace the guest. The log grows instead, up to its bound.
    pub fn is_stalled(&self, server: &ServerState) -> bool {
        // A replay may wait for a read of the backlog without any append in flight.
        if let Some(replay) = self.find_replay() {
            return self.is_bypassed
                || server.get_elapsed(replay.progress_time) > BACKUP_STALL_DURATION + 2 * self.round_trip;
        }
        if self.lane != Lane::Log {
            return self.is_bypassed || self.is_absent() || self.is_progress_overdue(server, BACKUP_STALL_DURATION);
        }
        // A round trip includes the appends that were queued before, so only a share of it is due for the next one.
        let byte_count = self.sent_appends.front().map_or(0, |append| append.byte_count);
        let share = (byte_count as f64 / self.round_trip_bytes.max(1) as f64).min(1.0);
        self.is_bypassed
            || server.get_elapsed(self.progress_time) > LEARNER_STALL_DURATION + 2 * self.round_trip.mul_f64(share)
    }

    pub fn get_receive_window_bytes(&self) -> u64 {
        self.receive_window_bytes
    }

    pub fn get_max_backup_lag_bytes(&self, now: Timestamp) -> u64 {
        self.lag_window.get_size(now)
    }

    /// Returns whether an append has been in flight for much longer than a round trip should take.
    pub fn is_congested(&self, server: &ServerState) -> bool {
        self.sent_appends.front().is_some_and(|append| server.now - append.send_time > CONGESTION_DELAY)
    }

    pub fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    pub fn get_lag_bytes(&self, log: &Log) -> u64 {
        log.count_bytes(self.acknowledged_lsn, log.get_commit_lsn())
    }

    /// Returns whether the follower lags but progresses.
    fn is_lagging(&self, log: &Log, server: &ServerState) -> bool {
        self.state == LinkState::Streaming
            && self.get_lag_bytes(log) > self.get_lag_target_bytes()
            && !self.is_stalled(server)
    }

    pub fn is_pacing_guest(&self, log: &Log, server: &ServerState) -> bool {
        self.credit_bytes <= 0 && self.is_lagging(log, server)
    }

    pub fn charge_credit(&mut self, log: &Log, server: &ServerState, byte_count: u64) {
        if self.is_lagging(log, server) {
            self.credit_bytes -= byte_count as i64;
        }
    }

    pub fn handle_acknowledgment(&mut self, log: &Log, server: &mut ServerState, acknowledgment: Acknowledgment) {
        let durable_lsn = acknowledgment.durable_lsn.min(log.get_last_lsn());
        if self.boot_id != acknowledgment.boot_id {
            self.is_confirmation_due = self.boot_id.is_some();
            self.boot_id = acknowledgment.boot_id;
            self.confirmation_lsn = log.get_last_lsn();
        }
        self.base_lane_count = acknowledgment.base_lane_count;
        self.is_copy_paused = acknowledgment.is_copy_paused;
        self.digest_step_count = Some(acknowledgment.digest_step_count);
        self.unconverted_region_count = Some(acknowledgment.unconverted_region_count);
        self.is_verified = acknowledgment.is_verified == Some(true);
        self.config_revision = acknowledgment.config_revision;
        self.is_disk_full = acknowledgment.is_disk_full;
        self.is_trim_reserve_exhausted = acknowledgment.is_trim_reserve_exhausted;
        self.is_wal_exhausted = acknowledgment.is_wal_exhausted;
        self.is_purge_expected = acknowledgment.is_purge_expected;
        self.had_free_space |= !self.is_disk_full;
        self.receive_window_bytes = acknowledgment.window_bytes.max(1);
        self.confirmed_probe_sequence = self.confirmed_probe_sequence.max(acknowledgment.probe_sequence);
        if self.state != LinkState::Streaming {
            // A learner's position is set by its session. A backup acknowledges only a log that it has matched.
            if self.lane == Lane::Foreground && durable_lsn >= log.get_backlog_floor().lsn.max(self.acknowledged_lsn) {
                self.restart(server, LinkState::Streaming, durable_lsn);
                if durable_lsn < log.get_floor_lsn() && !self.is_absent() {
                    self.start_absence(server);
                }
                self.start_replay(log, server);
            }
            return;
        }
        self.start_replay(log, server);
        if durable_lsn <= self.acknowledged_lsn {
            return;
        }
        // The guest gets less than the follower acknowledged, so the lag falls back to its target.
        let lag = self.get_lag_bytes(log) as f64;
        let target = self.get_lag_target_bytes() as f64;
        let share = if self.is_kept() { 0.5 } else { (2.0 * target / (target + lag)).clamp(0.5, 1.0) };
        let durable_bytes = log.count_bytes(self.acknowledged_lsn, durable_lsn);
        self.record_replay_progress(server.now, durable_bytes);
        self.lag_window.record_completion(server.now, durable_bytes);
        let earned_bytes = (durable_bytes as f64 * share) as i64;
        self.credit_bytes = (self.credit_bytes + earned_bytes).min(MAX_CREDIT_BYTES.max(earned_bytes));
        self.acknowledged_lsn = durable_lsn;
        self.progress_time = server.now;
        self.is_retransmitting = false;
        self.sent_lsn = self.sent_lsn.max(durable_lsn);
        if self.lane == Lane::Foreground {
            self.heartbeat_needed_at = server.now + server.timeouts.heartbeat_suppression;
        }
        while let Some(append) = self.sent_appends.pop_front_if(|append| append.last_lsn <= durable_lsn) {
            self.round_trip = server.now - append.send_time;
            self.round_trip_bytes = append.in_flight_bytes;
            self.in_flight_bytes -= append.byte_count;
            self.acknowledged_bytes += append.byte_count;
        }
    }

    /// Returns whether a retransmission starts.
    pub fn handle_gap(&mut self, context: &mut Context, round: u64, last_lsn: Lsn) -> bool {
        let is_current = self.state == LinkState::Streaming && round == self.round;
        if is_current {
            context.server.counters.log_retransmissions += 1;
            self.is_retransmitting |= self.sent_lsn > self.acknowledged_lsn;
            self.rewind(last_lsn.clamp(self.acknowledged_lsn, self.sent_lsn));
        }
        is_current
    }

    /// Like [`Self::send_records`], but first makes the backup match the log.
    pub fn send_to_backup(&mut self, log: &Log, context: &mut Context, backlog_window_bytes: u64) {
        if self.state == LinkState::Streaming {
            debug_assert!(self.is_kept() || !self.reads_backlog(log), "only a replay reads the backlog");
            let replay_window_bytes = self.advance_replay(log, context, self.announcement.is_commit_blocked);
            let is_omitted = self.is_kept() && mutation::is_enabled(Mutation::OmitPayloadsInReplay);
            self.send_records(log, context, backlog_window_bytes.min(replay_window_bytes), |record| {
                match record.body {
                    RecordBody::Write { .. } if is_omitted => {
                        Arc::new(Record { position: record.position, body: RecordBody::Omitted })
                    }
                    _ => record.clone(),
                }
            });
        } else if self.announcement.is_heartbeat {
            let message =
                PrimaryMessage::MatchLog { history: log.compute_retained_history(), last_lsn: log.get_last_lsn() };
            self.endpoint.send(context, Lane::Foreground, message);
        }
    }

    /// Sends the records that fit the window, or else an empty append if one is needed.
    /// Beyond `backlog_window_bytes` in flight, records leave only as fast as new ones arrive.
    pub fn send_records(
        &mut self,
        log: &Log,
        context: &mut Context,
        backlog_window_bytes: u64,
        mut reduce_record: impl FnMut(&Arc<Record>) -> Arc<Record>,
    ) {
        if self.state != LinkState::Streaming {
            return;
        }
        let now = context.server.now;
        if self.sent_appends.is_empty() && !self.is_retransmitting {
            self.progress_time = now;
        }
        let is_idle = self.lane == Lane::Foreground
            && self.acknowledged_lsn == log.get_last_lsn()
            && self.confirmed_probe_sequence >= self.announcement.probe_sequence
            && !self.is_disk_full;
        if !is_idle {
            self.liveness.end_quiescence(context.server);
        }
        self.announcement.is_heartbeat &= (self.announcement.is_rebuilding || now >= self.heartbeat_needed_at)
            && !self.liveness.is_heartbeat_skipped(context.server);
        let window_bytes = context.server.limits.window_bytes / if self.get_send_lane() == Lane::Log { 4 } else { 1 };
        let window_bytes = window_bytes.min(self.receive_window_bytes);
        let arrived_bytes = log.count_bytes_after(std::mem::replace(&mut self.seen_lsn, log.get_last_lsn()));
        self.arrival_credit_bytes = self.arrival_credit_bytes.min(MAX_ARRIVAL_CREDIT_BYTES) + arrived_bytes;
        while self.sent_lsn < log.get_last_lsn() && self.in_flight_bytes < window_bytes && !self.is_absent() {
            let allowed_bytes =
                backlog_window_bytes.saturating_sub(self.in_flight_bytes).max(self.arrival_credit_bytes);
            if allowed_bytes == 0 {
                break;
            }
            let mut records = Vec::new();
            let mut byte_count = 0;
            for record in self.iter_unsent_records(log) {
                let record = reduce_record(record);
                context.server.counters.omitted_records += u64::from(record.body == RecordBody::Omitted);
                byte_count += record.get_size_bytes();
                records.push(record);
                if byte_count >= allowed_bytes.min(window_bytes - self.in_flight_bytes).min(APPEND_BYTES) {
                    break;
                }
            }
            if records.is_empty() {
                break;
            }
            self.send_append(log, context, records);
            self.in_flight_bytes += byte_count;
            self.arrival_credit_bytes = self.arrival_credit_bytes.saturating_sub(byte_count);
            self.sent_appends.push_back(SentAppend {
                last_lsn: self.sent_lsn,
                byte_count,
                in_flight_bytes: self.in_flight_bytes,
                send_time: now,
            });
        }
        // Backups can apply later, so the commit LSN normally waits for the next append. A digest cannot wait,
        // nor can a clone, a reader of a new snapshot, or a backup that serves a base lane right after an election.
        let commit_lsn = log.get_commit_lsn().min(self.sent_lsn);
        let mut unannounced = log.iter_records(self.sent_commit_lsn.max(log.get_floor_lsn()), commit_lsn);
        let is_commit_urgent = unannounced.any(|record| {
            matches!(
                record.body,
                RecordBody::Digest { .. } | RecordBody::CreateSnapshot { .. } | RecordBody::EpochStart
            )
        });
        if self.announcement.is_heartbeat
            || self.announcement.probe_sequence > self.sent_probe_sequence
            || is_commit_urgent
            || self.is_confirmation_due
        {
            self.send_append(log, context, Vec::new());
        }
    }

    /// The log after this LSN is retained for the follower.
    pub fn get_required_lsn(&self) -> Option<Lsn> {
        (self.state != LinkState::Detached).then_some(self.acknowledged_lsn)
    }

    /// A replay must not delay the guests' messages.
    fn get_send_lane(&self) -> Lane {
        if self.find_replay().is_some() { Lane::Log } else { self.lane }
    }

    fn send_append(&mut self, log: &Log, context: &mut Context, records: Vec<Arc<Record>>) {
        let previous_lsn = self.sent_lsn;
        self.sent_lsn = Lsn(previous_lsn.0 + records.len() as u64);
        self.sent_commit_lsn = log.get_commit_lsn().min(self.sent_lsn);
        self.sent_probe_sequence = self.announcement.probe_sequence;
        self.is_confirmation_due = false;
        let append = Append {
            previous_lsn,
            records,
            commit_lsn: log.get_commit_lsn(),
            released_lsn: self.announcement.released_lsn,
            acknowledged_lsn: self.acknowledged_lsn,
            round: self.round,
            probe_sequence: self.sent_probe_sequence,
            is_reply_requested: std::mem::take(&mut self.announcement.is_heartbeat),
            is_replay: self.is_kept(),
            confirmation: Some(Confirmation { boot_id: self.boot_id, required_lsn: self.confirmation_lsn }),
        };
        self.endpoint.send(context, self.get_send_lane(), PrimaryMessage::Append(append));
    }
}
