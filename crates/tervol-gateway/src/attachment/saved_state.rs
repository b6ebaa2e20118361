//! The part of an attachment that survives a restart of the gateway.

use tervol_protocol::{Position, StreamId, Timestamp, VolumeConfig, Writer};

use super::{AttachedVolume, WriteAccess};
use crate::outputs::Outputs;
use crate::timeouts::Timeouts;

/// What another process needs to continue an attachment.
#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct SavedAttachment {
    config: VolumeConfig,
    stream_id: StreamId,
    last_saved: Position,
    lock_token: Option<u64>,
    /// `None` in format 1.
    #[serde(deserialize_with = "tervol_protocol::decode_since_version_3")]
    absent_writers: Option<Vec<Writer>>,
}

impl AttachedVolume {
    pub fn save_state(&self) -> SavedAttachment {
        SavedAttachment {
            config: self.config.clone(),
            stream_id: self.stream_id,
            last_saved: self.last_saved,
            lock_token: self.lock_token,
            absent_writers: Some(self.write_access.list_writers_absent_after_restart()),
        }
    }

    pub fn restore_state(now: Timestamp, saved: SavedAttachment, timeouts: Timeouts, outputs: &mut Outputs) -> Self {
        let mut volume = Self::new(now, saved.config, saved.stream_id.generation, timeouts, outputs);
        volume.stream_id.sequence = saved.stream_id.sequence + 1;
        volume.last_saved = saved.last_saved;
        volume.lock_token = saved.lock_token;
        // The reload closes the connections over TLS, each of which has a lock token.
        let unrecorded_writer = saved.lock_token.map(|_| Writer::UNRECORDED);
        volume.write_access = WriteAccess::new(saved.absent_writers.unwrap_or(Vec::from_iter(unrecorded_writer)));
        volume
    }
}
