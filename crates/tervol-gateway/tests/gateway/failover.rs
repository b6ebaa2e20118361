use std::time::Duration;

use tervol_gateway::*;
use tervol_protocol::*;

use crate::mock_cluster::get_server;
use crate::scenario::*;

#[test]
fn reset_is_reported_at_once_and_until_the_config_changes() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.execute_request(client_id, build_write(0, 4096, 1)).unwrap();
    scenario.gateway.handle_disconnect(scenario.now, get_server(1));
    scenario.run_for(Duration::from_millis(50));
    assert_eq!(scenario.get_suspicion_times(), []);

    scenario.unreachable_nodes.push(get_server(0));
    scenario.gateway.submit_request(client_id, 0, build_write(0, 4096, 2));
    let reset_time = scenario.now;
    scenario.gateway.handle_disconnect(reset_time, get_server(0));
    scenario.run_for(Duration::from_millis(25));
    let expected_times = [0, 10, 20].map(|milliseconds| reset_time + Duration::from_millis(milliseconds));
    assert_eq!(scenario.get_suspicion_times(), expected_times);

    // No config is pushed: the gateway must fetch both.
    scenario.cluster.elect_primary(None);
    scenario.run_for(Duration::from_millis(10));
    scenario.sent_messages.clear();
    scenario.run_for(FAILURE_TIMEOUT * 3);
    scenario.cluster.elect_primary(Some(1));
    assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done));
    assert_eq!(scenario.get_suspicion_times(), []);
    assert_eq!(scenario.cluster.get_block(0), [2; 4096]);
    let expected_open = GuestRequestBody::Open { last_saved: Position { epoch: Epoch(1), lsn: Lsn(1) } };
    let is_open =
        |message: &Message| matches!(message, Message::GuestRequest(request) if request.body == expected_open);
    assert!(scenario.sent_messages.iter().any(|(_, message)| is_open(message)));
}

#[test]
fn silence_is_reported_after_one_failure_timeout_and_until_the_primary_answers() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.run_for(FAILURE_TIMEOUT / 10);
    let start = scenario.now;
    scenario.unreachable_nodes.push(get_server(0));
    scenario.gateway.submit_request(client_id, 0, build_write(0, 1, 1));
    scenario.run_for(FAILURE_TIMEOUT * 2);
    let mut suspicions = scenario.list_suspicions();
    assert!(suspicions.len() < 60, "reports do not back off");
    assert!(scenario.now - suspicions.last().unwrap().0 <= FAILURE_TIMEOUT / 5);
    suspicions.dedup_by_key(|(_, is_provisional)| *is_provisional);
    assert_eq!(suspicions, [(start + Duration::from_millis(70), true), (start + FAILURE_TIMEOUT, false)]);
    scenario.unreachable_nodes.clear();
    scenario.run_for(FAILURE_TIMEOUT / 5);
    scenario.sent_messages.clear();
    scenario.run_for(FAILURE_TIMEOUT * 5);
    assert_eq!(scenario.get_suspicion_times(), []);
}

#[test]
fn own_pause_causes_at_most_a_provisional_suspicion() {
    for is_reset in [false, true] {
        let (mut scenario, client_id) = Scenario::create_attached();
        scenario.now = scenario.now + FAILURE_TIMEOUT * 30;
        if is_reset {
            scenario.gateway.handle_disconnect(scenario.now, get_server(0));
        }
        assert_eq!(scenario.execute_request(client_id, build_write(0, 1, 1)), Ok(IoOutput::Done));
        assert_eq!(scenario.list_suspicions(), Vec::from_iter(is_reset.then_some((scenario.now, true))));
    }
}

#[test]
fn refused_reconnection_after_a_pause_is_reported() {
    let (mut scenario, _) = Scenario::create_attached();
    scenario.now = scenario.now + FAILURE_TIMEOUT * 30;
    for _ in 0..2 {
        scenario.gateway.handle_disconnect(scenario.now, get_server(0));
        scenario.take_requests();
    }
    assert_eq!(scenario.get_suspicion_times(), [scenario.now]);
}

#[test]
fn count_any_byte_from_the_server_as_liveness() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.unreachable_nodes.push(get_server(0));
    scenario.gateway.submit_request(client_id, 0, build_write(0, 1, 1));
    for _ in 0..200 {
        scenario.run_for(Duration::from_millis(40));
        scenario.gateway.handle_partial_message(scenario.now, get_server(0));
    }
    assert_eq!(scenario.get_suspicion_times(), []);
}

#[test]
fn send_no_ping_while_requests_complete() {
    let (mut scenario, client_id) = Scenario::create_attached();
    scenario.sent_messages.clear();
    for _ in 0..20 {
        scenario.execute_request(client_id, build_write(0, 1, 1)).unwrap();
        scenario.run_for(FAILURE_TIMEOUT / 20);
    }
    assert_eq!(scenario.sent_messages.len(), 20);
}

#[test]
fn only_waiting_counts_as_alive_while_a_stream_opens() {
    for body in [GuestReplyBody::Waiting, GuestReplyBody::NotPrimary, GuestReplyBody::StreamClosed] {
        let (mut scenario, client_id) = Scenario::create_attached();
        scenario.cluster.elect_primary(Some(1));
        scenario.deliver_command(ControlCommand::Volume(scenario.cluster.config.clone()));
        scenario.gateway.submit_request(client_id, 0, build_write(0, 1, 1));
        for _ in 0..3000 {
            let mut replies = scenario.take_replies();
            for (_, message) in &mut replies {
                if let Message::GuestReply(reply) = message {
                    reply.body = body.clone();
                }
            }
            scenario.deliver_replies(replies);
            scenario.now = scenario.now + Duration::from_millis(1);
        }
        assert_eq!(scenario.get_suspicion_times().is_empty(), body == GuestReplyBody::Waiting, "body={body:?}");
        assert!(scenario.sent_messages.len() < 150, "retries do not back off");
        assert!(scenario.cluster.blocks.is_empty());
        assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done));
    }
}

#[test]
fn not_primary_refreshes_the_config_without_delay() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let start = scenario.now;
    scenario.cluster.elect_primary(Some(2));
    assert_eq!(scenario.execute_request(client_id, build_write(0, 1, 1)), Ok(IoOutput::Done));
    assert_eq!((scenario.now, scenario.get_suspicion_times()), (start, vec![]));
}

#[test]
fn lost_reply_is_detected_by_the_next_reply_or_pong() {
    for lost_index in [0, 1] {
        let (mut scenario, client_id) = Scenario::create_attached();
        for index in 0..2 {
            scenario.gateway.submit_request(client_id, index, build_write(index, 1, 1));
        }
        let mut replies = scenario.take_replies();
        let delayed_reply = replies.remove(lost_index);
        scenario.deliver_replies([replies.clone(), replies].concat());
        for _ in 0..2 {
            assert_eq!(scenario.wait_for_completion(), Ok(IoOutput::Done));
        }
        scenario.deliver_replies(vec![delayed_reply]);
        assert_eq!(scenario.gateway.poll_event(), None);
        let counters = scenario.gateway.get_counters();
        assert_eq!((counters.reply_gaps, counters.resent_operations, counters.stale_replies), (1, 1, 2));
    }
}

#[test]
fn report_a_live_server_that_never_answers_for_one_volume() {
    let (mut scenario, client_id) = Scenario::create_attached();
    let start = scenario.now;
    scenario.attach_neighbor(2);
    for _ in 0..120 {
        scenario.execute_request(client_id, build_write(0, 1, 1)).unwrap();
        scenario.run_for(FAILURE_TIMEOUT / 10);
    }
    assert_eq!(scenario.get_suspicion_times()[0], start + FAILURE_TIMEOUT * 10);
}
