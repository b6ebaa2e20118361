//! Missing, foreign, expired, revoked and wrong-role credentials on the ports of controllers and servers.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tervol_harness::{LocalCluster, wait_until};
use tervol_protocol::*;
use tervol_transport::rustls::client::ResolvesClientCert;
use tervol_transport::rustls::sign::CertifiedKey;
use tervol_transport::rustls::{ClientConfig, SignatureScheme};
use tervol_transport::{Credentials, Role};

use crate::support::*;

const ROLES: [Role; 6] = [Role::Controller, Role::Server, Role::Gateway, Role::Admin, Role::ReadOnly, Role::NbdClient];

#[derive(Debug)]
struct NoCertificate;

impl ResolvesClientCert for NoCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

fn remove_certificate(config: ClientConfig) -> ClientConfig {
    let mut config = config;
    config.client_auth_cert_resolver = Arc::new(NoCertificate);
    config
}

/// Returns foreign and expired credentials with a role that the port serves.
fn issue_unusable_credentials(cluster: &LocalCluster, role: Role) -> Result<[(&'static str, Credentials); 2]> {
    let name = format!("expired-{role}");
    let arguments = format!("{name} --role {role} --authority authority.pem --valid-for 1s --output {name}.pem");
    run_line(cluster, &format!("credentials issue {arguments}"))?;
    let expired = load_credentials(cluster, &name)?;
    // Certificates are checked to the second.
    let deadline = expired.get_certificate().expires_at + std::time::Duration::from_secs(1);
    std::thread::sleep(deadline.duration_since(std::time::SystemTime::now()).unwrap_or_default());
    Ok([("foreign", issue_foreign_credentials(cluster, "foreign", role)?), ("expired", expired)])
}

fn check_plaintext_refusal(cluster: &LocalCluster, node: &str, port: u16) -> Result<()> {
    let mut socket = TcpStream::connect((cluster.get_node(node)?.ip, port))?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.write_all(b"GET /v1/status HTTP/1.0\r\n\r\n")?;
    const TLS_ALERT: u8 = 21;
    let mut content_type = [0];
    let result = socket.read_exact(&mut content_type);
    if content_type != [TLS_ALERT] {
        assert_closed(result.map_err(Into::into), "plaintext");
    }
    Ok(())
}

#[test]
fn refuse_credentials_on_api_port() -> Result<()> {
    let cluster = start_cluster()?;
    let leader = find_leader(&cluster)?;
    let send_request = |config, method: &str, path: &str| {
        TlsClient::connect(&cluster, &leader, API_PORT, config)?.send_http_request(method, path, "")
    };
    check_plaintext_refusal(&cluster, &leader, API_PORT)?;
    let admin = load_credentials(&cluster, "admin")?.build_client_config(Role::Controller);
    assert_closed(send_request(remove_certificate(admin.clone()), "GET", "/v1/status"), "missing");
    for (case, credentials) in issue_unusable_credentials(&cluster, Role::Admin)? {
        assert_closed(send_request(credentials.build_client_config(Role::Controller), "GET", "/v1/status"), case);
    }

    // The description lists every route, so a new one is covered without a change here.
    let description = send_request(admin, "GET", "/v1/openapi.json")?;
    let description: serde_json::Value =
        serde_json::from_str(description.split_once("\r\n\r\n").context("no body")?.1)?;
    let mut routes = Vec::new();
    for (path, item) in description["paths"].as_object().context("no paths")? {
        let methods = item.as_object().context("no methods")?.keys();
        routes.extend(methods.map(|method| (method.to_uppercase(), path.replace(['{', '}'], ""))));
    }
    assert!(routes.len() > 15, "routes={routes:?}");
    for role in ROLES {
        let config = issue_credentials(&cluster, &format!("other-{role}"), role)?.build_client_config(Role::Controller);
        let is_forbidden = |method, path| {
            Ok::<_, anyhow::Error>(send_request(config.clone(), method, path)?.starts_with("HTTP/1.1 403"))
        };
        // An admin would execute the requests.
        for (method, path) in routes.iter().filter(|(method, _)| role != Role::Admin || method == "GET") {
            let is_allowed = matches!(role, Role::Admin | Role::ReadOnly) && method == "GET";
            assert_eq!(is_forbidden(method, path)?, !is_allowed, "{role}: {method} {path}");
        }
        for method in ["append", "vote", "pre-vote", "snapshot", "enrollment", "history", "barrier"] {
            let response = send_request(config.clone(), "POST", &format!("/raft/v1/{leader}/{method}"))?;
            assert_eq!(response.starts_with("HTTP/1.1 403"), role != Role::Controller, "{role}: {response}");
        }
    }
    cluster.close();
    Ok(())
}

#[test]
fn refuse_credentials_on_node_ports() -> Result<()> {
    let cluster = start_cluster()?;
    let credentials = ROLES.map(|role| issue_credentials(&cluster, &format!("other-{role}"), role).unwrap());
    let unusable = issue_unusable_credentials(&cluster, Role::Gateway)?;
    let targets = [(find_leader(&cluster)?, Role::Controller), ("server-1".into(), Role::Server)];
    let mut gateway_connections = Vec::new();
    for (node, node_role) in &targets {
        let connect = |config| TlsClient::open_node_connection(&cluster, node, config);
        check_plaintext_refusal(&cluster, node, NODE_PORT)?;
        assert_closed(connect(remove_certificate(credentials[2].build_client_config(*node_role))), "missing");
        for (case, credentials) in &unusable {
            assert_closed(connect(credentials.build_client_config(*node_role)), case);
        }
        for credentials in &credentials {
            let role = credentials.get_identity().role;
            let result = connect(credentials.build_client_config(*node_role));
            if !matches!(role, Role::Server | Role::Gateway) {
                assert_closed(result, &format!("{role} at {node}"));
                continue;
            }
            let (cluster_id, volume_id, revision) = Default::default();
            let command =
                ControlCommand::VolumeDeleted { cluster_id, volume_id, revision, timeline_id: Default::default() };
            assert_closed(result?.exchange_message(&Message::ControlCommand(command.into())), "a controller's message");
        }
        gateway_connections.push(connect(credentials[2].build_client_config(*node_role))?);
    }

    run_line(&cluster, "credentials revoke other-gateway --role gateway --force")?;
    for ((node, node_role), mut connection) in targets.iter().zip(gateway_connections) {
        assert_closed(connection.receive_message(), "an open connection with revoked credentials");
        let config = credentials[2].build_client_config(*node_role);
        assert_closed(TlsClient::open_node_connection(&cluster, node, config), "revoked");
    }
    // The revocation outlives every process.
    cluster.stop_all_nodes()?;
    cluster.start_all_nodes()?;
    for (node, node_role) in [(find_leader(&cluster)?, Role::Controller), ("server-1".into(), Role::Server)] {
        let config = credentials[2].build_client_config(node_role);
        assert_closed(TlsClient::open_node_connection(&cluster, &node, config), "revoked before the restart");
    }
    cluster.close();
    Ok(())
}

#[test]
fn serve_only_granted_gateway_at_server() -> Result<()> {
    let cluster = start_cluster()?;
    let volume = cluster.create_volume("db", MIB)?;
    volume.fill()?;
    let credentials = issue_credentials(&cluster, "other", Role::Gateway)?;
    let open_connection =
        |node: &str, role| TlsClient::open_node_connection(&cluster, node, credentials.build_client_config(role));
    run_line(&cluster, "grant add other db")?;
    wait_until_detached(&cluster, "db")?;
    let request = ControlRequest::Attach {
        boot_id: BootId(1),
        request_id: 1,
        name: "db".into(),
        is_forced: true,
        instance: Default::default(),
        lock_token: None,
        token: None,
        released_generation: None,
    };
    let reply = open_connection(&find_leader(&cluster)?, Role::Controller)?
        .exchange_message(&Message::ControlRequest(request.into()))?;
    let Message::ControlCommand(command) = reply else { panic!("reply={reply:?}") };
    let ControlCommand::AttachResult { result: Ok(config), .. } = *command else { panic!("command={command:?}") };
    let generation = config.attachment.context("no attachment")?.generation;

    let primary = cluster.find_server("db", tervol_harness::Role::Primary)?;
    let send_request = |connection: &mut TlsClient, generation, body| {
        let stream_id = StreamId { epoch: config.epoch, generation, sequence: 1 };
        let request = GuestRequest { volume_id: config.volume_id, stream_id, body };
        match connection.exchange_message(&Message::GuestRequest(request))? {
            Message::GuestReply(reply) => Ok(reply.body),
            reply => anyhow::bail!("reply={reply:?}"),
        }
    };
    let wait_for_reply = |connection: &mut TlsClient, body: &GuestRequestBody, expected| {
        wait_until(TIMEOUT, || {
            let reply = send_request(connection, generation, body.clone())?;
            ensure!(reply == expected, "reply={reply:?}");
            Ok(())
        })
    };
    let open = GuestRequestBody::Open { last_saved: Position::default() };
    let trim = GuestRequestBody::Operation { sequence: 1, operation: Operation::Trim { offset: 0, length: MIB } };
    let mut holder = open_connection(&primary, Role::Server)?;
    wait_for_reply(&mut holder, &open, GuestReplyBody::Opened)?;

    // A gateway without a grant can neither use the holder's stream nor claim a later attachment.
    let config_without_grant = issue_credentials(&cluster, "third", Role::Gateway)?.build_client_config(Role::Server);
    let mut third = TlsClient::open_node_connection(&cluster, &primary, config_without_grant)?;
    for body in [&open, &trim] {
        assert_eq!(send_request(&mut third, generation, body.clone())?, GuestReplyBody::Fenced);
        assert_eq!(send_request(&mut third, AttachmentGeneration(u64::MAX), body.clone())?, GuestReplyBody::NotPrimary);
    }

    // This client ignores the controllers, so only the server can end its access.
    run_line(&cluster, "grant remove other db --force")?;
    wait_for_reply(&mut holder, &open, GuestReplyBody::Fenced)?;
    wait_for_reply(&mut holder, &trim, GuestReplyBody::Fenced)?;
    volume.read_back()?;
    cluster.close();
    Ok(())
}

#[test]
fn end_guest_access_with_grant() -> Result<()> {
    let cluster = start_cluster()?;
    let (db, web) = (cluster.create_volume("db", MIB)?, cluster.create_volume("web-1", MIB)?);
    let (mut db_client, mut web_client) = (db.connect()?, web.connect()?);
    run_line(&cluster, "grant add gateway-1 web-*")?;
    assert_error(run_line(&cluster, "grant remove gateway-1 db"), "has no grant \"db\"");
    assert_error(run_line(&cluster, "grant add gateway-1 missing"), "does not exist");
    assert_error(run_line(&cluster, "grant add gateway-1 a*b"), "pattern=\"a*b\"");
    run_line(&cluster, "grant remove gateway-1 * --force")?;
    wait_until(TIMEOUT, || db_client.read_at(0, 512).err().context("the read succeeded"))?;
    web_client.write_at(0, &[1; 512])?;
    assert_error(db.connect().map(drop), "not granted");
    let mut list = cluster.get_network().create_command("nbdinfo");
    let exports = tervol_harness::process::run_command(list.args(["--list", "--no-content", &web.uri]))?;
    assert!(exports.contains("export=\"web-1\"") && !exports.contains("export=\"db\""), "{exports}");

    for name in ["db", "web-1"] {
        run_line(&cluster, &format!("snapshot create {name} first"))?;
        run_line(&cluster, &format!("volume clone {name} first clone-{name}"))?;
        let connect =
            |command: String| anyhow::Ok(tervol_nbd::client::NbdClient::connect(&run_line(&cluster, &command)?)?);
        let snapshot_uri = run_line(&cluster, &format!("snapshot uri {name} first"))?;
        assert_eq!(tervol_nbd::client::NbdClient::connect(&snapshot_uri).is_ok(), name == "web-1");
        // The tenants that share a template must not reach each other's clones.
        assert_error(connect(format!("volume uri clone-{name}")).map(drop), "not granted");
        run_line(&cluster, &format!("grant add gateway-1 clone-{name}"))?;
        connect(format!("volume uri clone-{name}"))?;
    }

    // `cluster up` grants all volumes only to new gateways.
    cluster.start_all_nodes()?;
    assert_error(db.connect().map(drop), "not granted");
    cluster.close();
    Ok(())
}
