//! The sole founder of a cluster that has grown loses its directory, and its configuration still lists only itself.

use tervol_api::AddControllerRequest;
use tervol_api::client::ApiClient;
use tervol_controller::runtime::{self, RuntimeError};
use tokio::task::AbortHandle;

use crate::cluster::*;

const FOUNDER: &str = NAMES[0];

/// Returns the cluster with its founder emptied, and stopped like its servers. It has a grant for `gateway-2`. The client has added the controllers.
async fn grow_cluster_and_empty_founder() -> (Cluster, ApiClient) {
    let mut cluster = Cluster::create_stopped();
    cluster.configs.get_mut(FOUNDER).unwrap().members.retain(|name, _| name == FOUNDER);
    cluster.start_controller(FOUNDER);
    let client = cluster.build_admin_client();
    let servers = cluster.start_servers(&client).await;
    client.add_grant("gateway-2", "*").await.unwrap();
    for name in &NAMES[1..] {
        cluster.start_controller(name);
        let api_address = cluster.configs[*name].api_listen_address.to_string();
        let request = AddControllerRequest { api_address, node_address: None };
        wait_until(async || client.add_controller(name, &request).await.is_ok()).await;
    }
    wait_for_all_members(&client).await;
    servers.iter().for_each(AbortHandle::abort);
    cluster.stop_controller(FOUNDER);
    std::fs::remove_dir_all(cluster.get_directory(FOUNDER)).unwrap();
    (cluster, client)
}

#[tokio::test]
async fn let_emptied_founder_join_the_controllers_that_were_added() {
    let (mut cluster, _) = grow_cluster_and_empty_founder().await;
    // Its wait for the others follows this timeout, so the test does not depend on their speed.
    cluster.configs.get_mut(FOUNDER).unwrap().options.failure_timeout = TEST_TIMEOUT;
    cluster.start_controller(FOUNDER);
    let client = cluster.build_admin_client();
    wait_for_all_members(&client).await;
    assert_eq!(client.get_status().await.unwrap().controllers.len(), NAMES.len());
}

#[tokio::test]
async fn stop_second_cluster_for_good_once_the_first_one_returns() {
    let (mut cluster, _) = grow_cluster_and_empty_founder().await;
    NAMES[1..].iter().for_each(|name| cluster.stop_controller(name));
    let config = cluster.configs[FOUNDER].clone();
    let run_founder = || tokio::time::timeout(TEST_TIMEOUT, runtime::run(config.clone(), std::future::pending()));
    let (result, ()) = tokio::join!(run_founder(), async {
        cluster.build_admin_client().get_controller_recovery().await.unwrap();
        NAMES[1..].iter().for_each(|name| cluster.start_controller(name));
    });
    assert!(matches!(result, Ok(Err(RuntimeError::SecondCluster { .. }))), "result={result:?}");
}

/// Returns once the founder leads a second cluster, while the other controllers are stopped.
async fn found_second_cluster() -> (Cluster, ApiClient) {
    let (mut cluster, client) = grow_cluster_and_empty_founder().await;
    NAMES[1..].iter().for_each(|name| cluster.stop_controller(name));
    cluster.start_controller(FOUNDER);
    client.get_controller_recovery().await.unwrap();
    (cluster, client)
}

#[tokio::test]
async fn give_client_that_knows_added_controllers_no_answer_of_second_cluster() {
    let (_cluster, client) = found_second_cluster().await;
    check_no_leader(&client, FAILURE_TIMEOUT).await;
}

#[tokio::test]
async fn give_new_client_no_answer_of_second_cluster() {
    let (cluster, _) = found_second_cluster().await;
    check_no_leader(&cluster.build_admin_client(), FAILURE_TIMEOUT).await;
}

/// The founder's machine has had two servers, which have lost their directories too.
#[tokio::test]
async fn give_no_answer_of_second_cluster_that_emptied_servers_have_joined() {
    let (cluster, client) = found_second_cluster().await;
    for name in ["server-1", "server-2"] {
        cluster.start_server(name).await;
    }
    wait_until(async || client.get_controller_recovery().await.unwrap().connected_server_count == 2).await;
    for client in [client, cluster.build_admin_client()] {
        check_no_leader(&client, FAILURE_TIMEOUT).await;
    }
}
