//! Mutual TLS configuration. Every handshake uses the current [`Trust`], so a configuration outlives a rotation.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::{TLS12, TLS13};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig, SignatureScheme};

use super::material::PROVIDER;
use super::trust::Trust;
use super::{CertificateInfo, Role};

pub(crate) fn build_server_config(trust: &Arc<Trust>) -> ServerConfig {
    let mut config = build_config_with_provider(trust, PROVIDER.clone(), &[&TLS13]);
    config.enable_secret_extraction = true;
    config
}

/// With AES-GCM, rustls requests a key update after 2^24 records. GnuTLS, which QEMU and libnbd use, then sends a
/// record twice if its socket was full, which shifts the data of a write. A ChaCha20 key has no such limit at either end.
///
/// The NBD specification requires TLS 1.2, and `nbd-client` 3.24 offers nothing else.
pub(crate) fn build_nbd_server_config(trust: &Arc<Trust>) -> ServerConfig {
    let cipher_suites = vec![
        aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        aws_lc_rs::cipher_suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
    ];
    let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
    let mut config = build_config_with_provider(trust, provider, &[&TLS13, &TLS12]);
    config.require_ems = true;
    // A resumed TLS 1.2 session would skip the check of the client's certificate, which may have been revoked since.
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config
}

fn build_config_with_provider(
    trust: &Arc<Trust>,
    provider: Arc<CryptoProvider>,
    versions: &[&'static rustls::SupportedProtocolVersion],
) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(versions)
        .expect("the provider has a TLS 1.3 cipher suite")
        .with_client_cert_verifier(trust.clone())
        .with_cert_resolver(trust.clone());
    config.send_tls13_tickets = 0;
    config
}

pub(crate) fn build_client_config(trust: &Arc<Trust>, peer_role: Role) -> ClientConfig {
    build_client_with_provider(trust, peer_role, PROVIDER.clone())
}

pub(crate) fn build_nbd_client_config(trust: &Arc<Trust>) -> ClientConfig {
    let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    let provider = CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() };
    build_client_with_provider(trust, Role::Gateway, Arc::new(provider))
}

fn build_client_with_provider(trust: &Arc<Trust>, peer_role: Role, provider: Arc<CryptoProvider>) -> ClientConfig {
    let verifier = RoleVerifier { trust: trust.clone(), role_name: get_server_name(peer_role) };
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the provider has a TLS 1.3 cipher suite")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(trust.clone());
    config.resumption = Resumption::disabled();
    config.enable_secret_extraction = true;
    config
}

pub(crate) fn get_server_name(role: Role) -> ServerName<'static> {
    role.get_dns_name().try_into().expect("each role is a valid DNS label")
}

/// The last step of verifying a certificate whose signature is valid.
fn admit_certificate(trust: &Trust, certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
    let certificate = CertificateInfo::parse(certificate).ok_or(CertificateError::ApplicationVerificationFailure)?;
    if trust.is_gateway_fenced(&certificate) {
        // Its alert is `AccessDenied`. That of `Revoked` also reaches a gateway that keeps its volumes for its replacement.
        return Err(CertificateError::ApplicationVerificationFailure.into());
    }
    Ok(trust.check_revocation(&certificate).map_err(|_| CertificateError::Revoked)?)
}

/// A certificate is public, so it counts as in use only once the peer has signed the handshake with its key.
/// rustls verifies that signature after the certificate.
fn record_proved_certificate(trust: &Trust, certificate: &CertificateDer<'_>) {
    if let Some(certificate) = CertificateInfo::parse(certificate) {
        trust.record_certificate(&certificate);
    }
}

/// The methods that both verifier traits have in common.
macro_rules! delegate_signature_checks {
    ($get_trust:expr) => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls12_signature(message, certificate, signature, &PROVIDER.signature_verification_algorithms)
                .inspect(|_| record_proved_certificate($get_trust(self), certificate))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            verify_tls13_signature(message, certificate, signature, &PROVIDER.signature_verification_algorithms)
                .inspect(|_| record_proved_certificate($get_trust(self), certificate))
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

    delegate_signature_checks!(std::convert::identity);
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

impl RoleVerifier {
    fn get_trust(&self) -> &Trust {
        &self.trust
    }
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

    delegate_signature_checks!(RoleVerifier::get_trust);
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;
    use crate::pki::material::TlsMaterial;
    use crate::{CertificateAuthority, Credentials, Identity};

    fn run_handshake(client: ClientConfig, server: ServerConfig) -> Result<(), rustls::Error> {
        let client = ClientConnection::new(client.into(), get_server_name(Role::Controller))?;
        let mut connections = [Connection::from(client), ServerConnection::new(server.into())?.into()];
        while connections.iter().any(|connection| connection.is_handshaking()) {
            let [sender, receiver] = &mut connections;
            let mut bytes = Vec::new();
            sender.write_tls(&mut bytes).unwrap();
            receiver.read_tls(&mut bytes.as_slice()).unwrap();
            receiver.process_new_packets()?;
            connections.reverse();
        }
        Ok(())
    }

    /// Returns a process that presents the certificate of `credentials`, and signs with the key of `key_owner`.
    fn build_trust(credentials: &Credentials, key_owner: &Credentials) -> Arc<Trust> {
        let certificates = credentials.trust.get_material().key.cert.clone();
        let key_pem = credentials.encode_parts().key;
        let key = rustls::pki_types::pem::PemObject::from_pem_slice(key_pem.as_bytes()).unwrap();
        let mut material =
            TlsMaterial::new((key, key_pem), certificates[0].clone(), credentials.list_authorities()).unwrap();
        material.key = CertifiedKey::new(certificates, key_owner.trust.get_material().key.key.clone()).into();
        Trust::new(material).into()
    }

    #[test]
    fn record_replacement_only_once_the_peer_has_proved_its_key() {
        let authority = CertificateAuthority::generate().unwrap();
        let issue_credentials =
            |name| authority.issue_credentials(&Identity::new(name, Role::Controller), &[]).unwrap();
        let previous = issue_credentials("peer");
        let replacement = authority.rotate_credentials(&previous, Duration::from_secs(3600)).unwrap();
        for (key_owner, has_key) in [(&previous, false), (&replacement, true)] {
            for is_peer_client in [false, true] {
                let (peer, own) = (build_trust(&replacement, key_owner), issue_credentials("own").trust);
                let (client, server) = if is_peer_client { (&peer, &own) } else { (&own, &peer) };
                let result = run_handshake(build_client_config(client, Role::Controller), build_server_config(server));
                let is_recorded = !own.list_replacements().is_empty();
                assert_eq!([result.is_ok(), is_recorded], [has_key; 2], "is_peer_client={is_peer_client}");
            }
        }
    }
}
