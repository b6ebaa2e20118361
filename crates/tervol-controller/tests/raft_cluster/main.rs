//! Three controllers with real Raft, TLS and files, each on its own runtime in this process.

mod cluster;
mod directories;
mod founders;
mod interrupted_changes;
mod mock_server;
mod retries;
mod revocations;

use std::net::TcpListener;
use std::time::Duration;

use tervol_api::client::{ApiClient, ClientError};
use tervol_api::{ApiError, EventKind, EventQuery, Health};
use tervol_controller::runtime::{self, RuntimeConfig, RuntimeError};
use tervol_transport::{CertificateAuthority, Identity, Role};

use crate::cluster::*;

#[tokio::test]
async fn keep_volumes_across_leader_loss_and_full_restart() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    cluster.start_servers(&client).await;
    let first_volume = client.create_volume("first", 1 << 30).await.unwrap();
    assert!(first_volume.primary.is_some());
    assert_eq!(
        unwrap_api_error(client.create_volume("first", 1 << 30).await),
        ApiError::VolumeExists { name: "first".into() }
    );

    let leader = client.get_status().await.unwrap().leader;
    cluster.stop_controller(&leader);
    wait_until(async || client.get_status().await.unwrap().online_server_count == 3).await;
    client.create_volume("second", 1 << 30).await.unwrap();
    client.create_volume("third", 1 << 30).await.unwrap();
    client.delete_volume("third", false, false).await.unwrap();

    NAMES.into_iter().filter(|name| *name != leader).for_each(|name| cluster.stop_controller(name));
    NAMES.into_iter().for_each(|name| cluster.start_controller(name));
    wait_until(async || client.get_status().await.unwrap().health == Health::Healthy).await;
    let page = client.list_volume_page("", 1).await.unwrap();
    assert_eq!((page.volumes, page.next_after), (vec![first_volume], Some("first".into())));
    let names: Vec<_> = client.list_volumes().await.unwrap().into_iter().map(|volume| volume.name).collect();
    assert_eq!(names, ["first", "second"]);
    let events = client
        .list_events(&EventQuery { volume: Some("first".into()), limit: 100, ..EventQuery::default() })
        .await
        .unwrap();
    assert_eq!(
        events.iter().map(|event| event.kind).collect::<Vec<_>>(),
        [EventKind::VolumeCreated, EventKind::PrimaryElected]
    );
    assert_eq!(client.list_events(&EventQuery { limit: 2, ..EventQuery::default() }).await.unwrap().len(), 2);
}

#[tokio::test]
async fn refuse_vote_of_emptied_member_until_it_catches_up() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    wait_until(async || client.get_status().await.unwrap().controllers.iter().all(|member| member.is_reachable)).await;
    let [holder, emptied, stale] = NAMES;
    cluster.stop_controller(stale);
    client.set_rebuild_limits(build_limits(7)).await.unwrap();
    cluster.stop_controller(holder);
    cluster.stop_controller(emptied);
    std::fs::remove_dir_all(cluster.get_directory(emptied)).unwrap();

    // These two are a majority, and neither has the committed write.
    cluster.start_controller(emptied);
    cluster.start_controller(stale);
    check_no_leader(&client, FAILURE_TIMEOUT * 6).await;

    cluster.start_controller(holder);
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(7));
    wait_until(async || client.get_status().await.unwrap().controllers.iter().all(|member| member.is_reachable)).await;
    // This commit needs the emptied member, which therefore holds the whole log afterwards.
    let leader = client.get_status().await.unwrap().leader;
    let follower = if leader == holder { stale } else { holder };
    cluster.stop_controller(follower);
    client.set_rebuild_limits(build_limits(8)).await.unwrap();
    client.set_rebuild_limits(build_limits(9)).await.unwrap();
    cluster.stop_controller(if follower == stale { holder } else { stale });
    cluster.start_controller(follower);
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(9));
    assert_eq!(client.get_status().await.unwrap().leader, emptied);
}

/// Commits `source_slots=7` on the first two members only, stops all three, and gives the second an earlier copy.
/// With `is_witnessed`, the third has seen a later version of the second's directory than that of the copy.
async fn roll_back_holder(cluster: &mut Cluster, client: &ApiClient, is_witnessed: bool) {
    let [holder, restored, stale] = NAMES;
    wait_for_all_members(client).await;
    cluster.stop_controller(restored);
    let copy = cluster.read_database(restored);
    if is_witnessed {
        cluster.start_controller(restored);
        wait_for_all_members(client).await;
        tokio::time::sleep(FAILURE_TIMEOUT * 6).await;
        cluster.stop_controller(stale);
    } else {
        cluster.stop_controller(stale);
        cluster.start_controller(restored);
    }
    client.set_rebuild_limits(build_limits(7)).await.unwrap();
    cluster.stop_controller(holder);
    cluster.stop_controller(restored);
    cluster.restore_database(restored, &copy);
}

#[tokio::test]
async fn wait_for_holder_after_witnessed_rollback() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    roll_back_holder(&mut cluster, &client, true).await;
    let [holder, restored, stale] = NAMES;
    cluster.start_controller(stale);
    // A further restart must not hide the rollback.
    for _ in 0..2 {
        cluster.start_controller(restored);
        check_no_leader(&client, FAILURE_TIMEOUT * 6).await;
        cluster.stop_controller(restored);
    }
    cluster.start_controller(restored);
    cluster.start_controller(holder);
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(7));

    // Once caught up, it is an ordinary member, which restarts with another one missing.
    wait_for_all_members(&client).await;
    tokio::time::sleep(FAILURE_TIMEOUT * 3).await;
    NAMES.into_iter().for_each(|name| cluster.stop_controller(name));
    cluster.start_controller(restored);
    cluster.start_controller(stale);
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(7));
}

#[tokio::test]
async fn elect_late_holder_after_unwitnessed_rollback() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    roll_back_holder(&mut cluster, &client, false).await;
    let [holder, restored, stale] = NAMES;
    cluster.start_controller(restored);
    cluster.start_controller(stale);
    // Longer than an election takes, and shorter than the grace period.
    tokio::time::sleep(FAILURE_TIMEOUT.mul_f64(1.5)).await;
    cluster.start_controller(holder);
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(7));
    wait_for_all_members(&client).await;
}

#[tokio::test]
async fn replace_member_at_new_address_by_snapshot_transfer() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    cluster.start_servers(&client).await;
    let volume = client.create_volume("db", 1 << 30).await.unwrap();
    wait_for_all_members(&client).await;
    let [first, second, replaced] = NAMES;
    cluster.stop_controller(replaced);
    std::fs::remove_dir_all(cluster.get_directory(replaced)).unwrap();
    // Each change is one entry. After 2,000 the members take a snapshot and purge all but 1,000 entries.
    for source_slots in 1..=2100 {
        client.set_rebuild_limits(build_limits(source_slots)).await.unwrap();
    }
    let address = allocate_address();
    cluster.configs.get_mut(replaced).unwrap().api_listen_address = address;
    cluster.configs.values_mut().for_each(|config| drop(config.members.insert(replaced.into(), address.to_string())));
    for name in [first, second] {
        cluster.stop_controller(name);
        cluster.start_controller(name);
    }
    cluster.start_controller(replaced);
    let client = cluster.build_admin_client();
    wait_for_all_members(&client).await;

    // Only the new member can win the last election, and it starts from the snapshot that it stored.
    cluster.stop_controller(first);
    client.set_rebuild_limits(build_limits(1)).await.unwrap();
    cluster.stop_controller(second);
    cluster.stop_controller(replaced);
    cluster.start_controller(replaced);
    cluster.start_controller(first);
    assert_eq!(client.get_status().await.unwrap().leader, replaced);
    assert_eq!(client.get_volume("db").await.unwrap().volume_id, volume.volume_id);
    assert_eq!(client.get_rebuild_limits().await.unwrap(), build_limits(1));
}

#[tokio::test]
async fn check_role_and_authority_of_clients() {
    let cluster = Cluster::start();
    let reader = cluster.build_client(&cluster.issue_credentials("monitor", Role::ReadOnly));
    assert_eq!(reader.get_status().await.unwrap().volume_count, 0);
    assert_eq!(unwrap_api_error(reader.set_rebuild_limits(build_limits(1)).await), ApiError::Forbidden);
    let gateway = cluster.build_client(&cluster.issue_credentials("gateway", Role::Gateway));
    assert_eq!(unwrap_api_error(gateway.get_status().await), ApiError::Forbidden);

    let foreign_credentials =
        CertificateAuthority::generate().unwrap().issue_credentials(&Identity::new("admin", Role::Admin), &[]);
    let foreign_client = cluster.build_client(&foreign_credentials.unwrap()).with_leader_timeout(Duration::ZERO);
    assert!(matches!(foreign_client.get_status().await, Err(ClientError::Tls { .. })));

    let admin_tls = cluster.issue_credentials("admin", Role::Admin).build_client_config(Role::Controller);
    let http = reqwest::Client::builder().tls_backend_preconfigured(admin_tls).no_proxy().build().unwrap();
    let origin = format!("https://{}", cluster.configs[NAMES[0]].api_listen_address);
    let response = http.post(format!("{origin}/raft/v1/{}/barrier", NAMES[0])).json(&()).send().await.unwrap();
    assert_eq!(response.status(), 403);
    let response =
        http.post(format!("{origin}/v1/volumes")).json(&serde_json::json!({"name": "a"})).send().await.unwrap();
    let error = response.json().await.unwrap();
    assert!(matches!(&error, ApiError::MalformedRequest { reason } if reason.contains("size_bytes")), "error={error}");
}

#[tokio::test]
async fn refuse_directory_of_another_member() {
    let mut cluster = Cluster::start();
    cluster.build_admin_client().get_status().await.unwrap();
    NAMES.into_iter().for_each(|name| cluster.stop_controller(name));
    let config =
        RuntimeConfig { data_directory: cluster.get_directory(NAMES[1]).clone(), ..cluster.configs[NAMES[0]].clone() };
    let result = runtime::run(config, tokio::time::sleep(TEST_TIMEOUT)).await;
    assert!(matches!(result, Err(RuntimeError::MembersChanged { .. })), "result={result:?}");
}

#[tokio::test]
async fn retry_after_an_attempt_that_outlasts_the_leader_timeout() {
    // The listener never answers, so each attempt takes the whole connect timeout.
    let listener = TcpListener::bind(allocate_address()).unwrap();
    let identity = Identity::new("admin", Role::Admin);
    let credentials = CertificateAuthority::generate().unwrap().issue_credentials(&identity, &[]).unwrap();
    let client = ApiClient::new(&credentials, vec![listener.local_addr().unwrap().to_string()]).unwrap();
    let result = client.with_leader_timeout(Duration::from_millis(900)).get_status().await;
    assert!(matches!(result, Err(ClientError::NoLeader { .. })), "{result:?}");
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.incoming().map_while(Result::ok).count(), 2);
}

#[tokio::test]
async fn name_stopped_controllers_without_quorum() {
    let mut cluster = Cluster::start();
    let client = cluster.build_admin_client();
    wait_for_all_members(&client).await;
    NAMES.into_iter().for_each(|name| cluster.stop_controller(name));
    let error = client.with_leader_timeout(Duration::from_millis(100)).get_rebuild_limits().await.unwrap_err();
    assert!(matches!(error, ClientError::NoLeader { .. }), "error={error}");
    assert!(error.to_string().contains(NAMES[0]), "the error names no stopped controller: {error}");
}
