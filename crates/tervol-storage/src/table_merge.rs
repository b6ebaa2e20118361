//! Merges deltas into the table in page order, which bounds their memory.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tervol_protocol::BLOCKS_PER_REGION;

use crate::FileName;
use crate::disk::{PAGE_BYTES, PAGE_SIZE, allocate_zeroed_buffer};
use crate::engine::Engine;
use crate::geometry::{MAX_BACKGROUND_PAGE_COUNT, Region, get_blocks};
use crate::replica::{Reader, Replica};
use crate::scheduler::IoClass;
use crate::table::{BlockEntry, TableCodec, TablePage};
use crate::view::{CachePolicy, View};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Engine {
    pub async fn run_table_merges(self: Rc<Self>) {
        loop {
            self.sleep(POLL_INTERVAL).await;
            let replicas = self.replicas.borrow();
            // A merge that waits for a long scan must not hold up the merges of other replicas.
            let idle_replicas = replicas.values().filter(|replica| !replica.state.borrow().is_merging_table);
            let run_counts = idle_replicas.map(|replica| (replica.state.borrow().deltas.run_count, replica));
            let total_count: usize = run_counts.clone().map(|(count, _)| count).sum();
            if let Some((count, replica)) = run_counts.max_by_key(|(count, _)| *count)
                && (count > self.options.replica_delta_limit || total_count > self.options.total_delta_limit)
            {
                replica.state.borrow_mut().is_merging_table = true;
                self.spawn_replica_task(replica, self.clone().merge_table(replica.clone()));
            }
        }
    }

    async fn merge_table(self: Rc<Self>, replica: Rc<Replica>) {
        let mut next_region = 0;
        while !replica.is_deleted() {
            let regions: Vec<_> = {
                let deltas = &replica.state.borrow().deltas.snapshot;
                deltas.iter_regions(next_region).map(|(region, _)| region).take(MAX_BACKGROUND_PAGE_COUNT).collect()
            };
            let Some(&last_region) = regions.last() else { break };
            self.merge_pages(&replica, &regions).await;
            next_region = last_region + 1;
        }
        replica.state.borrow_mut().is_merging_table = false;
    }

    async fn merge_pages(self: &Rc<Self>, replica: &Rc<Replica>, regions: &[Region]) {
        let blocks = get_blocks(regions[0]).start..get_blocks(regions[regions.len() - 1]).end;
        let view = View::capture(self, replica, blocks, false);
        let old_pages = view.load_pages(regions, IoClass::Bulk, CachePolicy::Peek).await;
        let mut new_pages: Vec<(Region, Arc<TablePage>)> = Vec::new();
        for (&region, old_page) in regions.iter().zip(old_pages) {
            let new_page = view.resolve_page(region, old_page.as_deref());
            // Writing lost entries would make a transient read error permanent. The deltas wait for the repair.
            if new_page.contains(&BlockEntry::LOST) {
                continue;
            }
            new_pages.push((region, new_page.into()));
            replica.state.borrow_mut().pinned_pages.extend(old_page.map(|page| (region, page)));
        }
        drop(view);
        // Later views hold the merged deltas and use the pinned pages, so they see no difference.
        let is_conflicting = |reader: &Reader| {
            let index = regions.partition_point(|region| get_blocks(*region).end <= reader.blocks.start);
            regions.get(index).is_some_and(|region| u64::from(*region) * BLOCKS_PER_REGION < reader.blocks.end)
        };
        replica.wait_for_readers(is_conflicting).await;

        let runs = new_pages.chunk_by(|(left, _), (right, _)| left + 1 == *right);
        join_all(runs.map(|run| self.write_pages(replica, run))).await;

        let mut state = replica.state.borrow_mut();
        state.pinned_pages.clear();
        for (region, page) in &new_pages {
            self.update_cache(replica, *region, page, false);
            state.deltas.remove_merged_runs(*region, page);
            if !state.table_regions.contains(*region) {
                Arc::make_mut(&mut state.table_regions).insert(*region);
            }
        }
    }

    async fn write_pages(&self, replica: &Replica, pages: &[(Region, Arc<TablePage>)]) {
        let (codec, length) = (TableCodec { disk_id: self.disk_id, replica_id: replica.id }, pages.len() * PAGE_SIZE);
        let build_data = || {
            let mut buffer = allocate_zeroed_buffer(length);
            for ((region, page), output) in pages.iter().zip(buffer.chunks_mut(PAGE_SIZE)) {
                codec.encode_page(*region, page, output);
            }
            buffer.freeze()
        };
        let target = (FileName::Table { replica_id: replica.id }, u64::from(pages[0].0) * PAGE_BYTES, length);
        self.write_replica_file(replica, IoClass::Bulk, target, build_data).await;
    }
}
