//! Applies one fault to the simulation and schedules its end.

use std::time::Duration;

use rand::prelude::*;
use tervol_api::{CreateVolumeRequest, ServerMode};
use tervol_controller::AdminRequest;

use super::catalog::{Fault, STALL_PREDICATES, STEPS};
use super::{Action, FaultInjector};

use crate::config::choose;
use crate::scheduler::sample_duration;
use crate::{Address, CrashKind, FileKind, LinkFault, MessageFaults, RuleAction, Violation, WriteFaultKind};

impl FaultInjector<'_> {
    pub(super) fn inject_fault(&mut self, target: Address) -> Result<(), Violation> {
        let fault = self.faults.choose_weighted(&mut self.random, |(_, weight)| *weight).expect("a fault is enabled").0;
        let server = if let Address::Server(server) = target { server } else { self.sample_server() };
        let duration = self.sample_fault_duration();
        let volume = self.sample_volume();
        let others: Vec<_> =
            self.simulation.list_addresses().into_iter().filter(|address| *address != target).collect();
        match fault {
            Fault::Crash => self.crash_node(target, CrashKind::Process, duration),
            Fault::PowerLoss => self.crash_node(target, CrashKind::PowerLoss, duration),
            Fault::ClusterPowerLoss => {
                for address in self.simulation.list_addresses() {
                    let duration = self.sample_fault_duration();
                    self.crash_node(address, CrashKind::PowerLoss, duration);
                }
            }
            Fault::Pause => {
                self.simulation.pause_node(target);
                self.schedule_action(duration, Action::Resume(target));
            }
            Fault::ClockJump => self.simulation.advance_clock(target, duration * 4),
            Fault::Isolation => self.cut_links(&[target], &others, duration),
            Fault::LinkCut => {
                let peer = Some(self.sample_address()).filter(|peer| *peer != target).unwrap_or(others[0]);
                self.cut_links(&[target], &[peer], duration);
            }
            Fault::Partition => {
                let (mut inside, outside): (Vec<_>, Vec<_>) = others.iter().partition(|_| self.random.random_bool(0.3));
                inside.push(target);
                self.cut_links(&inside, &outside, duration);
            }
            Fault::ConnectionReset => self.simulation.reset_connection(target, choose(&mut self.random, &others)),
            Fault::MessageFaults => {
                let [drop_probability, duplicate_probability, delay_probability] =
                    std::array::from_fn(|_| choose(&mut self.random, &[0.0, 0.01, 0.05, 0.2]));
                let max_delay = self.failure_timeout * choose(&mut self.random, &[1, 100, 400]) / 100;
                self.simulation.set_message_faults(MessageFaults {
                    drop_probability,
                    duplicate_probability,
                    delay_probability,
                    max_delay,
                });
                self.schedule_action(duration, Action::EndMessageFaults);
            }
            Fault::LateMessages => self.delay_messages(target, duration),
            Fault::DiskStall => {
                let is_stalled = choose(&mut self.random, &STALL_PREDICATES);
                self.simulation.stall_disk(server, is_stalled);
                self.schedule_action(duration, Action::ResumeDisk(server));
            }
            Fault::Slowdown => {
                self.simulation.slow_server(server, choose(&mut self.random, &crate::Slowdown::ALL));
                self.schedule_action(duration, Action::EndSlowdown(server));
            }
            Fault::LastingSlowdown if self.damaged_server.is_none() => {
                self.check_slow_server(server, volume, duration)?
            }
            Fault::DiskFull => {
                let store = &self.simulation.get_config().store;
                let min_free_kib = (store.wal_bytes + store.reserve_margin_bytes) >> 10;
                // Besides full disks: the levels `critical`, `low` and `filling`, and room for a small rebuild.
                let [critical, low, filling, small] = [33, 35, 37, 48].map(|numerator| min_free_kib * numerator / 32);
                let free_kib = [0, 16, 100, 400, critical, low, filling, small];
                let is_cluster_full = self.random.random_bool(0.2);
                for server in
                    (0..self.simulation.get_config().server_count).filter(|other| is_cluster_full || *other == server)
                {
                    self.simulation.set_free_space(server, Some(choose(&mut self.random, &free_kib) << 10));
                    self.schedule_action(duration, Action::FreeSpace(server));
                }
            }
            Fault::WriteError => self.simulation.fail_next_write(server),
            Fault::ReadError
            | Fault::BitFlip
            | Fault::LostWrite
            | Fault::MisdirectedWrite
            | Fault::Wipe
            | Fault::Rollback
            | Fault::Destruction => {
                if !self.damage_disk(fault, server, duration) {
                    return Ok(());
                }
            }
            Fault::ShortRollback if self.damaged_server.is_none() => self.roll_back_undetectably(server)?,
            Fault::LastingFailure if self.damaged_server.is_none() => {
                self.check_progress_under_fault(target, &others)?
            }
            Fault::DoubleLoss if self.damaged_server.is_none() => self.lose_two_replicas(volume)?,
            Fault::VolumeUpdate => self.update_volume(volume),
            Fault::DoubleLoss | Fault::ShortRollback | Fault::LastingFailure | Fault::LastingSlowdown => return Ok(()),
            Fault::Handover => {
                let target = choose(&mut self.random, &self.simulation.list_members(volume));
                self.simulation.request_handover(volume, target);
            }
            Fault::Drain | Fault::ModeChange => {
                let modes = [ServerMode::Cordoned, ServerMode::Maintenance, ServerMode::Removed];
                let mode = if fault == Fault::Drain { ServerMode::Draining } else { choose(&mut self.random, &modes) };
                self.simulation.request_server_mode(server, mode);
                self.schedule_action(duration, Action::Activate(server));
            }
            Fault::Rebalance => _ = self.simulation.submit_admin_request(AdminRequest::Rebalance),
            Fault::Verification => drop(self.simulation.request_verification(volume)),
            Fault::Takeover => {
                let gateway = self.sample_gateway();
                self.simulation.migrate_guest(volume, gateway, self.random.random_bool(0.8));
            }
            Fault::ForcedDetach => _ = self.simulation.request_forced_detach(volume),
            Fault::VolumeCreation => {
                let name = format!("unused-{}", self.random.random_range(0..2));
                let size_bytes = self.simulation.get_config().volume_bytes;
                let request = CreateVolumeRequest {
                    name: name.clone(),
                    size_bytes,
                    idempotency_token: None,
                    import_token: None,
                    pool: Default::default(),
                };
                self.simulation.submit_admin_request(AdminRequest::CreateVolume(request));
                self.schedule_action(duration * 2, Action::DeleteVolume(name));
            }
            Fault::SnapshotUse => self.use_snapshots(),
            Fault::Reattachment => self.simulation.disconnect_guest(volume),
        }
        self.simulation.count_state(&format!("fault.{fault:?}"));
        Ok(())
    }

    fn crash_node(&mut self, target: Address, kind: CrashKind, duration: Duration) {
        match target {
            Address::Server(server) => self.simulation.crash_server(server, kind),
            Address::Gateway(gateway) => self.simulation.crash_gateway(gateway, kind),
            Address::Controller => {
                let mut stale_clients = self.simulation.list_addresses();
                let stale_fraction = choose(&mut self.random, &[0.0, 0.4, 1.0]);
                stale_clients.retain(|_| self.random.random_bool(stale_fraction));
                match stale_clients.is_empty() {
                    true => self.simulation.crash_all_controllers(),
                    false => self.simulation.remove_controller_quorum(&stale_clients),
                }
                let stale_duration = self.sample_fault_duration();
                self.schedule_action(stale_duration, Action::StopStaleLeader);
            }
        }
        self.schedule_action(duration, Action::Start(target));
    }

    /// Cuts the links between two groups, in one direction or in both.
    fn cut_links(&mut self, inside: &[Address], outside: &[Address], duration: Duration) {
        let fault = choose(&mut self.random, &[LinkFault::Drop, LinkFault::Stall]);
        let directions = choose(&mut self.random, &[[true, true], [true, true], [true, false], [false, true]]);
        for (&first, &second) in inside.iter().flat_map(|first| outside.iter().map(move |second| (first, second))) {
            for ((source, destination), is_cut) in [(first, second), (second, first)].into_iter().zip(directions) {
                if is_cut {
                    self.simulation.cut_link(source, destination, fault);
                    self.schedule_action(duration, Action::RestoreLink(source, destination));
                }
            }
        }
    }

    /// Holds or copies the messages of some steps, and delivers them when their epoch or session may have ended.
    fn delay_messages(&mut self, target: Address, duration: Duration) {
        let step_count = choose(&mut self.random, &[1, 4, STEPS.len()]);
        let steps: Vec<_> = STEPS.choose_multiple(&mut self.random, step_count).copied().collect();
        let is_global = step_count < STEPS.len() && self.random.random();
        let action = choose(&mut self.random, &[RuleAction::Hold, RuleAction::Copy]);
        let rule = self.simulation.add_rule(action, move |envelope| {
            (is_global || envelope.source == target || envelope.destination == target)
                && steps.contains(&envelope.get_kind())
        });
        self.schedule_action(duration, Action::DisableRule(rule));
        let release_delay = duration + self.sample_fault_duration();
        self.schedule_action(release_delay, Action::ReleaseMessages(rule));
    }

    /// Returns false if the fault model does not permit the fault now.
    fn damage_disk(&mut self, fault: Fault, server: usize, duration: Duration) -> bool {
        self.damaged_server.take_if(|damaged| *damaged != server && self.simulation.poll_damage_repair(*damaged));
        let server = self.damaged_server.unwrap_or(server);
        if !self.simulation.is_disk_expendable(server) {
            return false;
        }
        match fault {
            Fault::ReadError => self.simulation.fail_next_reads(server, choose(&mut self.random, &[1, 2, 3, u32::MAX])),
            Fault::BitFlip => {
                (0..choose(&mut self.random, &[1, 3, 10])).for_each(|_| self.simulation.corrupt_random_page(server))
            }
            Fault::LostWrite | Fault::MisdirectedWrite => {
                let kind = if fault == Fault::LostWrite { WriteFaultKind::Lost } else { WriteFaultKind::Misdirected };
                let any_file_kind = choose(&mut self.random, <FileKind as strum::VariantArray>::VARIANTS);
                let file_kind = choose(&mut self.random, &[FileKind::Data, any_file_kind, any_file_kind]);
                self.simulation.inject_write_fault(server, kind, file_kind, choose(&mut self.random, &[1, 1, 3, 10]));
            }
            Fault::Wipe => self.remove_disk(server, duration),
            Fault::Destruction if self.simulation.get_config().server_count > 3 => {
                self.simulation.destroy_server(server)
            }
            Fault::Rollback => {
                let snapshots = self.snapshots.iter().filter(|(owner, _)| *owner == server);
                let Some((_, snapshot)) = snapshots.choose(&mut self.random) else { return false };
                // Either one shard is rolled back, or all are.
                let shard = self.random.random_range(0..=snapshot.contents.len());
                let snapshot = &match shard < snapshot.contents.len() {
                    true => self.simulation.snapshot_disk(server).replace_shard(shard, snapshot),
                    false => snapshot.clone(),
                };
                if !self.simulation.is_rollback_detectable(server, snapshot) {
                    return false;
                }
                self.simulation.restore_disk(server, snapshot);
            }
            _ => return false,
        }
        self.damaged_server = Some(server);
        self.schedule_action(duration, Action::Start(Address::Server(server)));
        true
    }

    /// One fault that never ends, in an otherwise healthy cluster, must not keep any guest from reading and writing.
    fn check_progress_under_fault(&mut self, target: Address, others: &[Address]) -> Result<(), Violation> {
        self.simulation.end_faults();
        self.simulation.wait_until_stable()?;
        self.simulation.stop_workload();
        let gateway = self.sample_gateway();
        let volume = self.sample_volume();
        let client = self.simulation.attach_exclusively(gateway, volume)?;
        self.simulation.wait_until_stable()?;
        let link_fault = choose(&mut self.random, &[LinkFault::Drop, LinkFault::Stall]);
        match (target, self.random.random_range(0..6)) {
            (Address::Server(server), 0) => {
                self.simulation.stall_disk(server, choose(&mut self.random, &STALL_PREDICATES))
            }
            (Address::Server(_) | Address::Controller, 1) => self.simulation.pause_node(target),
            (Address::Server(_) | Address::Controller, 2) => {
                let is_outgoing = self.random.random();
                for &peer in others {
                    let (source, destination) = if is_outgoing { (target, peer) } else { (peer, target) };
                    self.simulation.cut_link(source, destination, link_fault);
                }
            }
            _ => {
                let peer = choose(&mut self.random, others);
                let links = [(target, peer), (peer, target)];
                let link_count = self.random.random_range(1..=2);
                for &(source, destination) in links.choose_multiple(&mut self.random, link_count) {
                    self.simulation.cut_link(source, destination, link_fault);
                }
            }
        }
        for _ in 0..6 {
            self.simulation.write_bytes(client, 512..8192)?;
            self.simulation.run_for(self.failure_timeout)?;
            self.simulation.read_bytes(client, 0..8192)?;
        }
        self.simulation.end_faults();
        self.simulation.release_client(client);
        self.simulation.start_workload();
        Ok(())
    }

    /// With an even seed, the disk returns after the server has run without it for `duration`.
    fn remove_disk(&mut self, server: usize, duration: Duration) {
        // A copy of the removed disk is compared with the record of this moment.
        self.snapshots.retain(|(owner, copy)| *owner != server || self.simulation.is_rollback_detectable(server, copy));
        if self.simulation.get_config().seed.is_multiple_of(2) {
            self.schedule_action(2 * duration, Action::ReturnDisk(server, self.simulation.snapshot_disk(server)));
        }
        self.simulation.wipe_disk(server);
    }

    /// Rolls `server` back so briefly that the controllers' record may not reveal it, and pauses the next server meanwhile.
    fn roll_back_undetectably(&mut self, server: usize) -> Result<(), Violation> {
        self.simulation.end_faults();
        self.simulation.wait_until_stable()?;
        let snapshot = self.simulation.snapshot_disk(server);
        self.simulation.start_burst(40);
        let config = self.simulation.get_config();
        let max_delay = config.workload.burst_interval * 64;
        self.simulation.run_for(sample_duration(&mut self.random, max_delay / 16, max_delay))?;
        self.simulation.restore_disk(server, &snapshot);
        let paused = Address::Server((server + 1) % self.simulation.get_config().server_count);
        self.simulation.pause_node(paused);
        self.simulation.run_for(sample_duration(
            &mut self.random,
            self.failure_timeout / 512,
            self.failure_timeout * 2,
        ))?;
        self.simulation.start_server(server);
        self.simulation.run_for(sample_duration(
            &mut self.random,
            self.failure_timeout / 8,
            self.failure_timeout * 16,
        ))?;
        self.simulation.resume_node(paused);
        self.simulation.wait_until_stable()
    }
}
