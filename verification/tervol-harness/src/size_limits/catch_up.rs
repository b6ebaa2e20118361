//! With `catch_up_skips_old_blocks`, the reads and the duration of a catch-up must follow what the server has missed, not what it stores.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tervol_api::Event;

use super::scattered::ScatteredVolume;
use super::{MIB, TIMEOUT, count_disk_bytes};
use crate::figures::Figures;
use crate::process::map_in_parallel;
use crate::volume::BLOCK_SIZE;
use crate::{ClusterOptions, LocalCluster};

const ABSENT_SERVER: &str = "server-1";
const REGION_BYTES: u64 = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Layout {
    Dense,
    /// One block per region
    Scattered,
    /// Dense, with a snapshot that precedes the absence
    Snapshots,
    /// The missed writes go to one clone of each dense volume
    Clones,
}

impl Layout {
    fn get_extent_bytes(self) -> u64 {
        if self == Self::Scattered { BLOCK_SIZE } else { REGION_BYTES }
    }
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value = "dense")]
    pub layout: Layout,
    /// The data of all volumes. Each size is one run
    #[arg(long, value_delimiter = ',', default_value = "400MiB,4000MiB")]
    pub stored_sizes: Vec<ByteSize>,
    #[arg(long, default_value_t = 4)]
    pub volume_count: u64,
    /// Written in scattered blocks of 4 KiB during the absence
    #[arg(long, default_value = "16MiB")]
    pub missed_size: ByteSize,
    /// Spread those blocks over all regions. Otherwise every size misses as many regions as the smallest has
    #[arg(long)]
    pub spread: bool,
    /// Time without requests before the absence
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub idle_duration: Duration,
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub absence_duration: Duration,
    #[arg(long, default_value = "16MiB")]
    pub wal_size: ByteSize,
    /// Set `catch_up_skips_old_blocks` on the returning server
    #[arg(long)]
    pub skips_old_blocks: bool,
}

pub fn measure_catch_ups(arguments: &Arguments) -> Result<Figures> {
    ensure!(arguments.volume_count > 0, "volume_count must be positive");
    let (mut figures, mut durations) = (Figures::default(), Vec::new());
    for stored_size in &arguments.stored_sizes {
        let run = measure_catch_up(arguments, stored_size.0)?;
        durations.extend(run.get_figure("health_seconds"));
        figures.append_figures(&format!("stored_{}_mib_", stored_size.0 >> 20), run);
    }
    if let [first, .., last] = durations[..] {
        figures.add_figure("health_time_ratio", last / first);
    }
    Ok(figures)
}

fn measure_catch_up(arguments: &Arguments, stored_bytes: u64) -> Result<Figures> {
    // From cluster version 8, the verification reads the skipped blocks just after the catch-up, which `read_mib` would include.
    let version_override = crate::upgrade::VersionOverride::create(arguments.skips_old_blocks.then_some(7))?;
    let cluster = LocalCluster::start(ClusterOptions {
        server_count: 3,
        environment: version_override.build_environment(),
        replacement_delay: Duration::from_secs(3600),
        max_backlog_bytes: Some(0),
        extra_arguments: vec![format!("--wal-size={}", arguments.wal_size.0)],
        ..ClusterOptions::default()
    })?;
    let indexes = Vec::from_iter(0..arguments.volume_count);
    let volumes = map_in_parallel(&indexes, |index| {
        create_volume(&cluster, &format!("volume-{index}"), arguments.layout, stored_bytes / arguments.volume_count)
    })?;
    wait_until_in_sync(&cluster)?;
    std::thread::sleep(arguments.idle_duration);

    cluster.kill_node(ABSENT_SERVER)?;
    let kill_time = Instant::now();
    cluster.set_config_value(ABSENT_SERVER, "catch_up_skips_old_blocks", arguments.skips_old_blocks)?;
    let block_count = arguments.missed_size.0 / BLOCK_SIZE / arguments.volume_count;
    let sizes = arguments.stored_sizes.iter().filter(|_| !arguments.spread).map(|size| size.0);
    let extent_count =
        sizes.fold(stored_bytes, u64::min) / arguments.volume_count / arguments.layout.get_extent_bytes();
    map_in_parallel(&volumes, |volume| volume.rewrite_blocks(block_count, extent_count))?;
    crate::wait_until(TIMEOUT, || {
        let events: Vec<Event> =
            serde_json::from_str(&cluster.run_tervol(&["events", "--json", "--limit=1000", "--kind=eviction"])?)?;
        let is_evicted = |volume: &ScatteredVolume| {
            events.iter().any(|event| {
                event.volume.as_ref() == Some(&volume.name) && event.server.as_deref() == Some(ABSENT_SERVER)
            })
        };
        ensure!(volumes.iter().all(is_evicted), "{ABSENT_SERVER} is still a member");
        Ok(())
    })?;
    std::thread::sleep(arguments.absence_duration.saturating_sub(kill_time.elapsed()));

    let start_time = Instant::now();
    cluster.start_node(ABSENT_SERVER)?;
    wait_until_in_sync(&cluster)?;
    let mut figures = Figures::default();
    figures.add_figure("health_seconds", start_time.elapsed().as_secs_f64());
    figures.add_figure("read_mib", count_disk_bytes(&cluster, ABSENT_SERVER)? as f64 / MIB);
    let wal_bytes = sum_wal_sizes(&cluster)?;
    figures.add_figure("wal_mib", wal_bytes as f64 / MIB);
    let limit_bytes = wal_bytes + 4 * arguments.missed_size.0 + stored_bytes / 200;
    figures.add_figure("read_limit_mib", limit_bytes as f64 / MIB);
    for volume in &volumes {
        cluster.run_tervol(&["volume", "set-primary", &volume.name, ABSENT_SERVER])?;
    }
    map_in_parallel(&volumes, ScatteredVolume::check_extents)?;
    cluster.close();
    Ok(figures)
}

fn create_volume(cluster: &LocalCluster, name: &str, layout: Layout, data_bytes: u64) -> Result<ScatteredVolume> {
    let extent_bytes = layout.get_extent_bytes();
    let stride_bytes = (2 * extent_bytes).max(REGION_BYTES);
    let extent_count = data_bytes / extent_bytes;
    let mut volume = ScatteredVolume::create(cluster, name, extent_count * stride_bytes, extent_bytes, extent_count)?;
    volume.write_extents()?;
    if matches!(layout, Layout::Snapshots | Layout::Clones) {
        cluster.run_tervol(&["snapshot", "create", name, "base"])?;
    }
    if layout == Layout::Clones { volume.clone_snapshot(cluster, "base") } else { Ok(volume) }
}

fn wait_until_in_sync(cluster: &LocalCluster) -> Result<()> {
    let start_time = Instant::now();
    while !cluster.list_volume_statuses()?.iter().all(|status| status.is_in_sync_on(ABSENT_SERVER)) {
        ensure!(start_time.elapsed() < TIMEOUT, "not all replicas of {ABSENT_SERVER} are in sync");
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Each shard has a WAL.
fn sum_wal_sizes(cluster: &LocalCluster) -> Result<u64> {
    fs::read_dir(cluster.get_node(ABSENT_SERVER)?.data_directory)?.try_fold(0, |total_bytes, entry| {
        let entry = entry?;
        Ok(total_bytes + if entry.file_name().to_string_lossy().ends_with("wal") { entry.metadata()?.len() } else { 0 })
    })
}
