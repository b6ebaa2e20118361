//! Converts all shards of a server. None is changed until all are loaded, and the disk has room for the result.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use tervol_protocol::{BootId, Timestamp};
use tervol_storage::{
    CONVERSION_MARKER_FILE, ConversionSummary, DataDirectory, DiskQueue, FileDisk, PendingConversion, Store,
    StoreOptions,
};

/// The default `memory_limit` of a server.
const MEMORY_BYTES: u64 = 1 << 30;
const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The metadata grows by 0.4% of the data. The rest is for table pages and indexes that exist twice until a checkpoint.
const GROWTH_DIVISOR: u64 = 100;

struct Shard {
    index: usize,
    disk: FileDisk,
    queue: DiskQueue,
    conversion: PendingConversion,
}

/// Returns the report, or `None` if the directory has no earlier format.
pub async fn convert_server_directory(path: &Path, records_damage: bool) -> Result<Option<String>> {
    let directory = DataDirectory::lock(path, true)?;
    let shard_count = directory.count_shards()?;
    let options = StoreOptions::with_memory_limit(MEMORY_BYTES / shard_count as u64);
    let mut shards = Vec::new();
    for index in 0..shard_count {
        let (mut disk, queue) = (FileDisk::open_shard(directory.clone(), index), DiskQueue::new());
        let result =
            disk.run_until(&queue, PendingConversion::load(queue.clone(), options.clone(), records_damage)).await;
        let conversion = result.with_context(|| DataDirectory::describe_shard(index))?;
        shards.extend(conversion.map(|conversion| Shard { index, disk, queue, conversion }));
    }
    if shards.is_empty() {
        return Ok(None);
    }
    rustix::fs::access(path, rustix::fs::Access::WRITE_OK)
        .context("the owner of its files cannot create files in it")?;
    let wal_bytes: u64 = shards.iter().map(|shard| shard.conversion.get_wal_bytes()).sum();
    let required_bytes = wal_bytes + options.reserve_margin_bytes + sum_allocated_bytes(path)? / GROWTH_DIVISOR;
    let free_bytes = directory.get_free_bytes()?;
    ensure!(
        free_bytes >= required_bytes,
        "free_bytes={free_bytes} is below required_bytes={required_bytes}. Free {} on its file system",
        ByteSize(required_bytes - free_bytes)
    );

    let style = ProgressStyle::with_template("Converting {wide_bar} {human_pos}/{human_len} regions, {eta} left")?;
    let progress_bar = ProgressBar::new(0).with_style(style);
    let boot_id = BootId(rand::random());
    let conversions = shards.into_iter().map(|shard| async {
        let description = DataDirectory::describe_shard(shard.index);
        convert_shard(shard, boot_id, &progress_bar).await.context(description)
    });
    let summaries = try_join_all(conversions).await.context("the conversion has stopped, and a rerun continues it")?;
    progress_bar.finish_and_clear();
    fs::File::create(path.join(CONVERSION_MARKER_FILE))?.sync_all()?;
    fs::File::open(path)?.sync_all()?;
    Ok(Some(format_report(&summaries)))
}

fn sum_allocated_bytes(path: &Path) -> Result<u64> {
    const STAT_BLOCK_BYTES: u64 = 512;
    fs::read_dir(path)?.map(|entry| Ok(entry?.metadata()?.blocks() * STAT_BLOCK_BYTES)).sum()
}

async fn convert_shard(shard: Shard, boot_id: BootId, progress_bar: &ProgressBar) -> Result<ConversionSummary> {
    let Shard { mut disk, queue, conversion, .. } = shard;
    let store = disk.run_until(&queue, conversion.start_boot(boot_id)).await?;
    let run_store = async {
        tokio::select! {
            biased;
            () = run_clock(&store, progress_bar) => bail!("the disk has become full"),
            summary = store.clone().convert_shard() => Ok(summary),
            error = store.run() => Err(error.into()),
        }
    };
    disk.run_until(&queue, run_store).await
}

/// Returns when the disk is full.
async fn run_clock(store: &Store, progress_bar: &ProgressBar) {
    let start_time = Instant::now();
    let mut region_count = store.count_all_unconverted_regions();
    progress_bar.inc_length(region_count);
    while !store.get_status().is_disk_full {
        store.start_due_work(Timestamp(start_time.elapsed()));
        let previous_count = std::mem::replace(&mut region_count, store.count_all_unconverted_regions());
        progress_bar.inc(previous_count.saturating_sub(region_count));
        tokio::time::sleep(TICK_INTERVAL).await;
    }
}

fn format_report(summaries: &[ConversionSummary]) -> String {
    let converted_bytes = ByteSize(summaries.iter().map(|summary| summary.converted_bytes).sum());
    let mut report = format!("Converted the server's directory, and the checksums of {converted_bytes} of data");
    for (replica_id, region_count) in summaries.iter().flat_map(|summary| &summary.unconverted_replicas) {
        report += &format!(
            "\nreplica_id={replica_id} has region_count={region_count} left, which the server converts once its peers have \
             repaired or confirmed them"
        );
    }
    report
}
