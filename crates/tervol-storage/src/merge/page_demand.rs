//! Decides whether clones still need an unreadable table page.
//!
//! The repair of a source supplies only its own live versions, so a new page would make a transient read error permanent for
//! its clones. The page is therefore replaced only after each of them is repaired too. That includes former members, which may
//! have the last copy of a block.

use std::rc::Rc;

use crate::geometry::get_blocks;
use crate::io::IoClass;
use crate::read::{BlockReader, CachePolicy, View};
use crate::replica::{DiskReplica, ReplicaRegistry};
use crate::table::{ALL_INDEXES, StoredRegion};

/// `content` is a region of `source`. Also requests the repair of each clone that needs its page.
pub(super) async fn is_page_needed_by_clones(
    replicas: &ReplicaRegistry,
    reader: &Rc<BlockReader>,
    source: &DiskReplica,
    content: &StoredRegion,
) -> bool {
    let mut is_needed = false;
    for clone in replicas.list_all() {
        let position = replicas.iter_sources(&clone).position(|other| other.id == source.id);
        let Some(position) = position.filter(|_| !clone.is_gone()) else { continue };
        // A crash undoes a repair that no checkpoint covers.
        let is_repair_volatile = clone.read_state(|state| state.checkpoint.has_superseding_merge(content.region));
        let view = View::capture(reader, &clone, get_blocks(content.region), false);
        let mut clone_content = view.load_region(content.region, IoClass::Bulk, CachePolicy::Peek).await;
        // This second read of the page may have succeeded, but the merge uses the result of the first.
        clone_content.sources[position].0 = content.clone();
        let is_lost = clone_content.list_live_versions(&view.catalog, &ALL_INDEXES).is_lost.contains(&true);
        let volume_id = clone.read_state(|state| state.metadata.header.volume_id);
        replicas.repair_requests.borrow_mut().extend(is_lost.then_some((volume_id, content.region)));
        is_needed |= is_lost || is_repair_volatile;
    }
    is_needed
}
