//! Stores one volume of a backup: its packs, each window's index after its packs, and then the root.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use indicatif::ProgressBar;
use tervol_protocol::BLOCK_SIZE;

use crate::repository::catalog::VolumeBackup;
use crate::repository::error::is_object_failure;
use crate::repository::index::*;
use crate::repository::pack_check::PackCheck;
use crate::repository::{Metadata, Repository, print_note};
use crate::workers::{flatten_batches, run_store_workers};

/// The blocks of one call of [`SnapshotSource::read_ranges`].
pub(crate) const READ_BLOCK_COUNT: usize = 256;
/// Fewer changed blocks of a window are read without asking whether they were trimmed.
const MIN_ALLOCATION_QUERY_BLOCK_COUNT: u64 = 4096;

/// All ranges are in bytes.
pub trait SnapshotSource: Sync {
    /// Returns the parts of `range` that may not be zero.
    fn list_data_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>>;
    /// Returns the parts of `range` that may differ from the base snapshot.
    fn list_changed_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>>;
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>>;
}

#[derive(Clone, Copy, Debug)]
pub struct UploadOptions {
    /// Skips the objects that an earlier attempt has stored.
    pub is_resumed: bool,
    /// For the packs that the backup refers to without having stored them in this call.
    pub check: PackCheck,
}

struct PendingIndex {
    index: Index,
    remaining_task_count: usize,
}

/// The blocks to read for one pack.
struct PackTask {
    window: u32,
    blocks: Vec<u32>,
    progress_bytes: u64,
    pending: Arc<Mutex<PendingIndex>>,
}

struct Upload<'a> {
    repository: &'a Repository,
    backup_id: BackupId,
    prefix: VolumePrefix,
    size_bytes: u64,
    source: &'a dyn SnapshotSource,
    options: UploadOptions,
    bar: &'a ProgressBar,
    /// `None` for a full backup.
    base_root: Option<Root>,
    finished_windows: Mutex<BTreeMap<u32, WindowEntry>>,
    /// The window and creator of each index all of whose packs this upload has stored or checked.
    checked_indexes: Mutex<BTreeSet<(u32, BackupId)>>,
}

impl Repository {
    /// Returns the volume's `data_bytes`, and advances `bar` by its size. Stores the data of the base's damaged objects
    /// again, and fails if a restore would miss an object.
    pub fn upload_volume(
        &self,
        backup_id: BackupId,
        volume: &VolumeBackup,
        source: &dyn SnapshotSource,
        options: UploadOptions,
        bar: &ProgressBar,
    ) -> Result<u64> {
        let (prefix, size_bytes) = (volume.get_prefix(), volume.size_bytes);
        let base_root = match &volume.base {
            Some(base) => self.read_base_metadata(&prefix.format_root_name(base.backup_id), bar)?,
            None => None,
        };
        let upload = Upload {
            repository: self,
            backup_id,
            prefix,
            size_bytes,
            source,
            options,
            bar,
            base_root,
            finished_windows: Mutex::default(),
            checked_indexes: Mutex::default(),
        };
        let windows = 0..size_bytes.div_ceil(WINDOW_BYTES) as u32;
        let tasks = flatten_batches(windows.map(|window| upload.plan_window(window)));
        run_store_workers(tasks, |task| upload.run_task(task?))?;
        let windows = upload.finished_windows.lock().expect("no worker panicked").values().copied().collect();
        self.create_metadata(&upload.prefix.format_root_name(backup_id), Root { windows })?;
        let root = upload.check_stored_objects()?;
        Ok(root.windows.iter().map(|entry| u64::from(entry.block_count) * BLOCK_SIZE as u64).sum())
    }

    /// Returns `None` if the object is damaged or unreadable.
    fn read_base_metadata<T: Metadata>(&self, name: &str, bar: &ProgressBar) -> Result<Option<T>> {
        match self.read_metadata(name) {
            Err(error) if is_object_failure(&error) => {
                warn_about_base(bar, &error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

fn warn_about_base(bar: &ProgressBar, error: &anyhow::Error) {
    print_note(bar, format!("warning: {error}; this backup stores that data again"));
}

impl Upload<'_> {
    /// Follows the stored root as a restore does, and returns it. Another attempt may have created it, or some indexes.
    fn check_stored_objects(&self) -> Result<Root> {
        let Self { repository, prefix, .. } = self;
        let root: Root = repository.read_metadata(&prefix.format_root_name(self.backup_id))?;
        let checked_indexes = self.checked_indexes.lock().expect("no worker panicked");
        let check_window = |entry, check| repository.check_window(prefix, entry, check);
        let (checked_entries, other_entries): (Vec<_>, Vec<_>) =
            root.windows.iter().partition(|entry| checked_indexes.contains(&(entry.window, entry.creator_id)));
        // One window at a time, because each download has its own workers.
        other_entries.into_iter().try_for_each(|entry| check_window(entry, self.options.check))?;
        run_store_workers(checked_entries.into_iter(), |entry| check_window(entry, PackCheck::Existence))?;
        Ok(root)
    }

    /// Removes the damaged and unreadable packs from `index`. Returns their live blocks, which must be stored again.
    fn remove_damaged_packs(&self, window: u32, index: &mut Index) -> Result<BlockSet> {
        let mut blocks = BlockSet::new();
        for (position, error) in
            self.repository.check_packs(&self.prefix, window, index, self.options.check)?.iter().rev()
        {
            warn_about_base(self.bar, error);
            blocks |= index.packs.remove(*position).live_blocks;
        }
        Ok(blocks)
    }

    fn mark_checked(&self, window: u32, creator_id: BackupId) {
        self.checked_indexes.lock().expect("no worker panicked").insert((window, creator_id));
    }

    fn plan_window(&self, window: u32) -> Result<Vec<PackTask>> {
        let range = get_window_range(window, self.size_bytes);
        let window_bytes = range.end - range.start;
        let Some((index, blocks)) = self.select_blocks(window, range)? else {
            self.bar.inc(window_bytes);
            return Ok(Vec::new());
        };
        let blocks = Vec::from_iter(blocks);
        let mut chunks: Vec<_> = blocks.chunks(PACK_BLOCK_COUNT as usize).collect();
        // A window that was only trimmed needs a task that writes its index.
        chunks.resize(chunks.len().max(1), &[]);
        let pending = Arc::new(Mutex::new(PendingIndex { index, remaining_task_count: chunks.len() }));
        let progress_bytes = window_bytes / chunks.len() as u64;
        let build_task =
            |blocks: &[u32]| PackTask { window, blocks: blocks.into(), progress_bytes, pending: pending.clone() };
        Ok(chunks.into_iter().map(build_task).collect())
    }

    /// Returns the inherited packs and the blocks to read, or `None` if the window needs no new index.
    fn select_blocks(&self, window: u32, range: Range<u64>) -> Result<Option<(Index, BlockSet)>> {
        let list_data_blocks = || anyhow::Ok(collect_blocks(window, self.source.list_data_ranges(range.clone())?));
        let Some(Root { windows }) = &self.base_root else {
            let blocks = list_data_blocks()?;
            return Ok((!blocks.is_empty() && !self.adopt_own_index(window)?).then(|| (Index::default(), blocks)));
        };
        let base_entry = windows.binary_search_by_key(&window, |entry| entry.window).ok().map(|index| windows[index]);
        let mut changed_blocks = collect_blocks(window, self.source.list_changed_ranges(range.clone())?);
        if changed_blocks.is_empty() && base_entry.is_none() || self.adopt_own_index(window)? {
            return Ok(None);
        }
        let base_index = match base_entry.map(|entry| self.prefix.format_index_name(window, entry.creator_id)) {
            Some(name) => self.repository.read_base_metadata(&name, self.bar)?,
            None => Some(Index::default()),
        };
        let Some(mut index) = base_index else { return Ok(Some((Index::default(), list_data_blocks()?))) };
        let mut moved_blocks =
            if changed_blocks.is_empty() { BlockSet::new() } else { index.remove_blocks(&changed_blocks) };
        moved_blocks |= self.remove_damaged_packs(window, &mut index)?;
        if let Some(entry) = base_entry.filter(|_| changed_blocks.is_empty() && moved_blocks.is_empty()) {
            self.mark_checked(window, entry.creator_id);
            self.add_window(entry);
            return Ok(None);
        }
        if changed_blocks.len() >= MIN_ALLOCATION_QUERY_BLOCK_COUNT {
            changed_blocks &= list_data_blocks()?;
        }
        Ok(Some((index, changed_blocks | moved_blocks)))
    }

    /// Returns whether an earlier attempt has finished the window.
    fn adopt_own_index(&self, window: u32) -> Result<bool> {
        let name = self.prefix.format_index_name(window, self.backup_id);
        let is_finished = self.options.is_resumed && self.repository.has_object(&name)?;
        if is_finished {
            self.add_own_window(window, &self.repository.read_metadata(&name)?);
        }
        Ok(is_finished)
    }

    fn add_own_window(&self, window: u32, index: &Index) {
        self.add_window(WindowEntry { window, creator_id: self.backup_id, block_count: index.count_blocks() });
    }

    fn add_window(&self, entry: WindowEntry) {
        if entry.block_count > 0 {
            self.finished_windows.lock().expect("no worker panicked").insert(entry.window, entry);
        }
    }

    fn run_task(&self, PackTask { window, blocks, progress_bytes, pending }: PackTask) -> Result<()> {
        let pack = self.store_pack(window, &blocks)?;
        let mut pending = pending.lock().expect("no worker panicked");
        pending.index.packs.extend(pack);
        pending.remaining_task_count -= 1;
        if pending.remaining_task_count == 0 {
            let mut index = std::mem::take(&mut pending.index);
            index.packs.sort_by_key(|pack| pack.live_blocks.min());
            let name = self.prefix.format_index_name(window, self.backup_id);
            let stored_index = self.repository.create_metadata(&name, index.clone())?;
            if stored_index == index {
                self.mark_checked(window, self.backup_id);
            }
            self.add_own_window(window, &stored_index);
        }
        self.bar.inc(progress_bytes);
        Ok(())
    }

    fn has_intact_pack(&self, name: &str, pack: &Pack) -> Result<bool> {
        let result = self.repository.has_object(name).and_then(|is_present| {
            if is_present && self.options.check == PackCheck::Content {
                self.repository.read_pack(name, pack.stored_blocks.len())?;
            }
            Ok(is_present)
        });
        result.or_else(|error| if is_object_failure(&error) { Ok(false) } else { Err(error) })
    }

    /// Returns `None` if all `blocks` are zero.
    fn store_pack(&self, window: u32, blocks: &[u32]) -> Result<Option<Pack>> {
        let mut content = Vec::with_capacity(blocks.len() * BLOCK_SIZE);
        let mut stored_blocks = BlockSet::new();
        for blocks in blocks.chunks(READ_BLOCK_COUNT) {
            let buffers = self.source.read_ranges(&list_byte_ranges(window, blocks))?;
            for (block, data) in iter_data_blocks(blocks, &buffers) {
                stored_blocks.insert(block);
                content.extend_from_slice(data);
            }
        }
        if stored_blocks.is_empty() {
            return Ok(None);
        }
        stored_blocks.optimize();
        let pack = Pack { creator_id: self.backup_id, live_blocks: stored_blocks.clone(), stored_blocks };
        let name = self.prefix.format_pack_name(&self.repository.key, window, &pack);
        if !self.options.is_resumed || !self.has_intact_pack(&name, &pack)? {
            let object = self.repository.key.seal_object(&name, &content)?;
            drop(content);
            self.repository.put_object(&name, object)?;
        }
        Ok(Some(pack))
    }
}

/// Yields those of `blocks` whose data in `buffers` is not zero.
pub(crate) fn iter_data_blocks<'a>(blocks: &'a [u32], buffers: &'a [Vec<u8>]) -> impl Iterator<Item = (u32, &'a [u8])> {
    assert_eq!(buffers.iter().map(Vec::len).sum::<usize>(), blocks.len() * BLOCK_SIZE);
    let contents = buffers.iter().flat_map(|buffer| buffer.chunks(BLOCK_SIZE));
    blocks.iter().copied().zip(contents).filter(|(_, data)| **data != [0; BLOCK_SIZE])
}
