//! Changes and inspects the checksums in the store of a running server.

use std::ops::Range;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tervol_protocol::{
    BLOCK_SIZE, BlockVersions, Lsn, Payload, Record, RecordBody, ReplicaId, VolumeConfig, VolumeId, get_region_blocks,
};
use tervol_storage::{FileName, Store};

use super::Simulation;
use crate::audit::Audit;
use crate::{CrashKind, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_COUNT: usize = 60_000;

impl Simulation {
    pub(super) fn get_replica_store(&self, server: usize, volume: usize) -> (Store, ReplicaId) {
        let store = self.servers[server].find_store(self.get_volume_config(volume).volume_id).cloned();
        let replica = store.zip(self.find_replica_id(server, volume));
        replica.unwrap_or_else(|| panic!("server={server} runs no replica of volume={volume}"))
    }

    pub(super) fn resolve_store_future<Output>(
        &mut self,
        future: impl Future<Output = Output>,
    ) -> Result<Output, Violation> {
        let mut future = std::pin::pin!(future);
        for _ in 0..MAX_POLL_COUNT {
            if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return Ok(output);
            }
            self.run_for(POLL_INTERVAL)?;
        }
        panic!("a store future is pending after MAX_POLL_COUNT={MAX_POLL_COUNT} polls");
    }

    /// Durably flips a bit in the newest version of `block`, and gives it a valid checksum, as a software bug could.
    pub fn corrupt_block_undetectably(&mut self, server: usize, volume: usize, block: u64) -> bool {
        let (store, replica_id) = self.get_replica_store(server, volume);
        let lineage_id = self.get_volume_config(volume).lineage_id;
        let corruption = async {
            let versions = store.read_versions(replica_id, block..block + 1, Lsn(1)..=Lsn(u64::MAX)).await.ok()?;
            let mut data = versions.payload.data.to_vec();
            *data.iter_mut().nth_back(100)? ^= 1;
            store
                .restore_versions(replica_id, BlockVersions::new(versions.runs, data.into(), lineage_id), None)
                .await
                .ok()?;
            store.checkpoint(replica_id).await;
            Some(())
        };
        self.resolve_store_future(corruption) == Ok(Some(()))
    }

    /// Changes `block` without changing its CRC32C, which must be its only checksum.
    pub fn inject_crc_collision(&mut self, server: usize, volume: usize, block: u64) {
        self.checker.has_injected_divergence = true;
        self.tolerate_corruption(server);
        assert!(self.corrupt_block_keeping_crc(server, volume, block), "block={block} is not in a data file");
    }

    /// Logs a write that does not match its checksum, as if memory had failed after its verification. The volume must be idle, and
    /// the server must then be restarted.
    pub fn append_corrupt_record(&mut self, server: usize, volume: usize) -> Result<(), Violation> {
        let (store, replica_id) = self.get_replica_store(server, volume);
        let mut position = self.inspect_replica(server, volume).expect("the replica runs").last_position;
        position.lsn = position.lsn.next();
        let payload = Payload { data: vec![1; BLOCK_SIZE].into(), checksums: vec![Default::default()] };
        store.append(replica_id, Record { position, body: RecordBody::Write { first_block: 0, payload } }.into());
        self.resolve_store_future(store.checkpoint(replica_id))
    }

    /// Makes all replicas in the shard of `volume` look as if they were just migrated from a format that stored only CRC32Cs.
    /// They must be idle, and the server must then be restarted.
    pub fn truncate_checksums(&mut self, server: usize, volume: usize) -> Result<(), Violation> {
        self.resolve_store_future(self.get_replica_store(server, volume).0.truncate_checksums())
    }

    /// Converts each region of the replica that has no damage, like `tervol-migrate`. The server's own conversion must be disabled.
    pub fn convert_checksums(&mut self, server: usize, volume: usize) -> Result<(), Violation> {
        let (store, replica_id) = self.get_replica_store(server, volume);
        for _ in 0..=store.count_unconverted_regions(replica_id) {
            self.resolve_store_future(store.clone().convert_next_region(replica_id)).map(drop)?;
        }
        Ok(())
    }

    /// Runs the workload for a while, truncates all checksums, and restarts the servers, whose conversion must be disabled.
    pub(crate) fn migrate_cluster(&mut self, conversion_bytes_per_second: u64) -> Result<(), Violation> {
        self.start_workload();
        self.run_for(self.config.failure_timeout)?;
        self.stop_workload();
        self.run_for(10 * self.config.failure_timeout)?;
        for volume in 0..self.config.volume_count {
            self.list_members(volume).into_iter().try_for_each(|server| self.truncate_checksums(server, volume))?;
        }
        self.checker.is_migrated = true;
        self.config.scrub.conversion_bytes_per_second = conversion_bytes_per_second;
        (0..self.servers.len()).for_each(|server| self.restart_server(server, CrashKind::Process));
        Ok(())
    }

    /// Records the blocks whose data a misdirected write has replaced before the conversion. All generated blocks have one CRC32C.
    pub(super) fn record_crc_collisions(&mut self, server: usize, shard: usize, file: FileName, bytes: &Range<u64>) {
        if !self.checker.is_migrated || !matches!(file, FileName::Data { .. }) || self.is_server_converted(server) {
            return;
        }
        if let Ok(mut audit) = Audit::open(self.servers[server].disks[shard].content.clone(), &self.config.store) {
            self.checker.collision_blocks.extend(audit.list_blocks_in_range(file, bytes));
        }
    }

    /// Returns whether an audit's `difference` names a block of [`Self::record_crc_collisions`].
    pub(super) fn is_collision_difference(&self, volume_id: VolumeId, difference: &str) -> bool {
        let lineage_id = self.get_cluster_state().get_volumes().get(&volume_id).map(|record| record.config.lineage_id);
        let mut blocks = self.checker.collision_blocks.iter().filter(|(other_id, _)| Some(*other_id) == lineage_id);
        blocks.any(|(_, block)| difference.starts_with(&format!("block={block} ")))
    }

    /// Returns whether `violation` only says that the members or an audit have found blocks of [`Self::record_crc_collisions`].
    pub(crate) fn is_crc_collision(&self, violation: &Violation) -> bool {
        match violation {
            Violation::ReplicaDiffers { replica_id, difference, .. } => {
                let volume_id = self.checker.volume_ids.get(replica_id);
                volume_id.is_some_and(|volume_id| self.is_collision_difference(*volume_id, difference))
            }
            Violation::FalseDifference { volume_id, .. } => {
                let Some(record) = self.get_cluster_state().get_volumes().get(volume_id) else { return false };
                let VolumeConfig { lineage_id, held_regions, .. } = &record.config;
                let has_collision = |region: u64| {
                    let blocks = get_region_blocks(region..region + 1);
                    let keys = (*lineage_id, blocks.start)..(*lineage_id, blocks.end);
                    self.checker.collision_blocks.range(keys).next().is_some()
                };
                !held_regions.is_empty()
                    && held_regions.iter_ranges().flat_map(|range| range.regions.clone()).all(has_collision)
            }
            _ => false,
        }
    }

    /// Returns false while a store of the server is not open.
    fn is_server_converted(&self, server: usize) -> bool {
        self.iter_configs().all(|config| {
            let store = self.servers[server].find_store(config.volume_id);
            let mut locations = config.iter_locations().filter(|location| self.find_server(location) == server);
            locations
                .all(|location| store.is_some_and(|store| store.count_unconverted_regions(location.replica_id) == 0))
        })
    }

    pub fn count_crc_only_versions(&mut self, server: usize, volume: usize) -> Result<usize, Violation> {
        let (store, replica_id) = self.get_replica_store(server, volume);
        Ok(self.resolve_store_future(store.count_crc_only_versions(replica_id))?.expect("the table is intact"))
    }
}
