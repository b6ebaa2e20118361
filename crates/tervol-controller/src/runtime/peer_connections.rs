//! The pooled HTTP connections to the other controllers. They end when a peer's certificate is no longer acceptable.

use std::io;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::tls::TlsInfo;
use tervol_transport::{CertificateInfo, Credentials};

use tervol_api::client::build_http_client;

pub(super) struct PeerConnections {
    credentials: Credentials,
    source_ip: Option<IpAddr>,
    connect_timeout: Duration,
    pool: Mutex<Pool>,
}

struct Pool {
    client: reqwest::Client,
    /// Each certificate that a connection of `client` has shown, with its encoding.
    certificates: Vec<(Vec<u8>, CertificateInfo)>,
}

impl PeerConnections {
    pub fn new(
        credentials: Credentials,
        source_ip: Option<IpAddr>,
        connect_timeout: Duration,
    ) -> reqwest::Result<Self> {
        let client = build_http_client(&credentials, source_ip, connect_timeout)?;
        Ok(Self {
            credentials,
            source_ip,
            connect_timeout,
            pool: Mutex::new(Pool { client, certificates: Vec::new() }),
        })
    }

    /// A client cannot close a single connection, so a refused certificate replaces the whole pool.
    pub fn get_client(&self) -> reqwest::Client {
        let mut pool = self.pool.lock();
        if pool.certificates.iter().any(|(_, certificate)| self.credentials.check_certificate(certificate).is_err()) {
            let client = build_http_client(&self.credentials, self.source_ip, self.connect_timeout);
            *pool = Pool { client: client.expect("the same arguments have built a client"), certificates: Vec::new() };
        }
        pool.client.clone()
    }

    pub fn check_sender(&self, response: &reqwest::Response) -> io::Result<()> {
        let encoded = response.extensions().get().and_then(TlsInfo::peer_certificate).unwrap_or_default();
        let certificates = &mut self.pool.lock().certificates;
        let index = certificates.iter().position(|(known, _)| known == encoded).unwrap_or(certificates.len());
        if index == certificates.len() {
            let certificate = CertificateInfo::parse(&encoded.into());
            let certificate = certificate.ok_or_else(|| io::Error::other("the peer's certificate has no identity"))?;
            certificates.push((encoded.to_vec(), certificate));
        }
        self.credentials.check_certificate(&certificates[index].1).map_err(io::Error::other)
    }
}
