//! Runs a store on a `MemoryDisk` that executes and completes requests in a seeded random order.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::executor::LocalPool;
use futures::task::LocalSpawnExt;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tervol_protocol::{BootId, DiskId, Timestamp};
use tervol_storage::*;

const MAX_STEP_COUNT: usize = 200_000;

pub type Output<T> = Rc<RefCell<Option<T>>>;

/// What the driver does with a request.
pub enum Fault {
    None,
    Hang,
    Fail,
    /// Reports success without any effect.
    Drop,
}

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub read_bytes: usize,
    pub written_bytes: usize,
}

pub struct Driver {
    pub store: Store,
    pub recovery: Recovery,
    pub disk: MemoryDisk,
    pub rng: SmallRng,
    pub fatal_error: Output<StoreError>,
    pub select_fault: fn(&DiskOperation) -> Fault,
    options: StoreOptions,
    queue: DiskQueue,
    pool: LocalPool,
    pub now: Timestamp,
    requests: Vec<DiskRequest>,
    completions: Vec<DiskCompletion>,
    traffic: BTreeMap<FileName, Traffic>,
}

impl Driver {
    pub fn new(seed: u64) -> Self {
        Self::open(MemoryDisk::default(), seed).unwrap()
    }

    /// Varies the placement of data with `seed`.
    pub fn with_random_options(seed: u64) -> Self {
        let options = StoreOptions {
            min_redirect_bytes: [16 << 10, 16 << 10, 1 << 20][seed as usize % 3],
            replica_delta_limit: [32, 32, 32, 400][seed as usize % 4],
            total_delta_limit: [64, 64, 64, 400][seed as usize % 4],
            max_scanned_region_count: 0,
            cache_bytes: [2 << 10, 2 << 10, 64 << 10][seed as usize / 2 % 3],
            map_bytes: [0, 0, 6 << 10, 1 << 20, 1 << 20][seed as usize % 5],
            tail_change_limit: [16, 16, 64, 64, 256, 2048, 2048][seed as usize % 7],
            max_inline_rewrite_bytes: [0, 0, 1 << 20][seed as usize / 3 % 3],
            ..StoreOptions::new_tiny()
        };
        Self::open_with_options(MemoryDisk::default(), seed, options).unwrap()
    }

    pub fn open(disk: MemoryDisk, seed: u64) -> Result<Self, StoreError> {
        Self::open_with_options(disk, seed, StoreOptions::new_tiny())
    }

    pub fn open_with_options(disk: MemoryDisk, seed: u64, options: StoreOptions) -> Result<Self, StoreError> {
        Self::open_with_decoders(disk, seed, options, FrameDecoders::CURRENT)
    }

    pub fn open_with_decoders(
        mut disk: MemoryDisk,
        seed: u64,
        options: StoreOptions,
        decoders: FrameDecoders,
    ) -> Result<Self, StoreError> {
        let queue = DiskQueue::new();
        let (store, recovery) = disk.run_until(
            &queue,
            Store::open_with_decoders(queue.clone(), options.clone(), DiskId(seed), BootId(seed), decoders),
        )?;
        // Each boot has its own seed, so the pages of both layouts are read both in part and whole.
        if !seed.is_multiple_of(4) {
            store.enable_split_pages();
        }
        let mut driver = Self {
            store,
            recovery,
            disk,
            rng: SmallRng::seed_from_u64(seed),
            fatal_error: Output::default(),
            select_fault: |_| Fault::None,
            options,
            queue,
            pool: LocalPool::new(),
            now: Timestamp::default(),
            requests: Vec::new(),
            completions: Vec::new(),
            traffic: BTreeMap::new(),
        };
        driver.fatal_error = driver.spawn_future(driver.store.run());
        Ok(driver)
    }

    pub fn spawn_future<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> Output<T> {
        let output = Output::default();
        let sender = output.clone();
        self.pool.spawner().spawn_local(async move { drop(sender.replace(Some(future.await))) }).unwrap();
        output
    }

    /// Advances the clock by 5 ms, and moves each request one stage further with `probability`.
    pub fn run_step(&mut self, probability: f64) {
        self.now = self.now + Duration::from_millis(5);
        self.store.start_due_work(self.now);
        self.pool.run_until_stalled();
        while let Some(request) = self.queue.poll_request() {
            match &request.operation {
                DiskOperation::Read { file, length, .. } => self.traffic.entry(*file).or_default().read_bytes += length,
                DiskOperation::Write { file, data, .. } => {
                    self.traffic.entry(*file).or_default().written_bytes += data.len()
                }
                _ => {}
            }
            self.requests.push(request);
        }
        for request in std::mem::take(&mut self.requests) {
            match (self.select_fault)(&request.operation) {
                Fault::None if self.rng.random_bool(probability) => self.completions.push(self.disk.execute(request)),
                Fault::None | Fault::Hang => self.requests.push(request),
                Fault::Drop => self.completions.push(DiskCompletion { id: request.id, result: Ok(DiskOutput::Done) }),
                Fault::Fail => {
                    self.completions.push(DiskCompletion { id: request.id, result: Err(std::io::Error::other("EIO")) });
                }
            }
        }
        for completion in self.completions.extract_if(.., |_| self.rng.random_bool(probability)) {
            self.queue.complete(completion);
        }
        self.pool.run_until_stalled();
    }

    /// Sums the requests since the start to the files that `is_counted`.
    pub fn count_traffic(&self, is_counted: fn(FileName) -> bool) -> Traffic {
        self.traffic.iter().filter(|(file, _)| is_counted(**file)).fold(Traffic::default(), |sum, (_, traffic)| {
            Traffic {
                read_bytes: sum.read_bytes + traffic.read_bytes,
                written_bytes: sum.written_bytes + traffic.written_bytes,
            }
        })
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.run_step(1.0);
        }
    }

    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        for _ in 0..MAX_STEP_COUNT {
            if condition(self) {
                return;
            }
            assert!(self.fatal_error.borrow().is_none(), "fatal_error={:?}", self.fatal_error);
            self.run_step(0.7);
        }
        panic!("timeout with status={:?}", self.store.get_status());
    }

    pub fn wait_for_ticket(&mut self, ticket: WriteTicket) {
        self.wait_until(|driver| driver.store.get_durable_ticket() >= ticket);
    }

    /// Returns the number of allocated pages in the data files.
    pub fn count_data_pages(&self) -> usize {
        let files = self.disk.list_files().into_iter().filter(|file| matches!(file, FileName::Data { .. }));
        files.map(|file| self.disk.list_pages(file).len()).sum()
    }

    pub fn resolve_future<T: 'static>(&mut self, future: impl Future<Output = T> + 'static) -> T {
        let output = self.spawn_future(future);
        self.wait_until(|_| output.borrow().is_some());
        output.take().unwrap()
    }

    /// Ends the process, and keeps whatever the disk has cached.
    pub fn kill_process(mut self) -> MemoryDisk {
        for request in self.requests.into_iter().chain(std::iter::from_fn(|| self.queue.poll_request())) {
            if self.rng.random() {
                self.disk.interrupt(request);
            }
        }
        self.disk
    }

    pub fn cut_power(mut self) -> MemoryDisk {
        let seed = self.rng.random();
        let mut disk = self.kill_process();
        disk.crash(seed);
        disk
    }

    /// Restarts after a power loss or a process crash, sometimes with another power loss during or after recovery.
    pub fn restart_randomly(mut self) -> Self {
        let (mut rng, options) = (SmallRng::from_rng(&mut self.rng), self.options.clone());
        let mut disk = if rng.random_bool(0.7) { self.cut_power() } else { self.kill_process() };
        if rng.random_bool(0.3) {
            interrupt_open(&mut disk, rng.random_range(0..60), rng.random());
        }
        Self::open_with_options(disk, rng.random(), options).unwrap()
    }
}

/// Cuts the power after `Store::open` has completed at most `request_count` requests.
pub fn interrupt_open(disk: &mut MemoryDisk, request_count: usize, seed: u64) {
    let (queue, mut pool) = (DiskQueue::new(), LocalPool::new());
    let open = Store::open(queue.clone(), StoreOptions::new_tiny(), DiskId(seed), BootId(seed));
    pool.spawner().spawn_local(async { drop(open.await.unwrap()) }).unwrap();
    for index in 0..=request_count {
        pool.run_until_stalled();
        match queue.poll_request() {
            Some(request) if index < request_count => queue.complete(disk.execute(request)),
            Some(request) => disk.interrupt(request),
            None => break,
        }
    }
    disk.crash(seed);
}
