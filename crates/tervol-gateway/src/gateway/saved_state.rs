//! Carries attachments from one gateway process to the next.
//!
//! The successor keeps each generation and opens a later stream, as after a reset. So it needs no controller, and a
//! client that was fenced stays fenced, even if its volume is free again. The state names no shard, so the successor
//! may have another number of them.

use minicbor::{Decode, Encode};
use tervol_protocol::{ClusterId, SnapshotListing, SnapshotSummary, Timestamp, VolumeId};

use super::GatewayCore;
use super::shards::select_shard;
use crate::attachment::{AttachedVolume, SavedAttachment, WriteClaim};
use crate::control_requests::{AttachTarget, Detach, PendingAttach};
use crate::request_queue::SavedMutations;
use crate::{ClientId, IoError};

#[derive(Encode, Decode)]
pub struct SavedState {
    #[n(0)]
    attachments: Vec<SavedAttachment>,
    #[n(1)]
    detaches: Vec<Detach>,
    #[n(2)]
    clients: Vec<SavedClient>,
    /// The unanswered attaches. The controller may grant them, and they must then be detached.
    #[n(3)]
    attaches: Vec<AttachTarget>,
    /// The cluster of `detaches`.
    #[n(4)]
    cluster_id: Option<ClusterId>,
    #[n(5)]
    pub(crate) mutations: Vec<(VolumeId, SavedMutations)>,
}

#[derive(Encode, Decode)]
enum SavedClient {
    /// With the claim of a client that may write.
    #[n(0)]
    Volume(#[n(0)] VolumeId, #[n(1)] Option<WriteClaim>),
    #[n(1)]
    Reader(#[n(0)] Box<SnapshotListing>, #[n(1)] SnapshotSummary),
    #[n(2)]
    Failed(#[n(0)] IoError),
}

impl GatewayCore {
    /// The successor completes the unfinished mutations of `client_ids` under their tags, but no other request. Other clients
    /// count as released. Once the state is restored elsewhere, `shards` must send nothing more.
    pub fn save_state(shards: &[&Self], client_ids: &[ClientId]) -> SavedState {
        let save_client = |client_id: &ClientId| {
            let client = shards.iter().find_map(|shard| shard.save_client(*client_id));
            client.unwrap_or(SavedClient::Failed(IoError::NotAttached))
        };
        let volumes = shards.iter().flat_map(|shard| shard.volumes.values());
        let detaching_shard = shards.iter().find(|shard| !shard.control_requests.list_detaches().is_empty());
        SavedState {
            cluster_id: detaching_shard.and_then(|shard| shard.control_requests.get_cluster_id()),
            mutations: volumes
                .clone()
                .map(|volume| (volume.config.volume_id, volume.save_mutations(client_ids)))
                .collect(),
            attachments: volumes.map(AttachedVolume::save_state).collect(),
            detaches: shards.iter().flat_map(|shard| shard.control_requests.list_detaches()).collect(),
            attaches: shards.iter().flat_map(|shard| shard.control_requests.list_attaches()).collect(),
            clients: client_ids.iter().map(save_client).collect(),
        }
    }

    fn save_client(&self, client_id: ClientId) -> Option<SavedClient> {
        let result = match self.clients.get(&client_id) {
            Some(result) => {
                result.map(|id| SavedClient::Volume(id, self.volumes[&id].write_access.find_claim(client_id)))
            }
            None => (self.readers.find_opened_client(client_id)?)
                .map(|reader| SavedClient::Reader(Box::new(reader.listing.clone()), reader.snapshot.clone())),
        };
        Some(result.unwrap_or_else(SavedClient::Failed))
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
        for target in state.attaches {
            let shard = &mut shards[select_shard(&*shards, &target.name)];
            let request_id = shard.common.allocate_id();
            shard.control_requests.restart_attach(now, request_id, PendingAttach::new(now, target));
        }
        shards.iter_mut().for_each(|shard| shard.deadline = now);
        let restore_client = |client| {
            let shard_index = match client {
                SavedClient::Volume(volume_id, _) => {
                    shards.iter().position(|shard| shard.volumes.contains_key(&volume_id)).expect("it is attached")
                }
                _ => select_emptiest(shards),
            };
            (shard_index, shards[shard_index].restore_client(now, client))
        };
        let clients: Vec<_> = state.clients.into_iter().map(restore_client).collect();
        let client_ids: Vec<_> = clients.iter().map(|(_, client_id)| *client_id).collect();
        for (volume_id, mutations) in state.mutations {
            let (volume, outputs) = (shards.iter_mut())
                .find_map(|shard| Some((shard.volumes.get_mut(&volume_id)?, &mut shard.outputs)))
                .expect("a volume with mutations is attached");
            volume.restore_mutations(mutations, &client_ids, outputs);
        }
        clients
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
            SavedClient::Reader(listing, snapshot) => self.readers.restore_client(now, client_id, *listing, snapshot),
            SavedClient::Volume(volume_id, claim) => {
                let volume = self.volumes.get_mut(&volume_id).expect("a client's volume is attached");
                volume.client_count += 1;
                if let Some(claim) = claim {
                    volume.write_access.add_writer(client_id, claim);
                }
                self.clients.insert(client_id, Ok(volume_id));
            }
            SavedClient::Failed(error) => _ = self.clients.insert(client_id, Err(error)),
        }
        client_id
    }
}
