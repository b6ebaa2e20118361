//! The controller changes a volume, and its message does not reach the gateway.

use tervol_gateway::*;
use tervol_protocol::*;

use crate::mock_cluster::{SIZE_BYTES, get_server};
use crate::scenario::*;

fn query_size_bytes(scenario: &mut Scenario) -> u64 {
    scenario.gateway.describe_volume(scenario.now, "db");
    match scenario.wait_for_event() {
        GuestEvent::Listed { result: Ok(volumes), .. } => volumes[0].size_bytes,
        event => panic!("unexpected event={event:?}"),
    }
}

#[test]
fn get_new_size_from_primary() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.unreachable_nodes.push(NodeId::Controller);
    scenario.cluster.config.revision.0 += 1;
    let config_of_pending_resize = scenario.cluster.config.clone();
    scenario.cluster.config.size_bytes *= 2;
    assert_eq!(query_size_bytes(&mut scenario), 2 * SIZE_BYTES);
    scenario.deliver_command(ControlCommand::Volume(config_of_pending_resize));
    assert_eq!(scenario.execute_request(client_id, build_write(SIZE_BYTES, 4096, 1)), Ok(IoOutput::Done));
    scenario.unreachable_nodes.push(get_server(0));
    scenario.gateway.describe_volume(scenario.now, "db");
    let event = scenario.wait_for_event();
    assert!(
        matches!(event, GuestEvent::Listed { result: Err(ControlError::SizeUnconfirmed { .. }), .. }),
        "event={event:?}"
    );
    assert_eq!(scenario.gateway.find_size_bytes(client_id), Some(2 * SIZE_BYTES));
}

#[test]
fn get_new_size_from_controller_while_primary_is_unreachable() {
    let (mut scenario, _) = Scenario::create_attached();
    scenario.unreachable_nodes.push(get_server(0));
    scenario.cluster.config.revision.0 += 1;
    scenario.cluster.config.size_bytes *= 2;
    assert_eq!(query_size_bytes(&mut scenario), 2 * SIZE_BYTES);
}

#[test]
fn get_new_size_from_controller_after_fence() {
    let (mut scenario, _) = Scenario::create_attached();
    scenario.cluster.attach_gateway("other");
    scenario.cluster.config.size_bytes *= 2;
    assert_eq!(query_size_bytes(&mut scenario), 2 * SIZE_BYTES);
}

#[test]
fn request_config_after_controller_disconnects() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.unreachable_nodes.push(NodeId::Controller);
    scenario.gateway.handle_disconnect(scenario.now, NodeId::Controller);
    scenario.run_for(FAILURE_TIMEOUT * 20);
    scenario.cluster.config.revision.0 += 1;
    scenario.cluster.config.size_bytes *= 2;
    scenario.unreachable_nodes.clear();
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.gateway.find_size_bytes(client_id), Some(2 * SIZE_BYTES));
    scenario.sent_messages.clear();
    scenario.run_for(FAILURE_TIMEOUT);
    assert!(!scenario.sent_messages.iter().any(|(_, message)| matches!(message, Message::ControlRequest(_))));
}

#[test]
fn detach_attachment_that_was_unanswered_at_reload() {
    let mut scenario = Scenario::new();
    let client_id = scenario.open_export("db", false);
    let _lost_replies = scenario.take_replies();
    scenario.gateway.release_client(client_id);
    let state = GatewayCore::save_state(&[&scenario.gateway], &[]);
    scenario.gateway = Scenario::new().gateway;
    GatewayCore::restore_state(&mut [&mut scenario.gateway], scenario.now, state);
    assert!(scenario.cluster.config.attachment.is_some());
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
}

fn create_pending_detach() -> Scenario {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.unreachable_nodes = vec![NodeId::Controller];
    scenario.gateway.release_client(client_id);
    scenario.run_for(FAILURE_TIMEOUT);
    scenario.unreachable_nodes.clear();
    scenario
}

/// Empty controllers are another cluster until their recovery starts.
#[test]
fn repeat_detach_that_another_cluster_has_answered() {
    let mut scenario = create_pending_detach();
    let VolumeConfig { cluster_id, volume_id, revision, .. } = scenario.cluster.config;
    scenario.deliver_command(ControlCommand::VolumeDeleted {
        timeline_id: Default::default(),
        cluster_id: ClusterId(!cluster_id.0),
        volume_id,
        revision,
    });
    scenario.run_for(FAILURE_TIMEOUT);
    assert_eq!(scenario.cluster.config.attachment, None);
    assert!(!scenario.gateway.has_attachments());
}

#[test]
fn drop_detach_after_attaching_in_another_cluster() {
    let mut scenario = create_pending_detach();
    let config = Scenario::new().cluster.config;
    let (cluster_id, volume_id) = (ClusterId(!config.cluster_id.0), VolumeId(config.volume_id.0 + 1));
    scenario.cluster.config = VolumeConfig { cluster_id, volume_id, ..config };
    let client_id = scenario.attach_volume("db", false).unwrap();
    scenario.gateway.release_client(client_id);
    scenario.run_for(FAILURE_TIMEOUT);
    assert!(!scenario.gateway.has_attachments());
}
