//! The stateright model and the searches over it.

use std::fmt;
use std::sync::atomic::{AtomicU32, Ordering};

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

use crate::configuration::{Bounds, Configuration};
use crate::log::{Epoch, Lsn, MAX_RECORD_COUNT};
use crate::property::{Event, Promise};
use crate::replica_set::{ReplicaId, ReplicaSet};
use crate::rule::Rule;
use crate::state::{MAX_EPOCH_COUNT, MAX_SESSION_COUNT, SessionId, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    IncrementEpoch,
    SealReplica { replica_id: ReplicaId },
    ElectPrimary { replica_id: ReplicaId, reporters: ReplicaSet },
    StartEpoch { epoch: Epoch },
    SequenceWrite { epoch: Epoch },
    MatchLog { replica_id: ReplicaId, epoch: Epoch },
    AppendRecord { replica_id: ReplicaId, epoch: Epoch },
    FlushLog { replica_id: ReplicaId },
    CommitRecord { epoch: Epoch, lsn: Lsn },
    ReceiveRead { epoch: Epoch },
    ConfirmProbe { replica_id: ReplicaId },
    AnswerRead,
    ProposeMembers { epoch: Epoch, members: ReplicaSet },
    AcceptProposal { epoch: Epoch },
    RefuseProposal { epoch: Epoch },
    DeliverConfig { epoch: Epoch, version: u8 },
    AdmitSession { replica_id: ReplicaId },
    EndSession { replica_id: ReplicaId },
    StartSession { epoch: Epoch, replica_id: ReplicaId },
    ResetLearner { session_id: SessionId },
    CompleteRebuild { replica_id: ReplicaId },
    RestartServer { replica_id: ReplicaId },
    LoseDisk { replica_id: ReplicaId },
    RegisterDisk { replica_id: ReplicaId },
}

pub struct ProtocolModel {
    pub bounds: Bounds,
    removed_rule: Option<Rule>,
    /// One bit per [`Event`]. As part of the state, these bits would multiply the state count.
    event_mask: AtomicU32,
}

impl ProtocolModel {
    fn new(bounds: Bounds, removed_rule: Option<Rule>) -> Self {
        assert!(
            usize::from(bounds.epoch_count) <= MAX_EPOCH_COUNT
                && usize::from(bounds.epoch_count + bounds.write_count) <= MAX_RECORD_COUNT
                && usize::from(bounds.session_count) <= MAX_SESSION_COUNT,
            "bounds={bounds:?} exceed {MAX_EPOCH_COUNT} epochs, {MAX_RECORD_COUNT} records or {MAX_SESSION_COUNT} sessions"
        );
        Self { bounds, removed_rule, event_mask: AtomicU32::new(0) }
    }

    pub fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn has_reached_event(&self, event: Event) -> bool {
        self.event_mask.load(Ordering::Relaxed) & 1 << event as u32 != 0
    }

    pub fn record_event_if(&self, event: Event, has_occurred: bool) {
        // The load keeps the cache line shared between the checker's threads.
        if has_occurred && !self.has_reached_event(event) {
            self.event_mask.fetch_or(1 << event as u32, Ordering::Relaxed);
        }
    }

    fn apply_action(&self, state: &mut State, action: Action) {
        match action {
            Action::IncrementEpoch => self.increment_epoch(state),
            Action::SealReplica { replica_id } => self.seal_replica(state, replica_id),
            Action::ElectPrimary { replica_id, reporters } => self.elect_primary(state, replica_id, reporters),
            Action::StartEpoch { epoch } => self.start_epoch(state, epoch),
            Action::SequenceWrite { epoch } => self.sequence_write(state, epoch),
            Action::MatchLog { replica_id, epoch } => self.match_log(state, replica_id, epoch),
            Action::AppendRecord { replica_id, epoch } => self.append_record(state, replica_id, epoch),
            Action::FlushLog { replica_id } => self.flush_log(state, replica_id),
            Action::CommitRecord { epoch, lsn } => self.commit_record(state, epoch, lsn),
            Action::ReceiveRead { epoch } => self.receive_read(state, epoch),
            Action::ConfirmProbe { replica_id } => self.confirm_probe(state, replica_id),
            Action::AnswerRead => self.answer_read(state),
            Action::ProposeMembers { epoch, members } => self.propose_members(state, epoch, members),
            Action::AcceptProposal { epoch } => self.accept_proposal(state, epoch),
            Action::RefuseProposal { epoch } => self.refuse_proposal(state, epoch),
            Action::DeliverConfig { epoch, version } => self.deliver_config(state, epoch, version),
            Action::AdmitSession { replica_id } => self.admit_session(state, replica_id),
            Action::EndSession { replica_id } => self.end_session(state, replica_id),
            Action::StartSession { epoch, replica_id } => self.start_session(state, epoch, replica_id),
            Action::ResetLearner { session_id } => self.reset_learner(state, session_id),
            Action::CompleteRebuild { replica_id } => self.complete_rebuild(state, replica_id),
            Action::RestartServer { replica_id } => self.restart_server(state, replica_id),
            Action::LoseDisk { replica_id } => self.lose_disk(state, replica_id),
            Action::RegisterDisk { replica_id } => self.register_disk(state, replica_id),
        }
    }
}

impl Model for ProtocolModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new_initial(&self.bounds)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_election_actions(state, actions);
        self.list_replication_actions(state, actions);
        self.list_read_actions(state, actions);
        self.list_membership_actions(state, actions);
        self.list_rebuild_actions(state, actions);
        self.list_fault_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, action);
        self.discard_stale_proposals(&mut state);
        state.discard_obsolete_epochs();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(Promise::P1.get_name(), |_, state| Promise::P1.is_satisfied(state)),
            Property::always(Promise::P2.get_name(), |_, state| Promise::P2.is_satisfied(state)),
            Property::always(Promise::P3.get_name(), |_, state| Promise::P3.is_satisfied(state)),
            Property::always(Promise::P4.get_name(), |_, state| Promise::P4.is_satisfied(state)),
        ]
    }
}

/// An execution from the initial state that violates a promise.
#[derive(Debug)]
pub struct Counterexample {
    promise: Promise,
    actions: Vec<Action>,
}

impl Counterexample {
    /// Keeps `path` through its first violating state. The checker may report a later one.
    fn from_path(promise: Promise, path: Path<State, Action>) -> Self {
        let steps = path.into_vec().into_iter().take_while(|(state, _)| promise.is_satisfied(state));
        Self { promise, actions: steps.filter_map(|(_, action)| action).collect() }
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{} is violated after:", self.promise.get_name())?;
        self.actions.iter().try_for_each(|action| writeln!(formatter, "  {action:?}"))
    }
}

#[derive(Debug)]
pub struct Report {
    /// Distinct states. The search stops at the first counterexample.
    pub state_count: usize,
    pub transition_count: usize,
    pub counterexample: Option<Counterexample>,
    pub unreached_events: Vec<Event>,
}

/// Checks P1 to P4 in every state that is reachable within the bounds of `configuration`.
pub fn check_promises(configuration: &Configuration, thread_count: usize) -> Report {
    let builder = ProtocolModel::new(configuration.bounds, None).checker();
    // Depth-first search keeps only one fingerprint per state, and no frontier.
    let checker = builder.threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let counterexample = [Promise::P1, Promise::P2, Promise::P3, Promise::P4]
        .into_iter()
        .find_map(|promise| Some(Counterexample::from_path(promise, checker.discovery(promise.get_name())?)));
    let is_unreached = |event: &Event| !checker.model().has_reached_event(*event);
    Report {
        state_count: checker.unique_state_count(),
        transition_count: checker.state_count() - 1,
        counterexample,
        unreached_events: configuration.expected_events.iter().copied().filter(is_unreached).collect(),
    }
}

/// Searches breadth-first for an execution that violates `promise` without `removed_rule`.
pub fn find_counterexample(bounds: Bounds, removed_rule: Rule, promise: Promise) -> Option<Counterexample> {
    let promise_name = promise.get_name();
    let builder = ProtocolModel::new(bounds, Some(removed_rule)).checker();
    let checker = builder.finish_when(HasDiscoveries::AnyOf([promise_name].into())).spawn_bfs().join();
    checker.discovery(promise_name).map(|path| Counterexample::from_path(promise, path))
}
