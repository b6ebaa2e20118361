//! The count that servers store covers each server that a later recovery must wait for.

use tervol_api::ServerMode;
use tervol_controller::ClusterState;

use super::*;
use crate::operations::set_mode;

/// Recovers with the first three servers, which have no replicas and have stored `server_count`.
fn recover_three_servers(survivor: Option<&ClusterState>, server_count: usize) -> Fixture {
    let mut fixture = Fixture::new(3);
    fixture.commit(Command::FinalizeUpgrade { version: ClusterVersion::V8 });
    let (cluster_id, proved_revision) =
        (fixture.core.get_state().get_cluster_id(), survivor.map(ClusterState::get_revision));
    let start = RecoveryCommand::Start { cluster_id, generation: GENERATION, server_count: 3, proved_revision };
    start.prepend_imports(survivor).into_iter().for_each(|command| fixture.commit(Command::Recover(command)));
    for server_id in Vec::from_iter(fixture.servers.keys().copied()) {
        let inventory = Inventory {
            boot_id: BootId(1),
            generation: GENERATION,
            replicas: Vec::new(),
            revocations: Vec::new(),
            reserved_serials: Vec::new(),
            server_roster: Some(Fixture::new(server_count).servers.keys().copied().collect()),
        };
        fixture.commit(Command::Recover(RecoveryCommand::RecordInventory { server_id, inventory }));
    }
    for gateway in Vec::from_iter(fixture.core.get_state().iter_grants().map(|(gateway, _)| gateway.to_owned())) {
        fixture.commit(Command::Recover(RecoveryCommand::AdmitGateway { gateway }));
    }
    fixture.commit(Command::Recover(RecoveryCommand::Finish));
    fixture.run_for(TIMEOUT * 2);
    fixture.create_volume(&format!("later-{}", survivor.map_or(0, |state| state.get_revision().0))).unwrap();
    fixture
}

fn count_servers(fixture: &mut Fixture) -> Option<usize> {
    fixture.core.compute_server_roster().map(|roster| roster.server_count)
}

fn count_unreported_servers(fixture: &Fixture) -> usize {
    fixture.core.read_status(fixture.now).unwrap().get_controller_recovery().unreported_server_count
}

#[test]
fn count_absent_servers_of_a_current_directory() {
    let mut first = recover_three_servers(Some(Fixture::new(6).core.get_state()), 6);
    assert_eq!(count_servers(&mut first), Some(6));
    let mut second = recover_three_servers(Some(first.core.get_state()), 6);
    assert_eq!(count_servers(&mut second), Some(6));
}

#[test]
fn wait_for_unreported_servers_after_a_second_recovery_with_a_current_directory() {
    let first = recover_three_servers(None, 6);
    assert_eq!(count_unreported_servers(&first), 3);
    let mut second = recover_three_servers(Some(first.core.get_state()), 6);
    assert_eq!((count_unreported_servers(&second), count_servers(&mut second)), (3, None));
}

/// Its report would otherwise count in place of an absent server's.
#[test]
fn count_removed_server_while_it_runs() {
    let (mut fixture, members) = Fixture::with_volume(4);
    let spare = *fixture.servers.keys().find(|server_id| !members.contains(server_id)).unwrap();
    set_mode(&mut fixture, spare, ServerMode::Removed).unwrap();
    assert_eq!(count_servers(&mut fixture), Some(4));
    fixture.kill_server(spare);
    fixture.run_for(TIMEOUT * 3);
    assert_eq!(count_servers(&mut fixture), Some(3));
}

#[test]
fn raise_revision_of_roster_only_with_a_change_of_its_servers() {
    let (mut fixture, members) = Fixture::with_volume(4);
    let first = fixture.core.compute_server_roster().unwrap();
    fixture.create_volume("other").unwrap();
    assert_eq!(fixture.core.compute_server_roster(), Some(first));
    let spare = *fixture.servers.keys().find(|server_id| !members.contains(server_id)).unwrap();
    fixture.kill_server(spare);
    fixture.commit(Command::SetServerMode {
        server_id: spare,
        previous_mode_revision: fixture.core.get_state().get_servers()[&spare].mode_revision,
        mode: ServerMode::Removed,
    });
    fixture.run_for(TIMEOUT * 3);
    let second = fixture.core.compute_server_roster().unwrap();
    assert!(second.server_count == 3 && second.revision > first.revision, "first={first:?} second={second:?}");
}
