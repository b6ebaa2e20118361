//! A backup that stays a member while it is away, and then replays the log.
//!
//! Invariant: the replay is the ordinary stream of appends from the backup's last acknowledgment, so its log remains a prefix of
//! the primary's. It counts in no quorum until it has acknowledged everything that was committed at some time after its return.

use std::ops::RangeInclusive;
use std::sync::Arc;

use tervol_protocol::{Lsn, Record, Timestamp};

use super::backlog_reader::BacklogReader;
use super::{FollowerLink, LinkState};
use crate::log::Log;
use crate::{Context, ServerState};

/// The guest is paced unless the lag falls by this fraction of what the backup acknowledges.
const SHRINK_DIVISOR: u64 = 4;

pub(super) struct Absence {
    /// The start of the first absence since the backup last had the whole log, or the last time that its lag target was raised.
    start_time: Timestamp,
    phase: Phase,
}

enum Phase {
    /// The backup's server has answered pings since `responsive_time`, and a controller has been able to assign it the replica.
    Away {
        responsive_time: Timestamp,
    },
    Replaying(Replay),
}

pub(super) struct Replay {
    pub reader: BacklogReader,
    /// The commit LSN when the backup first lagged no more than any other may. The later records stay in memory.
    end_lsn: Option<Lsn>,
    /// Replaces a backup's usual lag target while it is greater.
    lag_target_bytes: u64,
    /// When the backup last acknowledged a record.
    pub progress_time: Timestamp,
}

impl FollowerLink {
    /// Returns whether the backup is absent or replaying.
    pub fn is_kept(&self) -> bool {
        self.absence.is_some()
    }

    pub fn is_absent(&self) -> bool {
        matches!(self.absence, Some(Absence { phase: Phase::Away { .. }, .. }))
    }

    /// Nothing changes for an absent backup until its server answers a ping.
    pub fn is_quiescent(&self, server: &ServerState) -> bool {
        self.liveness.is_quiescent(server) || self.is_absent() && server.is_peer_silent(self.endpoint.server_id)
    }

    pub(super) fn find_replay(&self) -> Option<&Replay> {
        let Some(Absence { phase: Phase::Replaying(replay), .. }) = &self.absence else { return None };
        Some(replay)
    }

    fn find_replay_mut(&mut self) -> Option<&mut Replay> {
        let Some(Absence { phase: Phase::Replaying(replay), .. }) = &mut self.absence else { return None };
        Some(replay)
    }

    /// Returns whether the backup has gone away. Before it is silent, that needs a lag for which the guest would soon wait: a
    /// pin makes the commits depend on one backup. `retention_bytes` is the volume's limit in memory.
    pub fn has_left(&self, log: &Log, server: &ServerState, retention_bytes: u64) -> bool {
        let is_backlog_due = || match self.is_disconnected {
            true => self.is_kept() || self.get_lag_bytes(log) > server.limits.backlog_frame_bytes,
            false => {
                !self.is_kept()
                    && server.is_peer_late(self.endpoint.server_id)
                    && self.get_lag_bytes(log) > retention_bytes / 2
            }
        };
        self.state != LinkState::Detached && !self.is_absent() && (self.is_silent(server) || is_backlog_due())
    }

    /// From now on the backup gets only heartbeats, until it answers one.
    pub fn start_absence(&mut self, server: &mut ServerState) {
        server.counters.absences_started += 1;
        let start_time = self.absence.as_ref().map_or(server.now, |absence| absence.start_time);
        self.absence = Some(Absence { start_time, phase: Phase::Away { responsive_time: server.now } });
        self.rewind(self.acknowledged_lsn);
    }

    /// Returns whether an absence has lasted too long, or the backup's server runs without the replica.
    pub fn poll_absence_timeout(&mut self, context: &mut Context) -> bool {
        let Some(Absence { start_time, phase: Phase::Away { responsive_time } }) = &mut self.absence else {
            return false;
        };
        if context.server.is_peer_silent(self.endpoint.server_id) || !context.server.probe_controller(context.io) {
            *responsive_time = context.server.now;
        }
        let server = &*context.server;
        server.now - *start_time > server.timeouts.absence
            || server.get_elapsed(*responsive_time) > server.timeouts.follower_progress
    }

    /// Is called for each acknowledgment of a streaming link, before it takes effect.
    pub(super) fn start_replay(&mut self, log: &Log, server: &ServerState) {
        if !self.is_absent() {
            return;
        }
        self.restart(server, LinkState::Streaming, self.acknowledged_lsn);
        // The margin lets the guest continue while the returning server warms up.
        let lag_bytes = self.get_lag_bytes(log);
        let lag_target_bytes = lag_bytes + lag_bytes / SHRINK_DIVISOR + server.limits.window_bytes;
        let replay =
            Replay { reader: BacklogReader::default(), end_lsn: None, lag_target_bytes, progress_time: server.now };
        self.absence.as_mut().expect("the backup is absent").phase = Phase::Replaying(replay);
    }

    /// Lets the lag grow by one window. A backup that has not been absent starts to replay where it is.
    /// The primary thus prolongs the replay, so the time until now does not count toward `Timeouts::absence`.
    pub(super) fn raise_replay_lag_target(&mut self, log: &Log, server: &mut ServerState) {
        let lag_target_bytes = self.get_lag_bytes(log) + server.limits.window_bytes;
        if let Some(Absence { start_time, phase: Phase::Replaying(replay) }) = &mut self.absence {
            *start_time = server.now;
            replay.lag_target_bytes = lag_target_bytes;
            return;
        }
        server.counters.absences_started += 1;
        let replay =
            Replay { reader: BacklogReader::default(), end_lsn: None, lag_target_bytes, progress_time: server.now };
        self.absence = Some(Absence { start_time: server.now, phase: Phase::Replaying(replay) });
    }

    pub(super) fn record_replay_progress(&mut self, now: Timestamp, byte_count: u64) {
        if let Some(replay) = self.find_replay_mut() {
            replay.lag_target_bytes = replay.lag_target_bytes.saturating_sub(byte_count / SHRINK_DIVISOR);
            replay.progress_time = now;
        }
    }

    pub fn finish_replay(&mut self, log: &Log, server: &mut ServerState) {
        let (acknowledged_lsn, has_usual_lag) =
            (self.acknowledged_lsn, self.get_lag_bytes(log) <= self.lag_target_bytes);
        let Some(replay) = self.find_replay_mut() else { return };
        if has_usual_lag {
            replay.end_lsn.get_or_insert(log.get_commit_lsn());
        }
        if replay.end_lsn.is_some_and(|end_lsn| end_lsn <= acknowledged_lsn) {
            server.counters.replays_completed += 1;
            self.absence = None;
        }
    }

    /// Makes an evicted backup an ordinary follower.
    pub fn end_absence(&mut self) {
        self.absence = None;
    }

    /// Returns the lag beyond which the guest is paced.
    pub(super) fn get_lag_target_bytes(&self) -> u64 {
        self.find_replay().map_or(0, |replay| replay.lag_target_bytes).max(self.lag_target_bytes)
    }

    /// Returns the LSN after which the log must stay in memory even if the backlog has it.
    pub fn get_memory_lsn(&self, log: &Log) -> Option<Lsn> {
        if self.reads_backlog(log) { self.find_replay()?.end_lsn } else { self.get_required_lsn() }
    }

    /// After an election, a backup can lack records that only the backlog has, without having been absent in this epoch.
    pub fn reads_backlog(&self, log: &Log) -> bool {
        self.state != LinkState::Detached && (self.is_kept() || self.acknowledged_lsn < log.get_floor_lsn())
    }

    /// Detaches a link whose next record is no longer retained.
    pub fn detach_if_behind(&mut self, log: &Log) {
        let floor_lsn = log.get_backlog_floor().lsn;
        if self.state == LinkState::Detached || self.acknowledged_lsn >= floor_lsn {
            return;
        }
        // A new primary does not know the backup's position yet, so the match of their logs decides.
        if self.state == LinkState::Starting && !self.is_kept() {
            self.acknowledged_lsn = floor_lsn;
            self.rewind(floor_lsn);
        } else {
            self.detach();
        }
    }

    /// Reads ahead, and returns the bytes that may be in flight. `is_commit_blocked` if the guest waits for this replay.
    pub(super) fn advance_replay(&mut self, log: &Log, context: &mut Context, is_commit_blocked: bool) -> u64 {
        let is_urgent = is_commit_blocked || self.get_lag_bytes(log) > self.get_lag_target_bytes();
        let Self { acknowledged_lsn, in_flight_bytes, .. } = *self;
        let Some(replay) = self.find_replay_mut() else { return u64::MAX };
        replay.reader.read_ahead(log, context, acknowledged_lsn, is_urgent);
        context.server.admit_replay(in_flight_bytes, is_urgent)
    }

    pub fn handle_backlog_records(&mut self, lsns: &RangeInclusive<Lsn>, records: &[Arc<Record>]) {
        if let Some(replay) = self.find_replay_mut() {
            replay.reader.insert_records(lsns, records);
        }
    }

    pub fn get_replay_bytes(&self) -> u64 {
        self.find_replay().map_or(0, |replay| replay.reader.get_size_bytes())
    }

    /// Returns the consecutive records after `sent_lsn` that are available now.
    pub(super) fn iter_unsent_records<'a>(&'a self, log: &'a Log) -> impl Iterator<Item = &'a Arc<Record>> {
        let find_record = move |lsn| match lsn > log.get_floor_lsn() {
            true => Some(log.get_record(lsn)),
            false => self.find_replay()?.reader.find_record(lsn),
        };
        (self.sent_lsn.0 + 1..=log.get_last_lsn().0).map(Lsn).map_while(find_record)
    }
}
