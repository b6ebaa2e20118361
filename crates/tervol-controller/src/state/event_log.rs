//! The bounded event log.

use std::collections::{BTreeSet, VecDeque};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use tervol_api::{ApiError, Event, EventKind, EventQuery, MAX_EVENT_PAGE_SIZE};
use tervol_protocol::{ClusterVersion, Revision, VolumeId};

use super::{ClusterState, ElectionCause, VolumeRecord};

/// Of each of the three queues.
const EVENT_CAPACITY: usize = 10_000;

/// A failed rack or a build farm logs thousands of events, so administrative ones and faults each move on to a queue of their own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub(crate) struct EventLog {
    /// Has consecutive sequence numbers.
    #[n(0)]
    pub(super) recent_events: VecDeque<Event>,
    /// The administrative events that precede `recent_events`.
    #[n(1)]
    pub(super) archived_events: VecDeque<Event>,
    /// The events with `is_fault` that precede `recent_events`. An administrative one is in both queues.
    #[cbor(n(2), default, skip_if = "VecDeque::is_empty")]
    pub(super) fault_events: VecDeque<Event>,
    /// The volumes that have lost a member or a vote, and have not been settled since. Empty before cluster version 8.
    #[cbor(n(3), default, skip_if = "BTreeSet::is_empty")]
    pub(super) repairing_volume_ids: BTreeSet<VolumeId>,
}

impl ClusterState {
    /// Returns the `is_fault` of a new event, and notes the start of a repair. The election and the copies of a creation, a
    /// clone or a planned move are routine, so those kinds need the `record` of their volume.
    pub(super) fn classify_event(&mut self, kind: EventKind, record: Option<&VolumeRecord>) -> bool {
        use EventKind::*;
        if self.cluster_version < ClusterVersion::V8 {
            return false;
        }
        let repairing_ids = &mut self.event_log.repairing_volume_ids;
        match kind {
            Eviction | VoteLost => {
                repairing_ids.extend(record.map(|record| record.config.volume_id));
                true
            }
            LearnerPlaced | LearnerRemoved | SessionStarted | SessionEnded | Promotion => {
                record.is_some_and(|record| repairing_ids.contains(&record.config.volume_id))
            }
            ElectionStarted | PrimaryElected => (record.and_then(|record| record.election_cause))
                .is_some_and(|cause| !matches!(cause, ElectionCause::Handover { .. })),
            ServerRegistered | ServerSlow | SlowFlagCleared | SpaceLevelChanged | ServerFull | BlocksRepaired
            | MemberAbsent | MemberReplayed | HeldRegionsChanged | ForcedRecovery | ControllerRecovery
            | SnapshotGroupAborted => true,
            _ => false,
        }
    }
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
        if let Some(event) = push_bounded(&mut self.recent_events, event) {
            if event.is_fault {
                push_bounded(&mut self.fault_events, event.clone());
            }
            if event.is_administrative {
                push_bounded(&mut self.archived_events, event);
            }
        }
        self.recent_events.back_mut().expect("an event was just pushed")
    }

    pub(super) fn iter_mut_from(&mut self, first_sequence: u64) -> impl Iterator<Item = &mut Event> {
        self.recent_events.iter_mut().rev().take_while(move |event| event.sequence >= first_sequence)
    }

    /// Returns the remaining events that were logged at `revision`, except those that only `fault_events` has.
    pub(super) fn iter_events_at(&self, revision: Revision) -> impl Iterator<Item = &Event> {
        [&self.archived_events, &self.recent_events].into_iter().flat_map(move |events| {
            let first_index = events.partition_point(|event| event.revision < revision);
            events.range(first_index..).take_while(move |event| event.revision == revision)
        })
    }

    /// Returns one page, oldest first.
    pub fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>, ApiError> {
        let kinds = query.parse_kinds()?;
        let mut earlier_events = Vec::from_iter(self.archived_events.iter().chain(&self.fault_events));
        // The stable sort merges the two runs in linear time.
        earlier_events.sort_by_key(|event| event.sequence);
        earlier_events.dedup_by_key(|event| event.sequence);
        let matches = (earlier_events.into_iter().chain(&self.recent_events))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_administrative_fault_once_while_either_queue_has_it() {
        for (is_fault, is_administrative) in [(true, false), (false, true), (false, false)] {
            let mut log = EventLog::default();
            for sequence in 1..=2 * EVENT_CAPACITY as u64 + 2 {
                log.push_event(Event {
                    sequence,
                    revision: Revision(sequence),
                    unix_milliseconds: 0,
                    volume: None,
                    kind: EventKind::ForcedRecovery,
                    server: None,
                    detail: String::new(),
                    proof: None,
                    actor: None,
                    is_administrative: is_administrative || sequence == 1,
                    is_fault: is_fault || sequence == 1,
                });
            }
            let events = log.list_events(&EventQuery { is_forward: true, limit: 2, ..Default::default() }).unwrap();
            assert!(events[0].sequence == 1 && events[1].sequence > 1, "is_fault={is_fault} events={events:?}");
        }
    }
}
