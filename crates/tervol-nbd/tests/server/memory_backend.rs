//! A sparse in-memory disk, and a server for it on a temporary socket.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tervol_nbd::{
    Backend, Command, CommandOutput, CommandResult, Export, ExportError, ExportMemory, Extent, Listener, MemoryPool,
};

const BLOCK_BYTES: u64 = 4096;

#[derive(Default)]
pub struct Disk {
    size_bytes: u64,
    blocks: BTreeMap<u64, [u8; BLOCK_BYTES as usize]>,
    pub open_count: usize,
    pub command_count: usize,
    /// While set, completions are withheld.
    pub is_stalled: bool,
    pub is_read_only: bool,
    /// While set, all commands fail.
    pub is_superseded: bool,
    /// A connection that starts a read of this length gets no further completion, so the read keeps its memory.
    pub stalled_read_bytes: Option<u32>,
    /// A read that starts here fails.
    pub failing_offset: Option<u64>,
    stalled_wakers: Vec<Waker>,
    memory_pool: Option<MemoryPool>,
    /// Selects the memory that an export returns.
    pub memory_key: u64,
}

impl Disk {
    pub fn get_memory_wait_count(&self) -> u64 {
        self.memory_pool.as_ref().map_or(0, MemoryPool::get_wait_count)
    }

    pub fn get_memory(&mut self) -> Arc<ExportMemory> {
        self.memory_pool.get_or_insert_with(|| MemoryPool::new(256 << 20)).get_export_memory(self.memory_key)
    }

    pub fn resume_completions(&mut self) {
        self.is_stalled = false;
        self.stalled_wakers.drain(..).for_each(Waker::wake);
    }

    pub fn read_bytes(&self, offset: u64, length: u64) -> Vec<u8> {
        let blocks = offset / BLOCK_BYTES..(offset + length).div_ceil(BLOCK_BYTES);
        let data = blocks.flat_map(|index| self.blocks.get(&index).unwrap_or(&[0; _]));
        data.skip((offset % BLOCK_BYTES) as usize).take(length as usize).copied().collect()
    }

    pub fn write_bytes(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let block = self.blocks.entry(offset / BLOCK_BYTES).or_insert([0; _]);
            offset += std::io::Read::read(&mut data, &mut block[(offset % BLOCK_BYTES) as usize..]).unwrap() as u64;
        }
    }

    fn execute_command(&mut self, command: Command) -> CommandOutput {
        self.command_count += 1;
        match command {
            Command::GetChanges { .. } => unreachable!("this backend lists no bitmap"),
            Command::Read { offset, length } => {
                let data = bytes::Bytes::from(self.read_bytes(offset, length.into()));
                return CommandOutput::Data(data.chunks(1 << 20).map(|segment| data.slice_ref(segment)).collect());
            }
            Command::GetAllocation { offset, length } => {
                return CommandOutput::Allocation(self.list_extents(offset, offset + length));
            }
            Command::Write { offset, data } => self.write_bytes(offset, &data),
            Command::WriteZeros { offset, length } => self.write_bytes(offset, &vec![0; length as usize]),
            Command::Trim { offset, length } => self.blocks.retain(|index, block| {
                let clamp_offset = |offset: u64| offset.saturating_sub(index * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
                let trimmed = &mut block[clamp_offset(offset)..clamp_offset(offset + u64::from(length))];
                trimmed.fill(0);
                trimmed.len() < BLOCK_BYTES as usize
            }),
            Command::Flush => {}
        }
        CommandOutput::Done
    }

    fn list_extents(&self, start: u64, end: u64) -> Vec<Extent> {
        let mut extents: Vec<Extent> = Vec::new();
        for index in start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) {
            let length = end.min((index + 1) * BLOCK_BYTES) - start.max(index * BLOCK_BYTES);
            let has_data = self.blocks.contains_key(&index);
            match extents.last_mut() {
                Some(extent) if extent.has_data == has_data => extent.length += length,
                _ => extents.push(Extent { length, has_data }),
            }
        }
        extents
    }
}

/// Exports `db`, and `busy`, which cannot be opened.
#[derive(Clone, Default)]
pub struct MemoryBackend(Arc<Mutex<Disk>>);

impl MemoryBackend {
    pub fn new(size_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(Disk { size_bytes, ..Disk::default() })))
    }

    pub fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap()
    }
}

impl Backend for MemoryBackend {
    type Export = MemoryExport;

    async fn list_exports(&self) -> Result<Vec<String>, ExportError> {
        Ok(vec!["db".to_owned(), "busy".to_owned()])
    }

    async fn list_bitmaps(&self, _name: &str) -> Result<Vec<tervol_nbd::Bitmap>, ExportError> {
        Ok(Vec::new())
    }

    async fn describe_export(&self, name: &str) -> Result<u64, ExportError> {
        match name {
            "db" | "busy" => Ok(self.0.lock().unwrap().size_bytes),
            _ => Err(ExportError::Unknown { name: name.to_owned() }),
        }
    }

    async fn open_export(&self, name: &str) -> Result<MemoryExport, ExportError> {
        self.describe_export(name).await?;
        if name == "busy" {
            return Err(ExportError::Refused { reason: "attached elsewhere".to_owned() });
        }
        self.0.lock().unwrap().open_count += 1;
        Ok(MemoryExport { disk: self.0.clone(), completions: VecDeque::new(), waker: None, is_stalled: false })
    }
}

pub struct MemoryExport {
    disk: Arc<Mutex<Disk>>,
    completions: VecDeque<(usize, CommandResult)>,
    waker: Option<Waker>,
    is_stalled: bool,
}

impl MemoryExport {
    pub fn inherit_mutations(&mut self, predecessor: &Self) {
        self.completions
            .extend(predecessor.completions.iter().filter(|(_, result)| *result == Ok(CommandOutput::Done)).cloned());
    }
}

impl Export for MemoryExport {
    fn get_size_bytes(&self) -> u64 {
        self.disk.lock().unwrap().size_bytes
    }

    fn is_read_only(&self) -> bool {
        self.disk.lock().unwrap().is_read_only
    }

    fn has_other_clients(&self) -> bool {
        self.disk.lock().unwrap().open_count > 1
    }

    fn is_superseded(&self) -> bool {
        self.disk.lock().unwrap().is_superseded
    }

    fn get_memory(&self) -> Arc<ExportMemory> {
        self.disk.lock().unwrap().get_memory()
    }

    fn submit_command(&mut self, tag: usize, command: Command) {
        let mut disk = self.disk.lock().unwrap();
        self.is_stalled |= matches!(command, Command::Read { length, .. } if disk.stalled_read_bytes == Some(length));
        let error = tervol_nbd::CommandError { code: tervol_nbd::ErrorCode::Io, message: String::new() };
        let result = match command {
            _ if disk.is_superseded => Err(error),
            Command::Read { offset, .. } if disk.failing_offset == Some(offset) => Err(error),
            command => Ok(disk.execute_command(command)),
        };
        self.completions.push_back((tag, result));
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    fn poll_completion(&mut self, context: &mut Context<'_>) -> Poll<(usize, CommandResult)> {
        let mut disk = self.disk.lock().unwrap();
        self.waker = Some(context.waker().clone());
        if disk.is_stalled || self.is_stalled {
            disk.stalled_wakers.push(context.waker().clone());
            return Poll::Pending;
        }
        self.completions.pop_front().map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for MemoryExport {
    fn drop(&mut self) {
        self.disk.lock().unwrap().open_count -= 1;
    }
}

pub struct TestServer {
    _runtime: tokio::runtime::Runtime,
    backend: MemoryBackend,
    pub socket_path: PathBuf,
    pub directory: tempfile::TempDir,
}

impl TestServer {
    pub fn start(size_bytes: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        // The space makes real clients check the URI's escaping.
        let socket_path = directory.path().join("nbd server.sock");
        let backend = MemoryBackend::new(size_bytes);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(Listener::bind(&socket_path)).unwrap();
        runtime.spawn(tervol_nbd::Server::serve_listener(listener, Arc::new(backend.clone())));
        Self { _runtime: runtime, backend, socket_path, directory }
    }

    pub fn get_uri(&self, name: &str) -> String {
        tervol_nbd::format_export_uri(&self.socket_path, name)
    }

    pub fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.backend.lock_disk()
    }

    pub fn wait_until(&self, condition: impl Fn(&Disk) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition(&self.lock_disk()) {
            assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
