//! Which regions a learner has read back from its disk, and the read-ahead that continues while no record commits.
//!
//! A digest skips only the versions that this process has verified since the replica was last a member. Damage makes its
//! regions unread again. See `journal/second-faults.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeMap;
use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{BLOCKS_PER_REGION, DigestScope, END_REGION, Lsn, ReadBack, Session, Timestamp, Watermark};

use super::proof::get_max_digest_region_count;
use super::watchdog::Watchdog;
use super::watermarks::find_watermark;
use crate::local_state::LocalState;
use crate::{Context, Job, JobOutput, JobTag};

/// A learner's process can run for months without a session, and no scrub covers it meanwhile. This limits the pauses and not the
/// age, so that a slow read with many interruptions still ends.
const MAX_READ_PAUSE: Duration = Duration::from_hours(24);

/// Returns whether a new session may skip [`LocalState::read_regions`].
pub(super) fn can_resume_read(local: &LocalState, now: Timestamp) -> bool {
    now - local.read_progress_time < MAX_READ_PAUSE
        && !local.header.is_suspect
        && !local.config.has_failed_proof
        && !local.config.held_regions.has_divergence()
}

/// Returns the regions of `blocks`, and at least one.
pub(crate) fn get_damaged_regions(blocks: &Range<u64>) -> Range<u64> {
    let first_region = blocks.start / BLOCKS_PER_REGION;
    first_region..blocks.end.div_ceil(BLOCKS_PER_REGION).max(first_region + 1)
}

/// A job that reads `regions` as of `lsn`.
struct RunningRead {
    regions: Range<u64>,
    lsn: Lsn,
    /// A repair may answer the job from memory, so its success shows nothing.
    has_damage: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReadId {
    Digest(Lsn),
    ReadAhead,
}

/// Lives for one session: the next one may rewrite the versions above the verified watermarks.
pub(crate) struct SessionReads {
    session: Session,
    /// The LSN through which all versions of each unproved region are read.
    read_lsns: RangeMap<u64, Lsn>,
    running_reads: BTreeMap<ReadId, RunningRead>,
    /// The base lanes have written all regions before this one.
    pub copied_region: u64,
    commit_watchdog: Watchdog<Lsn>,
    /// The first block of the damage that the read-ahead has found last.
    last_damaged_block: Option<u64>,
    /// A repair has not made that damage readable, so only the digests read.
    has_read_ahead_failed: bool,
}

impl SessionReads {
    pub fn new(session: Session) -> Self {
        Self {
            session,
            read_lsns: RangeMap::new(),
            running_reads: BTreeMap::new(),
            copied_region: 0,
            commit_watchdog: Watchdog::new(),
            last_damaged_block: None,
            has_read_ahead_failed: false,
        }
    }

    /// Returns what the job `id` must read of `scope`. Its result must reach [`Self::finish_read`].
    pub fn start_read(&mut self, local: &LocalState, id: ReadId, scope: &DigestScope) -> ReadBack {
        let regions = match scope {
            DigestScope::Content { regions, .. } if !regions.is_empty() => regions.clone(),
            _ => return ReadBack::ALL_VERSIONS,
        };
        let first_region = local.read_regions.gaps(&regions).next().map_or(regions.end, |gap| gap.start);
        let end_region = self.read_lsns.gaps(&regions).next().map_or(regions.end, |gap| gap.start);
        let read_prefix = self.read_lsns.overlapping(&regions).filter(|(range, _)| range.start < end_region);
        let lsn = read_prefix.map(|(_, lsn)| *lsn).min().unwrap_or_default();
        self.running_reads.insert(id, RunningRead { regions, lsn: local.log.get_applied_lsn(), has_damage: false });
        ReadBack::AllVersions { first_region, skipped: Watermark { end_region, lsn } }
    }

    pub fn finish_read(&mut self, local: &mut LocalState, now: Timestamp, id: ReadId, output: &JobOutput) {
        let Some(RunningRead { regions, lsn, has_damage }) = self.running_reads.remove(&id) else { return };
        match output {
            JobOutput::Digest(_) if !has_damage => {
                if local.read_regions.gaps(&regions).next().is_some() {
                    local.read_progress_time = now;
                }
                local.read_regions.insert(regions.clone());
                self.read_lsns.insert(regions, lsn);
            }
            JobOutput::Damaged(blocks) if id == ReadId::ReadAhead => {
                self.has_read_ahead_failed |= self.last_damaged_block.replace(blocks.start) >= Some(blocks.start);
            }
            _ => {}
        }
    }

    pub fn record_damage(&mut self, regions: Range<u64>) {
        for read in self.running_reads.values_mut() {
            read.has_damage |= read.regions.start < regions.end && regions.start < read.regions.end;
        }
        self.read_lsns.remove(regions);
    }

    /// No digest covers the regions before `verified_region` again.
    pub fn release_proved_regions(&mut self, verified_region: u64) {
        if verified_region > 0 {
            self.read_lsns.remove(0..verified_region);
        }
    }

    /// Returns the next regions that the read-ahead would read, whether or not they are copied.
    fn find_unread_regions(&self, local: &LocalState) -> Option<Range<u64>> {
        let unproved_regions = local.coverage.verified_region..END_REGION;
        let is_enabled = !self.has_read_ahead_failed && !local.coverage.is_old_data_trusted;
        (is_enabled && !unproved_regions.is_empty()).then(|| self.read_lsns.gaps(&unproved_regions).next())?
    }

    /// Returns whether the session can still progress without a commit.
    pub fn has_unread_regions(&self, local: &LocalState) -> bool {
        self.find_unread_regions(local).is_some()
    }

    /// Digests are log records, so they stop with the commits. The guest then waits for this replica or for an absent member.
    pub fn read_ahead(&mut self, local: &LocalState, context: &mut Context, has_pending_repair: bool) {
        let (commit_lsn, server) = (local.log.get_commit_lsn(), &mut *context.server);
        self.commit_watchdog.record_progress(server.now, (commit_lsn < local.log.get_last_lsn()).then_some(commit_lsn));
        if !self.commit_watchdog.is_expired(server, server.timeouts.commit_stall) || !local.has_current_session() {
            return;
        }
        let Some(Range { start, end }) = self.find_unread_regions(local) else { return };
        if self.commit_watchdog.is_expired(server, server.timeouts.failure) {
            server.record_urgent_rebuild();
        }
        if has_pending_repair || !self.running_reads.is_empty() || start >= self.copied_region {
            return;
        }
        let watermark = find_watermark(&local.coverage.verified_watermarks, start);
        let max_end = context.io.find_allocated_region(start).map(|region| region + get_max_digest_region_count(local));
        let end = [end, self.copied_region, watermark.end_region].into_iter().fold(max_end.unwrap_or(end), u64::min);
        let scope = DigestScope::Content { regions: start..end, watermark: watermark.lsn };
        let read_back = self.start_read(local, ReadId::ReadAhead, &scope);
        let read_back = if mutation::is_enabled(Mutation::SkipReadAhead) { ReadBack::None } else { read_back };
        context.io.start_job(JobTag::ReadAhead { session: self.session }, Job::ComputeDigest(scope, read_back));
    }
}
