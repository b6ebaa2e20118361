//! The replica metadata of versions 1 and 5, which the manifest and the WAL hold.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use tervol_protocol::{
    self as current, AttachmentGeneration, ClusterId, Epoch, EpochHistory, LayerId, Lsn, ReplicaHeader, ReplicaId,
    Revision, Session, SessionId, StampSet, TimelineId, TimelinePosition, VolumeId,
};

use super::convert_elements;
use super::records::{Position, convert_snapshot_id};
use crate::metadata::{self, ReplicaCondition};

/// Starts a range of omitted epochs in `epoch_starts`. Its last entries have it too, if they encode evictions.
const GAP_EPOCH: Epoch = Epoch(u64::MAX);
const END_REGION: u64 = 1 << 24;
/// As the only watermark of a coverage, it marks a quarantined replica.
const QUARANTINE_WATERMARK: Watermark = Watermark { end_region: 0, lsn: Lsn(0) };

#[derive(Deserialize)]
pub(super) struct ReplicaMetadata<Header> {
    replica_id: ReplicaId,
    header: Header,
    coverage: Coverage,
    applied: Position,
    volume_state: VolumeState,
    source: Option<CloneSource>,
    is_retired: bool,
}

impl<Header: Into<ReplicaHeader>> From<ReplicaMetadata<Header>> for metadata::ReplicaMetadata {
    fn from(old: ReplicaMetadata<Header>) -> Self {
        let (condition, coverage) = match old.coverage.watermarks[..] {
            [QUARANTINE_WATERMARK] => (ReplicaCondition::Quarantined, current::Coverage::default()),
            _ => (ReplicaCondition::Intact, old.coverage.into()),
        };
        Self {
            replica_id: old.replica_id,
            header: old.header.into(),
            coverage,
            applied: old.applied.into(),
            volume_state: old.volume_state.into(),
            source: old.source.map(Into::into),
            is_retired: old.is_retired,
            condition,
        }
    }
}

#[derive(Deserialize)]
pub(super) struct HeaderV1 {
    cluster_id: ClusterId,
    volume_id: VolumeId,
    volume_name: String,
    sealed_epoch: Epoch,
    matched_epoch: Epoch,
    is_suspect: bool,
}

impl From<HeaderV1> for ReplicaHeader {
    fn from(
        HeaderV1 { cluster_id, volume_id, volume_name, sealed_epoch, matched_epoch, is_suspect }: HeaderV1,
    ) -> Self {
        let volume_name = tervol_protocol::VolumeName::from_legacy_name(&volume_name);
        Self { cluster_id, volume_id, volume_name, sealed_epoch, matched_epoch, is_suspect, ..Self::default() }
    }
}

#[derive(Deserialize)]
pub(super) struct HeaderV5 {
    prefix: HeaderV1,
    config_revision: Revision,
    config_timeline_id: u64,
    has_unfinished_import: bool,
    membership: Option<StoredMembership>,
    epoch_starts: Vec<Position>,
}

impl From<HeaderV5> for ReplicaHeader {
    fn from(old: HeaderV5) -> Self {
        Self {
            config_position: TimelinePosition {
                revision: old.config_revision,
                timeline_id: TimelineId(old.config_timeline_id),
            },
            has_unfinished_import: old.has_unfinished_import,
            membership: old.membership.map(|membership| Box::new(membership.into())),
            epoch_history: convert_epoch_starts(&old.epoch_starts),
            ..old.prefix.into()
        }
    }
}

/// Keeps the epochs after the last gap.
fn convert_epoch_starts(starts: &[Position]) -> EpochHistory {
    let newest_starts = starts.rsplit(|start| start.epoch == GAP_EPOCH).find(|run| !run.is_empty());
    newest_starts.unwrap_or_default().iter().map(|&start| current::Position::from(start)).collect()
}

#[derive(Deserialize)]
struct StoredMembership {
    epoch: Epoch,
    primary_id: Option<ReplicaId>,
    member_ids: Vec<ReplicaId>,
    learner_ids: Vec<ReplicaId>,
}

impl From<StoredMembership> for current::StoredMembership {
    fn from(StoredMembership { epoch, primary_id, member_ids, learner_ids }: StoredMembership) -> Self {
        Self { epoch, primary_id, member_ids, learner_ids, held_regions: current::HeldRegions::default() }
    }
}

#[derive(Deserialize)]
struct Coverage {
    session_epoch: Epoch,
    session_id: SessionId,
    verified_region: u64,
    /// The verified watermarks through the first that reaches `END_REGION`, and then the copied ones.
    watermarks: Vec<Watermark>,
    is_complete: bool,
}

impl From<Coverage> for current::Coverage {
    fn from(mut old: Coverage) -> Self {
        let last_index = old.watermarks.iter().position(|watermark| watermark.end_region >= END_REGION);
        let copied_watermarks = last_index.map(|index| old.watermarks.split_off(index + 1)).unwrap_or_default();
        Self {
            session: Session { epoch: old.session_epoch, id: old.session_id },
            verified_region: old.verified_region,
            verified_watermarks: convert_elements(old.watermarks),
            copied_watermarks: convert_elements(copied_watermarks),
            is_complete: old.is_complete,
            is_old_data_trusted: false,
        }
    }
}

#[derive(PartialEq, Deserialize)]
struct Watermark {
    end_region: u64,
    lsn: Lsn,
}

impl From<Watermark> for current::Watermark {
    fn from(Watermark { end_region, lsn }: Watermark) -> Self {
        Self { end_region, lsn }
    }
}

#[derive(Deserialize)]
struct VolumeState {
    size_bytes: u64,
    attachment_generation: AttachmentGeneration,
    /// By the last LSN of each layer.
    layers: BTreeMap<Lsn, Layer>,
    intervals: Vec<Interval>,
}

#[derive(Deserialize)]
struct Layer {
    parent: Option<Lsn>,
    snapshot: Option<Snapshot>,
}

#[derive(Deserialize)]
struct Interval {
    first: Lsn,
    last: Lsn,
    layer: Lsn,
}

impl From<VolumeState> for current::VolumeState {
    fn from(VolumeState { size_bytes, attachment_generation, layers, intervals }: VolumeState) -> Self {
        let catalog = current::SnapshotCatalog::from_layers(
            layers
                .into_iter()
                .map(|(lsn, layer)| (LayerId(lsn), layer.parent.map(LayerId), layer.snapshot.map(Into::into))),
            intervals.into_iter().map(|interval| (interval.first..=interval.last, LayerId(interval.layer))),
        );
        Self {
            size_bytes,
            attachment_generation,
            catalog: Arc::new(catalog),
            lineage_id: current::LineageId::MIGRATED,
            checksum_phase: current::ChecksumPhase::Migrated,
        }
    }
}

#[derive(Deserialize)]
struct Snapshot {
    id: u64,
    lsn: Lsn,
    size_bytes: u64,
}

impl From<Snapshot> for current::Snapshot {
    fn from(Snapshot { id, lsn, size_bytes }: Snapshot) -> Self {
        Self { id: convert_snapshot_id(id), lsn, size_bytes }
    }
}

#[derive(Deserialize)]
struct CloneSource {
    id: ReplicaId,
    stamps: Vec<(Lsn, Lsn)>,
}

impl From<CloneSource> for metadata::CloneSource {
    fn from(CloneSource { id, stamps }: CloneSource) -> Self {
        Self { id, stamps: Arc::new(StampSet::from_ranges(stamps)) }
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::{SnapshotId, SnapshotRef};

    use super::*;
    use crate::frame::decode_compact;

    const GAP: u64 = u64::MAX;
    const HIGH_BIT: u64 = 1 << 63;

    /// Encodes the metadata of a clone as version 5 does, and converts it.
    fn convert_metadata(epoch_starts: &[(u64, u64)], watermarks: &[(u64, u64)]) -> metadata::ReplicaMetadata {
        let header = ([1u64, 2], "db", [9u64, 9], false, [3u64, 4], false, None::<()>, epoch_starts);
        let coverage = ([9u64, 5], 0u64, watermarks, false);
        let layers = vec![(10, None, Some([HIGH_BIT | 7, 10, 4096])), (u64::MAX, Some(10u64), None)];
        let volume_state = ([4096u64, 0], layers, vec![[1, 10, 10], [11, u64::MAX, u64::MAX]]);
        let bytes = postcard::to_stdvec(&(6u64, header, coverage, [9u64, 99], volume_state, None::<()>, false));
        decode_compact::<ReplicaMetadata<HeaderV5>>(&bytes.unwrap()).unwrap().into()
    }

    #[test]
    fn convert_the_image_flag() {
        let image = convert_metadata(&[], &[]).volume_state.catalog.find_image().unwrap();
        assert_eq!((image.id, image.lsn), (SnapshotRef::CloneImage(SnapshotId(7)), Lsn(10)));
    }

    #[test]
    fn convert_the_quarantine_watermark() {
        let metadata = convert_metadata(&[], &[(0, 0)]);
        assert_eq!((metadata.condition, metadata.coverage), (ReplicaCondition::Quarantined, Default::default()));
        assert_eq!(convert_metadata(&[], &[(1, 0)]).condition, ReplicaCondition::Intact);
    }

    #[test]
    fn count_no_copied_watermark_as_verified() {
        let list_lsns = |watermarks| {
            let coverage = convert_metadata(&[], watermarks).coverage;
            [coverage.verified_watermarks, coverage.copied_watermarks]
                .map(|watermarks| Vec::from_iter(watermarks.iter().map(|watermark| watermark.lsn.0)))
        };
        assert_eq!(list_lsns(&[(4, 30), (current::END_REGION, 20), (8, 50), (END_REGION, 0)]), [[30, 20], [50, 0]]);
        assert_eq!(list_lsns(&[(4, 30)]), [vec![30], vec![]]);
    }

    /// Without its gap, an earlier epoch would seem to continue until the next entry.
    #[test]
    fn keep_only_the_epochs_after_the_last_gap() {
        let starts = [(1, 1), (GAP, 5), (4, 20), (GAP, 30), (8, 70), (9, 80), (GAP, HIGH_BIT | 6), (GAP, HIGH_BIT | 4)];
        for starts in [&starts[..], &starts[..6], &starts[4..], &starts[4..6]] {
            let history = convert_metadata(starts, &[]).header.epoch_history;
            let pairs: Vec<_> = history.get_starts().iter().map(|start| (start.epoch.0, start.lsn.0)).collect();
            assert_eq!(pairs, [(8, 70), (9, 80)]);
        }
    }
}
