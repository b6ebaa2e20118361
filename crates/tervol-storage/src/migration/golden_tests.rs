//! Fixes the bytes of each structure of the current version, with every variant and distinct field values.
//!
//! A change of a released version needs a new version and a conversion. Until the release, `TERVOL_UPDATE_GOLDEN=1` rewrites
//! the files in `tests/golden`.

use std::sync::Arc;

use bytes::Bytes;
use roaring::RoaringBitmap;
use tervol_protocol::encoding::encode_tagged;
use tervol_protocol::*;

use super::all_releases::{decode_manifest, decode_wal_batch};
use super::decode_index_items;
use crate::frame::{FormatVersion, FrameChecksum, FrameKey, FrameLocation, HEADER_SIZE};
use crate::index::IndexItem;
use crate::manifest::*;
use crate::map::{DeltaCounts, FrameReference, GroupContent, GroupSummary, LayerRegions, MapChange, MapSummary};
use crate::metadata::{CloneSource, ReplicaCondition, ReplicaMetadata};
use crate::replica::IndexExtent;
use crate::space::{AllocationChanges, AllocationSummary};
use crate::table::{
    ALL_INDEXES, DataVersion, EncodedPage, PageLocation, PageReference, SplitPolicy, StoredChecksum, Tombstone,
    VersionSet,
};
use crate::wal::{EntryId, Piece, RedirectedWrite, WalBatch, WalEntry, WalTicket};

const VERSION: FormatVersion = FormatVersion::CURRENT;
const POSITION: Position = Position { epoch: Epoch(3), lsn: Lsn(300) };
const TIMELINE_POSITION: TimelinePosition = TimelinePosition { revision: Revision(21), timeline_id: TimelineId(22) };
const CONTROLLER_POSITION: ControllerPosition =
    ControllerPosition { cluster_id: ClusterId(23), position: TIMELINE_POSITION, stopped_boot_id: None };
const FRAME_CHECKSUM: FrameChecksum = FrameChecksum(*b"checksum");
const BLOCK_CHECKSUM: BlockChecksum = BlockChecksum(*b"a block checksum");
const STORED_CHECKSUMS: [StoredChecksum; 2] = [StoredChecksum::Full(BLOCK_CHECKSUM), StoredChecksum::CrcOnly(*b"CRC!")];
const LOCATION: FrameLocation = FrameLocation { offset: 500, length: 60, checksum: FRAME_CHECKSUM };
const TOMBSTONE: Tombstone =
    Tombstone { stamp: Lsn(200), first_index: 4, last_index: 9, is_logged: true, generation: 0 };

/// `convert_bytes` decodes its argument, and encodes the result again.
fn check_golden_bytes(name: &str, bytes: &[u8], convert_bytes: impl Fn(&[u8]) -> Vec<u8>) {
    let path = format!("{}/tests/golden/{name}-{}.hex", env!("CARGO_MANIFEST_DIR"), VERSION.0);
    let format_line = |line: &[u8]| line.iter().map(|byte| format!("{byte:02x}")).collect::<String>() + "\n";
    let text: String = bytes.chunks(32).map(format_line).collect();
    if std::env::var_os("TERVOL_UPDATE_GOLDEN").is_some() {
        std::fs::write(&path, &text).unwrap();
    }
    assert_eq!(text, std::fs::read_to_string(&path).unwrap(), "the stored format differs from path={path}");
    assert_eq!(convert_bytes(bytes), bytes);
}

fn encode_compact(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn create_records() -> Vec<Arc<Record>> {
    let payload = Payload { data: Bytes::from_static(b"data"), checksums: vec![BLOCK_CHECKSUM] };
    let content = DigestScope::Content { regions: 1..2, watermark: Lsn(3) };
    let bodies = [
        RecordBody::EpochStart,
        RecordBody::Write { first_block: 1000, payload },
        RecordBody::Trim { blocks: vec![1..2, 5..9] },
        RecordBody::Attach { generation: AttachmentGeneration(31) },
        RecordBody::Resize { size_bytes: 1 << 40 },
        RecordBody::Digest { audience: DigestAudience::Learner(SessionId(32)), scope: content },
        RecordBody::Digest { audience: DigestAudience::Members, scope: DigestScope::Barrier },
        RecordBody::Digest { audience: DigestAudience::Members, scope: DigestScope::TableScan },
        RecordBody::Omitted,
        RecordBody::CreateSnapshot { id: SnapshotId(33) },
        RecordBody::DeleteSnapshot { id: SnapshotRef::Named(SnapshotId(34)) },
        RecordBody::DeleteSnapshot { id: SnapshotRef::CloneImage(SnapshotId(35)) },
        RecordBody::Rollback { id: SnapshotId(33) },
        RecordBody::SetChecksumPhase(ChecksumPhase::Converted),
    ];
    let create_record = |(lsn, body)| Arc::new(Record { position: Position { lsn: Lsn(lsn), ..POSITION }, body });
    (200..).zip(bodies).map(create_record).collect()
}

fn create_redirected_write() -> Arc<RedirectedWrite> {
    Arc::new(RedirectedWrite {
        position: POSITION,
        lineage_id: LineageId(41),
        first_block: 42,
        checksums: STORED_CHECKSUMS.into(),
        pieces: vec![Piece::Inline(Bytes::from_static(b"data")), Piece::Chunk(43), Piece::Part(44)],
    })
}

fn create_header() -> ReplicaHeader {
    let membership = StoredMembership {
        epoch: Epoch(4),
        primary_id: Some(ReplicaId(11)),
        member_ids: vec![ReplicaId(11), ReplicaId(12)],
        learner_ids: vec![ReplicaId(13)],
        held_regions: HeldRegions::from_iter([HeldRange { regions: 8..9, cause: HoldCause::RelatedVolume }]),
    };
    let mut unreported_regions = HeldRegions::default();
    let replica_groups = vec![vec![ReplicaId(11)], vec![ReplicaId(12)]];
    unreported_regions.insert_range(HeldRange { regions: 1..2, cause: HoldCause::Divergence { replica_groups } });
    unreported_regions.insert_range(HeldRange { regions: 5..6, cause: HoldCause::RelatedVolume });
    ReplicaHeader {
        cluster_id: ClusterId(u64::MAX),
        volume_id: VolumeId(10),
        volume_name: "db".into(),
        sealed_epoch: Epoch(5),
        matched_epoch: Epoch(3),
        is_suspect: true,
        config_position: TIMELINE_POSITION,
        has_unfinished_import: false,
        membership: Some(Box::new(membership)),
        epoch_history: [Position::default(), POSITION].into_iter().collect(),
        unreported_regions,
        stopped_boot_id: None,
    }
}

fn create_metadata(condition: ReplicaCondition) -> ReplicaMetadata {
    let image = Snapshot { id: SnapshotRef::CloneImage(SnapshotId(7)), lsn: Lsn(100), size_bytes: 4096 };
    let catalog = Arc::new(SnapshotCatalog::from_image(image));
    let mut volume_state = VolumeState { catalog, lineage_id: LineageId(41), ..VolumeState::default() };
    create_records().iter().for_each(|record| volume_state.apply_record(record));
    ReplicaMetadata {
        replica_id: ReplicaId(13),
        header: create_header(),
        coverage: Coverage {
            is_old_data_trusted: false,
            session: Session { epoch: Epoch(2), id: SessionId(14) },
            verified_region: 15,
            verified_watermarks: vec![Watermark { end_region: 16, lsn: Lsn(17) }],
            copied_watermarks: vec![Watermark { end_region: 18, lsn: Lsn(19) }],
            is_complete: false,
        },
        applied: POSITION,
        volume_state,
        source: Some(CloneSource {
            id: ReplicaId(6),
            stamps: Arc::new(StampSet::from_ranges(vec![(Lsn(1), Lsn(100))])),
        }),
        is_retired: true,
        condition,
    }
}

fn create_data_versions() -> Vec<DataVersion> {
    let [full, crc_only] = STORED_CHECKSUMS;
    vec![
        DataVersion { stamp: Lsn(250), address: 700, checksum: full, index: 1, is_logged: true },
        DataVersion { stamp: Lsn(150), address: 701, checksum: crc_only, index: 2, is_logged: false },
    ]
}

fn create_changes() -> impl Iterator<Item = MapChange> {
    let changes = [
        MapChange::ClearGroup,
        MapChange::SetHome { stamp: Lsn(51), chunk: 52 },
        MapChange::SetPage { stamp: Lsn(53), first_page: 54, page_count: 2, checksum: FRAME_CHECKSUM },
        MapChange::InsertTombstone(TOMBSTONE),
    ];
    changes.into_iter().chain(create_data_versions().into_iter().map(MapChange::InsertData))
}

#[test]
fn keep_frame_bytes() {
    let key = FrameKey { magic: *b"TVIX", salt: [1, 2, 3, 4] };
    let build_frame = |body: &[u8]| key.build_frame(body)[..HEADER_SIZE + body.len()].to_vec();
    check_golden_bytes("frame", &build_frame(b"body"), |bytes| build_frame(key.parse_frame(bytes).unwrap().1));
}

#[test]
fn keep_manifest_bytes() {
    let checkpoint = StoredCheckpoint {
        metadata: create_metadata(ReplicaCondition::Quarantined),
        index_extent: IndexExtent {
            generation: 1,
            length: 4 << 12,
            log_offset: 1 << 12,
            checkpoint_offset: 3 << 12,
            base_length: 2 << 12,
            log_checksum: FRAME_CHECKSUM,
            format_version: FormatVersion::V5,
        },
        covered_snapshot_lsns: [Lsn(100)].into(),
        mark_generations: None,
        cloned_snapshot_lsns: [Lsn(209)].into(),
    };
    let last_entry = EntryId { boot_generation: 2, ticket: WalTicket(61) };
    let contents =
        [ManifestContent::Checkpoint(Box::new(checkpoint)), ManifestContent::Deleted { expiry_position: Some(62) }];
    let manifest = Manifest {
        sequence: 63,
        disk_id: DiskId(64),
        recent_boot_ids: vec![BootId(65), BootId(66)],
        wal_bytes: 1 << 20,
        wal_tail: 1 << 13,
        wal_segments: vec![WalSegment {
            boot_generation: 2,
            positions: 1 << 12..1 << 14,
            follows_damage: true,
            boot_id: Some(BootId(65)),
        }],
        replicas: (13..).map(ReplicaId).zip(contents.map(|content| ManifestEntry { last_entry, content })).collect(),
        retired_ids: [ReplicaId(13)].into(),
        scrub_position: ScrubPosition { volume_id: VolumeId(67), region: 68 },
        controller_record: Some(ControllerRecord { entry_id: last_entry, position: CONTROLLER_POSITION }),
    };
    check_golden_bytes("manifest", &encode_tagged(&manifest), |bytes| {
        encode_tagged(&decode_manifest(VERSION, bytes).unwrap())
    });
}

#[test]
fn keep_wal_batch_bytes() {
    let entries = [
        WalEntry::Create(Box::new(create_metadata(ReplicaCondition::Intact))),
        WalEntry::Header(Box::new(create_header())),
        WalEntry::Truncate { last_lsn: Lsn(71) },
        WalEntry::Commit { lsn: Lsn(72) },
        WalEntry::Reset,
        WalEntry::Delete,
        WalEntry::Retire,
        WalEntry::AppendRedirected(create_redirected_write()),
        WalEntry::ControllerPosition(CONTROLLER_POSITION),
    ];
    let entries = entries.into_iter().chain(create_records().into_iter().map(WalEntry::Append));
    let entries = entries.map(|entry| (ReplicaId(13), entry)).collect();
    let batch = WalBatch { durable_position: 1 << 12, first_ticket: WalTicket(73), entries };
    check_golden_bytes("wal-batch", &encode_compact(&batch), |bytes| {
        encode_compact(&decode_wal_batch(VERSION, bytes).unwrap())
    });
}

/// A frame of free slots is one of the same bitmaps.
#[test]
fn keep_index_log_bytes() {
    let create_bitmap = |value: u32| RoaringBitmap::from([value]);
    let changes =
        [1, 3, 5].map(|unit| AllocationChanges { added: create_bitmap(unit), freed: create_bitmap(unit + 1) });
    let counts = DeltaCounts { region_count: 1, version_count: 2, tombstone_count: 3 };
    let items = vec![
        IndexItem::Root {
            layers: vec![LayerRegions { stamp: Lsn(81), regions: Arc::new(create_bitmap(82)) }],
            allocated_regions: create_bitmap(83),
            free_slots: [(84, LOCATION)].into(),
        },
        IndexItem::GroupFrames(vec![(85, LOCATION)]),
        IndexItem::Changes((0..).zip(create_changes()).collect()),
        IndexItem::GroupSummaries(vec![(85, GroupSummary { max_stamp: Lsn(86), counts, page_hash: Some([87; 16]) })]),
        IndexItem::Summary(Box::new(MapSummary {
            allocations: AllocationSummary { changes, end_slot: 88, used_slot_count: 89 },
            garbage_regions: create_bitmap(90),
            gap_regions: create_bitmap(91),
            table_version_count: 92,
            overwrite_count: 93,
            first_unconverted_region: Some(94),
        })),
        IndexItem::Record(create_records().remove(1)),
        IndexItem::RedirectedRecord(create_redirected_write()),
        IndexItem::GroupChecksums(vec![(85, FRAME_CHECKSUM)]),
        IndexItem::SlotChecksums(vec![(84, FRAME_CHECKSUM)]),
        IndexItem::FrameReferences(vec![FrameReference {
            index: 95,
            generation: 96,
            location: LOCATION,
            checksum: FRAME_CHECKSUM,
        }]),
    ];
    check_golden_bytes("index-log", &encode_compact(&items), |bytes| {
        encode_compact(&decode_index_items(VERSION, bytes).unwrap())
    });
}

#[test]
fn keep_group_bytes() {
    let mut group = GroupContent::default();
    create_changes().for_each(|change| group.apply_change(7, change));
    check_golden_bytes("group", &group.encode(), |bytes| GroupContent::decode(VERSION, bytes).unwrap().encode());
}

#[test]
fn keep_table_page_bytes() {
    let page = VersionSet { data_versions: create_data_versions(), tombstones: vec![TOMBSTONE], lost_lsn: Lsn(97) };
    check_golden_bytes("table-page", &page.encode(), |bytes| VersionSet::decode(VERSION, bytes).unwrap().encode());
}

#[test]
fn keep_split_table_page_bytes() {
    let page = VersionSet { data_versions: create_data_versions(), tombstones: vec![TOMBSTONE], lost_lsn: Lsn(97) };
    let head_stamps = StampSet::from_ranges(vec![(Lsn(1), page.data_versions[0].stamp)]).into();
    let policy = SplitPolicy { head_stamps, max_plain_page_count: 0 };
    let location = PageLocation { disk_id: DiskId(1), replica_id: ReplicaId(2), region: 3, first_page: 4 };
    let encode_page = |page: &VersionSet| {
        let mut bytes = vec![0; 256];
        EncodedPage::new(page, Some(&policy)).write_page(location, &mut bytes);
        bytes
    };
    let checksum = EncodedPage::new(&page, Some(&policy)).checksum;
    let reference = PageReference { location, checksum, max_stamp: page.get_max_stamp() };
    check_golden_bytes("split-table-page", &encode_page(&page), |bytes| {
        encode_page(&reference.decode_page(bytes, &ALL_INDEXES).unwrap())
    });
}
