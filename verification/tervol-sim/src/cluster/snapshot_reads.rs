//! Reads of snapshots through a gateway, each compared with the reference model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tervol_gateway::{ClientId, ClientPeer, ControlError, ExportRequest, Extent, IoError, IoOutput, IoRequest};
use tervol_protocol::{BLOCK_BYTES, ExportMode, ExportName, SnapshotId, VolumeId};

use super::{Simulation, get_volume_name};
use crate::ledger::{Image, get_image_bytes};
use crate::{Address, Violation};

#[derive(Clone, Debug)]
pub enum SnapshotQuery {
    Read(Range<u64>),
    Allocation(Range<u64>),
    /// The blocks that differ from the volume's snapshot with this index, modulo the number of snapshots.
    Changes(Range<u64>, usize),
}

impl SnapshotQuery {
    fn get_blocks(&self) -> Range<u64> {
        let (Self::Read(blocks) | Self::Allocation(blocks) | Self::Changes(blocks, _)) = self;
        blocks.clone()
    }
}

/// A client that opens a snapshot, submits its queries and leaves. A query's tag is its index.
pub(super) struct Reader {
    shard_index: usize,
    volume: usize,
    snapshot_name: String,
    queries: Vec<SnapshotQuery>,
    pending_count: usize,
    /// Once open: the volume, the snapshot, and all snapshots in the gateway's listing.
    target: Option<(VolumeId, SnapshotId, Vec<SnapshotId>)>,
}

pub(super) type Readers = BTreeMap<ClientId, Reader>;

impl Simulation {
    /// The gateway must be running. The ranges are in blocks.
    pub fn start_reader(&mut self, gateway: usize, volume: usize, snapshot_name: &str, queries: Vec<SnapshotQuery>) {
        let name = ExportName::new(&get_volume_name(volume), ExportMode::Snapshot(snapshot_name.to_owned()));
        trace!(self, "GUEST gateway-{gateway} opens {name} for {queries:?}");
        let now = self.get_local_time(Address::Gateway(gateway));
        self.schedule_batch(Address::Gateway(gateway));
        let state = &mut self.gateways[gateway];
        let shard_index = tervol_gateway::select_shard(&state.shards, "");
        let client_id = state.shards[shard_index]
            .open_export(now, ExportRequest { name, peer: ClientPeer::Unidentified, is_forced: false });
        let snapshot_name = snapshot_name.to_owned();
        let pending_count = queries.len();
        state
            .readers
            .insert(client_id, Reader { shard_index, volume, snapshot_name, queries, pending_count, target: None });
    }

    /// Reads every block that any snapshot of the volume holds from each of them, and waits for the answers.
    pub fn read_back_snapshots(&mut self, volume: usize) -> Result<(), Violation> {
        let snapshots = self.list_snapshots(volume).to_vec();
        let images = snapshots.iter().map(|snapshot| &self.checker.snapshots.images[&snapshot.id].blocks);
        let blocks: BTreeSet<u64> = images.flat_map(|image| image.keys().copied()).collect();
        let blocks: Vec<_> = blocks.into_iter().collect();
        let runs = blocks.chunk_by(|left, right| left + 1 == *right).map(|run| run[0]..run[run.len() - 1] + 1);
        let queries: Vec<_> = runs.map(SnapshotQuery::Read).chain([SnapshotQuery::Changes(0..1024, 0)]).collect();
        for snapshot in snapshots {
            self.start_reader(0, volume, &snapshot.name, queries.clone());
        }
        self.wait_until(self.config.failure_timeout * 150, "all snapshot reads complete", |simulation| {
            simulation.gateways[0].readers.values().all(|reader| reader.volume != volume)
        })
    }

    pub(super) fn has_pending_readers(&self) -> bool {
        self.gateways.iter().any(|gateway| !gateway.readers.is_empty())
    }

    /// A listing may be stale, so a snapshot that is not found proves nothing.
    pub(super) fn handle_reader_opened(
        &mut self,
        gateway: usize,
        client_id: ClientId,
        result: Result<u64, ControlError>,
    ) {
        let state = &mut self.gateways[gateway];
        let Some(reader) = state.readers.get_mut(&client_id) else { return };
        let core = &mut state.shards[reader.shard_index];
        let (Ok(size_bytes), Some(listing)) = (result, core.find_snapshot_listing(client_id)) else {
            core.release_client(client_id);
            return drop(state.readers.remove(&client_id));
        };
        let ids: Vec<_> = listing.snapshots.iter().map(|snapshot| snapshot.id).collect();
        let snapshot = listing.snapshots.iter().find(|snapshot| snapshot.name == reader.snapshot_name);
        let volume_id = listing.config.volume_id;
        let snapshot_id = snapshot.expect("the snapshot was opened").id;
        for (tag, query) in (0..).zip(&mut reader.queries) {
            let (SnapshotQuery::Read(blocks) | SnapshotQuery::Allocation(blocks) | SnapshotQuery::Changes(blocks, _)) =
                query;
            blocks.end = blocks.end.min(size_bytes / BLOCK_BYTES);
            blocks.start = blocks.start.min(blocks.end - 1);
            let offset = blocks.start * BLOCK_BYTES;
            let length = (blocks.end - blocks.start) * BLOCK_BYTES;
            let request = match *query {
                SnapshotQuery::Read(_) => IoRequest::Read { offset, length },
                SnapshotQuery::Allocation(_) => IoRequest::GetAllocation { offset, length },
                SnapshotQuery::Changes(_, index) => {
                    IoRequest::GetChanges { offset, length, base_id: ids[index % ids.len()] }
                }
            };
            core.submit_request(client_id, tag, request);
        }
        reader.target = Some((volume_id, snapshot_id, ids));
        self.schedule_batch(Address::Gateway(gateway));
    }

    pub(super) fn handle_reader_result(
        &mut self,
        gateway: usize,
        client_id: ClientId,
        tag: u64,
        result: Result<IoOutput, IoError>,
    ) {
        let reader = &self.gateways[gateway].readers[&client_id];
        match self.check_reader_result(reader, &reader.queries[tag as usize], result) {
            Ok(state_name) => self.count_state(state_name),
            Err(difference) => {
                let difference = format!("{} {:?}: {difference}", reader.snapshot_name, reader.queries[tag as usize]);
                self.report_violation(Violation::SnapshotDiffers { volume: reader.volume, difference });
            }
        }
        let state = &mut self.gateways[gateway];
        state.readers.entry(client_id).and_modify(|reader| reader.pending_count -= 1);
        if let Reader { pending_count: 0, shard_index, .. } = state.readers[&client_id] {
            state.shards[shard_index].release_client(client_id);
            state.readers.remove(&client_id);
        }
    }

    /// Returns the name of the state to count.
    fn check_reader_result(
        &self,
        reader: &Reader,
        query: &SnapshotQuery,
        result: Result<IoOutput, IoError>,
    ) -> Result<&'static str, String> {
        let (volume_id, snapshot_id, ids) = reader.target.as_ref().expect("a reader with a result is open");
        let checker = &self.checker.snapshots;
        let get_image = |id: &SnapshotId| &*checker.images[id].blocks;
        let find_base_id = |query: &SnapshotQuery| match query {
            SnapshotQuery::Changes(_, index) => Some(&ids[index % ids.len()]),
            _ => None,
        };
        let mut used_ids = reader.queries.iter().filter_map(find_base_id).chain([snapshot_id]);
        let image = get_image(snapshot_id);
        let blocks = query.get_blocks();
        match (result, find_base_id(query)) {
            (Ok(IoOutput::Data(segments)), _) if segments.concat() == get_image_bytes(image, blocks.clone()) => {
                Ok("compared_snapshot_reads")
            }
            (Ok(IoOutput::Allocation(extents)), None) => {
                check_extents(&extents, blocks.start, image, &Image::new()).map(|()| "compared_snapshot_reads")
            }
            (Ok(IoOutput::Allocation(extents)), Some(base_id)) => {
                check_extents(&extents, blocks.start, image, get_image(base_id)).map(|()| "compared_snapshot_changes")
            }
            (Ok(_), _) => Err("the data differs from the reference model".into()),
            (Err(IoError::SnapshotDeleted), _) if used_ids.any(|id| checker.deleted_ids.contains(id)) => {
                Ok("reads_of_deleted_snapshots")
            }
            (Err(IoError::VolumeDeleted), _) if !self.get_cluster_state().get_volumes().contains_key(volume_id) => {
                Ok("reads_of_deleted_snapshots")
            }
            (Err(IoError::Unreadable), _) if self.has_lost_last_table_page(*volume_id, &blocks) => {
                Ok("snapshot_reads_awaiting_forced_recovery")
            }
            (Err(error), _) => Err(error.to_string()),
        }
    }
}

/// A block that has data in either image must be marked exactly if its versions differ.
fn check_extents(extents: &[Extent], first_block: u64, image: &Image, base: &Image) -> Result<(), String> {
    let mut blocks = first_block..first_block;
    for Extent { length, has_data } in extents {
        blocks = blocks.end..blocks.end + length / BLOCK_BYTES;
        let mut data_blocks = image.range(blocks.clone()).chain(base.range(blocks.clone())).map(|(block, _)| block);
        if let Some(block) = data_blocks.find(|block| (image.get(block) != base.get(block)) != *has_data) {
            return Err(format!("block={block} is reported with has_data={has_data}"));
        }
    }
    Ok(())
}
