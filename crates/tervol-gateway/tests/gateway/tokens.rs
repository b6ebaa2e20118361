//! The connections that one token admits.

use tervol_gateway::*;
use tervol_protocol::*;

use crate::scenario::*;
use crate::writers::{build_peer, build_tls_peer, issue_token, open_export, reload_gateway, reopen_export};

type OpenResult = Result<(ClientId, bool), ControlError>;
type Fault = fn(&mut Scenario, ClientId);

fn build_bound_error() -> OpenResult {
    Err(ControlError::TokenBound { name: "db".into() })
}

fn build_spent_error() -> OpenResult {
    Err(ControlError::TokenSpent { name: "db".into() })
}

fn build_timeout_error() -> OpenResult {
    Err(ControlError::ControllerUnavailable { timeout: FAILURE_TIMEOUT * 10 })
}

/// Returns the export name of a token that is required at once.
fn start_with_token(is_single_connection: bool) -> (Scenario, String) {
    let mut scenario = Scenario::new();
    let name = issue_token(&mut scenario);
    let issued = scenario.cluster.config.writer.token.as_mut().unwrap();
    issued.is_required = true;
    issued.binding = Some(TokenBinding { is_single_connection, ..TokenBinding::default() });
    (scenario, name)
}

/// The next process has no state of its predecessor.
fn crash_gateway(scenario: &mut Scenario) {
    scenario.gateway = Scenario::new().gateway;
    scenario.cluster.last_attach_id = 0;
}

fn finalize_upgrade(scenario: &mut Scenario) {
    scenario.cluster.config.revision.0 += 1;
    scenario.cluster.config.writer.token.as_mut().unwrap().binding = Some(TokenBinding::default());
    scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
    scenario.exchange_messages();
}

fn close_connection(scenario: &mut Scenario, client_id: ClientId) {
    scenario.gateway.release_client(client_id);
    scenario.run_for(FAILURE_TIMEOUT);
}

fn try_write(scenario: &mut Scenario, client_id: ClientId) -> bool {
    scenario.execute_request(client_id, build_write(0, 1, 1)).is_ok()
}

#[test]
fn refuse_every_client_but_the_first() {
    let peers = [build_tls_peer(1, 1), build_tls_peer(2, 2), build_peer(1, None)];
    for first_peer in peers {
        let (mut scenario, name) = start_with_token(false);
        let check_other_peers = |scenario: &mut Scenario| {
            for peer in peers.into_iter().filter(|peer| *peer != first_peer) {
                assert_eq!(open_export(scenario, &name, peer), build_bound_error(), "first_peer={first_peer:?}");
            }
        };
        let (client_id, _) = open_export(&mut scenario, &name, first_peer).unwrap();
        check_other_peers(&mut scenario);
        assert!(try_write(&mut scenario, client_id));
        close_connection(&mut scenario, client_id);
        check_other_peers(&mut scenario);
        crash_gateway(&mut scenario);
        check_other_peers(&mut scenario);
        assert!(open_export(&mut scenario, &name, first_peer).unwrap().1);
    }
}

#[test]
fn admit_one_of_two_concurrent_first_connections() {
    for (is_single_connection, second_credentials_id) in [(false, 2), (true, 1)] {
        let (mut scenario, name) = start_with_token(is_single_connection);
        let client_ids = [build_tls_peer(1, 1), build_tls_peer(second_credentials_id, 2)].map(|peer| {
            scenario
                .gateway
                .open_export(scenario.now, ExportRequest { name: name.parse().unwrap(), peer, is_forced: false })
        });
        let events = [scenario.wait_for_event(), scenario.wait_for_event()];
        let is_admitted = |id| {
            events
                .iter()
                .any(|event| matches!(event, GuestEvent::Attached { client_id, result: Ok(_) } if *client_id == id))
        };
        assert_eq!(client_ids.map(is_admitted), [true, false]);
    }
}

#[test]
fn admit_no_first_connection_that_no_controller_records() {
    for is_single_connection in [false, true] {
        let (mut scenario, name) = start_with_token(is_single_connection);
        open_export(&mut scenario, "db+read-only", build_peer(1, None)).unwrap();
        scenario.unreachable_nodes.push(NodeId::Controller);
        assert_eq!(open_export(&mut scenario, &name, build_tls_peer(1, 1)), build_timeout_error());
        scenario.unreachable_nodes.clear();
        assert!(open_export(&mut scenario, &name, build_tls_peer(1, 2)).unwrap().1);
    }
}

/// The controllers may yet commit the update of the connection that has timed out.
#[test]
fn refuse_other_client_after_timeout_of_first_connection() {
    let (mut scenario, name) = start_with_token(false);
    open_export(&mut scenario, "db+read-only", build_peer(1, None)).unwrap();
    scenario.unreachable_nodes.push(NodeId::Controller);
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(1, 1)), build_timeout_error());
    scenario.unreachable_nodes.clear();
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(2, 2)), build_bound_error());
}

#[test]
fn order_tls_connections_by_their_acceptance() {
    let (mut scenario, name) = start_with_token(false);
    scenario.cluster.config.is_multi_writer = true;
    let client_ids = [(1, 2), (2, 3), (2, 4)]
        .map(|(id, sequence)| open_export(&mut scenario, &name, build_tls_peer(id, sequence)).unwrap().0);
    let expected = Err(ControlError::ConnectionSuperseded { name: "db".into() });
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(2, 1)), expected);
    assert_eq!(client_ids.map(|client_id| try_write(&mut scenario, client_id)), [true, false, true]);
    crash_gateway(&mut scenario);
    assert!(open_export(&mut scenario, &name, build_tls_peer(2, 1)).unwrap().1);
}

#[test]
fn refuse_late_handshake_without_spending_the_token() {
    let (mut scenario, name) = start_with_token(false);
    let (client_id, _) = open_export(&mut scenario, &name, build_tls_peer(1, 2)).unwrap();
    let expected = Err(ControlError::ConnectionSuperseded { name: "db".into() });
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(1, 1)), expected);
    assert!(try_write(&mut scenario, client_id));
    crash_gateway(&mut scenario);
    assert!(open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap().1);
}

#[test]
fn refuse_other_client_only_with_confirmed_config() {
    let (mut scenario, name) = start_with_token(false);
    let (source_id, _) = open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap();
    scenario.unreachable_nodes.push(NodeId::Controller);
    scenario.cluster.config.is_multi_writer = true;
    scenario.cluster.config.revision.0 += 1;
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(2, 2)), build_timeout_error());
    scenario.unreachable_nodes.clear();
    assert!(open_export(&mut scenario, &name, build_tls_peer(2, 3)).unwrap().1);
    assert!(try_write(&mut scenario, source_id));
}

#[test]
fn refuse_other_client_of_token_from_before_finalization() {
    for is_multi_writer in [false, true] {
        let (mut scenario, name) = start_with_token(false);
        scenario.cluster.config.is_multi_writer = is_multi_writer;
        scenario.cluster.config.writer.token.as_mut().unwrap().binding = None;
        let history = ClientHistory { has_other_token_client: true, ..ClientHistory::default() };
        let result = reopen_export(&mut scenario, &name, build_tls_peer(1, 1), history);
        assert_eq!(result.err(), build_bound_error().err().filter(|_| !is_multi_writer));
        let (client_id, _) = open_export(&mut scenario, &name, build_tls_peer(2, 2)).unwrap();
        assert_eq!(open_export(&mut scenario, &name, build_tls_peer(3, 3)).is_ok(), is_multi_writer);
        assert!(try_write(&mut scenario, client_id));
        assert_eq!(scenario.cluster.config.writer.version, 0, "a controller of release 0.3.1 gets an update");
    }
}

#[test]
fn bind_connected_client_at_finalization() {
    let (mut scenario, name) = start_with_token(false);
    scenario.cluster.config.writer.token.as_mut().unwrap().binding = None;
    open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap();
    finalize_upgrade(&mut scenario);
    crash_gateway(&mut scenario);
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(2, 1)), build_bound_error());
}

#[test]
fn spend_token_at_finalization_beside_superseded_connection() {
    let (mut scenario, name) = start_with_token(false);
    scenario.cluster.config.writer.token.as_mut().unwrap().binding = None;
    for sequence in [1, 2] {
        open_export(&mut scenario, &name, build_tls_peer(1, sequence)).unwrap();
    }
    finalize_upgrade(&mut scenario);
    crash_gateway(&mut scenario);
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(1, 1)), build_spent_error());
}

/// The gateway has no file, so no failed save can change a result.
#[test]
fn refuse_superseded_client_with_same_credentials_if_gateway_has_ended_its_connection() {
    let cases: [(&str, Fault, bool); _] = [
        ("crash", |scenario, _| crash_gateway(scenario), true),
        ("reload", |scenario, _| drop(reload_gateway(scenario, &[])), true),
        (
            "revocation",
            |scenario, client_id| {
                scenario.gateway.mark_connection_lost(client_id);
                close_connection(scenario, client_id);
            },
            true,
        ),
        ("close or reset", close_connection, false),
    ];
    for (case, end_connection, is_refused) in cases {
        let (mut scenario, name) = start_with_token(false);
        let client_ids =
            [1, 2, 3].map(|sequence| open_export(&mut scenario, &name, build_tls_peer(1, sequence)).unwrap().0);
        assert_eq!(client_ids.map(|client_id| try_write(&mut scenario, client_id)), [false, false, true]);
        client_ids[1..].iter().for_each(|client_id| close_connection(&mut scenario, *client_id));
        end_connection(&mut scenario, client_ids[0]);
        for _ in 0..2 {
            let error = open_export(&mut scenario, &name, build_tls_peer(1, 4)).err();
            assert_eq!(error, build_spent_error().err().filter(|_| is_refused), "case={case}");
            scenario.run_for(FAILURE_TIMEOUT);
            crash_gateway(&mut scenario);
        }
        let name = issue_token(&mut scenario);
        assert!(open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap().1, "case={case}");
    }
}

#[test]
fn supersede_no_open_connection_while_controllers_are_down() {
    let (mut scenario, name) = start_with_token(false);
    let (client_id, _) = open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap();
    scenario.unreachable_nodes.push(NodeId::Controller);
    assert_eq!(open_export(&mut scenario, &name, build_tls_peer(1, 2)), build_timeout_error());
    assert!(try_write(&mut scenario, client_id));
    scenario.gateway.release_client(client_id);
    assert!(open_export(&mut scenario, &name, build_tls_peer(1, 3)).unwrap().1);
}

#[test]
fn keep_token_whose_superseded_connection_closes_while_controllers_are_down() {
    let (mut scenario, name) = start_with_token(false);
    let client_ids = [1, 2].map(|sequence| open_export(&mut scenario, &name, build_tls_peer(1, sequence)).unwrap().0);
    scenario.unreachable_nodes.push(NodeId::Controller);
    client_ids.into_iter().rev().for_each(|client_id| close_connection(&mut scenario, client_id));
    let (client_id, _) = open_export(&mut scenario, &name, build_tls_peer(1, 3)).unwrap();
    close_connection(&mut scenario, client_id);
    scenario.unreachable_nodes.clear();
    scenario.run_for(FAILURE_TIMEOUT * 2);
    assert_eq!(scenario.cluster.config.attachment, None);
    assert!(open_export(&mut scenario, &name, build_tls_peer(1, 4)).unwrap().1);
}

/// With an ordinary token, a reset lets the first client return after a second one with its credentials name.
#[test]
fn refuse_second_connection_of_single_connection_token() {
    let faults: [(&str, Fault); _] = [
        ("none", |_, _| {}),
        ("reset", close_connection),
        ("crash", |scenario, _| crash_gateway(scenario)),
        ("reload", |scenario, _| drop(reload_gateway(scenario, &[]))),
    ];
    for ((case, inject_fault), is_multi_writer) in faults.into_iter().flat_map(|fault| [(fault, false), (fault, true)])
    {
        for peers in [[build_tls_peer(1, 1), build_tls_peer(1, 2)], [build_peer(1, None); 2]] {
            let (mut scenario, name) = start_with_token(true);
            scenario.cluster.config.is_multi_writer = is_multi_writer;
            let (client_id, _) = open_export(&mut scenario, &name, peers[0]).unwrap();
            assert_eq!(open_export(&mut scenario, &name, peers[1]), build_spent_error());
            assert!(try_write(&mut scenario, client_id));
            inject_fault(&mut scenario, client_id);
            assert_eq!(open_export(&mut scenario, &name, peers[1]), build_spent_error(), "case={case}");
            scenario.run_for(FAILURE_TIMEOUT);
            crash_gateway(&mut scenario);
            assert_eq!(open_export(&mut scenario, &name, peers[1]), build_spent_error(), "case={case}");
        }
    }
}

#[test]
fn keep_local_single_connection_across_reload() {
    let (mut scenario, name) = start_with_token(true);
    let (client_id, _) = open_export(&mut scenario, &name, build_peer(1, None)).unwrap();
    let client_id = reload_gateway(&mut scenario, &[client_id])[0];
    assert_eq!(open_export(&mut scenario, &name, build_peer(1, None)), build_spent_error());
    assert!(try_write(&mut scenario, client_id));
}

#[test]
fn confirm_restored_token_only_after_its_lost_binding() {
    let (mut scenario, name) = start_with_token(true);
    let mut restored = scenario.cluster.config.writer.clone();
    restored.token.as_mut().unwrap().is_unconfirmed = true;
    open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap();
    let expected = std::mem::replace(&mut scenario.cluster.config.writer, restored);
    scenario.cluster.config.revision.0 += 1;
    scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
    let requests = scenario.take_requests();
    scenario.deliver_requests(requests);
    assert!(scenario.cluster.config.writer.is_token_unconfirmed());
    scenario.run_for(FAILURE_TIMEOUT * 2);
    assert_eq!(scenario.cluster.config.writer, expected);
}
