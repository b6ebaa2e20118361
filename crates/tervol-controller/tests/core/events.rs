//! Actors, retention and paging of the event log.

use tervol_api::{Event, EventKind, EventQuery, ServerMode};
use tervol_controller::{AdminRequest, Command, ElectionCause};
use tervol_protocol::{ClusterVersion, GatewayId, NodeId, VolumeConfig};

use crate::fixture::*;

fn list_forward(fixture: &Fixture, after: u64) -> Vec<Event> {
    let query = EventQuery { after, is_forward: true, limit: 700, ..EventQuery::default() };
    fixture.core.read_status(fixture.now).unwrap().list_events(&query).unwrap()
}

#[test]
fn keep_administrative_event_and_page_forward_without_gaps() {
    let mut fixture = Fixture::new(3);
    let request = AdminRequest::SetServerMode { name: "server-0".into(), mode: ServerMode::Cordoned };
    fixture.core.submit_request_as(fixture.now, Some("alice".into()), request).unwrap();
    fixture.run_until_idle();
    assert!(fixture.core.poll_admin_reply().is_some_and(|(_, result)| result.is_ok()));
    for index in 0..10_500 {
        let command =
            Command::AddGrant { gateway_id: GatewayId(3), gateway: "h3".into(), pattern: format!("{index}*") };
        fixture.commit(command);
    }

    let mut events = list_forward(&fixture, 0);
    while let page = list_forward(&fixture, events[events.len() - 1].sequence)
        && !page.is_empty()
    {
        events.extend(page);
    }
    assert_eq!((events[0].kind, events[0].actor.as_deref()), (EventKind::ServerModeChanged, Some("alice")));
    let event_count: u64 = fixture.core.get_state().get_event_counts().values().sum();
    assert!(events[1..].iter().map(|event| event.sequence).eq(event_count - 9999..=event_count));
}

#[test]
fn return_latest_events_without_is_forward() {
    let mut fixture = Fixture::new(3);
    fixture.create_volume("db").unwrap();
    let event_count: u64 = fixture.core.get_state().get_event_counts().values().sum();
    for after in [0, 1] {
        let query = EventQuery { after, limit: 1, ..EventQuery::default() };
        let events = fixture.core.read_status(fixture.now).unwrap().list_events(&query).unwrap();
        assert_eq!(events[0].sequence, event_count);
    }
}

#[test]
fn bound_the_administrative_events() {
    let mut fixture = Fixture::new(3);
    for min_serial in 1..=20_005 {
        let command = Box::new(Command::RevokeCredentials { holder: "bob.admin".into(), min_serial });
        fixture.commit(Command::Attributed { actor: "alice".into(), command });
    }
    assert_eq!(list_forward(&fixture, 0)[0].detail, "holder=bob.admin min_serial=6");
}

#[test]
fn keep_a_failover_and_its_rebuild_beside_routine_events() {
    for version in [ClusterVersion::CORRECTED_TRANSITIONS, ClusterVersion::V8] {
        let (mut fixture, [failed, first, second]) = Fixture::with_volume(4);
        fixture.commit(Command::FinalizeUpgrade { version });
        fixture.suspect_primary(NodeId::Server(first));
        fixture.kill_server(failed);
        fixture.propose_members(&[first, second]);
        fixture.run_for(REPLACEMENT_DELAY + TIMEOUT);
        let (spare, _) = fixture.find_session().unwrap();
        fixture.propose_members(&[first, second, spare]);
        fixture.run_for(TIMEOUT);
        let VolumeConfig { volume_id, epoch, .. } = fixture.get_config();
        let cause = ElectionCause::Handover { target: fixture.get_replica(spare) };
        fixture.commit(Command::StartElection { volume_id, epoch, cause });
        assert!(fixture.get_config().epoch > epoch);
        fixture.create_volume("job").unwrap();
        for min_serial in 1..=20_005 {
            let command = Box::new(Command::RevokeCredentials { holder: "bob.admin".into(), min_serial });
            fixture.commit(Command::Attributed { actor: "alice".into(), command });
        }

        let events = list_forward(&fixture, 0);
        assert!(events.is_sorted_by_key(|event| event.sequence));
        let kinds = events.iter().map(|event| event.kind).filter(|kind| *kind != EventKind::CredentialsRevoked);
        use EventKind::*;
        let faults = [ElectionStarted, PrimaryElected, Eviction, LearnerPlaced, SessionStarted, Promotion];
        let expected_kinds = if version == ClusterVersion::V8 { &faults[..] } else { &[] };
        assert_eq!(Vec::from_iter(kinds.filter(|kind| *kind != LearnerRemoved)), expected_kinds);
    }
}
