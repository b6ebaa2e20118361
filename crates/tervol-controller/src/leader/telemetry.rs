//! The event log's queries, and what the servers report for operators.

use tervol_protocol::{GuestLatency, MAX_STALE_SESSION_REPORTS, ServerId, Telemetry};

use super::{Leader, StatusReader};
use crate::api::{ApiError, Event, EventQuery, MAX_EVENT_PAGE_SIZE};
use crate::{ClusterState, Command};

impl Leader {
    pub(super) fn record_telemetry(&mut self, state: &ClusterState, server_id: ServerId, telemetry: &Telemetry) {
        self.guest_latency.add_samples(&telemetry.latency);
        for report in telemetry.stale_sessions.iter().take(MAX_STALE_SESSION_REPORTS) {
            if state.is_refusal_new(server_id, report) {
                self.outbox.propose(Command::LogRefusal { server_id, report: *report });
            }
        }
    }
}

impl StatusReader<'_> {
    /// Covers the requests of all guests since this controller became the leader.
    pub fn get_guest_latency(&self) -> GuestLatency {
        self.leader.guest_latency
    }

    /// Returns one page, oldest first.
    pub fn list_events(&self, query: &EventQuery) -> Result<Vec<Event>, ApiError> {
        let kinds = query.parse_kinds()?;
        let mut events: Vec<_> = (self.state.get_events().iter().rev())
            .skip_while(|event| query.before.is_some_and(|before| event.sequence >= before))
            .take_while(|event| event.sequence > query.after)
            .filter(|event| kinds.is_empty() || kinds.contains(&event.kind))
            .filter(|event| query.volume.is_none() || event.volume == query.volume)
            .filter(|event| query.server.is_none() || event.server == query.server)
            .filter(|event| event.unix_milliseconds >= query.since_unix_milliseconds)
            .take(query.limit.min(MAX_EVENT_PAGE_SIZE))
            .cloned()
            .collect();
        events.reverse();
        Ok(events)
    }
}
