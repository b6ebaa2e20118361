use tervol_protocol::*;

use crate::scenario::*;

#[test]
fn detach_attachment_that_replaced_standby_during_its_detach() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let standby_generation = scenario.gateway.find_generation(client_id).unwrap();
    scenario.gateway.release_client(client_id);
    scenario.cluster.attach_gateway("gateway");
    let generation = scenario.cluster.config.attachment.unwrap().generation;
    scenario.cluster.config.takeover = Some(Takeover { standby_generation, generation });
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
    assert!(!scenario.gateway.has_attachments());
}

/// Returns whether the gateway reports a position during an election, after which server 0 is the primary again.
fn run_election(scenario: &mut Scenario) -> bool {
    scenario.sent_messages.clear();
    for primary in [None, Some(0)] {
        scenario.cluster.elect_primary(primary);
        scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
        scenario.run_for(FAILURE_TIMEOUT);
    }
    scenario.sent_messages.iter().any(|(_, message)| {
        matches!(message, Message::ControlRequest(request) if matches!(**request, ControlRequest::SavedPosition { .. }))
    })
}

#[test]
fn prove_no_election_with_position_of_standby() {
    let mut scenario = Scenario::new();
    scenario.cluster.attach_gateway("gateway");
    let standby = scenario.cluster.config.attachment.take().unwrap();
    scenario.cluster.config.standby = Some(standby);
    scenario.cluster.last_saved = Position { epoch: scenario.cluster.config.epoch, lsn: Lsn(5) };
    let client_id = scenario.open_export("db", false);
    scenario.take_requests();
    let result = Ok(scenario.cluster.config.clone());
    scenario.deliver_command(ControlCommand::AttachResult { boot_id: BootId(7), request_id: client_id.0, result });
    let event = scenario.wait_for_event();
    assert!(matches!(event, tervol_gateway::GuestEvent::Attached { result: Ok(_), .. }), "event={event:?}");
    scenario.execute_request(client_id, tervol_gateway::IoRequest::Read { offset: 0, length: 4096 }).unwrap();

    scenario.cluster.attach_gateway("gateway");
    let config = &mut scenario.cluster.config;
    let generation = config.attachment.unwrap().generation;
    (config.standby, config.takeover) = (None, Some(Takeover { standby_generation: standby.generation, generation }));
    assert!(!run_election(&mut scenario));
    scenario.execute_request(client_id, build_write(0, 4096, 1)).unwrap();
    assert!(run_election(&mut scenario));
}
