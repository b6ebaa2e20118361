//! One io_uring, and the requests that are in flight on it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::task::{Context, Poll};

use io_uring::{IoUring, opcode, squeue, types};
use slab::Slab;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::directory::{Directory, get_write_flags};
use super::{DiskCompletion, DiskOperation, DiskOutput, DiskRequest, PooledBuffer};

/// Exceeds the number of requests that the store keeps in flight.
const ENTRY_COUNT: u32 = 1024;
/// The kernel rounds it up to a scheduler tick.
const KERNEL_THREAD_IDLE_MS: u32 = 1;
/// Where each read blocks a kernel worker, reads are chained only as far as this many workers stay busy.
const MIN_CHAIN_COUNT: usize = 8;
const MAX_CHAIN_LENGTH: usize = 8;
/// A longer read takes more time than the wake-up of a worker.
const MAX_CHAINED_READ_BYTES: usize = 32 << 10;

pub(super) struct Ring {
    ring: AsyncFd<IoUring>,
    /// Not keyed by `DiskRequest::id`: it is unique only within one queue, and a collision would free a buffer in use.
    requests: Slab<RingRequest>,
    read_count: usize,
    /// Reads for kernel workers that are not yet in the submission queue. One wake-up serves a whole chain of them.
    unchained_reads: Vec<squeue::Entry>,
}

/// Owns what the kernel uses until the completion.
struct RingRequest {
    id: u64,
    operation: DiskOperation,
    read_buffer: Option<PooledBuffer>,
    _file: Arc<File>,
}

impl Ring {
    /// The calling thread performs the submissions.
    pub fn open() -> io::Result<Self> {
        // The event loop enters the kernel in every iteration, so a completion need not interrupt it. Needs Linux 5.19.
        Self::register(
            IoUring::builder().setup_coop_taskrun().build(ENTRY_COUNT).or_else(|_| IoUring::new(ENTRY_COUNT))?,
        )
    }

    /// A kernel thread performs the submissions and completions. It polls for a moment after each.
    pub fn open_with_kernel_thread() -> io::Result<Self> {
        let ring = IoUring::builder().setup_sqpoll(KERNEL_THREAD_IDLE_MS).build(ENTRY_COUNT)?;
        if !ring.params().is_feature_sqpoll_nonfixed() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        Self::register(ring)
    }

    fn register(ring: IoUring) -> io::Result<Self> {
        // SAFETY: an `IoUring` owns its descriptor and never replaces it.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        Ok(Self { ring, requests: Slab::new(), read_count: 0, unchained_reads: Vec::new() })
    }

    /// Counts the reads in flight.
    pub fn count_reads(&self) -> usize {
        self.read_count
    }

    /// Returns the request if the ring cannot take it. With `uses_worker`, a kernel worker passes it to the file system.
    pub fn push_request(
        &mut self,
        directory: &Directory,
        request: DiskRequest,
        uses_worker: bool,
    ) -> Option<DiskRequest> {
        let (DiskOperation::Read { file, offset, .. } | DiskOperation::Write { file, offset, .. }) = request.operation
        else {
            return Some(request);
        };
        if directory.needs_separate_flush(&request.operation) || directory.needs_extension(&request.operation) {
            return Some(request);
        }
        let (Ok(file), true) = (directory.get_file(file), self.requests.len() < ENTRY_COUNT as usize) else {
            return Some(request);
        };
        let descriptor = types::Fd(file.as_raw_fd());
        let length = request.operation.get_transfer_bytes();
        let mut read_buffer = None;
        let entry = if let DiskOperation::Write { data, is_durable, .. } = &request.operation {
            let flags = get_write_flags(*is_durable).bits().cast_signed();
            opcode::Write::new(descriptor, data.as_ptr(), length as u32).offset(offset).rw_flags(flags).build()
        } else {
            let buffer = read_buffer.insert(PooledBuffer::allocate(length));
            opcode::Read::new(descriptor, buffer.as_mut_ptr(), length as u32).offset(offset).build()
        };
        // io_uring tries a request in the submitting thread if its file can be polled, even if the file system (FUSE)
        // then sleeps. A hung disk would stop the event loop.
        let entry = if directory.supports_nowait() && !uses_worker { entry } else { entry.flags(squeue::Flags::ASYNC) };
        let entry = entry.user_data(self.requests.vacant_key() as u64);
        if read_buffer.is_some() && length <= MAX_CHAINED_READ_BYTES && !uses_worker && !directory.supports_nowait() {
            self.unchained_reads.push(entry);
        // SAFETY: `requests` keeps the buffer and the file alive until the completion; `drop` leaks them.
        } else if unsafe { self.ring.get_mut().submission().push(&entry) }.is_err() {
            // A kernel thread frees its entries only after a whole batch.
            return Some(request);
        }
        self.read_count += usize::from(read_buffer.is_some());
        self.requests.insert(RingRequest { id: request.id, operation: request.operation, read_buffer, _file: file });
        None
    }

    pub fn submit_requests(&mut self) {
        let ring = self.ring.get_mut();
        for chain in self.unchained_reads.chunks((self.read_count / MIN_CHAIN_COUNT).clamp(1, MAX_CHAIN_LENGTH)) {
            for (position, entry) in chain.iter().enumerate() {
                // A hard link continues after a failed or short read.
                let flags =
                    if position + 1 < chain.len() { squeue::Flags::IO_HARDLINK } else { squeue::Flags::empty() };
                // SAFETY: as in `push_request`.
                unsafe { ring.submission().push(&entry.clone().flags(flags)) }
                    .expect("without a kernel thread, the queue has an entry for each request");
            }
        }
        self.unchained_reads.clear();
        if !ring.submission().is_empty()
            && let Err(error) = ring.submit()
        {
            // The entries stay in the submission queue for the next call.
            tracing::warn!(%error, "io_uring_enter failed");
        }
    }

    /// Returns `Err` with a request that the blocking path must repeat. That finishes a short transfer or finds its
    /// cause: end of file or no space.
    pub fn take_completion(&mut self) -> Option<Result<DiskCompletion, DiskRequest>> {
        let entry = self.ring.get_mut().completion().next()?;
        let RingRequest { id, operation, read_buffer, .. } = self.requests.remove(entry.user_data() as usize);
        self.read_count -= usize::from(read_buffer.is_some());
        let result = match usize::try_from(entry.result()) {
            Ok(length) if length == operation.get_transfer_bytes() => {
                Ok(read_buffer.map_or(DiskOutput::Done, |buffer| DiskOutput::Data(buffer.freeze())))
            }
            Ok(_) => Err(io::ErrorKind::Interrupted.into()),
            Err(_) => Err(io::Error::from_raw_os_error(-entry.result())),
        };
        Some(match result {
            Err(error) if matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::WouldBlock) => {
                Err(DiskRequest { id, operation })
            }
            result => Ok(DiskCompletion { id, result }),
        })
    }

    /// Any later completion wakes `context`. The caller must then take the earlier ones.
    pub fn register_waker(&self, context: &mut Context<'_>) {
        while let Poll::Ready(Ok(mut guard)) = self.ring.poll_read_ready(context) {
            guard.clear_ready();
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // The kernel still uses the buffers of the requests in flight.
        let ring = self.ring.get_mut();
        let timeout = types::Timespec::new().sec(5);
        while !self.requests.is_empty() {
            match ring.submitter().submit_with_args(1, &types::SubmitArgs::new().timespec(&timeout)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => break,
                _ => ring.completion().for_each(|entry| drop(self.requests.remove(entry.user_data() as usize))),
            }
        }
        self.requests.drain().for_each(std::mem::forget);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileName;
    use crate::disk::{PAGE_SIZE, allocate_zeroed_buffer};

    /// The file is on tmpfs, which lacks `RWF_NOWAIT`. Every second read is past its end.
    #[tokio::test]
    async fn continue_a_chain_after_a_short_read() {
        let Ok(mut ring) = Ring::open() else { return eprintln!("skipped: io_uring is forbidden") };
        let path = tempfile::tempdir_in("/dev/shm").unwrap();
        let file = FileName::Wal;
        let content = Vec::from_iter((0..64).flat_map(|page| [page; PAGE_SIZE]));
        std::fs::write(path.path().join(file.to_string()), content).unwrap();
        let directory = Directory::open(path.path(), true).unwrap();
        directory.execute(DiskOperation::Open { file, should_create: false }).unwrap();
        for id in 0..64 {
            let offset = (id + id % 2 * 64) * PAGE_SIZE as u64;
            let operation = DiskOperation::Read { file, offset, length: PAGE_SIZE };
            assert!(ring.push_request(&directory, DiskRequest { id, operation }, false).is_none());
        }
        ring.submit_requests();
        while ring.count_reads() > 0 {
            match ring.take_completion() {
                Some(Ok(DiskCompletion { id, result })) => {
                    assert!(matches!(result, Ok(DiskOutput::Data(data)) if *data == [id as u8; PAGE_SIZE]), "id={id}")
                }
                Some(Err(request)) => assert_eq!(request.id % 2, 1),
                None => drop(ring.ring.get_mut().submit_and_wait(1)),
            }
        }
    }

    #[tokio::test]
    async fn keep_the_buffers_of_requests_with_equal_ids() {
        let Ok(mut ring) = Ring::open() else { return eprintln!("skipped: io_uring is forbidden") };
        let path = tempfile::tempdir().unwrap();
        let file = FileName::Wal;
        let directory = Directory::open(path.path(), true).unwrap();
        directory.execute(DiskOperation::Open { file, should_create: true }).unwrap();
        let data = allocate_zeroed_buffer(PAGE_SIZE).freeze();
        directory.execute(DiskOperation::Write { file, offset: 0, data, is_durable: false }).unwrap();
        for _ in 0..2 {
            let operation = DiskOperation::Read { file, offset: 0, length: PAGE_SIZE };
            assert!(ring.push_request(&directory, DiskRequest { id: 7, operation }, false).is_none());
        }
        assert_eq!(ring.requests.len(), 2);
        ring.submit_requests();
        while ring.ring.get_mut().completion().len() < 2 {
            ring.ring.get_mut().submit_and_wait(2).unwrap();
        }
        for _ in 0..2 {
            assert!(matches!(ring.take_completion(), Some(Ok(DiskCompletion { id: 7, result: Ok(_) }))));
        }
    }
}
