//! Restores and verifies backups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE};

use crate::repository::catalog::{Backup, VolumeBackup};
use crate::repository::error::is_object_failure;
use crate::repository::index::*;
use crate::repository::{DamagedObject, Repository};
use crate::workers::{flatten_batches, run_store_workers};

/// The blocks of one call of [`RestoreTarget::write_ranges`].
const WRITE_BLOCK_COUNT: usize = 512;

/// A volume that was zero before the first attempt of this restore, and has no other writer.
pub trait RestoreTarget: Sync {
    /// Returns byte ranges within `range` in which every block has been written.
    fn list_written_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>>;
    /// Each write has its offset.
    fn write_ranges(&self, writes: &[(u64, &[u8])]) -> Result<()>;
}

#[derive(Debug, Default)]
pub struct Verification {
    /// For each backup that has damaged or unreadable objects, one message per object.
    pub damage: BTreeMap<BackupId, BTreeSet<String>>,
}

/// For each key, the backups that need it.
type Users<Key> = BTreeMap<Key, BTreeSet<BackupId>>;

impl Repository {
    /// Advances `bar` by the volume's `data_bytes`.
    pub fn restore_volume(
        &self,
        backup_id: BackupId,
        volume: &VolumeBackup,
        target: &dyn RestoreTarget,
        bar: &ProgressBar,
    ) -> Result<()> {
        let prefix = volume.get_prefix();
        let root: Root = self.read_metadata(&prefix.format_root_name(backup_id)).map_err(|error| {
            let reason = "the backup is damaged, or `tervol backup prune` has begun to remove it";
            if error.is::<DamagedObject>() { error.context(reason) } else { error }
        })?;
        let plan_window = |WindowEntry { window, creator_id, .. }| {
            let mut index: Index = self.read_metadata(&prefix.format_index_name(window, creator_id))?;
            let written_ranges = target.list_written_ranges(get_window_range(window, volume.size_bytes))?;
            let written_blocks = collect_blocks(window, written_ranges);
            for pack in index.packs.extract_if(.., |pack| pack.live_blocks.is_subset(&written_blocks)) {
                bar.inc(pack.live_blocks.len() * BLOCK_BYTES);
            }
            Ok(index.packs.into_iter().map(|pack| (window, pack)).collect())
        };
        run_store_workers(flatten_batches(root.windows.into_iter().map(plan_window)), |task| {
            let (window, pack) = task?;
            let content =
                self.read_pack(&prefix.format_pack_name(&self.key, window, &pack), pack.stored_blocks.len())?;
            let locate_data = |range: Range<u64>| {
                let first_block = (range.start % WINDOW_BYTES / BLOCK_BYTES) as u32;
                let start = (pack.stored_blocks.rank(first_block) - 1) as usize * BLOCK_SIZE;
                (range.start, &content[start..start + (range.end - range.start) as usize])
            };
            for blocks in Vec::from_iter(&pack.live_blocks).chunks(WRITE_BLOCK_COUNT) {
                target.write_ranges(&Vec::from_iter(list_byte_ranges(window, blocks).into_iter().map(locate_data)))?;
                bar.inc(blocks.len() as u64 * BLOCK_BYTES);
            }
            Ok(())
        })
    }

    pub(super) fn read_pack(&self, name: &str, block_count: u64) -> Result<Vec<u8>> {
        let content = self.read_object(name)?;
        let cause = format!("it has content_bytes={} for block_count={block_count}", content.len());
        ensure!(content.len() as u64 == block_count * BLOCK_BYTES, DamagedObject { name: name.into(), cause });
        Ok(content)
    }

    /// Downloads and authenticates every object of the complete `backups`, each once. A backup that is pruned meanwhile can
    /// be reported as damaged.
    pub fn verify_backups(&self, backups: &[Backup], bar: &ProgressBar) -> Result<Verification> {
        let verifier = Verifier { repository: self, bar, result: Mutex::default() };
        let mut volumes = Users::new();
        for backup in backups {
            backup
                .volumes
                .iter()
                .for_each(|volume| _ = volumes.entry(volume.get_prefix()).or_default().insert(backup.id));
        }
        volumes.iter().try_for_each(|(prefix, backup_ids)| verifier.verify_volume(prefix, backup_ids))?;
        Ok(verifier.result.into_inner().expect("no worker panicked"))
    }
}

struct Verifier<'a> {
    repository: &'a Repository,
    bar: &'a ProgressBar,
    result: Mutex<Verification>,
}

impl Verifier<'_> {
    /// Returns `None` after it has recorded a damaged or unreadable object for `backup_ids`.
    fn record_damage<T>(&self, result: Result<T>, backup_ids: &[BackupId]) -> Result<Option<T>> {
        let damage = match result {
            Ok(value) => return Ok(Some(value)),
            Err(error) if is_object_failure(&error) => error,
            Err(error) => return Err(error),
        };
        let mut result = self.result.lock().expect("no worker panicked");
        backup_ids.iter().for_each(|id| _ = result.damage.entry(*id).or_default().insert(damage.to_string()));
        Ok(None)
    }

    fn verify_volume(&self, prefix: &VolumePrefix, backup_ids: &BTreeSet<BackupId>) -> Result<()> {
        let repository = self.repository;
        let mut references = Vec::new();
        for &id in backup_ids {
            let root: Option<Root> =
                self.record_damage(repository.read_metadata(&prefix.format_root_name(id)), &[id])?;
            references
                .extend(root.unwrap_or_default().windows.iter().map(|entry| (entry.window, entry.creator_id, id)));
        }
        references.sort_unstable();
        let plan_window = |references: &[(u32, BackupId, BackupId)]| {
            let mut packs = Users::new();
            for references in references.chunk_by(|left, right| left.1 == right.1) {
                let (window, creator_id, _) = references[0];
                let user_ids: Vec<_> = references.iter().map(|(.., user_id)| *user_id).collect();
                let index = repository.read_metadata::<Index>(&prefix.format_index_name(window, creator_id));
                for pack in self.record_damage(index, &user_ids)?.unwrap_or_default().packs {
                    let name = prefix.format_pack_name(&repository.key, window, &pack);
                    packs.entry((name, pack.stored_blocks.len())).or_default().extend(&user_ids);
                }
            }
            self.bar.inc_length(packs.keys().map(|(_, block_count)| block_count * BLOCK_BYTES).sum());
            Ok(Vec::from_iter(packs))
        };
        let tasks = flatten_batches(references.chunk_by(|left, right| left.0 == right.0).map(plan_window));
        run_store_workers(tasks, |task| {
            let ((name, block_count), user_ids) = task?;
            self.record_damage(repository.read_pack(&name, block_count), &Vec::from_iter(user_ids))?;
            self.bar.inc(block_count * BLOCK_BYTES);
            Ok(())
        })
    }
}
