//! Which volumes each gateway may use, and which credentials are revoked.

use std::collections::{BTreeMap, BTreeSet};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tervol_protocol::{GatewayId, Revocation, ServerId, matches_volume_pattern};

use super::attachment_state::Transition;
use super::{ClusterState, Command, Transaction, VolumeRecord, VolumeUpdate};
use tervol_api::{ApiError, EventKind};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct AccessState {
    #[n(0)]
    pub(super) grants: BTreeMap<GatewayId, GatewayGrants>,
    /// Keyed by `Revocation::holder`.
    #[n(1)]
    pub(super) revocations: BTreeMap<String, Revocation>,
    #[n(2)]
    pub(super) revocation_version: u64,
    /// The holders that have called the API.
    #[n(3)]
    pub(super) api_clients: BTreeSet<String>,
    /// The highest serial that each holder has shown to a leader.
    #[n(4)]
    pub(super) used_serials: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(super) struct GatewayGrants {
    #[n(0)]
    pub(super) gateway: String,
    /// Each ends with the deletion of its volume, so a later volume of the same name does not inherit it.
    #[n(1)]
    pub(super) names: BTreeSet<String>,
    /// Patterns that end with `*`.
    #[n(2)]
    pub(super) wildcards: BTreeSet<String>,
}

impl AccessState {
    /// Moves the entry of `holder` to the next version of the list, so that the nodes receive the caller's change.
    fn renew_entry(&mut self, holder: &str) -> &mut Revocation {
        self.revocation_version += 1;
        let entry =
            self.revocations.entry(holder.to_owned()).or_insert_with(|| Revocation::new(holder.to_owned(), 0, 0));
        entry.version = self.revocation_version;
        entry
    }
}

impl GatewayGrants {
    fn covers_volume(&self, name: &str) -> bool {
        self.names.contains(name) || self.wildcards.iter().any(|pattern| matches_volume_pattern(pattern, name))
    }

    fn select_set(&mut self, pattern: &str) -> &mut BTreeSet<String> {
        if pattern.ends_with('*') { &mut self.wildcards } else { &mut self.names }
    }

    fn is_empty(&self) -> bool {
        self.names.is_empty() && self.wildcards.is_empty()
    }
}

impl VolumeRecord {
    pub(crate) fn has_had_snapshot(&self) -> bool {
        !self.registry.snapshots.is_empty() || self.registry.last_operation_id != Default::default()
    }

    /// Ends the gateway's attachment and reservation, and a handoff to it.
    fn release_gateway(&mut self, gateway_id: GatewayId) {
        for attachment in self.config.iter_attachments().filter(|attachment| attachment.gateway_id == gateway_id) {
            self.change_attachment(Transition::Detach(attachment));
        }
        if self.is_reserved_for(gateway_id) {
            self.change_attachment(Transition::SetReservation(None));
            self.config.writer.token = None;
        }
        if self.is_handoff_destination(gateway_id) {
            self.cancel_handoff();
        }
    }
}

impl ClusterState {
    pub fn is_granted(&self, gateway_id: GatewayId, volume_name: &str) -> bool {
        self.access.grants.get(&gateway_id).is_some_and(|grants| grants.covers_volume(volume_name))
    }

    /// A mistyped gateway name would otherwise lock the guest out of its volume, and with force fence it.
    pub(crate) fn validate_gateway(&self, name: &str, update: &VolumeUpdate) -> Result<(), ApiError> {
        match update {
            VolumeUpdate::Attach { gateway, .. }
            | VolumeUpdate::AttachSingleConnection { gateway, .. }
            | VolumeUpdate::Unfence { gateway }
            | VolumeUpdate::EnsureToken { gateway }
            | VolumeUpdate::SetHandoff { gateway: Some(gateway) }
                if !self.is_granted(GatewayId::from_name(gateway), name) =>
            {
                Err(ApiError::NotGranted { name: name.into(), gateway: gateway.clone() })
            }
            _ => Ok(()),
        }
    }

    /// Returns the gateways that have a grant.
    pub(crate) fn iter_gateway_names(&self) -> impl Iterator<Item = (GatewayId, &str)> {
        self.access.grants.iter().map(|(gateway_id, grants)| (*gateway_id, grants.gateway.as_str()))
    }

    /// Returns the gateways that have a grant or have ever connected to a leader.
    pub(crate) fn list_known_gateways(&self) -> BTreeSet<GatewayId> {
        let names = self.access.used_serials.keys().filter_map(|holder| holder.strip_suffix(".gateway"));
        names.map(GatewayId::from_name).chain(self.access.grants.keys().copied()).collect()
    }

    /// Returns each gateway's name and patterns.
    pub fn iter_grants(&self) -> impl Iterator<Item = (&str, Vec<String>)> {
        let grants = self.access.grants.values();
        grants.map(|grants| (grants.gateway.as_str(), grants.wildcards.union(&grants.names).cloned().collect()))
    }

    /// Returns the names of the volumes on which the gateway has an attachment or a required token, in order.
    pub(crate) fn list_held_volumes(&self, gateway_id: GatewayId) -> Vec<String> {
        let held =
            self.iter_volumes_after("").filter(|record| record.iter_client_gateways().any(|id| id == gateway_id));
        let names = held.map(|record| record.config.name.to_string());
        BTreeSet::from_iter(names.chain(self.list_held_unresolved_volumes(gateway_id))).into_iter().collect()
    }

    /// Returns the names of the volumes that the gateway holds through no grant but `pattern`.
    pub(crate) fn list_volumes_held_through(&self, gateway_id: GatewayId, pattern: &str) -> Vec<String> {
        let mut other_grants = self.access.grants.get(&gateway_id).cloned().unwrap_or_default();
        other_grants.select_set(pattern).remove(pattern);
        let mut names = self.list_held_volumes(gateway_id);
        names.retain(|name| !other_grants.covers_volume(name));
        names
    }

    /// Makes `command` repeat the leader's check for guests, because an attach can precede it in the log. Before cluster version 7,
    /// it returns `command`.
    pub(crate) fn guard_guests(&self, gateway_id: GatewayId, pattern: Option<&str>, command: Command) -> Command {
        if !self.has_corrected_transitions() {
            return command;
        }
        Command::ExecuteUnlessHeld { gateway_id, pattern: pattern.map(str::to_owned), command: Box::new(command) }
    }

    /// Returns `None` if the gateway has no grant.
    pub(crate) fn find_gateway_name(&self, gateway_id: GatewayId) -> Option<&str> {
        self.access.grants.get(&gateway_id).map(|grants| grants.gateway.as_str())
    }

    pub(crate) fn has_api_client(&self, holder: &str) -> bool {
        self.access.api_clients.contains(holder)
    }

    pub(crate) fn get_used_serial(&self, holder: &str) -> u64 {
        self.access.used_serials.get(holder).copied().unwrap_or(0)
    }

    pub(crate) fn get_reserved_serial(&self, holder: &str) -> u64 {
        self.access.revocations.get(holder).map_or(0, |revocation| revocation.reserved_serial)
    }

    /// Returns a serial of the newest generation for which `holder` may have credentials.
    pub(crate) fn get_highest_serial(&self, holder: &str) -> u64 {
        self.get_used_serial(holder).max(self.access.revocations.get(holder).map_or(0, Revocation::get_highest_serial))
    }

    /// Returns whether all credentials that `holder` has shown to a leader are revoked.
    pub(crate) fn is_holder_revoked(&self, holder: &str) -> bool {
        self.access
            .revocations
            .get(holder)
            .is_some_and(|revocation| revocation.min_serial > self.get_used_serial(holder))
    }

    /// Returns whether the credentials of `holder` below `min_serial` are revoked.
    pub(crate) fn has_revocation(&self, holder: &str, min_serial: u64) -> bool {
        self.access.revocations.get(holder).is_some_and(|revocation| revocation.min_serial >= min_serial)
    }

    pub(crate) fn is_server_revoked(&self, server_id: ServerId) -> bool {
        self.is_holder_revoked(&format!("{}.server", self.get_server_name(server_id)))
    }

    pub fn iter_revocations(&self) -> impl Iterator<Item = &Revocation> {
        self.access.revocations.values()
    }

    pub fn get_revocation_version(&self) -> u64 {
        self.access.revocation_version
    }
}

impl Transaction<'_> {
    pub(super) fn execute_unless_held(
        &mut self,
        gateway_id: GatewayId,
        pattern: Option<&str>,
        command: &Command,
    ) -> Option<()> {
        let volumes = match pattern {
            Some(pattern) => self.state.list_volumes_held_through(gateway_id, pattern),
            None => self.state.list_held_volumes(gateway_id),
        };
        volumes.is_empty().then(|| self.execute(command))?
    }

    pub(super) fn add_grant(&mut self, gateway_id: GatewayId, gateway: &str, pattern: &str) -> Option<()> {
        let volume = (!pattern.ends_with('*')).then_some(pattern);
        if let Some(name) = volume {
            self.state.find_volume(name)?;
        }
        let grants = self.state.access.grants.entry(gateway_id).or_default();
        gateway.clone_into(&mut grants.gateway);
        grants.select_set(pattern).insert(pattern.to_owned()).then_some(())?;
        self.log_event(EventKind::GrantAdded, volume, None, format!("gateway={gateway} pattern={pattern}"));
        Some(())
    }

    /// Also ends the attachments that no remaining grant covers, which makes their primaries refuse the gateway.
    pub(super) fn remove_grant(&mut self, gateway_id: GatewayId, pattern: &str) -> Option<()> {
        let grants = self.state.access.grants.get_mut(&gateway_id)?;
        grants.select_set(pattern).remove(pattern).then_some(())?;
        let gateway = grants.gateway.clone();
        let volume = (!pattern.ends_with('*')).then_some(pattern);
        self.log_event(EventKind::GrantRemoved, volume, None, format!("gateway={gateway} pattern={pattern}"));
        self.record_lost_access(gateway_id, false);
        let attachments: Vec<_> = (self.state.volumes.values())
            .flat_map(|record| record.config.iter_attachments().map(|attachment| (&record.config, attachment)))
            .filter(|(config, attachment)| {
                attachment.gateway_id == gateway_id && !self.state.is_granted(gateway_id, &config.name)
            })
            .map(|(config, attachment)| (config.volume_id, attachment.generation))
            .collect();
        for (volume_id, generation) in attachments {
            let record = self.end_attachment(volume_id, generation).expect("the attachment was just listed");
            self.publish_with_fences(record);
        }
        self.release_volumes(&gateway, |state, record| {
            (record.is_reserved_for(gateway_id) || record.is_handoff_destination(gateway_id))
                && !state.is_granted(gateway_id, &record.config.name)
        });
        // Until here the entry has provided the name for the events.
        self.state.access.grants.retain(|_, grants| !grants.is_empty());
        self.remove_ungranted_reader(gateway_id);
        Some(())
    }

    /// The gateway keeps a reservation without an attachment, because its name keeps the grant.
    pub(super) fn revoke_gateway(&mut self, gateway: &str, min_serial: u64) -> Option<()> {
        let (gateway_id, holder) = (GatewayId::from_name(gateway), format!("{gateway}.gateway"));
        let revocation = self.revoke_credentials(&holder, min_serial);
        let is_revoked = self.state.is_holder_revoked(&holder);
        if is_revoked {
            self.record_lost_access(gateway_id, true);
        }
        // Replacement credentials must then reach a leader before they read a snapshot.
        let removal = self.remove_reader(gateway_id, |state, _| is_revoked && state.has_corrected_transitions());
        revocation.or(removal).or(self.release_volumes(gateway, |_, record| {
            is_revoked && record.config.iter_attachments().any(|attachment| attachment.gateway_id == gateway_id)
        }))
    }

    /// For the finalization of cluster version 7, before which [`Self::revoke_gateway`] has kept them.
    pub(super) fn remove_revoked_readers(&mut self) {
        let holders = self.state.access.revocations.keys().filter(|holder| self.state.is_holder_revoked(holder));
        let names = holders.filter_map(|holder| holder.strip_suffix(".gateway"));
        for gateway_id in Vec::from_iter(names.map(GatewayId::from_name)) {
            self.remove_reader(gateway_id, |_, _| true);
        }
    }

    /// Returns `None` if no volume matches.
    fn release_volumes(
        &mut self,
        gateway: &str,
        is_match: impl Fn(&ClusterState, &VolumeRecord) -> bool,
    ) -> Option<()> {
        let records =
            Vec::from_iter(self.state.iter_volumes_after("").filter(|record| is_match(self.state, record)).cloned());
        let has_match = !records.is_empty();
        for mut record in records {
            record.release_gateway(GatewayId::from_name(gateway));
            let detail = format!("gateway={gateway} has lost its grant or its credentials");
            self.log_event(EventKind::Detached, Some(&record.config.name), None, detail);
            self.publish_with_fences(record);
        }
        has_match.then_some(())
    }

    /// Returns the gateways that had such a grant.
    pub(super) fn remove_volume_grants(&mut self, volume_name: &str) -> Vec<String> {
        let mut gateways = Vec::new();
        for grants in self.state.access.grants.values_mut() {
            gateways.extend(grants.names.take(volume_name).map(|_| grants.gateway.clone()));
        }
        self.state.access.grants.retain(|_, grants| !grants.is_empty());
        gateways
    }

    /// Adds the revocations of another state, but not its grants, which may have been removed since.
    pub(super) fn import_access(&mut self, other: &AccessState) {
        self.state.access.api_clients.extend(other.api_clients.iter().cloned());
        for (holder, serial) in &other.used_serials {
            self.record_serial(holder, *serial);
        }
        for revocation in other.revocations.values() {
            if revocation.min_serial > 0 || revocation.reserved_serial == 0 {
                self.revoke_credentials(&revocation.holder, revocation.min_serial);
            }
            self.reserve_generation(&revocation.holder, revocation.reserved_serial);
        }
    }

    /// `version` must exceed any that a node has from lost controllers, or the node would skip revocations.
    pub(super) fn renumber_revocations(&mut self, version: u64) {
        self.state.access.revocation_version = version;
        self.state.access.revocations.values_mut().for_each(|revocation| revocation.version = version);
    }

    pub(super) fn record_serial(&mut self, holder: &str, serial: u64) -> Option<()> {
        let used_serial = self.state.access.used_serials.entry(holder.to_owned()).or_default();
        (serial > *used_serial).then(|| *used_serial = serial)
    }

    pub(super) fn record_api_client(&mut self, holder: &str) -> Option<()> {
        self.state.access.api_clients.insert(holder.to_owned()).then_some(())
    }

    pub(super) fn revoke_credentials(&mut self, holder: &str, min_serial: u64) -> Option<()> {
        if self.state.has_revocation(holder, min_serial) {
            return None;
        }
        self.state.access.renew_entry(holder).min_serial = min_serial;
        self.log_event(EventKind::CredentialsRevoked, None, None, format!("holder={holder} min_serial={min_serial}"));
        Some(())
    }

    pub(super) fn reserve_generation(&mut self, holder: &str, serial: u64) -> Option<()> {
        (serial > self.state.get_reserved_serial(holder)).then_some(())?;
        self.state.access.renew_entry(holder).reserved_serial = serial;
        // The response then waits for the witnesses, so a restored directory cannot reserve the generation again.
        self.allocate_id();
        Some(())
    }
}
