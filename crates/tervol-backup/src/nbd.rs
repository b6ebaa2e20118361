//! Reads snapshots and writes volumes through a gateway.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result, ensure};
use tervol_nbd::client::{AllocationClient, Command, NbdClient};

use crate::repository::download::RestoreTarget;
use crate::repository::index::{WINDOW_BYTES, collect_blocks, list_byte_ranges};
use crate::repository::upload::{READ_BLOCK_COUNT, SnapshotSource, iter_data_blocks};
use crate::workers::{RateLimit, run_store_workers};

/// Each connection has one batch in flight, so these bound the queues that guests share with a transfer.
const READ_CONNECTION_COUNT: usize = 4;
const WRITE_CONNECTION_COUNT: usize = 8;

struct ConnectionPool {
    sender: Sender<Result<NbdClient, String>>,
    /// A failed connection is replaced by its error: replies to its requests would be taken for those of the next batch.
    idle_clients: Mutex<Receiver<Result<NbdClient, String>>>,
}

impl ConnectionPool {
    fn connect(uri: &str, connection_count: usize) -> Result<Self> {
        let (sender, receiver) = channel();
        for _ in 0..connection_count {
            sender.send(Ok(NbdClient::connect(uri)?)).expect("the receiver exists");
        }
        Ok(Self { sender, idle_clients: Mutex::new(receiver) })
    }

    fn execute_commands<'a>(&self, commands: impl Iterator<Item = Command<'a>>) -> Result<Vec<Vec<u8>>> {
        let mut client = self.idle_clients.lock().expect("no worker panicked").recv()?;
        let result = client.as_mut().map_err(|message| message.clone());
        let result = result.and_then(|client| client.execute_commands(commands).map_err(|error| error.to_string()));
        self.sender.send(result.as_ref().map_err(String::clone).and(client)).expect("the receiver exists");
        result.map_err(anyhow::Error::msg)
    }

    fn read_ranges(&self, ranges: &[Range<u64>], rate_limit: &RateLimit) -> Result<Vec<Vec<u8>>> {
        rate_limit.wait_for_budget(ranges.iter().map(|range| range.end - range.start).sum());
        let build_read =
            |range: &Range<u64>| Command::Read { offset: range.start, length: (range.end - range.start) as u32 };
        let result = self.execute_commands(ranges.iter().map(build_read));
        result.with_context(|| format!("cannot read from offset={}", ranges[0].start))
    }
}

pub(crate) struct NbdSource<'a> {
    pool: ConnectionPool,
    allocation: Mutex<AllocationClient>,
    bitmap: Option<Mutex<AllocationClient>>,
    rate_limit: &'a RateLimit,
}

impl<'a> NbdSource<'a> {
    pub fn connect(uri: &str, size_bytes: u64, base_name: Option<&str>, rate_limit: &'a RateLimit) -> Result<Self> {
        let allocation = AllocationClient::connect(uri)?.enable_read_ahead();
        let export_bytes = allocation.get_size_bytes();
        ensure!(export_bytes == size_bytes, "the gateway has size_bytes={export_bytes}, expected {size_bytes}");
        let bitmap = base_name.map(|name| AllocationClient::connect_to_bitmap(uri, name)).transpose()?;
        let pool = ConnectionPool::connect(uri, READ_CONNECTION_COUNT)?;
        Ok(Self {
            pool,
            allocation: allocation.into(),
            bitmap: bitmap.map(|client| client.enable_read_ahead().into()),
            rate_limit,
        })
    }
}

fn query_ranges(client: &Mutex<AllocationClient>, range: Range<u64>) -> Result<Vec<Range<u64>>> {
    let result = client.lock().expect("no worker panicked").list_data_ranges(range.clone());
    result.with_context(|| format!("cannot query the status of byte_range={range:?}"))
}

impl SnapshotSource for NbdSource<'_> {
    fn list_data_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        query_ranges(&self.allocation, range)
    }

    fn list_changed_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        query_ranges(self.bitmap.as_ref().expect("only an incremental backup lists changes"), range)
    }

    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        self.pool.read_ranges(ranges, self.rate_limit)
    }
}

pub struct NbdTarget<'a> {
    pool: ConnectionPool,
    /// `None` for a new volume.
    allocation: Option<Mutex<AllocationClient>>,
    rate_limit: &'a RateLimit,
}

impl<'a> NbdTarget<'a> {
    pub fn connect(uri: &str, is_resumed: bool, rate_limit: &'a RateLimit) -> Result<Self> {
        let allocation = is_resumed.then(|| AllocationClient::connect(uri)).transpose()?.map(Mutex::new);
        Ok(Self { pool: ConnectionPool::connect(uri, WRITE_CONNECTION_COUNT)?, allocation, rate_limit })
    }
}

impl RestoreTarget for NbdTarget<'_> {
    /// NBD lets a server report a hole as data, so this reads the data. A backup holds no zero block.
    fn list_written_ranges(&self, range: Range<u64>) -> Result<Vec<Range<u64>>> {
        let Some(allocation) = &self.allocation else { return Ok(Vec::new()) };
        let window = (range.start / WINDOW_BYTES) as u32;
        let blocks = Vec::from_iter(collect_blocks(window, query_ranges(allocation, range)?));
        let written_ranges = Mutex::new(Vec::new());
        run_store_workers(blocks.chunks(READ_BLOCK_COUNT), |blocks| {
            let buffers = self.pool.read_ranges(&list_byte_ranges(window, blocks), self.rate_limit)?;
            let blocks: Vec<_> = iter_data_blocks(blocks, &buffers).map(|(block, _)| block).collect();
            written_ranges.lock().expect("no worker panicked").extend(list_byte_ranges(window, &blocks));
            Ok(())
        })?;
        Ok(written_ranges.into_inner().expect("no worker panicked"))
    }

    fn write_ranges(&self, writes: &[(u64, &[u8])]) -> Result<()> {
        self.rate_limit.wait_for_budget(writes.iter().map(|(_, data)| data.len() as u64).sum());
        let result = self.pool.execute_commands(writes.iter().map(|&(offset, data)| Command::Write { offset, data }));
        result.map(drop).with_context(|| format!("cannot write the volume from offset={}", writes[0].0))
    }
}
