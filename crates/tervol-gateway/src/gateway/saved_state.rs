//! Carries attachments from one gateway process to the next.
//!
//! The successor keeps each generation and opens a later stream, as after a reset. So it needs no controller, and a
//! client that was fenced stays fenced, even if its volume is free again.

use serde::{Deserialize, Serialize};
use tervol_protocol::{ControlRequest, SnapshotListing, SnapshotSummary, Timestamp, VolumeId};

use super::GatewayCore;
use crate::attachment::{AttachedVolume, SavedAttachment};
use crate::control_requests::Detach;
use crate::{ClientId, IoError};

#[derive(Serialize, Deserialize)]
pub struct SavedState {
    attachments: Vec<SavedAttachment>,
    detaches: Vec<Detach>,
    clients: Vec<SavedClient>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SavedClient {
    Volume(Result<VolumeId, IoError>),
    Reader(Box<(SnapshotListing, SnapshotSummary)>),
}

impl GatewayCore {
    /// `client_ids` must have no request in flight. Other clients are left out, as if they had been released. Once the
    /// state is restored elsewhere, this core must send nothing more.
    pub fn save_state(&self, client_ids: &[ClientId]) -> SavedState {
        let save_client = |client_id: &ClientId| {
            let client = self.clients.get(client_id).copied().unwrap_or(Err(IoError::NotAttached));
            self.readers.save_client(*client_id).unwrap_or(SavedClient::Volume(client))
        };
        SavedState {
            attachments: self.volumes.values().map(AttachedVolume::save_state).collect(),
            detaches: self.control_requests.list_detaches(),
            clients: client_ids.iter().map(save_client).collect(),
        }
    }

    /// Must precede all other calls. Returns the new IDs of the saved clients, in order.
    pub fn restore_state(&mut self, now: Timestamp, state: SavedState) -> Vec<ClientId> {
        for attachment in state.attachments {
            let volume = AttachedVolume::restore_state(now, attachment, self.timeouts, &mut self.outputs);
            let volume_id = volume.config.volume_id;
            // A config that was pushed during the restart is lost.
            self.outputs.send_control(ControlRequest::GetVolume { volume_id });
            self.volumes.insert(volume_id, volume);
        }
        for detach in state.detaches {
            self.control_requests.start_detach(now, detach);
        }
        let restore_client = |client| {
            let client_id = ClientId(self.allocate_id());
            match client {
                SavedClient::Reader(reader) => self.readers.restore_client(now, client_id, reader.0, reader.1),
                SavedClient::Volume(client) => {
                    if let Ok(volume_id) = client {
                        self.volumes.get_mut(&volume_id).expect("a client's volume is attached").client_count += 1;
                    }
                    self.clients.insert(client_id, client);
                }
            }
            client_id
        };
        state.clients.into_iter().map(restore_client).collect()
    }
}
