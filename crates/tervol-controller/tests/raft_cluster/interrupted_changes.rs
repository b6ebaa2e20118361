//! The leader is lost after each log entry of a finalization, an addition and a removal.

use redb::{ReadableDatabase, ReadableTable};
use tervol_api::client::{ApiClient, ClientError};
use tervol_api::{AddControllerRequest, ApiError, EventKind, FinalizeRequest};

use crate::cluster::*;
use crate::directories::{LOG_TABLE, open_database};

const ADDED: &str = "controller-4";
const ALL_NAMES: [&str; 4] = [NAMES[0], NAMES[1], NAMES[2], ADDED];

/// Can be repeated.
async fn apply_changes(cluster: &Cluster, client: &ApiClient, removed: &str) {
    assert!(client.finalize_upgrade(FinalizeRequest { ignores_offline_nodes: true }).await.unwrap() > 5);
    let api_address = cluster.configs[ADDED].api_listen_address.to_string();
    client.add_controller(ADDED, &AddControllerRequest { api_address, node_address: None }).await.unwrap();
    let result = client.remove_controller(removed).await;
    assert!(matches!(result, Ok(()) | Err(ClientError::Api(ApiError::UnknownController { .. }))), "{result:?}");
}

fn read_log(cluster: &Cluster, name: &str) -> Vec<(u64, Vec<u8>)> {
    let database = open_database(cluster.get_directory(name));
    let table = database.begin_read().unwrap().open_table(LOG_TABLE).unwrap();
    table.iter().unwrap().map(Result::unwrap).map(|(index, entry)| (index.value(), entry.value().into())).collect()
}

/// Starts copies of the directories of `source` whose logs end at `last_index`. That of `leader` has one more entry.
async fn check_interruption(source: &Cluster, last_index: u64, leader: &str, removed: &str) {
    let mut cluster = Cluster::create_stopped();
    cluster.add_config(ADDED);
    for name in ALL_NAMES {
        // The logs have the addresses of `source`.
        cluster.configs.get_mut(name).unwrap().members = cluster.configs[ADDED].members.clone();
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-r").args([source.get_directory(name), cluster.get_directory(name)]).status().unwrap().success()
        );
        let database = open_database(cluster.get_directory(name));
        let transaction = database.begin_write().unwrap();
        let end_index = last_index + u64::from(name == leader);
        transaction.open_table(LOG_TABLE).unwrap().retain(|index, _| index <= end_index).unwrap();
        transaction.commit().unwrap();
    }
    ALL_NAMES.into_iter().filter(|name| *name != leader).for_each(|name| cluster.start_controller(name));
    let client = cluster.build_admin_client();
    client.set_rebuild_limits(build_limits(7)).await.unwrap();
    apply_changes(&cluster, &client, removed).await;
    cluster.start_controller(leader);
    wait_for_all_members(&client).await;
    let voters = client.get_status().await.unwrap().controllers.into_iter().filter(|member| !member.is_learner);
    let expected = Vec::from_iter(ALL_NAMES.into_iter().filter(|name| *name != removed));
    assert_eq!(Vec::from_iter(voters.map(|member| member.name)), expected, "last_index={last_index}");
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(7));
}

/// Without that revision, a copy of the directories from during the change would unlock.
#[tokio::test]
async fn commit_revision_after_each_change_of_the_voters() {
    let mut cluster = Cluster::start();
    cluster.add_config(ADDED);
    cluster.start_controller(ADDED);
    let client = cluster.build_admin_client();
    let request =
        AddControllerRequest { api_address: cluster.configs[ADDED].api_listen_address.to_string(), node_address: None };
    wait_until(async || client.add_controller(ADDED, &request).await.is_ok()).await;
    let result = client.remove_controller(ADDED).await;
    assert!(matches!(result, Ok(()) | Err(ClientError::Api(ApiError::UnknownController { .. }))), "{result:?}");
    client.add_grant("gateway-2", "*").await.unwrap();

    // An event has the revision before its own.
    let events = client.list_events(&Default::default()).await.unwrap();
    for kind in [EventKind::ControllerAdded, EventKind::ControllerRemoved] {
        let index = events.iter().rposition(|event| event.kind == kind).unwrap();
        assert!(events[index + 1].revision.0 >= events[index].revision.0 + 2, "events={events:?}");
    }
}

#[tokio::test]
async fn complete_changes_after_loss_of_leader_at_each_entry() {
    let mut cluster = Cluster::create_stopped();
    for name in NAMES {
        cluster.extract_converted_fixture(name, "stored-data-ca7fcc2").await;
    }
    cluster.add_config(ADDED);
    ALL_NAMES.into_iter().for_each(|name| cluster.start_controller(name));
    let client = cluster.build_admin_client();
    let servers = client.list_servers().await.unwrap().into_iter().map(|server| server.name);
    client.resume_controllers(servers.collect()).await.unwrap();
    wait_for_all_members(&client).await;
    client.add_grant("last-entry-before-the-changes", "*").await.unwrap();
    let leader = client.get_status().await.unwrap().leader;
    let removed = NAMES.into_iter().find(|name| *name != leader).unwrap();
    apply_changes(&cluster, &client, removed).await;
    ALL_NAMES.into_iter().for_each(|name| cluster.stop_controller(name));

    let entries = read_log(&cluster, &leader).into_iter();
    let entries =
        entries.skip_while(|(_, entry)| !String::from_utf8_lossy(entry).contains("last-entry-before-the-changes"));
    let indexes = Vec::from_iter(entries.map(|(index, _)| index));
    // The grant, the finalization, two events and three memberships.
    assert!(indexes.len() >= 7, "indexes={indexes:?}");
    std::thread::scope(|scope| {
        for last_index in indexes {
            let (cluster, leader) = (&cluster, &leader);
            scope.spawn(move || {
                tokio::runtime::LocalRuntime::new()
                    .unwrap()
                    .block_on(check_interruption(cluster, last_index, leader, removed))
            });
        }
    });
}
