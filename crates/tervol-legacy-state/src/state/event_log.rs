//! The bounded event log.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::api::Event;

/// Of each of the two queues.
const EVENT_CAPACITY: usize = 10_000;

/// One failed rack logs thousands of events, so administrative ones move on to a queue of their own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventLog {
    /// Has consecutive sequence numbers.
    pub recent_events: VecDeque<Event>,
    /// The administrative events that precede `recent_events`.
    #[serde(default)]
    pub archived_events: VecDeque<Event>,
}

/// Returns the event that no longer fits.
fn push_bounded(events: &mut VecDeque<Event>, event: Event) -> Option<Event> {
    events.push_back(event);
    if events.len() > EVENT_CAPACITY { events.pop_front() } else { None }
}

impl EventLog {
    pub(super) fn get_next_sequence(&self) -> u64 {
        self.recent_events.back().map_or(1, |event| event.sequence + 1)
    }

    pub(super) fn push_event(&mut self, event: Event) -> &mut Event {
        let evicted_event = push_bounded(&mut self.recent_events, event);
        if let Some(event) = evicted_event.filter(|event| event.is_administrative) {
            push_bounded(&mut self.archived_events, event);
        }
        self.recent_events.back_mut().expect("an event was just pushed")
    }

    pub(super) fn iter_mut_from(&mut self, first_sequence: u64) -> impl Iterator<Item = &mut Event> {
        self.recent_events.iter_mut().rev().take_while(move |event| event.sequence >= first_sequence)
    }
}
