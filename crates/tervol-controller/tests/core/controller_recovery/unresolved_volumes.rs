//! Admin requests while a volume awaits its servers or the operator's decision.

use tervol_api::{ApiError, ServerMode};

use super::*;
use crate::operations::{get_details, set_mode};

/// `db` has one replica, on the first server. An earlier, deleted `db` is on the next two. Three servers are empty.
fn recover_with_unconfirmed_volume() -> Fixture {
    let mut fixture = Fixture::new(6);
    fixture.commit(Command::StartTimeline { timeline_id: TimelineId(1) });
    let start = build_start(6);
    fixture.commit(Command::Recover(start));
    fixture.is_seal_automatic = false;
    let mut entries = [(20, "db", 21), (1, "db~9", 2), (1, "db~9", 3)].into_iter().map(|(volume_id, name, id)| {
        let (volume_id, replica_id) = (VolumeId(volume_id), ReplicaId(id));
        InventoryEntry {
            volume_id,
            replica_id,
            volume_name: VolumeName::from_legacy_name(name),
            ..add_default_members(&build_entry(1, 5), 2..4)
        }
    });
    for server_id in Vec::from_iter(fixture.servers.keys().copied()) {
        let replicas = Vec::from_iter(entries.next());
        let inventory = Inventory {
            boot_id: BootId(1),
            generation: GENERATION,
            replicas,
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: None,
        };
        fixture.commit(Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
    }
    fixture.run_for(TIMEOUT);
    assert_eq!(list_unclaimed_states(&fixture), [UnclaimedState::Unconfirmed]);
    fixture
}

fn discard_volume(fixture: &mut Fixture) {
    let command = RecoveryCommand::DiscardReplicas { volume_id: VolumeId(20), replica_ids: vec![ReplicaId(21)] };
    fixture.commit(Command::Recover(command));
}

fn finish_recovery(fixture: &mut Fixture) {
    for gateway in ["gateway-1", "gateway-2"] {
        fixture.commit(Command::Recover(RecoveryCommand::AdmitGateway { gateway: gateway.into() }));
    }
    fixture.commit(Command::Recover(RecoveryCommand::Finish));
}

/// An absent server may have a volume called "unknown", whose guest would reconnect to the new one.
#[test]
fn create_no_volume_until_the_recovery_is_finished_and_all_gateways_are_admitted() {
    let mut fixture = recover_with_unconfirmed_volume();
    fixture.is_seal_automatic = true;
    fixture.commit(Command::Recover(RecoveryCommand::Finish));
    assert!(matches!(fixture.create_volume("unknown"), Err(ApiError::ControllerRecoveryRefused { .. })));
    finish_recovery(&mut fixture);
    fixture.create_volume("unknown").unwrap();
}

#[test]
fn reserve_name_of_unconfirmed_volume_until_its_discard() {
    for is_restoration in [false, true] {
        let mut fixture = recover_with_unconfirmed_volume();
        fixture.is_seal_automatic = true;
        finish_recovery(&mut fixture);
        let items = fixture.core.read_status(fixture.now).unwrap().list_retained_items(&Default::default());
        let restoration = AdminRequest::RestoreVolume { retention_id: items[0].retention_id, name: "db".into() };
        let request = if is_restoration { restoration } else { build_creation("db", VOLUME_BYTES) };
        let error = fixture.execute(request.clone()).err();
        assert!(matches!(error, Some(ApiError::ControllerRecoveryRefused { .. })), "{request:?}: error={error:?}");
        discard_volume(&mut fixture);
        fixture.execute(request).unwrap();
    }
}

#[test]
fn block_drain_of_server_with_unconfirmed_replica() {
    let mut fixture = recover_with_unconfirmed_volume();
    let server_id = *fixture.servers.keys().next().unwrap();
    for mode in [ServerMode::Maintenance, ServerMode::Draining, ServerMode::Removed] {
        set_mode(&mut fixture, server_id, mode).unwrap();
        let details = get_details(&fixture, server_id);
        for message in [details.stop_blocker, details.placement_error] {
            let is_blocked = message.is_some_and(|message| message.contains("tervol recovery status"));
            assert_eq!(is_blocked, mode != ServerMode::Maintenance, "mode={mode}");
        }
    }
    discard_volume(&mut fixture);
    assert_eq!(get_details(&fixture, server_id).stop_blocker, None);
}
