//! Concurrent clients whose requests a seeded scheduler interleaves, and the requests that one volume's commands cost.

mod full_store;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};

use rand::prelude::*;

use self::store::ObservedStore;
use super::*;
use crate::*;

const VOLUME_COUNT: u64 = 5;
const BLOCK_SIZE: usize = 4096;

/// The snapshot with an ID has the blocks below that ID, modulo 64, and each holds its index plus 1.
struct Source {
    block_count: u64,
    base_block_count: u64,
}

fn count_blocks(snapshot: &SnapshotIdentity) -> u64 {
    snapshot.snapshot_id % 64 + 1
}

fn list_block_range(blocks: Range<u64>) -> Result<Vec<Range<u64>>> {
    Ok(Vec::from_iter(Some(blocks.start * BLOCK_SIZE as u64..blocks.end * BLOCK_SIZE as u64)))
}

impl SnapshotSource for Source {
    fn list_data_ranges(&self, _: Range<u64>) -> Result<Vec<Range<u64>>> {
        list_block_range(0..self.block_count)
    }

    fn list_changed_ranges(&self, _: Range<u64>) -> Result<Vec<Range<u64>>> {
        list_block_range(self.block_count.min(self.base_block_count)..self.block_count.max(self.base_block_count))
    }

    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        let blocks = ranges.iter().flat_map(|range| range.start / BLOCK_SIZE as u64..range.end / BLOCK_SIZE as u64);
        Ok(blocks.map(|block| vec![if block < self.block_count { block as u8 + 1 } else { 0 }; BLOCK_SIZE]).collect())
    }
}

#[derive(Default)]
struct Target(Mutex<BTreeSet<u64>>);

impl RestoreTarget for Target {
    fn list_written_ranges(&self, _: Range<u64>) -> Result<Vec<Range<u64>>> {
        Ok(Vec::new())
    }

    fn write_ranges(&self, writes: &[(u64, &[u8])]) -> Result<()> {
        let blocks =
            writes.iter().flat_map(|(offset, data)| (offset / BLOCK_SIZE as u64..).zip(data.chunks(BLOCK_SIZE)));
        for (block, data) in blocks {
            assert_eq!(data, [block as u8 + 1; BLOCK_SIZE]);
            self.0.lock().unwrap().insert(block);
        }
        Ok(())
    }
}

fn open_client(store: &ObservedStore) -> Repository {
    Repository::new(Box::new(store.clone()), None, Key::from_secret([1; 32]))
}

fn identify_snapshot(snapshot_id: u64) -> SnapshotIdentity {
    SnapshotIdentity { snapshot_id, ..Default::default() }
}

fn build_volume(volume_id: u64, snapshot_id: u64) -> VolumeBackup {
    let snapshot = identify_snapshot(snapshot_id);
    VolumeBackup { name: volume_id.to_string(), volume_id, size_bytes: WINDOW_BYTES, snapshot, ..Default::default() }
}

fn start_backup(repository: &Repository, name: Option<&str>, volume_ids: &[u64], snapshot_id: u64) -> Result<Backup> {
    let volumes = Vec::from_iter(volume_ids.iter().map(|volume_id| build_volume(*volume_id, snapshot_id)));
    repository.start_backup(name, snapshot_id, &volumes, &Vec::from_iter((0..snapshot_id).map(identify_snapshot)))
}

fn upload_backup(repository: &Repository, backup: &Backup) -> Result<Backup> {
    let upload_volume = |volume: &VolumeBackup| {
        let base_block_count = volume.base.as_ref().map_or(0, |base| count_blocks(&base.snapshot));
        let source = Source { block_count: count_blocks(&volume.snapshot), base_block_count };
        let options = UploadOptions { is_resumed: true, check: PackCheck::Existence };
        repository.upload_volume(backup.id, volume, &source, options, &ProgressBar::hidden())
    };
    repository.finish_backup(backup, &backup.volumes.iter().map(upload_volume).collect::<Result<Vec<_>>>()?)
}

/// Panics if a restore succeeds with wrong content.
fn check_restore(repository: &Repository, backup: &Backup) -> Result<()> {
    for volume in &backup.volumes {
        let target = Target::default();
        repository.restore_volume(backup.id, volume, &target, &ProgressBar::hidden())?;
        assert_eq!(target.0.into_inner().unwrap(), (0..count_blocks(&volume.snapshot)).collect());
    }
    Ok(())
}

#[derive(Debug)]
enum Command {
    Create { name: Option<String>, volume_ids: Vec<u64>, snapshot_id: u64 },
    Resume(Backup),
    Restore(Backup),
    Prune(PruneRequest),
    Migrate,
    Abort,
}

/// What the clients were told.
#[derive(Default)]
struct History {
    confirmed_backups: Vec<Backup>,
    /// Those whose upload has begun, which includes every backup that was ever complete.
    uploaded_backups: BTreeMap<BackupId, Backup>,
    /// The names that a prune has been given.
    pruned_names: BTreeSet<String>,
    protected_ids: BTreeSet<BackupId>,
    removed_backups: Vec<String>,
}

impl Command {
    fn generate(random: &mut SmallRng, backups: &[Backup], snapshot_id: u64) -> Self {
        let policy = RetentionPolicy { last_count: 2, ..Default::default() };
        let Some(backup) = backups.choose(random).cloned().filter(|_| random.random_bool(0.6)) else {
            let volume_count = *[1, 1, 1, 1, 1, 2, 2, 3].choose(random).unwrap();
            let mut volume_ids = Vec::from_iter(0..VOLUME_COUNT);
            volume_ids.shuffle(random);
            volume_ids.truncate(volume_count);
            let name = random.random_bool(0.4).then(|| format!("name-{}", snapshot_id / 4));
            return Self::Create { name, volume_ids, snapshot_id };
        };
        let volume_names = backup.list_volume_names().into_iter().map(String::from).collect();
        match random.random_range(0..12) {
            0..3 if !backup.is_complete => Self::Resume(backup),
            0..3 => Self::Restore(backup),
            3..6 => Self::Prune(PruneRequest { policy, volume_names, ..Default::default() }),
            6 | 7 => Self::Prune(PruneRequest { policy, ..Default::default() }),
            8 => Self::Prune(PruneRequest { backup_names: vec![backup.name], ..Default::default() }),
            9 | 10 => Self::Migrate,
            _ => Self::Abort,
        }
    }

    fn run_command(self, repository: &Repository, history: &Mutex<History>) -> Result<()> {
        let complete_backup = |backup: Backup| {
            history.lock().unwrap().uploaded_backups.insert(backup.id, backup.clone());
            upload_backup(repository, &backup).map(|backup| history.lock().unwrap().confirmed_backups.push(backup))
        };
        repository.load_layout()?;
        match self {
            Self::Create { name, volume_ids, snapshot_id } => {
                complete_backup(start_backup(repository, name.as_deref(), &volume_ids, snapshot_id)?)?;
            }
            Self::Resume(backup) => complete_backup(backup)?,
            Self::Restore(backup) => {
                repository.set_restoring(&backup, 1, true)?;
                history.lock().unwrap().protected_ids.insert(backup.id);
                check_restore(repository, &backup)?;
            }
            Self::Prune(request) => {
                history.lock().unwrap().pruned_names.extend(request.backup_names.clone());
                let names = repository.prune_backups(&request, &ProgressBar::hidden())?.removed_names;
                // Only a generated name is never used again.
                history.lock().unwrap().removed_backups.extend(names.into_iter().filter(|name| name.contains('Z')));
            }
            Self::Migrate => drop(repository.migrate_catalog(&ProgressBar::hidden())?),
            Self::Abort => drop(repository.abort_migration()?),
        }
        Ok(())
    }
}

/// Returns the listed backups.
fn check_invariants(repository: &Repository, history: &Mutex<History>) -> Result<Vec<Backup>> {
    let history = history.lock().unwrap();
    let backups = repository.load_all_catalogs()?.require_intact()?.list_backups();
    let listed_ids = BTreeSet::from_iter(backups.iter().map(|backup| backup.id));
    assert_eq!(listed_ids.len(), backups.len(), "a backup is listed twice");
    assert!(history.protected_ids.is_subset(&listed_ids), "a protected backup is gone");
    let complete_backups = Vec::from_iter(backups.iter().filter(|backup| backup.is_complete));
    for backup in &complete_backups {
        check_restore(repository, backup)?;
        assert_eq!(repository.find_backup(&backup.name, None)?.map(|found| found.id), Some(backup.id));
        let catalogs = repository.load_volume_catalogs(&[backup.volumes[0].name.clone()], None, [])?;
        assert!(
            catalogs.iter_backups().any(|other| other.id == backup.id),
            "backup={} has no volume entry",
            backup.name
        );
        assert!(!history.removed_backups.contains(&backup.name), "backup={} has returned", backup.name);
    }
    for backup in &history.confirmed_backups {
        // A later backup may itself have been removed by its name, and its command may have crashed before it returned.
        let is_later =
            |other: &&Backup| other.build_series() == backup.build_series() && other.unix_seconds > backup.unix_seconds;
        let later_backups = history.uploaded_backups.values().filter(is_later);
        let can_displace = |other: &&Backup| {
            history.pruned_names.contains(&other.name) || complete_backups.iter().any(|listed| listed.id == other.id)
        };
        let is_excused = history.pruned_names.contains(&backup.name) || later_backups.filter(can_displace).count() >= 2;
        let is_listed = complete_backups.iter().any(|other| other.id == backup.id);
        assert!(is_listed || is_excused, "the confirmed backup={} is lost", backup.name);
    }
    Ok(backups)
}

fn run_scenario(seed: u64) -> Result<()> {
    let (mut random, store, history) = (SmallRng::seed_from_u64(seed), ObservedStore::default(), Mutex::default());
    let observer = open_client(&store);
    observer.create_root([RepositoryFormat::SingleCatalog, RepositoryFormat::Partitioned][seed as usize % 2])?;
    std::thread::scope(|scope| {
        // Dropping a sender crashes its client.
        let mut clients = Vec::<SyncSender<()>>::new();
        for step in 1..250 {
            if clients.len() < 2 || clients.len() < 5 && random.random_bool(0.3) {
                let command = Command::generate(&mut random, &check_invariants(&observer, &history)?, step);
                // Without removals by name, the check of confirmed backups is exact.
                if seed % 4 < 2 && matches!(&command, Command::Prune(request) if !request.backup_names.is_empty()) {
                    continue;
                }
                let (sender, receiver) = sync_channel(0);
                let repository =
                    open_client(&ObservedStore { permits: Some(Arc::new(receiver.into())), ..store.clone() });
                let history = &history;
                scope.spawn(move || command.run_command(&repository, history));
                clients.push(sender);
            }
            // The oldest client is rarely chosen, so it stays paused for many updates.
            let index = random.random_range(usize::from(clients.len() > 1 && step % 40 != 0)..clients.len());
            let max_request_count = *[3, 12, 60, 400].choose(&mut random).unwrap();
            let request_count = random.random_range(1..max_request_count);
            let has_ended = (0..2 * request_count).any(|_| clients[index].send(()).is_err());
            if has_ended || random.random_bool(0.08) {
                clients.remove(index);
            }
        }
        for client in clients {
            while client.send(()).is_ok() {}
            check_invariants(&observer, &history)?;
        }
        anyhow::Ok(())
    })?;
    let expected = check_invariants(&observer, &history)?;
    observer.migrate_catalog(&ProgressBar::hidden())?;
    assert_eq!(
        BTreeSet::from_iter(check_invariants(&observer, &history)?.iter().map(|backup| backup.id)),
        expected.iter().map(|backup| backup.id).collect()
    );
    let backup_names = expected.iter().map(Backup::format_qualified_name).collect();
    let policy = RetentionPolicy { last_count: 1, ..Default::default() };
    let request = PruneRequest { policy, backup_names, is_forced: true, ..Default::default() };
    observer.prune_backups(&request, &ProgressBar::hidden())?;
    let objects = block_on(async { store.objects.list(Some(&"data".into())).try_collect::<Vec<_>>().await })?;
    assert_eq!(objects, [], "objects of removed backups remain");
    Ok(())
}

#[test]
fn keep_every_backup_through_interleaved_and_crashed_commands() -> Result<()> {
    let seed_count = std::env::var("TERVOL_SCENARIO_SEEDS").map_or(Ok(4), |count| count.parse())?;
    crate::workers::run_workers(
        4,
        0..seed_count,
        || Ok(()),
        |(), seed| {
            println!("seed={seed}");
            run_scenario(seed).with_context(|| format!("seed={seed}"))
        },
    )
}

type MeasuredCommand<'a> = &'a dyn Fn(&Repository) -> Result<()>;

/// Returns the requests and bytes of a creation, a listing, a restore and a prune beside `other_count` volumes.
fn measure_traffic(other_count: u64) -> Result<Vec<[u64; 2]>> {
    let store = ObservedStore::default();
    open_client(&store).create_root(RepositoryFormat::Partitioned)?;
    for volume_id in 0..=other_count {
        let repository = open_client(&store);
        for snapshot_id in 1..=3 {
            upload_backup(&repository, &start_backup(&repository, None, &[volume_id], snapshot_id)?)?;
        }
    }
    let (policy, volume_names) = (RetentionPolicy { last_count: 2, ..Default::default() }, vec!["0".to_owned()]);
    let request = PruneRequest { policy, volume_names: volume_names.clone(), ..Default::default() };
    let commands: [MeasuredCommand; 4] = [
        &|repository| upload_backup(repository, &start_backup(repository, Some("latest"), &[0], 4)?).map(drop),
        &|repository| repository.load_volume_catalogs(&volume_names, None, []).map(drop),
        &|repository| {
            let backup = repository.get_complete_backup("latest")?;
            repository.set_restoring(&backup, 1, true)?;
            check_restore(repository, &backup)?;
            repository.set_restoring(&backup, 1, false)
        },
        &|repository| repository.prune_backups(&request, &ProgressBar::hidden()).map(drop),
    ];
    let measure_command = |command: MeasuredCommand| {
        let store = ObservedStore { traffic: Arc::default(), ..store.clone() };
        command(&open_client(&store))?;
        Ok([&store.traffic.request_count, &store.traffic.byte_count].map(|count| count.load(Ordering::Relaxed)))
    };
    commands.into_iter().map(measure_command).collect()
}

#[test]
fn refuse_an_unknown_name_without_reading_the_catalogs_of_many_volumes() -> Result<()> {
    let store = ObservedStore::default();
    let repository = open_client(&store);
    repository.create_root(RepositoryFormat::Partitioned)?;
    let backups = (0..=100).map(|volume_id| start_backup(&repository, None, &[volume_id], 1));
    let backups = backups.collect::<Result<Vec<_>>>()?;
    repository.delete_name_entries(&backups[..1])?;
    for name in ["mistyped", &backups[0].name] {
        store.traffic.request_count.store(0, Ordering::Relaxed);
        assert!(repository.get_backup(name).unwrap_err().to_string().contains("--scan-catalogs"));
        assert_eq!(store.traffic.request_count.load(Ordering::Relaxed), 2);
    }
    let repository = repository.enable_catalog_scan();
    assert_eq!(repository.get_backup(&backups[0].name)?, backups[0]);
    assert!(repository.get_backup("mistyped").unwrap_err().to_string().contains("does not exist"));
    Ok(())
}

#[test]
fn send_the_same_requests_beside_any_number_of_other_volumes() -> Result<()> {
    for ([request_count, byte_count], [expected_count, expected_bytes]) in
        measure_traffic(200)?.into_iter().zip(measure_traffic(0)?)
    {
        println!("request_count={request_count} byte_count={byte_count} expected_bytes={expected_bytes}");
        assert_eq!(request_count, expected_count);
        // Random IDs compress differently.
        assert!(byte_count <= expected_bytes + expected_bytes / 10);
    }
    Ok(())
}
