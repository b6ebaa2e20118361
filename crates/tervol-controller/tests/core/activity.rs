//! The reports of gateways and servers: the parts of a latency, repairs and releases.

use tervol_api::{EventKind, TopQuery};
use tervol_controller::Command;
use tervol_protocol::*;

use crate::fixture::*;

const NAME: &str = "h1";

/// Returns a fixture whose volume is attached to the gateway `NAME`.
fn start_fixture() -> (Fixture, NodeId, [ServerId; 3]) {
    let (mut fixture, servers) = Fixture::with_volume(3);
    let gateway_id = GatewayId::from_name(NAME);
    fixture.commit(Command::AddGrant { gateway_id, gateway: NAME.into(), pattern: "*".into() });
    fixture.attach(NodeId::Gateway(gateway_id), 1, true).unwrap().unwrap();
    (fixture, NodeId::Gateway(gateway_id), servers)
}

fn send_telemetry(fixture: &mut Fixture, server_id: ServerId, telemetry: Telemetry) {
    let heartbeat = Heartbeat { telemetry: Some(telemetry.into()), ..fixture.build_heartbeat(server_id) };
    fixture.send(server_id, ControlRequest::Heartbeat(heartbeat));
}

#[test]
fn split_latency_with_the_second_fastest_disk() {
    let (mut fixture, gateway, servers) = start_fixture();
    let volume_id = fixture.get_config().volume_id;
    let build_total = |sample_count, mean: u64| DelayTotal { sample_count, microseconds: sample_count * mean };
    let primary = ReplicaDelays {
        snapshot_reads: None,
        queueing: build_total(400, 50),
        disk_write: build_total(300, 400),
        disk_read: build_total(100, 200),
    };
    let build_backup = |mean| ReplicaDelays { disk_write: build_total(300, mean), ..ReplicaDelays::default() };
    for (server_id, delays) in servers.into_iter().zip([primary, build_backup(90_000), build_backup(1000)]) {
        send_telemetry(
            &mut fixture,
            server_id,
            Telemetry { replica_delays: vec![(volume_id, delays)], ..Telemetry::default() },
        );
    }
    let activity = GuestActivity {
        read_count: 100,
        write_count: 300,
        latency: build_total(400, 3000),
        round_trips: build_total(400, 1000),
        ..GuestActivity::default()
    };
    let report = GatewayReport {
        duration: GATEWAY_REPORT_INTERVAL,
        volumes: vec![(volume_id, activity)],
        ..GatewayReport::default()
    };
    let other_report = ControlRequest::GatewayReport(GatewayReport { name: "h2".into(), ..report.clone() });
    fixture.deliver(NodeId::Gateway(GatewayId::from_name("h2")), other_report);
    assert_eq!(fixture.get_status().io, None);

    let report = GatewayReport { name: NAME.into(), ..report };
    fixture.deliver(gateway, ControlRequest::GatewayReport(report.clone()));
    assert_eq!(fixture.get_status().io.unwrap().latency.unwrap().list_microseconds(), [3000, 2050, 150, 800]);
    let top = fixture.core.read_status(fixture.now).unwrap().get_top(&TopQuery::default()).unwrap();
    let rates: Vec<_> = top.servers.iter().map(|server| [server.rates.read_iops, server.rates.write_iops]).collect();
    assert_eq!(rates, [[50, 150], [0, 150], [0, 150]]);

    for version in [ClusterVersion::CORRECTED_TRANSITIONS, ClusterVersion::V8] {
        fixture.commit(Command::FinalizeUpgrade { version });
        fixture.deliver(
            gateway,
            ControlRequest::GatewayReport(GatewayReport { needs_latency_parts: true, ..report.clone() }),
        );
        fixture.run_until_idle();
    }
    let parts =
        LatencyParts { queueing_microseconds: 820_000, network_microseconds: 60_000, disk_microseconds: 320_000 };
    let replies = fixture.sent.iter().filter(|(_, command)| matches!(command, ControlCommand::LatencyParts(_)));
    assert_eq!(Vec::from_iter(replies), [&(gateway, ControlCommand::LatencyParts(vec![("db".into(), parts)]))]);
    fixture.run_for(GATEWAY_REPORT_INTERVAL * 2);
    assert_eq!(fixture.get_status().io, None);
}

#[test]
fn log_each_repair_report_once_across_leaders() {
    let (mut fixture, _, [_, backup, _]) = start_fixture();
    for (report_id, expected_count) in [(7, 1), (7, 1), (8, 2)] {
        let report = RepairReport { volume_id: fixture.get_config().volume_id, report_id, repair_count: 3 };
        send_telemetry(&mut fixture, backup, Telemetry { repairs: vec![report; 2], ..Telemetry::default() });
        assert_eq!(fixture.count_events(EventKind::BlocksRepaired), expected_count);
        fixture.replace_leader();
        fixture.run_for(TIMEOUT);
    }
}

#[test]
fn withhold_attachment_list_while_two_processes_report() {
    let (mut fixture, gateway, _) = start_fixture();
    for (boot_ids, is_list_expected) in [([1, 2], false), ([2, 2], true)] {
        for boot_id in boot_ids.repeat(4).into_iter().map(BootId) {
            let report =
                GatewayReport { name: NAME.into(), boot_id, needs_attachment_list: true, ..GatewayReport::default() };
            fixture.deliver(gateway, ControlRequest::GatewayReport(report));
            fixture.run_for(GATEWAY_REPORT_INTERVAL);
        }
        let has_list = fixture.sent.iter().any(|(_, command)| matches!(command, ControlCommand::AttachmentList { .. }));
        assert_eq!(has_list, is_list_expected);
    }
}

#[test]
fn list_only_attachments_of_earlier_processes() {
    // The process with the boot ID 1 has requested the attachment.
    for (boot_id, expected_count) in [(BootId(1), 0), (BootId(2), 1)] {
        let (mut fixture, gateway, _) = start_fixture();
        for _ in 0..8 {
            let report =
                GatewayReport { name: NAME.into(), boot_id, needs_attachment_list: true, ..GatewayReport::default() };
            fixture.deliver(gateway, ControlRequest::GatewayReport(report));
            fixture.run_for(GATEWAY_REPORT_INTERVAL);
        }
        let attachment_count = fixture.sent.iter().find_map(|(_, command)| match command {
            ControlCommand::AttachmentList { attachments, .. } => Some(attachments.len()),
            _ => None,
        });
        assert_eq!(attachment_count, Some(expected_count), "boot_id={boot_id:?}");
    }
}

#[test]
fn fence_every_client_that_could_return_after_a_release() {
    let original = GatewayInstance::default();
    let name = String::from("db");
    for (instance, is_released, expected_error) in [
        (original, true, None),
        (GatewayInstance { kernel_boot_id: 1, ..original }, true, Some(AttachError::OtherInstance { name })),
        (GatewayInstance { installation_id: 1, ..original }, false, None),
    ] {
        let (mut fixture, gateway, _) = start_fixture();
        let config = fixture.get_config();
        let current = config.attachment.unwrap().generation;
        for (generation, is_free) in [(AttachmentGeneration(current.0 - 1), false), (current, is_released)] {
            let release = Release { volume_id: config.volume_id, generation, instance, exited_processes: Vec::new() };
            fixture.deliver(gateway, ControlRequest::Release(release.clone()));
            fixture.run_until_idle();
            assert_eq!(fixture.get_config().attachment.is_none(), is_free, "{release:?}");
        }
        assert_eq!(fixture.attach(gateway, 2, false).unwrap().err(), expected_error);
    }
}

#[test]
fn warn_of_offline_gateway_that_holds_a_volume() {
    let (mut fixture, gateway, _) = start_fixture();
    let list_warnings =
        |fixture: &Fixture| fixture.core.read_status(fixture.now).unwrap().get_cluster_status().list_warnings();
    fixture.run_for(4 * GATEWAY_REPORT_INTERVAL);
    assert_eq!(
        list_warnings(&fixture),
        ["1 volume is attached to an offline gateway (h1), whose guests may have no I/O"]
    );
    fixture.deliver(
        gateway,
        ControlRequest::GatewayReport(GatewayReport { name: NAME.into(), ..GatewayReport::default() }),
    );
    assert!(list_warnings(&fixture).is_empty());
}

/// The degraded volume's primary always has a busy neighbor that does not hand over, so the other survivor always sends less.
#[test]
fn hand_over_a_rebuilding_volume_only_once() {
    assert_eq!(count_handovers_of_rebuilding_volume(0), 1);
}

#[test]
fn keep_primary_on_server_that_sends_much_less_than_the_busiest() {
    assert_eq!(count_handovers_of_rebuilding_volume(70 << 20), 0);
}

/// Each report has 30 MiB of writes for the volume's primary, and `spare_write_bytes` for a server outside the volume.
fn count_handovers_of_rebuilding_volume(spare_write_bytes: u64) -> usize {
    let (mut fixture, [primary, backup, dead]) = Fixture::with_volume(4);
    let gateway_id = GatewayId::from_name(NAME);
    let gateway = NodeId::Gateway(gateway_id);
    fixture.commit(Command::AddGrant { gateway_id, gateway: NAME.into(), pattern: "*".into() });
    fixture.attach(gateway, 1, true).unwrap().unwrap();
    for request_id in 2..10 {
        let name = format!("neighbor-{request_id}");
        fixture.create_volume(&name).unwrap();
        let (instance, lock_token, token, released_generation) = Default::default();
        let (boot_id, is_forced) = (BootId(1), false);
        fixture.deliver(
            gateway,
            ControlRequest::Attach {
                boot_id,
                request_id,
                name,
                is_forced,
                instance,
                lock_token,
                token,
                released_generation,
            },
        );
    }
    fixture.kill_server(dead);
    fixture.propose_members(&[primary, backup]);
    fixture.run_for(REPLACEMENT_DELAY * 2);
    let degraded_id = fixture.get_config().volume_id;
    let mut handover_count = 0;
    for _ in 0..2000 {
        assert!(fixture.find_session().is_some());
        let mut records = fixture.core.get_state().get_volumes().iter().filter(|(id, _)| **id != degraded_id);
        let (&neighbor_id, _) = records
            .find(|(_, record)| record.config.find_primary_location().map(|it| it.server_id) == fixture.find_primary())
            .unwrap();
        let is_spare = |server_id| ![primary, backup, dead].contains(&server_id);
        let (&busiest_id, _) = (fixture.core.get_state().get_volumes().iter())
            .find(|(_, record)| record.config.find_primary_location().is_some_and(|it| is_spare(it.server_id)))
            .unwrap();
        let volumes = [(degraded_id, 10 << 20), (neighbor_id, 20 << 20), (busiest_id, spare_write_bytes)]
            .map(|(id, write_bytes)| (id, GuestActivity { write_count: 1, write_bytes, ..GuestActivity::default() }));
        let (name, duration, volumes) = (NAME.into(), GATEWAY_REPORT_INTERVAL, volumes.into());
        fixture.deliver(
            gateway,
            ControlRequest::GatewayReport(GatewayReport { name, duration, volumes, ..Default::default() }),
        );
        fixture.run_for(GATEWAY_REPORT_INTERVAL);
        let preparation = std::mem::take(&mut fixture.sent).into_iter().find_map(|(_, command)| match command {
            ControlCommand::PrepareHandover { volume_id, epoch, target } if volume_id == degraded_id => {
                Some(ControlRequest::HandoverReady { volume_id, epoch, target })
            }
            _ => None,
        });
        if let Some(request) = preparation {
            handover_count += 1;
            fixture.send(fixture.find_primary().unwrap(), request);
        }
    }
    assert_eq!(fixture.find_primary(), Some(if handover_count == 0 { primary } else { backup }));
    handover_count
}
