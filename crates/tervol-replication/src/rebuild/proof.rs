//! Compares followers with the primary through digest records. Rebuilds and the comparisons of members share it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    BlockDigest, Digest, DigestAudience, DigestScope, END_REGION, Lsn, RecordBody, ReplicaId, Timestamp, Watermark,
};

use super::mismatch::Mismatch;
use super::watchdog::Watchdog;
use super::watermarks::find_watermark;
use crate::Context;
use crate::local_state::LocalState;

/// Bounds the regions that a learner reads for one digest, and so reads again after damage or an interruption.
const MAX_REGIONS_PER_DIGEST: u64 = 256;
/// Each digest record costs all members a flush, so a digest that is smaller than it could be waits this long.
const PARTIAL_DIGEST_INTERVAL: Duration = Duration::from_millis(100);
const MAX_COMPUTING_DIGESTS: usize = 6;
/// A range of several regions in which replicas diverge is compared again in this many parts.
const SPLIT_PART_COUNT: u64 = 16;

/// Each snapshot may add a version of every block.
pub(super) fn get_max_digest_region_count(local: &LocalState) -> u64 {
    MAX_REGIONS_PER_DIGEST / (1 + local.log.get_applied_state().catalog.iter_snapshots().count() as u64 / 8)
}

struct Comparison {
    lsn: Lsn,
    /// `None` for the barrier.
    regions: Option<Range<u64>>,
    allocated_region_count: u64,
    /// One entry per replica that has answered; `None` if it found a damaged block.
    answers: Vec<(ReplicaId, Option<Digest>)>,
    /// After damage, the blocks are compared individually. `lsn` is then that of this second record.
    block_answers: Option<Vec<(ReplicaId, Vec<BlockDigest>)>>,
}

impl Comparison {
    fn is_answered(&self, replica_count: usize) -> bool {
        self.block_answers.as_ref().map_or(self.answers.len(), Vec::len) == replica_count
    }

    fn needs_block_digests(&self, replica_count: usize) -> bool {
        self.regions.is_some()
            && self.block_answers.is_none()
            && self.is_answered(replica_count)
            && self.answers.iter().any(|(_, digest)| digest.is_none())
            && !mutation::is_enabled(Mutation::SkipBlockComparison)
    }
}

pub(crate) enum ComparisonResult {
    RegionsMatch { end_region: u64, lsn: Lsn, digest: Digest },
    BarrierMatches { lsn: Lsn, digest: Digest },
    Differs(Mismatch),
}

pub(crate) struct Prover {
    audience: DigestAudience,
    /// The primary, then the followers to compare with it.
    replicas: Vec<ReplicaId>,
    /// Data stamped at or before these is not read; an earlier proof or the log put it there.
    pub watermarks: Vec<Watermark>,
    /// The follower reads that data all the same.
    pub is_old_data_read: bool,
    next_region: u64,
    /// The changed regions in the next digest. It doubles with each match, and restarts at 1 after a mismatch.
    regions_per_digest: u64,
    /// The next digest ends here, unless it is a partial one.
    awaited_region: u64,
    next_partial_time: Timestamp,
    comparisons: VecDeque<Comparison>,
    has_sequenced_barrier: bool,
    /// The barrier reads every table page instead of using stored hashes. It does after those have differed.
    pub is_table_scanned: bool,
    /// Whether a divergence is narrowed down to single regions, and also looked for in damaged ones.
    pub locates_divergence: bool,
    /// No digest spans one of these regions and its predecessor.
    split_regions: BTreeSet<u64>,
    step_counts: BTreeMap<ReplicaId, u64>,
    delivered_lsn: Lsn,
    progress_count: u64,
    watchdog: Watchdog<u64>,
    pub total_region_count: u64,
    pub verified_region_count: u64,
    /// All regions before this one are compared.
    pub verified_region: u64,
}

impl Prover {
    pub fn new(context: &Context, audience: DigestAudience, replicas: Vec<ReplicaId>) -> Self {
        Self {
            audience,
            locates_divergence: false,
            split_regions: BTreeSet::new(),
            step_counts: BTreeMap::new(),
            replicas,
            watermarks: Vec::new(),
            is_old_data_read: true,
            next_region: 0,
            regions_per_digest: 1,
            awaited_region: 0,
            next_partial_time: context.server.now,
            comparisons: VecDeque::new(),
            has_sequenced_barrier: false,
            is_table_scanned: false,
            delivered_lsn: Lsn(0),
            progress_count: 0,
            watchdog: Watchdog::new(),
            total_region_count: context.io.count_allocated_regions(),
            verified_region_count: 0,
            verified_region: 0,
        }
    }

    /// Omits the regions before `region`. Must precede the first digest.
    pub fn skip_to_region(&mut self, region: u64) {
        self.next_region = region;
    }

    pub fn get_replicas(&self) -> &[ReplicaId] {
        &self.replicas
    }

    /// Sequences digests of the regions before `end_region`, with at most `max_pending` unanswered.
    pub fn sequence_digests(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        end_region: u64,
        max_pending: usize,
    ) {
        self.sequence_block_digests(local, context);
        let is_computing = |comparison: &&Comparison| comparison.answers.is_empty();
        while self.next_region < end_region
            && self.comparisons.len() < max_pending
            && self.comparisons.iter().filter(is_computing).count() < MAX_COMPUTING_DIGESTS
        {
            let is_partial = self.comparisons.is_empty() && context.server.now >= self.next_partial_time;
            if end_region < self.awaited_region && !is_partial {
                return;
            }
            let max_end = if is_partial { end_region } else { END_REGION };
            let (group_end, region_count) = self.plan_digest(local, context, max_end);
            self.awaited_region = group_end;
            if group_end > end_region {
                return;
            }
            self.next_partial_time = context.server.now + PARTIAL_DIGEST_INTERVAL;
            let watermark = find_watermark(&self.watermarks, self.next_region);
            let regions = std::mem::replace(&mut self.next_region, group_end)..group_end;
            self.sequence_comparison(
                local,
                context,
                DigestScope::Content { regions, watermark: watermark.lsn },
                region_count,
            );
        }
    }

    fn sequence_block_digests(&mut self, local: &mut LocalState, context: &mut Context) {
        for comparison in &mut self.comparisons {
            if self.locates_divergence && comparison.needs_block_digests(self.replicas.len()) {
                let scope = DigestScope::Blocks { regions: comparison.regions.clone().unwrap_or_default() };
                let body = RecordBody::Digest { audience: self.audience, scope };
                comparison.lsn = local.log.sequence_record(context, local.header.sealed_epoch, body);
                comparison.block_answers = Some(Vec::new());
            }
        }
    }

    /// Returns the end of the next digest, and the number of its allocated regions.
    fn plan_digest(&self, local: &LocalState, context: &Context, max_end: u64) -> (u64, u64) {
        let state = local.log.get_applied_state();
        let max_count = get_max_digest_region_count(local);
        let max_changed_count = match self.audience {
            // A digest ends at its first damaged region, and a verification must find all of them.
            DigestAudience::Members => 1,
            // No block is overwritten in place while a digest computes the missing checksums of its regions.
            DigestAudience::Learner(_) if state.checksum_phase.is_in_progress() => self.regions_per_digest.min(4),
            DigestAudience::Learner(_) => self.regions_per_digest.min(max_count),
        };
        let watermark = find_watermark(&self.watermarks, self.next_region);
        let reads_unchanged_regions = self.is_old_data_read && watermark.lsn > Lsn(0);
        let first_region = context.io.find_allocated_region(self.next_region).filter(|_| reads_unchanged_regions);
        let split_region = self.split_regions.range(self.next_region + 1..).next().copied();
        let bounds = [Some(watermark.end_region), first_region.map(|region| region + max_count), split_region];
        let max_end = bounds.into_iter().flatten().fold(max_end, u64::min);
        let (mut end_region, mut changed_count, mut region_count) = (self.next_region, 0, 0);
        while changed_count < max_changed_count && end_region < max_end {
            let (region, unchanged_count) = context.io.find_changed_region(end_region..max_end, watermark.lsn);
            end_region = region.map_or(max_end, |region| region + 1);
            changed_count += u64::from(region.is_some());
            region_count += unchanged_count + u64::from(region.is_some());
        }
        (end_region, region_count)
    }

    /// Returns whether all regions have matched and only the barrier remains to be sequenced.
    pub fn is_barrier_due(&self) -> bool {
        self.next_region == END_REGION && self.comparisons.is_empty() && !self.has_sequenced_barrier
    }

    pub fn sequence_barrier(&mut self, local: &mut LocalState, context: &mut Context) {
        self.has_sequenced_barrier = true;
        let scope = if self.is_table_scanned { DigestScope::TableScan } else { DigestScope::Barrier };
        self.sequence_comparison(local, context, scope, 0);
    }

    fn sequence_comparison(
        &mut self,
        local: &mut LocalState,
        context: &mut Context,
        scope: DigestScope,
        allocated_region_count: u64,
    ) {
        let regions = if let DigestScope::Content { regions, .. } = &scope { Some(regions.clone()) } else { None };
        let body = RecordBody::Digest { audience: self.audience, scope };
        let lsn = local.log.sequence_record(context, local.header.sealed_epoch, body);
        self.comparisons.push_back(Comparison {
            lsn,
            regions,
            allocated_region_count,
            answers: Vec::new(),
            block_answers: None,
        });
    }

    pub fn is_waiting_for(&self, lsn: Lsn) -> bool {
        self.comparisons.iter().any(|comparison| comparison.lsn == lsn)
    }

    /// Returns whether only the primary has answered the oldest comparison, although all replicas have its record.
    pub fn is_waiting_for_followers(&self) -> bool {
        self.comparisons.front().is_some_and(|first| {
            first.lsn <= self.delivered_lsn && matches!(first.answers[..], [(id, _)] if id == self.replicas[0])
        })
    }

    pub fn record_answer(&mut self, replica_id: ReplicaId, lsn: Lsn, digest: Option<Digest>, blocks: &[BlockDigest]) {
        if let Some(comparison) = self.comparisons.iter_mut().find(|comparison| comparison.lsn == lsn)
            && self.replicas.contains(&replica_id)
        {
            match &mut comparison.block_answers {
                Some(answers) if answers.iter().all(|answer| answer.0 != replica_id) => {
                    answers.push((replica_id, blocks.to_vec()))
                }
                None if comparison.answers.iter().all(|answer| answer.0 != replica_id) => {
                    comparison.answers.push((replica_id, digest))
                }
                _ => return,
            }
            self.progress_count += 1;
        }
    }

    /// Returns the result of the oldest comparison, once all replicas have answered it.
    pub fn poll_result(&mut self) -> Option<ComparisonResult> {
        let comparison = self.comparisons.pop_front_if(|first| {
            first.is_answered(self.replicas.len())
                && !(self.locates_divergence && first.needs_block_digests(self.replicas.len()))
        })?;
        let Comparison { lsn, regions, mut answers, block_answers, .. } = comparison;
        let block_answers = block_answers.unwrap_or_default();
        answers.sort_by_key(|(id, _)| self.replicas.iter().position(|other| other == id));
        let expected = answers[0].1;
        let is_compared = !mutation::is_enabled(Mutation::SkipDigestComparison);
        let is_different = is_compared && answers.iter().any(|(_, digest)| *digest != expected);
        Some(match (expected, is_different, regions) {
            (Some(digest), false, None) => ComparisonResult::BarrierMatches { lsn, digest },
            (Some(digest), false, Some(regions)) => {
                self.verified_region_count += comparison.allocated_region_count;
                self.verified_region = regions.end;
                self.regions_per_digest = (2 * self.regions_per_digest).min(MAX_REGIONS_PER_DIGEST);
                ComparisonResult::RegionsMatch { end_region: regions.end, lsn, digest }
            }
            (_, _, None) if !self.is_table_scanned => {
                self.is_table_scanned = true;
                self.has_sequenced_barrier = false;
                return None;
            }
            (_, _, regions) => {
                ComparisonResult::Differs(self.narrow_mismatch(Mismatch { lsn, regions, answers, block_answers })?)
            }
        })
    }

    /// Returns `None` if parts of the range of `mismatch` are compared instead.
    fn narrow_mismatch(&mut self, mismatch: Mismatch) -> Option<Mismatch> {
        let Range { start, end } = mismatch.regions.clone().unwrap_or_default();
        if !self.locates_divergence || end - start <= 1 || !mismatch.is_divergence() {
            return Some(mismatch);
        }
        self.split_regions.retain(|region| *region > start);
        self.split_regions.extend((start..end).step_by((end - start).div_ceil(SPLIT_PART_COUNT) as usize).chain([end]));
        self.rewind_to(&mismatch);
        None
    }

    /// Sequences the digests again from that of `mismatch` on.
    pub fn rewind_to(&mut self, mismatch: &Mismatch) {
        self.comparisons.clear();
        (self.regions_per_digest, self.awaited_region) = (1, 0);
        self.has_sequenced_barrier = false;
        self.next_region = mismatch.regions.as_ref().map_or(END_REGION, |regions| regions.start);
    }

    /// `step_count` is a replica's result of [`crate::ReplicaIo::count_digest_steps`].
    pub fn record_steps(&mut self, replica_id: ReplicaId, step_count: u64) {
        if !self.comparisons.is_empty()
            && self.replicas.contains(&replica_id)
            && step_count > self.step_counts.get(&replica_id).copied().unwrap_or(0)
        {
            self.step_counts.insert(replica_id, step_count);
            self.progress_count += 1;
        }
    }

    /// Increases whenever a digest record comes closer to its replicas, or one of them hashes or answers anything.
    pub fn get_progress_count(&self) -> u64 {
        self.progress_count
    }

    /// Returns whether an answer is missing although no replica is hashing. All replicas have the committed log through
    /// `delivered_lsn`.
    pub fn poll_timeout(&mut self, context: &Context, delivered_lsn: Lsn) -> bool {
        self.record_steps(self.replicas[0], context.io.count_digest_steps());
        let first_lsn = self.comparisons.front().map(|first| first.lsn);
        self.progress_count += u64::from(first_lsn > Some(self.delivered_lsn) && delivered_lsn > self.delivered_lsn);
        self.delivered_lsn = delivered_lsn;
        let is_answer_due = first_lsn.is_some_and(|lsn| lsn <= delivered_lsn);
        self.watchdog.record_progress(context.server.now, is_answer_due.then_some(self.progress_count));
        self.watchdog.is_expired(context.server, context.server.timeouts.digest)
    }
}
