//! Keeps the retry of a snapshot request from being executed again after its token was forgotten.
//!
//! A controller recovery can lose tokens, and so has every release before cluster version 7. So a request states the `revision` that its client has
//! read before the first attempt. Whatever an attempt has done has a higher one.

use std::collections::VecDeque;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_api::ApiError;
use tervol_protocol::Revision;

use super::{SnapshotCommandKind, VolumeRecord};

const ROLLBACK_CAPACITY: usize = 256;

/// Empty below cluster version 7.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct RollbackHistory {
    /// The token of each rollback and the revision at its end, newest first.
    #[n(0)]
    entries: VecDeque<(u64, Revision)>,
    /// That of the last entry that was dropped.
    #[n(1)]
    forgotten_revision: Option<Revision>,
}

impl RollbackHistory {
    pub fn has_token(&self, token: u64) -> bool {
        self.entries.iter().any(|(other, _)| *other == token)
    }

    /// Returns the history of a volume whose rollbacks before `revision` are unknown.
    pub fn from_forgotten_revision(revision: Revision) -> Self {
        Self { entries: VecDeque::new(), forgotten_revision: Some(revision) }
    }

    pub fn record_rollback(&mut self, token: u64, revision: Revision) {
        self.entries.push_front((token, revision));
        if self.entries.len() > ROLLBACK_CAPACITY {
            self.forgotten_revision = self.entries.pop_back().map(|(_, revision)| revision);
        }
    }
}

impl VolumeRecord {
    /// Refuses a request for a volume or snapshot that is newer than `revision`, and a rollback that may have been executed.
    /// A snapshot that does not exist can only be that of the pending operation, or of a later one.
    pub fn validate_retry(
        &self,
        kind: SnapshotCommandKind,
        snapshot_name: &str,
        token: Option<u64>,
        revision: Option<u64>,
    ) -> Result<(), ApiError> {
        let (registry, volume) = (&self.registry, self.config.name.to_string());
        let is_newer = |id: u64| revision.is_some_and(|revision| id > revision);
        let is_rollback = matches!(kind, SnapshotCommandKind::Rollback | SnapshotCommandKind::ReversibleRollback);
        let forgotten_revision = registry.rollbacks.forgotten_revision.filter(|_| is_rollback && token.is_some());
        if token.is_some_and(|token| registry.has_completed(token)) {
            Ok(())
        } else if is_newer(self.config.volume_id.get_revision().0) {
            Err(ApiError::UnknownVolume { name: volume })
        } else if kind != SnapshotCommandKind::Create
            && is_newer(
                registry.find_snapshot(snapshot_name).map_or(registry.last_operation_id.0, |snapshot| snapshot.id.0),
            )
        {
            Err(ApiError::UnknownSnapshot { volume, name: snapshot_name.into() })
        } else if forgotten_revision.is_some_and(|forgotten| revision.is_some_and(|revision| revision < forgotten.0)) {
            let reason = format!(
                "volume {volume:?} has had over {ROLLBACK_CAPACITY} rollbacks or a controller recovery since the \
                 request's revision, so its idempotency_token may be that of a forgotten rollback"
            );
            Err(ApiError::MalformedRequest { reason })
        } else {
            Ok(())
        }
    }
}
