//! The connections that a client may be replacing. It resends their writes, whatever has happened to the volume since.

use minicbor::{Decode, Encode};
use tervol_protocol::{ExportIds, ExportMode, ExportName, Revision, VolumeConfig, WriterRecord};

/// The `first_revision` of the [`WriterRecord`] under which a connection could write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct WriterStamp(#[n(0)] pub Option<Revision>);

/// A connection that the client has not closed itself: one to the same export name, or a writable one to another name of the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LostConnection {
    pub ids: ExportIds,
    /// Whether neither its name nor the new one has IDs, so that the client cannot tell another volume from its own.
    pub requires_same_volume: bool,
    /// `None` if it was read-only.
    pub writer_stamp: Option<WriterStamp>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientHistory {
    /// They include the writable ones of its parent, and of the other forked workers of that.
    pub lost_connections: Vec<LostConnection>,
    /// Whether another client has used the token before cluster version 8, when the controllers could not record that.
    pub has_other_token_client: bool,
}

impl ClientHistory {
    /// Whether a process that writes under `name` is recorded and checked. A token or a generation reaches no volume that another
    /// writer has used since.
    pub(crate) fn is_enforced_for(name: &ExportName) -> bool {
        name.mode == ExportMode::Plain
            || name.find_lock_token().is_some() && name.ids.is_none_or(|ids| ids.instance_id.is_none())
    }

    /// Whether the volume with `ids` has replaced that of a lost connection.
    pub(crate) fn is_volume_replaced(&self, ids: ExportIds) -> bool {
        self.lost_connections.iter().any(|lost| lost.requires_same_volume && !lost.ids.has_same_volume(ids))
    }

    /// Whether another writer or a rollback has followed the client's writes. The client is not in `record`.
    pub(crate) fn is_superseded(&self, config: &VolumeConfig, record: &WriterRecord) -> bool {
        // A handoff's destination that has had no writer continues the history of its source.
        let current_stamp = WriterStamp(record.first_revision.or(config.writer.first_revision));
        let has_other_stamp = |lost: &LostConnection| {
            lost.ids.has_same_volume(config.into()) && lost.writer_stamp.is_some_and(|stamp| stamp != current_stamp)
        };
        self.lost_connections.iter().any(has_other_stamp)
    }
}
