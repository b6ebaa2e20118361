//! The versions of deleted snapshots that all their branches have overwritten.

use std::collections::BTreeMap;

use tervol_protocol::{LayerId, SnapshotCatalog};

use super::region::BlockEntry;
use crate::geometry::REGION_BLOCK_COUNT;

/// For each deleted branch point, the blocks of a region in which the head or a snapshot reads its version, if it has one.
///
/// Only later versions make one shadowed. So a replica that lacks some of them keeps more than its peers, never less.
pub(crate) struct BranchPointReads(BTreeMap<LayerId, [bool; REGION_BLOCK_COUNT]>);

impl BranchPointReads {
    /// `versions` ascend by layer.
    pub fn compute(catalog: &SnapshotCatalog, versions: &[(LayerId, BlockEntry)]) -> Self {
        let layer_ids = catalog.iter_deleted_branch_points().filter(|_| catalog.frees_shadowed_versions());
        let mut reads = BTreeMap::from_iter(layer_ids.map(|layer_id| (layer_id, [false; REGION_BLOCK_COUNT])));
        if reads.is_empty() {
            return Self(reads);
        }
        for (layer_id, parent_id) in catalog.iter_parents().rev() {
            let mut is_inherited = reads.get(&layer_id).copied().unwrap_or([true; REGION_BLOCK_COUNT]);
            let Some(parent_reads) = reads.get_mut(&parent_id) else { continue };
            let own_versions = &versions[versions.partition_point(|(other_id, _)| *other_id < layer_id)..];
            for (_, version) in own_versions.iter().take_while(|(other_id, _)| *other_id == layer_id) {
                is_inherited[usize::from(version.index)] = false;
            }
            parent_reads.iter_mut().zip(is_inherited).for_each(|(is_read, is_inherited)| *is_read |= is_inherited);
        }
        Self(reads)
    }

    pub fn has_layer(&self, layer_id: LayerId) -> bool {
        self.0.contains_key(&layer_id)
    }

    pub fn is_shadowed(&self, layer_id: LayerId, index: usize) -> bool {
        self.0.get(&layer_id).is_some_and(|is_read| !is_read[index])
    }
}
