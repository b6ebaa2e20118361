//! An in-memory executor with a crash model, for tests and the simulator.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::{Bytes, BytesMut};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{
    DiskCompletion, DiskOperation, DiskOutput, DiskQueue, DiskRequest, DiskSpace, FileName, PAGE_BYTES, PAGE_SIZE,
    SECTOR_SIZE,
};

/// A clone is an independent copy-on-write snapshot.
#[derive(Clone)]
pub struct MemoryDisk {
    capacity_bytes: u64,
    files: BTreeMap<FileName, Rc<MemoryFile>>,
    /// For each name changed since the last directory sync, the file that it had then.
    unsynced_names: BTreeMap<FileName, Option<Rc<MemoryFile>>>,
}

#[derive(Clone, Default)]
struct MemoryFile {
    pages: BTreeMap<u64, Bytes>,
    /// For each page changed since the last flush, its earlier versions. `None` is a hole.
    old_versions: BTreeMap<u64, Vec<Option<Bytes>>>,
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::new(1 << 50)
    }
}

impl MemoryDisk {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, files: BTreeMap::new(), unsynced_names: BTreeMap::new() }
    }

    /// A capacity below the used space makes every allocation fail with `StorageFull`.
    pub fn set_capacity(&mut self, capacity_bytes: u64) {
        self.capacity_bytes = capacity_bytes;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.pages.len() as u64 * PAGE_BYTES).sum()
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_used_bytes())
    }

    pub fn list_files(&self) -> Vec<FileName> {
        self.files.keys().copied().collect()
    }

    /// Returns the offsets of the allocated pages of `file`.
    pub fn list_pages(&self, file: FileName) -> Vec<u64> {
        self.files.get(&file).into_iter().flat_map(|file| file.pages.keys().map(|page| page * PAGE_BYTES)).collect()
    }

    /// Inverts one bit. Returns false if the byte at `offset` is not allocated.
    pub fn flip_bit(&mut self, file: FileName, offset: u64, bit_index: u8) -> bool {
        let page = self.get_file_mut(file).ok().and_then(|file| file.pages.get_mut(&(offset / PAGE_BYTES)));
        let Some(page) = page else { return false };
        let mut data = BytesMut::from(&page[..]);
        data[(offset % PAGE_BYTES) as usize] ^= 1 << (bit_index % 8);
        *page = data.freeze();
        true
    }

    /// Models the end of the process, which frees the file without a directory entry.
    pub fn close_files(&mut self) {
        self.files.remove(&FileName::Backlog);
        self.unsynced_names.remove(&FileName::Backlog);
    }

    /// Models a power loss: each unflushed sector independently keeps any version that it had since the last flush,
    /// and each unsynced creation or removal may be undone. Pass the requests in flight to [`Self::interrupt`] first.
    pub fn crash(&mut self, seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        for (name, old_file) in std::mem::take(&mut self.unsynced_names) {
            if rng.random() {
                self.files.remove(&name);
                self.files.extend(old_file.map(|file| (name, file)));
            }
        }
        for file in self.files.values_mut().filter(|file| !file.old_versions.is_empty()) {
            Rc::make_mut(file).crash(&mut rng);
        }
    }

    /// Models the worst power loss: every unflushed write and every unsynced creation or removal is undone.
    pub fn discard_unflushed_changes(&mut self) {
        for (name, old_file) in std::mem::take(&mut self.unsynced_names) {
            self.files.remove(&name);
            self.files.extend(old_file.map(|file| (name, file)));
        }
        for file in self.files.values_mut().filter(|file| !file.old_versions.is_empty()).map(Rc::make_mut) {
            for (page, mut versions) in std::mem::take(&mut file.old_versions) {
                file.pages.remove(&page);
                file.pages.extend(versions.swap_remove(0).map(|data| (page, data)));
            }
        }
    }

    /// Executes a request that is in flight at a crash: a write happens without becoming durable.
    pub fn interrupt(&mut self, request: DiskRequest) {
        if let DiskOperation::Write { file, offset, data, .. } = request.operation {
            let _ = self.write_pages(file, offset, &data, false);
        }
    }

    pub fn execute(&mut self, request: DiskRequest) -> DiskCompletion {
        DiskCompletion { id: request.id, result: self.execute_operation(request.operation) }
    }

    /// Executes and completes all requests of `queue`, and returns their number.
    pub fn execute_requests(&mut self, queue: &DiskQueue) -> usize {
        std::iter::from_fn(|| queue.poll_request()).map(|request| queue.complete(self.execute(request))).count()
    }

    /// Executes the requests of `queue` until `future`, which must wait for nothing else, resolves.
    pub fn run_until<T>(&mut self, queue: &DiskQueue, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return output;
            }
            self.execute_requests(queue);
        }
    }

    /// Like [`Self::run_until`] after [`Self::discard_unflushed_changes`], for a `future` that only reads. It changes
    /// nothing and copies no file.
    pub(crate) fn serve_flushed_reads<T>(&self, queue: &DiskQueue, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return output;
            }
            while let Some(request) = queue.poll_request() {
                let DiskOperation::Read { file, offset, length } = request.operation else {
                    panic!("request_id={} is not a read", request.id);
                };
                queue.complete(DiskCompletion { id: request.id, result: self.read_flushed(file, offset, length) });
            }
        }
    }

    fn read_flushed(&self, name: FileName, offset: u64, length: usize) -> io::Result<DiskOutput> {
        let file = self.unsynced_names.get(&name).map_or(self.files.get(&name), Option::as_ref);
        let file = file.ok_or(io::ErrorKind::NotFound)?;
        Ok(read_pages(offset, length, |page| {
            file.old_versions.get(&page).map_or_else(|| file.pages.get(&page), |versions| versions[0].as_ref())
        }))
    }

    fn get_file(&self, file: FileName) -> io::Result<&MemoryFile> {
        Ok(self.files.get(&file).ok_or(io::ErrorKind::NotFound)?)
    }

    fn get_file_mut(&mut self, file: FileName) -> io::Result<&mut MemoryFile> {
        Ok(Rc::make_mut(self.files.get_mut(&file).ok_or(io::ErrorKind::NotFound)?))
    }

    /// Like a file system, writes the prefix that fits before it reports `StorageFull`.
    fn write_pages(&mut self, file: FileName, offset: u64, data: &Bytes, is_durable: bool) -> io::Result<()> {
        let alignment_bits = offset as usize | data.len() | data.as_ptr().addr();
        assert!(alignment_bits.is_multiple_of(PAGE_SIZE), "unaligned write: file={file} offset={offset}");
        let mut free_page_count = self.get_free_bytes() / PAGE_BYTES;
        let may_stay_unflushed = !is_durable || free_page_count < (data.len() / PAGE_SIZE) as u64;
        let file = self.get_file_mut(file)?;
        for (page, content) in (offset / PAGE_BYTES..).zip(data.chunks(PAGE_SIZE)) {
            if !file.pages.contains_key(&page) {
                free_page_count = free_page_count.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
            }
            let old_version = file.pages.insert(page, data.slice_ref(content));
            if may_stay_unflushed {
                file.old_versions.entry(page).or_default().push(old_version);
            }
        }
        if is_durable {
            for page in (offset / PAGE_BYTES..).take(data.len() / PAGE_SIZE) {
                file.old_versions.remove(&page);
            }
        }
        Ok(())
    }

    fn execute_operation(&mut self, operation: DiskOperation) -> io::Result<DiskOutput> {
        match operation {
            DiskOperation::Open { file, should_create } => {
                if should_create && !self.files.contains_key(&file) {
                    self.files.insert(file, Rc::default());
                    self.unsynced_names.entry(file).or_default();
                }
                self.get_file(file)?;
            }
            DiskOperation::Read { file, offset, length } => {
                assert!((offset as usize | length).is_multiple_of(PAGE_SIZE), "unaligned read: file={file}");
                let file = self.get_file(file)?;
                return Ok(read_pages(offset, length, |page| file.pages.get(&page)));
            }
            DiskOperation::Write { file, offset, data, is_durable } => {
                self.write_pages(file, offset, &data, is_durable)?;
            }
            DiskOperation::Flush { file } => self.get_file_mut(file)?.old_versions.clear(),
            DiskOperation::PunchHole { file, offset, length } => {
                let file = self.get_file_mut(file)?;
                let pages = offset / PAGE_BYTES..(offset + length) / PAGE_BYTES;
                for (page, data) in file.pages.extract_if(pages, |_, _| true) {
                    file.old_versions.entry(page).or_default().push(Some(data));
                }
            }
            DiskOperation::FindData { file, offset } => {
                let page = self.get_file(file)?.pages.range(offset / PAGE_BYTES..).next();
                return Ok(DiskOutput::Offset(page.map(|(page, _)| page * PAGE_BYTES)));
            }
            DiskOperation::FindEnd { file } => {
                let last_page = self.get_file(file)?.pages.keys().next_back();
                return Ok(DiskOutput::Offset(last_page.map(|page| (page + 1) * PAGE_BYTES)));
            }
            DiskOperation::Remove { file } => {
                let old_file = self.files.remove(&file).ok_or(io::ErrorKind::NotFound)?;
                self.unsynced_names.entry(file).or_insert(Some(old_file));
            }
            DiskOperation::List => {
                let files = self.files.keys().copied().filter(|file| *file != FileName::Backlog);
                return Ok(DiskOutput::Files(files.collect()));
            }
            DiskOperation::SyncDirectory => self.unsynced_names.clear(),
            DiskOperation::GetSpace { replica_ids, .. } => {
                let space = DiskSpace {
                    capacity_bytes: self.capacity_bytes,
                    free_bytes: self.get_free_bytes(),
                    is_out_of_files: false,
                };
                let files = self.files.iter().filter(|(name, _)| name.is_owned_by(&replica_ids));
                let sizes = files.map(|(name, file)| (*name, file.pages.len() as u64 * PAGE_BYTES));
                return Ok(DiskOutput::Space(space, sizes.collect()));
            }
            DiskOperation::Compute(job) => return Ok(DiskOutput::Computed(job())),
        }
        Ok(DiskOutput::Done)
    }
}

/// `find_page` returns `None` for a hole.
fn read_pages<'a>(offset: u64, length: usize, find_page: impl Fn(u64) -> Option<&'a Bytes>) -> DiskOutput {
    let first_page = offset / PAGE_BYTES;
    if length == PAGE_SIZE
        && let Some(data) = find_page(first_page)
    {
        return DiskOutput::Data(data.clone());
    }
    let mut buffer = BytesMut::with_capacity(length);
    for page in (first_page..).take(length / PAGE_SIZE) {
        buffer.extend_from_slice(find_page(page).map_or(&[0; PAGE_SIZE], |data| data));
    }
    DiskOutput::Data(buffer.freeze())
}

impl MemoryFile {
    fn crash(&mut self, rng: &mut SmallRng) {
        // Varying the probabilities reaches the extremes: everything lost, everything kept, one torn page.
        let survival_probability = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4)];
        let tear_probability = [0.0, 0.5][rng.random_range(0..2)];
        for (page, mut versions) in std::mem::take(&mut self.old_versions) {
            if rng.random_bool(survival_probability) {
                continue;
            }
            let newest_version = self.pages.remove(&page);
            if !rng.random_bool(tear_probability) {
                self.pages.extend(versions.swap_remove(rng.random_range(0..versions.len())).map(|data| (page, data)));
                continue;
            }
            versions.push(newest_version);
            let mut data = BytesMut::zeroed(PAGE_SIZE);
            for start in (0..PAGE_SIZE).step_by(SECTOR_SIZE) {
                if let Some(version) = &versions[rng.random_range(0..versions.len())] {
                    data[start..start + SECTOR_SIZE].copy_from_slice(&version[start..start + SECTOR_SIZE]);
                }
            }
            self.pages.insert(page, data.freeze());
        }
    }
}
