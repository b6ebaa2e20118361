//! The credentials of one node or client: a PEM file with mode 0600 that holds the private key, its certificate and
//! the certificates of the trusted authorities.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use rustls::{ClientConfig, ServerConfig};
use tervol_protocol::{NodeId, Revocation};

use super::material::TlsMaterial;
use super::trust::{ActivePeer, PeerScope, Trust};
use super::verifier;
use super::{CertificateInfo, CredentialsError, Identity, Role, SerialFields, TrustError};

const RELOAD_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the effect of a clock change on the end of a connection.
const MAX_EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Clones, and the TLS configurations built from them, share one state: they see every reload and revocation.
#[derive(Clone, Debug)]
pub struct Credentials {
    identity: Identity,
    pub(crate) trust: Arc<Trust>,
}

/// The three parts of a credentials file, as PEM text.
pub struct PemParts {
    pub key: String,
    pub certificate: String,
    pub authorities: String,
}

impl Credentials {
    /// Accepts expired credentials, so that they can be shown and rotated.
    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        parse_file(path, parse_material).map(Self::new)
    }

    /// Loads the three files of `tervol credentials export`.
    pub fn load_exported(directory: &Path) -> Result<Self, CredentialsError> {
        let read_part = |name| parse_file(&directory.join(name), |text| Ok(format!("{text}\n")));
        let parts = ["client-key.pem", "client-cert.pem", "ca-cert.pem"].into_iter().map(read_part);
        parse_material(&parts.collect::<Result<String, _>>()?).map(Self::new)
    }

    fn new(material: TlsMaterial) -> Self {
        Self { identity: material.certificate.identity.clone(), trust: Arc::new(Trust::new(material)) }
    }

    pub(crate) fn from_parts(
        key_pem: &str,
        certificate: &CertificateDer<'_>,
        authorities: &[CertificateDer<'_>],
    ) -> Result<Self, CredentialsError> {
        let certificates: String = [certificate].into_iter().chain(authorities).map(encode_certificate).collect();
        parse_material(&(key_pem.to_owned() + &certificates)).map(Self::new)
    }

    /// Returns the same key and certificate with other trusted authorities, which must include the issuer.
    pub fn with_authorities(&self, authorities: &[CertificateDer<'_>]) -> Result<Self, CredentialsError> {
        let material = self.trust.get_material();
        Self::from_parts(&material.key_pem, &material.key.cert[0], authorities)
    }

    pub fn encode_parts(&self) -> PemParts {
        let material = self.trust.get_material();
        PemParts {
            key: material.key_pem.clone(),
            certificate: encode_certificate(&material.key.cert[0]),
            authorities: material.authorities.iter().map(encode_certificate).collect(),
        }
    }

    fn encode_file(&self) -> String {
        let PemParts { key, certificate, authorities } = self.encode_parts();
        [key, certificate, authorities].concat()
    }

    /// Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), CredentialsError> {
        create_private_file(path, &self.encode_file())
    }

    /// Replaces the file atomically and keeps its owner and mode, so that a running node can read it at any time.
    pub fn replace_file(&self, path: &Path) -> Result<(), CredentialsError> {
        let replace = || -> io::Result<()> {
            let path = path.canonicalize()?;
            let metadata = path.metadata()?;
            let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            fchown(file.as_file(), Some(metadata.uid()), Some(metadata.gid()))?;
            file.as_file().set_permissions(metadata.permissions())?;
            file.write_all(self.encode_file().as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(directory)?.sync_all()
        };
        replace().map_err(|error| CredentialsError::File { path: path.into(), error })
    }

    /// Adopts the content of `path` if it has changed, and returns whether it had. Keeps the current credentials
    /// unless the new ones are usable.
    pub fn reload_file(&self, path: &Path) -> Result<bool, CredentialsError> {
        let current = self.trust.get_material();
        parse_file(path, |text| {
            let material = parse_material(text)?;
            if (&material.key.cert, &material.authorities) == (&current.key.cert, &current.authorities) {
                return Ok(false);
            }
            let identity = material.certificate.identity.clone();
            if identity != self.identity {
                return Err(CredentialsError::IdentityChanged { identity, expected: self.identity.clone() });
            }
            material.check_validity(&material.certificate)?;
            self.trust.check_revocation(&material.certificate)?;
            self.trust.replace_material(material);
            Ok(true)
        })
    }

    /// Follows `path` for the rest of the process. A thread does it, so that a stalled disk cannot stall the node.
    pub fn watch_file(&self, path: PathBuf) -> io::Result<()> {
        let credentials = self.clone();
        let mut logged_error = None;
        let watch = move || {
            loop {
                std::thread::sleep(RELOAD_INTERVAL);
                let result = credentials.reload_file(&path).map_err(|error| error.to_string());
                match &result {
                    Ok(true) => {
                        tracing::info!(serial = credentials.get_certificate().serial, "reloaded the credentials")
                    }
                    Err(error) if logged_error.as_ref() != Some(error) => {
                        tracing::error!(error, "keeping the current credentials");
                    }
                    _ => {}
                }
                logged_error = result.err();
            }
        };
        std::thread::Builder::new().name("credentials".into()).spawn(watch).map(drop)
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_certificate(&self) -> CertificateInfo {
        self.trust.get_material().certificate.clone()
    }

    pub fn list_authorities(&self) -> Vec<CertificateDer<'static>> {
        self.trust.get_material().authorities.clone()
    }

    /// Accepts any client that a trusted authority has certified. [`Identity::from_peer`] tells which one connected.
    pub fn build_server_config(&self) -> ServerConfig {
        verifier::build_server_config(&self.trust)
    }

    /// Like [`Self::build_server_config`], but a connection never updates its keys.
    pub fn build_nbd_server_config(&self) -> ServerConfig {
        verifier::build_nbd_server_config(&self.trust)
    }

    /// For a gateway's NBD port. Accepts any gateway, under any host name or IP address.
    pub fn build_nbd_client_config(&self) -> ClientConfig {
        verifier::build_nbd_client_config(&self.trust)
    }

    /// Accepts only a peer with `peer_role`, under any host name or IP address.
    pub fn build_client_config(&self, peer_role: Role) -> ClientConfig {
        verifier::build_client_config(&self.trust, peer_role)
    }

    /// Checks whether a certificate with a valid signature is acceptable now.
    pub fn check_certificate(&self, certificate: &CertificateInfo) -> Result<(), TrustError> {
        self.trust.check_certificate(certificate)
    }

    pub fn is_revoked(&self, certificate: &CertificateInfo) -> bool {
        self.trust.check_revocation(certificate).is_err()
    }

    /// Completes when `peer` is no longer acceptable. Its connection must then be closed.
    pub async fn wait_for_refusal(&self, peer: &CertificateInfo) -> TrustError {
        self.wait_for_error(peer, || self.check_certificate(peer)).await
    }

    /// Like [`Self::wait_for_refusal`], but the connection outlasts a rotation of the authority. That excludes a `peer`
    /// that is dated after this process's new certificate, or whose generation has not begun: a leaked authority can sign a serial that no revocation covers.
    pub async fn wait_for_revocation(&self, peer: &CertificateInfo) -> TrustError {
        let check_peer = || match self.check_certificate(peer) {
            Err(TrustError::UnknownAuthority { .. }) if self.is_serial_plausible(peer) => {
                self.trust.check_revocation(peer)
            }
            result => result,
        };
        self.wait_for_error(peer, check_peer).await
    }

    fn is_serial_plausible(&self, peer: &CertificateInfo) -> bool {
        let highest_serial = self.trust.get_highest_serial(&peer.identity.get_holder());
        let [peer, own, highest] =
            [peer.serial, self.get_certificate().serial, highest_serial].map(SerialFields::decode_serial);
        peer.generation <= highest.generation && peer.issued_at_microseconds < own.issued_at_microseconds
    }

    /// Until the result is dropped, this process acknowledges no revocation of `peer`, because its requests may still take effect.
    pub fn register_active_peer(&self, peer: &CertificateInfo) -> ActivePeer {
        self.trust.register_active_peer(PeerScope::Certificate(peer.clone()))
    }

    /// Like [`Self::register_active_peer`], for requests that may have come from any credentials of `role`.
    pub fn register_unknown_peer(&self, role: Role) -> ActivePeer {
        self.trust.register_active_peer(PeerScope::Role(role))
    }

    async fn wait_for_error(
        &self,
        peer: &CertificateInfo,
        check_peer: impl Fn() -> Result<(), TrustError>,
    ) -> TrustError {
        let mut changes = self.trust.changes.subscribe();
        loop {
            if let Err(error) = check_peer() {
                return error;
            }
            let validity = peer.expires_at.duration_since(SystemTime::now()).unwrap_or_default();
            let _ = tokio::time::timeout(validity.min(MAX_EXPIRY_CHECK_INTERVAL), changes.changed()).await;
        }
    }

    /// Completes when this process has a certificate with another serial than `serial`.
    pub async fn wait_for_rotation(&self, serial: u64) {
        let _ = self.trust.changes.subscribe().wait_for(|()| self.get_certificate().serial != serial).await;
    }

    /// Returns each holder's highest serial that this process has seen, until `is_recorded` has accepted it.
    pub fn list_unrecorded_serials(&self, is_recorded: impl Fn(&str, u64) -> bool) -> Vec<(String, u64)> {
        self.trust.list_unrecorded_serials(is_recorded)
    }

    /// Returns the holder and serial of each replacement that this process has seen, until its predecessors are
    /// revoked.
    pub fn list_replacements(&self) -> Vec<(String, u64)> {
        self.trust.list_replacements()
    }

    /// Returns the certificates of this process and its past peers that expire before `deadline`, unless they were
    /// revoked or their holder has shown a newer one.
    pub fn list_expiring_certificates(&self, deadline: SystemTime) -> Vec<CertificateInfo> {
        self.trust.list_expiring_certificates(deadline)
    }

    pub fn get_revocation_version(&self) -> u64 {
        self.trust.get_revocation_version()
    }

    /// Returns the version of the revocations that `node_id` has last reported to this controller, or 0.
    pub fn get_acknowledged_version(&self, node_id: NodeId) -> u64 {
        self.trust.get_acknowledged_version(node_id)
    }

    /// For a controller. The gateways of `revocations` hold and read no volume, and its handshakes tell them so.
    pub fn record_fenced_gateways<'a>(&self, revocations: impl Iterator<Item = &'a Revocation>) {
        self.trust.record_fenced_gateways(revocations);
    }

    /// Returns the arguments of [`Self::merge_revocations`] that pass the whole list to another process.
    pub fn list_revocations(&self) -> (Vec<Revocation>, u64) {
        self.trust.list_revocations(0)
    }

    /// Returns what this process refuses, including the restored revocations. A holder may have two entries.
    pub fn list_enforced_revocations(&self) -> Vec<Revocation> {
        self.trust.list_enforced_revocations()
    }

    /// Refuses `revocations` in later handshakes, but neither stores them nor passes them on.
    pub fn restore_revocations<'a>(&self, revocations: impl Iterator<Item = &'a Revocation>) {
        self.trust.restore_revocations(revocations);
    }

    /// On a controller, adopts the committed list. Its network passes the list on to the other nodes.
    pub fn merge_revocations(&self, revocations: impl IntoIterator<Item = Revocation>, version: u64) {
        self.trust.merge_revocations(revocations, version);
    }
}

fn parse_material(text: &str) -> Result<TlsMaterial, CredentialsError> {
    let key = PrivatePkcs8KeyDer::from_pem_slice(text.as_bytes())?;
    let mut certificates = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>()?;
    if certificates.len() < 2 {
        return Err(CredentialsError::CertificateCount { certificate_count: certificates.len() });
    }
    let key_pem = encode_section("PRIVATE KEY", key.secret_pkcs8_der());
    TlsMaterial::new((PrivateKeyDer::from(key), key_pem), certificates.remove(0), certificates)
}

fn encode_section(label: &str, content: &[u8]) -> String {
    pem::encode_config(&pem::Pem::new(label, content), pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF))
}

pub(crate) fn encode_certificate(certificate: &CertificateDer<'_>) -> String {
    encode_section("CERTIFICATE", certificate)
}

pub(crate) fn parse_file<T>(
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, CredentialsError>,
) -> Result<T, CredentialsError> {
    let text = fs::read_to_string(path).map_err(|error| CredentialsError::File { path: path.into(), error })?;
    parse(text.trim_start_matches('\u{feff}'))
        .map_err(|error| CredentialsError::Content { path: path.into(), error: Box::new(error) })
}

pub(crate) fn create_private_file(path: &Path, text: &str) -> Result<(), CredentialsError> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .and_then(|()| File::open(path.with_file_name("."))?.sync_all())
        .map_err(|error| CredentialsError::File { path: path.into(), error })
}
