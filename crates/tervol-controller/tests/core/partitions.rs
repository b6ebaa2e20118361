//! The health of volumes whose members have lost their links to the controllers.

use tervol_api::Health;
use tervol_protocol::*;

use crate::fixture::*;

fn report_write(fixture: &mut Fixture, server_id: ServerId) {
    let disk_write = DelayTotal { sample_count: 1, microseconds: 100 };
    let replica_delays = vec![(fixture.get_config().volume_id, ReplicaDelays { disk_write, ..Default::default() })];
    let telemetry = Some(Box::new(Telemetry { replica_delays, ..Telemetry::default() }));
    fixture.send(server_id, ControlRequest::Heartbeat(Heartbeat { telemetry, ..fixture.build_heartbeat(server_id) }));
}

fn get_health(fixture: &Fixture) -> Health {
    let health = fixture.core.read_status(fixture.now).unwrap().get_cluster_status().health;
    assert_eq!(health, fixture.get_status().health);
    health
}

#[test]
fn report_volume_as_degraded_while_its_last_connected_member_reaches_another() {
    for (connected_index, is_written) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut fixture, servers) = Fixture::with_volume(3);
        let connected = servers[connected_index];
        servers.into_iter().filter(|id| *id != connected).for_each(|id| fixture.get_server(id).is_running = false);
        fixture.run_for(TIMEOUT * 3);
        assert_eq!(get_health(&fixture), Health::Unavailable);
        if is_written {
            report_write(&mut fixture, connected);
        } else {
            fixture.run_for(TIMEOUT * 8);
        }
        assert_eq!(get_health(&fixture), Health::Degraded);
        assert_eq!(fixture.core.read_status(fixture.now).unwrap().get_resumption_plan(), Default::default());

        if connected_index == 0 {
            fixture.set_report(&servers[1..], Vec::new());
        } else {
            fixture.suspect_primary(NodeId::Server(connected));
        }
        fixture.run_for(TIMEOUT);
        assert_eq!(get_health(&fixture), Health::Unavailable);
    }
}

#[test]
fn report_volume_as_unavailable_until_its_new_primary_has_reported() {
    let (mut fixture, [primary, survivor, evicted]) = Fixture::with_volume(3);
    fixture.kill_server(evicted);
    fixture.propose_members(&[primary, survivor]);
    fixture.is_seal_automatic = false;
    fixture.kill_server(primary);
    fixture.run_for(TIMEOUT * 20);
    let early_heartbeat = fixture.build_heartbeat(survivor);
    fixture.seal(survivor, 20, true);
    assert_eq!((fixture.find_primary(), get_health(&fixture)), (Some(survivor), Health::Unavailable));
    fixture.send(survivor, ControlRequest::Heartbeat(early_heartbeat));
    assert_eq!(get_health(&fixture), Health::Unavailable);
    // A heartbeat without a report says that the volume serves.
    fixture.run_for(TIMEOUT / 2);
    assert_eq!(get_health(&fixture), Health::Degraded);
}
