//! The cluster's certificate authority and the credentials that it issues. Each is one PEM file with mode 0600.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, DnsName, PrivateKeyDer};
use rustls::{ClientConfig, ServerConfig};

use crate::identity::DOMAIN_SUFFIX;
use crate::tls::TlsMaterial;
use crate::{Identity, Role};

/// The default, P-384, makes handshakes several times dearer, and every node makes some when the controller leader changes.
const KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot access {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error("cannot load {path}: {error}")]
    Content { path: PathBuf, error: Box<CredentialsError> },
    #[error("name={name:?} must be a DNS name: letters, digits, '-', '_' and '.'")]
    InvalidName { name: String },
    #[error("host={host:?} must not end with {DOMAIN_SUFFIX:?}, which is reserved for identities")]
    ReservedHost { host: String },
    #[error("expected 2 certificates, the holder's and the authority's, but certificate_count={certificate_count}")]
    CertificateCount { certificate_count: usize },
    #[error("the first certificate has no DNS name of the form <name>.<role>{DOMAIN_SUFFIX}")]
    MissingIdentity,
    #[error("invalid PEM data: {0}")]
    Pem(#[from] pem::Error),
    #[error(transparent)]
    Certificate(#[from] rcgen::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Verifier(#[from] rustls::server::VerifierBuilderError),
}

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self, CredentialsError> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let certificate_pem = build_authority_parameters().self_signed(&key)?.pem();
        Ok(Self { issuer: Issuer::new(build_authority_parameters(), key), certificate_pem })
    }

    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        parse_file(path, |text| {
            let key = KeyPair::try_from(&PrivateKeyDer::from_pem_slice(text.as_bytes())?)?;
            let start = text.find("-----BEGIN CERTIFICATE-----").ok_or(pem::Error::NoItemsFound)?;
            Ok(Self { issuer: Issuer::new(build_authority_parameters(), key), certificate_pem: text[start..].into() })
        })
    }

    /// Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), CredentialsError> {
        create_private_file(path, &(self.issuer.key().serialize_pem() + &self.certificate_pem))
    }

    /// Nodes verify only the identity. `hosts` are additional DNS names or IP addresses for third-party HTTP clients.
    pub fn issue_credentials(&self, identity: &Identity, hosts: &[String]) -> Result<Credentials, CredentialsError> {
        if DnsName::try_from(identity.get_dns_name()).is_err() {
            return Err(CredentialsError::InvalidName { name: identity.name.clone() });
        }
        if let Some(host) = hosts.iter().find(|host| host.to_ascii_lowercase().ends_with(DOMAIN_SUFFIX)) {
            return Err(CredentialsError::ReservedHost { host: host.clone() });
        }
        let names = [&[identity.get_dns_name(), identity.role.get_dns_name()], hosts].concat();
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name.push(DnType::CommonName, &identity.name);
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        Credentials::from_pem(key.serialize_pem() + &certificate.pem() + &self.certificate_pem)
    }
}

fn build_authority_parameters() -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, "Tervol certificate authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

/// A private key, its certificate and the authority's certificate.
#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    pem: Arc<str>,
    material: TlsMaterial,
}

impl Credentials {
    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        parse_file(path, Self::from_pem)
    }

    /// Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), CredentialsError> {
        create_private_file(path, &self.pem)
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    /// Accepts any client that this authority has certified. [`Identity::from_peer`] tells which one connected.
    pub fn build_server_config(&self) -> ServerConfig {
        self.material.build_server_config()
    }

    /// Accepts only a peer with `peer_role`, under any host name or IP address.
    pub fn build_client_config(&self, peer_role: Role) -> ClientConfig {
        self.material.build_client_config(peer_role)
    }

    fn from_pem(text: String) -> Result<Self, CredentialsError> {
        let key = PrivateKeyDer::from_pem_slice(text.as_bytes())?;
        let certificates = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>()?;
        let certificate_count = certificates.len();
        let [certificate, authority] =
            certificates.try_into().map_err(|_| CredentialsError::CertificateCount { certificate_count })?;
        let identity = Identity::from_certificate(&certificate).ok_or(CredentialsError::MissingIdentity)?;
        Ok(Self { identity, material: TlsMaterial::new(key, certificate, authority)?, pem: text.into() })
    }
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Credentials").field("identity", &self.identity).finish_non_exhaustive()
    }
}

fn parse_file<T>(
    path: &Path,
    parse: impl FnOnce(String) -> Result<T, CredentialsError>,
) -> Result<T, CredentialsError> {
    let text = fs::read_to_string(path).map_err(|error| CredentialsError::File { path: path.into(), error })?;
    parse(text).map_err(|error| CredentialsError::Content { path: path.into(), error: Box::new(error) })
}

fn create_private_file(path: &Path, text: &str) -> Result<(), CredentialsError> {
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .map_err(|error| CredentialsError::File { path: path.into(), error })
}
