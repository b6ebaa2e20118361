use tervol_gateway::*;
use tervol_protocol::encoding::{decode_tagged, encode_tagged};
use tervol_protocol::*;

use crate::scenario::*;

/// Returns the client, and whether it may write.
pub fn open_export(scenario: &mut Scenario, name: &str, peer: ClientPeer) -> Result<(ClientId, bool), ControlError> {
    reopen_export(scenario, name, peer, ClientHistory::default())
}

pub fn reopen_export(
    scenario: &mut Scenario,
    name: &str,
    peer: ClientPeer,
    history: ClientHistory,
) -> Result<(ClientId, bool), ControlError> {
    let request = ExportRequest { name: name.parse().unwrap(), peer, is_forced: false };
    scenario.gateway.reopen_export(scenario.now, request, history);
    loop {
        match scenario.wait_for_event() {
            GuestEvent::ProbeRequested { client_id, .. } => scenario.gateway.finish_probe(client_id, &[]),
            GuestEvent::Attached { client_id, result } => {
                return result.map(|export| (client_id, !export.is_read_only));
            }
            event => panic!("unexpected event={event:?}"),
        }
    }
}

pub fn build_peer(pid: i32, parent_pid: Option<i32>) -> ClientPeer {
    ClientPeer::Process(ClientProcess { id: build_process(pid), parent_id: parent_pid.map(build_process) })
}

pub fn build_tls_peer(credentials_id: u64, sequence: u64) -> ClientPeer {
    ClientPeer::Tls(TlsConnection { credentials_id, sequence })
}

/// Returns the export name with the new token.
pub fn issue_token(scenario: &mut Scenario) -> String {
    let config = &mut scenario.cluster.config;
    config.revision.0 += 2;
    let revision = Revision(config.revision.0 - 1);
    let token = AttachmentToken { cluster_id: config.cluster_id, volume_id: config.volume_id, revision };
    let gateway_id = GatewayId::from_name("gateway");
    config.writer.token = Some(IssuedToken {
        token,
        gateway_id,
        is_required: false,
        update_token: 0,
        issuer: None,
        is_plain_name_fenced: false,
        is_unconfirmed: false,
        is_exclusive: true,
        binding: Some(TokenBinding::default()),
    });
    ExportName::from_token("db", token).to_string()
}

pub fn reload_gateway(scenario: &mut Scenario, client_ids: &[ClientId]) -> Vec<ClientId> {
    let bytes = encode_tagged(&GatewayCore::save_state(&[&scenario.gateway], client_ids));
    scenario.gateway = Scenario::new().gateway;
    let clients =
        GatewayCore::restore_state(&mut [&mut scenario.gateway], scenario.now, decode_tagged(&bytes).unwrap());
    clients.into_iter().map(|(_, client_id)| client_id).collect()
}

#[test]
fn repeat_confirmation_of_restored_token() {
    let mut scenario = Scenario::new();
    let name = issue_token(&mut scenario);
    assert!(open_export(&mut scenario, &name, build_peer(1, None)).unwrap().1);
    let expected = scenario.cluster.config.writer.clone();
    scenario.cluster.config.revision.0 += 1;
    scenario.cluster.config.writer.token.as_mut().unwrap().is_unconfirmed = true;
    scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
    let _lost_confirmation = scenario.take_requests();
    scenario.run_for(FAILURE_TIMEOUT * 2);
    assert_eq!(scenario.cluster.config.writer, expected);
}

#[test]
fn confirm_no_restored_token_that_was_replaced() {
    let mut scenario = Scenario::new();
    issue_token(&mut scenario);
    let replaced = scenario.cluster.config.writer.token.unwrap();
    let name = issue_token(&mut scenario);
    let (client_id, _) = open_export(&mut scenario, &name, build_peer(1, None)).unwrap();
    scenario.cluster.config.revision.0 += 1;
    scenario.cluster.config.writer.token = Some(IssuedToken { is_unconfirmed: true, ..replaced });
    scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
    scenario.run_for(FAILURE_TIMEOUT * 2);
    assert!(scenario.cluster.config.writer.is_token_unconfirmed());
    assert!(scenario.gateway.find_generation(client_id).is_none(), "the later token's client keeps the volume");
}

#[test]
fn keep_plain_writer_after_restore_of_replaced_unused_token() {
    let mut scenario = Scenario::new();
    let replaced_name = issue_token(&mut scenario);
    let replaced = scenario.cluster.config.writer.token.unwrap();
    let lost_name = issue_token(&mut scenario);
    let (writer_id, _) = open_export(&mut scenario, "db", build_peer(1, None)).unwrap();
    let (reader_id, _) = open_export(&mut scenario, "db+read-only", build_peer(2, None)).unwrap();
    scenario.cluster.config.revision.0 += 1;
    scenario.cluster.config.writer.token = Some(IssuedToken { is_unconfirmed: true, ..replaced });
    scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
    assert_eq!(scenario.execute_request(writer_id, build_write(0, 1, 1)), Ok(IoOutput::Done));

    // The reader keeps the attachment, and no process excludes a token's client.
    scenario.gateway.release_client(writer_id);
    reload_gateway(&mut scenario, &[reader_id]);
    scenario.run_for(FAILURE_TIMEOUT * 2);
    assert!(scenario.cluster.config.writer.is_token_unconfirmed());
    for name in [replaced_name, lost_name] {
        let result = open_export(&mut scenario, &name, build_peer(3, None));
        let has_ended = matches!(
            result,
            Err(ControlError::Refused(AttachError::TokenEnded { .. } | AttachError::TokenEndConfirmed { .. }))
        );
        assert!(has_ended, "name={name} result={result:?}");
    }
}

#[test]
fn refuse_writes_of_clients_without_identity_or_token() {
    let mut scenario = Scenario::new();
    for peer in [ClientPeer::Unidentified, build_tls_peer(1, 1)] {
        let (client_id, may_write) = open_export(&mut scenario, "db", peer).unwrap();
        assert_eq!(
            (may_write, scenario.execute_request(client_id, build_write(0, 1, 1))),
            (false, Err(IoError::ReadOnly))
        );
    }
    assert!(open_export(&mut scenario, "db", build_peer(1, None)).unwrap().1);
}

#[test]
fn admit_unidentified_import_only_with_its_generation() {
    let mut scenario = Scenario::new();
    let (client_id, may_write) = open_export(&mut scenario, "db+7", ClientPeer::Unidentified).unwrap();
    let generation = scenario.gateway.find_generation(client_id).unwrap().0;
    assert!(
        !may_write
            && open_export(&mut scenario, &format!("db+7:0.1.{generation}"), ClientPeer::Unidentified).unwrap().1
    );
    let result = open_export(&mut scenario, &format!("db+7:0.1.{}", generation - 1), ClientPeer::Unidentified);
    assert!(matches!(result, Err(ControlError::OtherIds { .. })), "result={result:?}");
}

#[test]
fn refuse_new_process_that_no_controller_records() {
    let mut scenario = Scenario::new();
    open_export(&mut scenario, "db+read-only", build_peer(1, None)).unwrap();
    scenario.unreachable_nodes.push(NodeId::Controller);
    let expected = Err(ControlError::ControllerUnavailable { timeout: FAILURE_TIMEOUT * 10 });
    assert_eq!(open_export(&mut scenario, "db", build_peer(1, None)), expected);
    scenario.unreachable_nodes.clear();
    assert!(open_export(&mut scenario, "db", build_peer(2, None)).unwrap().1);
    assert_eq!(scenario.cluster.config.writer.processes, [build_process(2)]);
}

#[test]
fn admit_next_process_if_its_attach_overtakes_the_detach() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.gateway.release_client(client_id);
    let _lost_detach = scenario.take_requests();
    assert!(open_export(&mut scenario, "db", build_peer(2, None)).unwrap().1);
}

#[test]
fn keep_volume_for_worker_whose_parent_has_exited() {
    let mut scenario = Scenario::new();
    for pid in [2, 3] {
        let (client_id, may_write) = open_export(&mut scenario, "db", build_peer(pid, Some(1))).unwrap();
        assert!(may_write, "pid={pid}");
        scenario.gateway.mark_connection_lost(client_id);
        scenario.gateway.release_client(client_id);
    }
    scenario.gateway.remove_exited_processes(&[1, 2].map(build_process));
    assert!(!open_export(&mut scenario, "db", build_peer(4, None)).unwrap().1);
    assert!(open_export(&mut scenario, "db", build_peer(3, None)).unwrap().1);
}

#[test]
fn keep_disconnected_process_across_reload_and_refused_lock() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.gateway.mark_connection_lost(client_id);
    scenario.gateway.release_client(client_id);
    reload_gateway(&mut scenario, &[]);
    let token_name = issue_token(&mut scenario);
    for name in [&token_name, "db+1"] {
        let conflict = WriterConflict::OtherProcess(build_process(1));
        let expected = Err(ControlError::OtherWriter { name: "db".into(), conflict });
        assert_eq!(open_export(&mut scenario, name, build_peer(2, None)), expected);
    }
    scenario.gateway.abandon_clients();
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.writer.processes, [build_process(1)]);
}

/// `nbd-client` exits and leaves its connection to the kernel, so the successor could not identify it again.
#[test]
fn keep_process_of_open_connection_across_reload() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.unreachable_nodes.push(NodeId::Controller);
    let client_id = reload_gateway(&mut scenario, &[client_id])[0];
    scenario.gateway.remove_exited_processes(&[build_process(1)]);
    assert_eq!(scenario.execute_request(client_id, build_write(0, 1, 1)), Ok(IoOutput::Done));
    let (reader_id, may_write) = open_export(&mut scenario, "db", build_peer(2, None)).unwrap();
    assert!(!may_write);
    scenario.unreachable_nodes.clear();
    [client_id, reader_id].into_iter().for_each(|client_id| scenario.gateway.release_client(client_id));
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
}

#[test]
fn readmit_token_while_controllers_are_down() {
    let mut scenario = Scenario::new();
    let name = issue_token(&mut scenario);
    let (client_id, _) = open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap();
    scenario.unreachable_nodes.push(NodeId::Controller);
    scenario.gateway.handle_disconnect(scenario.now, NodeId::Controller);
    scenario.gateway.release_client(client_id);
    scenario.run_for(FAILURE_TIMEOUT * 20);
    assert!(open_export(&mut scenario, &name, build_tls_peer(1, 2)).unwrap().1);
}

#[test]
fn admit_no_client_that_disconnects_during_its_admission() {
    let mut scenario = Scenario::new();
    open_export(&mut scenario, "db+read-only", build_peer(1, None)).unwrap();
    let client_id = scenario.open_export("db", false);
    scenario.gateway.release_client(client_id);
    scenario.exchange_messages();
    assert!(scenario.gateway.poll_event().is_none(), "the released client was answered");
    let (_, may_write) = open_export(&mut scenario, "db", build_peer(9999, None)).unwrap();
    assert!(may_write);
}

#[test]
fn order_read_after_write_of_client_that_reload_has_released() {
    let (mut scenario, writer_id) = Scenario::create_attached();
    let reader_id = scenario.attach_volume("db", false).unwrap();
    (1..=3).for_each(|byte| scenario.gateway.submit_request(writer_id, byte.into(), build_write(0, 1, byte)));
    let reader_id = reload_gateway(&mut scenario, &[reader_id])[0];
    scenario.gateway.submit_request(reader_id, 0, IoRequest::Read { offset: 0, length: 1 });
    (1..=3).for_each(|_| assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done)));
    assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Data(vec![vec![3].into()])));
}

#[test]
fn detach_grant_whose_next_client_is_refused() {
    let mut scenario = Scenario::new();
    let client_id = scenario.open_export("db", false);
    let replies = scenario.take_replies();
    scenario.gateway.release_client(client_id);
    scenario.open_export("db+1", false);
    scenario.deliver_replies(replies);
    // The controllers answer all requests but the second attach, which they refuse.
    let mut requests = scenario.take_requests();
    let Some((_, Message::ControlRequest(request))) = requests.pop() else { panic!("no request was sent") };
    let ControlRequest::Attach { boot_id, request_id, name, .. } = *request else { panic!("request={request:?}") };
    let replies = scenario.deliver_requests(requests);
    scenario.deliver_replies(replies);
    let result = Err(AttachError::TokenRequired { name });
    scenario.deliver_command(ControlCommand::AttachResult { boot_id, request_id, result });
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
}

#[test]
fn fail_requests_of_fenced_standby_without_controllers() {
    let mut scenario = Scenario::new();
    let client_id = scenario.open_export("db+read-only", false);
    scenario.cluster.attach_gateway("gateway");
    let mut config = scenario.cluster.config.clone();
    config.standby = config.attachment.take();
    scenario.unreachable_nodes.push(NodeId::Controller);
    scenario.deliver_command(ControlCommand::AttachResult {
        boot_id: BootId(7),
        request_id: client_id.0,
        result: Ok(config),
    });
    scenario.take_requests();
    assert!(matches!(scenario.gateway.poll_event(), Some(GuestEvent::Attached { result: Ok(_), .. })));
    scenario.cluster.attach_gateway("other");
    assert_eq!(scenario.execute_request(client_id, IoRequest::Read { offset: 0, length: 1 }), Err(IoError::Fenced));
}

#[test]
fn readmit_token_while_controllers_are_silent() {
    let mut scenario = Scenario::new();
    let name = issue_token(&mut scenario);
    let (client_id, _) = open_export(&mut scenario, &name, build_tls_peer(1, 1)).unwrap();
    scenario.unreachable_nodes.push(NodeId::Controller);
    scenario.gateway.release_client(client_id);
    scenario.run_for(FAILURE_TIMEOUT * 20);
    let (client_id, _) = open_export(&mut scenario, &name, build_tls_peer(1, 2)).unwrap();
    scenario.unreachable_nodes.clear();
    scenario.gateway.release_client(client_id);
    scenario.exchange_messages();
    assert_eq!(scenario.cluster.config.attachment, None);
}

/// The worker's own ID must be recorded first, because its parent may exit.
#[test]
#[should_panic(expected = "the worker is refused: ControllerUnavailable")]
fn admit_worker_of_connected_writer_while_controllers_are_down() {
    let (mut scenario, _) = Scenario::create_attached();
    scenario.unreachable_nodes.push(NodeId::Controller);
    open_export(&mut scenario, "db", build_peer(2, Some(1))).expect("the worker is refused");
}

#[test]
fn record_unidentified_lock_client_as_writer() {
    for has_standby_writer in [false, true] {
        let mut scenario = Scenario::new();
        scenario.cluster.config.standby_writer.processes.extend(has_standby_writer.then(|| build_process(2)));
        let open_writer = |scenario: &mut Scenario| {
            let (client_id, _) = open_export(scenario, "db+7", ClientPeer::Unidentified)?;
            let name = format!("db+7:0.1.{}", scenario.gateway.find_generation(client_id).unwrap().0);
            open_export(scenario, &name, ClientPeer::Unidentified)
        };
        let error = open_writer(&mut scenario).err();
        let conflict = WriterConflict::StandbyWriter;
        assert_eq!(error, has_standby_writer.then(|| ControlError::OtherWriter { name: "db".into(), conflict }));
        assert_eq!(scenario.cluster.config.writer.has_writer(), !has_standby_writer);
    }
}

fn build_history(volume_id: u64, writer_stamp: Option<WriterStamp>) -> ClientHistory {
    let ids = ExportIds { cluster_id: Default::default(), volume_id: VolumeId(volume_id), instance_id: None };
    let lost_connections = vec![LostConnection { ids, requires_same_volume: true, writer_stamp }];
    ClientHistory { lost_connections, ..ClientHistory::default() }
}

#[test]
fn readmit_process_with_lost_connection_only_if_no_writer_has_followed() {
    for (name, first_revision, expected) in [("db", 1, true), ("db", 2, false), ("db+force", 2, true)] {
        let mut scenario = Scenario::new();
        scenario.cluster.config.writer.first_revision = Some(Revision(first_revision));
        let history = build_history(1, Some(WriterStamp(Some(Revision(1)))));
        assert_eq!(reopen_export(&mut scenario, name, build_peer(1, None), history).unwrap().1, expected);
    }
}

#[test]
fn admit_worker_of_superseded_process_only_after_that_is_the_writer_again() {
    let mut scenario = Scenario::new();
    scenario.cluster.config.writer.first_revision = Some(Revision(2));
    let history = build_history(1, Some(WriterStamp(Some(Revision(1)))));
    assert!(!reopen_export(&mut scenario, "db", build_peer(2, Some(1)), history.clone()).unwrap().1);
    assert!(reopen_export(&mut scenario, "db+force", build_peer(1, None), history.clone()).unwrap().1);
    assert!(reopen_export(&mut scenario, "db", build_peer(2, Some(1)), history).unwrap().1);
}

#[test]
fn compare_lost_connection_with_source_while_destination_has_had_no_writer() {
    for (stamp, expected) in [(None, false), (Some(Revision(1)), true)] {
        let mut scenario = Scenario::new();
        let request = ExportRequest { name: "db".parse().unwrap(), peer: build_peer(1, None), is_forced: false };
        let ClientId(request_id) =
            scenario.gateway.reopen_export(scenario.now, request, build_history(1, Some(WriterStamp(stamp))));
        scenario.cluster.attach_gateway("gateway");
        let mut config = scenario.cluster.config.clone();
        (config.standby, config.writer.first_revision) = (config.attachment.take(), Some(Revision(1)));
        scenario.deliver_command(ControlCommand::AttachResult { boot_id: BootId(7), request_id, result: Ok(config) });
        let is_claim = |(_, message): &Envelope| matches!(message, Message::ControlRequest(request) if matches!(**request, ControlRequest::UpdateWriter { .. }));
        assert_eq!(scenario.take_requests().iter().any(is_claim), expected);
    }
}

#[test]
fn compare_lost_connection_with_writer_of_source_that_standby_has_missed() {
    for (history, expected) in
        [(build_history(1, Some(WriterStamp(Some(Revision(1))))), false), (ClientHistory::default(), true)]
    {
        let mut scenario = Scenario::new();
        scenario.cluster.attach_gateway("gateway");
        let config = &mut scenario.cluster.config;
        (config.standby, config.writer.first_revision) = (config.attachment.take(), Some(Revision(1)));
        let ClientId(request_id) = scenario.open_export("db+read-only", false);
        scenario.take_requests();
        let result = Ok(scenario.cluster.config.clone());
        scenario.deliver_command(ControlCommand::AttachResult { boot_id: BootId(7), request_id, result });
        assert!(matches!(scenario.wait_for_event(), GuestEvent::Attached { result: Ok(_), .. }));

        let config = &mut scenario.cluster.config;
        config.revision.0 += 1;
        config.writer.first_revision = Some(config.revision);
        assert_eq!(reopen_export(&mut scenario, "db", build_peer(1, None), history).unwrap().1, expected);
        assert_eq!(scenario.cluster.config.standby_writer.has_writer(), expected);
    }
}

#[test]
fn refuse_client_of_replaced_volume_before_it_becomes_the_writer() {
    for writer_stamp in [None, Some(WriterStamp(None))] {
        let mut scenario = Scenario::new();
        let result = reopen_export(&mut scenario, "db", build_peer(1, None), build_history(2, writer_stamp));
        assert!(matches!(result, Err(ControlError::ExportReplaced { .. })), "result={result:?}");
        assert_eq!(scenario.cluster.config.writer.version, 0);
    }
}

#[test]
fn take_volume_by_force_unless_client_has_lost_a_writable_connection() {
    for writer_stamp in [None, Some(WriterStamp(None))] {
        let mut scenario = Scenario::new();
        scenario.cluster.attach_gateway("other");
        let request = ExportRequest { name: "db".parse().unwrap(), peer: build_peer(1, None), is_forced: true };
        scenario.gateway.reopen_export(scenario.now, request, build_history(1, writer_stamp));
        assert_eq!(
            matches!(scenario.wait_for_event(), GuestEvent::Attached { result: Ok(_), .. }),
            writer_stamp.is_none()
        );
    }
}
