//! Pins and load locks of the groups of one replica.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use super::DiskReplica;
use crate::map::{GroupContent, GroupHistory, GroupIndex};

#[derive(Default)]
pub(crate) struct GroupLocks {
    loading_groups: BTreeSet<GroupIndex>,
    /// The number of pins of each group that has any.
    pin_counts: BTreeMap<GroupIndex, usize>,
}

impl GroupLocks {
    pub fn is_loading(&self, index: GroupIndex) -> bool {
        self.loading_groups.contains(&index)
    }

    pub fn is_pinned(&self, index: GroupIndex) -> bool {
        self.pin_counts.contains_key(&index)
    }
}

/// Prevents the eviction of a group.
pub(crate) struct GroupPin {
    replica: Rc<DiskReplica>,
    index: GroupIndex,
}

impl Drop for GroupPin {
    fn drop(&mut self) {
        self.replica.modify_state(|state| {
            let counts = &mut state.group_locks.pin_counts;
            counts.entry(self.index).and_modify(|count| *count -= 1);
            counts.extract_if(self.index..=self.index, |_, count| *count == 0).for_each(drop);
        });
    }
}

/// Makes other tasks wait for a load. A read may be dropped at any time, and then another task takes over.
pub(crate) struct LoadLock<'a> {
    replica: &'a DiskReplica,
    index: GroupIndex,
}

impl Drop for LoadLock<'_> {
    fn drop(&mut self) {
        self.replica.update_state(|state| state.group_locks.loading_groups.remove(&self.index));
    }
}

impl DiskReplica {
    pub fn is_resident(&self, index: GroupIndex) -> bool {
        self.read_state(|state| state.map.find_group(index).is_none_or(|group| group.content.is_some()))
    }

    /// Returns the resident content of a group if that has not changed since the copy `history`.
    pub fn find_unchanged_content(
        &self,
        index: GroupIndex,
        history: &GroupHistory,
    ) -> Option<Option<Arc<GroupContent>>> {
        self.read_state(|state| {
            let group =
                state.map.find_group(index).filter(|group| group.history.end_sequence == history.end_sequence)?;
            Some(group.content.clone())
        })
    }

    pub fn pin_group(self: &Rc<Self>, index: GroupIndex) -> GroupPin {
        self.modify_state(|state| *state.group_locks.pin_counts.entry(index).or_default() += 1);
        GroupPin { replica: self.clone(), index }
    }

    pub async fn lock_group_load(&self, index: GroupIndex) -> LoadLock<'_> {
        self.signal.wait_until(|| !self.read_state(|state| state.group_locks.is_loading(index))).await;
        self.modify_state(|state| state.group_locks.loading_groups.insert(index));
        LoadLock { replica: self, index }
    }
}
