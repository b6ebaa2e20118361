//! Takes each rack through the steps of `tervol server restart`, while the model's failures continue.
//!
//! A restarted server's replicas stay members, and replay their missed writes together. A server that fails unplanned is evicted.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tervol_api::{ServerDetails, ServerMode};
use tervol_controller::AdminRequest;
use tervol_protocol::{ServerId, Timestamp, VolumeId};

use super::{Event, Model, STEP};
use crate::server::format_server_name;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    HandingOver,
    Restarting,
    CatchingUp,
    /// Follows only the first rack.
    Verifying,
}

pub(super) struct RollingRestart {
    absence: Duration,
    /// The first is in progress until its servers stop.
    remaining_racks: VecDeque<u32>,
    /// By server of the current rack: the volumes that lagged before its maintenance.
    ignored_volumes: BTreeMap<String, Vec<String>>,
    phase: Phase,
    phase_start_time: Timestamp,
    phase_durations: [Duration; 4],
    replay_end_times: BTreeMap<ServerId, Timestamp>,
    /// That of the first rack's fullest server, from the end of its catch-up.
    verification_duration: Option<Duration>,
    /// The command fails at each, and the operator must continue the loop.
    timeout_count: u32,
}

fn get_details(model: &Model, name: &str) -> ServerDetails {
    model.core.read_status(model.now).and_then(|status| status.get_server(name)).expect("the server has registered")
}

/// Returns MB/s.
fn get_write_rate(model: &Model, volume_id: VolumeId) -> f64 {
    let random = &mut SmallRng::seed_from_u64(volume_id.0 ^ model.arguments.seed << 32);
    let is_busy = random.random::<f64>() < model.arguments.busy_fraction;
    if is_busy { 20.0 * 11_f64.powf(random.random()) } else { model.arguments.write_rate }
}

/// The guests continue to write, and are slowed only if the lag would otherwise fall by less than a quarter of the replay's rate.
fn compute_replay_duration(model: &Model, server_id: ServerId, absence: Duration) -> Duration {
    let volume_ids = &model.core.get_state().get_servers()[&server_id].load.volumes;
    let write_rate: f64 = volume_ids.iter().map(|volume_id| get_write_rate(model, *volume_id)).sum();
    let replay_rate = model.arguments.replay_rate;
    absence.mul_f64(write_rate / (replay_rate - write_rate).max(replay_rate / 4.0))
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
            replay_end_times: BTreeMap::new(),
            verification_duration: None,
            timeout_count: 0,
        }
    }

    /// Returns whether all racks have been restarted.
    pub fn advance_restart(&mut self, model: &mut Model) -> Result<bool> {
        model.events.insert((model.now + STEP, Event::Timer, ServerId(0)));
        let elapsed = model.now - self.phase_start_time;
        for (server_id, _) in Vec::from_iter(self.replay_end_times.extract_if(.., |_, time| *time <= model.now)) {
            model.environment.kept_servers.remove(&server_id);
            model.notify_peers(server_id);
            if !model.environment.outages.contains_key(&server_id) {
                model.send_heartbeat(server_id);
            }
        }
        let is_complete = self.ignored_volumes.keys().all(|name| self.is_phase_complete(model, name));
        let has_timeout = matches!(self.phase, Phase::HandingOver | Phase::CatchingUp);
        if !is_complete && (!has_timeout || elapsed < *model.arguments.step_timeout) {
            return Ok(false);
        }
        self.phase_durations[self.phase as usize] += elapsed;
        self.timeout_count += u32::from(!is_complete);
        self.phase_start_time = model.now;
        self.phase = match self.phase {
            Phase::HandingOver if is_complete => {
                self.remaining_racks.pop_front();
                for server_id in self.ignored_volumes.keys().map(|name| ServerId::from_name(name)) {
                    let replay_duration = compute_replay_duration(model, server_id, self.absence + STEP);
                    self.replay_end_times.insert(server_id, model.now + STEP + self.absence + replay_duration);
                    model.environment.kept_servers.insert(server_id);
                    model.handle_event(Event::Fail { duration: self.absence, is_disk_lost: false }, server_id);
                }
                Phase::Restarting
            }
            Phase::HandingOver => {
                self.set_modes(model, ServerMode::Active)?;
                self.remaining_racks.rotate_left(1);
                self.start_next_rack(model)?
            }
            Phase::Restarting => self.set_modes(model, ServerMode::Active).map(|()| Phase::CatchingUp)?,
            Phase::CatchingUp if self.verification_duration.is_none() && !self.ignored_volumes.is_empty() => {
                let counts = self.ignored_volumes.keys().map(|name| get_details(model, name).status.replica_count);
                let megabytes = counts.max().unwrap_or(0) as f64 * model.arguments.volume_data * 1e3;
                self.verification_duration =
                    Some(Duration::from_secs_f64(megabytes / model.arguments.verification_rate));
                Phase::Verifying
            }
            Phase::CatchingUp | Phase::Verifying if self.remaining_racks.is_empty() => return Ok(true),
            Phase::CatchingUp | Phase::Verifying => self.start_next_rack(model)?,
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
            Phase::Verifying => Some(model.now - self.phase_start_time) >= self.verification_duration,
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
        let names = ["safe_to_stop", "absence", "catch_up", "verification", "restart"];
        for (name, duration) in names.into_iter().zip(self.phase_durations.into_iter().chain([model.now.0])) {
            println!("{name}_hours: {:.2}", duration.as_secs_f64() / 3600.0);
        }
        let evictions = model.core.get_state().get_event_counts().get(&tervol_api::EventKind::Eviction);
        println!("evictions: {}", evictions.copied().unwrap_or(0));
        println!("step_timeouts: {}", self.timeout_count);
        let below_quorum = model.below_quorum.update_totals(model.now);
        println!("volumes_below_quorum: {}", below_quorum.entry_count);
        println!("volume_seconds_below_quorum: {:.0}", below_quorum.volume_seconds);
        println!("stalled_volumes: {}", model.unavailable.update_totals(model.now).entry_count);
    }
}
