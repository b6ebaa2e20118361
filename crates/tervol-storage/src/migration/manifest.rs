//! The manifests of versions 1 and 5. Version 5 has another `Header`, and is followed by a [`ManifestSuffix`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Deserialize;
use tervol_protocol::{BootId, DiskId, Lsn, ReplicaHeader, ReplicaId, VolumeId};

use super::index_log::FrameChecksum;
use super::metadata::{HeaderV1, HeaderV5, ReplicaMetadata};
use crate::frame::FormatVersion;
use crate::manifest::{self as current, ScrubPosition, StoredCheckpoint};
use crate::replica;
use crate::wal::{EntryId, WalTicket};

#[derive(Deserialize)]
pub(super) struct Manifest<Header> {
    sequence: u64,
    disk_id: DiskId,
    recent_boot_ids: Vec<BootId>,
    wal_bytes: u64,
    wal_tail: u64,
    wal_segments: Vec<WalSegment>,
    replicas: BTreeMap<ReplicaId, ManifestEntry<Header>>,
    retired_ids: BTreeSet<ReplicaId>,
}

#[derive(Default, Deserialize)]
pub(super) struct ManifestSuffix {
    covered_snapshot_lsns: BTreeMap<ReplicaId, BTreeSet<Lsn>>,
    log_checksums: BTreeMap<ReplicaId, FrameChecksum>,
    cloned_snapshot_lsns: BTreeMap<ReplicaId, BTreeSet<Lsn>>,
    scrub_volume_id: VolumeId,
    scrub_region: u64,
}

#[derive(Deserialize)]
struct WalSegment {
    boot_generation: u64,
    positions: Range<u64>,
    follows_damage: bool,
}

impl From<WalSegment> for current::WalSegment {
    fn from(WalSegment { boot_generation, positions, follows_damage }: WalSegment) -> Self {
        Self { boot_generation, positions, follows_damage, boot_id: None }
    }
}

#[derive(Deserialize)]
struct ManifestEntry<Header> {
    last_boot_generation: u64,
    last_ticket: u64,
    content: ManifestContent<Header>,
}

#[derive(Deserialize)]
enum ManifestContent<Header> {
    Checkpoint(Box<ReplicaMetadata<Header>>, IndexExtent),
    Deleted { expiry_position: Option<u64> },
}

#[derive(Deserialize)]
struct IndexExtent {
    generation: u64,
    length: u64,
    log_offset: u64,
    checkpoint_offset: u64,
    base_length: u64,
}

pub(super) fn convert_version_1(manifest: Manifest<HeaderV1>) -> current::Manifest {
    convert_manifest(manifest, ManifestSuffix::default(), FormatVersion::V1)
}

pub(super) fn convert_version_5((manifest, suffix): (Manifest<HeaderV5>, ManifestSuffix)) -> current::Manifest {
    convert_manifest(manifest, suffix, FormatVersion::V5)
}

fn convert_manifest<Header: Into<ReplicaHeader>>(
    old: Manifest<Header>,
    mut suffix: ManifestSuffix,
    version: FormatVersion,
) -> current::Manifest {
    let replicas = old.replicas.into_iter().map(|(id, entry)| (id, convert_entry(id, entry, &mut suffix, version)));
    current::Manifest {
        sequence: old.sequence,
        disk_id: old.disk_id,
        recent_boot_ids: old.recent_boot_ids,
        wal_bytes: old.wal_bytes,
        wal_tail: old.wal_tail,
        wal_segments: super::convert_elements(old.wal_segments),
        replicas: replicas.collect(),
        retired_ids: old.retired_ids,
        scrub_position: ScrubPosition { volume_id: suffix.scrub_volume_id, region: suffix.scrub_region },
        controller_record: None,
    }
}

fn convert_entry<Header: Into<ReplicaHeader>>(
    replica_id: ReplicaId,
    entry: ManifestEntry<Header>,
    suffix: &mut ManifestSuffix,
    version: FormatVersion,
) -> current::ManifestEntry {
    let content = match entry.content {
        ManifestContent::Checkpoint(metadata, extent) => {
            current::ManifestContent::Checkpoint(Box::new(StoredCheckpoint {
                metadata: (*metadata).into(),
                index_extent: replica::IndexExtent {
                    generation: extent.generation,
                    length: extent.length,
                    log_offset: extent.log_offset,
                    checkpoint_offset: extent.checkpoint_offset,
                    base_length: extent.base_length,
                    log_checksum: suffix.log_checksums.remove(&replica_id).unwrap_or_default().into(),
                    format_version: if extent.length == 0 { FormatVersion::CURRENT } else { version },
                },
                covered_snapshot_lsns: suffix.covered_snapshot_lsns.remove(&replica_id).unwrap_or_default(),
                cloned_snapshot_lsns: suffix.cloned_snapshot_lsns.remove(&replica_id).unwrap_or_default(),
                mark_generations: None,
            }))
        }
        ManifestContent::Deleted { expiry_position } => current::ManifestContent::Deleted { expiry_position },
    };
    let last_entry = EntryId { boot_generation: entry.last_boot_generation, ticket: WalTicket(entry.last_ticket) };
    current::ManifestEntry { last_entry, content }
}
