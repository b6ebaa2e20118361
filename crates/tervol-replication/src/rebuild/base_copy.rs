//! Divides a session's base image among the members.
//!
//! Each sender runs one base lane, and gets the next range of regions when it starts to read its last one. A member therefore
//! sends in proportion to what its link and its disk have to spare.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::{
    BaseAssignment, BaseImage, BaseLimits, BaseProgress, END_REGION, Lane, PrimaryMessage, Timestamp,
};

use super::base_lane::BaseLane;
use super::watermarks::find_watermark;
use crate::link::FollowerEndpoint;
use crate::local_state::LocalState;
use crate::{Context, ServerState};

/// A range holds what its sender sends in this time, which covers the round trip of the next assignment.
const RANGE_DURATION: Duration = Duration::from_millis(20);
const MAX_RANGE_REGION_COUNT: u64 = 1024;
/// Bounds the range that a backup gets for its window, before it has shown a rate.
const MAX_WINDOW_REGION_COUNT: u64 = 4;
/// A server that sends this many lanes starts only those for which the controller has reserved a slot.
const MAX_SERVER_LANE_COUNT: u64 = 16;
/// A sender loses its ranges this long after one that was `STRAGGLER_FACTOR` times as fast has finished.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(200);
const STRAGGLER_FACTOR: u64 = 4;

/// A backup that keeps up with the log, and so may send a base lane.
#[derive(Clone, Copy)]
pub(crate) struct BackupSource {
    pub endpoint: FollowerEndpoint,
    /// Of its whole server.
    pub lane_count: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Member {
    Primary,
    Backup(FollowerEndpoint),
}

struct Sender {
    member: Member,
    lane_id: u64,
    /// Set if `member` is the primary.
    local_lane: Option<BaseLane>,
    /// What the learner has yet to write, ascending.
    ranges: VecDeque<Range<u64>>,
    last_range: Range<u64>,
    /// The number of changed regions in all of its ranges so far.
    assigned_count: u64,
    progress: BaseProgress,
    start_time: Timestamp,
    report_time: Timestamp,
    /// `None` if `ranges` has grown since the last assignment.
    sent_limits: Option<(Timestamp, BaseLimits)>,
}

impl Sender {
    fn record_progress(&mut self, now: Timestamp, progress: BaseProgress) {
        self.report_time = now;
        if progress.copied_region < self.progress.copied_region || progress.read_region < self.progress.read_region {
            return;
        }
        self.progress = progress;
        self.ranges.retain_mut(|range| {
            range.start = range.start.max(progress.copied_region);
            range.start < range.end
        });
    }

    /// A lane reads in ascending order.
    fn can_take_range(&self, first_region: u64) -> bool {
        first_region >= self.last_range.end
            && (self.ranges.is_empty() || self.progress.read_region > self.last_range.start)
    }

    /// Moves a prefix of `regions` to this sender.
    fn take_range(&mut self, context: &Context, image: &BaseImage, regions: &mut Range<u64>) {
        let elapsed = context.server.now - self.start_time + 5 * RANGE_DURATION;
        let region_count = (self.assigned_count as f64 * RANGE_DURATION.div_duration_f64(elapsed)) as u64;
        // A backup's next range takes a round trip, in which it can send the regions that fit its window.
        let BaseProgress { written_bytes, window_bytes, .. } = self.progress;
        let window_count = window_bytes.checked_div(written_bytes / self.assigned_count.max(1)).unwrap_or(0);
        let min_count = if self.local_lane.is_none() { window_count.clamp(1, MAX_WINDOW_REGION_COUNT) } else { 1 };
        let end_count = self.assigned_count + region_count.clamp(min_count, MAX_RANGE_REGION_COUNT);
        let first_region = regions.start;
        while self.assigned_count < end_count && regions.start < regions.end {
            let watermark = find_watermark(&image.watermarks, regions.start);
            let end_region = watermark.end_region.min(regions.end);
            let (region, _) = context.io.find_changed_region(regions.start..end_region, watermark.lsn);
            regions.start = region.map_or(end_region, |region| region + 1);
            self.assigned_count += u64::from(region.is_some());
        }
        self.last_range = first_region..regions.start;
        match self.ranges.back_mut() {
            Some(last) if last.end == first_region => last.end = regions.start,
            _ => self.ranges.push_back(self.last_range.clone()),
        }
        self.sent_limits = None;
        if let Some(lane) = &mut self.local_lane {
            lane.add_range(self.last_range.clone());
        }
    }
}

/// The primary's view of the base lanes.
pub(crate) struct BaseCopy {
    learner: FollowerEndpoint,
    image: BaseImage,
    /// The controller has reserved a slot on its server.
    chosen_member: Member,
    /// They have failed or straggled.
    excluded_members: Vec<Member>,
    /// Precedes all senders.
    trim_lane: Option<BaseLane>,
    senders: Vec<Sender>,
    /// Ascending.
    unassigned_ranges: VecDeque<Range<u64>>,
    last_lane_id: u64,
    /// The sums of the senders that have ended.
    ended_region_count: u64,
    ended_bytes: u64,
    /// When a sender last found no further range, and the bytes that it had sent.
    idle_sender: Option<(Timestamp, u64)>,
    announced_ranges: Vec<Range<u64>>,
    pub progress: BaseProgress,
}

impl BaseCopy {
    /// `backup` is the source that the controller has chosen instead of the primary.
    pub fn new(learner: FollowerEndpoint, image: BaseImage, backup: Option<FollowerEndpoint>) -> Self {
        Self {
            learner,
            image,
            chosen_member: backup.map_or(Member::Primary, Member::Backup),
            excluded_members: Vec::new(),
            trim_lane: None,
            senders: Vec::new(),
            unassigned_ranges: std::iter::once(0..END_REGION).collect(),
            last_lane_id: 0,
            ended_region_count: 0,
            ended_bytes: 0,
            idle_sender: None,
            announced_ranges: Vec::new(),
            progress: BaseProgress::default(),
        }
    }

    /// A full learner may have room for the writes that it has missed only after the trims, which can be in later regions.
    pub fn send_trims_first(&mut self, server: &ServerState) {
        let lane = self.trim_lane.insert(BaseLane::new(server, self.learner, self.image.clone()));
        lane.sends_only_trims = true;
        lane.add_range(0..END_REGION);
    }

    /// Returns the region before which the learner has written the trims, while it gets only those.
    pub fn find_trimmed_region(&self) -> Option<u64> {
        self.trim_lane.as_ref().map(|lane| lane.get_progress().copied_region)
    }

    pub fn get_local_lane(&mut self) -> Option<&mut BaseLane> {
        self.trim_lane.as_mut().or(self.senders.iter_mut().find_map(|sender| sender.local_lane.as_mut()))
    }

    /// `progress` is `None` if the backup cannot continue.
    pub fn handle_progress(&mut self, context: &mut Context, lane_id: u64, progress: Option<BaseProgress>) {
        let is_reporter = |sender: &Sender| sender.lane_id == lane_id && sender.local_lane.is_none();
        match (self.senders.iter().position(is_reporter), progress) {
            (Some(index), Some(progress)) => self.senders[index].record_progress(context.server.now, progress),
            (Some(index), None) => {
                context.server.counters.base_lane_takeovers += 1;
                self.exclude_sender(context, index);
            }
            (None, _) => {}
        }
    }

    /// Returns true if the primary's lane waits for the operator's limit.
    pub fn drive_senders(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        limits: BaseLimits,
        backups: &[BackupSource],
    ) -> bool {
        if let Some(lane) = &mut self.trim_lane {
            let is_waiting = lane.send_due_chunks(context, local.log.get_applied_lsn(), limits);
            if lane.get_progress().copied_region < END_REGION {
                return is_waiting;
            }
            self.trim_lane = None;
        }
        self.exclude_late_sender(context, backups);
        let members = self.list_eligible_members(context.server, backups);
        for member in &members {
            self.assign_range(context, *member);
        }
        let mut is_waiting = false;
        while let Some(sender) = self.senders.iter_mut().find(|sender| sender.member == Member::Primary)
            && let Some(lane) = &mut sender.local_lane
        {
            is_waiting = lane.send_due_chunks(context, local.log.get_applied_lsn(), limits);
            let progress = lane.get_progress();
            sender.record_progress(context.server.now, progress);
            if !members.contains(&Member::Primary) || !self.assign_range(context, Member::Primary) {
                break;
            }
        }
        self.send_assignments(context, limits);
        while let Some(index) = self.senders.iter().position(|sender| sender.ranges.is_empty()) {
            self.idle_sender = Some((context.server.now, self.senders[index].progress.written_bytes));
            self.remove_sender(context, index);
        }
        self.sum_progress();
        is_waiting
    }

    fn list_eligible_members(&self, server: &ServerState, backups: &[BackupSource]) -> Vec<Member> {
        let mut members = vec![self.chosen_member];
        // The operator's limit is per sending server, so a second sender would double a rebuild's rate.
        if server.settings.is_source_balancing_enabled && server.settings.max_bytes_per_second.is_none() {
            let backups = backups.iter().map(|backup| (Member::Backup(backup.endpoint), backup.lane_count));
            for (member, lane_count) in backups.chain([(Member::Primary, server.link_shaper.lanes.count_lanes())]) {
                let has_lane = self.senders.iter().any(|sender| sender.member == member);
                if member != self.chosen_member && (has_lane || lane_count < MAX_SERVER_LANE_COUNT) {
                    members.push(member);
                }
            }
        }
        members.retain(|member| !self.excluded_members.contains(member));
        if members.is_empty() { vec![Member::Primary] } else { members }
    }

    /// Returns whether `member` has taken a range.
    fn assign_range(&mut self, context: &mut Context, member: Member) -> bool {
        let Some(first_region) = self.unassigned_ranges.front().map(|range| range.start) else { return false };
        let index = match self.senders.iter().position(|sender| sender.member == member) {
            Some(index) if self.senders[index].can_take_range(first_region) => index,
            Some(index) if !self.senders[index].ranges.is_empty() => return false,
            drained_index => {
                drained_index.inspect(|index| self.remove_sender(context, *index));
                self.add_sender(context.server, member);
                self.senders.len() - 1
            }
        };
        self.senders[index].take_range(context, &self.image, &mut self.unassigned_ranges[0]);
        self.unassigned_ranges.retain(|range| !range.is_empty());
        true
    }

    fn add_sender(&mut self, server: &ServerState, member: Member) {
        self.last_lane_id += 1;
        let create_lane = || BaseLane::new(server, self.learner, self.image.clone());
        self.senders.push(Sender {
            member,
            lane_id: self.last_lane_id,
            local_lane: (member == Member::Primary).then(create_lane),
            ranges: VecDeque::new(),
            last_range: 0..0,
            assigned_count: 0,
            progress: BaseProgress::default(),
            start_time: server.now,
            report_time: server.now,
            sent_limits: None,
        });
    }

    /// Its remaining ranges become unassigned.
    fn remove_sender(&mut self, context: &mut Context, index: usize) {
        let Sender { member, lane_id, ranges, progress, .. } = self.senders.remove(index);
        if let Member::Backup(endpoint) = member {
            endpoint.send(
                context,
                Lane::Foreground,
                PrimaryMessage::StopBase { session: self.learner.session, lane_id },
            );
        }
        self.ended_region_count = self.ended_region_count.saturating_add(progress.sent_region_count).min(END_REGION);
        self.ended_bytes += progress.written_bytes;
        self.unassigned_ranges.extend(ranges);
        self.unassigned_ranges.make_contiguous().sort_by_key(|range| range.start);
    }

    fn exclude_sender(&mut self, context: &mut Context, index: usize) {
        self.excluded_members.push(self.senders[index].member);
        self.idle_sender = None;
        self.remove_sender(context, index);
    }

    /// Excludes a silent backup, or a straggler at the end of the copy.
    fn exclude_late_sender(&mut self, context: &mut Context, backups: &[BackupSource]) {
        let server = &*context.server;
        let is_silent = |sender: &Sender| {
            sender.local_lane.is_none() && server.get_elapsed(sender.report_time) > server.timeouts.delegation
        };
        let is_idle = |member: &Member| {
            !self.excluded_members.contains(member) && self.senders.iter().all(|sender| sender.member != *member)
        };
        if let Some(index) = self.senders.iter().position(is_silent) {
            context.server.counters.base_lane_takeovers += 1;
            self.exclude_sender(context, index);
        } else if let Some((idle_time, sent_bytes)) = self.idle_sender
            && server.get_elapsed(idle_time) > STRAGGLER_TIMEOUT
            && self.unassigned_ranges.is_empty()
            && let Some(index) =
                self.senders.iter().position(|sender| sender.progress.written_bytes < sent_bytes / STRAGGLER_FACTOR)
            && self.list_eligible_members(server, backups).iter().any(is_idle)
        {
            context.server.counters.base_lane_moves += 1;
            self.exclude_sender(context, index);
        }
    }

    fn send_assignments(&mut self, context: &mut Context, limits: BaseLimits) {
        let (now, interval) = (context.server.now, context.server.timeouts.heartbeat_interval);
        let is_due = |(time, sent): (Timestamp, BaseLimits)| {
            sent.is_paused != limits.is_paused || now - time >= interval / if sent == limits { 1 } else { 20 }
        };
        for sender in self.senders.iter_mut().filter(|sender| !sender.ranges.is_empty()) {
            if let Member::Backup(endpoint) = sender.member
                && sender.sent_limits.is_none_or(is_due)
            {
                sender.sent_limits = Some((now, limits));
                let assignment = BaseAssignment {
                    session: self.learner.session,
                    lane_id: sender.lane_id,
                    image: self.image.clone(),
                    ranges: sender.ranges.clone().into(),
                    limits,
                };
                endpoint.send(context, Lane::Foreground, PrimaryMessage::ServeBase(Box::new(assignment)));
            }
        }
    }

    fn iter_pending_ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        self.senders.iter().flat_map(|sender| &sender.ranges).chain(&self.unassigned_ranges)
    }

    fn sum_progress(&mut self) {
        let lanes = self.senders.iter().map(|sender| sender.progress);
        self.progress = BaseProgress {
            copied_region: self.iter_pending_ranges().map(|range| range.start).min().unwrap_or(END_REGION),
            sent_region_count: self.ended_region_count + lanes.clone().map(|lane| lane.sent_region_count).sum::<u64>(),
            written_bytes: self.ended_bytes + lanes.clone().map(|lane| lane.written_bytes).sum::<u64>(),
            ..lanes.max_by_key(|lane| lane.written_bytes).unwrap_or(self.progress)
        };
    }

    /// Tells the learner which regions it has written, if those have changed. The volume has `total_count` allocated ones.
    pub fn announce_progress(&mut self, context: &mut Context, total_count: u64) {
        let mut pending_ranges: Vec<_> = self.iter_pending_ranges().collect();
        pending_ranges.sort_by_key(|range| range.start);
        let starts = std::iter::once(0).chain(pending_ranges.iter().map(|range| range.end));
        let ends = pending_ranges.iter().map(|range| range.start).chain([END_REGION]);
        let ranges: Vec<_> =
            starts.zip(ends).map(|(start, end)| start..end).filter(|range| !range.is_empty()).collect();
        if ranges != self.announced_ranges {
            self.announced_ranges.clone_from(&ranges);
            let message = PrimaryMessage::Copied { ranges, copied_count: self.progress.sent_region_count, total_count };
            self.learner.send(context, Lane::Foreground, message);
        }
    }
}
