//! Finds the packs of a window that a restore could not read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use anyhow::Result;

use crate::repository::Repository;
use crate::repository::catalog::Backup;
use crate::repository::error::is_object_failure;
use crate::repository::index::{Index, Root, VolumePrefix, WindowEntry};
use crate::workers::run_store_workers;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PackCheck {
    /// Downloads and authenticates each pack.
    Content,
    /// Downloads only a pack that the store does not list.
    Existence,
}

impl Repository {
    /// Returns false if a root or an index of the complete `backup` is damaged or unreadable, or a pack is missing.
    pub(super) fn has_all_objects(&self, backup: &Backup) -> Result<bool> {
        let result = backup.volumes.iter().try_for_each(|volume| {
            let prefix = volume.get_prefix();
            let root: Root = self.read_metadata(&prefix.format_root_name(backup.id))?;
            run_store_workers(root.windows.iter(), |entry| self.check_window(&prefix, entry, PackCheck::Existence))
        });
        result.map(|()| true).or_else(|error| if is_object_failure(&error) { Ok(false) } else { Err(error) })
    }

    /// Fails if the index of `entry` or one of its packs is damaged or unreadable.
    pub(super) fn check_window(&self, prefix: &VolumePrefix, entry: &WindowEntry, check: PackCheck) -> Result<()> {
        let index = self.read_metadata(&prefix.format_index_name(entry.window, entry.creator_id))?;
        self.check_packs(prefix, entry.window, &index, check)?.into_values().next().map_or(Ok(()), Err)
    }

    /// Returns the error of each damaged or unreadable pack, by its position in `index.packs`.
    pub(super) fn check_packs(
        &self,
        prefix: &VolumePrefix,
        window: u32,
        index: &Index,
        check: PackCheck,
    ) -> Result<BTreeMap<usize, anyhow::Error>> {
        let mut skipped_names = BTreeSet::<String>::new();
        if check == PackCheck::Existence {
            let objects = self.list_children(&prefix.format_window_prefix(window))?.objects;
            skipped_names
                .extend(objects.into_iter().filter(|object| object.size > 0).map(|object| object.location.into()));
        }
        let packs = index.packs.iter().map(|pack| (prefix.format_pack_name(&self.key, window, pack), pack));
        let errors = Mutex::new(BTreeMap::new());
        let tasks = packs.enumerate().filter(|(_, (name, _))| !skipped_names.contains(name));
        run_store_workers(tasks, |(position, (name, pack))| {
            match self.read_pack(&name, pack.stored_blocks.len()) {
                Err(error) if is_object_failure(&error) => {
                    errors.lock().expect("no worker panicked").insert(position, error);
                }
                result => drop(result?),
            }
            Ok(())
        })?;
        Ok(errors.into_inner().expect("no worker panicked"))
    }
}
