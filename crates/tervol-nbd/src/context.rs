//! The metadata contexts of BLOCK_STATUS, and the queries that list and select them.

use minicbor::{Decode, Encode};

use crate::{Bitmap, Command, Extent};

const ALLOCATION_NAME: &str = "base:allocation";
const BITMAP_PREFIX: &str = "qemu:dirty-bitmap:";
/// Bounds the size of one BLOCK_STATUS reply, which has a chunk for each selected context.
pub(crate) const MAX_SELECTED_CONTEXT_COUNT: usize = 8;

const STATE_HOLE: u32 = 1 << 0;
pub(crate) const STATE_ZERO: u32 = 1 << 1;
pub(crate) const STATE_DIRTY: u32 = 1 << 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) enum MetaContext {
    #[n(0)]
    Allocation,
    #[n(1)]
    DirtyBitmap {
        #[n(0)]
        bitmap_id: u64,
    },
}

impl MetaContext {
    pub fn build_command(self, offset: u64, length: u64) -> Command {
        match self {
            Self::Allocation => Command::GetAllocation { offset, length },
            Self::DirtyBitmap { bitmap_id } => Command::GetChanges { offset, length, bitmap_id },
        }
    }

    pub fn encode_state(self, extent: &Extent) -> u32 {
        match (self, extent.has_data) {
            (Self::Allocation, false) => STATE_HOLE | STATE_ZERO,
            (Self::DirtyBitmap { .. }, true) => STATE_DIRTY,
            _ => 0,
        }
    }
}

/// One LIST_META_CONTEXT or SET_META_CONTEXT option.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct ContextQuery {
    pub export_name: String,
    pub is_listing: bool,
    pub patterns: Vec<String>,
}

impl ContextQuery {
    pub fn can_match_bitmap(&self) -> bool {
        self.matches(BITMAP_PREFIX) || self.patterns.iter().any(|pattern| pattern.starts_with(BITMAP_PREFIX))
    }

    /// Only a listing has wildcards: no pattern at all, or one that ends at a colon.
    fn matches(&self, name: &str) -> bool {
        let is_wildcard_match = |pattern: &str| self.is_listing && pattern.ends_with(':') && name.starts_with(pattern);
        self.is_listing && self.patterns.is_empty()
            || self.patterns.iter().any(|pattern| pattern == name || is_wildcard_match(pattern))
    }

    /// Returns each matching context once, with its name.
    pub fn find_contexts(&self, bitmaps: &[Bitmap]) -> Vec<(String, MetaContext)> {
        let describe_bitmap =
            |bitmap: &Bitmap| (format_bitmap_context(&bitmap.name), MetaContext::DirtyBitmap { bitmap_id: bitmap.id });
        let contexts = [(ALLOCATION_NAME.to_owned(), MetaContext::Allocation)].into_iter();
        contexts.chain(bitmaps.iter().map(describe_bitmap)).filter(|(name, _)| self.matches(name)).collect()
    }
}

pub(crate) fn format_bitmap_context(bitmap_name: &str) -> String {
    format!("{BITMAP_PREFIX}{bitmap_name}")
}
