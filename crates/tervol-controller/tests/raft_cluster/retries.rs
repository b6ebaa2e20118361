//! The client repeats a request whose response was lost. That must not affect what has happened since.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::{Method, Uri};
use futures::{StreamExt, TryStreamExt};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use reqwest::{RequestBuilder, StatusCode};
use serde_json::json;
use tervol_api::client::{ApiClient, ClientError};
use tervol_api::{
    ApiError, RetentionSettings, RevocationEntry, ServerMode, SpaceLimits, UnclaimedState, UnclaimedVolume,
};
use tervol_protocol::{BootId, ControlRequest, Lane, Message, NodeId};
use tervol_transport::{CertificateAuthority, Identity, Role, get_current_serial};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use crate::cluster::*;

type RecordedRequest = (Method, Uri, Bytes);

/// Returns a client for which `router` is the only controller.
async fn serve_router(authority: &CertificateAuthority, router: axum::Router) -> ApiClient {
    let credentials = authority.issue_credentials(&Identity::new("admin", Role::Admin), &[]).unwrap();
    let server_config =
        authority.issue_credentials(&Identity::new("proxy", Role::Controller), &[]).unwrap().build_server_config();
    let acceptor = TlsAcceptor::from(Arc::new(server_config));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = ApiClient::new(&credentials, vec![listener.local_addr().unwrap().to_string()]).unwrap();
    tokio::spawn(async move {
        loop {
            let Ok(stream) = acceptor.accept(listener.accept().await.unwrap().0).await else { continue };
            let service = TowerToHyperService::new(router.clone());
            tokio::spawn(hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(stream), service));
        }
    });
    client.with_leader_timeout(TEST_TIMEOUT)
}

/// Forwards a client's requests to the leader, and records the last one.
struct RecordingProxy {
    http: reqwest::Client,
    addresses: Vec<String>,
    last_request: Mutex<Option<RecordedRequest>>,
}

impl RecordingProxy {
    async fn start(cluster: &Cluster) -> (Arc<Self>, ApiClient) {
        let credentials = cluster.issue_credentials("admin", Role::Admin);
        let builder =
            reqwest::Client::builder().tls_backend_preconfigured(credentials.build_client_config(Role::Controller));
        let proxy = Arc::new(Self {
            http: builder.no_proxy().build().unwrap(),
            addresses: cluster.configs.values().map(|config| config.api_listen_address.to_string()).collect(),
            last_request: Mutex::default(),
        });
        let recorder = proxy.clone();
        let router = axum::Router::new().fallback(|method: Method, uri: Uri, body: Bytes| async move {
            let request = (method, uri, body);
            *recorder.last_request.lock() = Some(request.clone());
            recorder.send_request(&request).await
        });
        (proxy, serve_router(&cluster.authority, router).await)
    }

    fn take_request(&self) -> RecordedRequest {
        self.last_request.lock().take().unwrap()
    }

    fn build_request(&self, address: &str, (method, uri, body): &RecordedRequest) -> RequestBuilder {
        let request = self.http.request(method.clone(), format!("https://{address}{uri}"));
        request.header("content-type", "application/json").body(body.clone())
    }

    async fn send_request(&self, request: &RecordedRequest) -> (StatusCode, Bytes) {
        let send_to_leader = async {
            loop {
                for address in &self.addresses {
                    let response = self.build_request(address, request).send().await.ok();
                    if let Some(response) =
                        response.filter(|response| response.status() != StatusCode::SERVICE_UNAVAILABLE)
                    {
                        return (response.status(), response.bytes().await.unwrap());
                    }
                }
                tokio::time::sleep(FAILURE_TIMEOUT / 20).await;
            }
        };
        tokio::time::timeout(TEST_TIMEOUT, send_to_leader).await.unwrap()
    }
}

#[tokio::test]
async fn refuse_retried_update_of_replaced_volume() {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    let volume = client.create_volume("db", 1 << 20).await.unwrap();
    let requests = [
        client.add_grant("h1", "db").await.map(|()| proxy.take_request()),
        client.set_primary("db", &volume.primary.unwrap()).await.map(|_| proxy.take_request()),
        client.resize_volume("db", 1 << 20).await.map(|_| proxy.take_request()),
        client.set_volume_limits("db", json!({"max_iops": 10})).await.map(|_| proxy.take_request()),
        client.set_multi_writer("db", true).await.map(|_| proxy.take_request()),
        client.set_rebuild_priority("db", true).await.map(|_| proxy.take_request()),
        client.set_protection("db", false).await.map(|_| proxy.take_request()),
        client.set_labels("db", &[("team".into(), None)].into()).await.map(|_| proxy.take_request()),
        client.set_pool("db", &Default::default()).await.map(|_| proxy.take_request()),
        client.flatten_volume("db").await.map(|_| proxy.take_request()),
        client.attach_volume("db", &build_attach_request("h1", true)).await.map(|_| proxy.take_request()),
        client.detach_volume("db", true).await.map(|_| proxy.take_request()),
    ];
    client.delete_volume("db", false, true).await.unwrap();
    client.create_volume("db", 1 << 20).await.unwrap();
    for request in requests.map(Result::unwrap) {
        assert_eq!(proxy.send_request(&request).await.0, StatusCode::NOT_FOUND, "request={request:?}");
    }
}

#[tokio::test]
async fn keep_later_label_at_retried_change() {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    client.create_volume("db", 1 << 20).await.unwrap();
    client.set_labels("db", &[("team".into(), Some("first".into()))].into()).await.unwrap();
    let request = proxy.take_request();
    client.set_labels("db", &[("team".into(), Some("second".into()))].into()).await.unwrap();
    assert_eq!(proxy.send_request(&request).await.0, StatusCode::OK);
    assert_eq!(client.get_volume("db").await.unwrap().labels["team"], "second");
}

fn build_attach_request(gateway: &str, is_forced: bool) -> tervol_api::AttachRequest {
    tervol_api::AttachRequest {
        gateway: gateway.into(),
        is_forced,
        is_token_only: false,
        is_single_connection: false,
        keeps_token: false,
        update_id: None,
    }
}

#[tokio::test]
async fn return_no_later_token_to_retried_attach() {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    client.create_volume("db", 1 << 20).await.unwrap();
    client.add_grant("h1", "db").await.unwrap();
    let first_token = client.attach_volume("db", &build_attach_request("h1", false)).await.unwrap().token.unwrap();
    let request = proxy.take_request();
    assert!(String::from_utf8_lossy(&proxy.send_request(&request).await.1).contains(&first_token.export_name));
    let second_token = client.attach_volume("db", &build_attach_request("h1", false)).await.unwrap().token.unwrap();
    assert_ne!(first_token, second_token);
    let (status, body) = proxy.send_request(&request).await;
    assert!(
        status == StatusCode::OK && !String::from_utf8_lossy(&body).contains("+token"),
        "status={status} body={body:?}"
    );
    assert_eq!(client.get_volume("db").await.unwrap().token, Some(second_token));
}

#[tokio::test]
async fn keep_later_settings_after_retried_update() {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    client.create_volume("db", 1 << 20).await.unwrap();
    let requests = [
        client.set_volume_limits("db", json!({"max_iops": 10})).await.map(|_| proxy.take_request()),
        client.set_protection("db", false).await.map(|_| proxy.take_request()),
    ];
    client.set_volume_limits("db", json!({"max_iops": 20, "max_bytes_per_second": 1 << 30})).await.unwrap();
    client.set_protection("db", true).await.unwrap();
    for request in requests.map(Result::unwrap) {
        assert_eq!(proxy.send_request(&request).await.0, StatusCode::OK, "request={request:?}");
    }
    let volume = client.get_volume("db").await.unwrap();
    assert_eq!((volume.limits.max_iops, volume.is_protected), (Some(20), true));
}

#[tokio::test]
async fn keep_later_credentials_after_retried_revocation() {
    let mut cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    let entry = RevocationEntry { name: "alice".into(), role: "admin".into(), min_serial: get_current_serial() };
    let entry = client.revoke_credentials(&entry, true, true).await.unwrap();
    let request = proxy.take_request();
    cluster.authority.set_min_generation(1);
    cluster.build_client(&cluster.issue_credentials("alice", Role::Admin)).get_status().await.unwrap();
    assert_eq!(proxy.send_request(&request).await.0, StatusCode::OK);
    assert_eq!(client.list_revocations().await.unwrap(), [entry]);
}

#[tokio::test]
async fn send_no_retry_to_controller_of_another_version() {
    static METHODS: Mutex<Vec<Method>> = Mutex::new(Vec::new());
    let router = axum::Router::new().fallback(async |method: Method| {
        METHODS.lock().push(method);
        "{}"
    });
    let client = serve_router(&CertificateAuthority::generate().unwrap(), router).await;
    let results = [
        client.create_volume("db", 1 << 20).await.map(drop),
        client.set_volume_limits("db", json!({"max_iops": 10})).await.map(drop),
        client.set_rebuild_limits(json!({"source_slots": 1})).await,
    ];
    for result in results {
        assert!(matches!(result, Err(ClientError::IncompatibleResponse { .. })), "result={result:?}");
    }
    let changes = Vec::from_iter(METHODS.lock().drain(..).filter(|method| *method != Method::GET));
    assert_eq!(changes, [Method::POST, Method::PUT]);
}

#[tokio::test]
async fn keep_grant_removed_after_retried_addition() -> anyhow::Result<()> {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    client.create_volume("db", 1 << 20).await?;
    client.add_grant("h2", "db").await?;
    let addition = proxy.take_request();
    client.remove_grant("h2", "db", false).await?;
    proxy.send_request(&addition).await;
    let result = client.attach_volume("db", &build_attach_request("h2", false)).await;
    assert!(matches!(result, Err(ClientError::Api(ApiError::NotGranted { .. }))), "result={result:?}");
    Ok(())
}

#[tokio::test]
async fn keep_later_grant_after_retried_removal() -> anyhow::Result<()> {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    // The first removal finds no grant.
    for _ in 0..2 {
        client.remove_grant("h2", "db*", true).await?;
        let removal = proxy.take_request();
        client.add_grant("h2", "db*").await?;
        assert_eq!(proxy.send_request(&removal).await.0, StatusCode::OK);
        assert_eq!(client.list_grants().await?.len(), 1);
    }
    Ok(())
}

#[tokio::test]
async fn keep_restored_volume_after_retried_deletion() -> anyhow::Result<()> {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    client.create_volume("db", 1 << 20).await?;
    client.delete_volume("db", false, false).await?;
    let deletion = proxy.take_request();
    client.restore_volume(&client.list_retained_items(None).await?[0], "db").await?;
    assert_eq!(proxy.send_request(&deletion).await.0, StatusCode::OK);
    assert_eq!(client.list_volumes().await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn keep_later_cluster_settings_after_retries() -> anyhow::Result<()> {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    let server = client.list_servers().await?.remove(0).name;
    let change_settings = async |value: u64, mode| {
        let space_limits = SpaceLimits { max_provisioned_percent: Some(value.try_into()?) };
        let retention = RetentionSettings { period_seconds: value };
        anyhow::Ok([
            client.set_server_mode(&server, mode).await.map(|()| proxy.take_request())?,
            client.set_rebuild_limits(json!({"source_slots": value})).await.map(|()| proxy.take_request())?,
            client.set_space_limits(space_limits).await.map(|()| proxy.take_request())?,
            client.set_retention_settings(retention).await.map(|()| proxy.take_request())?,
        ])
    };
    let effective_requests = change_settings(100, ServerMode::Maintenance).await?;
    let redundant_requests = change_settings(100, ServerMode::Maintenance).await?;
    change_settings(200, ServerMode::Active).await?;
    for request in effective_requests.iter().chain(&redundant_requests) {
        assert_eq!(proxy.send_request(request).await.0, StatusCode::OK, "request={request:?}");
    }
    let settings = (
        client.list_servers().await?[0].mode,
        client.get_rebuild_limits().await?.source_slots,
        client.get_space_limits().await?.max_provisioned_percent,
        client.get_retention_settings().await?.period_seconds,
    );
    assert_eq!(settings, (ServerMode::Active, Some(200), Some(200), 200));
    Ok(())
}

/// No retry can succeed, so the first attempt must.
#[tokio::test]
async fn confirm_revocation_of_own_credentials() -> anyhow::Result<()> {
    let cluster = Cluster::start();
    let client = cluster.build_client(&cluster.issue_credentials("alice", Role::Admin));
    let entry = RevocationEntry { name: "alice".into(), role: "admin".into(), min_serial: get_current_serial() };
    client.revoke_credentials(&entry, true, true).await?;
    assert!(client.with_leader_timeout(std::time::Duration::ZERO).get_status().await.is_err());
    Ok(())
}

#[tokio::test]
async fn report_the_removal_of_a_retained_grant_to_a_retry() {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    client.create_volume("db", 1 << 20).await.unwrap();
    client.add_grant("h1", "db").await.unwrap();
    client.delete_volume("db", false, false).await.unwrap();
    client.remove_grant("h1", "db", false).await.unwrap();
    let request = proxy.take_request();
    wait_until(async || {
        let responses = proxy.addresses.iter().map(|address| proxy.build_request(address, &request).send());
        let mut responses = futures::future::join_all(responses).await.into_iter().flatten();
        responses.any(|response| response.headers().contains_key(tervol_api::RETAINED_GRANT_HEADER))
    })
    .await;
}

#[tokio::test]
async fn refuse_a_revocation_whose_retry_would_cover_later_credentials() {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    cluster.start_servers(&client).await;
    let body = json!({"name": "operator", "role": "admin", "min_serial": 1}).to_string();
    let request = (Method::POST, Uri::from_static("/v1/revocations?includes_used=true&is_forced=true"), body.into());
    assert_eq!(proxy.send_request(&request).await.0, StatusCode::BAD_REQUEST);
    assert_eq!(client.list_revocations().await.unwrap(), []);
}

#[tokio::test]
async fn confirm_recovery_start_whose_response_is_lost() {
    static IS_STARTED: Mutex<bool> = Mutex::new(false);
    // The client sees only the refusal of the retry.
    let router = axum::Router::new().fallback(|method: Method| async move {
        if method == Method::GET {
            let status = json!({
                "is_started": *IS_STARTED.lock(), "connected_server_count": 3, "refused_server_count": 0,
                "reported_server_count": 0, "missing_servers": [], "unclaimed_volumes": [],
            });
            return (StatusCode::OK, axum::Json(status));
        }
        *IS_STARTED.lock() = true;
        (StatusCode::CONFLICT, axum::Json(json!(ApiError::ControllerRecoveryRefused { reason: "recovered".into() })))
    });
    let client = serve_router(&CertificateAuthority::generate().unwrap(), router).await;
    client.start_controller_recovery(3, &[]).await.unwrap();
    let error = unwrap_api_error(client.start_controller_recovery(3, &[]).await);
    assert!(matches!(error, ApiError::ControllerRecoveryRefused { .. }), "error={error}");
}

#[tokio::test]
async fn confirm_refused_acceptance_only_of_a_volume_that_was_unconfirmed() {
    let cluster = Cluster::start();
    let client = cluster.build_admin_client();
    cluster.start_servers(&client).await;
    let volume_id = client.create_volume("db", 1 << 20).await.unwrap().volume_id;
    for (state, expected) in [(UnclaimedState::Unconfirmed, true), (UnclaimedState::Diverged, false)] {
        let (name, servers, replica_ids) = ("db".into(), Vec::new(), Vec::new());
        let volume = UnclaimedVolume { volume_id, name, state, is_history_ambiguous: false, servers, replica_ids };
        assert_eq!(client.accept_unconfirmed_volume(&volume, None).await.is_ok(), expected, "state={state}");
    }
}

#[tokio::test]
async fn resize_no_later_volume_of_the_same_name() -> anyhow::Result<()> {
    let cluster = Cluster::start();
    let client = cluster.build_admin_client();
    cluster.start_servers(&client).await;
    let deleted_volume = client.create_volume("db", 2 << 20).await?;
    client.delete_volume("db", false, true).await?;
    client.create_volume("db", 1 << 20).await?;
    let result = client.resize_known_volume(&deleted_volume, deleted_volume.size_bytes).await;
    assert!(matches!(unwrap_api_error(result), ApiError::UnknownVolume { .. }));
    assert_eq!(client.get_volume("db").await?.pending_size_bytes, None);
    Ok(())
}

#[tokio::test]
async fn wait_for_release_before_refusing_deletion_or_detach() {
    let cluster = Cluster::start();
    let client = cluster.build_admin_client();
    cluster.start_servers(&client).await;
    client.create_volume("db", 1 << 20).await.unwrap();
    client.add_grant("h1", "db").await.unwrap();
    let mut network = cluster.start_network("h1", Role::Gateway).await;
    let request = ControlRequest::Attach {
        boot_id: BootId(1),
        request_id: 1,
        name: "db".into(),
        is_forced: false,
        instance: Default::default(),
        lock_token: None,
        token: None,
        released_generation: None,
    };
    tokio::spawn(async move {
        loop {
            network.send(NodeId::Controller, Lane::Foreground, Message::ControlRequest(request.clone().into()));
            let receive_events = async {
                loop {
                    network.receive_events(&mut Vec::new()).await;
                }
            };
            _ = tokio::time::timeout(FAILURE_TIMEOUT / 10, receive_events).await;
        }
    });
    wait_until(async || client.get_volume("db").await.unwrap().attachment.is_some()).await;
    let start_time = std::time::Instant::now();
    assert!(matches!(
        unwrap_api_error(client.delete_volume("db", false, false).await),
        ApiError::VolumeAttached { .. }
    ));
    assert!(matches!(unwrap_api_error(client.detach_volume("db", false).await), ApiError::VolumeInUse { .. }));
    assert!(start_time.elapsed() >= FAILURE_TIMEOUT, "each request waits for half of the failure timeout");
}

#[tokio::test]
async fn refuse_grant_removal_whose_token_has_expired() -> anyhow::Result<()> {
    let cluster = Cluster::start();
    let (proxy, client) = RecordingProxy::start(&cluster).await;
    let admin = cluster.build_admin_client();
    admin.add_grant("h2", "db*").await?;
    client.remove_grant("h2", "db*", false).await?;
    let removal = proxy.take_request();
    // Concurrent requests share their flushes.
    let additions = futures::stream::iter(0..8192).map(|_| admin.add_grant("h2", "db*"));
    additions.buffer_unordered(64).try_collect::<()>().await?;
    let (status, body) = proxy.send_request(&removal).await;
    assert_eq!((status, admin.list_grants().await?.len()), (StatusCode::BAD_REQUEST, 1), "body={body:?}");
    Ok(())
}
