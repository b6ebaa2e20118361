//! Reads of blocks, versions and digests, each from a view of one moment.

mod blocks;
mod digest;
mod file_view;
mod intact_versions;
mod shared_blocks;
mod table_pages;
mod versions;
mod view;

use std::cell::Cell;
use std::rc::Rc;

use tervol_protocol::DiskId;

pub(crate) use self::digest::{BarrierState, count_steps};
pub(crate) use self::file_view::FileView;
pub(crate) use self::view::{CachePolicy, View};
use crate::context::StoreContext;
use crate::geometry::{Region, get_blocks};
use crate::index::GroupCache;
use crate::io::{Io, IoClass, Throttle};
use crate::options::StoreOptions;
use crate::replica::{DiskReplica, ReplicaRegistry, ReplicaState};
use crate::table::{PageCache, SplitPolicy, StoredRegion};

/// What a view needs to load groups, table pages and data.
pub(crate) struct BlockReader {
    options: Rc<StoreOptions>,
    disk_id: DiskId,
    page_cache: Rc<PageCache>,
    replicas: Rc<ReplicaRegistry>,
    throttle: Rc<Throttle>,
    io: Rc<Io>,
    groups: Rc<GroupCache>,
    inherited_hashes: digest::InheritedHashCache,
    pub image_reads: digest::ImageReads,
    /// Merges may write split pages. Reads accept them regardless, but load them whole until this is set.
    pub are_split_pages_enabled: Cell<bool>,
}

impl BlockReader {
    pub fn new(context: &StoreContext, groups: Rc<GroupCache>) -> Rc<Self> {
        let StoreContext { options, disk_id, page_cache, replicas, throttle, io, .. } = context.clone();
        Rc::new(Self {
            options,
            disk_id,
            page_cache,
            replicas,
            throttle,
            io,
            groups,
            inherited_hashes: Default::default(),
            image_reads: Default::default(),
            are_split_pages_enabled: Cell::new(false),
        })
    }

    /// Selects the layout of a replica's new table pages.
    pub fn find_split_policy(&self, state: &ReplicaState) -> Option<SplitPolicy> {
        (self.are_split_pages_enabled.get() && !state.metadata.is_retired).then(|| SplitPolicy {
            head_stamps: state.head_stamps.clone(),
            max_plain_page_count: self.options.max_plain_page_count,
        })
    }

    /// Reads the ascending `regions`, which are not empty, from the files of `replica` as they are at the call.
    pub async fn load_own_regions(
        &self,
        replica: &Rc<DiskReplica>,
        regions: &[Region],
        class: IoClass,
    ) -> Vec<StoredRegion> {
        let blocks = get_blocks(regions[0]).start..get_blocks(regions[regions.len() - 1]).end;
        FileView::capture(replica, &blocks, false).load_regions(self, regions, class, CachePolicy::Peek).await
    }
}
