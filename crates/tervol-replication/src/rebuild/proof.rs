//! Compares followers with the primary through digest records. Rebuilds and `volume verify` share it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{
    Digest, DigestAudience, DigestScope, END_REGION, Lsn, RecordBody, ReplicaId, Timestamp, Watermark,
};

use super::watermarks::find_watermark;
use crate::replica::LocalState;
use crate::{Context, ServerState};

const MAX_REGIONS_PER_DIGEST: u64 = 4;
const MAX_COMPUTING_DIGESTS: usize = 6;

struct Comparison {
    lsn: Lsn,
    /// `None` for the barrier.
    regions: Option<Range<u64>>,
    allocated_region_count: u64,
    /// One entry per replica that has answered; `None` if it found a damaged block.
    answers: Vec<(ReplicaId, Option<Digest>)>,
}

pub(crate) enum Verdict {
    RegionsMatch { end_region: u64 },
    BarrierMatches { lsn: Lsn, digest: Digest },
    Differs { replica_id: ReplicaId, regions: Range<u64>, lsn: Lsn },
}

pub(crate) struct Prover {
    audience: DigestAudience,
    /// The primary, then the followers to compare with it.
    replicas: Vec<ReplicaId>,
    /// Data stamped at or before these is not read; an earlier proof or the log put it there.
    pub watermarks: Vec<Watermark>,
    next_region: u64,
    comparisons: VecDeque<Comparison>,
    has_sequenced_barrier: bool,
    /// The barrier reads every table page instead of using stored hashes: in a verification, and after those have differed.
    is_table_scanned: bool,
    /// The most versions that a block may have had in any comparison.
    max_version_count: u32,
    /// When the first comparison last was not yet answerable.
    wait_start_time: Timestamp,
    pub total_region_count: u64,
    pub verified_region_count: u64,
    /// All regions before this one have matched.
    pub verified_region: u64,
}

impl Prover {
    pub fn new(context: &Context, audience: DigestAudience, replicas: Vec<ReplicaId>) -> Self {
        Self {
            audience,
            replicas,
            watermarks: Vec::new(),
            next_region: 0,
            comparisons: VecDeque::new(),
            has_sequenced_barrier: false,
            is_table_scanned: audience == DigestAudience::Members,
            max_version_count: 1,
            wait_start_time: context.server.now,
            total_region_count: context.io.count_allocated_regions(),
            verified_region_count: 0,
            verified_region: 0,
        }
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
        // Small volumes use small groups, so that little is copied again after an interruption.
        // Each snapshot may add a version of every block.
        let version_count = 1 + local.log.get_applied_state().catalog.iter_snapshots().count() as u32;
        self.max_version_count = self.max_version_count.max(version_count);
        let group_size = (self.total_region_count / 256)
            .min(MAX_REGIONS_PER_DIGEST * 8 / u64::from(version_count))
            .clamp(1, MAX_REGIONS_PER_DIGEST);
        // A digest that waits for the disk holds back the writeback of its regions.
        let is_computing = |comparison: &&Comparison| comparison.answers.is_empty();
        while self.next_region < end_region
            && self.comparisons.len() < max_pending
            && self.comparisons.iter().filter(is_computing).count() < MAX_COMPUTING_DIGESTS
        {
            let watermark = find_watermark(&self.watermarks, self.next_region);
            let (mut group_end, mut changed_count, mut region_count) = (self.next_region, 0, 0);
            // The base lane may wait for the proof of regions that it took for changed, so an idle prover covers what is copied.
            let is_idle_catch_up = watermark.lsn > Lsn(0) && self.comparisons.is_empty();
            let max_end = if is_idle_catch_up { watermark.end_region.min(end_region) } else { watermark.end_region };
            while changed_count < group_size && group_end < max_end {
                let (region, unchanged_count) = context.io.find_changed_region(group_end..max_end, watermark.lsn);
                group_end = region.map_or(max_end, |region| region + 1);
                changed_count += u64::from(region.is_some());
                region_count += unchanged_count + u64::from(region.is_some());
            }
            if group_end > end_region {
                return;
            }
            let regions = std::mem::replace(&mut self.next_region, group_end)..group_end;
            self.sequence_comparison(
                local,
                context,
                DigestScope::Content { regions, watermark: watermark.lsn },
                region_count,
            );
        }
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
        if self.comparisons.is_empty() {
            self.wait_start_time = context.server.now;
        }
        self.comparisons.push_back(Comparison { lsn, regions, allocated_region_count, answers: Vec::new() });
    }

    pub fn is_waiting_for(&self, lsn: Lsn) -> bool {
        self.comparisons.iter().any(|comparison| comparison.lsn == lsn)
    }

    pub fn record_answer(&mut self, replica_id: ReplicaId, lsn: Lsn, digest: Option<Digest>) {
        if let Some(comparison) = self.comparisons.iter_mut().find(|comparison| comparison.lsn == lsn)
            && self.replicas.contains(&replica_id)
            && comparison.answers.iter().all(|answer| answer.0 != replica_id)
        {
            comparison.answers.push((replica_id, digest));
        }
    }

    /// Returns the result of the oldest comparison, once all replicas have answered it.
    pub fn poll_verdict(&mut self, now: Timestamp) -> Option<Verdict> {
        let comparison = self.comparisons.pop_front_if(|first| first.answers.len() == self.replicas.len())?;
        self.wait_start_time = now;
        let Comparison { lsn, regions, answers, .. } = comparison;
        let find_answer = |replica_id| answers.iter().find(|answer| answer.0 == replica_id).and_then(|answer| answer.1);
        let expected = find_answer(self.replicas[0]);
        let is_compared = !mutation::is_enabled(Mutation::SkipDigestComparison);
        let different_id = self.replicas.iter().copied().find(|&id| is_compared && find_answer(id) != expected);
        Some(match (expected, different_id, regions) {
            (Some(digest), None, None) => Verdict::BarrierMatches { lsn, digest },
            (Some(_), None, Some(regions)) => {
                self.verified_region_count += comparison.allocated_region_count;
                self.verified_region = regions.end;
                Verdict::RegionsMatch { end_region: regions.end }
            }
            (_, _, None) if !self.is_table_scanned => {
                (self.is_table_scanned, self.has_sequenced_barrier) = (true, false);
                return None;
            }
            (_, different_id, regions) => Verdict::Differs {
                replica_id: expected.and(different_id).unwrap_or(self.replicas[0]),
                regions: regions.unwrap_or(0..END_REGION),
                lsn,
            },
        })
    }

    /// Returns whether an answer is overdue. All replicas have the committed log through `delivered_lsn`.
    pub fn poll_timeout(&mut self, server: &ServerState, delivered_lsn: Lsn) -> bool {
        let Some(first) = self.comparisons.front().filter(|first| first.lsn <= delivered_lsn) else {
            self.wait_start_time = server.now;
            return false;
        };
        // The barrier reads up to one metadata page per region.
        let scan_duration = Duration::from_millis(if first.regions.is_none() { self.total_region_count } else { 0 });
        server.get_elapsed(self.wait_start_time)
            > (10 * server.failure_timeout + scan_duration) * self.max_version_count.div_ceil(32)
    }
}
