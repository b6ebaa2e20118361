//! Times the commands for one volume in an empty repository and in one with the backups of a fleet, alternately.
//!
//! `cargo run --release --example fleet_repository EMPTY_LOCATION FLEET_LOCATION [VOLUME_COUNT BACKUP_COUNT]`
//!
//! Both locations must be new. The fleet's backups have catalogs and name entries, but no data. The timed volume is in
//! memory, so no cluster's time hides that of the repository.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use tervol_backup::*;

const ROUND_COUNT: u64 = 41;
const COMMAND_NAMES: [&str; 4] = ["create", "list", "restore", "prune"];
const CHANGED_BYTES: u64 = 64 << 10;

/// A volume whose first `CHANGED_BYTES` change before each backup.
struct MemoryVolume;

impl SnapshotSource for MemoryVolume {
    fn list_data_ranges(&self, _: Range<u64>) -> Result<Vec<Range<u64>>> {
        Ok(Vec::from_iter(Some(0..CHANGED_BYTES)))
    }

    fn list_changed_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        self.list_data_ranges(range)
    }

    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        Ok(ranges.iter().map(|range| rand::random_iter().take((range.end - range.start) as usize).collect()).collect())
    }
}

impl RestoreTarget for MemoryVolume {
    fn list_written_ranges(&self, _: Range<u64>) -> Result<Vec<Range<u64>>> {
        Ok(Vec::new())
    }

    fn write_ranges(&self, _: &[(u64, &[u8])]) -> Result<()> {
        Ok(())
    }
}

fn build_volume(volume_id: u64, snapshot_id: u64) -> VolumeBackup {
    let snapshot =
        SnapshotIdentity { name: format!("backup-{snapshot_id:017x}"), snapshot_id, content_id: snapshot_id };
    let name = format!("shop.vm-{volume_id:05}");
    VolumeBackup { name, cluster_id: 1, volume_id, size_bytes: WINDOW_BYTES, snapshot, ..Default::default() }
}

type TimedCommand<'a> = &'a dyn Fn(Repository) -> Result<()>;

/// Returns the milliseconds of each command. Each opens the repository, as a process does.
fn time_round(location: &str, round: u64) -> Result<Vec<f64>> {
    let (volume, name, bar) = (build_volume(0, round + 1), format!("night-{round}"), &ProgressBar::hidden());
    let volume_names = vec![volume.name.clone()];
    let policy = RetentionPolicy { last_count: 17, ..Default::default() };
    let request = PruneRequest { policy, volume_names: volume_names.clone(), ..Default::default() };
    let commands: [TimedCommand; 4] = [
        &|repository| {
            let bases = [build_volume(0, round).snapshot];
            let backup = repository.start_backup(Some(&name), round, std::slice::from_ref(&volume), &bases)?;
            let options = UploadOptions { is_resumed: false, check: PackCheck::Content };
            let data_bytes = repository.upload_volume(backup.id, &backup.volumes[0], &MemoryVolume, options, bar)?;
            repository.finish_backup(&backup, &[data_bytes]).map(drop)
        },
        &|repository| repository.load_volume_catalogs(&volume_names, None, [])?.require_intact().map(drop),
        &|repository| {
            let backup = repository.get_complete_backup(&name)?;
            repository.set_restoring(&backup, 1, true)?;
            repository.restore_volume(backup.id, &backup.volumes[0], &MemoryVolume, bar)?;
            repository.set_restoring(&backup, 1, false)
        },
        &|repository| repository.prune_backups(&request, bar).map(drop),
    ];
    let time_command = |command: TimedCommand| {
        let start_time = Instant::now();
        command(Repository::open(location, Key::from_secret([1; 32]))?)?;
        Ok(start_time.elapsed().as_secs_f64() * 1000.0)
    };
    commands.into_iter().map(time_command).collect()
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let locations = arguments.get(..2).context("expected EMPTY_LOCATION FLEET_LOCATION [VOLUME_COUNT BACKUP_COUNT]")?;
    let parse_count = |index: usize, default: u64| arguments.get(index).map_or(Ok(default), |text| text.parse());
    let (volume_count, backup_count) = (parse_count(2, 40_000)?, parse_count(3, 700_000)?);
    let build_backup = |index: u64| Backup {
        id: BackupId { catalog_version: 1, nonce: rand::random() },
        name: format!("fleet-{index}"),
        unix_seconds: index,
        is_complete: true,
        volumes: vec![build_volume(1 + index % volume_count, index)],
        restore_tokens: Vec::new(),
    };
    let start_time = Instant::now();
    for (location, backup_count) in locations.iter().zip([0, backup_count]) {
        let repository = Repository::create(location, RepositoryFormat::Partitioned, || Ok(Key::from_secret([1; 32])))?;
        repository.populate_partitions(&Vec::from_iter((0..backup_count).map(build_backup)))?;
    }
    println!("Stored backup_count={backup_count} of volume_count={volume_count} in {:.0?}", start_time.elapsed());
    let time_both = |round| Ok([time_round(&locations[0], round)?, time_round(&locations[1], round)?]);
    let rounds = (0..ROUND_COUNT).map(time_both).collect::<Result<Vec<_>>>()?;
    for (command_index, name) in COMMAND_NAMES.iter().enumerate() {
        let [(empty_ms, empty_max_ms), (fleet_ms, fleet_max_ms)] = [0, 1].map(|location_index| {
            let mut times = Vec::from_iter(rounds.iter().map(|round| round[location_index][command_index]));
            times.sort_by(f64::total_cmp);
            (times[times.len() / 2], times[times.len() - 1])
        });
        println!(
            "{name}: median {empty_ms:.1} ms empty, {fleet_ms:.1} ms in the fleet, ratio {:.2}; maximum {empty_max_ms:.1} and \
             {fleet_max_ms:.1} ms",
            fleet_ms / empty_ms
        );
    }
    let start_time = Instant::now();
    let catalogs = Repository::open(&locations[1], Key::from_secret([1; 32]))?.load_all_catalogs()?.require_intact()?;
    println!("Listed backup_count={} in {:.1?}", catalogs.list_backups().len(), start_time.elapsed());
    Ok(())
}
