use tervol_gateway::*;
use tervol_protocol::*;

use crate::mock_cluster::get_server;
use crate::scenario::*;

#[test]
fn describe_does_not_attach() {
    let mut scenario = Scenario::new();
    let volume = VolumeSummary::from(&scenario.cluster.config);
    for (name, expected) in [("db", vec![volume]), ("missing", vec![])] {
        let query_id = scenario.gateway.describe_volume(scenario.now, name);
        assert_eq!(scenario.wait_for_event(), GuestEvent::Listed { query_id, result: Ok(expected) });
    }
    assert_eq!(scenario.cluster.config.attachment, None);
}

#[test]
fn attach_is_refused_for_a_missing_volume_and_unless_forced_for_a_held_one() {
    let mut scenario = Scenario::new();
    scenario.cluster.attach_gateway("other");
    let error = scenario.attach_volume("missing", true).unwrap_err();
    assert!(matches!(error, ControlError::Refused(AttachError::UnknownVolume { .. })));
    let error = scenario.attach_volume("db", false).unwrap_err();
    assert!(matches!(error, ControlError::Refused(AttachError::AttachedElsewhere { .. })));
    assert!(scenario.attach_volume("db", true).is_ok());
}

#[test]
fn attached_volume_needs_no_controller() {
    let (mut scenario, _) = Scenario::create_attached();
    scenario.unreachable_nodes.push(NodeId::Controller);
    scenario.run_for(FAILURE_TIMEOUT * 20);
    assert_eq!(scenario.sent_messages.len(), 5 * 3 + 5, "expected 5 pings per timeout for 3 timeouts, then 1 per 4");
    scenario.gateway.describe_volume(scenario.now, "db");
    assert!(matches!(scenario.wait_for_event(), GuestEvent::Listed { result: Ok(volumes), .. } if volumes.len() == 1));
    let client_id = scenario.attach_volume("db", false).unwrap();
    assert_eq!(scenario.execute_request(client_id, build_write(0, 512, 1)), Ok(IoOutput::Done));
    assert!(scenario.sent_messages.iter().all(|(_, message)| matches!(message, Message::GuestRequest(_))));
}

#[test]
fn detach_waits_for_the_last_client_and_its_requests() {
    let (mut scenario, first_client) = Scenario::create_attached();
    let second_client = scenario.attach_volume("db", false).unwrap();
    scenario.gateway.release_client(first_client);
    scenario.run_for(FAILURE_TIMEOUT);
    scenario.unreachable_nodes = vec![get_server(0)];
    scenario.gateway.submit_request(second_client, 0, build_write(0, 4096, 1));
    scenario.gateway.release_client(second_client);
    scenario.run_for(FAILURE_TIMEOUT * 3);
    assert!(scenario.cluster.config.attachment.is_some());

    scenario.unreachable_nodes = vec![NodeId::Controller];
    assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done));
    // A delayed config from before the attachment must not count as the answer to `Detach`.
    scenario.deliver_command(ControlCommand::Volume(Scenario::new().cluster.config));
    scenario.unreachable_nodes.clear();
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
    assert!(!scenario.gateway.has_attachments());
}

#[test]
fn attachment_granted_after_its_client_left_is_detached() {
    let mut scenario = Scenario::new();
    let client_id = scenario.open_export("db", false);
    let _lost_replies = scenario.take_replies();
    assert!(scenario.cluster.config.attachment.is_some());
    scenario.gateway.release_client(client_id);
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
}

#[test]
fn controller_outage_times_out_requests_and_an_expired_attach_fences_nobody() {
    let mut scenario = Scenario::new();
    scenario.cluster.attach_gateway("other");
    let expected_attachment = scenario.cluster.config.attachment;
    scenario.unreachable_nodes.push(NodeId::Controller);
    let error = ControlError::ControllerUnavailable { timeout: FAILURE_TIMEOUT * 10 };
    assert_eq!(scenario.attach_volume("db", true), Err(error.clone()));
    let query_id = scenario.gateway.list_volumes(scenario.now);
    assert_eq!(scenario.wait_for_event(), GuestEvent::Listed { query_id, result: Err(error) });
    scenario.unreachable_nodes.clear();
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, expected_attachment);
    assert!(!scenario.gateway.has_attachments());
}

#[test]
fn fencing_and_deletion_fail_a_client_permanently() {
    for cause in ["primary", "config", "deletion"] {
        let (mut scenario, client_id) = Scenario::create_attached();
        scenario.gateway.submit_request(client_id, 0, build_write(0, 4096, 1));
        scenario.cluster.attach_gateway("other");
        match cause {
            "config" => scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone())),
            "deletion" => scenario.deliver_command(ControlCommand::VolumeDeleted {
                timeline_id: Default::default(),
                cluster_id: Default::default(),
                volume_id: VolumeId(1),
                revision: Default::default(),
            }),
            _ => {}
        }
        assert_eq!(scenario.gateway.has_attachments(), cause == "primary");
        let expected = Err(if cause == "deletion" { IoError::VolumeDeleted } else { IoError::Fenced });
        assert_eq!(scenario.wait_for_completion(), expected, "cause={cause}");

        let new_client = scenario.attach_volume("db", true).unwrap();
        assert_eq!(scenario.execute_request(client_id, IoRequest::Flush), expected);
        assert_eq!(scenario.execute_request(client_id, build_write(0, 4096, 2)), expected);
        scenario.gateway.release_client(client_id);
        assert_eq!(scenario.execute_request(new_client, build_write(4096, 1, 3)), Ok(IoOutput::Done));
        assert_eq!(scenario.cluster.get_block(0), [0; 4096]);
    }
}

#[test]
fn delayed_fenced_reply_spares_a_later_attachment() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.cluster.attach_gateway("other");
    scenario.gateway.submit_request(client_id, 0, build_write(0, 1, 1));
    let replies = scenario.take_replies();
    scenario.deliver_replies(replies.clone());
    assert_eq!(scenario.wait_for_completion(), Err(IoError::Fenced));
    let client_id = scenario.attach_volume("db", true).unwrap();
    scenario.deliver_replies(replies);
    assert_eq!(scenario.execute_request(client_id, build_write(0, 1, 1)), Ok(IoOutput::Done));
}

#[test]
fn share_a_volume_only_between_equal_lock_tokens() {
    let (mut scenario, guest) = Scenario::create_attached();
    let (locked, in_use) = (ControlError::Locked { name: "db".into() }, ControlError::InUse { name: "db".into() });
    assert_eq!(scenario.attach_volume("db+1", false), Err(in_use.clone()));
    // The write outlives its client.
    scenario.gateway.submit_request(guest, 0, build_write(0, 4096, 1));
    scenario.gateway.release_client(guest);
    assert_eq!(scenario.attach_volume("db+1", false), Err(in_use));
    assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done));

    let client_ids = [(); 2].map(|()| scenario.attach_volume("db+1", false).unwrap());
    for name in ["db", "db+2"] {
        assert_eq!(scenario.attach_volume(name, true), Err(locked.clone()), "name={name}");
    }
    let state = tervol_gateway::GatewayCore::save_state(&[&scenario.gateway], &client_ids);
    let mut successor = Scenario::new();
    tervol_gateway::GatewayCore::restore_state(&mut [&mut successor.gateway], successor.now, state);
    assert_eq!(successor.attach_volume("db", false), Err(locked));

    client_ids.into_iter().for_each(|client_id| scenario.gateway.release_client(client_id));
    assert!(scenario.attach_volume("db", false).is_ok());
}

#[test]
fn lock_a_volume_from_the_request_on_and_without_fencing() {
    let mut scenario = Scenario::new();
    scenario.cluster.attach_gateway("other");
    let client_id = scenario.open_export("db+1", true);
    assert_eq!(scenario.attach_volume("db", true), Err(ControlError::Locked { name: "db".into() }));
    let result = Err(AttachError::AttachedElsewhere { name: "db".into() }.into());
    assert_eq!(scenario.wait_for_event(), GuestEvent::Attached { client_id, result });
}

#[test]
fn keep_newest_clients_waiting_while_controller_delays_attach() {
    let mut scenario = Scenario::new();
    scenario.unreachable_nodes.push(NodeId::Controller);
    let client_ids: Vec<_> = (0..17).map(|_| scenario.open_export("db", false)).collect();
    for _ in 0..30 {
        scenario.deliver_command(ControlCommand::VolumeList { request_id: client_ids[0].0, volumes: Vec::new() });
        scenario.run_for(FAILURE_TIMEOUT);
    }
    scenario.unreachable_nodes.clear();
    for (index, expected_id) in client_ids.into_iter().enumerate() {
        let GuestEvent::Attached { client_id, result } = scenario.wait_for_event() else { panic!("unexpected event") };
        assert_eq!((client_id, result.is_ok()), (expected_id, index > 0));
    }
}
