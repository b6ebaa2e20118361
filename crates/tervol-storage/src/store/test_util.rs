//! What only tests and the simulator need.

use std::ops::Range;

use tervol_protocol::{ChecksumPhase, ReplicaId};

use super::Store;
use crate::disk::{DiskQueue, MemoryDisk, PAGE_BYTES};
use crate::file_name::FileName;
use crate::frame::HEADER_SIZE;
use crate::geometry::{get_index_in_region, get_region};
use crate::io::IoClass;
use crate::read::CachePolicy;
use crate::replica::WriteTicket;
use crate::table::{ALL_INDEXES, BlockEntry};
use crate::wal::{WalBatch, WalEntry};

/// Stored bytes whose damage makes a block unreadable.
#[derive(Clone, Debug)]
pub enum BlockDependency {
    /// A table page, or the data of a live version.
    Bytes(FileName, Range<u64>),
    /// An earlier table page in this file, which was lost when it was replaced.
    ReplacedTablePage(FileName),
    /// The frame of a group in an index file of this replica, which is known to be lost.
    LostIndexFrame(ReplicaId),
}

impl Store {
    pub fn list_block_dependencies(
        &self,
        id: ReplicaId,
        block: u64,
    ) -> impl Future<Output = Vec<BlockDependency>> + use<> {
        let view = self.capture_view(id, block..block + 1, false);
        async move {
            let Ok(view) = view else { return Vec::new() };
            let (region, index) = (get_region(block), get_index_in_region(block));
            let content = view.load_region(region, IoClass::Guest, CachePolicy::Refresh).await;
            let mut dependencies = Vec::new();
            let stored_regions = std::iter::once(&content.own).chain(content.sources.iter().map(|(stored, _)| stored));
            for (depth, stored) in (0..).zip(stored_regions) {
                let files = view.get_files(depth);
                let (replica_id, pages) = (files.get_replica().id, files.get_pages(region));
                let file = FileName::Table { replica_id };
                let bytes = u64::from(pages.start) * PAGE_BYTES..u64::from(pages.end) * PAGE_BYTES;
                if stored.is_page_lost() && pages.is_empty() {
                    dependencies.push(BlockDependency::LostIndexFrame(replica_id));
                } else if stored.is_page_lost() {
                    dependencies.push(BlockDependency::Bytes(file, bytes));
                } else if depth > 0 && stored.get_page().is_some_and(|page| page.lost_lsn.0 > 0) {
                    dependencies.push(BlockDependency::ReplacedTablePage(file));
                }
            }
            let versions = content.list_live_versions(&view.catalog, &(index..index + 1)).versions;
            for (_, version) in versions.iter().filter(|(_, version)| version.has_data()) {
                let (file, offset) = view.locate_data(version.depth, version.address);
                dependencies.push(BlockDependency::Bytes(file, offset..offset + PAGE_BYTES));
            }
            dependencies
        }
    }

    /// Returns the ticket through which all writes are durable. A caller uses either this or `poll_durable_ticket`.
    pub fn get_durable_ticket(&self) -> WriteTicket {
        std::iter::from_fn(|| self.poll_durable_ticket()).for_each(drop);
        self.engine.log.find_polled_prefix()
    }

    /// Returns the file and the offset that hold the head's data of `block`, unless it has none or that is not yet
    /// written. Fault injection needs it.
    pub fn locate_block(&self, id: ReplicaId, block: u64) -> impl Future<Output = Option<(FileName, u64)>> + use<> {
        let view = self.capture_view(id, block..block + 1, false);
        let stamps = self.find_stamps(id, None);
        async move {
            let view = view.ok()?;
            let entry = view.load_visible_versions(&*stamps.ok()?, &(block..block + 1)).await[0];
            (entry.has_data() && view.find_dirty_data(&entry).is_none())
                .then(|| view.locate_data(entry.depth, entry.address))
        }
    }

    /// Makes all replicas, which must be idle, look as if they were just migrated from a format that stored only CRC32Cs.
    pub async fn truncate_checksums(self) {
        let engine = &self.engine;
        for replica in engine.context.replicas.list_all() {
            for region in replica.read_state(|state| state.map.get_allocated_regions().clone()) {
                let mut versions = Vec::new();
                let contents = engine.reader.load_own_regions(&replica, &[region], IoClass::Guest).await;
                contents[0].visit_versions(&ALL_INDEXES, |version| versions.push(version));
                versions.retain(BlockEntry::has_data);
                versions.iter_mut().for_each(|version| version.checksum = version.checksum.truncate_to_crc());
                engine.table_merger.convert_checksums(&replica, region, versions).await;
            }
            engine.context.replicas.change_replica(&replica, |state| {
                state.metadata.volume_state.checksum_phase = ChecksumPhase::Migrated;
                state.restart_conversion();
            });
            engine.checkpointer.request_checkpoint(&replica).await;
        }
    }

    /// Reads the table, and returns the number of live versions, own or inherited, that have only a CRC32C.
    pub async fn count_crc_only_versions(self, id: ReplicaId) -> Result<usize, crate::ReadError> {
        let mut version_count = 0;
        for region in self.get_replica(id)?.read_state(|state| state.map.get_allocated_regions().clone()) {
            let view = self.capture_view(id, crate::geometry::get_blocks(region), false)?;
            let versions = view.list_data_versions(region).await?;
            version_count += versions.iter().filter(|version| version.checksum.is_crc_only()).count();
        }
        Ok(version_count)
    }

    /// Returns the number of changes that wait for a rewrite of their index, and their part of [`Self::get_map_bytes`].
    pub fn measure_tail_changes(&self) -> (usize, usize) {
        let change_count = self.engine.context.replicas.sum_states(|state| state.map.get_tail_change_count());
        (change_count, change_count * crate::options::CHANGE_BYTES as usize / 2)
    }

    /// Returns how many closed gaps of its catalog the replica still remembers.
    pub fn count_closed_gaps(&self, id: ReplicaId) -> usize {
        self.find_replica(id).map_or(0, |replica| replica.get_catalog().get_closed_gaps().iter_ranges().count())
    }

    /// Returns the IDs in the names of all files from which the replica reads: its own, then those of its sources.
    pub fn list_file_owners(&self, id: ReplicaId) -> Vec<ReplicaId> {
        let Some(replica) = self.find_replica(id) else { return Vec::new() };
        let replicas = &self.engine.context.replicas;
        let source_ids = replicas.iter_sources(&replica).map(|source| source.id);
        std::iter::once(replica.id).chain(source_ids).take(replicas.count_all()).collect()
    }
}

/// Returns the entries of a batch as it is written, or `None` if `frame` is only its first part. Verifies nothing: it
/// lets the simulator see what a disk holds. A redirected write whose data is durable on `disk` becomes an `Append`.
pub fn decode_wal_frame(frame: &[u8], disk: &MemoryDisk) -> Option<Vec<(ReplicaId, WalEntry)>> {
    let mut entries = postcard::from_bytes::<WalBatch>(frame.get(HEADER_SIZE..)?).ok()?.entries;
    for (replica_id, entry) in &mut entries {
        let (WalEntry::AppendRedirected(write), queue) = (&*entry, DiskQueue::new()) else { continue };
        if let Some(record) = disk.serve_flushed_reads(&queue, write.read_record(&queue, *replica_id)) {
            *entry = WalEntry::Append(record);
        }
    }
    Some(entries)
}
