//! The open files of a store, and the removals in progress.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use tervol_protocol::ReplicaId;

use crate::file_name::FileName;

#[derive(Default)]
pub(crate) struct OpenFiles {
    files: RefCell<BTreeSet<FileName>>,
    /// The files that the start could not open. Their names can be neither removed nor reused.
    unopenable_files: RefCell<BTreeSet<FileName>>,
    /// The number of unfinished removals of all files with a replica ID.
    removal_counts: RefCell<BTreeMap<ReplicaId, usize>>,
}

impl OpenFiles {
    pub fn contains_file(&self, file: FileName) -> bool {
        self.files.borrow().contains(&file)
    }

    pub fn list_files(&self) -> Vec<FileName> {
        self.files.borrow().iter().copied().collect()
    }

    /// Returns the generations of the index of `replica_id` before `end_generation`.
    pub fn list_index_generations(&self, replica_id: ReplicaId, end_generation: u64) -> BTreeSet<u64> {
        let [first, end] = [0, end_generation].map(|generation| FileName::Index { replica_id, generation });
        let find_generation = |file: &FileName| match file {
            FileName::Index { generation, .. } => Some(*generation),
            _ => None,
        };
        self.files.borrow().range(first..end).filter_map(find_generation).collect()
    }

    pub fn insert_file(&self, file: FileName) {
        self.files.borrow_mut().insert(file);
    }

    pub fn insert_unopenable_file(&self, file: FileName) {
        self.unopenable_files.borrow_mut().insert(file);
    }

    pub fn list_unopenable_files(&self, replica_id: ReplicaId) -> Vec<FileName> {
        self.unopenable_files
            .borrow()
            .iter()
            .copied()
            .filter(|file| file.get_replica_id() == Some(replica_id))
            .collect()
    }

    pub fn remove_file(&self, file: FileName) {
        self.files.borrow_mut().remove(&file);
    }

    /// The files of a deleted replica have the same names as those of a new one with the same ID.
    pub fn is_removing_files(&self, replica_id: ReplicaId) -> bool {
        self.removal_counts.borrow().contains_key(&replica_id)
    }

    pub fn start_removal(&self, replica_id: ReplicaId) {
        *self.removal_counts.borrow_mut().entry(replica_id).or_default() += 1;
    }

    pub fn finish_removal(&self, replica_id: ReplicaId) {
        let mut removal_counts = self.removal_counts.borrow_mut();
        removal_counts.entry(replica_id).and_modify(|count| *count -= 1);
        removal_counts.retain(|_, count| *count > 0);
    }
}
