//! Loads groups from the index file, and evicts them.

use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::ReplicaId;

use crate::FormatError;
use crate::engine::Engine;
use crate::file_view::FileView;
use crate::geometry::Region;
use crate::group::{END_GROUP, GroupContent, GroupHistory, GroupIndex, get_group, get_group_regions};
use crate::index_log::IndexFile;
use crate::replica::Replica;
use crate::scheduler::IoClass;

/// A group with a larger frame, or with more changes, is decoded outside the event loop.
const MAX_INLINE_FRAME_BYTES: u32 = 16 << 10;
const MAX_INLINE_CHANGE_COUNT: u64 = 256;

/// Prevents the eviction of a group.
pub(crate) struct GroupPin {
    replica: Rc<Replica>,
    index: GroupIndex,
}

impl Drop for GroupPin {
    fn drop(&mut self) {
        let pins = &mut self.replica.state.borrow_mut().pinned_groups;
        pins.entry(self.index).and_modify(|count| *count -= 1);
        pins.extract_if(self.index..=self.index, |_, count| *count == 0).for_each(drop);
    }
}

/// Makes other tasks wait for a load. A read may be dropped at any time, and then another task takes over.
struct LoadLock<'a> {
    replica: &'a Replica,
    index: GroupIndex,
}

impl Drop for LoadLock<'_> {
    fn drop(&mut self) {
        self.replica.update_state(|state| state.loading_groups.remove(&self.index));
    }
}

impl Replica {
    pub fn is_resident(&self, index: GroupIndex) -> bool {
        self.state.borrow().map.find_group(index).is_none_or(|group| group.content.is_some())
    }

    /// Returns the resident content of a group if that has not changed since the copy `history`.
    fn find_unchanged_content(&self, index: GroupIndex, history: &GroupHistory) -> Option<Option<Arc<GroupContent>>> {
        let state = self.state.borrow();
        let group = state.map.find_group(index).filter(|group| group.history.end_sequence == history.end_sequence)?;
        Some(group.content.clone())
    }
}

impl Engine {
    /// `file` must not be removed meanwhile, which a view that is as old as `history` ensures.
    async fn read_group(
        &self,
        file: IndexFile,
        index: GroupIndex,
        history: &GroupHistory,
    ) -> Result<GroupContent, FormatError> {
        let body = match history.frame {
            // A guest may come to wait for any load, so none is paced.
            Some(frame) => {
                Some(self.read_frame_body(file, file.get_group_key(index, frame), frame, IoClass::Guest).await?)
            }
            None => None,
        };
        let is_small = history.frame.is_none_or(|frame| frame.length <= MAX_INLINE_FRAME_BYTES)
            && history.get_change_count() <= MAX_INLINE_CHANGE_COUNT;
        let content = if is_small {
            history.compute_content(body.as_deref())
        } else {
            let history = history.clone();
            self.compute(move || history.compute_content(body.as_deref())).await
        };
        content.ok_or(FormatError::Malformed)
    }

    /// Returns the content that the copy `history` of a group defines, or `None` if its frame is unusable.
    pub async fn resolve_group(
        &self,
        replica: &Rc<Replica>,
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
        self.read_group(file, index, history).await.ok().map(Arc::new)
    }

    /// Makes a group resident. A damaged frame is given up, but an unreadable one only if `is_required`, because the error
    /// may be transient. Returns `None` if the group is not resident.
    pub async fn load_group(&self, replica: &Rc<Replica>, index: GroupIndex, is_required: bool) -> Option<GroupPin> {
        *replica.state.borrow_mut().pinned_groups.entry(index).or_default() += 1;
        let pin = GroupPin { replica: replica.clone(), index };
        if replica.is_resident(index) {
            return Some(pin);
        }
        replica.signal.wait_until(|| replica.state.borrow_mut().loading_groups.insert(index)).await;
        let _lock = LoadLock { replica, index };
        while !replica.is_resident(index) && !replica.is_deleted() {
            let _view = FileView::capture(replica, &(0..0), false);
            let (file, history) =
                (self.get_index_file(replica), replica.state.borrow().map.find_group(index)?.history.clone());
            let result = self.read_group(file, index, &history).await;
            let mut state = replica.state.borrow_mut();
            let group = state.map.find_group(index)?;
            // Otherwise a rewrite has dropped some of the changes that the result lacks.
            if group.content.is_none() && group.history.first_sequence <= history.end_sequence {
                let is_same_frame = state.index_extent.generation == file.generation;
                match result {
                    Ok(mut content) => {
                        let known_count = (history.end_sequence - group.history.first_sequence) as usize;
                        let changes = group.history.iter_changes().skip(known_count);
                        changes.for_each(|(index, change)| content.apply_change(index, change));
                        state.map.install_content(index, content);
                    }
                    Err(FormatError::Unreadable) if !is_required => return None,
                    Err(cause) if is_same_frame && !state.is_deleted => {
                        drop(state);
                        self.replace_frame(replica, index, cause);
                    }
                    Err(_) => {}
                }
            }
        }
        self.evict_groups();
        replica.is_resident(index).then_some(pin)
    }

    pub fn replace_frame(&self, replica: &Replica, index: GroupIndex, cause: FormatError) {
        let (file, regions, is_restored) =
            (self.get_index_file(replica).get_name(), get_group_regions(index), replica.is_resident(index));
        tracing::error!(%file, ?regions, %cause, is_restored, "damaged index frame; unless it is restored from memory, its regions need a repair");
        self.change_replica(replica, |state| state.map.replace_frame(index, &state.metadata.volume_state.catalog));
    }

    /// Starts to load the group of `region`. A write that is applied before that cannot use the region's home.
    pub fn prefetch_region(self: &Rc<Self>, replica: &Rc<Replica>, region: Region) {
        let index = get_group(region);
        if !replica.is_resident(index) && !replica.state.borrow().loading_groups.contains(&index) {
            let (engine, owner) = (self.clone(), replica.clone());
            self.spawn_replica_task(replica, async move { drop(engine.load_group(&owner, index, false).await) });
        }
    }

    /// Evicts groups in CLOCK order until the resident ones fit in their share.
    pub fn evict_groups(&self) {
        let replicas = self.replicas.borrow();
        let resident_bytes: usize =
            replicas.values().map(|replica| replica.state.borrow().map.totals.resident_bytes).sum();
        let mut excess_bytes = resident_bytes.saturating_sub(self.get_group_cache_bytes());
        let (first_id, mut first_index): (ReplicaId, _) = self.map_budget.clock_hand.get();
        // The first full turn may only clear the marks.
        for replica in
            replicas.range(first_id..).chain(replicas.iter()).chain(replicas.iter()).map(|(_, replica)| replica)
        {
            let (state, mut next_index) = (&mut *replica.state.borrow_mut(), std::mem::take(&mut first_index));
            while excess_bytes > 0 && state.map.totals.resident_bytes > 0 {
                let victim = state.map.iter_groups(next_index..END_GROUP).find(|(index, group)| {
                    group.content.is_some() && !group.is_referenced.take() && !state.pinned_groups.contains_key(index)
                });
                let Some((index, _)) = victim else { break };
                let content = state.map.update_group(index, |group| group.content.take());
                excess_bytes = excess_bytes.saturating_sub(content.map_or(0, |content| content.get_memory_bytes()));
                next_index = index + 1;
                self.map_budget.clock_hand.set((replica.id, next_index));
            }
            if excess_bytes == 0 {
                return;
            }
        }
    }
}
