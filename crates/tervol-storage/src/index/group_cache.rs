//! Loads groups from the index file, and evicts them.

use std::cell::Cell;
use std::mem::take;
use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::ReplicaId;

use super::format::IndexFile;
use super::reader::IndexReader;
use crate::context::StoreContext;
use crate::error::FormatError;
use crate::geometry::Region;
use crate::io::{Io, IoClass};
use crate::map::{END_GROUP, Group, GroupContent, GroupHistory, GroupIndex, MapBudget, get_group, get_group_regions};
use crate::replica::{DiskReplica, GroupPin, ReplicaRegistry, ReplicaState};

/// A group with a larger frame, or with more changes, is decoded outside the event loop.
const MAX_INLINE_FRAME_BYTES: u32 = 16 << 10;
const MAX_INLINE_CHANGE_COUNT: u64 = 256;

pub(crate) struct GroupCache {
    map_budget: Rc<MapBudget>,
    replicas: Rc<ReplicaRegistry>,
    io: Rc<Io>,
    index_reader: Rc<IndexReader>,
    /// Where the next eviction starts.
    clock_hand: Cell<(ReplicaId, GroupIndex)>,
}

impl GroupCache {
    pub fn new(context: &StoreContext, index_reader: Rc<IndexReader>) -> Rc<Self> {
        let StoreContext { map_budget, replicas, io, .. } = context.clone();
        Rc::new(Self { map_budget, replicas, io, index_reader, clock_hand: Cell::default() })
    }

    /// `file` must not be removed meanwhile, which a view that is as old as `history` ensures.
    async fn read_group(
        &self,
        file: IndexFile,
        index: GroupIndex,
        history: &GroupHistory,
    ) -> Result<GroupContent, FormatError> {
        let body = match history.frame {
            // A guest may come to wait for any load, so none is paced.
            Some(frame) => Some(
                self.index_reader
                    .read_frame_body(file, file.get_group_key(index, frame), frame, IoClass::Guest)
                    .await?,
            ),
            None => None,
        };
        let is_small = history.frame.is_none_or(|frame| frame.length <= MAX_INLINE_FRAME_BYTES)
            && history.get_change_count() <= MAX_INLINE_CHANGE_COUNT;
        let content = if is_small {
            history.compute_content(body)
        } else {
            let history = history.clone();
            self.io.compute_for_guest(move || history.compute_content(body)).await
        };
        content.ok_or(FormatError::Malformed)
    }

    /// Returns the content that the copy `history` of a group defines, or `None` if its frame is unreadable.
    pub async fn resolve_group(
        &self,
        replica: &Rc<DiskReplica>,
        file: IndexFile,
        index: GroupIndex,
        history: &GroupHistory,
    ) -> Option<Arc<GroupContent>> {
        if replica.find_unchanged_content(index, history).is_some() {
            let _pin = self.load_group(replica, index, false).await;
            if let Some(content) = replica.find_unchanged_content(index, history) {
                return content;
            }
        }
        match self.read_group(file, index, history).await {
            Ok(content) => Some(Arc::new(content)),
            Err(FormatError::Unreadable) => None,
            // Later views read the replacement of a damaged frame, and this one must lose no more blocks than they do.
            Err(_) => Some(replica.modify_state(|state| state.map.salvage_group(index, history))),
        }
    }

    /// Makes a group resident. A damaged frame is replaced, but an unreadable one only if `is_required`, because the error
    /// may be transient. Returns `None` if the group is not resident.
    pub async fn load_group(
        &self,
        replica: &Rc<DiskReplica>,
        index: GroupIndex,
        is_required: bool,
    ) -> Option<GroupPin> {
        let pin = replica.pin_group(index);
        if replica.is_resident(index) {
            return Some(pin);
        }
        let _lock = replica.lock_group_load(index).await;
        while !replica.is_resident(index) && !replica.is_deleted() {
            let _file_pin = replica.pin_files();
            let file = self.index_reader.get_index_file(replica);
            let history = replica.read_state(|state| Some(state.map.find_group(index)?.history.clone()))?;
            let result = self.read_group(file, index, &history).await;
            let first_sequence =
                replica.read_state(|state| Some(state.map.find_group(index)?.history.first_sequence))?;
            // Otherwise a rewrite has dropped some of the changes that the result lacks.
            if !replica.is_resident(index) && first_sequence <= history.end_sequence {
                let is_same_frame = replica.get_index_extent().generation == file.generation;
                match result {
                    Ok(content) => replica
                        .modify_state(|state| state.map.install_loaded_content(index, content, history.end_sequence)),
                    Err(FormatError::Unreadable) if !is_required => return None,
                    Err(cause) if is_same_frame && !replica.is_deleted() => self.replace_frame(replica, index, cause),
                    Err(_) => {}
                }
            }
        }
        self.evict_groups();
        replica.is_resident(index).then_some(pin)
    }

    pub fn replace_frame(&self, replica: &DiskReplica, index: GroupIndex, cause: FormatError) {
        let file = self.index_reader.get_index_file(replica).get_name();
        let regions = get_group_regions(index);
        let is_restored = replica.is_resident(index);
        tracing::error!(%file, ?regions, %cause, is_restored, "damaged index frame; unless it is restored from memory, its regions need a repair");
        if cause == FormatError::Unreadable && !is_restored {
            replica.modify_state(|state| state.map.retain_frame(index));
        } else if !is_restored {
            replica.modify_state(|state| state.map.replaced_frames.remove(&index));
        }
        self.replicas
            .change_replica(replica, |state| state.map.replace_frame(index, &state.metadata.volume_state.catalog));
    }

    /// Starts to load the group of `region`. A write that is applied before that cannot use the region's home.
    pub fn prefetch_region(self: &Rc<Self>, replica: &Rc<DiskReplica>, region: Region) {
        let index = get_group(region);
        if !replica.is_resident(index) && !replica.read_state(|state| state.group_locks.is_loading(index)) {
            let cache = self.clone();
            let owner = replica.clone();
            self.replicas
                .spawn_replica_task(replica, async move { drop(cache.load_group(&owner, index, false).await) });
        }
    }

    /// Evicts groups in CLOCK order until the resident ones fit in their share.
    pub fn evict_groups(&self) {
        let resident_bytes = self.replicas.sum_states(|state| state.map.get_totals().resident_bytes);
        let mut excess_bytes = resident_bytes.saturating_sub(self.map_budget.get_group_cache_bytes());
        if excess_bytes == 0 {
            return;
        }
        let (first_id, mut first_index) = self.clock_hand.get();
        let replicas = self.replicas.list_all();
        let first_position = replicas.partition_point(|replica| replica.id < first_id);
        // The first full turn may only clear the marks.
        for replica in replicas[first_position..].iter().chain(&replicas).chain(&replicas) {
            let mut next_index = take(&mut first_index);
            while let Some((index, freed_bytes)) = replica.modify_state(|state| evict_next_group(state, next_index)) {
                excess_bytes = excess_bytes.saturating_sub(freed_bytes);
                next_index = index + 1;
                self.clock_hand.set((replica.id, next_index));
                if excess_bytes == 0 {
                    return;
                }
            }
        }
    }
}

/// Evicts the first group from `first_index` on that is neither referenced nor pinned, and returns its index and its size.
fn evict_next_group(state: &mut ReplicaState, first_index: GroupIndex) -> Option<(GroupIndex, usize)> {
    if state.map.get_totals().resident_bytes == 0 {
        return None;
    }
    let is_evictable = |(index, group): &(GroupIndex, &Group)| {
        let was_referenced = group.is_referenced.take();
        !was_referenced && !state.group_locks.is_pinned(*index)
    };
    let (index, _) = state
        .map
        .iter_groups(first_index..END_GROUP)
        .filter(|(_, group)| group.content.is_some())
        .find(is_evictable)?;
    let content = state.map.update_group(index, |group| group.content.take())?;
    Some((index, content.get_memory_bytes()))
}
