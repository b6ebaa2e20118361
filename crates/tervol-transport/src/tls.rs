//! Mutual TLS 1.3 configuration. Every handshake uses the current [`Trust`], so a configuration outlives a rotation.

use std::sync::{Arc, LazyLock};
use std::time::SystemTime;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, RootCertStore, ServerConfig,
    SignatureScheme,
};

use crate::trust::Trust;
use crate::{CertificateInfo, CredentialsError, Role, TrustError, find_authority_name};

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() })
});

/// The content of one credentials file.
pub(crate) struct TlsMaterial {
    pub key_pem: String,
    pub certificate: CertificateInfo,
    pub key: Arc<CertifiedKey>,
    pub authorities: Vec<CertificateDer<'static>>,
    authority_names: Vec<String>,
    client_verifier: Arc<dyn ClientCertVerifier>,
    server_verifier: Arc<WebPkiServerVerifier>,
}

impl TlsMaterial {
    pub fn new(
        (key, key_pem): (PrivateKeyDer<'static>, String),
        certificate: CertificateDer<'static>,
        authorities: Vec<CertificateDer<'static>>,
    ) -> Result<Self, CredentialsError> {
        let info = CertificateInfo::parse(&certificate).ok_or(CredentialsError::MissingIdentity)?;
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let roots = Arc::new(roots);
        let material = Self {
            key_pem,
            certificate: info,
            key: Arc::new(CertifiedKey::from_der(vec![certificate], key, &PROVIDER)?),
            authority_names: authorities.iter().filter_map(find_authority_name).collect(),
            authorities,
            client_verifier: WebPkiClientVerifier::builder_with_provider(roots.clone(), PROVIDER.clone()).build()?,
            server_verifier: WebPkiServerVerifier::builder_with_provider(roots, PROVIDER.clone()).build()?,
        };
        material.check_authority(&material.certificate)?;
        Ok(material)
    }

    fn check_authority(&self, CertificateInfo { identity, authority, .. }: &CertificateInfo) -> Result<(), TrustError> {
        if !self.authority_names.contains(authority) {
            return Err(TrustError::UnknownAuthority { identity: identity.clone(), authority: authority.clone() });
        }
        Ok(())
    }

    pub fn check_validity(&self, certificate: &CertificateInfo) -> Result<(), TrustError> {
        let CertificateInfo { identity, expires_at, .. } = certificate;
        if SystemTime::now() > *expires_at {
            return Err(TrustError::Expired { identity: identity.clone(), expires_at: *expires_at });
        }
        self.check_authority(certificate)
    }
}

pub(crate) fn build_server_config(trust: &Arc<Trust>) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .with_client_cert_verifier(trust.clone())
        .with_cert_resolver(trust.clone());
    config.send_tls13_tickets = 0;
    config
}

pub(crate) fn build_client_config(trust: &Arc<Trust>, peer_role: Role) -> ClientConfig {
    let verifier = RoleVerifier { trust: trust.clone(), role_name: get_server_name(peer_role) };
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(trust.clone());
    config.resumption = Resumption::disabled();
    config
}

pub(crate) fn get_server_name(role: Role) -> ServerName<'static> {
    role.get_dns_name().try_into().expect("each role is a valid DNS label")
}

/// The last step of verifying a certificate whose signature is valid.
fn admit_certificate(trust: &Trust, certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
    let certificate = CertificateInfo::parse(certificate).ok_or(CertificateError::ApplicationVerificationFailure)?;
    trust.check_revocation(&certificate).map_err(|_| CertificateError::Revoked)?;
    trust.record_replacement(&certificate);
    Ok(())
}

/// The methods that both verifier traits have in common.
macro_rules! delegate_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls12_signature(message, certificate, signature, &PROVIDER.signature_verification_algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature(message, certificate, signature, &PROVIDER.signature_verification_algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
}

impl ClientCertVerifier for Trust {
    /// The hints could not follow a rotation, and every client has only one certificate.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.get_material().client_verifier.verify_client_cert(certificate, intermediates, now)?;
        admit_certificate(self, certificate).map(|()| verified)
    }

    delegate_signature_checks!();
}

impl ResolvesServerCert for Trust {
    fn resolve(&self, _hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_material().key.clone())
    }
}

impl ResolvesClientCert for Trust {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.get_material().key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// Standard verification against `role_name` in place of the dialed host, so a node keeps its certificate when its
/// address changes.
#[derive(Debug)]
struct RoleVerifier {
    trust: Arc<Trust>,
    role_name: ServerName<'static>,
}

impl ServerCertVerifier for RoleVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialed_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verifier = &self.trust.get_material().server_verifier;
        let verified = verifier.verify_server_cert(certificate, intermediates, &self.role_name, ocsp_response, now)?;
        admit_certificate(&self.trust, certificate).map(|()| verified)
    }

    delegate_signature_checks!();
}
