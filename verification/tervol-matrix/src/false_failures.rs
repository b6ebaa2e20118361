//! Counts the evictions and elections that the injected failure does not explain.

use serde::Serialize;
use tervol_api::{Event, EventKind};

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct FalseFailures {
    pub eviction_count: usize,
    /// Without handovers, which the balancer plans.
    pub election_count: usize,
}

impl FalseFailures {
    pub fn from_events<'a>(events: impl Iterator<Item = &'a Event> + Clone, failed_server: &str) -> Self {
        let unexpected = events.filter(|event| event.server.as_deref() != Some(failed_server));
        let elections = unexpected.clone().filter(|event| event.kind == EventKind::ElectionStarted);
        Self {
            eviction_count: unexpected.filter(|event| event.kind == EventKind::Eviction).count(),
            election_count: elections.filter(|event| !event.detail.contains("handover")).count(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tervol_controller::ElectionCause;
    use tervol_protocol::{ReplicaId, Revision};

    use super::*;

    fn create_event(kind: EventKind, server: &str, detail: impl ToString) -> Event {
        Event {
            is_fault: false,
            sequence: 1,
            revision: Revision(1),
            unix_milliseconds: 0,
            volume: None,
            kind,
            server: Some(server.into()),
            detail: detail.to_string(),
            proof: None,
            actor: None,
            is_administrative: false,
        }
    }

    #[test]
    fn ignore_handovers_moves_and_the_failed_server() {
        let events = [
            create_event(EventKind::ElectionStarted, "failed", ElectionCause::Silent),
            create_event(EventKind::Eviction, "failed", ""),
            create_event(EventKind::ElectionStarted, "other", ElectionCause::Handover { target: ReplicaId(1) }),
            create_event(EventKind::Retirement, "other", ""),
            create_event(EventKind::ElectionStarted, "other", ElectionCause::Unresponsive),
            create_event(EventKind::ElectionStarted, "other", ElectionCause::Silent),
            create_event(EventKind::Eviction, "other", ""),
        ];
        let expected = FalseFailures { eviction_count: 1, election_count: 2 };
        assert_eq!(FalseFailures::from_events(events.iter(), "failed"), expected);
    }
}
