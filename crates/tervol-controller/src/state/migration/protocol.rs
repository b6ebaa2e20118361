//! Conversions of the protocol types in the state.

use tervol_legacy_state as legacy;
use tervol_protocol::*;

use super::convert::*;

convert_newtypes! {
    AttachmentGeneration, BootId, ClusterId, ConfigVersion, Digest, DiskId, Epoch, GatewayId, Lsn, ReplicaId, Revision,
    ServerId, SessionId, SnapshotId, TimelineId, VolumeId,
}

convert_structs! {
    Attachment { gateway_id, generation };

    CloneOrigin { volume_id, snapshot_id };

    Damage { blocks, snapshot_ids };

    ForcedRecovery { epoch, position, damage };

    GatewayInstance { installation_id, kernel_boot_id };

    InventoryEntry {
        replica_id, volume_id, volume_name, sealed_epoch, can_vote, applied, last_position, size_bytes,
        attachment_generation, has_image, config, config_revision, has_unfinished_import, membership, timeline_id,
    } added { lineage_id: tervol_protocol::LineageId::MIGRATED, uncommitted_snapshot_ids: Vec::new() };

    IoLimits { max_iops, max_bytes_per_second, is_sharing_disabled };

    Learner { location, session_id, source, recopy_regions } added { was_member: true, is_disk_current: false, can_rejoin: false };

    Member { location, has_vote };

    Position { epoch, lsn };

    Primary { replica_id, boot_id };

    Proof { replica_id, session, base_lsn, target_lsn, digest };

    Registration {
        nonce, boot_id, name, address, host, rack, disk_id, boot_generation, recent_boot_ids, wal_positions,
        capacity_bytes, free_bytes, shards,
    } added { kernel_boot_id: None, pool: Default::default(), zone: Default::default() };

    ReplicaLocation { replica_id, server_id, address };

    Revocation { holder, min_serial, version } added { reserved_serial: 0 };

    Session { epoch, id };

    ShardBoots { boot_generation, recent_boot_ids };

    ShardOptions { count, min_replica_count };

    ShardRegistration { options, further_boots };

    SnapshotOperation { id, action };

    StoredMembership { epoch, primary_id, member_ids, learner_ids } added { held_regions: HeldRegions::default() };

    Takeover { standby_generation, generation };

    VolumeConfig {
        cluster_id, volume_id, name, size_bytes, pending_size_bytes, limits, revision, epoch, config_version, primary,
        is_new, members, learners, retiring_member, attachment, standby, takeover, recovery, snapshot_operation,
        readers, origin, ancestor_ids, sharing, has_failed_proof, is_multi_writer, has_rebuild_priority, writer,
        standby_writer, timeline_id, has_unfinished_import,
    } removed { disputes } added {
        lineage_id: tervol_protocol::LineageId::MIGRATED,
        has_had_fence: false,
        creation_unix_milliseconds: None,
        labels: Labels::new(),
        pool: Default::default(),
        retained_replicas: Vec::new(),
        held_regions: super::disputes::convert_regions(&disputes),
        resolution: super::disputes::convert_decisions(&disputes),
    };
}

convert_enums! {
    DelayCause { DiskWrite, DiskRead, Link, PacketLoss, Processor };

    Sharing { Image, OrphanedImage, NoImage, Flattened };

    SnapshotAction { Create(value), Delete(value), Rollback(value), Synchronize };
}

impl Convert<VolumeName> for String {
    fn convert(self) -> VolumeName {
        VolumeName::from_legacy_name(&self)
    }
}

impl Convert<WalPositions> for legacy::WalPositions {
    fn convert(self) -> WalPositions {
        std::iter::once(self.first).chain(self.further).collect()
    }
}

impl Convert<SnapshotRef> for legacy::SnapshotId {
    fn convert(self) -> SnapshotRef {
        const IMAGE_FLAG: u64 = 1 << 63;
        let id = SnapshotId(self.0 & !IMAGE_FLAG);
        if self.0 & IMAGE_FLAG == 0 { SnapshotRef::Named(id) } else { SnapshotRef::CloneImage(id) }
    }
}
