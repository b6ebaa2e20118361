//! The links between clones and their sources.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use tervol_protocol::{Lsn, ReplicaId, StampSet};

use super::DiskReplica;
use super::set::ReplicaRegistry;
use crate::metadata::CloneSource;

/// The clones of one replica.
#[derive(Default)]
pub(crate) struct CloneLinks {
    /// The snapshot that each clone shares, by the clone's `id` and `cache_key`.
    stamps: BTreeMap<(ReplicaId, u64), Arc<StampSet>>,
    last_stamp: Lsn,
}

impl CloneLinks {
    pub fn is_empty(&self) -> bool {
        self.stamps.is_empty()
    }

    pub fn count_clones(&self) -> usize {
        self.stamps.len()
    }

    pub fn contains_clone(&self, clone: &DiskReplica) -> bool {
        self.stamps.contains_key(&(clone.id, clone.cache_key))
    }

    pub fn iter_stamps(&self) -> impl Iterator<Item = &Arc<StampSet>> {
        self.stamps.values()
    }

    /// No clone shares a version with a higher stamp.
    pub fn get_last_stamp(&self) -> Lsn {
        self.last_stamp
    }

    fn update_last_stamp(&mut self) {
        self.last_stamp = self.iter_stamps().map(|stamps| stamps.get_last_stamp()).max().unwrap_or_default();
    }
}

impl ReplicaRegistry {
    pub fn find_source(&self, replica: &DiskReplica) -> Option<(Rc<DiskReplica>, Arc<StampSet>)> {
        let CloneSource { id, stamps } = replica.get_source()?;
        Some((self.find_by_id(id).filter(|_| id != replica.id)?, stamps))
    }

    /// Yields the source of `replica`, the source of that, and so on. Until recovery has rejected a cycle, it may not end.
    pub fn iter_source_links(
        &self,
        replica: &DiskReplica,
    ) -> impl Iterator<Item = (Rc<DiskReplica>, Arc<StampSet>)> + use<'_> {
        std::iter::successors(self.find_source(replica), |(source, _)| self.find_source(source))
    }

    pub fn iter_sources(&self, replica: &DiskReplica) -> impl Iterator<Item = Rc<DiskReplica>> + use<'_> {
        self.iter_source_links(replica).map(|(source, _)| source)
    }

    /// Returns the clones with their stamps, or `None` while one is being deleted or linked to another source.
    pub fn list_clones(&self, source: &DiskReplica) -> Option<Vec<(Rc<DiskReplica>, Arc<StampSet>)>> {
        let find_clone = |(&(id, cache_key), stamps): (&(ReplicaId, u64), &Arc<StampSet>)| {
            Some((self.find_by_id(id).filter(|clone| clone.cache_key == cache_key)?, stamps.clone()))
        };
        source.read_state(|state| state.clones.stamps.iter().map(find_clone).collect())
    }

    /// Does nothing unless `replica` is a clone whose source exists.
    pub fn link_clone(&self, replica: &DiskReplica) {
        let Some((source, stamps)) = self.find_source(replica) else { return };
        source.update_state(|state| {
            state.clones.stamps.insert((replica.id, replica.cache_key), stamps);
            state.clones.update_last_stamp();
        });
        self.inherit_regions(replica);
    }

    /// Adds the regions of its sources to `replica`. A lost page makes its blocks unreadable for a clone, even if the source
    /// has first written that region after the snapshot.
    pub fn inherit_regions(&self, replica: &DiskReplica) {
        // Recovery links in any order, and has yet to reject a cycle.
        for source in self.iter_sources(replica).take(self.count_all()).filter(|source| source.id != replica.id) {
            source.read_state(|source| replica.modify_state(|state| state.map.inherit_regions(&source.map)));
        }
    }

    /// The deletion of the clone must be durable.
    pub fn unlink_clone(&self, replica: &DiskReplica) {
        if let Some((source, _)) = self.find_source(replica) {
            self.remove_link(&source, replica);
        }
    }

    pub fn remove_link(&self, source: &DiskReplica, clone: &DiskReplica) {
        self.change_replica(source, |state| {
            let Some(stamps) = state.clones.stamps.remove(&(clone.id, clone.cache_key)) else { return };
            state.clones.update_last_stamp();
            state.deletion_count += 1;
            if !state.is_snapshot_retained(stamps.get_last_stamp()) {
                state.map.mark_all_garbage();
            }
        });
    }
}
