//! Converts the shard of a stopped server, as far as that needs no peer.
//!
//! It applies no record and keeps each replica's `ChecksumPhase`, so the volume still has to compare its members. It consists of
//! one boot, table merges and checkpoints, so a crash at any point leaves a shard that another run opens.

use std::rc::Rc;

use futures::future::join_all;
use tervol_protocol::{BootId, ReplicaId};

use crate::disk::DiskQueue;
use crate::error::{ReadError, StoreError};
use crate::frame::FormatVersion;
use crate::manifest::Manifest;
use crate::migration::FrameDecoders;
use crate::options::StoreOptions;
use crate::recovery::{LoadedStore, is_unformatted};
use crate::replica::DiskReplica;
use crate::store::Store;

/// Each holds up to 1 MiB of data.
const CONCURRENT_REGION_COUNT: usize = 32;

#[derive(Debug, thiserror::Error)]
pub enum ConversionRefusal {
    #[error(transparent)]
    Store(#[from] StoreError),
    /// A boot would quarantine replicas or mark them as suspect, although the cause may be transient.
    #[error(
        "the shard is damaged: {description}. Check the disk. If the damage is permanent, pass --record-damage, and the server's peers repair it"
    )]
    Damaged { description: String },
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConversionSummary {
    /// The data that has got full checksums.
    pub converted_bytes: u64,
    /// The replicas that need their peers before all their regions can be converted, with the count of those regions.
    pub unconverted_replicas: Vec<(ReplicaId, u64)>,
}

/// A loaded shard whose files have not been changed.
pub struct PendingConversion(LoadedStore);

impl PendingConversion {
    /// Returns `None` if nothing in the shard has an earlier format. Changes no file.
    pub async fn load(
        disk: DiskQueue,
        options: StoreOptions,
        records_damage: bool,
    ) -> Result<Option<Self>, ConversionRefusal> {
        if is_unformatted(&disk).await? {
            return Ok(None);
        }
        let loaded = LoadedStore::load(disk.clone(), options, FrameDecoders::ALL_RELEASES).await?;
        let files = disk.list_files().await?.into_iter().collect();
        let has_old_log = match Manifest::read(&disk, &files, Manifest::decode_body).await {
            Ok((manifest, _)) => manifest.needs_unsalted_batches(),
            Err(StoreError::UnsupportedVersion { .. }) => true,
            Err(error) => return Err(error.into()),
        };
        let replicas = &loaded.engine.context.replicas;
        let has_old_checksums = |replica: &Rc<DiskReplica>| replica.read_state(|state| state.map.is_converting());
        if !has_old_log
            && !replicas.list_all().iter().any(|replica| has_old_index(replica))
            && !replicas.list_public().iter().any(has_old_checksums)
        {
            return Ok(None);
        }
        match loaded.damage.first().filter(|_| !records_damage) {
            Some(damage) => Err(ConversionRefusal::Damaged { description: damage.to_string() }),
            None => Ok(Some(Self(loaded))),
        }
    }

    pub fn get_wal_bytes(&self) -> u64 {
        self.0.engine.context.wal.get_status().capacity_bytes
    }

    /// From its first write on, the releases before 0.3.0 refuse the shard.
    pub async fn start_boot(self, boot_id: BootId) -> Result<Store, StoreError> {
        self.0.start_boot(boot_id).await?;
        Ok(Store::from_loaded(self.0).0)
    }
}

/// The files of a quarantined replica never change.
fn has_old_index(replica: &DiskReplica) -> bool {
    !replica.is_quarantined() && replica.get_index_extent().format_version < FormatVersion::CURRENT
}

impl Store {
    /// Returns the sum of [`Self::count_unconverted_regions`] over all replicas.
    pub fn count_all_unconverted_regions(&self) -> u64 {
        let replicas = self.engine.context.replicas.list_public();
        replicas.iter().map(|replica| self.count_unconverted_regions(replica.get_public_id())).sum()
    }

    /// Resolves when the result is durable. The store must run, and get no other call that changes it. Waits while the disk is full.
    pub async fn convert_shard(self) -> ConversionSummary {
        let (replicas, checkpointer) = (&self.engine.context.replicas, &self.engine.checkpointer);
        let mut summary = ConversionSummary::default();
        for replica in replicas.list_public() {
            summary.converted_bytes += self.convert_replica(&replica).await;
            let replica_id = replica.get_public_id();
            let region_count = self.count_unconverted_regions(replica_id);
            summary.unconverted_replicas.extend((region_count > 0).then_some((replica_id, region_count)));
        }
        for replica in replicas.list_all() {
            if has_old_index(&replica) {
                checkpointer.request_index_rewrite(&replica).await;
            }
        }
        join_all(replicas.list_all().iter().map(|replica| checkpointer.request_checkpoint(replica))).await;
        // Moves the WAL's tail past the old batches.
        self.engine.manifest.commit_manifest().await;
        summary
    }

    /// Returns the bytes of data that it has read. It skips a replica that has no vote.
    async fn convert_replica(&self, replica: &Rc<DiskReplica>) -> u64 {
        let context = &self.engine.context;
        let can_vote = replica.read_state(|state| state.can_convert_offline());
        let count_regions = || replica.read_state(|state| state.map.count_unconverted_regions());
        let (mut converted_bytes, mut failure_count) = (0, 0);
        // Failed regions are retried cyclically after all others, so this ends when each remaining one has failed in a row.
        while can_vote && failure_count < count_regions() {
            context.runtime.wait_until(|| !context.space.is_disk_full()).await;
            match self.engine.converter.convert_next_regions(replica, CONCURRENT_REGION_COUNT).await {
                Ok(Some(read_bytes)) => (converted_bytes, failure_count) = (converted_bytes + read_bytes, 0),
                Ok(None) | Err(ReadError::Damaged { .. }) => failure_count += 1,
                Err(_) => break,
            }
        }
        converted_bytes
    }
}
