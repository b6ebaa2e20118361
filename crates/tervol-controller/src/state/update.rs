//! An operator's changes to one volume: its size, its limits, the gateways that may use it, and forced recovery.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{GatewayId, IoLimits, TokenIssuer, VolumeConfig, VolumeId};

use super::attachment_state::{AttachmentState, Transition};
use super::recovery::RecoveryOrder;
use super::token::set_single_connection;
use super::{ClusterState, TokenScope, Transaction, VolumeRecord, validate_name, validate_volume};
use tervol_api::{ApiError, EventKind};

const UPDATE_HISTORY_CAPACITY: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum VolumeUpdate {
    /// Gateways get the size once the primary has saved it.
    #[n(0)]
    Resize {
        #[n(0)]
        size_bytes: u64,
    },
    #[n(1)]
    SetLimits(#[n(0)] IoLimits),
    /// Reserves the volume for `gateway`, and replaces its token. `is_forced` fences another gateway.
    #[n(2)]
    Attach {
        #[n(0)]
        gateway: String,
        #[n(1)]
        is_forced: bool,
        /// Whether the token is required at once. Otherwise the update lifts the fence of `gateway`, for clients without a token.
        #[n(2)]
        is_token_only: bool,
    },
    /// Ends the reservation, the token and any handoff. `is_forced` fences the connected gateways.
    #[n(3)]
    Detach {
        #[n(0)]
        is_forced: bool,
    },
    /// Lets `gateway` read the volume, and take it over with its first write. `None` cancels that.
    #[n(4)]
    SetHandoff {
        #[n(0)]
        gateway: Option<String>,
    },
    #[n(5)]
    Recover(#[n(0)] RecoveryOrder),
    /// Ignores the IDs that are not those of retained replicas.
    #[n(17)]
    DiscardReplicas(#[n(0)] Vec<tervol_protocol::ReplicaId>),
    #[n(6)]
    Import(#[n(0)] super::ImportCommand),
    /// Whether several clients of the holding gateway may write at once.
    #[n(7)]
    SetMultiWriter(#[n(0)] bool),
    #[n(8)]
    SetRebuildPriority(#[n(0)] bool),
    /// Makes a clone independent of its source. Has no effect on any other volume.
    #[n(9)]
    Flatten,
    /// Whether the volume refuses deletion and rollback.
    #[n(10)]
    SetProtection(#[n(0)] bool),
    /// Keeps the content of the member on `server`, and replaces the replicas that diverge from it.
    #[n(20)]
    ResolveDivergence {
        #[n(0)]
        server: String,
    },
    /// Like `SetHandoff` without a gateway, but also fences a destination that has not connected yet.
    #[n(11)]
    CancelHandoff,
    /// Has the effect of the destination's first write.
    #[n(12)]
    CompleteHandoff,
    /// `Attach` with `is_token_only` and without force, but it has no effect if `gateway` has a required token.
    #[n(21)]
    EnsureToken {
        #[n(0)]
        gateway: String,
    },
    /// `Detach`, but it has no effect if another gateway holds the volume, or if its token is not `token_id`. Since cluster
    /// version 7, it leaves the volume to a handoff's destination that has a client.
    #[n(22)]
    DetachGateway {
        #[n(0)]
        gateway: String,
        #[n(1)]
        token_id: Option<u64>,
        #[n(2)]
        is_forced: bool,
    },
    /// Needs cluster version 8.
    #[n(30)]
    SetLabels(#[n(0)] tervol_api::LabelChanges),
    /// The leader then moves the replicas. Needs cluster version 8.
    #[n(40)]
    SetPool(#[n(0)] tervol_protocol::PoolName),
    /// `Attach` with `is_token_only`, for a token that admits one connection. Needs cluster version 8.
    #[n(23)]
    AttachSingleConnection {
        #[n(0)]
        gateway: String,
        #[n(1)]
        is_forced: bool,
    },
    /// Readmits the plain names of `gateway`. Changes no attachment, token or reservation. Needs cluster version 8.
    #[n(24)]
    Unfence {
        #[n(0)]
        gateway: String,
    },
}

impl VolumeRecord {
    /// Returns `update_token` in the range that every JSON parser reads exactly.
    pub(crate) fn get_update_id(&self) -> u64 {
        self.update_token % tervol_api::EXACT_INTEGER_LIMIT
    }

    /// Whether a gateway is connected, or the operator has reserved the volume for one.
    pub(crate) fn is_attached(&self) -> bool {
        self.get_attachment_state() != AttachmentState::Free || self.config.writer.token.is_some()
    }

    /// A controller recovery keeps the token, but not the reservation's name.
    fn find_reserved_id(&self) -> Option<GatewayId> {
        self.find_reserved_gateway().map(GatewayId::from_name).or(self
            .config
            .writer
            .token
            .map(|issued| issued.gateway_id))
    }

    pub(super) fn is_reserved_for(&self, gateway_id: GatewayId) -> bool {
        self.find_reserved_id() == Some(gateway_id)
    }

    /// Whether a gateway other than `gateway_id` holds the volume or its reservation.
    pub(super) fn is_held_by_other(&self, gateway_id: GatewayId) -> bool {
        self.config.attachment.is_some_and(|holder| holder.gateway_id != gateway_id)
            || self.find_reserved_id().is_some_and(|reserved_id| reserved_id != gateway_id)
    }

    pub(super) fn has_other_writer(&self, gateway: &str, token_id: Option<u64>) -> bool {
        self.is_held_by_other(GatewayId::from_name(gateway))
            || self.config.writer.token.is_some_and(|issued| Some(issued.token.revision.0) != token_id)
    }

    /// Ends the holder's attachment, token and reservation, but not a handoff.
    fn revoke_holder(&mut self) {
        self.change_attachment(Transition::DetachHolder);
        self.change_attachment(Transition::SetReservation(None));
        self.config.writer.token = None;
    }

    fn can_source_resume(&self, is_corrected: bool) -> bool {
        match self.handoff_source_id {
            Some(source_id) => {
                let passes_fence = is_corrected && self.config.writer.is_token_required();
                !self.is_held_by_other(source_id) && (passes_fence || !self.fences.is_fenced(source_id))
            }
            // Format 2 recorded no source, but a reservation for the destination implies its fence.
            None => self.find_handoff_gateway().is_none_or(|gateway| Some(gateway) != self.find_reserved_gateway()),
        }
    }

    /// `is_corrected` is the result of `ClusterState::has_corrected_transitions`.
    pub(crate) fn validate_update(&self, update: &VolumeUpdate, is_corrected: bool) -> Result<(), ApiError> {
        let config = &self.config;
        let name = self.config.name.to_string();
        if *update == VolumeUpdate::CancelHandoff && !self.can_source_resume(is_corrected) {
            return Err(ApiError::NoHandoff { name });
        }
        let validate_gateway = |gateway: &str| {
            if is_corrected { tervol_api::validate_grant(gateway, "*") } else { validate_name(gateway) }
        };
        let identify_gateway = |gateway: &String| match validate_gateway(gateway) {
            Ok(()) => Ok(GatewayId::from_name(gateway)),
            Err(_) => Err(ApiError::MalformedRequest { reason: format!("gateway={gateway:?} is not a node name") }),
        };
        let validate_token_only = |gateway: &String, is_forced| {
            let attach = VolumeUpdate::Attach { gateway: gateway.clone(), is_forced, is_token_only: true };
            self.validate_update(&attach, is_corrected)
        };
        match *update {
            VolumeUpdate::Resize { size_bytes } => {
                validate_volume(&name, size_bytes)?;
                if self.import_token.is_some() {
                    return Err(ApiError::VolumeIncomplete { name });
                }
                let current_bytes = config.get_target_size_bytes();
                if size_bytes < current_bytes {
                    return Err(ApiError::CannotShrink { name, size_bytes, current_bytes });
                }
            }
            VolumeUpdate::SetLimits(limits) => {
                let parameters = [("max_iops", limits.max_iops), ("max_bytes_per_second", limits.max_bytes_per_second)];
                if let Some((parameter, _)) = parameters.into_iter().find(|(_, value)| *value == Some(0)) {
                    return Err(ApiError::InvalidLimit { parameter: parameter.into() });
                }
            }
            VolumeUpdate::Attach { ref gateway, is_forced, is_token_only } => {
                if self.is_held_by_other(identify_gateway(gateway)?) && !is_forced {
                    return Err(ApiError::AttachedElsewhere { name });
                }
                if is_token_only && config.writer.has_writer_without_token() && !is_forced {
                    return Err(ApiError::VolumeInUse { name });
                }
            }
            VolumeUpdate::EnsureToken { ref gateway } => validate_token_only(gateway, false)?,
            VolumeUpdate::AttachSingleConnection { ref gateway, is_forced } => validate_token_only(gateway, is_forced)?,
            VolumeUpdate::Unfence { ref gateway } => drop(identify_gateway(gateway)?),
            VolumeUpdate::DetachGateway { ref gateway, token_id, is_forced } => {
                identify_gateway(gateway)?;
                let is_connected = config.attachment.is_some() || config.standby.is_some() && !is_corrected;
                if !self.has_other_writer(gateway, token_id) && is_connected && !is_forced {
                    return Err(ApiError::VolumeInUse { name });
                }
            }
            VolumeUpdate::CompleteHandoff => {
                // The destination may have taken over by itself.
                let is_completed = self.handoff_source_id.is_some_and(|source_id| self.is_held_by_other(source_id))
                    && self.handoff_destination_id.is_none_or(|destination_id| !self.is_held_by_other(destination_id));
                if self.find_handoff_gateway().is_none() && (self.cancelled_destination_id.is_some() || !is_completed) {
                    return Err(ApiError::NoHandoff { name });
                }
            }
            VolumeUpdate::Detach { is_forced } => {
                if (config.attachment.is_some() || config.standby.is_some()) && !is_forced {
                    return Err(ApiError::VolumeInUse { name });
                }
            }
            VolumeUpdate::SetHandoff { gateway: Some(ref gateway) } => {
                if !self.is_held_by_other(identify_gateway(gateway)?) {
                    return Err(ApiError::NoHandoffSource { name, gateway: gateway.clone() });
                }
                if let Some(other) = self.find_handoff_gateway().filter(|other| other != gateway) {
                    return Err(ApiError::HandoffPending { name, gateway: other.into() });
                }
            }
            // Success tells the operator that the source may resume, which is false after a takeover.
            VolumeUpdate::SetHandoff { gateway: None } | VolumeUpdate::CancelHandoff => {
                if self.find_handoff_gateway().is_none() && self.cancelled_destination_id.is_none() {
                    return Err(ApiError::NoHandoff { name });
                }
            }
            VolumeUpdate::SetRebuildPriority(_) | VolumeUpdate::SetProtection(_) | VolumeUpdate::Import(_) => {}
            VolumeUpdate::DiscardReplicas(_) => {}
            VolumeUpdate::SetLabels(ref changes) => drop(tervol_api::apply_label_changes(&config.labels, changes)?),
            VolumeUpdate::Flatten | VolumeUpdate::SetPool(_) => {
                if self.find_pending_origin().is_some() {
                    return Err(ApiError::MalformedRequest {
                        reason: format!("the clone name={name} is still being created"),
                    });
                }
            }
            VolumeUpdate::ResolveDivergence { ref server } => drop(self.build_resolution(server)?),
            VolumeUpdate::Recover(ref order) => order.validate(self)?,
            VolumeUpdate::SetMultiWriter(is_enabled) => {
                // The gateway assigns the right to write when a connection opens.
                if config.is_multi_writer && !is_enabled && config.iter_attachments().next().is_some() {
                    return Err(ApiError::VolumeInUse { name });
                }
            }
        }
        Ok(())
    }

    /// Fences every gateway but `kept_id`, and ends a handoff to another one.
    pub(super) fn revoke_gateways(&mut self, kept_id: Option<GatewayId>) {
        self.change_attachment(Transition::Revoke { kept_id });
        for writer in [&mut self.config.writer, &mut self.config.standby_writer] {
            writer.token.take_if(|issued| Some(issued.gateway_id) != kept_id);
        }
    }
}

impl ClusterState {
    /// Returns the size that every new connection gets at least.
    pub(crate) fn get_confirmed_size_bytes(&self, config: &VolumeConfig) -> u64 {
        self.unconfirmed_resizes.get(&config.volume_id).copied().unwrap_or(config.size_bytes)
    }

    pub(crate) fn iter_unconfirmed_resizes(&self) -> impl Iterator<Item = VolumeId> {
        self.unconfirmed_resizes.keys().copied()
    }
}

impl Transaction<'_> {
    pub(super) fn update_volume(
        &mut self,
        volume_id: VolumeId,
        [previous_token, token]: [u64; 2],
        update: &VolumeUpdate,
    ) -> Option<()> {
        let mut record =
            self.state.find_live_volume(volume_id).filter(|record| record.update_token == previous_token)?.clone();
        let is_corrected = self.state.has_corrected_transitions();
        record.validate_update(update, is_corrected).ok()?;
        record.update_token = token;
        self.push_token(
            TokenScope::Update(volume_id),
            &mut record.recent_update_tokens,
            UPDATE_HISTORY_CAPACITY,
            token,
        );
        let (kind, detail) = match update {
            VolumeUpdate::Resize { size_bytes } => {
                record.config.pending_size_bytes = Some(*size_bytes).filter(|size| *size > record.config.size_bytes);
                return self.publish_volume(record);
            }
            VolumeUpdate::SetLimits(limits) => {
                record.config.limits = *limits;
                let [iops, rate] = [limits.max_iops, limits.max_bytes_per_second]
                    .map(|limit| limit.map_or("unlimited".into(), |limit| limit.to_string()));
                (
                    EventKind::LimitsChanged,
                    format!(
                        "max_iops={iops} max_bytes_per_second={rate} is_sharing_disabled={}",
                        limits.is_sharing_disabled
                    ),
                )
            }
            VolumeUpdate::Attach { gateway, is_forced, is_token_only } => {
                self.reserve_volume(&mut record, gateway, TokenIssuer::Operator, *is_forced, *is_token_only);
                (
                    EventKind::Attached,
                    format!("reserved for gateway={gateway} is_forced={is_forced} is_token_only={is_token_only}"),
                )
            }
            VolumeUpdate::AttachSingleConnection { gateway, is_forced } => {
                self.reserve_volume(&mut record, gateway, TokenIssuer::Operator, *is_forced, true);
                set_single_connection(&mut record.config.writer);
                let detail = format!("reserved for gateway={gateway} is_forced={is_forced} is_single_connection=true");
                (EventKind::Attached, detail)
            }
            VolumeUpdate::Unfence { gateway } => {
                record.readmit_plain_names(GatewayId::from_name(gateway));
                // Release 0.3.1 cannot parse a list of events that has a new kind.
                (EventKind::Attached, format!("lifted the fence of gateway={gateway}"))
            }
            VolumeUpdate::CompleteHandoff => {
                self.complete_handoff(&mut record);
                return self.publish_with_fences(record);
            }
            VolumeUpdate::EnsureToken { gateway } => {
                if record.has_token_to_keep() {
                    return self.publish_volume(record);
                }
                self.reserve_volume(&mut record, gateway, TokenIssuer::Orchestrator, false, true);
                record.first_exclusive_token = None;
                (EventKind::Attached, format!("reserved for gateway={gateway} keeps_token=true"))
            }
            VolumeUpdate::DetachGateway { gateway, token_id, .. } if record.has_other_writer(gateway, *token_id) => {
                return self.publish_volume(record);
            }
            VolumeUpdate::DetachGateway { gateway, is_forced, .. }
                if is_corrected && (record.config.standby.is_some() || record.config.standby_writer.has_writer()) =>
            {
                record.revoke_holder();
                (EventKind::Detached, format!("gateway={gateway} by the operator, is_forced={is_forced}"))
            }
            VolumeUpdate::Detach { is_forced } | VolumeUpdate::DetachGateway { is_forced, .. } => {
                record.revoke_gateways(None);
                self.forget_handoff(&mut record);
                (EventKind::Detached, format!("by the operator, is_forced={is_forced}"))
            }
            VolumeUpdate::SetHandoff { gateway: Some(gateway) } => {
                // A forced command has left the stamp of an earlier destination, whose processes are superseded.
                if is_corrected && record.find_handoff_gateway().is_none() {
                    record.config.standby_writer = Default::default();
                }
                self.issue_handoff_token(&mut record, GatewayId::from_name(gateway));
                if !record.config.standby_writer.is_token_required() {
                    record.fences.lift_fence(GatewayId::from_name(gateway));
                }
                record.change_attachment(Transition::StartHandoff { destination: gateway });
                record.cancelled_destination_id = None;
                let holder_id = record.config.attachment.map(|holder| holder.gateway_id);
                record.handoff_source_id = holder_id.or(record.find_reserved_id());
                record.handoff_destination_id = is_corrected.then(|| GatewayId::from_name(gateway));
                (EventKind::Handoff, format!("gateway={gateway} may take over"))
            }
            VolumeUpdate::SetHandoff { gateway: None } => {
                let Some(gateway) = record.cancel_handoff() else { return self.publish_volume(record) };
                (EventKind::Handoff, format!("cancelled for gateway={gateway}"))
            }
            VolumeUpdate::CancelHandoff => {
                let gateway = record.cancel_handoff();
                // The handoff may have ended by itself, and `volume attach` may have named its destination since.
                if let Some(id) = record.cancelled_destination_id.filter(|id| !record.is_reserved_for(*id)) {
                    record.fences.add_fence(id);
                }
                let Some(gateway) = gateway else { return self.publish_volume(record) };
                (EventKind::Handoff, format!("cancelled for gateway={gateway}"))
            }
            VolumeUpdate::DiscardReplicas(replica_ids) => return self.discard_retained_replicas(record, replica_ids),
            VolumeUpdate::SetRebuildPriority(is_enabled) => {
                record.config.has_rebuild_priority = *is_enabled;
                (EventKind::LimitsChanged, format!("has_rebuild_priority={is_enabled}"))
            }
            VolumeUpdate::SetLabels(changes) => {
                record.config.labels = tervol_api::apply_label_changes(&record.config.labels, changes).ok()?;
                (EventKind::LimitsChanged, format!("labels={:?}", record.config.labels))
            }
            VolumeUpdate::SetPool(pool) => {
                let previous_pool = std::mem::replace(&mut record.config.pool, pool.clone());
                (EventKind::LimitsChanged, format!("pool={pool} previous_pool={previous_pool}"))
            }
            VolumeUpdate::SetProtection(is_enabled) => {
                record.is_protected = *is_enabled;
                (EventKind::LimitsChanged, format!("is_protected={is_enabled}"))
            }
            VolumeUpdate::Flatten => return self.drop_image(record, tervol_protocol::Sharing::Flattened),
            VolumeUpdate::ResolveDivergence { server } => return self.start_resolution(record, server),
            VolumeUpdate::Recover(order) => return self.recover_volume(record, order),
            VolumeUpdate::Import(command) => return self.execute_import_command(record, command),
            VolumeUpdate::SetMultiWriter(is_enabled) => {
                record.config.is_multi_writer = *is_enabled;
                (EventKind::LimitsChanged, format!("is_multi_writer={is_enabled}"))
            }
        };
        self.log_event(kind, Some(&record.config.name), None, detail);
        // The only client of an incomplete volume is its import, which fails when it loses its attachment.
        if record.import_token.is_some() { self.publish_volume(record) } else { self.publish_with_fences(record) }
    }

    pub(super) fn finish_resize(
        &mut self,
        volume_id: VolumeId,
        size_bytes: u64,
        needs_confirmation: bool,
    ) -> Option<()> {
        let mut record = self.copy_volume(volume_id)?;
        record.config.pending_size_bytes.take_if(|pending_bytes| *pending_bytes == size_bytes)?;
        let previous_bytes = std::mem::replace(&mut record.config.size_bytes, size_bytes);
        let detail = format!("size_bytes={size_bytes} previous_bytes={previous_bytes}");
        self.log_event(EventKind::VolumeResized, Some(&record.config.name), None, detail);
        if needs_confirmation {
            self.state.unconfirmed_resizes.entry(volume_id).or_insert(previous_bytes);
        }
        self.publish_volume(record)
    }

    pub(super) fn confirm_resize(&mut self, volume_id: VolumeId, size_bytes: u64) -> Option<()> {
        let confirmed_bytes = self.state.unconfirmed_resizes.get_mut(&volume_id)?;
        *confirmed_bytes = size_bytes.max(*confirmed_bytes);
        if self.state.volumes.get(&volume_id).is_none_or(|record| record.config.size_bytes <= size_bytes) {
            self.state.unconfirmed_resizes.remove(&volume_id);
        }
        // A witness stores only revisions.
        self.allocate_id();
        Some(())
    }
}
