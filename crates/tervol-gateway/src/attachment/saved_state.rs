//! The part of an attachment that survives a restart of the gateway.

use minicbor::{Decode, Encode};
use tervol_protocol::{AttachmentGeneration, AttachmentToken, Position, Timestamp, VolumeConfig};

use super::{AttachedVolume, WriteAccess};
use crate::ClientId;
use crate::outputs::Outputs;
use crate::request_queue::SavedMutations;
use crate::timeouts::Timeouts;

/// What another process needs to continue an attachment.
#[derive(Encode, Decode)]
pub(crate) struct SavedAttachment {
    #[n(0)]
    config: VolumeConfig,
    #[n(1)]
    generation: AttachmentGeneration,
    #[n(2)]
    stream_sequence: u64,
    #[n(3)]
    last_saved: Position,
    #[n(4)]
    lock_token: Option<u64>,
    #[n(5)]
    write_access: WriteAccess,
    #[n(6)]
    replaced_token: Option<AttachmentToken>,
}

impl AttachedVolume {
    pub fn save_state(&self) -> SavedAttachment {
        SavedAttachment {
            config: self.config.clone(),
            generation: self.stream_id.generation,
            stream_sequence: self.stream_id.sequence,
            last_saved: self.last_saved,
            lock_token: self.lock_token,
            write_access: self.write_access.clone(),
            replaced_token: self.replaced_token,
        }
    }

    pub fn restore_state(now: Timestamp, saved: SavedAttachment, timeouts: Timeouts, outputs: &mut Outputs) -> Self {
        let mut volume = Self::new(now, saved.config, saved.generation, timeouts, outputs);
        volume.stream_id.sequence = saved.stream_sequence + 1;
        volume.last_saved = saved.last_saved;
        // The position of a former standby may precede its takeover.
        let has_taken_over = volume.config.takeover.is_some_and(|takeover| takeover.generation == saved.generation);
        volume.has_reply_as_holder = volume.is_holder() && !has_taken_over && saved.last_saved > Position::default();
        volume.lock_token = saved.lock_token;
        volume.write_access = saved.write_access;
        volume.write_access.restore_token_access();
        volume.replaced_token = saved.replaced_token;
        volume
    }

    pub fn save_mutations(&self, client_ids: &[ClientId]) -> SavedMutations {
        self.queue.save_mutations(client_ids)
    }

    pub fn restore_mutations(&mut self, saved: SavedMutations, client_ids: &[ClientId], outputs: &mut Outputs) {
        self.queue.restore_mutations(saved, client_ids, self.config.lineage_id, outputs);
        if !self.queue.is_empty() {
            self.start_takeover(outputs);
        }
    }
}

#[cfg(test)]
mod tests {
    use tervol_protocol::encoding::{decode_tagged_exact, encode_tagged};

    use super::*;

    #[test]
    fn keep_bytes_of_saved_attachment() {
        let config =
            encode_tagged(&VolumeConfig::new(Default::default(), Default::default(), "db".into(), 0, Vec::new()));
        let process = b"\x85\x01\x02\x03\x04\x05";
        let parts: [&[u8]; _] = [
            b"\x86",
            &config,
            b"\x01\x02\x82\x03\x04\x05\x83\x81",
            process,
            b"\x82\x07\x81",
            process,
            b"\xa1",
            process,
            b"\x06",
        ];
        let saved: SavedAttachment = decode_tagged_exact(&parts.concat()).unwrap();
        assert_eq!(
            (saved.generation.0, saved.stream_sequence, saved.last_saved.lsn.0, saved.lock_token),
            (1, 2, 4, Some(5))
        );
        assert_eq!(saved.write_access.get_disconnected_processes().first().unwrap().pid, 3);
        assert_eq!(saved.write_access.find_uncommitted_update(&saved.config.writer).unwrap().version, 7);
    }
}
