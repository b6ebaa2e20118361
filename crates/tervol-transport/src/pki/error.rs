//! Why credentials cannot be used.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use super::identity::{DOMAIN_SUFFIX, Identity};

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot access {path}: {error}")]
    File { path: PathBuf, error: io::Error },
    #[error("cannot load {path}: {error}")]
    Content { path: PathBuf, error: Box<CredentialsError> },
    #[error("name={name:?} must be a DNS name: letters, digits, '-', '_' and '.'")]
    InvalidName { name: String },
    #[error("host={host:?} must be a DNS name or an IP address, without a port")]
    InvalidHost { host: String },
    #[error("host={host:?} must not end with {DOMAIN_SUFFIX:?}, which is reserved for identities")]
    ReservedHost { host: String },
    #[error("validity={} must be between 1 second and 100 years", humantime::format_duration(*validity))]
    InvalidValidity { validity: Duration },
    #[error(
        "expected the holder's certificate and at least one authority's, but certificate_count={certificate_count}"
    )]
    CertificateCount { certificate_count: usize },
    #[error("the first certificate has no DNS name of the form <name>.<role>{DOMAIN_SUFFIX}")]
    MissingIdentity,
    #[error("the file holds the credentials of a node or client, not an authority")]
    NotAnAuthority,
    #[error("the file now belongs to {identity}, but this process is {expected}")]
    IdentityChanged { identity: Identity, expected: Identity },
    #[error("invalid PEM data: {0}")]
    Pem(#[from] rustls::pki_types::pem::Error),
    #[error(transparent)]
    Trust(#[from] TrustError),
    #[error(transparent)]
    Certificate(#[from] rcgen::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Verifier(#[from] rustls::server::VerifierBuilderError),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    #[error("the credentials of {identity} with serial={serial} are revoked")]
    Revoked { identity: Identity, serial: u64 },
    #[error("the credentials of {identity} expired at {}", humantime::format_rfc3339_seconds(*expires_at))]
    Expired { identity: Identity, expires_at: SystemTime },
    #[error("the credentials of {identity} were issued by {authority:?}, which is not among the trusted authorities")]
    UnknownAuthority { identity: Identity, authority: String },
}
