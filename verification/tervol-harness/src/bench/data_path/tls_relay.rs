//! Connects the harness's NBD client, which has no TLS, to the gateway's TLS port. Each connection has a thread.

use std::net::{SocketAddr, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tervol_transport::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional_with_sizes};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::{CheckedVolume, LocalCluster};

const NBD_PORT: u16 = 7103;
/// The client's flags, and NBD_OPT_STARTTLS.
const STARTTLS_REQUEST: &[u8] = b"\0\0\0\x01IHAVEOPT\0\0\0\x05\0\0\0\0";
/// NBD_REP_ACK, without data.
const STARTTLS_REPLY_SUFFIX: &[u8] = b"\0\0\0\x01\0\0\0\0";
const BUFFER_BYTES: usize = 256 << 10;

/// Attaches each of `volumes` with a token, and replaces its URI with that of a relay.
pub(super) fn start_relay(cluster: &LocalCluster, volumes: &mut [CheckedVolume]) -> Result<()> {
    let socket_path = cluster.get_scratch_directory().join("relay.sock");
    for volume in volumes {
        let uri = cluster.run_tervol(&["volume", "attach", &volume.name])?;
        let (export_uri, _) = uri.split_once("?socket=").with_context(|| format!("uri={uri:?} names no socket"))?;
        volume.uri = format!("{export_uri}?socket={}", socket_path.display());
    }
    let listener = UnixListener::bind(socket_path)?;
    let address = SocketAddr::from((cluster.get_node("gateway-1")?.ip, NBD_PORT));
    let connector = build_connector(cluster)?;
    let accept_clients = move || {
        for client in listener.incoming().map_while(Result::ok) {
            let connector = connector.clone();
            std::thread::spawn(move || {
                relay_connection(client, address, connector).unwrap_or_else(|error| eprintln!("TLS relay: {error:#}"))
            });
        }
    };
    // A thread inherits its parent's network namespace.
    let start_acceptor = || cluster.get_network().enter_namespace().map(|()| drop(std::thread::spawn(accept_clients)));
    std::thread::scope(|scope| scope.spawn(start_acceptor).join().expect("the thread does not panic"))
}

fn build_connector(cluster: &LocalCluster) -> Result<TlsConnector> {
    let path = cluster.get_cluster_directory().join("credentials/nbd-client.pem");
    // The authorities follow the client's certificate.
    let mut certificates: Vec<_> = CertificateDer::pem_file_iter(&path)?.collect::<Result<_, _>>()?;
    let mut authorities = RootCertStore::empty();
    authorities.add_parsable_certificates(certificates.split_off(1));
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(authorities)
        .with_client_auth_cert(certificates, PrivateKeyDer::from_pem_file(&path)?)?;
    Ok(Arc::new(config).into())
}

#[tokio::main(flavor = "current_thread")]
async fn relay_connection(client: UnixStream, address: SocketAddr, connector: TlsConnector) -> Result<()> {
    let socket = TcpStream::connect(address)?;
    socket.set_nodelay(true).and(socket.set_nonblocking(true)).and(client.set_nonblocking(true))?;
    let mut client = tokio::net::UnixStream::from_std(client)?;
    let mut socket = tokio::net::TcpStream::from_std(socket)?;
    let (mut greeting, mut reply) = ([0; 18], [0; 20]);
    socket.read_exact(&mut greeting).await?;
    socket.write_all(STARTTLS_REQUEST).await?;
    socket.read_exact(&mut reply).await?;
    ensure!(reply.ends_with(STARTTLS_REPLY_SUFFIX), "the gateway refused STARTTLS with reply={reply:?}");
    let mut gateway = connector.connect(Role::Gateway.get_dns_name().try_into()?, socket).await?;
    client.write_all(&greeting).await?;
    let _client_flags = client.read_u32().await?;
    copy_bidirectional_with_sizes(&mut client, &mut gateway, BUFFER_BYTES, BUFFER_BYTES).await?;
    Ok(())
}
