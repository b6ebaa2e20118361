//! Backups of volumes in memory, with interruptions, damage and concurrent pruning.

#[path = "repository/damage.rs"]
mod damage;
#[path = "repository/partitions.rs"]
mod partitions;
#[path = "repository/retention.rs"]
mod retention;

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use rand::prelude::*;
use tervol_backup::*;

const FORMATS: [RepositoryFormat; 2] = [RepositoryFormat::SingleCatalog, RepositoryFormat::Partitioned];
const BLOCK_BYTES: u64 = 4096;
const WINDOW_BLOCK_COUNT: u64 = WINDOW_BYTES / BLOCK_BYTES;

/// By block index, the value that the block repeats. 0 is an allocated block of zeros.
type Content = BTreeMap<u64, u64>;

struct Source<'a> {
    content: &'a Content,
    base: Option<&'a Content>,
    before_read: &'a (dyn Fn() -> Result<()> + Sync),
}

fn list_ranges<'a>(blocks: impl Iterator<Item = &'a u64>, range: Range<u64>) -> Result<Vec<Range<u64>>> {
    let offsets = blocks.map(|block| block * BLOCK_BYTES).filter(|offset| range.contains(offset));
    Ok(offsets.map(|offset| offset..offset + BLOCK_BYTES).collect())
}

impl SnapshotSource for Source<'_> {
    fn list_data_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        list_ranges(self.content.keys(), range)
    }

    fn list_changed_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        let base = self.base.unwrap();
        list_ranges(
            self.content.keys().chain(base.keys()).filter(|block| self.content.get(block) != base.get(block)),
            range,
        )
    }

    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        (self.before_read)()?;
        let read_block = |block| self.content.get(&block).unwrap_or(&0).to_le_bytes().repeat(512);
        Ok(ranges.iter().flat_map(|range| range.start / BLOCK_BYTES..range.end / BLOCK_BYTES).map(read_block).collect())
    }
}

#[derive(Default)]
struct Target {
    content: Mutex<Content>,
    write_count: AtomicUsize,
    failing_write_index: Option<usize>,
}

impl RestoreTarget for Target {
    fn list_written_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        list_ranges(self.content.lock().unwrap().keys(), range)
    }

    fn write_ranges(&self, writes: &[(u64, &[u8])]) -> Result<()> {
        ensure!(Some(self.write_count.fetch_add(1, Ordering::Relaxed)) != self.failing_write_index, "injected failure");
        for (block, data) in writes.iter().flat_map(|(offset, data)| (offset / BLOCK_BYTES..).zip(data.chunks(4096))) {
            assert_eq!(data, data[..8].repeat(512));
            self.content.lock().unwrap().insert(block, u64::from_le_bytes(data[..8].try_into()?));
        }
        Ok(())
    }
}

struct Fixture {
    directory: tempfile::TempDir,
    repository: Repository,
    /// By `snapshot_id`.
    snapshots: Mutex<Vec<Content>>,
    check: PackCheck,
}

fn identify_snapshot(index: usize) -> SnapshotIdentity {
    SnapshotIdentity { snapshot_id: index as u64, ..SnapshotIdentity::default() }
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = path.read_dir() else { return vec![path.into()] };
    entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

impl Fixture {
    fn create() -> Result<Self> {
        Self::create_in_format(RepositoryFormat::Partitioned)
    }

    fn create_in_format(format: RepositoryFormat) -> Result<Self> {
        let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
        let repository =
            Repository::create(&directory.path().to_string_lossy(), format, || Ok(Key::from_secret([1; 32])))?;
        Ok(Self { directory, repository, snapshots: Mutex::default(), check: PackCheck::Content })
    }

    fn start_backup(&self, volume_id: u64, content: &Content) -> Result<Backup> {
        let mut snapshots = self.snapshots.lock().unwrap();
        let bases = Vec::from_iter((0..snapshots.len()).map(identify_snapshot));
        snapshots.push(content.clone());
        drop(snapshots);
        let (name, snapshot) = (volume_id.to_string(), identify_snapshot(bases.len()));
        let volume = VolumeBackup { name, volume_id, size_bytes: 3 * WINDOW_BYTES, snapshot, ..Default::default() };
        self.repository.start_backup(None, 0, &[volume], &bases)
    }

    fn list_backups(&self) -> Result<Vec<Backup>> {
        Ok(self.repository.load_all_catalogs()?.require_intact()?.list_backups())
    }

    fn get_content(&self, snapshot: &SnapshotIdentity) -> Content {
        self.snapshots.lock().unwrap()[snapshot.snapshot_id as usize].clone()
    }

    fn upload_backup(&self, backup: &Backup, before_read: &(dyn Fn() -> Result<()> + Sync)) -> Result<Backup> {
        let volume = &backup.volumes[0];
        let base = volume.base.as_ref().map(|base| self.get_content(&base.snapshot));
        let source = Source { content: &self.get_content(&volume.snapshot), base: base.as_ref(), before_read };
        let options = UploadOptions { is_resumed: true, check: self.check };
        let data_bytes = self.repository.upload_volume(backup.id, volume, &source, options, &ProgressBar::hidden())?;
        self.repository.finish_backup(backup, &[data_bytes])
    }

    fn create_backup(&self, content: &Content) -> Result<Backup> {
        self.upload_backup(&self.start_backup(0, content)?, &|| Ok(()))
    }

    /// Panics if a restore succeeds with wrong content.
    fn check_restore(&self, backup: &Backup, target: &Target) -> Result<()> {
        let volume = &backup.volumes[0];
        self.repository.restore_volume(backup.id, volume, target, &ProgressBar::hidden())?;
        let mut expected = self.get_content(&volume.snapshot);
        expected.retain(|_, value| *value != 0);
        assert!(*target.content.lock().unwrap() == expected, "backup={} differs", backup.name);
        assert_eq!(volume.data_bytes, expected.len() as u64 * BLOCK_BYTES);
        Ok(())
    }

    fn check_all_backups(&self) -> Result<()> {
        let backups = self.list_backups()?;
        backups
            .iter()
            .filter(|backup| backup.is_complete)
            .try_for_each(|backup| self.check_restore(backup, &Target::default()))
    }

    fn prune_backups(&self, last_count: usize, backups: &[Backup]) -> Result<PruneSummary> {
        let policy = RetentionPolicy { last_count, ..Default::default() };
        let backup_names = backups.iter().map(|backup| backup.name.clone()).collect();
        let request = PruneRequest { policy, backup_names, is_forced: true, ..Default::default() };
        self.repository.prune_backups(&request, &ProgressBar::hidden())
    }

    fn list_data_files(&self) -> Vec<PathBuf> {
        list_files(&self.directory.path().join("data"))
    }
}

/// Writes, zeroes or trims a run of blocks near the end of a window.
fn change_content(content: &mut Content, random: &mut SmallRng) {
    let start = random.random_range(1..3) * WINDOW_BLOCK_COUNT - random.random_range(0..3000);
    let (block_count, step) = (*[1, 10, 300, 2500].choose(random).unwrap(), random.random_range(1..4));
    let kind = random.random_range(0..6);
    for block in (start..start + block_count).step_by(step) {
        match kind {
            0 => content.remove(&block),
            1 => content.insert(block, 0),
            _ => content.insert(block, random.random()),
        };
    }
}

fn build_content(blocks: Range<u64>) -> Content {
    blocks.map(|block| (block, block + 1)).collect()
}

#[test]
fn restore_every_backup_after_random_interruptions_and_prunes() -> Result<()> {
    FORMATS.into_iter().try_for_each(run_random_interruptions)
}

fn run_random_interruptions(format: RepositoryFormat) -> Result<()> {
    for seed in 0..std::env::var("TERVOL_SCENARIO_SEEDS").map_or(Ok(8), |count| count.parse())? {
        println!("format={format:?} seed={seed}");
        let (fixture, mut random, mut content) =
            (Fixture::create_in_format(format)?, SmallRng::seed_from_u64(seed), Content::new());
        let (mut started_backups, mut catalogs) = (Vec::new(), Vec::new());
        for _ in 0..25 {
            (0..random.random_range(0..4)).for_each(|_| change_content(&mut content, &mut random));
            started_backups.push(fixture.start_backup(random.random_range(0..2), &content)?);
            catalogs.extend(fixture.repository.load_all_catalogs()?.catalogs);
            let backups = fixture.list_backups()?;
            let pruned_backups = Vec::from_iter(backups.iter().filter(|_| random.random_ratio(1, 6)).cloned());
            assert!(fixture.prune_backups(3, &pruned_backups)?.damage.is_none());
            // The second is a process that was paused, and whose backup may be finished or pruned by now.
            for backup in [started_backups.last().unwrap(), started_backups.choose(&mut random).unwrap()] {
                let (read_count, read_limit) = (AtomicUsize::new(0), random.random_range(0..40));
                _ = fixture.upload_backup(backup, &|| {
                    ensure!(read_count.fetch_add(1, Ordering::Relaxed) < read_limit, "injected failure");
                    Ok(())
                });
            }
            // So is this prune.
            fixture.repository.delete_garbage(catalogs.choose(&mut random).unwrap(), None, &ProgressBar::hidden())?;
            fixture.check_all_backups()?;
        }
        fixture.check_restore(&fixture.create_backup(&content)?, &Target::default())?;
        fixture.prune_backups(0, &fixture.list_backups()?)?;
        assert_eq!(fixture.list_data_files(), Vec::<PathBuf>::new());
    }
    Ok(())
}

#[test]
fn back_up_restore_and_prune_concurrently() -> Result<()> {
    FORMATS.into_iter().try_for_each(run_concurrent_commands)
}

fn run_concurrent_commands(format: RepositoryFormat) -> Result<()> {
    let fixture = &Fixture::create_in_format(format)?;
    let is_running = AtomicBool::new(true);
    let back_up_volume = |volume_id| {
        let (mut random, mut content) = (SmallRng::seed_from_u64(volume_id), Content::new());
        let mut protected_backup = None::<Backup>;
        for _ in 0..10 {
            change_content(&mut content, &mut random);
            let backup = fixture.upload_backup(&fixture.start_backup(volume_id, &content)?, &|| Ok(()))?;
            fixture.repository.set_restoring(&backup, 1, true)?;
            if let Some(expired) = protected_backup.replace(backup) {
                assert!(fixture.prune_backups(1, &[])?.restoring_names.contains(&expired.name));
                fixture.check_restore(&expired, &Target::default())?;
                fixture.repository.set_restoring(&expired, 1, false)?;
            }
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while is_running.load(Ordering::Relaxed) {
                for catalog in fixture.repository.load_all_catalogs().unwrap().require_intact().unwrap().catalogs {
                    fixture.repository.delete_garbage(&catalog, None, &ProgressBar::hidden()).unwrap();
                }
            }
        });
        let results =
            [0, 1, 2].map(|volume_id| scope.spawn(move || back_up_volume(volume_id))).map(|thread| thread.join());
        is_running.store(false, Ordering::Relaxed);
        results.into_iter().try_for_each(|result| result.unwrap())
    })?;
    assert_eq!(fixture.prune_backups(1, &[])?.remaining_count, 3);
    fixture.check_all_backups()
}

#[test]
fn resume_without_transferring_finished_packs_again() -> Result<()> {
    let fixture = Fixture::create()?;
    let backup = fixture.start_backup(0, &build_content(0..8192))?;
    let read_count = AtomicUsize::new(0);
    let result = fixture.upload_backup(&backup, &|| {
        ensure!(read_count.fetch_add(1, Ordering::Relaxed) < 31, "the last read fails");
        Ok(())
    });
    assert!(result.is_err() && fixture.repository.get_complete_backup(&backup.name).is_err());
    assert_eq!(fixture.list_data_files().len(), 3);
    let partial_path = format!("{}#1", fixture.list_data_files()[0].display());
    fs::write(&partial_path, "partial")?;
    assert_eq!(fixture.prune_backups(1, &[])?.deleted_bytes, 0);
    // Any of the four packs can be the missing one, and their compressed sizes differ.
    let count_stored_bytes =
        || list_files(fixture.directory.path()).iter().map(|path| path.metadata().unwrap().len()).sum::<u64>();
    let stored_bytes = count_stored_bytes();
    fixture.repository.take_uploaded_bytes();
    let backup = fixture.upload_backup(&backup, &|| Ok(()))?;
    assert_eq!(fixture.repository.take_uploaded_bytes(), count_stored_bytes() - stored_bytes);
    fixture.prune_backups(1, &[])?;
    assert!(!fs::exists(partial_path)?);

    let target = Target { failing_write_index: Some(15), ..Target::default() };
    assert!(fixture.check_restore(&backup, &target).is_err());
    fixture.check_restore(&backup, &target)?;
    assert_eq!(target.write_count.into_inner(), 16 + 4);
    Ok(())
}

#[test]
fn report_each_damaged_missing_or_swapped_object() -> Result<()> {
    let fixture = Fixture::create()?;
    let backups = [fixture.create_backup(&build_content(0..10))?, fixture.create_backup(&build_content(3..20))?];
    let paths = fixture.list_data_files();
    assert_eq!(paths.len(), 6);
    for path in &paths {
        let original = fs::read(path)?;
        let mut flipped = original.clone();
        flipped[original.len() / 2] ^= 1;
        let others = paths.iter().filter(|other| *other != path).map(|other| fs::read(other).ok());
        for replacement in [None, Some(Vec::new()), Some(flipped)].into_iter().chain(others) {
            replacement.map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes))?;
            let damage = fixture.repository.verify_backups(&backups, &ProgressBar::hidden())?.damage;
            assert!(damage.values().flatten().next().unwrap().contains(path.file_name().unwrap().to_str().unwrap()));
            for backup in &backups {
                let error = fixture.check_restore(backup, &Target::default()).err();
                assert_eq!(error.is_some_and(|error| error.is::<DamagedObject>()), damage.contains_key(&backup.id));
            }
            assert_eq!(fixture.prune_backups(2, &[])?.deleted_bytes, 0);
        }
        fs::write(path, original)?;
    }
    fixture.check_all_backups()
}

#[test]
fn store_data_again_whose_metadata_is_damaged() -> Result<()> {
    for extension in ["root", "index"] {
        let fixture = Fixture::create()?;
        fixture.create_backup(&build_content(0..10))?;
        fixture
            .list_data_files()
            .iter()
            .filter(|path| path.extension().unwrap() == extension)
            .try_for_each(fs::remove_file)?;
        fixture.check_restore(&fixture.create_backup(&build_content(0..11))?, &Target::default())?;
    }
    Ok(())
}
