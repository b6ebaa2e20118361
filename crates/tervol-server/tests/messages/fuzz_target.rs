//! Feeds one server messages that decode but hold arbitrary values. It must not panic, exit or exhaust memory.

use std::time::Duration;

use tervol_protocol::*;
use tervol_server::{Counters, ReplicationLimits, ScrubOptions, ServerOptions, ShardCore};
use tervol_storage::{DiskQueue, MemoryDisk, StoreOptions};

use crate::generator::{BOOT_ID, Generator, SERVER_NAMES};

const MAX_STEP_COUNT: usize = 300;

fn run_disk(core: &mut ShardCore, disk: &mut MemoryDisk, queue: &DiskQueue, now: Timestamp) {
    while (core.advance(now) <= now) | (disk.execute_requests(queue) > 0) {}
}

fn start_server(disk: &mut MemoryDisk, now: Timestamp) -> (ShardCore, DiskQueue) {
    let options = ServerOptions {
        disk_quotas: Vec::new(),
        name: SERVER_NAMES[0].into(),
        address: String::new(),
        host: String::new(),
        kernel_boot_id: None,
        rack: String::new(),
        zone: Default::default(),
        pool: Default::default(),
        boot_id: BOOT_ID,
        new_disk_id: DiskId(1),
        failure_timeout: Duration::from_secs(1),
        store: StoreOptions::new_tiny(),
        limits: ReplicationLimits::default(),
        scrub: ScrubOptions::default(),
        shards: ShardOptions::default(),
    };
    let queue = DiskQueue::new();
    let mut core = ShardCore::new(options, 0, Default::default(), queue.clone());
    run_disk(&mut core, disk, &queue, now);
    (core, queue)
}

pub fn check_input(input: &[u8]) -> Counters {
    let (mut generator, mut disk, mut now) = (Generator::new(input), MemoryDisk::default(), Timestamp::default());
    let (mut core, mut queue) = start_server(&mut disk, now);
    core.handle_message(now, NodeId::Controller, generator.generate_assignments());
    for _ in 0..MAX_STEP_COUNT {
        generator.replica = core.inspect_replicas().pop();
        match generator.choose_index(256) {
            _ if generator.is_exhausted() => break,
            0..160 => {
                let (source, message) = generator.generate_message();
                core.handle_message(now, source, message);
            }
            160..170 => core.handle_message(now, NodeId::Controller, generator.generate_assignments()),
            170..190 => drop(core.advance(now)),
            190..245 => run_disk(&mut core, &mut disk, &queue, now),
            245..253 => now = now + Duration::from_millis(400),
            253..255 => core.handle_disconnect(now, generator.choose_peer().0),
            _ => {
                (core, queue) = start_server(&mut disk, now);
                core.handle_message(now, NodeId::Controller, generator.generate_assignments());
            }
        }
        assert!(core.get_fatal_error().is_none(), "error={:?}", core.get_fatal_error());
        while let Some(output) = core.poll_network_output() {
            if let NetworkOutput::Send { message: Message::Repair(RepairMessage::Reply { versions, .. }), .. } = output
            {
                check_reply_size(&versions);
            }
        }
    }
    run_disk(&mut core, &mut disk, &queue, now);
    core.get_counters()
}

/// With snapshots a block has several versions, so the size is bounded by one region and by the data.
fn check_reply_size(versions: &tervol_protocol::BlockVersions) {
    let mut sent_versions = std::collections::BTreeSet::new();
    for run in &versions.runs {
        for block in (run.first_block..).take(run.block_count as usize) {
            let is_in_region = block / BLOCKS_PER_REGION == versions.runs[0].first_block / BLOCKS_PER_REGION;
            let is_new = sent_versions.insert((block, run.stamp));
            assert!(is_in_region && is_new, "runs={:?}", versions.runs);
        }
    }
    assert!(versions.payload.get_block_count() <= BLOCKS_PER_REGION);
}
