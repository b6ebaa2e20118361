//! The bounded event log.

use std::collections::VecDeque;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use tervol_api::{ApiError, Event, EventQuery, MAX_EVENT_PAGE_SIZE};
use tervol_protocol::Revision;

/// Of each of the two queues.
const EVENT_CAPACITY: usize = 10_000;

/// One failed rack logs thousands of events, so administrative ones move on to a queue of their own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct EventLog {
    /// Has consecutive sequence numbers.
    #[n(0)]
    pub(super) recent_events: VecDeque<Event>,
    /// The administrative events that precede `recent_events`.
    #[n(1)]
    pub(super) archived_events: VecDeque<Event>,
}

/// Returns the event that no longer fits.
fn push_bounded(events: &mut VecDeque<Event>, event: Event) -> Option<Event> {
    events.push_back(event);
    if events.len() > EVENT_CAPACITY { events.pop_front() } else { None }
}

impl EventLog {
    pub fn get_recent_events(&self) -> &VecDeque<Event> {
        &self.recent_events
    }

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

    /// Returns the remaining events that were logged at `revision`.
    pub(super) fn iter_events_at(&self, revision: Revision) -> impl Iterator<Item = &Event> {
        [&self.archived_events, &self.recent_events].into_iter().flat_map(move |events| {
            let first_index = events.partition_point(|event| event.revision < revision);
            events.range(first_index..).take_while(move |event| event.revision == revision)
        })
    }

    /// Returns one page, oldest first.
    pub fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>, ApiError> {
        let kinds = query.parse_kinds()?;
        let matches = (self.archived_events.iter().chain(&self.recent_events))
            .filter(|event| event.sequence > query.after)
            .filter(|event| query.before.is_none_or(|before| event.sequence < before))
            .filter(|event| kinds.is_empty() || kinds.contains(&event.kind))
            .filter(|event| query.volume.is_none() || event.volume == query.volume)
            .filter(|event| query.server.is_none() || event.server == query.server)
            .filter(|event| query.actor.is_none() || event.actor == query.actor)
            .filter(|event| event.unix_milliseconds >= query.since_unix_milliseconds);
        let limit = query.limit.min(MAX_EVENT_PAGE_SIZE);
        if query.is_forward {
            return Ok(matches.take(limit).cloned().collect());
        }
        let mut events: Vec<_> = matches.rev().take(limit).cloned().collect();
        events.reverse();
        Ok(events)
    }
}
