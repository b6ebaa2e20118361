//! The NBD connections of one round.

use std::io;
use std::net::TcpStream;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tervol_nbd::client::{AllocationClient, NbdClient, Socket, StartTls, TlsStream};
use tervol_transport::Credentials;
use tervol_transport::rustls::{ClientConnection, StreamOwned};

use crate::admin::Client;

/// A longer wait for one reply counts as a lost connection.
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

/// Lets a round end its blocking threads. Their connections would keep guests off a promoted volume.
#[derive(Clone)]
pub struct SocketSet(Arc<Mutex<Option<Vec<tervol_nbd::client::WeakSocket>>>>);

impl SocketSet {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Vec::new()))))
    }

    pub fn add_socket(&self, socket: Socket) -> Result<()> {
        socket.set_timeout(Some(REPLY_TIMEOUT))?;
        let mut sockets = self.0.lock().expect("no worker panicked");
        let sockets = sockets.as_mut().context("the round has ended")?;
        sockets.retain(|socket| socket.upgrade().is_some());
        sockets.push(socket.downgrade());
        Ok(())
    }

    /// Fails after `close_all`.
    pub fn check_open(&self) -> Result<()> {
        ensure!(self.0.lock().expect("no worker panicked").is_some(), "the round has ended");
        Ok(())
    }

    pub fn close_all(&self) {
        let sockets = self.0.lock().expect("no worker panicked").take();
        sockets.into_iter().flatten().filter_map(|socket| socket.upgrade()).for_each(|socket| socket.close());
    }
}

enum SourceGateway {
    Socket(std::path::PathBuf),
    Tls { address: String, start_tls: Box<StartTls> },
}

/// The gateways of the source's configuration: first its sockets, then its TLS ports. Every export name has IDs, so it does not
/// matter which one answers.
pub struct SourceGateways {
    gateways: Vec<SourceGateway>,
    /// That of the last one that has accepted a connection.
    preferred_index: Mutex<usize>,
}

fn build_tls_starter(certificate_directory: &std::path::Path) -> Box<StartTls> {
    let directory = certificate_directory.to_owned();
    Box::new(move |socket: TcpStream| {
        let credentials = Credentials::load_exported(&directory).map_err(io::Error::other)?;
        // The verifier checks the peer's role instead of a host name.
        let server_name = "gateway.tervol".try_into().expect("the name is valid");
        let connection = ClientConnection::new(Arc::new(credentials.build_nbd_client_config()), server_name);
        Ok(Box::new(StreamOwned::new(connection.map_err(io::Error::other)?, socket)) as Box<dyn TlsStream>)
    })
}

impl SourceGateways {
    pub fn new(source: &Client) -> Result<Self> {
        let sockets = source.socket_paths.values().cloned().map(SourceGateway::Socket);
        let ports = source.tls_gateways.values().map(|gateway| SourceGateway::Tls {
            address: gateway.address.clone(),
            start_tls: build_tls_starter(&gateway.certificate_directory),
        });
        let gateways = Vec::from_iter(sockets.chain(ports));
        ensure!(!gateways.is_empty(), "{} has neither [gateways] nor [tls_gateways]", source.config_path.display());
        Ok(Self { gateways, preferred_index: Mutex::new(0) })
    }

    fn connect_any<T>(
        &self,
        export_name: &str,
        connect: impl Fn(&str, Option<&StartTls>) -> Result<T, tervol_nbd::client::ClientError>,
    ) -> Result<T> {
        let first_index = *self.preferred_index.lock().expect("no worker panicked");
        let mut causes = Vec::new();
        for index in (first_index..self.gateways.len()).chain(0..first_index) {
            let result = match &self.gateways[index] {
                SourceGateway::Socket(path) => connect(&tervol_nbd::format_export_uri(path, export_name), None),
                // An export name has no character that the parser of URIs treats specially.
                SourceGateway::Tls { address, start_tls } => {
                    connect(&format!("nbd://{address}/{export_name}"), Some(start_tls))
                }
            };
            match result {
                Ok(client) => {
                    *self.preferred_index.lock().expect("no worker panicked") = index;
                    return Ok(client);
                }
                Err(error) => causes.push(error.to_string()),
            }
        }
        anyhow::bail!("no gateway of the source serves the snapshot: {}", causes.join("; "))
    }

    pub fn connect_reader(&self, export_name: &str, sockets: &SocketSet) -> Result<NbdClient> {
        let client = self.connect_any(export_name, NbdClient::connect_with_tls)?;
        sockets.add_socket(client.get_socket()).map(|()| client)
    }

    /// `bitmap_name` is `SNAPSHOT:SNAPSHOT_ID`, of which a socket takes only the first part. Without it, the client lists the allocation.
    pub fn connect_lister(
        &self,
        export_name: &str,
        bitmap_name: Option<&str>,
        sockets: &SocketSet,
    ) -> Result<AllocationClient> {
        let client = self.connect_any(export_name, |uri, start_tls| {
            let name = bitmap_name.map(|name| {
                if start_tls.is_some() { name } else { name.split_once(':').map_or(name, |(name, _)| name) }
            });
            AllocationClient::connect_with_tls(uri, name, start_tls)
        })?;
        sockets.add_socket(client.get_socket()).map(|()| client.enable_read_ahead())
    }
}
