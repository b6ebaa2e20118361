//! Takes each rack through the steps of `tervol server restart`, while the model's failures continue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use tervol_api::{ServerDetails, ServerMode};
use tervol_controller::AdminRequest;
use tervol_protocol::{ServerId, Timestamp};

use super::{Event, Model, STEP};
use crate::server::format_server_name;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    HandingOver,
    Restarting,
    CatchingUp,
}

pub(super) struct RollingRestart {
    absence: Duration,
    /// The first is in progress until its servers stop.
    remaining_racks: VecDeque<u32>,
    /// By server of the current rack: the volumes that lagged before its maintenance.
    ignored_volumes: BTreeMap<String, Vec<String>>,
    phase: Phase,
    phase_start_time: Timestamp,
    phase_durations: [Duration; 3],
    /// The command fails at each, and the operator must continue the loop.
    timeout_count: u32,
}

fn get_details(model: &Model, name: &str) -> ServerDetails {
    model.core.read_status(model.now).and_then(|status| status.get_server(name)).expect("the server has registered")
}

impl RollingRestart {
    pub fn new(rack_count: u32, absence: Duration) -> Self {
        Self {
            absence,
            remaining_racks: (0..rack_count).collect(),
            ignored_volumes: BTreeMap::new(),
            phase: Phase::CatchingUp,
            phase_start_time: Timestamp::default(),
            phase_durations: Default::default(),
            timeout_count: 0,
        }
    }

    /// Returns whether all racks have been restarted.
    pub fn advance_restart(&mut self, model: &mut Model) -> Result<bool> {
        model.events.insert((model.now + STEP, Event::Timer, ServerId(0)));
        let elapsed = model.now - self.phase_start_time;
        let is_complete = self.ignored_volumes.keys().all(|name| self.is_phase_complete(model, name));
        if !is_complete && (self.phase == Phase::Restarting || elapsed < *model.arguments.step_timeout) {
            return Ok(false);
        }
        self.phase_durations[self.phase as usize] += elapsed;
        self.timeout_count += u32::from(!is_complete);
        self.phase_start_time = model.now;
        self.phase = match self.phase {
            Phase::HandingOver if is_complete => {
                self.remaining_racks.pop_front();
                let event = Event::Fail { duration: self.absence, is_disk_lost: false };
                self.ignored_volumes.keys().for_each(|name| model.handle_event(event, ServerId::from_name(name)));
                Phase::Restarting
            }
            Phase::HandingOver => {
                self.set_modes(model, ServerMode::Active)?;
                self.remaining_racks.rotate_left(1);
                self.start_next_rack(model)?
            }
            Phase::Restarting => self.set_modes(model, ServerMode::Active).map(|()| Phase::CatchingUp)?,
            Phase::CatchingUp if self.remaining_racks.is_empty() => return Ok(true),
            Phase::CatchingUp => self.start_next_rack(model)?,
        };
        Ok(false)
    }

    fn start_next_rack(&mut self, model: &mut Model) -> Result<Phase> {
        let rack_size = model.arguments.rack_size;
        let indexes = (self.remaining_racks[0] * rack_size..model.arguments.size.servers).take(rack_size as usize);
        let servers = indexes.map(|index| get_details(model, &format_server_name(index)));
        let online_servers = servers.filter(|server| server.status.is_online);
        self.ignored_volumes = online_servers.map(|server| (server.status.name, server.lagging_volumes)).collect();
        self.set_modes(model, ServerMode::Maintenance).map(|()| Phase::HandingOver)
    }

    fn is_phase_complete(&self, model: &Model, name: &str) -> bool {
        match self.phase {
            Phase::HandingOver => get_details(model, name).stop_blocker.is_none(),
            Phase::Restarting => model.now - self.phase_start_time >= self.absence + STEP,
            Phase::CatchingUp => get_details(model, name)
                .lagging_volumes
                .iter()
                .all(|volume| self.ignored_volumes[name].contains(volume)),
        }
    }

    fn set_modes(&self, model: &mut Model, mode: ServerMode) -> Result<()> {
        for name in self.ignored_volumes.keys().cloned() {
            model.core.submit_admin_request(model.now, AdminRequest::SetServerMode { name, mode })?;
        }
        model.settle_cluster();
        Ok(std::iter::from_fn(|| model.core.poll_admin_reply()).try_for_each(|(_, reply)| reply.map(drop))?)
    }

    pub fn print_figures(&self, model: &mut Model) {
        let names = ["safe_to_stop", "absence", "catch_up", "restart"];
        for (name, duration) in names.into_iter().zip(self.phase_durations.into_iter().chain([model.now.0])) {
            println!("{name}_hours: {:.2}", duration.as_secs_f64() / 3600.0);
        }
        println!("step_timeouts: {}", self.timeout_count);
        let below_quorum = model.below_quorum.update_totals(model.now);
        println!("volumes_below_quorum: {}", below_quorum.entry_count);
        println!("volume_seconds_below_quorum: {:.0}", below_quorum.volume_seconds);
        println!("stalled_volumes: {}", model.unavailable.update_totals(model.now).entry_count);
    }
}
