//! Sparse copies between a file and an NBD export, on several connections at once. Everything here blocks.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use tervol_backup::workers::{RateLimit, run_workers};
use tervol_nbd::client::{AllocationClient, Command, NbdClient};
use tervol_protocol::{BLOCK_BYTES, BLOCK_SIZE, MAX_RANGE_BYTES};

use super::input::Input;
use crate::admin::rebuild::{Limit, parse_rate};

pub const WORKER_COUNT: usize = 8;
/// A worker holds one chunk. Its runs of data are fewer than the requests that a connection accepts at once, so a
/// worker can send them all before it reads a reply.
pub const CHUNK_BYTES: u64 = 2 << 20;
/// Reading a hole of this size is cheaper than another request.
const MAX_GAP_BYTES: u64 = 64 << 10;

#[derive(clap::Args)]
pub struct RateArgument {
    /// The volume's bytes to transfer per second, such as 100MB [default: unlimited]
    #[arg(long, value_name = "BYTES", value_parser = parse_rate)]
    max_rate: Option<Limit<ByteSize>>,
}

impl RateArgument {
    pub fn create_limit(&self) -> RateLimit {
        RateLimit::new(self.max_rate.as_ref().and_then(|limit| limit.0).map_or(0, |rate| rate.0))
    }
}

/// Ascending, disjoint, block-aligned ranges that cover all data of an image.
#[derive(Default)]
pub struct DataMap(Vec<Range<u64>>);

impl DataMap {
    /// `range` must not start before the previous one.
    fn push_range(&mut self, range: Range<u64>) {
        let range = range.start - range.start % BLOCK_BYTES..range.end.next_multiple_of(BLOCK_BYTES);
        match self.0.last_mut() {
            Some(last) if range.start <= last.end + MAX_GAP_BYTES => last.end = last.end.max(range.end),
            _ => self.0.push(range),
        }
    }

    /// A file without support for holes, such as a block device, is all data.
    pub fn from_file(file: &File, size_bytes: u64) -> Result<Self> {
        let mut map = Self::default();
        let mut offset = 0;
        while offset < size_bytes {
            let range = match seek(file, SeekFrom::Data(offset)) {
                Ok(start) => start..seek(file, SeekFrom::Hole(start))?,
                Err(Errno::NXIO) => break,
                Err(Errno::INVAL) => offset..size_bytes,
                Err(error) => return Err(error).context("cannot find the holes of the file"),
            };
            offset = range.end;
            map.push_range(range.start.min(size_bytes)..range.end.min(size_bytes));
        }
        Ok(map)
    }

    pub fn from_export(uri: &str, size_bytes: u64) -> Result<Self> {
        let window_maps = Mutex::new(Vec::new());
        let windows = split_range(0..size_bytes, MAX_RANGE_BYTES);
        run_workers(
            WORKER_COUNT,
            windows,
            || Ok(AllocationClient::connect(uri)?),
            |client, window| {
                let mut map = Self::default();
                let ranges = client.list_data_ranges(window.clone());
                let ranges = ranges.with_context(|| format!("cannot query the allocation of byte_range={window:?}"))?;
                ranges.into_iter().for_each(|range| map.push_range(range));
                window_maps.lock().expect("no worker panicked").extend(map.0);
                Ok(())
            },
        )?;
        let mut ranges = window_maps.into_inner().expect("no worker panicked");
        ranges.sort_unstable_by_key(|range| range.start);
        Ok(Self(ranges))
    }

    pub fn from_client(client: &mut AllocationClient) -> Result<Self> {
        let mut map = Self::default();
        for window in split_range(0..client.get_size_bytes(), MAX_RANGE_BYTES) {
            let ranges = client.list_data_ranges(window.clone());
            let ranges = ranges.with_context(|| format!("cannot query the allocation of byte_range={window:?}"))?;
            ranges.into_iter().for_each(|range| map.push_range(range));
        }
        Ok(map)
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    pub fn iter_chunks(&self) -> impl Iterator<Item = Range<u64>> + Send {
        self.0.iter().flat_map(|range| split_range(range.clone(), CHUNK_BYTES))
    }

    /// Calls `copy_chunk`, which returns its bytes of data, for every chunk. Returns the sum.
    fn copy_chunks(
        &self,
        uri: &str,
        bar: &ProgressBar,
        copy_chunk: impl Fn(&mut NbdClient, Range<u64>) -> Result<u64> + Sync,
    ) -> Result<u64> {
        bar.set_length(self.count_bytes());
        let data_bytes = AtomicU64::new(0);
        run_workers(
            WORKER_COUNT,
            self.iter_chunks(),
            || Ok(NbdClient::connect(uri)?),
            |client, chunk| {
                let result =
                    copy_chunk(client, chunk.clone()).with_context(|| format!("cannot copy byte_range={chunk:?}"));
                data_bytes.fetch_add(result?, Ordering::Relaxed);
                bar.inc(chunk.end - chunk.start);
                Ok(())
            },
        )?;
        Ok(data_bytes.into_inner())
    }
}

/// Splits `range` at the multiples of `piece_bytes`.
pub fn split_range(range: Range<u64>, piece_bytes: u64) -> impl Iterator<Item = Range<u64>> + Send {
    let indexes = range.start / piece_bytes..range.end.div_ceil(piece_bytes);
    let clip_piece = move |index: u64| range.start.max(index * piece_bytes)..range.end.min((index + 1) * piece_bytes);
    indexes.map(clip_piece).filter(|piece| !piece.is_empty())
}

/// Splits `data` into runs of zero blocks and of other blocks. Returns (offset, run, whether it has data) for each.
pub fn list_block_runs(offset: u64, data: &[u8]) -> Vec<(u64, &[u8], bool)> {
    let has_data: Vec<_> = data.chunks(BLOCK_SIZE).map(|block| block != &[0; BLOCK_SIZE][..block.len()]).collect();
    let mut runs = Vec::new();
    let mut start = 0;
    for run in has_data.chunk_by(PartialEq::eq) {
        let end = data.len().min(start + run.len() * BLOCK_SIZE);
        runs.push((offset + start as u64, &data[start..end], run[0]));
        start = end;
    }
    runs
}

fn list_data_runs(offset: u64, data: &[u8]) -> Vec<(u64, &[u8])> {
    let runs = list_block_runs(offset, data).into_iter();
    runs.filter_map(|(offset, run, has_data)| has_data.then_some((offset, run))).collect()
}

/// Copies `input` to an export that reads as zeros. Returns the bytes of data.
pub fn copy_to_export(input: &Input, uri: &str, bar: &ProgressBar) -> Result<u64> {
    DataMap::from_file(&input.file, input.size_bytes)?
        .copy_chunks(uri, bar, |client, chunk| write_data_runs(client, chunk.start, &input.read_chunk(chunk.clone())?))
}

/// Returns the bytes of data.
fn write_data_runs(client: &mut NbdClient, offset: u64, data: &[u8]) -> Result<u64> {
    let runs = list_data_runs(offset, data);
    client.execute_commands(runs.iter().map(|&(offset, data)| Command::Write { offset, data }))?;
    Ok(runs.iter().map(|(_, data)| data.len() as u64).sum())
}

/// Writes `chunks`, each with its offset, to an export that reads as zeros. Returns the bytes of data.
pub fn write_chunks(
    uri: &str,
    chunks: impl Iterator<Item = Result<(u64, Vec<u8>)>> + Send,
    bar: &ProgressBar,
) -> Result<u64> {
    let data_bytes = AtomicU64::new(0);
    let connect = || Ok(NbdClient::connect(uri)?);
    run_workers(WORKER_COUNT, chunks, connect, |client, chunk| {
        let (offset, data) = chunk?;
        let result =
            write_data_runs(client, offset, &data).with_context(|| format!("cannot write from offset={offset}"));
        data_bytes.fetch_add(result?, Ordering::Relaxed);
        bar.inc(data.len() as u64);
        Ok(())
    })?;
    Ok(data_bytes.into_inner())
}

/// Copies the first `size_bytes` of an export to the empty `file`. Returns the bytes of data.
pub fn copy_from_export(uri: &str, size_bytes: u64, file: &File, bar: &ProgressBar) -> Result<u64> {
    file.set_len(size_bytes).with_context(|| format!("cannot extend the file to size_bytes={size_bytes}"))?;
    let data_bytes = DataMap::from_export(uri, size_bytes)?.copy_chunks(uri, bar, |client, chunk| {
        let data = client.read_at(chunk.start, (chunk.end - chunk.start) as u32)?;
        let runs = list_data_runs(chunk.start, &data);
        runs.iter().try_for_each(|(offset, data)| file.write_all_at(data, *offset))?;
        // Starts the writeback now, so that it overlaps the transfer and the image does not fill the page cache.
        let length = std::num::NonZeroU64::new(chunk.end - chunk.start);
        rustix::fs::fadvise(file, chunk.start, length, rustix::fs::Advice::DontNeed)?;
        Ok(runs.iter().map(|(_, data)| data.len() as u64).sum())
    })?;

    Ok(data_bytes)
}

/// Writes the first `size_bytes` of an export to `output` in order, with zeros for its holes.
pub fn stream_export(uri: &str, size_bytes: u64, mut output: impl Write, bar: &ProgressBar) -> Result<()> {
    let mut client = NbdClient::connect(uri)?;
    let build_read =
        |chunk: Range<u64>| Command::Read { offset: chunk.start, length: (chunk.end - chunk.start) as u32 };
    bar.set_length(size_bytes);
    for window in split_range(0..size_bytes, WORKER_COUNT as u64 * CHUNK_BYTES) {
        let chunks = client.execute_commands(split_range(window.clone(), CHUNK_BYTES).map(build_read));
        for data in chunks.with_context(|| format!("cannot read byte_range={window:?}"))? {
            output.write_all(&data).context("cannot write the image")?;
        }
        bar.set_position(window.end);
    }
    output.flush().context("cannot write the image")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_runs_without_zero_blocks() {
        let mut data = vec![0; 4 * BLOCK_SIZE + 10];
        for index in [BLOCK_SIZE, 3 * BLOCK_SIZE - 1, 4 * BLOCK_SIZE + 9] {
            data[index] = 1;
        }
        let runs: Vec<_> = list_data_runs(100, &data).into_iter().map(|(offset, run)| (offset, run.len())).collect();
        assert_eq!(runs, [(100 + BLOCK_BYTES, 2 * BLOCK_SIZE), (100 + 4 * BLOCK_BYTES, 10)]);
    }

    #[test]
    fn align_ranges_and_merge_across_small_gaps() {
        let mut map = DataMap::default();
        [10..20, 8192..8193, 1 << 20..2 << 20].into_iter().for_each(|range| map.push_range(range));
        assert_eq!(map.0, [0..12_288, 1 << 20..2 << 20]);
        assert_eq!(split_range(5..21, 10).collect::<Vec<_>>(), [5..10, 10..20, 20..21]);
    }
}
