//! Random resizes, limits, reservations, handoffs and forced recoveries.

use rand::prelude::*;
use tervol_controller::{AdminRequest, VolumeUpdate};
use tervol_protocol::{BLOCK_BYTES, IoLimits, MAX_VOLUME_BYTES, REGION_BYTES};

use super::{Action, FaultInjector};
use crate::cluster::get_volume_name;
use crate::config::choose;
use crate::scheduler::sample_duration;
use crate::{Address, CrashKind, LinkFault, Violation};

impl FaultInjector<'_> {
    pub(super) fn update_volume(&mut self, volume: usize) {
        let gateway = self.sample_gateway();
        let duration = self.sample_fault_duration();
        let build_request = |update| AdminRequest::UpdateVolume { name: get_volume_name(volume), update };
        let gateway_name = Address::Gateway(gateway).to_string();
        let update = match self.random.random_range(0..8) {
            0..3 => {
                let growth_bytes = choose(&mut self.random, &[BLOCK_BYTES, 3 * REGION_BYTES, 1 << 40]);
                let size_bytes = self.simulation.get_volume_config(volume).size_bytes + growth_bytes;
                VolumeUpdate::Resize { size_bytes: size_bytes.min(MAX_VOLUME_BYTES) }
            }
            3 => VolumeUpdate::SetLimits(IoLimits {
                max_iops: choose(&mut self.random, &[None, Some(200)]),
                max_bytes_per_second: choose(&mut self.random, &[None, Some(2 << 20)]),
                is_sharing_disabled: self.random.random(),
            }),
            4 => VolumeUpdate::Attach { gateway: gateway_name, is_forced: self.random.random(), is_token_only: false },
            _ => {
                self.schedule_action(self.failure_timeout / 10, Action::ConnectGuest(volume, gateway));
                self.schedule_action(
                    duration,
                    Action::Submit(build_request(VolumeUpdate::SetHandoff { gateway: None })),
                );
                VolumeUpdate::SetHandoff { gateway: Some(gateway_name) }
            }
        };
        self.simulation.submit_admin_request(build_request(update));
        self.schedule_action(self.failure_timeout / 8, Action::Burst);
    }

    /// Two members of a healthy volume are lost, perhaps after the third has fallen behind, and return after the
    /// recovery. If they are only cut off, they may have gone on saving writes with the gateway.
    pub(super) fn lose_two_replicas(&mut self, volume: usize) -> Result<(), Violation> {
        self.simulation.end_faults();
        self.simulation.wait_until_stable()?;
        let mut members = self.simulation.list_members(volume);
        members.shuffle(&mut self.random);
        let survivor = members.pop().expect("a healthy volume has members");
        let lag_duration = sample_duration(&mut self.random, self.failure_timeout / 512, self.failure_timeout * 3 / 2);
        self.simulation.crash_server(survivor, choose(&mut self.random, &[CrashKind::Process, CrashKind::PowerLoss]));
        self.simulation.start_burst(40);
        self.simulation.run_for(lag_duration)?;
        let mut lost: Vec<_> = members.iter().copied().map(Address::Server).collect();
        lost.push(Address::Gateway(self.sample_gateway()));
        for outside in self.simulation.list_addresses().into_iter().filter(|address| !lost.contains(address)) {
            for &inside in &lost {
                self.simulation.cut_link(inside, outside, LinkFault::Stall);
                self.simulation.cut_link(outside, inside, LinkFault::Stall);
            }
        }
        if self.random.random() {
            members.into_iter().for_each(|server| self.simulation.crash_server(server, CrashKind::PowerLoss));
        }
        self.simulation.start_server(survivor);
        self.simulation.start_burst(40);
        self.simulation.run_for(self.failure_timeout * 4)?;
        self.simulation.recover_volume(&get_volume_name(volume))?;
        self.simulation.start_burst(40);
        let delay = self.sample_fault_duration();
        self.simulation.run_for(delay)?;
        self.simulation.end_faults();
        Ok(())
    }
}
