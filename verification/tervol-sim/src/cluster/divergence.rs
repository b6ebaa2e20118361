//! Makes replicas differ although each passes its own checksums. No disk fault can do that; a bug or faulty memory can.

use tervol_protocol::{BLOCK_SIZE, BlockVersions, Lsn, VersionRun, VolumeConfig};

use super::Simulation;
use crate::Violation;

impl Simulation {
    /// Durably gives the head's version of `block` other data with a valid checksum. A hole gets a version with stamp 1.
    /// The server must be running, and must have applied the last write of `block`.
    pub fn inject_divergence(&mut self, server: usize, volume: usize, block: u64) -> Result<(), Violation> {
        trace!(self, "FAULT block={block} of server-{server} diverges");
        self.checker.has_injected_divergence = true;
        self.tolerate_corruption(server);
        let VolumeConfig { volume_id, lineage_id, .. } = *self.get_volume_config(volume);
        let ledger = self.get_ledger(volume_id);
        let model = ledger.compute_model(ledger.last_saved, &[]).expect("the saved log is complete");
        let stamp = model.head.get(&block).map_or(Lsn(1), |(stamp, _)| *stamp);
        let runs = vec![VersionRun { first_block: block, block_count: 1, stamp, has_data: true }];
        let versions = BlockVersions::new(runs, vec![0xA5; BLOCK_SIZE].into(), lineage_id);
        let (store, replica_id) = self.get_replica_store(server, volume);
        self.resolve_store_future(store.merge_versions(replica_id, versions))?.expect("the versions are valid");
        self.resolve_store_future(store.checkpoint(replica_id))
    }

    pub fn tolerate_held_regions(&mut self) {
        self.checker.has_injected_divergence = true;
    }

    /// No fault of the fault model may cost the guest a region.
    pub(super) fn check_held_regions(&mut self, config: &VolumeConfig) {
        if !config.held_regions.is_empty() && !self.checker.has_injected_divergence {
            let outcome = format!("{:?}", config.held_regions);
            self.report_violation(Violation::FalseDifference { volume_id: config.volume_id, outcome });
        }
    }
}
