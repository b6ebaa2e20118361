//! Keeps a gateway off a volume that was taken from it.
//!
//! An NBD client can reconnect by itself and resend old writes, and a restarted gateway cannot tell it from a new
//! client unless it has a token. So only an operator may readmit the gateway.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{AttachError, ClusterVersion, GatewayId, GatewayInstance, IssuedToken, VolumeConfig};

use super::{Transaction, VolumeRecord};

/// Each reboot that leaves a volume attached adds an entry.
const DISPLACED_INSTANCE_CAPACITY: usize = 64;
/// Each deletion of a volume with a fence adds an entry, which the next volume of that name removes.
const RELEASED_NAME_CAPACITY: usize = 16_384;

/// The fenced gateways of deleted volumes by volume name, newest first. A client reconnects by that name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct NameFences(pub(super) VecDeque<(String, BTreeSet<GatewayId>)>);

impl NameFences {
    pub fn save_fences(&mut self, record: &VolumeRecord) {
        self.insert_entry(&record.config.name, &record.fences.fenced_gateways);
    }

    fn insert_entry(&mut self, name: &str, gateway_ids: &BTreeSet<GatewayId>) {
        if !gateway_ids.is_empty() {
            self.0.push_front((name.to_owned(), gateway_ids.clone()));
            self.0.truncate(RELEASED_NAME_CAPACITY);
        }
    }

    pub fn iter_names(&self) -> impl Iterator<Item = &String> {
        self.0.iter().map(|(name, _)| name)
    }

    pub fn transfer_fences(&mut self, record: &mut VolumeRecord) {
        let index = self.0.iter().position(|(name, _)| record.config.name == *name);
        if let Some((_, gateway_ids)) = index.and_then(|index| self.0.remove(index)) {
            record.fences.fenced_gateways.extend(gateway_ids);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct Fences {
    #[n(0)]
    pub(super) fenced_gateways: BTreeSet<GatewayId>,
    /// Set if the fences were lost with the controllers: the gateways that are known to have none from before that.
    #[n(1)]
    pub(super) cleared_gateways: Option<BTreeSet<GatewayId>>,
    /// The machine behind each attachment. An entry may outlive its attachment.
    #[n(2)]
    pub(super) instances: BTreeMap<GatewayId, GatewayInstance>,
    /// A clone of a machine looks like its reboot, so it takes over the attachment. But no boot of a kernel returns after a
    /// reboot. One that attaches again is therefore another machine, whose clients are stale. Newest first.
    #[n(3)]
    pub(super) displaced_instances: VecDeque<GatewayInstance>,
    /// A new token has ended the last attachment. Only a leader of release 0.3.0 reads this.
    #[n(4)]
    pub has_replaced_writer: bool,
    /// The gateway of each of `displaced_instances` that was added at cluster version 8 or later.
    #[cbor(n(5), default, skip_if = "Vec::is_empty")]
    pub(super) displaced_gateways: Vec<(GatewayInstance, GatewayId)>,
}

fn has_gateway(config: &VolumeConfig, gateway_id: GatewayId) -> bool {
    config.iter_attachments().any(|attachment| attachment.gateway_id == gateway_id)
}

impl Fences {
    pub fn iter_gateways(&self) -> impl Iterator<Item = GatewayId> {
        self.fenced_gateways.iter().copied()
    }

    pub(super) fn is_fenced(&self, gateway_id: GatewayId) -> bool {
        self.fenced_gateways.contains(&gateway_id)
    }

    pub(super) fn may_have_any_fence(&self) -> bool {
        !self.fenced_gateways.is_empty() || self.cleared_gateways.is_some()
    }

    pub(super) fn check_instance(
        &self,
        config: &VolumeConfig,
        gateway_id: GatewayId,
        instance: GatewayInstance,
    ) -> Result<(), AttachError> {
        let is_other_installation = self
            .find_holder(config, gateway_id)
            .is_some_and(|holder| holder.installation_id != instance.installation_id);
        if is_other_installation || self.displaced_instances.contains(&instance) {
            return Err(AttachError::OtherInstance { name: config.name.to_string() });
        }
        Ok(())
    }

    pub(super) fn add_fence(&mut self, gateway_id: GatewayId) {
        self.fenced_gateways.insert(gateway_id);
    }

    pub(super) fn lift_fence(&mut self, gateway_id: GatewayId) {
        self.fenced_gateways.remove(&gateway_id);
        if let Some(cleared_gateways) = &mut self.cleared_gateways {
            cleared_gateways.insert(gateway_id);
        }
    }

    pub(super) fn fence_all_gateways(&mut self, holder_id: Option<GatewayId>) {
        self.cleared_gateways = Some(holder_id.into_iter().collect());
    }

    /// Like [`Self::fence_all_gateways`], but a cleared gateway stays cleared.
    pub(super) fn mark_lost(&mut self) {
        self.cleared_gateways.get_or_insert_default();
    }

    pub(super) fn may_have_lost_fence(&self, gateway_id: GatewayId) -> bool {
        self.cleared_gateways.as_ref().is_some_and(|cleared_gateways| !cleared_gateways.contains(&gateway_id))
    }

    /// Also readmits the machines whose gateway was not recorded.
    pub(super) fn readmit_displaced_machines(&mut self, gateway_id: GatewayId) {
        self.displaced_gateways.retain(|(_, other_id)| *other_id != gateway_id);
        self.displaced_instances.retain(|instance| self.displaced_gateways.iter().any(|(other, _)| other == instance));
    }

    /// `config` precedes the new attachment of `gateway_id`.
    pub(super) fn record_attachment(
        &mut self,
        config: &VolumeConfig,
        gateway_id: GatewayId,
        instance: GatewayInstance,
        version: ClusterVersion,
    ) {
        if let Some(holder) = self.find_holder(config, gateway_id) {
            self.displaced_instances.push_front(holder);
            self.displaced_gateways.extend((version >= ClusterVersion::V8).then_some((holder, gateway_id)));
        }
        self.displaced_instances.retain(|displaced| *displaced != instance);
        self.displaced_instances.truncate(DISPLACED_INSTANCE_CAPACITY);
        self.displaced_gateways.retain(|(displaced, _)| self.displaced_instances.contains(displaced));
        self.instances.retain(|other_id, _| has_gateway(config, *other_id));
        self.instances.insert(gateway_id, instance);
        self.has_replaced_writer = false;
    }

    fn find_holder(&self, config: &VolumeConfig, gateway_id: GatewayId) -> Option<GatewayInstance> {
        self.instances.get(&gateway_id).copied().filter(|_| has_gateway(config, gateway_id))
    }
}

impl VolumeRecord {
    /// Executes `VolumeUpdate::Unfence`.
    pub(super) fn readmit_plain_names(&mut self, gateway_id: GatewayId) {
        self.fences.lift_fence(gateway_id);
        self.fences.readmit_displaced_machines(gateway_id);
        let tokens = [&mut self.config.writer.token, &mut self.config.standby_writer.token];
        for issued in tokens.into_iter().flatten().filter(|issued| issued.gateway_id == gateway_id) {
            issued.is_plain_name_fenced = false;
        }
    }
}

impl Transaction<'_> {
    /// Publishes `record`. Fences each gateway that thereby loses its attachment, and ends its token. A new token that plain names
    /// may share lifts the fence again.
    pub(super) fn publish_with_fences(&mut self, mut record: VolumeRecord) -> Option<()> {
        let previous = &self.state.volumes[&record.config.volume_id].config;
        for attachment in previous.iter_attachments() {
            let (config, gateway_id) = (&mut record.config, attachment.gateway_id);
            if has_gateway(config, gateway_id) {
                continue;
            }
            let previous_writer = previous.get_writer_record(previous.standby == Some(attachment));
            let previous_token = previous_writer.token;
            for writer in [&mut config.writer, &mut config.standby_writer] {
                writer.token.take_if(|issued| Some(*issued) == previous_token);
            }
            // The clients of a replaced token are refused without a fence, and no process could write beside them.
            let is_token_replaced = previous_writer.is_token_required() && self.state.has_corrected_transitions();
            let needs_fence =
                |issued: IssuedToken| issued.gateway_id != gateway_id || issued.is_required && !is_token_replaced;
            if config.writer.token.is_none_or(needs_fence) {
                record.fences.add_fence(gateway_id);
            }
        }
        self.publish_volume(record)
    }
}
