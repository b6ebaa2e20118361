//! Times one store with snapshots, clones and large sparse replicas:
//! `store_scale PARENT_DIRECTORY SCENARIO [REPLICA_GIB [WAL_MIB [MEMORY_MIB]]]`. The sizes apply to `full-server`.
//! The scenario `large-replica` takes `[REPLICA_GIB [MEMORY_MIB [SCALE_DIVISOR [SECONDS [WRITES_PER_SECOND]]]]]` instead.
//!
//! `snapshots`, `sparse` and `full-server` need 4 GiB of disk space, and `replicas` 10 GiB.

mod discarding_disk;
mod full_server;
mod large_replica;

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rand::{Rng, RngCore};
use tervol_protocol::*;
use tervol_storage::*;

use crate::discarding_disk::{Discard, DiscardingDisk};

const REPLICA: ReplicaId = ReplicaId(1);
const BLOCK_COUNT: u64 = (1 << 30) / BLOCK_BYTES;
const QUEUE_DEPTH: usize = 128;

/// The server's allocator, so that the memory is comparable.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Opens the store and drives it until `body` resolves. The store then ends as in a crash.
async fn run_store(
    directory: &Path,
    options: StoreOptions,
    discard: Discard,
    body: impl AsyncFnOnce(&Store),
) -> Result<(), Box<dyn Error>> {
    // The threads of an earlier store may still hold the lock.
    std::fs::File::open(directory)?.lock()?;
    let (mut disk, disk_queue, origin) = (FileDisk::open(directory)?, DiskQueue::new(), Instant::now());
    let discards_data = discard != Discard::Nothing;
    let mut filter = discards_data.then(|| DiscardingDisk::open(directory, disk_queue.clone(), discard)).transpose()?;
    let store_queue = if discards_data { DiskQueue::new() } else { disk_queue.clone() };
    let mut run_all = std::pin::pin!(async {
        let (store, _) = Store::open(store_queue.clone(), options, DiskId(1), BootId(1)).await?;
        print_time("start", origin);
        let mut interval = tokio::time::interval(Duration::from_millis(1));
        let advance_clock = std::future::poll_fn(|context| {
            while interval.poll_tick(context).is_ready() {}
            store.start_due_work(Timestamp(origin.elapsed()));
            Poll::<()>::Pending
        });
        // The body must see completed writes, and the store must then submit its new ones.
        tokio::select! {
            biased;
            error = store.run() => Err(error),
            () = body(&store) => Ok(()),
            () = advance_clock => unreachable!("the clock runs forever"),
        }
    });
    let run_with_filter = std::future::poll_fn(|context| {
        filter.iter_mut().for_each(|filter| filter.poll_requests(context, &store_queue));
        let output = run_all.as_mut().poll(context);
        filter.iter_mut().for_each(|filter| filter.poll_requests(context, &store_queue));
        output
    });
    Ok(disk.run_until(&disk_queue, run_with_filter).await?)
}

fn print_time(name: &str, start_time: Instant) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!("{name}: {:.1?} (peak memory {peak_memory})", start_time.elapsed());
}

/// Appends records, and applies each when it is durable.
struct Writer<'a> {
    store: &'a Store,
    /// One LSN per replica.
    lsns: Vec<Lsn>,
    region_data: bytes::Bytes,
}

impl<'a> Writer<'a> {
    fn new(store: &'a Store, replica_count: u64) -> Self {
        for id in 1..=replica_count {
            store.create_replica(ReplicaId(id), Default::default(), Default::default(), Coverage::new_complete());
        }
        let mut data = vec![0; REGION_BYTES as usize];
        rand::rng().fill_bytes(&mut data);
        Self { store, lsns: vec![Lsn(0); replica_count as usize], region_data: data.into() }
    }

    fn create_write(&self, first_block: u64, block_count: usize) -> RecordBody {
        let data = self.region_data.slice(..block_count * BLOCK_SIZE);
        let payload = Payload::new(data, LineageId::default(), first_block * BLOCK_BYTES);
        RecordBody::Write { first_block, payload }
    }

    /// Deals the records out to the replicas in turn.
    async fn commit_records(&mut self, count: u64, depth: usize, create_body: impl Fn(&Self, u64) -> RecordBody) {
        let mut pending = std::collections::VecDeque::new();
        for index in 0..=count {
            while let Some((ticket, id, lsn)) =
                pending.front().copied().filter(|_| index == count || pending.len() >= depth)
            {
                // The store has no notification for this; the task is polled after every disk completion and tick.
                std::future::poll_fn(|_| {
                    if self.store.get_durable_ticket() >= ticket { Poll::Ready(()) } else { Poll::Pending }
                })
                .await;
                self.store.apply_through(id, lsn);
                pending.pop_front();
            }
            if index < count {
                let (body, replica_index) = (create_body(self, index), index as usize % self.lsns.len());
                let (id, lsn) = (ReplicaId(replica_index as u64 + 1), self.lsns[replica_index].next());
                self.lsns[replica_index] = lsn;
                let record = Arc::new(Record { position: Position { epoch: Epoch(1), lsn }, body });
                pending.push_back((self.store.append(id, record), id, lsn));
            }
        }
    }

    async fn write_randomly(&mut self, count: u64, block_count: u64) {
        let create_write = |writer: &Self, _| writer.create_write(rand::rng().random_range(0..block_count), 1);
        self.commit_records(count, QUEUE_DEPTH, create_write).await;
    }
}

async fn measure_random_io(writer: &mut Writer<'_>, name: &str) {
    const COUNT: u64 = 200_000;
    let store = writer.store;
    store.checkpoint(REPLICA).await;
    let start_time = Instant::now();
    let read_block = |_| {
        let block = rand::rng().random_range(0..BLOCK_COUNT);
        store.read_blocks(REPLICA, block..block + 1)
    };
    stream::iter(0..COUNT)
        .map(read_block)
        .buffer_unordered(QUEUE_DEPTH)
        .for_each(async |result| drop(result.expect("the block is intact")))
        .await;
    let (read_seconds, start_time) = (start_time.elapsed().as_secs_f64(), Instant::now());
    writer.write_randomly(COUNT, BLOCK_COUNT).await;
    store.checkpoint(REPLICA).await;
    let [read_rate, write_rate] =
        [read_seconds, start_time.elapsed().as_secs_f64()].map(|seconds| COUNT as f64 / seconds);
    println!("{name}: reads_per_s={read_rate:.0} writes_per_s={write_rate:.0}");
}

async fn measure_snapshots(store: &Store) {
    let (mut writer, region_count) = (Writer::new(store, 1), BLOCK_COUNT / BLOCKS_PER_REGION);
    writer.commit_records(region_count, 8, |writer, region| writer.create_write(region * BLOCKS_PER_REGION, 256)).await;
    measure_random_io(&mut writer, "no snapshot").await;
    for id in (0..100).map(SnapshotId) {
        writer.write_randomly(BLOCK_COUNT / 100, BLOCK_COUNT).await;
        let start_time = Instant::now();
        writer.commit_records(1, 1, |_, _| RecordBody::CreateSnapshot { id }).await;
        if id.0 == 99 {
            print_time("create the last snapshot", start_time);
        }
    }
    measure_random_io(&mut writer, "100 snapshots, 1% written between them").await;

    let (start_time, mut next_block) = (Instant::now(), 0);
    while next_block < BLOCK_COUNT {
        let runs = store
            .read_changes(REPLICA, SnapshotId(50).into(), Some(SnapshotId(51).into()), next_block..BLOCK_COUNT)
            .await;
        next_block += runs.expect("the table is intact").iter().map(|run| run.block_count).sum::<u64>();
    }
    print_time("list the changes of one snapshot", start_time);
    let start_time = Instant::now();
    for id in (2..102).map(ReplicaId) {
        store
            .clone_replica(id, Default::default(), REPLICA, SnapshotId(99).into(), Coverage::new_complete())
            .expect("the snapshot exists");
        store.read_blocks(id, 0..1).await.expect("the block is intact");
    }
    writer.commit_records(1, 1, |_, _| RecordBody::EpochStart).await;
    print_time("create and read 100 clones", start_time);
}

async fn measure_sparse_replica(store: &Store) {
    let (mut writer, start_time) = (Writer::new(store, 1), Instant::now());
    writer.write_randomly(200_000, MAX_VOLUME_BYTES / BLOCK_BYTES).await;
    store.checkpoint(REPLICA).await;
    print_time("write 200,000 blocks all over 16 TiB", start_time);
    let (scope, start_time) = (DigestScope::Content { regions: 0..END_REGION, watermark: Lsn(0) }, Instant::now());
    store.compute_digest(REPLICA, scope).await.expect("the data is intact");
    print_time("hash them", start_time);
}

async fn measure_many_replicas(store: &Store) {
    let (mut writer, start_time) = (Writer::new(store, 50), Instant::now());
    writer.write_randomly(1_500_000, (200 << 30) / BLOCK_BYTES).await;
    print_time("write 1,500,000 blocks all over 50 replicas of 200 GiB", start_time);
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = tempfile::tempdir_in(arguments.next().ok_or("PARENT_DIRECTORY is missing")?)?;
    let (path, scenario, options) = (directory.path(), arguments.next(), StoreOptions::default());
    let mut parse_size = |default: u64| arguments.next().map_or(Ok(default), |size| size.parse());
    match scenario.as_deref() {
        Some("snapshots") => run_store(path, options.clone(), Discard::Nothing, measure_snapshots).await?,
        Some("sparse") => run_store(path, options.clone(), Discard::Nothing, measure_sparse_replica).await?,
        Some("replicas") => run_store(path, options.clone(), Discard::Nothing, measure_many_replicas).await?,
        Some("full-server") => {
            let (replica_gib, wal_mib, memory_mib) = (parse_size(200)?, parse_size(256)?, parse_size(1024)?);
            let options =
                StoreOptions { wal_bytes: wal_mib << 20, ..StoreOptions::with_memory_limit(memory_mib << 20) };
            return full_server::measure_full_server(path, (replica_gib << 30) / REGION_BYTES, options).await;
        }
        Some("large-replica") => {
            let workload = large_replica::Workload {
                replica_gib: parse_size(4096)?,
                memory_mib: parse_size(8192)?,
                scale_divisor: parse_size(32)?.max(1),
                duration: Duration::from_secs(parse_size(60)?),
                writes_per_second: Some(parse_size(0)?).filter(|rate| *rate > 0),
            };
            return large_replica::measure_large_replica(path, workload).await;
        }
        _ => {
            let names = "snapshots, sparse, replicas, full-server and large-replica";
            return Err(format!("scenario={scenario:?} is none of {names}").into());
        }
    }
    run_store(path, options, Discard::Nothing, async |_| ()).await
}
