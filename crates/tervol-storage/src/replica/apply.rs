//! Applies records in memory, and chooses the address of each new block version.

use std::ops::Range;

use bytes::Bytes;
use tervol_protocol::{BLOCK_SIZE, Lsn, Record, RecordBody, prefetch_value};

use super::ReplicaState;
use super::pending_record::PendingRecord;
use crate::geometry::{
    Address, Extent, REGION_BLOCK_COUNT, Region, get_index_in_region, get_indexes, get_region, get_regions,
    intersect_region,
};
use crate::map::MapChange;
use crate::space::UnitKind;
use crate::table::{ALL_INDEXES, DataVersion, StoredChecksum, Tombstone};
use crate::wal::{Piece, RedirectedWrite, WalTicket};

/// A write of this many blocks gives its region a home. Shorter ones are packed, which needs no file system allocation
/// per block and turns random writes into sequential ones.
const MIN_HOME_BLOCK_COUNT: usize = 16;
/// About as many cache misses as a core keeps in flight.
const PREFETCH_RECORD_COUNT: usize = 16;

/// One new version, before it has an address.
pub(crate) struct NewVersion {
    pub index: usize,
    pub stamp: Lsn,
    pub checksum: StoredChecksum,
    pub is_logged: bool,
}

impl ReplicaState {
    /// Yields every record that may have reserved chunks.
    pub fn iter_pending_records(&self) -> impl Iterator<Item = &PendingRecord> {
        self.unapplied.iter().chain(self.queued_writes.iter_records())
    }

    pub fn truncate_log(&mut self, last_lsn: Lsn) {
        self.streams = Default::default();
        while let Some(pending) = self.unapplied.pop_back_if(|pending| pending.record.position.lsn > last_lsn) {
            // Until the truncation is durable, a recovery reads the part from its chunk, where it now looks like a gap.
            let part_regions = pending.redirect.iter().flat_map(|redirect| redirect.write.iter_part_regions());
            self.unmarked_redirects.extend(part_regions.map(|region| (region, None)));
            self.abandon_chunks(&pending);
        }
    }

    /// `pending` has left `unapplied`. The chunk of a stream is freed only with the last record that refers to it.
    fn abandon_chunks(&mut self, pending: &PendingRecord) {
        for chunk in pending.iter_chunks() {
            self.streams.close_chunks(|_, other| other == chunk);
            let is_reserved =
                self.iter_pending_records().flat_map(PendingRecord::iter_chunks).any(|other| other == chunk);
            if !self.map.allocator.is_chunk_used(chunk) && !is_reserved {
                self.map.allocator.free_extent(Extent::Chunk(chunk));
            }
        }
    }

    /// The commit marker with `ticket` covers all applied records.
    pub fn record_commit_marker(&mut self, ticket: WalTicket) {
        for (_, marker_ticket) in &mut self.unmarked_redirects {
            marker_ticket.get_or_insert(ticket);
        }
    }

    /// Applies the records that a durable commit marker covers.
    pub fn replay_commit_marker(&mut self, lsn: Lsn) {
        self.apply_through(lsn);
        self.unmarked_redirects.clear();
    }

    pub fn release_marked_redirects(&mut self, durable_ticket: WalTicket) {
        let is_durable =
            |(_, ticket): &(Region, Option<WalTicket>)| ticket.is_some_and(|ticket| ticket <= durable_ticket);
        while self.unmarked_redirects.front().is_some_and(is_durable) {
            self.unmarked_redirects.pop_front();
        }
    }

    pub fn has_unmarked_redirect(&self, region: Region) -> bool {
        self.unmarked_redirects.iter().any(|(other, _)| *other == region)
    }

    /// Queues a merge of each table page of which an unapplied write through `lsn` may supersede a slot. Scattered overwrites
    /// would otherwise keep their old slots until the deltas reach their limit, which a full disk has no space for.
    pub fn mark_overwritten_regions(&mut self, lsn: Lsn) {
        for pending in self.unapplied.iter().take_while(|pending| pending.record.position.lsn <= lsn) {
            let RecordBody::Write { first_block, payload } = &pending.record.body else { continue };
            for region in get_regions(&(*first_block..first_block + payload.get_block_count())) {
                if self.map.find_entry(region).is_none_or(|entry| entry.has_page()) {
                    // The merge frees no more than the write takes, so the region must add nothing to the reclaimable space.
                    self.map.record_trim(region, 0);
                }
            }
        }
    }

    /// Returns whether a record was applied.
    pub fn apply_through(&mut self, lsn: Lsn) -> bool {
        let old_count = self.unapplied.len();
        while let Some(pending) = self.unapplied.pop_front_if(|pending| pending.record.position.lsn <= lsn) {
            if (old_count - self.unapplied.len()) % PREFETCH_RECORD_COUNT == 1 {
                self.prefetch_writes(lsn);
            }
            self.metadata.applied = pending.record.position;
            match &pending.redirect {
                Some(redirect) if redirect.is_written() => self.apply_redirected_write(&redirect.write),
                _ => {
                    self.abandon_chunks(&pending);
                    self.apply_record(&pending.record);
                }
            }
        }
        self.unapplied.len() < old_count
    }

    /// Starts loading what the next writes through `lsn` will change. Each would otherwise wait for a chain of cache misses.
    fn prefetch_writes(&self, lsn: Lsn) {
        let records = self.unapplied.iter().take(PREFETCH_RECORD_COUNT).map(|pending| &*pending.record);
        let find_target = |record: &Record| match record.body {
            RecordBody::Write { first_block, .. } => {
                Some((self.map.find_region(get_region(first_block))?, get_index_in_region(first_block)))
            }
            _ => None,
        };
        let targets = records.take_while(|record| record.position.lsn <= lsn).filter_map(find_target);
        targets.clone().filter_map(|((_, deltas), _)| deltas).for_each(|deltas| prefetch_value(&**deltas));
        for ((entry, deltas), index) in targets {
            deltas.inspect(|deltas| deltas.prefetch_versions(index));
            entry.get_home().inspect(|home| self.dirty_blocks.prefetch_block(home.get_address(index)));
        }
    }

    fn apply_record(&mut self, record: &Record) {
        let stamp = record.position.lsn;
        let previous_catalog = self.metadata.volume_state.catalog.clone();
        self.metadata.volume_state.apply_record(record);
        match &record.body {
            RecordBody::Write { first_block, payload } => {
                let blocks = *first_block..first_block + payload.get_block_count();
                for piece in get_regions(&blocks).map(|region| intersect_region(&blocks, region)) {
                    let start = (piece.start - first_block) as usize;
                    let end = (piece.end - first_block) as usize;
                    let data = payload.data.slice(start * BLOCK_SIZE..end * BLOCK_SIZE);
                    let checksums =
                        payload.checksums[start..end].iter().map(|checksum| StoredChecksum::new(*checksum, stamp));
                    self.apply_inline_piece(piece, stamp, checksums, &data);
                }
            }
            RecordBody::Trim { blocks } => {
                for range in blocks {
                    for region in get_regions(range) {
                        let indexes = get_indexes(&intersect_region(range, region));
                        self.insert_tombstone(region, Tombstone::new(indexes, stamp, true));
                    }
                }
            }
            RecordBody::CreateSnapshot { .. } => self.update_catalog(),
            RecordBody::DeleteSnapshot { .. }
            | RecordBody::Rollback { .. }
            | RecordBody::CloseGaps { .. }
            | RecordBody::FreeShadowedVersions => self.advance_catalog(&previous_catalog),
            _ => {}
        }
    }

    fn apply_inline_piece(
        &mut self,
        blocks: Range<u64>,
        stamp: Lsn,
        checksums: impl Iterator<Item = StoredChecksum>,
        data: &Bytes,
    ) {
        let region = get_region(blocks.start);
        let indexes = get_indexes(&blocks);
        let is_sequential = std::mem::replace(&mut self.next_sequential_block, blocks.end) == blocks.start;
        // Without its group, a write cannot know where the old version is, and takes a slot instead of waiting.
        let can_overwrite = self.map.prepare_region(region) && self.can_overwrite_blocks(&blocks);
        if can_overwrite && (indexes.len() >= MIN_HOME_BLOCK_COUNT || is_sequential && indexes.start == 0) {
            self.create_home(region, stamp, indexes.len());
        }
        for ((index, checksum), offset) in indexes.zip(checksums).zip((0..data.len()).step_by(BLOCK_SIZE)) {
            let version = NewVersion { index, stamp, checksum, is_logged: true };
            let address = self.choose_address(region, &version, can_overwrite);
            self.insert_data(region, version, address, Some(data.slice(offset..)));
        }
    }

    fn apply_redirected_write(&mut self, write: &RedirectedWrite) {
        let stamp = write.position.lsn;
        for (blocks, checksums, piece) in write.iter_pieces() {
            let chunk = match piece {
                Piece::Inline(data) => {
                    self.apply_inline_piece(blocks, stamp, checksums.iter().copied(), data);
                    continue;
                }
                Piece::Chunk(chunk) | Piece::Part(chunk) => *chunk,
            };
            let region = get_region(blocks.start);
            let indexes = get_indexes(&blocks);
            self.next_sequential_block = blocks.end;
            self.map.allocator.mark_used(UnitKind::Chunk, chunk..chunk + 1);
            self.unmarked_redirects.push_back((region, None));
            let is_part = matches!(piece, Piece::Part(_));
            if is_part {
                self.map.gaps.record_stream_part(region, indexes.end == REGION_BLOCK_COUNT);
            } else {
                self.map.gaps.insert_gap(region, REGION_BLOCK_COUNT - indexes.len());
            }
            if !is_part || indexes.end == REGION_BLOCK_COUNT {
                if self.map.get_allocated_regions().contains(region) {
                    self.map.mark_garbage(region);
                } else if indexes.len() == REGION_BLOCK_COUNT {
                    self.map.mark_filled(region);
                }
                let is_new_home = if is_part || indexes.len() == REGION_BLOCK_COUNT {
                    true
                } else {
                    let is_resident = self.map.prepare_region(region);
                    is_resident && self.find_home(region, stamp).is_none()
                };
                if is_new_home {
                    self.set_home(region, chunk, stamp);
                }
            }
            for (index, &checksum) in indexes.zip(checksums) {
                let version = NewVersion { index, stamp, checksum, is_logged: true };
                self.insert_data(region, version, Extent::Chunk(chunk).get_address(index), None);
            }
        }
    }

    /// A view may still need the old data of the blocks that it covers.
    pub fn can_overwrite_blocks(&self, blocks: &Range<u64>) -> bool {
        !self.is_quarantined()
            && !self.has_unmarked_redirect(get_region(blocks.start))
            && !self.operations.has_reader(|reader| reader.reads_blocks(blocks))
    }

    /// Returns whether what has made versions of `region` dead would happen again after a crash. Views may still read them.
    pub fn can_destroy_dead_versions(&self, region: Region) -> bool {
        // A deletion ends all waits for checkpoints, although a crash may still undo it.
        !self.is_deleted
            && !self.has_unmarked_redirect(region)
            && self.reset_count == self.durable_reset_count
            && !self.checkpoint.has_superseding_merge(region)
            && !self.compaction.is_moved(region)
            && !self.has_unapplied_part(region)
    }

    /// Returns whether no snapshot or clone tells the two versions of a block apart, so that one may replace the other.
    fn is_replaceable(&self, old_stamp: Lsn, new_stamp: Lsn) -> bool {
        let catalog = &self.metadata.volume_state.catalog;
        old_stamp.min(new_stamp) > self.clones.get_last_stamp()
            && catalog.find_layer(old_stamp) == catalog.find_layer(new_stamp)
    }

    pub fn find_home(&self, region: Region, stamp: Lsn) -> Option<Extent> {
        let entry = self.map.find_entry(region)?;
        entry.get_home().filter(|_| self.is_replaceable(entry.home_stamp, stamp))
    }

    /// Gives the layer of `stamp` a home, unless it or a later layer has one. The caller then places a version in it.
    pub fn create_home(&mut self, region: Region, stamp: Lsn, block_count: usize) {
        if self.find_home(region, stamp).is_none()
            && self
                .map
                .find_entry(region)
                .is_some_and(|entry| stamp > self.clones.get_last_stamp().max(entry.home_stamp))
            && let Some(chunk) = self.map.allocate_chunk(region, block_count)
        {
            self.set_home(region, chunk, stamp);
        }
    }

    pub fn set_home(&mut self, region: Region, chunk: u32, stamp: Lsn) {
        self.map.log_change(region, MapChange::SetHome { stamp, chunk }, &self.metadata.volume_state.catalog);
    }

    /// `version` must be the newest of its block in its layer.
    pub fn choose_address(&mut self, region: Region, version: &NewVersion, can_overwrite: bool) -> Address {
        let NewVersion { index, stamp, .. } = *version;
        if let Some(home) = self.find_home(region, stamp).filter(|_| can_overwrite) {
            return home.get_address(index);
        }
        let stored = self.map.find_region(region);
        let deltas = stored
            .and_then(|(_, deltas)| deltas)
            .map_or(&[][..], |deltas| deltas.get_data_versions(&(index..index + 1)));
        let old_version = deltas.iter().rfind(|old| self.is_replaceable(old.stamp, stamp));
        if let Some(old) = old_version
            && can_overwrite
            && matches!(Extent::from_address(old.address), Extent::Slot(_))
        {
            return old.address;
        }
        if let Some(slot) = self.map.allocator.allocate_units(UnitKind::Slot, 1) {
            return Extent::Slot(slot).get_address(index);
        }
        let chunk = self.map.allocate_chunk(region, 1).expect("a replica occupies less than 256 TiB");
        Extent::Chunk(chunk).get_address(index)
    }

    /// `data` starts with the block, and is `None` if that is already on disk.
    pub fn insert_data(&mut self, region: Region, version: NewVersion, address: Address, data: Option<Bytes>) {
        let NewVersion { index, stamp, checksum, is_logged } = version;
        if self.map.is_block_empty(region, index) {
            self.map.counters.record_first_write();
        }
        let change = MapChange::InsertData(DataVersion { stamp, address, checksum, index: index as u8, is_logged });
        self.map.log_change(region, change, &self.metadata.volume_state.catalog);
        if let Some(data) = data {
            self.dirty_blocks.insert_block(address, data, is_logged);
        }
    }

    pub fn insert_tombstone(&mut self, region: Region, tombstone: Tombstone) {
        self.map.record_trim(region, tombstone.intersect_indexes(&ALL_INDEXES).len() as u64);
        self.map.log_change(region, MapChange::InsertTombstone(tombstone), &self.metadata.volume_state.catalog);
    }
}
