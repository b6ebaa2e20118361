//! One cluster's side of each mirror.
//!
//! Only the roles `Source` and `Promoted` admit guests. A standby's volumes are incomplete, as during an import, so that even a
//! controller recovery without a directory admits no guest to the middle of a round. They become complete only together, and
//! only with the content of `MirrorRecord::round`. See `journal/mirroring.md`.

mod restrictions;
mod status;
mod transitions;
mod validation;

use std::collections::{BTreeMap, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_api::{MirrorRole, MirrorRound, MirrorSettings};
use tervol_protocol::VolumeId;

use super::{ClusterState, SnapshotRecord, Transaction, VolumeRecord};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct Mirrors {
    #[n(0)]
    records: BTreeMap<String, MirrorRecord>,
    #[n(1)]
    names_by_volume: BTreeMap<VolumeId, String>,
    /// The idempotency tokens of the last steps of rounds, newest first.
    #[n(2)]
    pub round_tokens: VecDeque<u64>,
}

/// Forgets the tokens beyond `capacity`. A late repetition of a round's request is refused or harmless, and endless rounds would
/// fill the filter of expired tokens.
pub(super) fn push_round_token(history: &mut VecDeque<u64>, capacity: usize, token: u64) {
    history.push_front(token);
    history.truncate(capacity);
}

/// `tervol_api::MirrorStatus` describes the fields that it shares.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct MirrorRecord {
    #[n(0)]
    name: String,
    #[n(1)]
    mirror_id: u64,
    #[n(2)]
    generation: u64,
    #[n(3)]
    revision: u64,
    #[n(4)]
    role: MirrorRole,
    #[n(5)]
    is_split: bool,
    #[n(6)]
    peer_cluster_id: String,
    #[n(7)]
    settings: MirrorSettings,
    #[n(8)]
    volume_ids: Vec<VolumeId>,
    #[n(9)]
    round: Option<MirrorRound>,
    #[n(10)]
    round_unix_milliseconds: u64,
    #[n(11)]
    open_round: Option<OpenRound>,
    /// A volume with this `import_token` has the content of `round`, once its pending rollback has ended. Every kind of recovery
    /// changes a volume's token.
    #[n(12)]
    clean_token: Option<u64>,
    /// Whether the members may lack the mark of an incomplete volume, because no round has been committed since a reversal.
    #[n(13)]
    is_mark_unconfirmed: bool,
    #[n(14)]
    failure: Option<String>,
    #[n(15)]
    is_forced: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
struct OpenRound {
    #[n(0)]
    import_token: u64,
    #[n(1)]
    snapshot_name: String,
    /// Only tells other processes whether to wait. No safety rule depends on it.
    #[n(2)]
    renewal_unix_milliseconds: u64,
}

impl MirrorRecord {
    pub(crate) fn is_mark_unconfirmed(&self) -> bool {
        self.is_mark_unconfirmed
    }

    fn is_round_open(&self, import_token: u64) -> bool {
        self.open_round.as_ref().is_some_and(|round| round.import_token == import_token)
    }

    fn is_volume_clean(&self, volume: &VolumeRecord) -> bool {
        self.clean_token.is_some() && volume.import_token == self.clean_token
    }

    fn find_round_snapshot<'a>(&self, volume: &'a VolumeRecord) -> Option<&'a SnapshotRecord> {
        find_snapshot_of_round(self.round.as_ref()?, volume)
    }
}

/// The resolution of a divergence renews a `content_id`, because it may change the snapshot's content.
fn find_snapshot_of_round<'a>(round: &MirrorRound, volume: &'a VolumeRecord) -> Option<&'a SnapshotRecord> {
    let expected = round.snapshots.iter().find(|snapshot| snapshot.volume_id == volume.config.volume_id)?;
    let snapshot = volume.registry.find_snapshot(&round.snapshot_name)?;
    ((snapshot.id.0, snapshot.content_id) == (expected.snapshot_id, expected.content_id)).then_some(snapshot)
}

impl Mirrors {
    fn insert_record(&mut self, record: MirrorRecord) {
        self.names_by_volume.extend(record.volume_ids.iter().map(|volume_id| (*volume_id, record.name.clone())));
        self.records.insert(record.name.clone(), record);
    }

    fn remove_record(&mut self, name: &str) {
        for volume_id in self.records.remove(name).into_iter().flat_map(|record| record.volume_ids) {
            self.names_by_volume.remove(&volume_id);
        }
    }

    pub(super) fn list_records(&self) -> Vec<MirrorRecord> {
        self.records.values().cloned().collect()
    }
}

impl ClusterState {
    pub(crate) fn find_mirror(&self, name: &str) -> Option<&MirrorRecord> {
        self.mirrors.records.get(name)
    }

    fn find_volume_mirror(&self, volume_id: VolumeId) -> Option<&MirrorRecord> {
        self.find_mirror(self.mirrors.names_by_volume.get(&volume_id)?)
    }

    pub(crate) fn list_mirror_volume_names(&self, name: &str) -> Vec<String> {
        let volume_ids = self.find_mirror(name).into_iter().flat_map(|mirror| &mirror.volume_ids);
        volume_ids.filter_map(|id| self.find_live_volume(*id)).map(|volume| volume.config.name.to_string()).collect()
    }

    /// Iterates over the mirror's volumes that are smaller than their entry of `size_bytes`, each with that entry.
    pub(crate) fn iter_mirror_growths<'a>(
        &'a self,
        name: &str,
        size_bytes: &'a [u64],
    ) -> impl Iterator<Item = (&'a VolumeRecord, u64)> {
        let volume_ids = self.find_mirror(name).into_iter().flat_map(|mirror| &mirror.volume_ids);
        (volume_ids.zip(size_bytes).filter_map(|(id, size_bytes)| Some((self.find_live_volume(*id)?, *size_bytes))))
            .filter(|(volume, size_bytes)| *size_bytes > volume.config.get_target_size_bytes())
    }

    /// Returns whether the volume has a snapshot operation or a resize in progress.
    pub(crate) fn is_volume_changing(&self, volume: &VolumeRecord) -> bool {
        let config = &volume.config;
        config.is_new
            || config.snapshot_operation.is_some()
            || self.get_confirmed_size_bytes(config) < config.get_target_size_bytes()
    }
}

impl Transaction<'_> {
    pub(super) fn import_mirrors(&mut self, records: &[MirrorRecord]) -> Option<()> {
        self.state.validate_recovery_start().ok()?;
        for record in records {
            self.state.mirrors.insert_record(MirrorRecord { open_round: None, clean_token: None, ..record.clone() });
        }
        Some(())
    }
}
