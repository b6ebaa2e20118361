//! Touches every region of 50 replicas, then measures memory, a restart without a checkpoint, and a catch-up's proof.

use std::error::Error;
use std::path::Path;
use std::time::Instant;

use futures::{StreamExt, stream};
use rand::Rng;
use tervol_protocol::*;
use tervol_storage::*;

use crate::discarding_disk::Discard;
use crate::{QUEUE_DEPTH, Writer, print_time, run_store};

const REPLICA_COUNT: u64 = 50;
const RANDOM_WRITE_COUNT: u64 = 1_000_000;
const READ_COUNT: u64 = 200_000;
const CHANGED_BLOCK_COUNT: u64 = 5_000;
/// A prime above any region count. Multiplying by it permutes the regions.
const REGION_MULTIPLIER: u128 = (1 << 61) - 1;

fn report_step(store: &Store, name: &str, start_time: Instant) {
    print_time(&format!("{name} (block maps {} MiB)", store.get_map_bytes() >> 20), start_time);
}

pub async fn measure_full_server(
    directory: &Path,
    region_count: u64,
    options: StoreOptions,
) -> Result<(), Box<dyn Error>> {
    let (block_count, mut watermarks) = (region_count * BLOCKS_PER_REGION, Vec::new());
    let fill_store = async |store: &Store| {
        let (mut writer, start_time) = (Writer::new(store, REPLICA_COUNT), Instant::now());
        writer.region_data = vec![0; BLOCK_SIZE].into();
        let create_write = |writer: &Writer, index| {
            let region = u128::from(index / REPLICA_COUNT) * REGION_MULTIPLIER % u128::from(region_count);
            writer.create_write(region as u64 * BLOCKS_PER_REGION, 1)
        };
        writer.commit_records(REPLICA_COUNT * region_count, QUEUE_DEPTH, create_write).await;
        report_step(store, &format!("write one block in each of {} regions", REPLICA_COUNT * region_count), start_time);

        // Overwrites, which keep the table pages short.
        let create_write = |writer: &Writer, _| {
            writer.create_write(
                rand::rng().random_range(0..region_count) * BLOCKS_PER_REGION + rand::rng().random_range(0..8),
                1,
            )
        };
        let start_time = Instant::now();
        writer.commit_records(RANDOM_WRITE_COUNT, QUEUE_DEPTH, create_write).await;
        report_step(store, &format!("{RANDOM_WRITE_COUNT} random writes"), start_time);
        read_randomly(store, block_count).await;
        watermarks = writer.lsns.clone();
        writer.commit_records(CHANGED_BLOCK_COUNT, QUEUE_DEPTH, create_write).await;
    };
    run_store(directory, options.clone(), Discard::DataAndPadding, fill_store).await?;

    let check_store = async |store: &Store| {
        let (replica_ids, start_time) = ((1..=REPLICA_COUNT).map(ReplicaId), Instant::now());
        for id in replica_ids.clone() {
            store.apply_through(id, Lsn(u64::MAX));
            store.read_blocks(id, 0..1).await.expect("the block is intact");
        }
        report_step(store, "first read of each replica", start_time);
        let start_time = Instant::now();
        let compute_digest = async |id, scope| store.compute_digest(id, scope).await.expect("the replica is intact");
        for (id, &watermark) in replica_ids.clone().zip(&watermarks) {
            compute_digest(id, DigestScope::Content { regions: 0..END_REGION, watermark }).await;
        }
        report_step(store, &format!("find and hash the last {CHANGED_BLOCK_COUNT} writes"), start_time);
        let mut digests = Vec::new();
        for scope in [DigestScope::Barrier, DigestScope::TableScan] {
            let start_time = Instant::now();
            let digest_stream = stream::iter(replica_ids.clone()).map(|id| compute_digest(id, scope.clone()));
            digests.push(digest_stream.buffered(4).collect::<Vec<_>>().await);
            report_step(store, &format!("{scope:?} of each replica"), start_time);
        }
        assert_eq!(digests[0], digests[1]);
        assert!(replica_ids.into_iter().all(|id| store.count_allocated_regions(id) == region_count));
    };
    run_store(directory, options, Discard::DataAndPadding, check_store).await
}

async fn read_randomly(store: &Store, block_count: u64) {
    let read_block = |index| {
        let block = rand::rng().random_range(0..block_count / BLOCKS_PER_REGION) * BLOCKS_PER_REGION;
        store.read_blocks(ReplicaId(1 + index % REPLICA_COUNT), block..block + 1)
    };
    let (start_time, reads) =
        (Instant::now(), stream::iter(0..READ_COUNT).map(read_block).buffer_unordered(QUEUE_DEPTH));
    reads.for_each(async |result| drop(result.expect("the block is intact"))).await;
    report_step(store, &format!("{READ_COUNT} random reads"), start_time);
}
