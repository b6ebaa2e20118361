//! The two merges: of deltas into table pages, and of versions from peers into a replica.

mod base_page;
mod incoming;
mod merged_region;
mod page_demand;
mod pass;
mod table;
mod versions;

pub(crate) use self::table::TableMerger;
pub(crate) use self::versions::{MergeKind, VersionMerger};
