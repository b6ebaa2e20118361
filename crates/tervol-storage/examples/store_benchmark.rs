//! Measures one store on a real disk: `store_benchmark PARENT_DIRECTORY [SECONDS_PER_WORKLOAD] [NAME_FILTER]`.
//!
//! Latency is from the intended start of a write to its durability.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hdrhistogram::Histogram;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tervol_protocol::*;
use tervol_storage::*;

const GUEST: ReplicaId = ReplicaId(1);
const LEARNER: ReplicaId = ReplicaId(2);
const VOLUME_BYTES: u64 = 2 << 30;
const REBUILD_DEPTH: usize = 4;

#[derive(Clone, Copy)]
enum Arrivals {
    Depth(usize),
    PerSecond(u32),
}

struct Workload {
    name: &'static str,
    arrivals: Arrivals,
    block_count: u64,
    /// Also merges regions into a second replica and reads them back, without pacing.
    has_rebuild: bool,
}

const WORKLOADS: [Workload; 5] = [
    Workload { name: "1m-depth-8", arrivals: Arrivals::Depth(8), block_count: 256, has_rebuild: false },
    Workload { name: "4k-depth-1", arrivals: Arrivals::Depth(1), block_count: 1, has_rebuild: false },
    Workload { name: "4k-depth-128", arrivals: Arrivals::Depth(128), block_count: 1, has_rebuild: false },
    Workload { name: "4k-open", arrivals: Arrivals::PerSecond(5000), block_count: 1, has_rebuild: false },
    Workload { name: "4k-open-rebuild", arrivals: Arrivals::PerSecond(5000), block_count: 1, has_rebuild: true },
];

async fn copy_region(store: Store, region: u64, stamp: Lsn, data: bytes::Bytes) {
    let first_block = region * BLOCKS_PER_REGION;
    let runs = vec![VersionRun { first_block, block_count: BLOCKS_PER_REGION as u32, stamp, has_data: true }];
    store
        .merge_versions(LEARNER, BlockVersions::new(runs, data, LineageId::default()))
        .await
        .expect("the merge succeeds");
    let scope = DigestScope::Content { regions: region..region + 1, watermark: Lsn(0) };
    store.compute_digest(LEARNER, scope).await.expect("the data matches its checksums");
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = tempfile::tempdir_in(arguments.next().ok_or("PARENT_DIRECTORY is missing")?)?;
    let duration = Duration::from_secs(arguments.next().map_or(Ok(10), |seconds| seconds.parse())?);
    let name_filter = arguments.next().unwrap_or_default();

    let (mut disk, queue, origin) = (FileDisk::open(directory.path())?, DiskQueue::new(), Instant::now());
    let (store, _) =
        disk.run_until(&queue, Store::open(queue.clone(), StoreOptions::default(), DiskId(1), BootId(1))).await?;
    for replica_id in [GUEST, LEARNER] {
        store.create_replica(replica_id, ReplicaHeader::default(), VolumeState::default(), Coverage::default());
    }
    let (mut rng, mut data) = (SmallRng::seed_from_u64(1), vec![0; REGION_BYTES as usize]);
    rng.fill_bytes(&mut data);
    let region_data = bytes::Bytes::from(data);
    let (mut run, mut lsn) = (pin!(store.run()), Lsn(0));
    // The timers of tokio have a resolution of 1 ms, which is too coarse for open-loop arrivals.
    let timer = Arc::new(tokio::sync::Notify::new());
    let timer_sender = timer.clone();
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_micros(50));
            timer_sender.notify_one();
        }
    });

    for workload in WORKLOADS.iter().filter(|workload| workload.name.contains(&name_filter)) {
        let data = region_data.slice(..workload.block_count as usize * BLOCK_SIZE);
        let (mut latencies, mut step_times) = (Histogram::<u64>::new(2)?, Histogram::<u64>::new(2)?);
        let (mut writes, mut copies) = (VecDeque::new(), FuturesUnordered::new());
        let (start_time, mut write_count, mut copy_count) = (Instant::now(), 0, 0);
        while start_time.elapsed() < duration || !writes.is_empty() || !copies.is_empty() {
            let now = Instant::now();
            let is_running = now - start_time < duration;
            disk.deliver_completions(&queue);
            loop {
                let intended_time = match workload.arrivals {
                    Arrivals::Depth(depth) => (writes.len() < depth).then_some(now),
                    Arrivals::PerSecond(rate) => Some(start_time + Duration::from_secs(write_count) / rate),
                };
                let Some(intended_time) = intended_time.filter(|time| is_running && *time <= now) else { break };
                let slot_count = VOLUME_BYTES / BLOCK_BYTES / workload.block_count;
                let first_block = rng.random_range(0..slot_count) * workload.block_count;
                lsn = lsn.next();
                let payload = Payload::new(data.clone(), LineageId::default(), first_block * BLOCK_BYTES);
                let body = RecordBody::Write { first_block, payload };
                let record = Arc::new(Record { position: Position { epoch: Epoch(1), lsn }, body });
                writes.push_back((store.append(GUEST, record), lsn, intended_time));
                write_count += 1;
            }
            while workload.has_rebuild && is_running && copies.len() < REBUILD_DEPTH {
                copy_count += 1;
                let region = copy_count % (4 * VOLUME_BYTES / REGION_BYTES);
                copies.push(copy_region(store.clone(), region, Lsn(copy_count), region_data.clone()));
            }
            store.start_due_work(Timestamp(now - origin));
            if let Poll::Ready(error) = futures::poll!(&mut run) {
                return Err(error.into());
            }
            let _ = futures::poll!(copies.next());
            disk.submit_requests(&queue);
            let old_count = writes.len();
            while let Some((_, lsn, time)) = writes.pop_front_if(|(ticket, ..)| *ticket <= store.get_durable_ticket()) {
                latencies.record(time.elapsed().as_micros() as u64)?;
                store.apply_through(GUEST, lsn);
            }
            step_times.record(now.elapsed().as_micros() as u64)?;
            if writes.len() == old_count {
                tokio::select! {
                    () = disk.wait_for_completions(&queue) => {}
                    () = timer.notified() => {}
                }
            }
        }
        let seconds = start_time.elapsed().as_secs_f64();
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.value_at_quantile(quantile));
        println!(
            "{:16} writes_per_s={:.0} p50_us={p50} p99_us={p99} p999_us={p999} max_us={max} step_p999_us={} rebuild_mib_per_s={:.0}",
            workload.name,
            write_count as f64 / seconds,
            step_times.value_at_quantile(0.999),
            copy_count as f64 / seconds,
        );
    }
    Ok(())
}
