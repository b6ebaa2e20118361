//! Sustains uniform 4 KiB writes to one dense replica. The replica, the memory and the WAL are divided by one factor, which keeps
//! the deltas per region and the traffic per write of the full size.

use std::collections::VecDeque;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::discarding_disk::{Discard, take_traffic};
use crate::{QUEUE_DEPTH, REPLICA, Writer, run_store};

const REPORT_INTERVAL: Duration = Duration::from_secs(5);

pub struct Workload {
    pub replica_gib: u64,
    pub memory_mib: u64,
    pub scale_divisor: u64,
    pub duration: Duration,
    /// `None` keeps `QUEUE_DEPTH` writes in flight. Otherwise a latency starts at the intended send time.
    pub writes_per_second: Option<u64>,
}

impl Workload {
    fn create_options(&self, memory_mib: u64) -> StoreOptions {
        let options = StoreOptions::with_memory_limit((memory_mib << 20) / self.scale_divisor);
        StoreOptions {
            wal_bytes: (256 << 20) / self.scale_divisor,
            index_rewrite_bytes: options.index_rewrite_bytes / self.scale_divisor,
            max_inline_rewrite_bytes: options.max_inline_rewrite_bytes / self.scale_divisor,
            ..options
        }
    }
}

/// Returns the CPU time of the calling thread, and that of all others.
fn read_cpu_times() -> [Duration; 2] {
    let read_time = |path| {
        let text = std::fs::read_to_string(path).unwrap_or_default();
        // `utime` and `stime` follow the command name as fields 12 and 13, in ticks of 10 ms.
        let fields = text.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
        Duration::from_millis(10 * fields.filter_map(|field| field.parse::<u64>().ok()).sum::<u64>())
    };
    let own_time = read_time("/proc/thread-self/stat");
    [own_time, read_time("/proc/self/stat").saturating_sub(own_time)]
}

async fn measure_writes(store: &Store, workload: &Workload, block_count: u64, mut lsn: Lsn) {
    let (start_time, first_lsn, data) = (Instant::now(), lsn, bytes::Bytes::from(vec![0; BLOCK_SIZE]));
    let (mut pending_writes, mut cpu_times) = (VecDeque::<(WriteTicket, Lsn, Instant)>::new(), read_cpu_times());
    take_traffic();
    while start_time.elapsed() < workload.duration {
        let (interval_start_time, mut latencies) = (Instant::now(), Histogram::<u64>::new(2).expect("2 digits fit"));
        // The task is polled after every disk completion and tick.
        std::future::poll_fn(|_| {
            let (now, durable_ticket) = (Instant::now(), store.get_durable_ticket());
            while let Some((_, lsn, send_time)) = pending_writes.pop_front_if(|(ticket, ..)| *ticket <= durable_ticket)
            {
                store.apply_through(REPLICA, lsn);
                latencies += now.duration_since(send_time).as_micros() as u64;
            }
            while pending_writes.len() < QUEUE_DEPTH {
                let get_send_time =
                    |rate| start_time + Duration::from_secs_f64((lsn.0 - first_lsn.0) as f64 / rate as f64);
                let send_time = workload.writes_per_second.map_or(now, get_send_time);
                if send_time > now {
                    break;
                }
                let first_block = rand::rng().random_range(0..block_count);
                let payload = Payload::new(data.clone(), LineageId::default(), first_block * BLOCK_BYTES);
                lsn = lsn.next();
                let position = Position { epoch: Epoch(1), lsn };
                let record = Record { position, body: RecordBody::Write { first_block, payload } };
                pending_writes.push_back((store.append(REPLICA, Arc::new(record)), lsn, send_time));
            }
            if now - interval_start_time < REPORT_INTERVAL { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        let (write_count, old_times) = (latencies.len() as f64, std::mem::replace(&mut cpu_times, read_cpu_times()));
        let [shard_us, other_us] =
            [0, 1].map(|index| cpu_times[index].saturating_sub(old_times[index]).as_secs_f64() * 1e6 / write_count);
        let [table_kib, index_kib, other_kib] = take_traffic().map(|bytes| bytes as f64 / 1024.0 / write_count);
        println!(
            "writes_per_s={:.0} p99_ms={:.1} max_ms={:.0} shard_us={shard_us:.1} other_us={other_us:.1} disk_kib={:.1} \
             table_kib={table_kib:.1} index_kib={index_kib:.1} map_mib={}",
            write_count / interval_start_time.elapsed().as_secs_f64(),
            latencies.value_at_quantile(0.99) as f64 / 1e3,
            latencies.max() as f64 / 1e3,
            table_kib + index_kib + other_kib,
            (store.get_map_bytes() as u64 * workload.scale_divisor) >> 20,
        );
    }
}

pub async fn measure_large_replica(directory: &Path, workload: Workload) -> Result<(), Box<dyn Error>> {
    let region_count = (workload.replica_gib << 30) / REGION_BYTES / workload.scale_divisor;
    let fill_replica = async |store: &Store| {
        let mut writer = Writer::new(store, 1);
        // No block is read, so all regions can have the checksums of the first.
        let payload = Payload::new(writer.region_data.clone(), LineageId::default(), 0);
        let create_write = |_: &Writer, region| RecordBody::Write {
            first_block: region * BLOCKS_PER_REGION,
            payload: payload.clone(),
        };
        writer.commit_records(region_count, 16, create_write).await;
        store.checkpoint(REPLICA).await;
    };
    run_store(directory, workload.create_options(8192), Discard::Data, fill_replica).await?;
    let write_uniformly = async |store: &Store| {
        store.set_pacing(true);
        measure_writes(store, &workload, region_count * BLOCKS_PER_REGION, Lsn(region_count)).await
    };
    run_store(directory, workload.create_options(workload.memory_mib), Discard::Data, write_uniformly).await
}
