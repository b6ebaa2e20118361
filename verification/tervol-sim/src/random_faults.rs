//! Injects random faults, at random times and at chosen protocol steps, within the fault model.
//!
//! Faults that only delay or interrupt are unlimited. Faults that destroy data affect one server at a time: no other
//! disk is wiped, rolled back or corrupted until every volume has recovered.

mod catalog;
mod injection;
mod slowdowns;
mod snapshots;
mod volumes;

use std::time::Duration;

use rand::prelude::*;
use rand::rngs::SmallRng;
use tervol_api::ServerMode;
use tervol_controller::AdminRequest;

use self::catalog::{FAULTS, Fault, STEPS};
use crate::config::choose;
use crate::scheduler::{Scheduler, sample_duration};
use crate::{Address, DiskSnapshot, Envelope, MessageFaults, MessageKind, RuleId, Simulation, Violation};

enum Action {
    /// Injects a fault at a random node.
    InjectFault,
    /// Injects a fault at this node.
    InjectFaultAt(Address),
    /// Waits for this step, and then injects a fault at a node that takes part in it.
    TargetStep(MessageKind),
    Burst,
    Snapshot,
    Start(Address),
    Resume(Address),
    RestoreLink(Address, Address),
    EndMessageFaults,
    DisableRule(RuleId),
    ReleaseMessages(RuleId),
    ResumeDisk(usize),
    EndSlowdown(usize),
    ReturnDisk(usize, DiskSnapshot),
    FreeSpace(usize),
    StopStaleLeader,
    Activate(usize),
    DeleteVolume(String),
    ConnectGuest(usize, usize),
    UseSnapshots,
    Submit(AdminRequest),
}

pub(crate) struct FaultInjector<'a> {
    simulation: &'a mut Simulation,
    random: SmallRng,
    actions: Scheduler<Action>,
    faults: Vec<(Fault, u32)>,
    targeted_steps: Vec<MessageKind>,
    /// Their requests are repeated, which would create them again after a deletion.
    repeated_clones: Vec<usize>,
    snapshots: Vec<(usize, DiskSnapshot)>,
    /// The one server whose disk may lack data.
    damaged_server: Option<usize>,
    failure_timeout: Duration,
    /// The longest that a fault lasts.
    max_duration: Duration,
}

impl<'a> FaultInjector<'a> {
    pub fn new(simulation: &'a mut Simulation) -> Self {
        let mut random = SmallRng::seed_from_u64(simulation.get_config().seed ^ 0xFA17_0000_0000_0000);
        let enabled_fraction = choose(&mut random, &[0.2, 0.5, 1.0]);
        let mut faults: Vec<_> = FAULTS.into_iter().filter(|_| random.random_bool(enabled_fraction)).collect();
        faults.push((choose(&mut random, &[Fault::Crash, Fault::PowerLoss, Fault::Isolation]), 4));
        let failure_timeout = simulation.get_config().failure_timeout;
        Self {
            max_duration: failure_timeout * choose(&mut random, &[1, 4, 8, 16]),
            simulation,
            random,
            actions: Scheduler::new(),
            faults,
            targeted_steps: Vec::new(),
            repeated_clones: Vec::new(),
            snapshots: Vec::new(),
            damaged_server: None,
            failure_timeout,
        }
    }

    pub fn run(mut self) -> Result<(), Violation> {
        let duration = self.failure_timeout * choose(&mut self.random, &[10, 20, 40]);
        let end_time = self.simulation.get_time() + duration;
        let intensity = choose(&mut self.random, &[1, 1, 1, 4]);
        let fault_count = self.random.random_range(2..16 * intensity);
        let targeted_count = self.random.random_range(0..24 * intensity);
        for index in 0..fault_count + targeted_count {
            let delay = self.failure_timeout / 2 + duration * self.random.random_range(0..900) / 1000;
            let action = if index < fault_count {
                Action::InjectFault
            } else {
                Action::TargetStep(choose(&mut self.random, STEPS))
            };
            // A fault should find requests in flight.
            let lead_time = self.simulation.get_config().workload.burst_interval * self.random.random_range(1..16);
            self.schedule_action(delay.saturating_sub(lead_time), Action::Burst);
            self.schedule_action(delay, action);
        }
        // Operations come in groups, so that they meet each other and the writes between them.
        for _ in 0..choose(&mut self.random, &[0, 2, 6, 12]) {
            let mut delay = duration * self.random.random_range(0..900) / 1000;
            for _ in 0..self.random.random_range(1..5) {
                self.schedule_action(delay, Action::Burst);
                delay += sample_duration(&mut self.random, self.failure_timeout / 1000, self.failure_timeout / 4);
                self.schedule_action(delay, Action::UseSnapshots);
            }
        }
        for index in 0..4 {
            self.schedule_action(duration * index / 6, Action::Snapshot);
        }
        while self.simulation.get_time() < end_time {
            let next_time = self.actions.get_next_time().map_or(end_time, |time| time.min(end_time));
            let timeout = next_time.saturating_sub(self.simulation.get_time());
            let steps = self.targeted_steps.clone();
            if let Some(envelope) =
                self.simulation.run_until_message(timeout, move |envelope| steps.contains(&envelope.get_kind()))?
            {
                self.inject_targeted_fault(&envelope);
            }
            while let Some((_, action)) = self.actions.pop_event(self.simulation.get_time()) {
                self.execute_action(action)?;
            }
        }
        Ok(())
    }

    fn schedule_action(&mut self, delay: Duration, action: Action) {
        self.actions.schedule_event(self.simulation.get_time() + delay, action);
    }

    /// Most faults last about as long as failure detection; some are much shorter.
    fn sample_fault_duration(&mut self) -> Duration {
        let min = self.failure_timeout / if self.random.random_bool(0.25) { 512 } else { 2 };
        sample_duration(&mut self.random, min, self.max_duration)
    }

    fn sample_server(&mut self) -> usize {
        let volume = self.sample_volume();
        let candidates = match self.random.random_range(0..8) {
            0..3 => self.simulation.find_primary(volume).into_iter().collect(),
            3..5 => self.simulation.list_members(volume),
            5..7 => self.simulation.list_learners(volume),
            _ => Vec::new(),
        };
        let server = candidates.choose(&mut self.random).copied();
        server.unwrap_or_else(|| self.random.random_range(0..self.simulation.get_config().server_count))
    }

    fn sample_volume(&mut self) -> usize {
        choose(&mut self.random, &self.simulation.list_usable_volumes())
    }

    fn sample_gateway(&mut self) -> usize {
        self.random.random_range(0..self.simulation.get_config().gateway_count)
    }

    fn sample_address(&mut self) -> Address {
        match self.random.random_range(0..8) {
            0 => Address::Controller,
            1 => Address::Gateway(self.sample_gateway()),
            _ => Address::Server(self.sample_server()),
        }
    }

    fn inject_targeted_fault(&mut self, envelope: &Envelope) {
        let index = self.targeted_steps.iter().position(|step| *step == envelope.get_kind());
        self.targeted_steps.swap_remove(index.expect("the message matched a step"));
        let other = self.sample_address();
        let target = choose(
            &mut self.random,
            &[envelope.source, envelope.source, envelope.destination, envelope.destination, other],
        );
        let config = self.simulation.get_config();
        let max_delay = (config.network_latency + config.disk_latency) * 4;
        let delay = if self.random.random() {
            Duration::ZERO
        } else {
            sample_duration(&mut self.random, max_delay / 32, max_delay)
        };
        self.schedule_action(delay, Action::InjectFaultAt(target));
    }

    fn execute_action(&mut self, action: Action) -> Result<(), Violation> {
        match action {
            Action::InjectFault => {
                let target = self.sample_address();
                return self.inject_fault(target);
            }
            Action::InjectFaultAt(target) => return self.inject_fault(target),
            Action::TargetStep(step) => self.targeted_steps.push(step),
            Action::Burst => self.simulation.start_burst(self.random.random_range(4..40)),
            Action::Snapshot => {
                for server in 0..self.simulation.get_config().server_count {
                    self.snapshots.push((server, self.simulation.snapshot_disk(server)));
                }
            }
            Action::Start(Address::Server(server)) => self.simulation.start_server(server),
            Action::Start(Address::Gateway(gateway)) => self.simulation.start_gateway(gateway),
            Action::Start(Address::Controller) => self.simulation.restore_controller_quorum(),
            Action::Resume(address) => self.simulation.resume_node(address),
            Action::RestoreLink(source, destination) => self.simulation.restore_link(source, destination),
            Action::EndMessageFaults => self.simulation.set_message_faults(MessageFaults::default()),
            Action::DisableRule(rule) => self.simulation.disable_rule(rule),
            Action::ReleaseMessages(rule) => self.simulation.release_messages(rule),
            Action::EndSlowdown(server) => self.simulation.end_slowdown(server),
            Action::ResumeDisk(server) => self.simulation.resume_disk(server),
            // It displaces the present disk, so no other server may lack data.
            Action::ReturnDisk(server, disk)
                if self.damaged_server == Some(server) && self.simulation.is_disk_expendable(server) =>
            {
                self.simulation.restore_disk(server, &disk);
                self.simulation.start_server(server);
            }
            Action::ReturnDisk(..) => {}
            Action::FreeSpace(server) => self.simulation.set_free_space(server, None),
            Action::DeleteVolume(name) => _ = self.simulation.request_deletion(name),
            Action::UseSnapshots => self.use_snapshots(),
            Action::Submit(request) => _ = self.simulation.submit_admin_request(request),
            Action::Activate(server) => _ = self.simulation.request_server_mode(server, ServerMode::Active),
            Action::ConnectGuest(volume, gateway) if self.simulation.is_volume_usable(volume) => {
                self.simulation.migrate_guest(volume, gateway, false)
            }
            Action::ConnectGuest(..) => {}
            Action::StopStaleLeader => self.simulation.stop_stale_leader(),
        }
        Ok(())
    }
}
