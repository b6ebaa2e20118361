//! `tervol snapshot export`: a snapshot, or its changes since another, as a stream.

use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tervol_api::SnapshotStatus;
use tervol_backup::workers::{RateLimit, flatten_batches, run_workers};
use tervol_nbd::client::{AllocationClient, Command, NbdClient};
use tervol_protocol::{BLOCK_BYTES, MAX_RANGE_BYTES, format_snapshot_name};

use super::get_snapshot;
use super::name::{SnapshotArguments, strip_volume};
use super::stream::{Change, Frame, Header, MAX_CHANGE_COUNT, SnapshotIdentity, StreamWriter};
use crate::admin::Client;
use crate::admin::image::open_output;
use crate::admin::image::progress::{print_summary, run_transfer};
use crate::admin::image::transfer::{RateArgument, WORKER_COUNT, list_block_runs, split_range};

/// In one frame, each block can be a change of its own.
const BATCH_BYTES: u64 = MAX_CHANGE_COUNT as u64 * BLOCK_BYTES;
/// A shorter changed range is read without asking whether it was trimmed.
const MIN_ALLOCATION_QUERY_BYTES: u64 = 1 << 20;

type RangeList = Vec<Range<u64>>;

#[derive(clap::Args)]
pub struct ExportCommand {
    #[command(flatten)]
    names: SnapshotArguments,
    /// Required: the new file, or - for the standard output
    output: Option<std::ffi::OsString>,
    /// Export only the changes since this snapshot
    #[arg(long, value_name = "SNAPSHOT")]
    base: Option<String>,
    #[command(flatten)]
    rate: RateArgument,
    /// A gateway of the client configuration [default: the first]
    #[arg(long, value_name = "NAME")]
    gateway: Option<String>,
}

impl ExportCommand {
    pub async fn run_command(mut self, client: &Client) -> Result<()> {
        let output = self.names.take_last_argument(self.output, "OUTPUT")?.into();
        let (volume, snapshot) = self.names.resolve_names()?;
        let base = self.base.map(|base| strip_volume(&base, &volume)).transpose()?;
        Export { volume, snapshot, output, base, gateway: self.gateway }
            .write_stream(client, self.rate.create_limit())
            .await
    }
}

struct Export {
    volume: String,
    snapshot: String,
    output: PathBuf,
    base: Option<String>,
    gateway: Option<String>,
}

impl Export {
    async fn write_stream(self, client: &Client, rate_limit: RateLimit) -> Result<()> {
        let name = format_snapshot_name(&self.volume, &self.snapshot);
        let start_time = Instant::now();
        let (header, snapshot_ids) = self.build_header(client).await?;
        let gateway = self.gateway.as_deref();
        let uri = client.resolve_snapshot_uri(&self.volume, &self.snapshot, Some(snapshot_ids[0]), gateway).await?;
        let file = open_output(&self.output)?;
        let output: Box<dyn Write + Send> = match &file {
            Some(file) => Box::new(file.clone_handle()?),
            None => Box::new(std::io::stdout()),
        };
        let writer = Mutex::new(StreamWriter::start(BufWriter::new(output), &header)?);
        let base_name = self.base.clone();
        let transfer = move |uri: &str, size_bytes, bar: &ProgressBar| {
            write_changes(uri, size_bytes, base_name.as_deref(), &writer, &rate_limit, bar)?;
            Ok((writer, bar.position()))
        };
        let (writer, data_bytes) = run_transfer(format!("Exporting {name}"), uri, transfer).await?;
        // Each connection resolves the base's name by itself. A stream without its end is refused by every import.
        ensure!(self.build_header(client).await?.1 == snapshot_ids, "a snapshot was replaced during the export");
        writer.into_inner().expect("no worker panicked").finish().context("cannot write the stream")?;
        let Some(file) = file else { return Ok(()) };
        file.persist()?;
        print_summary(
            format!("Exported {name} to {}", self.output.display()),
            header.size_bytes,
            data_bytes,
            start_time,
        )
    }

    /// Also returns the `snapshot_id` of the exported snapshot, and then that of the base.
    async fn build_header(&self, client: &Client) -> Result<(Header, Vec<u64>)> {
        let identify = |status: SnapshotStatus| SnapshotIdentity { name: status.name, content_id: status.content_id };
        let target = get_snapshot(client, &self.volume, &self.snapshot).await?;
        let size_bytes = target.size_bytes;
        let mut snapshot_ids = vec![target.snapshot_id];
        let mut base = None;
        if let Some(name) = &self.base {
            let status = get_snapshot(client, &self.volume, name).await?;
            ensure!(*name != target.name, "the base and the exported snapshot are both {name:?}");
            let base_bytes = status.size_bytes;
            ensure!(base_bytes <= size_bytes, "base {name:?} has size_bytes={base_bytes}, more than {size_bytes}");
            snapshot_ids.push(status.snapshot_id);
            base = Some(identify(status));
        }
        Ok((Header { base, target: identify(target), size_bytes }, snapshot_ids))
    }
}

/// Plans one window at a time, so neither memory nor the number of connections grows with the volume.
fn write_changes(
    uri: &str,
    size_bytes: u64,
    base_name: Option<&str>,
    writer: &Mutex<StreamWriter<impl Write + Send>>,
    rate_limit: &RateLimit,
    bar: &ProgressBar,
) -> Result<()> {
    let write_frame = |changes: &[Change]| {
        let frame = Frame::encode(&changes)?;
        writer.lock().expect("no worker panicked").write_frame(&frame).context("cannot write the stream")
    };
    let bitmap = base_name.map(|name| AllocationClient::connect_to_bitmap(uri, name)).transpose()?;
    let mut bitmap = bitmap.map(AllocationClient::enable_read_ahead);
    let mut allocation = AllocationClient::connect(uri)?.enable_read_ahead();
    bar.set_length(0);
    let plan_window = |window| {
        let (data_ranges, holes) = match &mut bitmap {
            Some(bitmap) => {
                separate_holes(bitmap.list_data_ranges(window)?, |range| Ok(allocation.list_data_ranges(range)?))?
            }
            None => (allocation.list_data_ranges(window)?, Vec::new()),
        };
        let trims =
            Vec::from_iter(holes.iter().map(|hole| Change::Trim { offset: hole.start, length: get_length(hole) }));
        trims.chunks(MAX_CHANGE_COUNT).try_for_each(write_frame)?;
        bar.inc_length(count_bytes(&data_ranges));
        anyhow::Ok(group_ranges(data_ranges))
    };
    let batches = flatten_batches(split_range(0..size_bytes, MAX_RANGE_BYTES).map(plan_window));
    let connect = || Ok(NbdClient::connect(uri)?);
    run_workers(WORKER_COUNT, batches, connect, |client, batch| {
        let batch = batch?;
        rate_limit.wait_for_budget(count_bytes(&batch));
        let build_read = |range: &Range<u64>| Command::Read { offset: range.start, length: get_length(range) };
        let results = client.execute_commands(batch.iter().map(build_read));
        let results = results.with_context(|| format!("cannot read from offset={}", batch[0].start))?;
        let runs = batch.iter().zip(&results).flat_map(|(range, data)| list_block_runs(range.start, data));
        let changes = runs.filter_map(|(offset, data, has_data)| match has_data {
            true => Some(Change::Write { offset, data }),
            false => base_name.map(|_| Change::Trim { offset, length: data.len() as u32 }),
        });
        write_frame(&changes.collect::<Vec<_>>())?;
        bar.inc(count_bytes(&batch));
        Ok(())
    })
}

/// Returns the parts of `changed_ranges` that must be read, and the rest, which are holes.
pub fn separate_holes(
    changed_ranges: Vec<Range<u64>>,
    mut list_data_ranges: impl FnMut(Range<u64>) -> Result<Vec<Range<u64>>>,
) -> Result<(RangeList, RangeList)> {
    let mut data_ranges = Vec::new();
    let mut holes = Vec::new();
    for range in changed_ranges {
        if range.end - range.start < MIN_ALLOCATION_QUERY_BYTES {
            data_ranges.push(range);
            continue;
        }
        let mut offset = range.start;
        for data_range in list_data_ranges(range.clone())? {
            holes.push(offset..data_range.start);
            offset = data_range.end;
            data_ranges.push(data_range);
        }
        holes.push(offset..range.end);
    }
    holes.retain(|hole| !hole.is_empty());
    Ok((data_ranges, holes))
}

/// Splits and groups block-aligned `ranges` into batches of at most `BATCH_BYTES`.
fn group_ranges(ranges: Vec<Range<u64>>) -> Vec<Vec<Range<u64>>> {
    let mut batches = Vec::<Vec<_>>::new();
    let mut free_bytes = 0;
    for piece in ranges.into_iter().flat_map(|range| split_range(range, BATCH_BYTES)) {
        if piece.end - piece.start > free_bytes {
            batches.push(Vec::new());
            free_bytes = BATCH_BYTES;
        }
        free_bytes -= piece.end - piece.start;
        batches.last_mut().expect("a batch has free bytes").push(piece);
    }
    batches
}

/// `range` lies within one window.
pub fn get_length(range: &Range<u64>) -> u32 {
    (range.end - range.start) as u32
}

pub fn count_bytes(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}
