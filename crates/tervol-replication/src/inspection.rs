//! Reads a whole replica before a forced recovery, to name the blocks that it cannot provide.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tervol_protocol::{
    BLOCKS_PER_REGION, ConfigVersion, ControlRequest, Damage, InspectionReport, Lsn, MAX_DAMAGED_RANGE_COUNT,
    REGION_BYTES, SnapshotRef, Timestamp,
};

use crate::local_state::LocalState;
use crate::rebuild::watermarks::freeze_watermarks;
use crate::repair::Repairer;
use crate::{Context, InspectionRead, Job, JobOutput, JobTag, ServerState, SnapshotQuery};

const MAX_READ_COUNT: usize = 4;

pub(crate) struct Inspection {
    id: u64,
    config_version: ConfigVersion,
    request_time: Timestamp,
    is_awaiting_repair_write: bool,
    /// `None` once every region's read has started.
    next_region: Option<u64>,
    region_count: u64,
    read_count: usize,
    /// They start before the next region, so this holds those of at most `MAX_READ_COUNT` regions.
    queued_reads: VecDeque<InspectionRead>,
    damaged_snapshots: BTreeSet<SnapshotRef>,
    damaged_blocks: BTreeSet<u64>,
}

fn compute_complete_lsn(local: &LocalState) -> Lsn {
    if local.coverage.is_complete {
        return local.log.get_last_lsn();
    }
    let watermarks = freeze_watermarks(&local.coverage, local.log.get_applied_lsn(), 0..0);
    watermarks.iter().map(|watermark| watermark.lsn).min().unwrap_or_default()
}

/// An unfinished rebuild may have left blocks out of any snapshot after its lowest watermark.
fn list_incomplete_snapshots(local: &LocalState) -> BTreeSet<SnapshotRef> {
    let catalog = local.log.compute_state(local.log.get_last_lsn()).catalog;
    let is_trusted = !local.header.is_suspect && !local.config.has_failed_proof;
    let complete_lsn = Some(compute_complete_lsn(local)).filter(|lsn| is_trusted && *lsn > Lsn(0));
    catalog
        .iter_snapshots()
        .filter(|snapshot| !local.coverage.is_complete && Some(snapshot.lsn) > complete_lsn)
        .map(|snapshot| snapshot.id)
        .collect()
}

impl Inspection {
    /// Starts the inspection `id` unless it or a later one exists, and reports its state.
    ///
    /// The store reads a repaired block from memory, even if the disk cannot return it. So an inspection cancels the repairs,
    /// and starts its reads at the first request after their writes have completed.
    pub fn handle_request(
        slot: &mut Option<Self>,
        local: &LocalState,
        context: &mut Context,
        repairer: &mut Repairer,
        id: u64,
    ) {
        slot.take_if(|inspection| inspection.id < id);
        let inspection = slot.get_or_insert_with(|| Self {
            id,
            config_version: local.config.config_version,
            request_time: context.server.now,
            is_awaiting_repair_write: false,
            next_region: Some(0),
            region_count: 0,
            read_count: 0,
            queued_reads: VecDeque::new(),
            damaged_snapshots: list_incomplete_snapshots(local),
            damaged_blocks: BTreeSet::new(),
        });
        inspection.request_time = context.server.now;
        if !inspection.is_finished() {
            repairer.cancel_repairs();
        }
        inspection.is_awaiting_repair_write = repairer.has_pending_write();
        inspection.start_reads(context);
        let is_finished = inspection.is_finished();
        let catalog = local.log.compute_state(local.log.get_last_lsn()).catalog;
        context.send_to_controller(ControlRequest::InspectionReport(InspectionReport {
            volume_id: local.header.volume_id,
            replica_id: local.replica_id,
            inspection_id: inspection.id,
            position: local.log.get_position(local.log.get_last_lsn()),
            is_complete: local.coverage.is_complete,
            is_suspect: local.header.is_suspect,
            complete_lsn: compute_complete_lsn(local),
            has_partial_import: local.has_partial_import(),
            uncommitted_snapshot_ids: catalog.list_snapshots_after(local.log.get_commit_lsn()),
            snapshots: Some(catalog.list_saved_snapshots()),
            completed_bytes: inspection.region_count * REGION_BYTES,
            total_bytes: context.io.count_allocated_regions().max(inspection.region_count) * REGION_BYTES,
            damage: is_finished.then(|| Damage {
                blocks: inspection.list_damaged_ranges(),
                snapshot_ids: inspection.damaged_snapshots.iter().copied().collect(),
            }),
        }));
    }

    /// While this holds, no rebuild may reset the replica. A lost primary can return between the inspection and the
    /// config of the recovery, and would leave the survivor incomplete. A primary that reaches the controller ends the
    /// refused session and gets another, which changes the config version and so also invalidates the plan.
    pub fn is_config_current(&self, local: &LocalState) -> bool {
        self.config_version == local.config.config_version
    }

    fn is_finished(&self) -> bool {
        self.read_count == 0 && self.queued_reads.is_empty() && self.next_region.is_none()
    }

    /// No repair may start while this holds.
    pub fn is_running(&self, server: &ServerState) -> bool {
        !self.is_finished() && server.now - self.request_time <= server.timeouts.inspection
    }

    fn start_reads(&mut self, context: &mut Context) {
        if self.is_awaiting_repair_write || !self.is_running(context.server) {
            return;
        }
        if self.damaged_blocks.len() as u64 >= MAX_DAMAGED_RANGE_COUNT as u64 * BLOCKS_PER_REGION {
            self.next_region = None;
        }
        while self.read_count < MAX_READ_COUNT {
            let Some(read) = self.queued_reads.pop_front().or_else(|| self.take_region(context)) else { return };
            let job = match read.clone() {
                InspectionRead::Region(blocks) => Job::ReadVersions { blocks, stamps: Lsn(0)..=Lsn(u64::MAX) },
                InspectionRead::BranchPoint { stamps, blocks, .. } => Job::ReadVersions { blocks, stamps },
                InspectionRead::Block(block) => Job::ReadBlocks(block..block + 1),
                InspectionRead::Snapshot(snapshot_id, blocks) => {
                    Job::ReadSnapshot { snapshot_id, query: SnapshotQuery::Blocks, blocks }
                }
            };
            self.read_count += 1;
            context.io.start_job(JobTag::Inspection { inspection_id: self.id, read }, job);
        }
    }

    fn take_region(&mut self, context: &Context) -> Option<InspectionRead> {
        let region = context.io.find_allocated_region(self.next_region.take()?)?;
        self.next_region = Some(region + 1);
        self.region_count += 1;
        Some(InspectionRead::Region(tervol_protocol::get_region_blocks(region..region + 1)))
    }

    pub fn handle_job_result(
        &mut self,
        local: &LocalState,
        context: &mut Context,
        (inspection_id, read): (u64, InspectionRead),
        output: JobOutput,
    ) {
        if inspection_id != self.id {
            return;
        }
        self.read_count -= 1;
        // A read may cover only a prefix, and lost stamps end it before any data is checked.
        let unread_ranges = match (&read, &output) {
            (InspectionRead::Region(blocks), JobOutput::Versions { end_block, .. }) => [0..0, *end_block..blocks.end],
            (InspectionRead::Region(blocks), JobOutput::Damaged(damaged)) => {
                [blocks.start..damaged.start, damaged.end..blocks.end]
            }
            _ => [0..0, 0..0],
        };
        self.queued_reads
            .extend(unread_ranges.into_iter().filter(|blocks| !blocks.is_empty()).map(InspectionRead::Region));
        match (read, output) {
            // After a crash, a block may be unreadable until the record that overwrites it is applied.
            (InspectionRead::Block(block), JobOutput::Damaged(_)) => {
                let is_logged = local.log.iter_unapplied().any(|record| record.overlaps_blocks(&(block..block + 1)));
                self.damaged_blocks.extend((!is_logged).then_some(block));
            }
            (InspectionRead::Snapshot(id, _), JobOutput::Damaged(_)) => _ = self.damaged_snapshots.insert(id),
            (InspectionRead::BranchPoint { layer_id, .. }, JobOutput::Damaged(_)) => {
                let catalog = local.log.compute_state(local.log.get_applied_lsn()).catalog;
                self.damaged_snapshots.extend(catalog.list_side_snapshots(layer_id));
            }
            (InspectionRead::Region(_), JobOutput::Damaged(blocks)) => {
                let catalog = local.log.compute_state(local.log.get_applied_lsn()).catalog;
                let snapshots =
                    catalog.iter_snapshots().filter(|snapshot| !self.damaged_snapshots.contains(&snapshot.id));
                self.queued_reads
                    .extend(snapshots.map(|snapshot| InspectionRead::Snapshot(snapshot.id, blocks.clone())));
                // The other reads then cover the data of every version that stays live, so only lost stamps matter.
                let skips_data = local.log.compute_state(local.log.get_last_lsn()).catalog.frees_shadowed_versions();
                let create_read = |(layer_id, stamps)| {
                    let stamps = if skips_data { Lsn(0)..=Lsn(0) } else { stamps };
                    InspectionRead::BranchPoint { layer_id, stamps, blocks: blocks.clone() }
                };
                self.queued_reads.extend(catalog.iter_branch_intervals().map(create_read));
                self.queued_reads.extend(blocks.map(InspectionRead::Block));
            }
            // A block that is ahead of a damaged log has a stamp that the next records would reuse.
            (InspectionRead::Region(_), JobOutput::Versions { versions, .. }) => {
                let runs = versions.runs.iter().filter(|run| run.stamp > local.log.get_last_lsn());
                self.damaged_blocks.extend(runs.flat_map(|run| (run.first_block..).take(run.block_count as usize)));
            }
            _ => {}
        }
        self.start_reads(context);
    }

    fn list_damaged_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for &block in &self.damaged_blocks {
            match ranges.last_mut() {
                Some(last) if last.end == block && !block.is_multiple_of(BLOCKS_PER_REGION) => last.end += 1,
                _ => ranges.push(block..block + 1),
            }
        }
        ranges.truncate(MAX_DAMAGED_RANGE_COUNT);
        ranges
    }
}
