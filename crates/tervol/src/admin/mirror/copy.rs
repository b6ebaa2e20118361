//! Makes one standby volume equal to a snapshot of its source. Everything here blocks, and memory does not grow with the volume.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use tervol_backup::workers::{RateLimit, flatten_batches, run_workers};
use tervol_nbd::client::{AllocationClient, ClientError, Command, NbdClient};
use tervol_protocol::MAX_RANGE_BYTES;

use super::gateways::{SocketSet, SourceGateways};
use super::pacing::RoundPacer;
use crate::admin::image::transfer::{list_block_runs, split_range};
use crate::admin::snapshot::export::{count_bytes, get_length, separate_holes};

const WORKER_COUNT: usize = 4;
/// Its runs of data are fewer than the requests that a connection accepts at once.
const MAX_BATCH_BYTES: u64 = 2 << 20;
/// Bounds the reads that a guest's request can queue behind.
const MAX_BATCH_RANGE_COUNT: usize = 64;
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

/// What the volumes of one round share.
pub struct RoundTransfer {
    pub gateways: SourceGateways,
    pub sockets: SocketSet,
    pub pacer: RoundPacer,
    pub rate_limit: RateLimit,
    /// How long a failed request to the source is repeated. A failed round starts from the beginning.
    pub retry_duration: Duration,
    pub copied_bytes: AtomicU64,
}

pub struct VolumeCopy {
    /// The source's snapshot, with its IDs.
    pub export_name: String,
    pub size_bytes: u64,
    /// The source's snapshot whose content the standby has. Without it, the standby may have any content.
    pub bitmap_name: Option<String>,
    /// With the round's lock.
    pub target_uri: String,
}

enum Batch {
    Copy(Vec<Range<u64>>),
    Trim(Vec<Range<u64>>),
}

/// Splits and groups block-aligned `ranges`.
fn group_ranges(ranges: Vec<Range<u64>>) -> Vec<Vec<Range<u64>>> {
    let mut batches = Vec::<Vec<_>>::new();
    for piece in ranges.into_iter().flat_map(|range| split_range(range, MAX_BATCH_BYTES)) {
        let has_room = |batch: &&mut Vec<_>| {
            batch.len() < MAX_BATCH_RANGE_COUNT && count_bytes(batch) + (piece.end - piece.start) <= MAX_BATCH_BYTES
        };
        match batches.last_mut().filter(has_room) {
            Some(batch) => batch.push(piece),
            None => batches.push(vec![piece]),
        }
    }
    batches
}

fn trim_ranges(target: &mut NbdClient, ranges: &[Range<u64>]) -> Result<()> {
    let trims = ranges.iter().map(|range| Command::Trim { offset: range.start, length: get_length(range) });
    target
        .execute_commands(trims)
        .map(drop)
        .with_context(|| format!("cannot trim the standby at offset={}", ranges[0].start))
}

impl RoundTransfer {
    /// Runs `request` on `connection`, which it opens if there is none and drops after a failure.
    fn query_source<Connection, T>(
        &self,
        connection: &mut Option<Connection>,
        connect: impl Fn() -> Result<Connection>,
        request: impl Fn(&mut Connection) -> Result<T>,
    ) -> Result<T> {
        let mut failure_time = None;
        loop {
            self.sockets.check_open()?;
            let attempt =
                connection.take().map_or_else(&connect, Ok).and_then(|mut open| Ok((request(&mut open)?, open)));
            match attempt {
                Ok((result, open)) => {
                    *connection = Some(open);
                    return Ok(result);
                }
                Err(error) if failure_time.get_or_insert_with(Instant::now).elapsed() >= self.retry_duration => {
                    return Err(match error.downcast_ref() {
                        Some(ClientError::Io(cause)) if cause.kind() == ErrorKind::WouldBlock => {
                            anyhow!("timeout while waiting for the source's gateway")
                        }
                        Some(ClientError::RequestFailed { .. }) => {
                            error.context("the snapshot was deleted, or no replica can read it")
                        }
                        _ => error,
                    });
                }
                Err(_) => std::thread::sleep(RECONNECT_INTERVAL),
            }
        }
    }

    fn connect_target(&self, volume: &VolumeCopy) -> Result<NbdClient> {
        let client = NbdClient::connect(&volume.target_uri)?;
        self.sockets.add_socket(client.get_socket()).map(|()| client)
    }

    fn clear_target(&self, volume: &VolumeCopy) -> Result<()> {
        let (mut allocation, mut target) =
            (AllocationClient::connect(&volume.target_uri)?, self.connect_target(volume)?);
        self.sockets.add_socket(allocation.get_socket())?;
        for window in split_range(0..target.get_size_bytes(), MAX_RANGE_BYTES) {
            let ranges = allocation.list_data_ranges(window).context("cannot query the standby's allocation")?;
            if let Some((first, last)) = ranges.first().zip(ranges.last()) {
                trim_ranges(&mut target, std::slice::from_ref(&(first.start..last.end)))?;
            }
        }
        Ok(())
    }

    pub fn copy_volume(&self, volume: &VolumeCopy) -> Result<()> {
        let VolumeCopy { export_name, size_bytes, bitmap_name, .. } = volume;
        if bitmap_name.is_none() {
            self.clear_target(volume)?;
        }
        let list_ranges = |connection: &mut Option<_>, bitmap_name: Option<&str>, range: Range<u64>| {
            let connect = || self.gateways.connect_lister(export_name, bitmap_name, &self.sockets);
            let result = self.query_source(connection, connect, |client| Ok(client.list_data_ranges(range.clone())?));
            result.with_context(|| format!("cannot query the source's status of byte_range={range:?}"))
        };
        let (mut bitmap, mut allocation) = (None, None);
        let plan_window = |window| {
            let (data_ranges, holes) = match bitmap_name.as_deref() {
                None => (list_ranges(&mut allocation, None, window)?, Vec::new()),
                name => separate_holes(list_ranges(&mut bitmap, name, window)?, |range| {
                    list_ranges(&mut allocation, None, range)
                })?,
            };
            let trims = holes.chunks(MAX_BATCH_RANGE_COUNT).map(|holes| Batch::Trim(holes.to_vec()));
            anyhow::Ok(trims.chain(group_ranges(data_ranges).into_iter().map(Batch::Copy)).collect())
        };
        let batches = flatten_batches(split_range(0..*size_bytes, MAX_RANGE_BYTES).map(plan_window));
        let connect = || Ok((None, self.connect_target(volume)?));
        run_workers(WORKER_COUNT, batches, connect, |(source, target), batch| match batch? {
            Batch::Trim(ranges) => trim_ranges(target, &ranges),
            Batch::Copy(ranges) => self.copy_ranges(volume, source, target, &ranges),
        })
    }

    fn copy_ranges(
        &self,
        volume: &VolumeCopy,
        source: &mut Option<NbdClient>,
        target: &mut NbdClient,
        ranges: &[Range<u64>],
    ) -> Result<()> {
        let (byte_count, first_offset) = (count_bytes(ranges), ranges[0].start);
        self.pacer.wait_for_budget(byte_count);
        self.rate_limit.wait_for_budget(byte_count);
        let build_read = |range: &Range<u64>| Command::Read { offset: range.start, length: get_length(range) };
        let connect = || self.gateways.connect_reader(&volume.export_name, &self.sockets);
        let buffers =
            self.query_source(source, connect, |client| Ok(client.execute_commands(ranges.iter().map(build_read))?));
        let buffers = buffers.with_context(|| format!("cannot read the source at offset={first_offset}"))?;
        let runs = ranges.iter().zip(&buffers).flat_map(|(range, data)| list_block_runs(range.start, data));
        let commands = runs.filter_map(|(offset, data, has_data)| match has_data {
            true => Some(Command::Write { offset, data }),
            false => volume.bitmap_name.as_ref().map(|_| Command::Trim { offset, length: data.len() as u32 }),
        });
        target
            .execute_commands(commands)
            .with_context(|| format!("cannot write the standby at offset={first_offset}"))?;
        self.copied_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bound_batches_by_bytes_and_by_range_count() {
        let scattered = (0..100).map(|index| index * 8192..index * 8192 + 4096);
        let ranges = Vec::from_iter(scattered.chain(std::iter::once(1 << 20..7 << 20)));
        let batches = group_ranges(ranges.clone());
        assert_eq!(Vec::from_iter(batches.iter().map(Vec::len)), [64, 37, 1, 1, 1]);
        assert!(batches.iter().all(|batch| count_bytes(batch) <= MAX_BATCH_BYTES));
        assert_eq!(count_bytes(&batches.concat()), count_bytes(&ranges));
    }
}
