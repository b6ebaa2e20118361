//! What the leader has heard from each gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tervol_protocol::{BootId, ControlCommand, GATEWAY_REPORT_INTERVAL, GatewayId, GatewayReport, NodeId, Timestamp};

use super::StatusReader;
use crate::{ClusterState, Command, VolumeRecord};
use tervol_api::{GatewayStatus, ServerMode};

/// A running gateway reports at least once in this time.
const SILENCE_TIMEOUT: Duration = GATEWAY_REPORT_INTERVAL.saturating_mul(3);
const MAX_OFFLINE_GATEWAY_COUNT: usize = 200;

struct GatewayObservation {
    name: String,
    boot_id: BootId,
    client_count: u64,
    report_time: Timestamp,
    /// No other process has reported under this name since.
    exclusive_since: Timestamp,
}

/// The certificate authority bounds the number of entries.
#[derive(Default)]
pub(super) struct GatewayTable {
    observations: BTreeMap<GatewayId, GatewayObservation>,
    next_record_at: Timestamp,
    /// Includes every gateway whose token a controller recovery has restored, and that has neither confirmed nor released it.
    unconfirmed_ids: BTreeSet<GatewayId>,
}

fn find_unconfirmed_gateway(record: &VolumeRecord) -> Option<GatewayId> {
    record.config.writer.token.filter(|issued| issued.is_unconfirmed).map(|issued| issued.gateway_id)
}

impl GatewayTable {
    pub fn record_unconfirmed_tokens<'a>(&mut self, records: impl Iterator<Item = &'a VolumeRecord>) {
        self.unconfirmed_ids.extend(records.filter_map(find_unconfirmed_gateway));
    }

    pub fn iter_online_ids(&self, now: Timestamp) -> impl Iterator<Item = GatewayId> {
        let entries = self.observations.iter();
        entries.filter(move |(_, gateway)| now - gateway.report_time < SILENCE_TIMEOUT).map(|(id, _)| *id)
    }

    /// Visits the volumes only if a gateway with a grant is offline. Until a running gateway must have reported to the leader
    /// since `start_time`, only those that an earlier leader has recorded count.
    fn count_volumes_of_offline_holders(
        &self,
        now: Timestamp,
        start_time: Timestamp,
        state: &ClusterState,
    ) -> Vec<(GatewayId, usize)> {
        let is_silent =
            |id: &GatewayId| now - start_time >= SILENCE_TIMEOUT || state.get_offline_gateway_ids().contains(id);
        let silent_ids = state.iter_gateway_names().map(|(gateway_id, _)| gateway_id).filter(is_silent);
        let mut counts = BTreeMap::from_iter(silent_ids.map(|gateway_id| (gateway_id, 0)));
        self.iter_online_ids(now).for_each(|gateway_id| _ = counts.remove(&gateway_id));
        if !counts.is_empty() {
            for attachment in state.get_volumes().values().filter_map(|record| record.config.attachment) {
                counts.entry(attachment.gateway_id).and_modify(|volume_count| *volume_count += 1);
            }
        }
        counts.into_iter().filter(|(_, volume_count)| *volume_count > 0).take(MAX_OFFLINE_GATEWAY_COUNT).collect()
    }

    /// Returns a command if the offline gateways that hold volumes have changed.
    pub fn collect_offline_gateways(
        &mut self,
        now: Timestamp,
        start_time: Timestamp,
        state: &ClusterState,
    ) -> Option<Command> {
        if now < self.next_record_at || !state.has_corrected_transitions() {
            return None;
        }
        self.next_record_at = now + GATEWAY_REPORT_INTERVAL;
        let counts = self.count_volumes_of_offline_holders(now, start_time, state);
        let gateway_ids = Vec::from_iter(counts.into_iter().map(|(gateway_id, _)| gateway_id));
        (gateway_ids != state.get_offline_gateway_ids()).then_some(Command::RecordOfflineGateways(gateway_ids))
    }

    /// Returns the `AttachmentList` if it is requested, unless the attachments may be those of a second running process. A gateway
    /// with an unconfirmed token gets it without a request, because it may have released that attachment before the recovery.
    pub fn handle_report(
        &mut self,
        now: Timestamp,
        state: &ClusterState,
        gateway_id: GatewayId,
        report: GatewayReport,
    ) -> Option<ControlCommand> {
        let GatewayReport { name, boot_id, instance, client_count, needs_attachment_list, .. } = report;
        let previous = self.observations.get(&gateway_id).filter(|previous| previous.boot_id == boot_id);
        let exclusive_since = previous.map_or(now, |previous| previous.exclusive_since);
        self.observations
            .insert(gateway_id, GatewayObservation { name, boot_id, client_count, report_time: now, exclusive_since });
        if now - exclusive_since < SILENCE_TIMEOUT {
            return None;
        }
        let records = state.get_volumes().values();
        if self.unconfirmed_ids.remove(&gateway_id) {
            self.record_unconfirmed_tokens(records.clone());
        }
        if !needs_attachment_list && !self.unconfirmed_ids.contains(&gateway_id) {
            return None;
        }
        // The process may still be waiting for the result of its own attach, which it would take for a leftover.
        let find_leftover = |record: &VolumeRecord| {
            let attachment = record.find_releasable_attachment(gateway_id, instance)?;
            (!record.is_requested_by(boot_id, attachment.generation)).then_some(attachment)
        };
        let attachments = records.filter_map(find_leftover).collect();
        Some(ControlCommand::AttachmentList { boot_id, attachments })
    }
}

impl StatusReader<'_> {
    /// Returns the time of the gateway's last report, or else the start of this leader. Returns `None` if the gateway is offline.
    pub(crate) fn find_report_time(&self, gateway_id: GatewayId) -> Option<Timestamp> {
        let report_time = self.leader.gateways.observations.get(&gateway_id).map(|gateway| gateway.report_time);
        Some(report_time.unwrap_or(self.leader.servers.get_start_time()))
            .filter(|time| self.now - *time < SILENCE_TIMEOUT)
    }

    /// Returns whether a server or gateway that counts as offline may be running. This leader has taken reports since `start_time`,
    /// or since its own start if that is later.
    pub fn may_lack_reports(&self, start_time: Timestamp) -> bool {
        let connected_ids = self.list_connected_nodes();
        let servers = self.state.get_servers().iter().filter(|(_, server)| server.mode != ServerMode::Removed);
        let gateway_ids = self.state.iter_gateway_names().map(|(gateway_id, _)| NodeId::Gateway(gateway_id));
        let mut node_ids = servers.map(|(server_id, _)| NodeId::Server(*server_id)).chain(gateway_ids);
        self.now - start_time.max(self.leader.servers.get_start_time()) < SILENCE_TIMEOUT
            && node_ids.any(|node_id| !connected_ids.contains(&node_id))
    }

    pub(super) fn count_volumes_of_offline_gateways(&self) -> BTreeMap<String, usize> {
        let start_time = self.leader.servers.get_start_time();
        let counts = self.leader.gateways.count_volumes_of_offline_holders(self.now, start_time, self.state);
        counts.into_iter().filter_map(|(id, count)| Some((self.state.find_gateway_name(id)?.into(), count))).collect()
    }

    /// Returns the gateways that have a grant or are online, sorted by name.
    pub fn list_gateways(&self) -> Vec<GatewayStatus> {
        let build_status = |name: &str| GatewayStatus { name: name.to_owned(), ..GatewayStatus::default() };
        let mut gateways: BTreeMap<_, _> =
            self.state.iter_grants().map(|(name, _)| (GatewayId::from_name(name), build_status(name))).collect();
        for (gateway_id, gateway) in &self.leader.gateways.observations {
            if self.now - gateway.report_time < SILENCE_TIMEOUT {
                let client_count = Some(gateway.client_count);
                gateways.insert(
                    *gateway_id,
                    GatewayStatus { is_online: true, client_count, ..build_status(&gateway.name) },
                );
            }
        }
        for record in self.state.iter_volumes_after("") {
            let name = &record.config.name;
            for attachment in record.config.iter_attachments() {
                gateways.entry(attachment.gateway_id).and_modify(|gateway| gateway.volumes.push(name.to_string()));
            }
            for gateway_id in record.fences.iter_gateways() {
                gateways.entry(gateway_id).and_modify(|gateway| gateway.fenced_volumes.push(name.to_string()));
            }
        }
        let mut gateways: Vec<_> = gateways.into_values().collect();
        gateways.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        gateways
    }
}
