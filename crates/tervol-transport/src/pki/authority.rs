//! The cluster's certificate authority, and the operations that derive one credentials file from another.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, SerialNumber, date_time_ymd,
};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, DnsName, PrivateKeyDer};

use super::certificate::REPLACEMENT_UNIT;
use super::credentials::{create_private_file, encode_certificate, parse_file};
use super::identity::DOMAIN_SUFFIX;
use super::serial::{SerialFields, compute_next_serial, get_current_serial};
use super::serial_log::{allocate_serial, read_highest_serial};
use super::{CertificateInfo, Credentials, CredentialsError, Identity};

/// The default, P-384, makes handshakes several times slower, and a new controller gets one from every node.
const KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;
const SERIAL_LOG_EXTENSION: &str = "serials";
pub const MAX_VALIDITY: Duration = Duration::from_secs(100 * 31_557_600);

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    certificate: CertificateDer<'static>,
    serial_log_path: Option<PathBuf>,
    min_generation: u16,
}

#[derive(Clone, Debug)]
pub struct IssueRequest {
    pub identity: Identity,
    /// Nodes verify only the identity. These are DNS names or IP addresses for third-party HTTP and NBD clients.
    pub hosts: Vec<String>,
    pub validity: Duration,
    /// Whether the first use of the credentials revokes all earlier ones of `identity`.
    pub is_replacement: bool,
}

impl CertificateAuthority {
    pub fn generate() -> Result<Self, CredentialsError> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let certificate = build_authority_parameters(&key).self_signed(&key)?.der().clone();
        Ok(Self {
            issuer: Issuer::new(build_authority_parameters(&key), key),
            certificate,
            serial_log_path: None,
            min_generation: 0,
        })
    }

    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        parse_file(path, |text| {
            let key = KeyPair::try_from(&PrivateKeyDer::from_pem_slice(text.as_bytes())?)?;
            let certificate = CertificateDer::from_pem_slice(text.as_bytes())?;
            if CertificateInfo::parse(&certificate).is_some() {
                return Err(CredentialsError::NotAnAuthority);
            }
            Ok(Self {
                issuer: Issuer::new(build_authority_parameters(&key), key),
                certificate,
                serial_log_path: None,
                min_generation: 0,
            })
        })
    }

    /// The serials of each identity then increase, whatever the clock does. They are recorded in `<path>.serials`.
    pub fn load_with_serial_log(path: &Path) -> Result<Self, CredentialsError> {
        Ok(Self { serial_log_path: Some(path.with_added_extension(SERIAL_LOG_EXTENSION)), ..Self::load(path)? })
    }

    pub fn set_min_generation(&mut self, min_generation: u16) {
        self.min_generation = min_generation;
    }

    /// Makes the authority at `path` issue serials above `min_serial` to `identity`. Returns whether its log is writable.
    pub fn record_revocation(path: &Path, identity: &Identity, min_serial: u64) -> Result<bool, CredentialsError> {
        let path = path.with_added_extension(SERIAL_LOG_EXTENSION);
        let result = allocate_serial(&path, &identity.get_holder(), min_serial);
        Ok(result.map_err(|error| CredentialsError::File { path, error })?.is_some())
    }

    /// Returns the highest serial of `identity` in the log of the authority at `path`, or 0.
    pub fn read_issued_serial(path: &Path, identity: &Identity) -> Result<u64, CredentialsError> {
        read_logged_serial(&path.with_added_extension(SERIAL_LOG_EXTENSION), identity)
    }

    /// Reads only the certificate, so the file need not contain the private key.
    pub fn load_certificate(path: &Path) -> Result<CertificateDer<'static>, CredentialsError> {
        parse_file(path, |text| {
            let mut certificates = CertificateDer::pem_slice_iter(text.as_bytes());
            let certificate = certificates.next().ok_or(pem::Error::NoItemsFound)??;
            CertificateInfo::parse(&certificate).map_or(Ok(certificate), |_| Err(CredentialsError::NotAnAuthority))
        })
    }

    /// Fails if `path` exists.
    pub fn save(&self, path: &Path) -> Result<(), CredentialsError> {
        create_private_file(path, &(self.issuer.key().serialize_pem() + &encode_certificate(&self.certificate)))
    }

    pub fn get_certificate(&self) -> &CertificateDer<'static> {
        &self.certificate
    }

    /// Issues credentials with the longest validity.
    pub fn issue_credentials(&self, identity: &Identity, hosts: &[String]) -> Result<Credentials, CredentialsError> {
        let identity = identity.clone();
        let hosts = hosts.to_vec();
        self.execute_request(&IssueRequest { identity, hosts, validity: MAX_VALIDITY, is_replacement: false })
    }

    pub fn execute_request(&self, request: &IssueRequest) -> Result<Credentials, CredentialsError> {
        self.sign_credentials(request, 0, std::slice::from_ref(&self.certificate))
    }

    /// Returns a replacement of `previous` with a new key, and the same identity, hosts and trusted authorities.
    pub fn rotate_credentials(
        &self,
        previous: &Credentials,
        validity: Duration,
    ) -> Result<Credentials, CredentialsError> {
        let CertificateInfo { identity, hosts, serial, .. } = previous.get_certificate();
        let request = IssueRequest { identity, hosts, validity, is_replacement: true };
        self.sign_credentials(&request, serial, &previous.list_authorities())
    }

    fn sign_credentials(
        &self,
        IssueRequest { identity, hosts, validity, is_replacement }: &IssueRequest,
        previous_serial: u64,
        authorities: &[CertificateDer<'static>],
    ) -> Result<Credentials, CredentialsError> {
        identity.validate_name()?;
        if let Some(host) = hosts.iter().find(|host| host.to_ascii_lowercase().ends_with(DOMAIN_SUFFIX)) {
            return Err(CredentialsError::ReservedHost { host: host.clone() });
        }
        let is_valid = |host: &str| host.parse::<std::net::IpAddr>().is_ok() || DnsName::try_from(host).is_ok();
        if let Some(host) = hosts.iter().find(|host| !is_valid(host)) {
            return Err(CredentialsError::InvalidHost { host: host.clone() });
        }
        if !(Duration::from_secs(1)..=MAX_VALIDITY).contains(validity) {
            return Err(CredentialsError::InvalidValidity { validity: *validity });
        }
        let fields = SerialFields { generation: self.min_generation, issued_at_microseconds: get_current_serial() };
        let mut serial = compute_next_serial(previous_serial, fields.encode_serial());
        if let Some(path) = &self.serial_log_path {
            // A log that is not writable still orders the new credentials.
            serial = compute_next_serial(read_logged_serial(path, identity)?, serial);
            let result = allocate_serial(path, &identity.get_holder(), serial);
            serial = result.map_err(|error| CredentialsError::File { path: path.clone(), error })?.unwrap_or(serial);
        }
        let names = [&[identity.get_dns_name(), identity.role.get_dns_name()], hosts.as_slice()].concat();
        // `not_before` keeps its default in 1975, so a node whose clock is behind accepts new credentials.
        let mut parameters = CertificateParams::new(names)?;
        parameters.not_after = date_time_ymd(1970, 1, 1) + Duration::from_micros(get_current_serial()) + *validity;
        parameters.serial_number = Some(SerialNumber::from(serial));
        parameters.distinguished_name.push(DnType::CommonName, &identity.name);
        if *is_replacement {
            parameters.distinguished_name.push(DnType::OrganizationalUnitName, REPLACEMENT_UNIT);
        }
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        Credentials::from_parts(&key.serialize_pem(), certificate.der(), authorities)
    }
}

fn read_logged_serial(log_path: &Path, identity: &Identity) -> Result<u64, CredentialsError> {
    match std::fs::File::open(log_path).and_then(|file| read_highest_serial(&file, &identity.get_holder())) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(0),
        result => result.map_err(|error| CredentialsError::File { path: log_path.into(), error }),
    }
}

/// The name derives from the key, so that it distinguishes the two authorities that are trusted during a rotation.
fn build_authority_parameters(key: &KeyPair) -> CertificateParams {
    let fingerprint = blake3::hash(key.public_key_raw()).to_hex();
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, format!("Tervol authority {}", &fingerprint[..16]));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
