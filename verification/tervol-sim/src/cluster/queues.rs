//! Connects the shared network queues to the event loop, and meters them and the disks.

use tervol_matrix::ResourceKind;

use super::{Event, Input, Simulation};
use crate::network::fabric::{Delivery, FabricOutput, PortId};

impl Simulation {
    pub(super) fn finish_transmission(&mut self, port_id: PortId) {
        self.network.fabric.as_mut().expect("only a fabric transmits").finish_transmission(port_id);
        self.drain_fabric_outputs();
    }

    pub(super) fn drain_fabric_outputs(&mut self) {
        while let Some(output) = self.network.fabric.as_mut().and_then(|fabric| fabric.poll_output()) {
            match output {
                FabricOutput::Transmission { port_id, duration } => {
                    self.scheduler.schedule_event(self.now + duration, Event::Transmission(port_id));
                }
                FabricOutput::Delivery(Delivery::Message { send_time, envelope }) => {
                    self.schedule_arrivals(send_time, *envelope)
                }
                FabricOutput::Delivery(Delivery::Fragment { source, destination }) => {
                    if self.is_running(destination) && !self.network.is_link_cut(source, destination) {
                        self.get_process(destination).inputs.push_back(Input::PartialMessage(source));
                        self.schedule_batch(destination);
                    }
                }
            }
        }
    }

    /// Returns the total use so far of the resource that `server` uses. An uplink takes the place of ingress queues.
    pub(crate) fn get_usage(&self, kind: ResourceKind, server: usize) -> u64 {
        let nic = self.config.fabric.map_or(0, |config| server / config.servers_per_nic);
        let has_uplink = self.config.fabric.is_some_and(|config| config.uplink_bytes_per_second.is_some());
        let get_sent_bytes = |port_id| self.network.fabric.as_ref().map_or(0, |fabric| fabric.get_sent_bytes(port_id));
        let throttle = &self.servers[server].throttle;
        match kind {
            ResourceKind::Egress => get_sent_bytes(PortId::Egress { nic }),
            ResourceKind::Ingress if has_uplink => get_sent_bytes(PortId::Uplink),
            ResourceKind::Ingress => get_sent_bytes(PortId::Ingress { nic }),
            ResourceKind::ReadBytes => throttle.reads.byte_count,
            ResourceKind::WrittenBytes => throttle.writes.byte_count,
            ResourceKind::ReadOperations => throttle.reads.operation_count,
            ResourceKind::WriteOperations => throttle.writes.operation_count,
            ResourceKind::ProcessorSeconds => 0,
        }
    }

    /// What `status` reports, if a leader answers.
    pub fn find_cluster_status(&self) -> Option<tervol_api::ClusterStatus> {
        let reader = self.controllers.leader.as_ref()?.read_status(self.get_local_time(crate::Address::Controller));
        Some(reader.ok()?.get_cluster_status())
    }

    /// What `status` reports as the time until full redundancy.
    pub(crate) fn estimate_repair_seconds(&self) -> Option<u64> {
        self.find_cluster_status()?.repair.remaining_seconds
    }
}
