//! The fields that Tervol reads from a certificate.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;
use x509_parser::x509::X509Name;

use super::Identity;
use super::identity::DOMAIN_SUFFIX;

/// The organizational unit that marks a certificate as a replacement.
pub(crate) const REPLACEMENT_UNIT: &str = "replacement";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertificateInfo {
    pub identity: Identity,
    pub hosts: Vec<String>,
    /// See [`crate::SerialFields`].
    pub serial: u64,
    pub expires_at: SystemTime,
    /// The name of the issuing authority.
    pub authority: String,
    /// Whether its first use revokes the lower serials of `identity`.
    pub is_replacement: bool,
}

impl CertificateInfo {
    /// Returns the certificate that the other end of an established TLS connection has proved.
    pub fn from_peer(connection: &rustls::CommonState) -> Option<Self> {
        Self::parse(connection.peer_certificates()?.first()?)
    }

    /// Does not verify the signature.
    pub fn parse(encoded: &CertificateDer<'_>) -> Option<Self> {
        let (_, certificate) = parse_x509_certificate(encoded).ok()?;
        let names = &certificate.subject_alternative_name().ok()??.value.general_names;
        let expiry_seconds = certificate.validity().not_after.timestamp().try_into().ok()?;
        let is_replacement =
            certificate.subject().iter_organizational_unit().any(|unit| unit.as_str() == Ok(REPLACEMENT_UNIT));
        Some(Self {
            identity: Identity::from_certificate(encoded)?,
            hosts: names.iter().filter_map(format_host).collect(),
            serial: (&certificate.serial).try_into().ok()?,
            expires_at: SystemTime::UNIX_EPOCH + Duration::from_secs(expiry_seconds),
            authority: find_common_name(certificate.issuer())?,
            is_replacement,
        })
    }
}

pub fn find_authority_name(encoded: &CertificateDer<'_>) -> Option<String> {
    find_common_name(parse_x509_certificate(encoded).ok()?.1.subject())
}

fn find_common_name(name: &X509Name) -> Option<String> {
    Some(name.iter_common_name().next()?.as_str().ok()?.to_owned())
}

fn format_host(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) if !name.ends_with(DOMAIN_SUFFIX) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let address = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(address.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    }
}
