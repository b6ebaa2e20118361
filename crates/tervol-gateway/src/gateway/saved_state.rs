//! Carries attachments from one gateway process to the next.
//!
//! The successor keeps each generation and opens a later stream, as after a reset. So it needs no controller, and a
//! client that was fenced stays fenced, even if its volume is free again. The state names no shard, so the successor
//! may have another number of them.

use serde::{Deserialize, Serialize};
use tervol_protocol::{ClusterId, Timestamp};

use super::GatewayCore;
use super::shards::select_shard;
use crate::attachment::{AttachedVolume, SavedAttachment};
use crate::control_requests::{Detach, PendingAttach};
use crate::readers::SavedClient;
use crate::{ClientId, IoError};

#[derive(Serialize, Deserialize)]
pub struct SavedState {
    attachments: Vec<SavedAttachment>,
    detaches: Vec<Detach>,
    clients: Vec<SavedClient>,
    /// The name and lock token of each unanswered attach. The controller may grant it, and it must then be detached.
    #[serde(deserialize_with = "tervol_protocol::decode_since_version_3")]
    attaches: Vec<(String, Option<u64>)>,
    /// The cluster of `detaches`.
    #[serde(deserialize_with = "tervol_protocol::decode_since_version_4")]
    cluster_id: Option<ClusterId>,
}

impl GatewayCore {
    /// No request of `client_ids` gets an answer from the successor. Other clients are left out, as if they had been
    /// released. Once the state is restored elsewhere, `shards` must send nothing more.
    pub fn save_state(shards: &[&Self], client_ids: &[ClientId]) -> SavedState {
        let save_client = |client_id: &ClientId| {
            let find_client = |shard: &&Self| {
                shard.clients.get(client_id).copied().map(SavedClient::Volume).or(shard.readers.save_client(*client_id))
            };
            shards.iter().find_map(find_client).unwrap_or(SavedClient::Volume(Err(IoError::NotAttached)))
        };
        let volumes = shards.iter().flat_map(|shard| shard.volumes.values());
        let detaching_shard = shards.iter().find(|shard| !shard.control_requests.list_detaches().is_empty());
        SavedState {
            cluster_id: detaching_shard.and_then(|shard| shard.control_requests.get_cluster_id()),
            attachments: volumes.map(AttachedVolume::save_state).collect(),
            detaches: shards.iter().flat_map(|shard| shard.control_requests.list_detaches()).collect(),
            attaches: shards.iter().flat_map(|shard| shard.control_requests.list_attaches()).collect(),
            clients: client_ids.iter().map(save_client).collect(),
        }
    }

    /// `shards` must have no client yet. Returns the shard index and the new ID of each saved client, in order.
    pub fn restore_state(shards: &mut [&mut Self], now: Timestamp, state: SavedState) -> Vec<(usize, ClientId)> {
        let select_emptiest = |shards: &[&mut Self]| select_shard(shards, "");
        for attachment in state.attachments {
            shards[select_emptiest(shards)].restore_attachment(now, attachment);
        }
        if let Some(cluster_id) = state.cluster_id.filter(|_| shards[0].volumes.is_empty()) {
            shards[0].control_requests.set_cluster_id(cluster_id);
        }
        for detach in state.detaches {
            shards[0].control_requests.start_detach(now, detach);
        }
        for (name, lock_token) in state.attaches {
            let shard = &mut shards[select_shard(&*shards, &name)];
            let request_id = shard.common.allocate_id();
            shard.control_requests.restart_attach(now, request_id, PendingAttach::new(now, name, lock_token));
        }
        shards.iter_mut().for_each(|shard| shard.deadline = now);
        let restore_client = |client| {
            let shard_index = match client {
                SavedClient::Volume(Ok(volume_id)) => {
                    shards.iter().position(|shard| shard.volumes.contains_key(&volume_id)).expect("it is attached")
                }
                _ => select_emptiest(shards),
            };
            (shard_index, shards[shard_index].restore_client(now, client))
        };
        state.clients.into_iter().map(restore_client).collect()
    }

    fn restore_attachment(&mut self, now: Timestamp, attachment: SavedAttachment) {
        let mut volume = AttachedVolume::restore_state(now, attachment, self.timeouts, &mut self.outputs);
        // A config that was pushed during the restart is lost.
        volume.is_config_stale = true;
        self.control_requests.set_cluster_id(volume.config.cluster_id);
        self.volumes.insert(volume.config.volume_id, volume);
    }

    fn restore_client(&mut self, now: Timestamp, client: SavedClient) -> ClientId {
        let client_id = ClientId(self.common.allocate_id());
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
    }
}
