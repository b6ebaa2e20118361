//! The regions that a replica does not serve: those of its config, and those of its header until a config covers them.

use std::ops::Range;

use tervol_protocol::mutation::{self, Mutation};
use tervol_protocol::{ControlRequest, HeldRange, ReplicaId};

use super::LocalState;
use crate::Context;

impl LocalState {
    /// Returns whether this replica must not serve `blocks`.
    pub fn has_held_blocks(&self, blocks: &Range<u64>) -> bool {
        let is_held = self.header.unreported_regions.overlaps_blocks(blocks)
            || self.config.iter_blocking_ranges(self.replica_id, blocks).next().is_some();
        is_held && !mutation::is_enabled(Mutation::ServeHeldRegions)
    }

    /// Returns whether any replica must not serve `blocks`.
    pub fn may_replicas_differ(&self, blocks: &Range<u64>) -> bool {
        self.header.unreported_regions.overlaps_blocks(blocks) || self.config.held_regions.overlaps_blocks(blocks)
    }

    pub fn has_held_regions(&self) -> bool {
        !self.header.unreported_regions.is_empty() || !self.config.held_regions.is_empty()
    }

    /// A hold for a related volume forbids no repair, because the comparison that ends it needs intact blocks.
    pub fn can_repair_from(&self, source_id: ReplicaId, blocks: &Range<u64>) -> bool {
        let is_divergent = self.header.unreported_regions.overlaps_blocks(blocks)
            || self.config.iter_blocking_ranges(source_id, blocks).any(HeldRange::is_divergence);
        !is_divergent || mutation::is_enabled(Mutation::RepairFromDivergentReplica)
    }

    /// Stores in the header those of `ranges` that the config does not cover.
    pub fn hold_ranges(&mut self, context: &mut Context, ranges: impl IntoIterator<Item = HeldRange>) {
        let mut has_changed = false;
        for range in ranges.into_iter().filter(|range| !self.config.held_regions.covers_range(range)) {
            has_changed |= self.header.unreported_regions.insert_range(range);
        }
        if has_changed && !mutation::is_enabled(Mutation::SkipHoldInHeader) {
            self.log.write_header(context, &self.header);
        }
    }

    /// Repeats the report once per heartbeat interval. `last_interval` is that of the previous one.
    pub fn report_divergence(&self, context: &mut Context, last_interval: &mut Option<u64>) {
        let held_regions = &self.header.unreported_regions;
        if !held_regions.is_empty() && self.log.is_fence_durable() && context.server.poll_heartbeat(last_interval) {
            let volume_id = self.header.volume_id;
            context
                .send_to_controller(ControlRequest::ReportDivergence { volume_id, held_regions: held_regions.clone() });
        }
    }
}
