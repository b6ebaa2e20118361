//! The stateright model and the searches over it.

use std::fmt;

use stateright::{Checker, HasDiscoveries, Model, Path};

use crate::configuration::{Bounds, Configuration};
use crate::invariant::is_promise_satisfied;
use crate::property::{Event, Promise};
use crate::protocol::{Action, ProtocolModel};
use crate::rule::Rule;
use crate::state::State;

/// An execution from the initial state that violates a promise.
#[derive(Debug)]
pub struct Counterexample {
    promise: Promise,
    actions: Vec<Action>,
}

impl Counterexample {
    /// Keeps `path` through its first violating state. The checker may report a later one.
    fn from_path(promise: Promise, path: Path<State, Action>) -> Self {
        let steps = path.into_vec().into_iter().take_while(|(state, _)| is_promise_satisfied(promise, state));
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
