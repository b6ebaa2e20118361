//! Lets a small disk hold the metadata of a full server, by discarding block data and packing short table pages.
//!
//! The WAL, the manifest and the index files are real. Data files read as zeros, so every write must carry zeros.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::task::{Context, Poll};

use bytes::{Bytes, BytesMut};
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tervol_storage::*;

/// The bytes that are kept of each table page. The rest must be padding.
const PACKED_PAGE_SIZE: usize = 512;
/// The packed pages of one replica.
const TABLE_BYTES: u64 = 1 << 34;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Discard {
    Nothing,
    Data,
    /// Also the padding of table pages.
    DataAndPadding,
}

thread_local! {
    static TRAFFIC_BYTES: Cell<[usize; 3]> = const { Cell::new([0; 3]) };
}

/// Returns the bytes that were read and written since the last call: in tables, in index files, and in all other files.
pub fn take_traffic() -> [usize; 3] {
    TRAFFIC_BYTES.take()
}

fn record_traffic(operation: &DiskOperation) {
    let mut traffic_bytes = TRAFFIC_BYTES.get();
    let kind_index = match operation.get_file() {
        Some(FileName::Table { .. }) => 0,
        Some(FileName::Index { .. }) => 1,
        _ => 2,
    };
    traffic_bytes[kind_index] += operation.get_transfer_bytes();
    TRAFFIC_BYTES.set(traffic_bytes);
}

pub struct DiscardingDisk {
    discard: Discard,
    /// Receives the requests that are passed on.
    disk_queue: DiskQueue,
    table_file: File,
    forwarded_requests: FuturesUnordered<LocalBoxFuture<'static, DiskCompletion>>,
}

impl DiscardingDisk {
    pub fn open(directory: &Path, disk_queue: DiskQueue, discard: Discard) -> std::io::Result<Self> {
        let path = directory.join("packed-tables");
        let table_file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        table_file.set_len(256 * TABLE_BYTES)?;
        Ok(Self { discard, disk_queue, table_file, forwarded_requests: FuturesUnordered::new() })
    }

    /// Completes or passes on the requests of `store_queue`.
    pub fn poll_requests(&mut self, context: &mut Context, store_queue: &DiskQueue) {
        while let Some(DiskRequest { id, operation }) = store_queue.poll_request() {
            record_traffic(&operation);
            match self.execute_operation(&operation) {
                Some(result) => store_queue.complete(DiskCompletion { id, result }),
                None => {
                    let result = self.disk_queue.submit(operation);
                    self.forwarded_requests.push(result.map(move |result| DiskCompletion { id, result }).boxed_local());
                }
            }
        }
        while let Poll::Ready(Some(completion)) = self.forwarded_requests.poll_next_unpin(context) {
            store_queue.complete(completion);
        }
    }

    fn execute_operation(&self, operation: &DiskOperation) -> Option<std::io::Result<DiskOutput>> {
        let locate_pages = |replica_id: &tervol_protocol::ReplicaId, offset: &u64| {
            replica_id.0 * TABLE_BYTES + offset / PAGE_SIZE as u64 * PACKED_PAGE_SIZE as u64
        };
        Some(match operation {
            DiskOperation::Write { file: FileName::Data { .. }, .. } => Ok(DiskOutput::Done),
            DiskOperation::Read { file: FileName::Data { .. }, length, .. } => {
                Ok(DiskOutput::Data(vec![0; *length].into()))
            }
            _ if self.discard != Discard::DataAndPadding => return None,
            DiskOperation::Write { file: FileName::Table { replica_id }, offset, data, .. } => {
                self.write_pages(locate_pages(replica_id, offset), data).map(|()| DiskOutput::Done)
            }
            DiskOperation::Read { file: FileName::Table { replica_id }, offset, length } => {
                self.read_pages(locate_pages(replica_id, offset), *length).map(DiskOutput::Data)
            }
            _ => return None,
        })
    }

    fn write_pages(&self, packed_offset: u64, data: &[u8]) -> std::io::Result<()> {
        let mut packed_pages = Vec::new();
        for (content, padding) in data.chunks(PAGE_SIZE).map(|page| page.split_at(PACKED_PAGE_SIZE)) {
            assert!(padding[..32] == [0; 32], "a table page exceeds PACKED_PAGE_SIZE={PACKED_PAGE_SIZE}");
            packed_pages.extend_from_slice(content);
        }
        self.table_file.write_all_at(&packed_pages, packed_offset)
    }

    fn read_pages(&self, packed_offset: u64, length: usize) -> std::io::Result<Bytes> {
        let (mut packed_pages, mut data) = (vec![0; length / PAGE_SIZE * PACKED_PAGE_SIZE], BytesMut::zeroed(length));
        self.table_file.read_exact_at(&mut packed_pages, packed_offset)?;
        for (page, content) in data.chunks_mut(PAGE_SIZE).zip(packed_pages.chunks(PACKED_PAGE_SIZE)) {
            page[..PACKED_PAGE_SIZE].copy_from_slice(content);
        }
        Ok(data.freeze())
    }
}
