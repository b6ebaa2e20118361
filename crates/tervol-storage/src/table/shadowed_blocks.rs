//! The blocks of a cloned snapshot that no clone can read any more.

use std::collections::BTreeMap;
use std::sync::Arc;

use roaring::RoaringBitmap;
use tervol_protocol::{Lsn, StampSet};

use crate::geometry::{Region, get_blocks};

/// The blocks that are shadowed in all clones of a snapshot, by the snapshot's LSN.
#[derive(Clone, Default)]
pub(crate) struct ShadowedBlocks(Arc<BTreeMap<Lsn, RoaringBitmap>>);

impl ShadowedBlocks {
    pub fn new(blocks: BTreeMap<Lsn, RoaringBitmap>) -> Self {
        Self(Arc::new(blocks))
    }

    pub fn contains(&self, stamps: &StampSet, region: Region, index: u8) -> bool {
        self.0.get(&stamps.get_last_stamp()).is_some_and(|blocks| blocks.contains(get_block_index(region, index)))
    }
}

/// The index of every block of the largest volume fits.
pub(crate) fn get_block_index(region: Region, index: u8) -> u32 {
    get_blocks(region).start as u32 + u32::from(index)
}
