//! The versions of one region: their encoding as a table page, their visibility and their hashes. Performs no I/O.

mod branch_points;
mod checksum;
mod hash;
mod head_versions;
mod migration;
mod page_cache;
mod page_format;
mod region;
mod shadowed_blocks;
mod version_set;

pub(crate) use self::branch_points::BranchPointReads;
pub(crate) use self::checksum::StoredChecksum;
pub(crate) use self::hash::{hash_live_versions, hash_page, hash_versions};
pub(crate) use self::page_cache::PageCache;
pub(crate) use self::page_format::{EncodedPage, HEAD_PAGE_COUNT, PageLocation, PageReference, SplitPolicy};
pub(crate) use self::region::{
    ALL_INDEXES, BlockEntry, BlockKind, ClonedSnapshot, LiveVersions, RegionContent, Retention, StoredRegion,
    TablePage, visit_versions,
};
pub(crate) use self::shadowed_blocks::{ShadowedBlocks, get_block_index};
pub(crate) use self::version_set::{DataVersion, MarkGeneration, Tombstone, VersionSet};

#[cfg(test)]
mod tests;
