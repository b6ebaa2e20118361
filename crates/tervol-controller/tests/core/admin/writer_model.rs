//! Random sequences of commands and gateway requests, against a model of which tokens and processes may write.

use std::collections::BTreeMap;

use rand::prelude::*;
use tervol_controller::{Command, VolumeUpdate};
use tervol_protocol::*;

use super::handoffs::*;
use crate::fixture::*;

const SEED_COUNT: u64 = 300;
const STEP_COUNT: usize = 60;
const GATEWAY_INDEXES: std::ops::RangeInclusive<u64> = 1..=3;

#[derive(Clone, Copy, Debug)]
enum Action {
    Attach { is_forced: bool, is_token_only: bool },
    EnsureToken,
    Detach { is_forced: bool },
    DetachGateway { is_forced: bool, token_id: Option<u64> },
    StartHandoff,
    CancelHandoff,
    CompleteHandoff,
    ConnectProcess { is_forced: bool },
    ConnectToken,
    Disconnect,
    TakeOver,
}

/// A client that may write now, or after a reconnection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Writer {
    Token(u64),
    Process,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Model {
    /// By gateway index.
    writers: BTreeMap<u64, Writer>,
    /// The source and the destination of the pending handoff.
    handoff: Option<(u64, u64)>,
}

fn find_index(gateway_id: GatewayId) -> Option<u64> {
    GATEWAY_INDEXES.into_iter().find(|index| get_gateway_id(*index) == gateway_id)
}

fn find_holder(fixture: &Fixture) -> Option<u64> {
    let config = fixture.get_config();
    find_index(
        config.attachment.map(|holder| holder.gateway_id).or(config.writer.token.map(|issued| issued.gateway_id))?,
    )
}

fn find_token_id(fixture: &Fixture, index: u64) -> Option<u64> {
    let config = fixture.get_config();
    let mut tokens = config.writer.token.into_iter().chain(config.standby_writer.token);
    tokens.find(|issued| issued.gateway_id == get_gateway_id(index)).map(|issued| issued.token.revision.0)
}

fn observe_state(fixture: &Fixture) -> Model {
    let config = fixture.get_config();
    let destination = fixture.get_status().handoff_gateway.and_then(|name| find_index(GatewayId::from_name(&name)));
    let mut model = Model::default();
    for (index, record) in [(find_holder(fixture), &config.writer), (destination, &config.standby_writer)] {
        assert!(!record.is_token_required() || record.processes.is_empty());
        let token =
            record.token.filter(|issued| issued.is_required).map(|issued| Writer::Token(issued.token.revision.0));
        if let Some(writer) = token.or(record.has_writer().then_some(Writer::Process)) {
            model.writers.insert(index.expect("a writer has a gateway"), writer);
        }
    }
    assert!(destination.is_some() || config.standby.is_none() && config.standby_writer.token.is_none());
    model.handoff = destination.map(|destination| (find_holder(fixture).expect("a handoff has a source"), destination));
    model
}

fn sample_action(random: &mut StdRng, token_ids: &[Option<u64>]) -> Action {
    let is_forced = random.random_bool(0.3);
    match random.random_range(0..20) {
        0..2 => Action::Attach { is_forced, is_token_only: random.random() },
        2 => Action::EnsureToken,
        3 => Action::Detach { is_forced },
        4..6 => Action::DetachGateway { is_forced, token_id: *token_ids.choose(random).unwrap() },
        6..9 => Action::StartHandoff,
        9 => Action::CancelHandoff,
        10 => Action::CompleteHandoff,
        11..14 => Action::ConnectProcess { is_forced },
        14..16 => Action::ConnectToken,
        16..19 => Action::Disconnect,
        _ => Action::TakeOver,
    }
}

/// Returns false if `action` is refused or impossible.
fn execute_action(fixture: &mut Fixture, index: u64, action: Action) -> bool {
    let (gateway, gateway_id, config) = (format_gateway_name(index), get_gateway_id(index), fixture.get_config());
    let volume_id = config.volume_id;
    let attachment = config.iter_attachments().find(|attachment| attachment.gateway_id == gateway_id);
    let update = match action {
        Action::Attach { is_forced, is_token_only } => VolumeUpdate::Attach { gateway, is_forced, is_token_only },
        Action::EnsureToken => VolumeUpdate::EnsureToken { gateway },
        Action::Detach { is_forced } => VolumeUpdate::Detach { is_forced },
        Action::DetachGateway { is_forced, token_id } => VolumeUpdate::DetachGateway { gateway, token_id, is_forced },
        Action::StartHandoff => VolumeUpdate::SetHandoff { gateway: Some(gateway) },
        Action::CancelHandoff => VolumeUpdate::CancelHandoff,
        Action::CompleteHandoff => VolumeUpdate::CompleteHandoff,
        Action::ConnectProcess { is_forced } => {
            let update = WriterUpdate { processes: vec![PROCESS], ..WriterUpdate::default() };
            if attachment.is_none() {
                request_attachment(fixture, index, None, is_forced);
            }
            return record_writer(fixture, index, update).is_some();
        }
        Action::ConnectToken => {
            let has_process = observe_state(fixture).writers.get(&index) == Some(&Writer::Process);
            return !has_process && connect_token(fixture, index).is_some();
        }
        Action::Disconnect => {
            let command = attachment.map(|attachment| Command::Detach { volume_id, generation: attachment.generation });
            return command.map(|command| fixture.commit(command)).is_some();
        }
        Action::TakeOver => {
            let standby = attachment.filter(|_| config.standby == attachment && config.standby_writer.has_writer());
            let command =
                standby.map(|standby| Command::TakeOver { volume_id, standby_generation: standby.generation });
            return command.map(|command| fixture.commit(command)).is_some();
        }
    };
    update_volume(fixture, update).is_ok()
}

impl Model {
    fn complete_handoff(&mut self) {
        if let Some((source, _)) = self.handoff.take() {
            self.writers.remove(&source);
        }
    }

    /// Applies an accepted `action`. `token_ids` are those of gateway `index` before and after it.
    fn apply_action(&mut self, index: u64, action: Action, holder: Option<u64>, token_ids: [Option<u64>; 2]) {
        let new_token = token_ids[1].map(Writer::Token);
        let is_source = self.handoff.is_some_and(|(source, _)| source == index);
        let has_destination_writer =
            self.handoff.is_some_and(|(_, destination)| self.writers.contains_key(&destination));
        let may_admit_writer = !(self.writers.contains_key(&index) || is_source && has_destination_writer);
        match action {
            Action::EnsureToken if matches!(self.writers.get(&index), Some(Writer::Token(_))) => {}
            Action::EnsureToken => {
                self.apply_action(index, Action::Attach { is_forced: false, is_token_only: true }, holder, token_ids)
            }
            Action::Attach { is_forced, is_token_only } => {
                assert!(is_forced || self.handoff.is_none() && holder.is_none_or(|holder| holder == index));
                assert_ne!(token_ids[0], token_ids[1]);
                let process = self.writers.get(&index).copied().filter(|writer| *writer == Writer::Process);
                assert!(is_forced || !is_token_only || process.is_none());
                let writer = if is_token_only { new_token } else { process };
                *self = Self { writers: writer.map(|writer| (index, writer)).into_iter().collect(), handoff: None };
            }
            Action::Detach { is_forced } => {
                assert!(is_forced || self.writers.values().all(|writer| *writer != Writer::Process));
                *self = Self::default();
            }
            Action::DetachGateway { token_id, .. } if holder == Some(index) && token_id == token_ids[0] => {
                self.writers.remove(&index);
                self.handoff = None;
            }
            Action::DetachGateway { .. } => {}
            Action::StartHandoff => {
                let source = holder.expect("a handoff needs a source");
                if self.handoff.is_none() && matches!(self.writers.get(&source), Some(Writer::Token(_))) {
                    self.writers.insert(index, new_token.unwrap());
                }
                self.handoff = Some((source, index));
            }
            Action::CancelHandoff => {
                if let Some((_, destination)) = self.handoff.take() {
                    self.writers.remove(&destination);
                }
            }
            Action::CompleteHandoff | Action::TakeOver => self.complete_handoff(),
            Action::ConnectProcess { is_forced } => {
                let is_destination = self.handoff.is_some_and(|(_, destination)| destination == index);
                if !is_destination && holder.is_some_and(|holder| holder != index) {
                    assert!(is_forced && self.writers.values().all(|writer| *writer == Writer::Process));
                    *self = Self::default();
                }
                if may_admit_writer {
                    self.writers.insert(index, Writer::Process);
                }
            }
            Action::ConnectToken if may_admit_writer => {
                _ = self.writers.insert(index, Writer::Token(token_ids[0].unwrap()))
            }
            Action::ConnectToken => {}
            Action::Disconnect => self.writers.retain(|other, writer| *other != index || *writer != Writer::Process),
        }
    }
}

fn run_sequence(seed: u64) {
    let (random, fixture) = (&mut StdRng::seed_from_u64(seed), &mut create_fixture());
    finalize_upgrade(fixture);
    let (mut model, mut history) = (Model::default(), Vec::new());
    let (mut last_handoff, mut ended_token_id) = (None, None);
    for _ in 0..STEP_COUNT {
        let index = random.random_range(GATEWAY_INDEXES);
        let (holder, token_id, config) = (find_holder(fixture), find_token_id(fixture, index), fixture.get_config());
        let action = sample_action(random, &[token_id, token_id, ended_token_id]);
        history.push((index, action));
        let context = format!("seed={seed} history={history:?}");
        let is_accepted = execute_action(fixture, index, action);
        let new_token_id = find_token_id(fixture, index);
        ended_token_id = token_id.filter(|_| token_id != new_token_id).or(ended_token_id);
        if !is_accepted {
            let ends_handoff = matches!(action, Action::CancelHandoff | Action::CompleteHandoff);
            assert!(model.handoff.is_none() || !ends_handoff, "{context}");
            assert_eq!(fixture.get_config(), config, "{context}");
            continue;
        }
        model.apply_action(index, action, holder, [token_id, new_token_id]);
        let observed = observe_state(fixture);
        // A handoff may end by itself once its source has no writer, but the destination's writer remains.
        model.handoff.take_if(|(source, _)| observed.handoff.is_none() && !model.writers.contains_key(source));
        assert_eq!(observed, model, "{context}");
        match (action, last_handoff) {
            (Action::StartHandoff, _) => last_handoff = Some((holder, index)),
            (Action::CompleteHandoff, Some((_, destination))) => {
                assert_eq!(find_holder(fixture), Some(destination), "{context}")
            }
            (Action::CancelHandoff, Some((source, _))) => {
                assert!(find_holder(fixture).is_none_or(|holder| Some(holder) == source), "{context}")
            }
            _ => {}
        }
    }
}

#[test]
fn match_model_of_writers_in_random_sequences() {
    (0..SEED_COUNT).for_each(run_sequence);
}
